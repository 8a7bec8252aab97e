//! `tidemark registry show`: reads the registry, and verifies it.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use serde_json::json;
use tidemark_client::Error;
use tidemark_types::Membership;

use super::describe::{describe_project, describe_submitter};
use crate::mesh::MeshArgs;
use crate::output::{OutputArgs, PENDING};

/// How long `show` waits for a batch that is known to be the latest. A healthy mesh takes less.
const OVERDUE: Duration = Duration::from_secs(2);

/// Show a summary of the registry, or one project or submitter, after verifying it against the
/// genesis.
///
/// Exits with 3 if too few servers answer to tell whether what it shows is up to date.
#[derive(clap::Args)]
pub struct Show {
    /// Show this project.
    #[arg(long, value_name = "NAME|N", conflicts_with = "submitter")]
    project: Option<String>,
    /// Show this submitter.
    #[arg(long, value_name = "KEY|N")]
    submitter: Option<String>,
    #[command(flatten)]
    mesh: MeshArgs,
    #[command(flatten)]
    output: OutputArgs,
}

impl Show {
    pub async fn run(self) -> Result<ExitCode> {
        let client = self.mesh.light_client().await?;
        let (mut membership, is_current) = client.newest_membership().await?;
        if !is_current {
            let Ok(current) = client.membership_within(OVERDUE).await else {
                eprintln!("The registry may have changed: {}.", Error::Behind);
                if let Err(error) = self.show(&membership) {
                    eprintln!("In the newest batch that they have, {error}.");
                }
                return Ok(PENDING.into());
            };
            membership = current;
        }
        self.show(&membership).map(|()| ExitCode::SUCCESS)
    }

    fn show(&self, membership: &Membership) -> Result<()> {
        let registry = membership.registry();
        if let Some(project) = &self.project {
            let record = registry
                .find_project(project)
                .with_context(|| format!("there is no project {project}"))?;
            return self.output.show(record, describe_project(record));
        }
        if let Some(submitter) = &self.submitter {
            let record = registry
                .find_submitter(submitter)
                .context("there is no such submitter")?;
            return self
                .output
                .show(record, describe_submitter(registry, record));
        }
        let (projects, submitters) = (registry.project_count(), registry.submitter_count());
        let (editions, registrar) = (
            membership.editions(),
            membership.council().registrar.as_ref(),
        );
        let text = format!(
            "{projects} projects and {submitters} submitters, after {} amendments. The registrar is {}.",
            editions.registry.number,
            registrar.map_or("nobody".into(), ToString::to_string)
        );
        let value = json!({ "projects": projects, "submitters": submitters, "editions": editions, "registrar": registrar });
        self.output.show(&value, text)
    }
}
