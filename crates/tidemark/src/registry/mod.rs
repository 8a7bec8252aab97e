//! `tidemark registry`: the commands with which the registrar changes the submitters and projects,
//! and anyone reads them. See `docs/registry.md`.

mod apply;
mod describe;
mod draft;
mod jointly;
mod show;

use std::process::ExitCode;

use anyhow::Result;

/// Read or change the registry of submitters and projects.
///
/// A registrar with one key runs `apply`. If several keys must sign, anyone runs `draft`, their
/// holders each run `review` and `sign` on their own machines, and then anyone runs `submit`.
#[derive(clap::Subcommand)]
pub enum RegistryCommand {
    Apply(apply::Apply),
    Show(show::Show),
    Draft(jointly::DraftCommand),
    /// Show every record that a draft changes, and whose signatures it has.
    ///
    /// Exits with 0 if it can be submitted, and 1 otherwise.
    Review(jointly::Copies),
    Sign(jointly::Sign),
    /// Send a draft that enough of the registrar's keys have signed, and wait until it is applied.
    Submit(jointly::Copies),
}

impl RegistryCommand {
    pub async fn run(self) -> Result<ExitCode> {
        match self {
            Self::Apply(args) => args.run().await?,
            Self::Show(args) => return crate::reading::or_cannot_tell(args.run().await),
            Self::Draft(args) => args.run().await?,
            Self::Review(copies) => return copies.review().await,
            Self::Sign(args) => args.run().await?,
            Self::Submit(copies) => copies.submit().await?,
        }
        Ok(ExitCode::SUCCESS)
    }
}
