//! `tidemark projects` and `tidemark agreed`: what there is to read, and its last agreed hash.

use std::num::NonZeroU32;
use std::process::ExitCode;

use anyhow::Result;
use tidemark_client::LastAgreed;
use tidemark_types::api::ListedProject;
use tidemark_types::{Access, Epoch};

use crate::batch;
use crate::mesh::MeshArgs;
use crate::output::{OutputArgs, PENDING};
use crate::reading::doubting_start;

/// List the projects, and how many submitters may vote on each, from the verified registry.
///
/// Exits with 3 if it cannot tell, as in an outage.
#[derive(clap::Args)]
pub struct ProjectsCommand {
    #[command(flatten)]
    mesh: MeshArgs,
    #[command(flatten)]
    output: OutputArgs,
}

impl ProjectsCommand {
    pub async fn run(self) -> Result<ExitCode> {
        for listed in self.mesh.light_client().await?.projects().await? {
            let ListedProject {
                project,
                name,
                access,
                voters,
            } = &listed;
            let access = match access {
                Access::Open => "open",
                Access::Restricted => "restricted",
                Access::Retired => "retired",
            };
            let name = name.as_deref().unwrap_or("no name");
            let line = format!("Project {project} ({name}) is {access}: {voters} may vote");
            self.output.show(&listed, line)?;
        }
        Ok(ExitCode::SUCCESS)
    }
}

/// Show a project's last agreed hash and its epoch, after checking its proof.
///
/// It also says if a later epoch's hash was withheld, because too many votes may be missing.
///
/// Exits with 1 if there is none, and with 3 if it cannot tell, if the only one was withheld, or if too few validators can confirm that there is no later one.
#[derive(clap::Args)]
pub struct AgreedCommand {
    /// The project's name or number.
    project: String,
    /// Pass over any hash that had fewer backers than this.
    #[arg(long, value_name = "K", default_value = "1")]
    backers: NonZeroU32,
    /// Look no further back than this epoch.
    #[arg(long, value_name = "EPOCH", default_value = "0")]
    from: Epoch,
    #[command(flatten)]
    mesh: MeshArgs,
    #[command(flatten)]
    output: OutputArgs,
}

impl AgreedCommand {
    pub async fn run(self) -> Result<ExitCode> {
        let Self {
            project,
            backers,
            from,
            ..
        } = &self;
        let client = self.mesh.light_client().await;
        let client = client.map_err(|it| doubting_start(&self.mesh, it))?;
        let number = client.existing_project(project).await?;
        let LastAgreed {
            agreed,
            confirmed,
            withheld,
        } = client.last_agreed(number, backers.get(), *from).await?;
        match &agreed {
            Some(it) => {
                let (epoch, result) = (
                    it.batch.header.epoch,
                    batch::result(&it.result, &it.batch.header),
                );
                self.output.show(it, format!("Epoch {epoch}, {result}"))?;
            }
            None if !confirmed => eprintln!("No server that answers shows such a hash."),
            None => eprintln!(
                "Project {project} has no hash with {backers} or more backers from epoch {from} on."
            ),
        }
        if let Some(it) = &withheld {
            let (epoch, result) = (
                it.batch.header.epoch,
                batch::result(&it.result, &it.batch.header),
            );
            eprintln!("But in epoch {epoch}, {result}.");
        }
        if !confirmed {
            let cause = match client.urls_are_hearsay() {
                true => "one validator named all the servers: try a mesh.json",
                false => {
                    "the newest batch is not settled yet, or too few validators keep such old \
                     batches or have URLs of their own"
                }
            };
            eprintln!("A later hash may have been withheld by a server, since {cause}.");
            return Ok(PENDING.into());
        }
        Ok(match (agreed, withheld) {
            (Some(_), _) => ExitCode::SUCCESS,
            (None, Some(_)) => PENDING.into(),
            (None, None) => ExitCode::FAILURE,
        })
    }
}
