//! Printing and file helpers. Commands print readable text by default, and JSON with `--json`.

use std::fmt::Display;
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result};
use serde::Serialize;
use tidemark_types::files::create_whole;

use crate::blocking::Blocking;

/// The exit code when it is too early to tell, because the batch that decides is not anchored yet.
/// It is 3 because `clap` exits with 2 for a usage error.
pub const PENDING: u8 = 3;

/// An error that ends a command with [`PENDING`].
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct NotYet(pub String);

#[derive(clap::Args)]
pub struct OutputArgs {
    // Off by default, because people read text more easily. Turn it on when a program reads the
    // output, which then needs no parsing of prose. The gain was not measured. No journal entry
    // covers it.
    /// Print JSON, one value on each line.
    #[arg(long)]
    json: bool,
}

impl OutputArgs {
    /// Prints `value` as JSON if `--json` was given, and `text` otherwise.
    pub fn show(&self, value: &impl Serialize, text: impl Display) -> Result<()> {
        let line = if self.json {
            serde_json::to_string(value)?
        } else {
            text.to_string()
        };
        let mut output = Blocking(std::io::stdout().lock());
        output.write_all((line + "\n").as_bytes())?;
        Ok(output.flush()?)
    }
}

pub fn read(path: &Path) -> Result<Vec<u8>> {
    std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

/// Writes a new file, whole and synced. Fails if the file exists.
pub fn create_json(path: &Path, value: &impl Serialize) -> Result<()> {
    let json = serde_json::to_string_pretty(value)? + "\n";
    create_whole(path, json.as_bytes(), 0o666)
        .with_context(|| format!("cannot create {}", path.display()))
}
