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
            Self::Show(args) => return args.run().await,
            Self::Draft(args) => args.run().await?,
            Self::Review(copies) => return copies.review().await,
            Self::Sign(args) => args.run().await?,
            Self::Submit(copies) => copies.submit().await?,
        }
        Ok(ExitCode::SUCCESS)
    }
}

const ORDERS: &str = "\
The file has one order on each line, and # starts a comment:

  project NAME open|restricted    add a project, or change who may submit for one
  name NUMBER NAME                name a project that has no name yet
  retire PROJECT                  close a project for good
  add KEY [PROJECT...]            add a submitter, assigned to these projects
  assign SUBMITTER [PROJECT...]   put these assignments in place of its present ones
  replace SUBMITTER KEY           give it a new key; the old one stops working
  revoke SUBMITTER                take its key away

A KEY is what `tidemark keygen` prints: tidemark-public- and 64 hex digits.
A PROJECT is a name or a number. A SUBMITTER is a number, or a key that it has or once had.
A file that has been carried out does nothing the second time, so it is safe to run it again.";
