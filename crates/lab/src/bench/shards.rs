//! Splits the load over several processes when each submitter needs its own connection, because one
//! process cannot open enough sockets.
//!
//! This process sends shard 0, and each other shard is a `tidemark load`. Each has its own
//! simulated links between its clients and the validators, since those use sockets too.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Result, ensure};
use tidemark_types::Epoch;
use tokio::time::sleep;

use super::Args;
use crate::load::Shard;
use crate::mesh::{Mesh, Process};
use crate::workload::Trace;

/// A process may be limited to 20,000 sockets. A connection through a link takes three, and a
/// submitter keeps a connection to each validator that it has lately had to ask. This allows for
/// five.
const SUBMITTERS_PER_PROCESS: u32 = 1_250;
/// Time for the processes to start and read the genesis, beyond what one load needs.
const NOTICE: Duration = Duration::from_secs(3);
const POLL: Duration = Duration::from_millis(100);

/// How a trace is divided.
pub(super) struct Shards {
    count: u16,
    preparation: Duration,
    trace_folder: PathBuf,
}

/// The processes that play every shard but the first. Dropping it kills them.
pub(super) struct Running(Vec<(String, Process)>);

impl Shards {
    /// Divides a trace, and leaves it in `folder` if other processes will need it.
    pub(super) fn of(trace: &Trace, folder: PathBuf) -> Result<Self> {
        let connected = if trace.spec.await_outcomes {
            trace.spec.submitters
        } else {
            1
        };
        let count = connected.div_ceil(SUBMITTERS_PER_PROCESS).try_into()?;
        if count > 1 {
            trace.save(&folder)?;
        }
        Ok(Self {
            count,
            preparation: Duration::from_millis(trace.spec.preparation_ms()),
            trace_folder: folder,
        })
    }

    /// The shard that this process plays.
    pub(super) fn own(&self) -> Shard {
        Shard::first_of(self.count)
    }

    /// How much longer than usual before its first epoch this load must be started.
    pub(super) fn notice(&self) -> Duration {
        if self.count > 1 {
            self.preparation + NOTICE
        } else {
            self.preparation
        }
    }

    /// Starts the other shards.
    pub(super) fn start(
        &self,
        args: &Args,
        mesh: &Mesh,
        first: Epoch,
        record: &Path,
    ) -> Result<Running> {
        let start = |index| {
            let mut load = Command::new(std::env::current_exe()?);
            load.args(["load", "--shard", &format!("{index}/{}", self.count)]);
            load.args([
                "--first-epoch",
                &first.to_string(),
                "--seed",
                &args.seed.to_string(),
            ]);
            load.arg("--mesh").arg(mesh.network.directory_file());
            load.arg("--trace")
                .arg(&self.trace_folder)
                .arg("--out")
                .arg(record);
            load.args(args.manners.arguments());
            if let Some(table) = &args.rtt {
                load.arg("--rtt").arg(table);
            }
            let name = format!("load-{index}");
            let process = mesh.run_beside(&name, &mut load)?;
            Ok((name, process))
        };
        (1..self.count)
            .map(start)
            .collect::<Result<_>>()
            .map(Running)
    }
}

impl Running {
    /// The operating system's numbers for them.
    pub(super) fn process_ids(&self) -> Vec<u32> {
        self.0.iter().map(|(_, process)| process.id()).collect()
    }

    /// Waits until all have written their records, or one has failed.
    pub(super) async fn finish(mut self, mesh: &Mesh) -> Result<()> {
        loop {
            let mut all_ended = true;
            for (name, process) in &mut self.0 {
                let status = process.ended();
                let sound = status.is_none_or(|status| status.success());
                ensure!(sound, "{name} failed: {}", mesh.last_words(&name));
                all_ended &= status.is_some();
            }
            if all_ended {
                return Ok(());
            }
            sleep(POLL).await;
        }
    }
}
