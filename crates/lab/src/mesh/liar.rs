//! Starts validators that run `tidemark-liar`. That is a separate program, so that the one that
//! operators run contains no attack code.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use tidemark_types::Epoch;

use super::Node;

const PROGRAM: &str = "tidemark-liar";

/// Who lies, and how.
pub struct Liars {
    /// The program, from [`Liars::program`].
    pub program: PathBuf,
    /// The validators that run it. Each knows of the others.
    pub validators: Vec<usize>,
    /// They are honest before this epoch.
    pub from: Epoch,
    /// Draws their attacks, and gives them the spare submitters' keys.
    pub seed: u64,
    /// Their plan of attack, if not the program's default.
    pub plan: Option<String>,
}

impl Liars {
    /// Finds the program beside this one, and builds it first if it is missing or stale.
    pub fn program() -> Result<PathBuf> {
        let program = std::env::current_exe()?.with_file_name(PROGRAM);
        if !program.exists() || is_stale(&program) {
            eprintln!("building {PROGRAM}");
            let mut cargo = Command::new("cargo");
            cargo.args(["build", "--workspace", "--bin", PROGRAM]);
            cargo.args((!cfg!(debug_assertions)).then_some("--release"));
            cargo.arg("--target-dir").args(program.ancestors().nth(2));
            let built = cargo.current_dir(env!("CARGO_MANIFEST_DIR")).status();
            let advice = || format!("can't build {PROGRAM}; put it at {}", program.display());
            ensure!(built.with_context(advice)?.success(), advice());
        }
        Ok(program)
    }

    /// The command that starts this process, if it is one of the liars.
    pub(super) fn command(&self, node: Node) -> Option<Command> {
        self.validators
            .iter()
            .find(|&&index| Node::Validator(index) == node)?;
        let accomplices: Vec<_> = self.validators.iter().map(usize::to_string).collect();
        let mut command = Command::new(&self.program);
        command.args(["--accomplices", &accomplices.join(",")]);
        command.args([
            "--from-epoch",
            &self.from.to_string(),
            "--seed",
            &self.seed.to_string(),
        ]);
        command.args(self.plan.iter().flat_map(|plan| ["--plan", plan]));
        Some(command)
    }
}

/// Whether any source has changed since the build, going by the list that cargo leaves beside it.
fn is_stale(program: &Path) -> bool {
    let changed = |path: &Path| path.metadata().and_then(|about| about.modified()).ok();
    let sources = fs::read_to_string(program.with_extension("d")).unwrap_or_default();
    sources
        .split_whitespace()
        .skip(1)
        .any(|source| changed(source.as_ref()) > changed(program))
}
