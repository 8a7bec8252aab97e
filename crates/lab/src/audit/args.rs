//! The command line of `tidemark audit`.

use std::io::{Write, stdout};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use serde::Serialize;
use tidemark_client::Client;

use super::{Figures, Violation, listing};
use crate::authority::read_directory;
use crate::record::{self, RunRecord};

/// Check what `tidemark load` recorded against Tidemark's five promises, and report performance.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The folders that `tidemark load` wrote, one for each shard. Name that of shard 0 first.
    #[arg(value_name = "DIR", required = true)]
    record: Vec<PathBuf>,
    /// First download the batches into the record, from the network in this mesh.json. Do this
    /// once, while the network is still running.
    #[arg(long, value_name = "FILE")]
    mesh: Option<PathBuf>,
    // Off by default, because a network's URLs already say whether it has TLS. Turn it on in a script
    // whose figures would mislead without TLS. See journal/crowd-benchmark.md.
    /// Refuse to run unless the validators' URLs are https.
    #[arg(long)]
    tls: bool,
    // Off by default, because the audit then cannot notice an invented submitter. Turn it on to
    // audit a mesh that other clients use too, without false alarms. The gain was not measured. No
    // journal entry covers it.
    /// Allow the batches to list registered submitters that `tidemark load` did not send for.
    #[arg(long)]
    other_traffic: bool,
    // Off by default, because people read text more easily. Turn it on when a program reads the
    // verdict, which then needs no parsing of prose. The gain was not measured. No journal entry
    // covers it.
    /// Print the report as JSON.
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct AuditReport {
    violations: Vec<Violation>,
    #[serde(flatten)]
    figures: Figures,
}

impl Args {
    /// Runs the command. It fails if a promise was broken.
    pub fn run(self) -> Result<ExitCode> {
        if let Some(mesh) = &self.mesh {
            let client = Client::open(&read_directory(mesh, self.tls)?)?;
            tokio::runtime::Runtime::new()?.block_on(record::collect(&client, &self.record[0]))?;
        }
        let mut record = RunRecord::open(&self.record)?;
        if self.other_traffic {
            let others = listing::registered_bystanders(&record);
            record.conditions.other_submitters.extend(others);
        }

        let report = AuditReport {
            violations: super::violations(&record),
            figures: super::figures(&record),
        };
        if self.json {
            writeln!(stdout(), "{}", serde_json::to_string_pretty(&report)?)?;
        } else if report.violations.is_empty() {
            writeln!(stdout(), "{}Every promise was kept.", report.figures)?;
        } else {
            write!(stdout(), "{}", report.figures)?;
            for violation in &report.violations {
                writeln!(stdout(), "{violation}")?;
            }
        }
        Ok(if report.violations.is_empty() {
            ExitCode::SUCCESS
        } else {
            ExitCode::FAILURE
        })
    }
}
