//! Replays a trace against a mesh, through the real client library, and records what it sees.
//!
//! The load is open-loop: requests go out on schedule whatever the replies, and a wait counts from
//! the scheduled time.
//!
//! ```text
//! trace → planner ─┬→ senders for ordinary submitters ─┬→ recorder     reader ← anchor log, validators
//!                  └→ senders for those that flood ────┘
//! ```
//!
//! Real submitters run on separate machines, so one simulated submitter must not delay another.
//! Lone submitters are divided among senders, each a thread with its own connections, which opens
//! more before they fill up. A submitter that exceeds its quota (a *flood*) is moved to senders that
//! the others don't use. A collector is one client, which runs on as many senders as it needs.
//!
//! If lone clients need more sockets than one process may have, their senders run in worker processes.
//!
//! Requests are planned and signed a few seconds early, so that a crest leaves only the sending to do.

mod args;
mod crew;
mod distances;
mod outcomes;
mod pipe;
mod plan;
mod planner;
mod pool;
mod reader;
mod recorder;
mod request;
mod sender;
mod shard;
mod signer;
mod sockets;
mod worker;

use std::num::NonZeroUsize;
use std::sync::Arc;

use anyhow::Result;
pub use args::Args;
pub(crate) use crew::Crew;
use distances::Distances;
use futures_util::future::join_all;
pub(crate) use pipe::WorkerSetup;
pub use plan::Plan;
pub use reader::Progress;
pub use shard::Shard;
pub(crate) use sockets::workers_needed;
use tidemark_client::{Client, Options, unix_ms};
use tokio::sync::{mpsc, watch};
use tokio::task::spawn_blocking;

use self::planner::{AHEAD_MS, FLOOD_BEHIND_MS};
use self::pool::ClientPool;
use self::reader::{LoadReader, Seen};
use self::recorder::{Recorded, SendTotals};
use self::sender::Sender;
use self::signer::Signer;
use self::sockets::until_out_of_sockets;
use crate::record::{Manifest, SendLog};
use crate::workload::Collector;

/// The most connections of ordinary submitters and collectors. Through a link, each takes three of the
/// 20,000 sockets that a process may be limited to.
const ORDINARY_CONNECTIONS: usize = 5_000;
/// The same for those that flood.
const FLOOD_CONNECTIONS: usize = 1_000;

/// Plays the plan, and waits until all that it was promised is anchored or clearly will not be.
/// Progress is dropped if nobody keeps up with it. Dropping the future stops the load.
pub async fn run(plan: Plan, progress: mpsc::Sender<Progress>) -> Result<()> {
    run_with(plan, Crew::default(), progress).await
}

/// The same, with workers for its lone clients.
pub(crate) async fn run_with(
    plan: Plan,
    crew: Crew,
    progress: mpsc::Sender<Progress>,
) -> Result<()> {
    plan.check()?;
    let plan = Arc::new(plan);
    let connections = plan
        .connections
        .div_ceil(plan.senders() * plan.genesis.committee().size());
    let connections = NonZeroUsize::new(connections).unwrap_or(NonZeroUsize::MIN);
    let options = Options {
        patience: plan.patience,
        connections,
    };
    let client = Client::new(plan.genesis.clone(), &plan.directories[0], options)?;

    let tally = Arc::new(SendTotals::default());
    let reader = LoadReader::new(&plan, &client);
    let load = async {
        let recorded = send_all(&plan, &client, crew, &tally).await?;
        reader
            .wait_until(tally.owed_until().max(plan.measured().end))
            .await;
        anyhow::Ok(recorded)
    };
    let Recorded {
        outcome_waits,
        asks,
        held,
    } = tokio::select! {
        finished = load => finished?,
        error = until_out_of_sockets(), if plan.has_private_connections() => return Err(error),
        never = reader.run(&tally, &progress) => match never {},
    };

    let Some(folder) = &plan.record else {
        return Ok(());
    };
    let Seen {
        anchored,
        reports,
        recoveries,
    } = reader.into_seen();
    let manifest = Manifest {
        genesis: plan.genesis.hash(),
        shards: plan.shard.count(),
        per_region: plan.shard.per_region().into(),
        manners: plan.manners,
        asks,
        held,
        measured: plan.measured(),
        anchored,
        reports,
        recoveries,
        outcome_waits,
        ended_ms: unix_ms(),
    };
    manifest.save(folder, plan.shard.index())
}

/// A client for each region, and its distances if the library is to choose the validators.
async fn regions(plan: &Plan, client: &Client) -> Result<(Vec<Client>, Arc<[Distances]>)> {
    let regions = plan.directories.iter().map(|it| client.sibling(it));
    let regions = regions.collect::<Result<Vec<_>, _>>()?;
    let distances = match plan.manners.spread || plan.manners.fleets > 0.0 {
        true => join_all(regions.iter().map(Distances::from)).await,
        false => vec![Distances::default(); regions.len()],
    };
    Ok((regions, distances.into()))
}

/// Runs the threads until every request has had its answer.
async fn send_all(
    plan: &Arc<Plan>,
    client: &Client,
    crew: Crew,
    tally: &Arc<SendTotals>,
) -> Result<Recorded> {
    let log = plan
        .record
        .as_ref()
        .map(|folder| SendLog::create(folder, plan.shard.index()));
    let (log, tally) = (log.transpose()?, tally.clone());
    let (to_recorder, finished) = mpsc::channel(recorder::BACKLOG);
    // The senders stop when this is dropped, and each other thread when its neighbours have.
    let (_running, stopped) = watch::channel(());

    let signer = Arc::new(Signer::new(plan.genesis.clone(), plan.seed));
    let pools = plan.senders() * plan.directories.len();
    let (regions, distances) = regions(plan, client).await?;
    let collector = |collector: Collector| {
        let region = collector.beside.index() % plan.directories.len();
        let client = regions[region].sibling(&plan.directories[region])?;
        Ok((Arc::new(client), Arc::new(distances[region].suspects())))
    };
    let collectors: Arc<[_]> = plan.collectors().map(collector).collect::<Result<_>>()?;
    // A client may have a connection to every validator.
    let clients = |connections: usize| connections / plan.genesis.committee().size();
    let ordinary = clients(ORDINARY_CONNECTIONS).saturating_sub(collectors.len());
    let end_ms = plan.genesis.start_ms(plan.measured().end);
    let mut queues = Vec::new();
    for (queue_ms, clients) in [
        (AHEAD_MS, ordinary),
        (AHEAD_MS + FLOOD_BEHIND_MS, clients(FLOOD_CONNECTIONS)),
    ] {
        for _ in 0..plan.senders() {
            let pool = |(client, directory): (&Client, _)| {
                ClientPool::new(&client.merging(false), directory, clients / pools)
            };
            let sender = Sender {
                signer: signer.clone(),
                pools: regions
                    .iter()
                    .zip(&plan.directories)
                    .map(pool)
                    .collect::<Result<_>>()?,
                collectors: collectors.clone(),
                distances: distances.clone(),
                manners: plan.manners,
                await_outcomes: plan.trace.spec.await_outcomes,
                end_ms,
                recorder: to_recorder.clone(),
            };
            let (queue, slices) = mpsc::channel((queue_ms / planner::SLICE_MS) as usize);
            sender.start(slices, stopped.clone())?;
            queues.push(queue);
        }
    }
    crew.begin(end_ms)?;

    let crew = Arc::new(crew);
    let (planning, dealt_to) = (plan.clone(), crew.clone());
    let planner = spawn_blocking(move || planner::run(&planning, &queues, &dealt_to));
    let recorder = spawn_blocking(move || recorder::run(finished, log, &tally));
    let (planner, recorder) = (async { planner.await? }, async { recorder.await? });
    Ok(tokio::try_join!(crew.listen(to_recorder), planner, recorder)?.2)
}
