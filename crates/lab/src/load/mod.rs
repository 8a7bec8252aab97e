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
//! Requests are planned and signed a few seconds early, so that a crest leaves only the sending to do.

mod args;
mod outcomes;
mod planner;
mod pool;
mod reader;
mod recorder;
mod sender;
mod shard;
mod signer;

use std::num::NonZeroUsize;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
pub use args::Args;
pub use shard::Shard;
use tidemark_client::{Client, Directory, Options, unix_ms};
use tidemark_types::api::BatchReply;
use tidemark_types::{Epoch, Genesis, SubmitterId};
use tokio::sync::{mpsc, watch};
use tokio::task::{JoinSet, spawn_blocking};

use self::pool::ClientPool;
use self::reader::{LoadReader, Seen};
use self::recorder::{Recorded, SendTotals};
use self::sender::Sender;
use self::signer::Signer;
use crate::record::{Manifest, SendLog};
use crate::workload::{Collector, Manners, Trace, submitter_key};

/// A sending thread is not worth having for fewer submitters than this.
const SUBMITTERS_PER_SENDER: u32 = 5000;
/// The same for submitters with connections of their own, which all get their outcomes at once.
const CONNECTED_SUBMITTERS_PER_SENDER: u32 = 2000;
/// How far the planner runs ahead of the senders.
const AHEAD_MS: u64 = 5_000;
/// How far a flood may fall behind before the planner waits for it, and so delays the others.
const FLOOD_BEHIND_MS: u64 = 60_000;
/// The most connections of ordinary submitters and collectors. Through a link, each takes three of the
/// 20,000 sockets that a process may be limited to.
const ORDINARY_CONNECTIONS: usize = 5_000;
/// The same for those that flood.
const FLOOD_CONNECTIONS: usize = 1_000;
const SOCKET_CHECK: Duration = Duration::from_millis(50);

/// What to send, where and when.
#[derive(Clone, Debug)]
pub struct Plan {
    /// The network.
    pub genesis: Arc<Genesis>,
    /// How clients reach it. One whose first validator is `v` uses the directory at `v` modulo
    /// their number, and the reader uses the first.
    pub directories: Vec<Directory>,
    /// The traffic.
    pub trace: Trace,
    /// How the clients behave.
    pub manners: Manners,
    /// What the submitters' keys are made from.
    pub seed: u64,
    /// The mesh's epoch that stands for the trace's epoch 0. It should be a second or more away.
    pub first_epoch: Epoch,
    /// The folder for the record, if one is to be kept.
    pub record: Option<PathBuf>,
    /// Which of the submitters this process plays.
    pub shard: Shard,
    /// The least number of connections to spread the requests over.
    pub connections: usize,
    /// How long a client keeps trying for a receipt.
    pub patience: Duration,
    /// How many cores the senders may keep busy.
    pub cores: usize,
}

/// News of one anchored epoch.
#[derive(Clone, Debug)]
pub struct Progress {
    /// The batch, as the anchor log served it.
    pub batch: BatchReply,
    /// From its cutoff until the reader had it.
    pub lag_ms: i64,
    /// Genuine submissions that clients have finished with so far, retries included.
    pub sent: u64,
    /// Those that got a receipt.
    pub receipted: u64,
    /// The furthest behind its schedule that a request was sent, of those finished since the last news.
    pub lateness_ms: u32,
}

impl Plan {
    /// A plan to play every submitter, keep no record, and leave most of the machine to the mesh.
    pub fn new(
        genesis: Arc<Genesis>,
        directories: Vec<Directory>,
        trace: Trace,
        seed: u64,
        first_epoch: Epoch,
    ) -> Self {
        Self {
            genesis,
            directories,
            trace,
            seed,
            first_epoch,
            manners: Manners::default(),
            record: None,
            shard: Shard::first_of(1),
            connections: 1,
            patience: Options::default().patience,
            cores: all_cores() / 3,
        }
    }

    fn check(&self) -> Result<()> {
        let (spec, charter) = (&self.trace.spec, self.genesis.charter());
        ensure!(!self.directories.is_empty(), "the load needs a directory");
        ensure!(
            spec.epoch_ms == u64::from(charter.epoch_ms),
            "the trace has epochs of {} ms, but the mesh's are {} ms",
            spec.epoch_ms,
            charter.epoch_ms
        );
        ensure!(
            spec.projects <= charter.projects,
            "the trace has more projects than the mesh"
        );
        let registered = |index| {
            self.genesis.registry().key(SubmitterId(index))
                == Some(&submitter_key(self.seed, index).public())
        };
        ensure!(
            registered(0) && registered(spec.submitters.saturating_sub(1)),
            "the mesh's registry does not begin with the {} keys of seed {}; `tidemark load \
             --print-registry` lists them",
            spec.submitters,
            self.seed
        );
        Ok(())
    }

    fn measured(&self) -> Range<Epoch> {
        self.first_epoch..Epoch(self.first_epoch.0.saturating_add(self.trace.spec.epochs))
    }

    fn collectors(&self) -> impl Iterator<Item = Collector> {
        self.manners.collectors(self.genesis.committee().size())
    }

    /// Whether some clients have connections of their own, which no pool limits.
    fn has_private_connections(&self) -> bool {
        self.trace.spec.await_outcomes || self.collectors().next().is_some()
    }

    /// How many sending threads to use. It depends on the number of submitters and not on the
    /// average rate, so that there are enough for a burst or a fan-out.
    fn senders(&self) -> usize {
        let spec = &self.trace.spec;
        let each = if spec.await_outcomes {
            CONNECTED_SUBMITTERS_PER_SENDER
        } else {
            SUBMITTERS_PER_SENDER
        };
        let most = (spec.submitters / self.shard.stride() / each) as usize;
        most.min(self.cores).max(1)
    }
}

fn all_cores() -> usize {
    std::thread::available_parallelism().map_or(1, NonZeroUsize::get)
}

/// Plays the plan, and waits until all that it was promised is anchored or clearly will not be.
/// Progress is dropped if nobody keeps up with it. Dropping the future stops the load.
pub async fn run(plan: Plan, progress: mpsc::Sender<Progress>) -> Result<()> {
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
        let recorded = send_all(&plan, &client, &tally).await?;
        reader
            .wait_until(tally.owed_until().max(plan.measured().end))
            .await;
        anyhow::Ok(recorded)
    };
    let Recorded {
        outcome_waits,
        asks,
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
        measured: plan.measured(),
        anchored,
        reports,
        recoveries,
        outcome_waits,
        ended_ms: unix_ms(),
    };
    manifest.save(folder, plan.shard.index())
}

/// Resolves with an error when this process can open no more sockets. Submitters with their own
/// connections open more as they fail over. Their failures would then be blamed on the validators,
/// so the run must stop.
async fn until_out_of_sockets() -> anyhow::Error {
    loop {
        if let Err(error) = std::fs::File::open("/dev/null") {
            let advice = "the load has run out of sockets, so its figures can't be trusted; give \
                          it more shards, or machines of its own";
            return anyhow::Error::new(error).context(advice);
        }
        tokio::time::sleep(SOCKET_CHECK).await;
    }
}

/// A client for each region. Its siblings share its survey, as if each had made its own before the run.
async fn regional_clients(plan: &Plan, client: &Client) -> Result<Vec<Client>> {
    let regions = plan.directories.iter().map(|it| client.sibling(it));
    let regions = regions.collect::<Result<Vec<_>, _>>()?;
    if plan.manners.spread || plan.manners.fleets > 0.0 {
        let survey = |client: Client| async move { client.survey().await };
        JoinSet::from_iter(regions.iter().cloned().map(survey))
            .join_all()
            .await;
    }
    Ok(regions)
}

/// Runs the threads until every request has had its answer.
async fn send_all(plan: &Arc<Plan>, client: &Client, tally: &Arc<SendTotals>) -> Result<Recorded> {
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
    let regions = regional_clients(plan, client).await?;
    let collector = |collector: Collector| {
        let region = collector.beside.index() % plan.directories.len();
        let client = regions[region].sibling(&plan.directories[region])?;
        Ok((Arc::new(client), Arc::default()))
    };
    let collectors: Arc<[_]> = plan.collectors().map(collector).collect::<Result<_>>()?;
    // A client may have a connection to every validator.
    let clients = |connections: usize| connections / plan.genesis.committee().size();
    let ordinary = clients(ORDINARY_CONNECTIONS).saturating_sub(collectors.len());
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
                manners: plan.manners,
                await_outcomes: plan.trace.spec.await_outcomes,
                recorder: to_recorder.clone(),
            };
            let (queue, slices) = mpsc::channel((queue_ms / planner::SLICE_MS) as usize);
            sender.start(slices, stopped.clone())?;
            queues.push(queue);
        }
    }
    drop(to_recorder);

    let planning = plan.clone();
    let planner = spawn_blocking(move || planner::run(&planning, &queues));
    let recorder = spawn_blocking(move || recorder::run(finished, log, &tally));
    Ok(tokio::try_join!(async { planner.await? }, async { recorder.await? })?.1)
}
