//! Splits the load over several processes when each submitter needs its own connection, because one
//! process cannot open enough sockets.
//!
//! This process sends shard 0, and each other shard is a `tidemark load`. Each has its own
//! simulated links between its clients and the validators, since those use sockets too.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Result, ensure};
use foldhash::HashMap;
use tidemark_types::Epoch;
use tokio::time::sleep;

use super::Args;
use crate::load::{Shard, all_cores};
use crate::mesh::{Mesh, Process};
use crate::workload::{Row, Spec, Trace};

/// A process may be limited to 20,000 files. This leaves some for its other needs.
const SOCKETS_PER_PROCESS: usize = 18_750;
/// A connection through a link has two more sockets there.
const SOCKETS_THROUGH_A_LINK: usize = 3;
/// A submitter keeps a connection to each server that it has lately had to ask. In a sound mesh that
/// is this many at most, unless it sends more often than this in an epoch.
const USUAL_CONNECTIONS: usize = 5;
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
    pub(super) fn of(args: &Args, trace: &Trace, folder: PathBuf) -> Result<Self> {
        let count = match trace.spec.await_outcomes {
            true => {
                let spec = &trace.spec;
                // After faults or an overload, clients have on average met up to half of the
                // validators. They also have two connections to the anchor log.
                let each = spec.validators.min(spec.validators / 2 + USUAL_CONNECTIONS) + 2;
                let links = args
                    .conditions(trace)?
                    .map_or(0, |_| spec.validators.pow(2));
                let sockets = SOCKETS_PER_PROCESS.saturating_sub(links);
                let room = args
                    .rtt
                    .as_ref()
                    .map_or(sockets, |_| sockets / SOCKETS_THROUGH_A_LINK);
                processes_for(&connections(trace.rows()?, spec, each)?, room)
            }
            false => 1,
        };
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
            // Each process reads the whole genesis and the trace, and they take turns at the cores.
            let turns = usize::from(self.count).div_ceil(all_cores());
            self.preparation * 2 * turns as u32 + NOTICE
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

/// How many connections each submitter of these rows may come to hold.
fn connections(
    rows: impl Iterator<Item = Result<Row>>,
    spec: &Spec,
    at_least: usize,
) -> Result<HashMap<u32, usize>> {
    let (mut connections, mut sends) = (HashMap::default(), HashMap::default());
    for row in rows {
        let Row {
            at_ms, submitter, ..
        } = row?;
        let (last_ms, count) = sends.entry(submitter).or_insert((at_ms, 1));
        if *last_ms / spec.epoch_ms != at_ms / spec.epoch_ms {
            *count = 0;
        }
        *count += usize::from(std::mem::replace(last_ms, at_ms) != at_ms);
        let held = connections.entry(submitter).or_insert(at_least);
        if *count > USUAL_CONNECTIONS {
            // It soon meets every validator, and does so again if it is moved for flooding.
            *held = 2 * spec.validators;
        }
    }
    Ok(connections)
}

/// The fewest processes of which none has too many connections. They take the submitters in turn.
fn processes_for(connections: &HashMap<u32, usize>, room: usize) -> u16 {
    let are_enough = |&count: &u16| {
        let mut sums = vec![0; count.into()];
        for (submitter, held) in connections {
            sums[(submitter % u32::from(count)) as usize] += held;
        }
        sums.iter().all(|&sum| sum <= room)
    };
    (1..u16::MAX).find(are_enough).unwrap_or(u16::MAX)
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::Workload;

    /// The processes for 1,250 submitters, of which every third sends at this interval.
    fn processes(interval_ms: usize) -> u16 {
        let row = |at_ms, submitter| {
            Ok(Row {
                at_ms,
                submitter,
                project: 0,
                epoch: 0,
                variant: 0,
                validator: 0,
                forged: 0,
            })
        };
        let senders = |at_ms| (0..1_250).step_by(if at_ms == 0 { 1 } else { 3 });
        let moments = (0..120_000).step_by(interval_ms);
        let rows = moments.flat_map(|at_ms| senders(at_ms).map(move |it| row(at_ms, it)));
        let spec = Workload::Outcomes.spec(25, 10);
        processes_for(&connections(rows, &spec, USUAL_CONNECTIONS).unwrap(), 6_250)
    }

    #[test]
    fn submitters_that_send_often_are_given_sockets_for_every_validator() {
        assert_eq!([12_000, 4_000, 400].map(processes), [1, 1, 5]);
    }
}
