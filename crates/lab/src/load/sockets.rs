//! Works out how many processes a load's lone clients need, since each may open only so many sockets.

use std::time::Duration;

use anyhow::Result;
use foldhash::HashMap;
use tidemark_types::{SubmitterId, ValidatorId};

use super::Shard;
use super::pipe::WorkerSetup;
use crate::workload::{Row, Spec, Trace};

/// A process may be limited to 20,000 files. This leaves some for its other needs.
const SOCKETS_PER_PROCESS: usize = 18_750;
/// A connection through a link has two more sockets there.
const SOCKETS_THROUGH_A_LINK: usize = 3;
/// Besides one to each validator, a client has two to the anchor log, and may be replacing one.
const OTHER_CONNECTIONS: usize = 3;
/// A submitter that sends more often than this in an epoch may be moved to a second client for flooding.
const USUAL_SENDS: usize = 5;
const SOCKET_CHECK: Duration = Duration::from_millis(50);

/// How many workers a shard needs, even if every client comes to ask every validator, as they do in
/// an overload. It is none if its own process has room. That one holds `other_sockets` besides.
pub(crate) fn workers_needed(
    trace: &Trace,
    shard: &Shard,
    setup: &WorkerSetup,
    other_sockets: usize,
) -> Result<usize> {
    let spec = &trace.spec;
    if !spec.await_outcomes {
        return Ok(0);
    }
    let is_ours = |row: &Row| {
        let beside = ValidatorId((row.validator % spec.validators) as u8);
        let submitter = SubmitterId(row.submitter);
        shard.plays(submitter, beside, None)
            && (setup.manners.collector(setup.seed, submitter, beside)).is_none()
    };
    let rows = trace.with_everyone().rows()?;
    let rows = rows.filter(|row| row.as_ref().map_or(true, is_ours));
    let held = connections(rows, spec, spec.validators + OTHER_CONNECTIONS)?;
    let held = Vec::from_iter(
        (held.into_iter()).map(|(submitter, held)| (shard.turn_of(SubmitterId(submitter)), held)),
    );
    let each = setup.rtt.as_ref().map_or(1, |_| SOCKETS_THROUGH_A_LINK);
    let own_room = SOCKETS_PER_PROCESS.saturating_sub(other_sockets) / each;
    if held.iter().map(|it| it.1).sum::<usize>() <= own_room {
        return Ok(0);
    }
    Ok(processes_for(&held, SOCKETS_PER_PROCESS / each))
}

/// Resolves with an error when this process can open no more sockets. Submitters with their own
/// connections open more as they fail over. Their failures would then be blamed on the validators,
/// so the run must stop.
pub(super) async fn until_out_of_sockets() -> anyhow::Error {
    loop {
        if let Err(error) = std::fs::File::open("/dev/null") {
            let advice = "the load has run out of sockets, so its figures can't be trusted; let \
                          a process open 20,000 files";
            return anyhow::Error::new(error).context(advice);
        }
        tokio::time::sleep(SOCKET_CHECK).await;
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
        if *count > USUAL_SENDS {
            // It soon meets every validator, and does so again if it is moved for flooding.
            *held = 2 * spec.validators + OTHER_CONNECTIONS;
        }
    }
    Ok(connections)
}

/// The fewest processes of which none has too many connections. They take the clients in turn.
fn processes_for(connections: &[(usize, usize)], room: usize) -> usize {
    let are_enough = |&count: &usize| {
        let mut sums = vec![0; count];
        for (turn, held) in connections {
            sums[turn % count] += held;
        }
        sums.iter().all(|&sum| sum <= room)
    };
    let most = connections.len();
    (1..most).find(are_enough).unwrap_or(most)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::{Manners, Workload};

    /// The processes for 1,250 submitters, of which every third sends at this interval.
    fn processes(interval_ms: usize) -> usize {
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
        let held = connections(rows, &spec, 5).unwrap().into_iter();
        processes_for(&Vec::from_iter(held.map(|it| (it.0 as usize, it.1))), 6_250)
    }

    #[test]
    fn submitters_that_send_often_are_given_sockets_for_every_validator() {
        assert_eq!([12_000, 4_000, 400].map(processes), [1, 1, 5]);
    }

    #[test]
    fn a_shard_has_workers_only_for_its_own_lone_clients_even_if_they_join_late() {
        let workers = |workload: Workload, shard: &str, fleets| {
            let mut trace = Trace::generate(workload, workload.spec(25, 3).scaled(0.1), 1);
            trace.shares = vec![0.0, 1.0];
            let setup = WorkerSetup {
                mesh: "mesh.json".into(),
                rtt: None,
                seed: 1,
                manners: Manners {
                    fleets,
                    ..Manners::default()
                },
                patience_ms: 0,
            };
            workers_needed(&trace, &shard.parse().unwrap(), &setup, 0).unwrap()
        };
        // 4,000 clients may hold 112,000 sockets.
        assert_eq!(workers(Workload::Crowd, "0/1", 0.0), 6);
        assert_eq!(workers(Workload::Crowd, "1/2", 0.0), 3);
        assert_eq!(workers(Workload::Crowd, "1/8", 0.0), 0);
        assert_eq!(workers(Workload::Crowd, "0/1", 1.0), 0);
        assert_eq!(workers(Workload::Wave, "0/1", 0.0), 0);
    }
}
