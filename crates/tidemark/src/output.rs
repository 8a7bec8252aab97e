//! Printing and file helpers. Commands print readable text by default, and JSON with `--json`.

use std::fmt::Display;
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result};
use serde::Serialize;

/// The exit code when it is too early to tell, because the batch that decides is not anchored yet.
/// It is 3 because `clap` exits with 2 for a usage error.
pub const PENDING: u8 = 3;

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
        Ok(writeln!(std::io::stdout(), "{line}")?)
    }
}

pub fn read(path: &Path) -> Result<Vec<u8>> {
    std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

pub fn write(path: &Path, bytes: impl AsRef<[u8]>) -> Result<()> {
    std::fs::write(path, bytes).with_context(|| format!("cannot write {}", path.display()))
}

pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    write(path, serde_json::to_string_pretty(value)? + "\n")
}

/// Like [`write_json`], but fails if the file exists.
pub fn create_json(path: &Path, value: &impl Serialize) -> Result<()> {
    let json = serde_json::to_string_pretty(value)? + "\n";
    std::fs::File::create_new(path)
        .and_then(|mut file| file.write_all(json.as_bytes()))
        .with_context(|| format!("cannot create {}", path.display()))
}
