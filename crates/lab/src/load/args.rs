//! The command line of `tidemark load`.

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tidemark_client::{Options, unix_ms};
use tidemark_types::{Epoch, Genesis};
use tokio::sync::mpsc;

use super::{Crew, Plan, Progress, Shard, WorkerSetup, worker, workers_needed};
use crate::authority::read_directory;
use crate::links::by_region;
use crate::workload::{self, Manners, Trace, Workload};

/// The least time before the first epoch begins, which is enough to make and sign the first
/// requests.
const HEAD_START_MS: u64 = 2_000;

/// Send test traffic to a running network, and record the answers for `tidemark audit`.
#[derive(Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("traffic").required(true))]
pub struct Args {
    /// The file with the URLs of the network's servers.
    #[arg(
        long,
        value_name = "FILE",
        env = "TIDEMARK_MESH",
        default_value = "mesh.json"
    )]
    mesh: PathBuf,
    /// Send this workload, adapted to the network's number of validators and length of epoch.
    #[arg(long, value_name = "NAME", group = "traffic")]
    workload: Option<Workload>,
    /// Replay the traffic in this folder's workload.json and trace.csv. Its faults are not
    /// injected.
    #[arg(long, value_name = "DIR", group = "traffic")]
    trace: Option<PathBuf>,
    /// For how many epochs to send [default: 25, or the whole trace].
    #[arg(long, value_name = "N")]
    epochs: Option<u64>,
    /// Multiply the workload's submitters and projects by this factor.
    #[arg(
        long,
        value_name = "FACTOR",
        default_value_t = 1.0,
        value_parser = workload::scale,
        conflicts_with = "trace"
    )]
    scale: f64,
    /// The fraction of the submitters that send in each epoch, as in 0.2,1,1,0.2. The last value
    /// applies to all later epochs.
    #[arg(long, value_name = "SHARE,...", value_delimiter = ',')]
    shares: Vec<f64>,
    /// The random seed for the traffic and the submitters' keys.
    #[arg(long, value_name = "S", default_value_t = workload::DEFAULT_SEED)]
    seed: u64,
    /// The folder for the record.
    #[arg(long, value_name = "DIR", default_value = "record")]
    out: PathBuf,
    /// Split the submitters into K parts, and send only for part I, as in 0/4. Give every part the
    /// same --first-epoch.
    #[arg(long, value_name = "I/K", requires = "first_epoch")]
    shard: Option<Shard>,
    // Off by default, because parts that are split by submitter are more even. Turn it on when the
    // load runs on machines in several regions, so that each client is near its validator. The gain
    // was not measured. See journal/separate-machines.md.
    /// Split by validator: part I has the clients of validators I, I + K and so on, so that it can
    /// run on a machine near them.
    #[arg(long, requires = "shard")]
    by_validator: bool,
    /// Split by region, and give each region this many of the K parts, as in 3,2,1,1. Validator V and
    /// its clients are in region V modulo the length of this list. The first parts are region 0's.
    #[arg(
        long,
        value_name = "N,...",
        value_delimiter = ',',
        requires = "shard",
        conflicts_with = "by_validator"
    )]
    per_region: Vec<u16>,
    /// The mesh's epoch in which to begin [default: the next].
    #[arg(long, value_name = "EPOCH")]
    first_epoch: Option<Epoch>,
    // Off by default, because a network's URLs already say whether it has TLS. Turn it on in a script
    // whose figures would mislead without TLS. See journal/crowd-benchmark.md.
    /// Refuse to run unless the validators' URLs are https.
    #[arg(long)]
    tls: bool,
    /// Spread the requests over this many connections or more.
    #[arg(long, value_name = "N", default_value_t = 1)]
    connections: usize,
    /// Delay the clients according to this table of round-trip times, as `tidemark bench --rtt`
    /// does. Use it for a network on this machine.
    #[arg(long, value_name = "FILE")]
    rtt: Option<PathBuf>,
    /// How long a client keeps trying for a receipt.
    #[arg(long, value_name = "MS", default_value_t = Options::default().patience.as_millis() as u64)]
    patience_ms: u64,
    // Off by default, because it sends no load. Turn it on to found a network by hand that accepts
    // this load's keys. The gain was not measured. No journal entry covers it.
    /// Send nothing: print the submitters' public keys, one on each line, for
    /// `ceremony finish --submitters`.
    #[arg(long, conflicts_with = "save_trace")]
    print_registry: bool,
    /// Send nothing: write the workload as a trace, for 25 validators and 12 s epochs.
    #[arg(long, value_name = "DIR")]
    save_trace: Option<PathBuf>,
    // Off by default, because it sends no load. Turn it on to time faults that you cause yourself.
    // See journal/waves.md.
    /// Send nothing: print when the load of each epoch would be at its crest, one on each line, in
    /// milliseconds since the Unix epoch.
    #[arg(long, requires = "first_epoch", conflicts_with_all = ["save_trace", "print_registry"])]
    print_crests: bool,
    #[command(flatten)]
    manners: Manners,
    /// Be a worker of the load that started this process.
    #[arg(long, value_name = "JSON", group = "traffic", hide = true)]
    worker: Option<String>,
}

impl Args {
    /// Runs the command.
    pub fn run(self) -> Result<ExitCode> {
        if let Some(setup) = &self.worker {
            worker::run(&serde_json::from_str(setup)?)?;
        } else if self.print_registry {
            let keys = workload::registry(self.seed, self.trace(None)?.spec.submitters);
            let mut out = std::io::BufWriter::new(std::io::stdout());
            keys.iter()
                .try_for_each(|key| writeln!(out, "{}", key.marked()))?;
            out.flush()?;
        } else if let Some(folder) = &self.save_trace {
            self.trace(None)?.save(folder)?;
            if self.manners != Manners::default() {
                eprintln!(
                    "A trace does not say how clients behave: give those options when you replay it."
                );
            }
        } else if self.print_crests {
            let plan = self.plan()?;
            let start_ms = plan.genesis.start_ms(plan.first_epoch);
            for crest_ms in plan.trace.crests_ms(plan.trace.spec.epochs)? {
                writeln!(std::io::stdout(), "{}", start_ms.saturating_add(crest_ms))?;
            }
        } else {
            rlimit::increase_nofile_limit(u64::MAX)?;
            let mut plan = self.plan()?;
            let crew = self.crew(&plan)?;
            // The workers may have taken a while to start.
            plan.first_epoch = self.first_epoch(&plan.genesis, &plan.trace)?;
            let (directories, _links) = by_region(&plan.directories[0], self.rtt.as_deref())?;
            plan.directories = directories;
            tokio::runtime::Runtime::new()?.block_on(play(plan, crew))?;
            let (out, mesh) = (self.out.display(), self.mesh.display());
            eprintln!("Done. To check the record: tidemark audit {out} --mesh {mesh}");
        }
        Ok(ExitCode::SUCCESS)
    }

    fn trace(&self, genesis: Option<&Genesis>) -> Result<Trace> {
        let mut trace = self.whole_trace(genesis)?;
        trace.shares = self.shares.clone();
        Ok(trace)
    }

    fn whole_trace(&self, genesis: Option<&Genesis>) -> Result<Trace> {
        let Some(workload) = self.workload else {
            let mut trace =
                Trace::open(self.trace.as_ref().context("name a workload or a trace")?)?;
            trace.spec.epochs = trace.spec.epochs.min(self.epochs.unwrap_or(u64::MAX));
            return Ok(trace);
        };
        let mut spec = workload
            .spec(25, self.epochs.unwrap_or(25))
            .scaled(self.scale);
        if let Some(genesis) = genesis {
            spec.validators = genesis.committee().size();
            spec.epoch_ms = genesis.charter().epoch_ms.into();
        }
        let trace = Trace::generate(workload, spec, self.seed);
        let Some(charter) = genesis.map(Genesis::charter) else {
            return Ok(trace);
        };
        let assigned = trace.clone().assigned_by(charter);
        if workload.is_wave() && assigned.assignments()? != trace.assignments()? {
            eprintln!(
                "warning: this network's projects were not assigned for this `wave`, so every fifth \
                 epoch will be lighter than it should. Give `tidemark layout` the same workload and scale."
            );
        }
        Ok(assigned)
    }

    fn shard(&self) -> Result<Shard> {
        let shard = self.shard.clone().unwrap_or_else(|| Shard::first_of(1));
        match &self.per_region[..] {
            [] if self.by_validator => shard.in_regions(vec![1; shard.count() as usize]),
            [] => Ok(shard),
            per_region => shard.in_regions(per_region.into()),
        }
    }

    fn first_epoch(&self, genesis: &Genesis, trace: &Trace) -> Result<Epoch> {
        let next = genesis
            .epoch_at(unix_ms() + HEAD_START_MS + trace.spec.preparation_ms())
            .next();
        let first_epoch = self.first_epoch.unwrap_or(next);
        ensure!(
            genesis.start_ms(first_epoch) > unix_ms(),
            "epoch {first_epoch} has begun already"
        );
        Ok(first_epoch)
    }

    fn crew(&self, plan: &Plan) -> Result<Crew> {
        plan.check()?;
        let setup = WorkerSetup {
            mesh: self.mesh.clone(),
            rtt: self.rtt.clone(),
            seed: self.seed,
            manners: self.manners,
            patience_ms: self.patience_ms,
        };
        Crew::start(workers_needed(&plan.trace, &plan.shard, &setup, 0)?, &setup)
    }

    fn plan(&self) -> Result<Plan> {
        let directory = read_directory(&self.mesh, self.tls)?;
        let genesis = Arc::new(directory.read_genesis()?);
        let trace = self.trace(Some(&genesis))?;
        let first_epoch = self.first_epoch(&genesis, &trace)?;
        let plan = Plan::new(genesis, vec![directory], trace, self.seed, first_epoch);
        Ok(Plan {
            record: Some(self.out.clone()),
            shard: self.shard()?,
            manners: self.manners,
            connections: self.connections,
            patience: Duration::from_millis(self.patience_ms),
            cores: super::plan::all_cores(),
            ..plan
        })
    }
}

async fn play(plan: Plan, crew: Crew) -> Result<()> {
    let wait_ms = plan
        .genesis
        .start_ms(plan.first_epoch)
        .saturating_sub(unix_ms());
    eprintln!(
        "Starting with epoch {}, in {} s.",
        plan.first_epoch,
        wait_ms.div_ceil(1000)
    );
    let (progress, mut news) = mpsc::channel(64);
    let show = async {
        while let Some(Progress {
            batch,
            lag_ms,
            sent,
            receipted,
            lateness_ms,
        }) = news.recv().await
        {
            let epoch = batch.epoch;
            eprintln!(
                "epoch {epoch} anchored after {lag_ms} ms; {receipted} of {sent} receipted; \
                 the load ran up to {lateness_ms} ms late"
            );
        }
    };
    tokio::join!(super::run_with(plan, crew, progress), show).0
}
