//! The exit code of a command that reads from the mesh, and gets no answer.

use std::process::ExitCode;

use anyhow::Result;
use tidemark_client::Error;
use tidemark_types::files::without_secrets;

use crate::output::PENDING;

/// Turns the servers' trouble into [`PENDING`], so that a script does not take it for the answer "no".
pub fn or_cannot_tell(outcome: Result<ExitCode>) -> Result<ExitCode> {
    match outcome {
        Err(error) if error.downcast_ref().is_some_and(may_pass) => {
            let why = without_secrets(&format!("{error:#}")).replace(char::is_control, " ");
            eprintln!("Cannot tell: {why}");
            Ok(PENDING.into())
        }
        outcome => outcome,
    }
}

/// Whether the servers are the trouble, and may do better later. If not, what was asked is wrong.
fn may_pass(error: &Error) -> bool {
    use Error::{AmbiguousUrl, File, Genesis, NotTheLog, OtherNetwork, Url, ValidatorCount};
    match error {
        File { .. } | Genesis(_) | ValidatorCount { .. } => false,
        Url(_) | AmbiguousUrl(_) | OtherNetwork(_) | NotTheLog(_) => false,
        error => !error.is_for_good(),
    }
}
