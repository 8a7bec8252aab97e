//! `tidemark bench`: one run from a new genesis to a report, as `docs/benchmark.md` defines it.

mod args;
mod meter;
mod plots;
mod report;

use std::fs;
use std::io::{Write, stdout};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tidemark_client::Options;
use tidemark_types::{Epoch, SubmitterId, ValidatorId, ValidatorSet};
use tokio::sync::mpsc;

pub use self::args::Args;
use self::meter::{Demand, Meter};
use self::report::BenchReport;
use crate::faults::{self, Chaos, Culprits, How, Player, Spell};
use crate::links::Uplinks;
use crate::load::{self, Crew, Plan, Progress, Shard, WorkerSetup};
use crate::mesh::{Liars, Mesh, MeshSetup, Network, Node, SPARE_SUBMITTERS};
use crate::record::{self, RunConditions, RunRecord, Sent};
use crate::workload::{Action, PlannedFault, Spec, Trace};
use crate::{audit, interrupt};

/// Random faults end this many epochs before the load does, so that the recovery from the last one
/// is tested too.
const CALM_EPOCHS: u64 = 3;

impl Args {
    /// Runs the benchmark and prints its report.
    pub fn run(self) -> Result<ExitCode> {
        let uplinks = self.uplink_mbit.map(Uplinks::enter).transpose()?;
        let Some(report) = interrupt::run(run(&self, uplinks))? else {
            bail!("interrupted")
        };
        if self.json {
            writeln!(stdout(), "{}", serde_json::to_string_pretty(&report)?)?;
        } else {
            write!(stdout(), "{report}")?;
        }
        Ok(if report.is_clean() {
            ExitCode::SUCCESS
        } else {
            ExitCode::FAILURE
        })
    }
}

async fn run(args: &Args, uplinks: Option<Uplinks>) -> Result<BenchReport> {
    let trace = args.trace()?;
    let spec = &trace.spec;
    let scratch = tempfile::Builder::new()
        .prefix("tidemark-")
        .tempdir_in(&args.scratch);
    let scratch = scratch.with_context(|| format!("can't write in {}", args.scratch.display()))?;
    let out = args.out.as_deref().unwrap_or(scratch.path());
    let record_dir = out.join("record");
    ensure!(
        !record_dir.exists(),
        "{} holds an earlier run; choose another",
        out.display()
    );

    let culprits = args.culprits(&trace)?;
    let faulty = culprits
        .as_ref()
        .map_or(Vec::new(), |(who, _)| who.validators());
    let notice = Duration::from_millis(spec.preparation_ms());
    let folder = scratch.path().join("mesh");
    let mesh = start(
        args,
        &trace,
        &faulty,
        notice,
        &folder,
        out.join("logs"),
        uplinks,
    )
    .await?;
    let crew = crew(args, &trace, &mesh)?;
    let first = mesh.next_whole_epoch_after(notice);
    let (player, mut meter) = (
        Player::new(&mesh, args.seed),
        Meter::new(crew.process_ids()),
    );
    let load = async {
        let plan = mesh.plan(trace.clone(), args.seed, first);
        let plan = Plan {
            record: Some(record_dir.clone()),
            manners: args.manners,
            ..plan
        };
        let (progress, anchored) = mpsc::channel(1024);
        let load = load::run_with(plan, crew, progress);
        let load = async { tokio::join!(load, show(anchored, first, spec)).0 };
        tokio::select! {
            loaded = load => loaded?,
            never = meter.watch(&mesh, first) => match never {},
        }
        meter.read(&mesh).await;
        anyhow::Ok(())
    };
    let faults = async { Ok(play(args, spec, culprits.as_ref(), &mesh, &player, first).await) };
    let ((), played) = tokio::try_join!(load, faults)?;

    if let Some(uplinks) = uplinks {
        fs::write(out.join("logs/uplinks.log"), uplinks.statistics()?)?;
    }

    eprintln!("reading the batches back, and auditing");
    if mesh.process_id(Node::Anchor).is_none() {
        player
            .play(
                &[PlannedFault {
                    at_ms: 0,
                    action: Action::RestartAnchor,
                }],
                0,
            )
            .await?;
    }
    record::collect(&mesh.client()?, &record_dir).await?;
    let faulty: ValidatorSet = faulty
        .iter()
        .map(|&index| ValidatorId(index as u8))
        .collect();
    let conditions = RunConditions {
        faults: player.played(),
        faulty,
        liars: if lying(args) {
            faulty
        } else {
            ValidatorSet::EMPTY
        },
        other_submitters: (0..SPARE_SUBMITTERS)
            .map(|i| SubmitterId(spec.submitters + i))
            .collect(),
        clock_skew_ms: 0,
        is_new_network: true,
    };
    conditions.save(&record_dir)?;
    let mut failures = mesh.deaths();
    failures.extend(played.err().map(|error| format!("{error:#}")));
    drop(mesh);

    let record = RunRecord::open(&[record_dir])?;
    let figures = audit::figures(&record);
    let is_lone = |it: &Sent| {
        (args
            .manners
            .collector(args.seed, it.claim.submitter, it.first))
        .is_none()
    };
    let demand = Demand::of(&record, figures.sent, is_lone);
    let report = BenchReport {
        workload: spec.name.clone(),
        validators: spec.validators,
        seed: args.seed,
        manners: args.manners,
        tls: args.tls,
        gateways: args.gateways,
        uplink_mbit: args.uplink_mbit,
        limits: record.genesis.charter().limits,
        faulty,
        violations: audit::violations(&record),
        failures,
        usage: meter.usage(spec, &demand),
        figures,
    };
    if let Some(out) = &args.out {
        fs::write(out.join("report.json"), serde_json::to_vec_pretty(&report)?)?;
        plots::draw(&out.join("plots"), &report, &record)?;
    }
    Ok(report)
}

/// Starts the workers that the trace's lone clients need, if any.
fn crew(args: &Args, trace: &Trace, mesh: &Mesh) -> Result<Crew> {
    let setup = WorkerSetup {
        mesh: mesh.network.directory_file(),
        rtt: args.rtt.clone(),
        seed: args.seed,
        manners: args.manners,
        patience_ms: Options::default().patience.as_millis() as u64,
    };
    let links = (args.conditions(trace)?).map_or(0, |_| trace.spec.validators.pow(2));
    let size = load::workers_needed(trace, &Shard::first_of(1), &setup, links)?;
    Crew::start(size, &setup)
}

fn lying(args: &Args) -> bool {
    args.faulty.is_some_and(|faulty| faulty.how == How::Lying)
}

async fn start(
    args: &Args,
    trace: &Trace,
    faulty: &[usize],
    notice: Duration,
    folder: &Path,
    logs: PathBuf,
    uplinks: Option<Uplinks>,
) -> Result<Mesh> {
    let spec = &trace.spec;
    let conditions = args.conditions(trace)?;
    let program = lying(args).then(Liars::program).transpose()?;
    eprintln!(
        "starting {} validators for {} epochs of {}",
        spec.validators, spec.epochs, spec.name
    );
    // The mesh starts up during epoch 0.
    let first = Epoch(1);
    let start_ms = || Mesh::genesis_ms(spec, first) + notice.as_millis() as u64;
    let assignments = trace.assignments()?;
    let network = Network::found_with(folder, spec, assignments, &args.limit, args.seed, start_ms)?;
    let liars = program.map(|program| Liars {
        program,
        validators: faulty.to_vec(),
        from: first.next(),
        seed: args.seed,
        plan: args.liar_plan.clone(),
    });
    let own_clocks = faults::needs_clocks(&spec.faults);
    let (program, newcomers) = (std::env::current_exe()?, faults::newcomers(&spec.faults));
    let setup = MeshSetup {
        program,
        logs,
        conditions,
        liars,
        own_clocks,
        newcomers,
        tls: args.tls,
        gateways: args.gateways,
        uplinks,
    };
    Mesh::start(network, setup).await
}

/// Plays the trace's faults, `--faulty` and `--chaos`, side by side.
async fn play(
    args: &Args,
    spec: &Spec,
    culprits: Option<&(Culprits, Spell)>,
    mesh: &Mesh,
    player: &Player<'_>,
    first: Epoch,
) -> Result<()> {
    let genesis = &mesh.network.genesis;
    let start_ms = genesis.start_ms(first);
    let afflict = async {
        let Some((culprits, spell)) = culprits else {
            return Ok(());
        };
        player.afflict(culprits, *spell, start_ms).await
    };
    let chaos = async {
        if !args.chaos {
            return Ok(());
        }
        let end_ms = start_ms + spec.epochs.saturating_sub(CALM_EPOCHS) * spec.epoch_ms;
        let faulty = culprits.map_or(Vec::new(), |(who, _)| who.validators());
        let chaos = Chaos::new(genesis.committee(), &faulty, spec.epoch_ms, args.seed);
        chaos.play(player, start_ms, end_ms).await
    };
    tokio::try_join!(player.play(&spec.faults, start_ms), afflict, chaos).map(drop)
}

async fn show(mut anchored: mpsc::Receiver<Progress>, first: Epoch, spec: &Spec) {
    while let Some(Progress {
        batch,
        lag_ms,
        sent,
        receipted,
        lateness_ms,
    }) = anchored.recv().await
    {
        let epoch = batch.batch.header.epoch;
        let nth = epoch.next().0.saturating_sub(first.0);
        if (1..=spec.epochs).contains(&nth) {
            let of = spec.epochs;
            eprintln!(
                "epoch {epoch} ({nth}/{of}): lag {lag_ms} ms, {receipted} of {sent} receipted, \
                 the load up to {lateness_ms} ms late"
            );
        }
    }
}
