//! Runs the simulator on many seeds, or tells the whole story of one.

use std::io::{BufWriter, Write};
use std::ops::Range;
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::{Parser, Subcommand};
use tidemark_lab::workload::Workload;
use tidemark_sim::liar::{Attack, AttackPlan, Tactics};
use tidemark_sim::scenario::MBIT_PER_S;
use tidemark_sim::search::{Search, SearchGoal};
use tidemark_sim::{Scenario, all_cores, sweep};
use tidemark_types::{ValidatorId, ValidatorSet};

/// Runs Tidemark's protocol under simulated faults. Exits non-zero if any run breaks a rule.
#[derive(Parser)]
struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    /// The seeds to run.
    #[arg(long, value_name = "FROM..TO", default_value = "0..1000", value_parser = range)]
    seeds: Range<u64>,
    /// Run just this seed, and print its scenario and all that happens in it.
    #[arg(long, value_name = "SEED", conflicts_with = "seeds")]
    trace: Option<u64>,
    /// The size of the mesh. By default seeds take turns at 4, 6 and 7, and now and then 25.
    #[arg(long, value_parser = clap::value_parser!(u8).range(4..=100))]
    validators: Option<u8>,
    /// Draw scenarios in which the committee changes. Give it with --trace too, to replay one of them.
    #[arg(long)]
    handovers: bool,
    /// Stop once this many seeds have failed.
    #[arg(long, default_value_t = 20)]
    max_failures: usize,
    /// How many threads to use.
    #[arg(long, global = true, default_value_t = all_cores())]
    threads: usize,
}

#[derive(Subcommand)]
enum Command {
    /// Measures 25 validators around the world, of which 8 lie. Exits non-zero if a target is missed.
    Pace {
        /// What the liars do, as `tidemark-liar --plan` takes it. Without a plan, nobody lies.
        plan: Option<AttackPlan>,
        /// Play one of the benchmark's workloads, in place of a light load.
        #[arg(long, value_name = "NAME")]
        workload: Option<Workload>,
        /// Each machine's bandwidth.
        #[arg(long, default_value_t = MBIT_PER_S)]
        mbit_per_s: u64,
        /// How many epochs to run.
        #[arg(long, default_value_t = 25)]
        epochs: u64,
        /// The indexes of the liars, with commas between, if not those that the plan names.
        #[arg(long, value_name = "INDEXES", value_delimiter = ',')]
        liars: Vec<ValidatorId>,
        /// Fixes the load and the jitter.
        #[arg(long, default_value_t = 0)]
        seed: u64,
        /// Print all that happens.
        #[arg(long)]
        trace: bool,
    },
    /// Searches for the liars' most harmful tactics, and prints them in the form of `plans.toml`.
    Search {
        /// The harm to look for.
        goal: SearchGoal,
        /// How many generations to breed.
        #[arg(long, default_value_t = 20)]
        generations: usize,
        /// How many tactics to try in each.
        #[arg(long, default_value_t = 32)]
        brood: usize,
        /// How many epochs to try each for.
        #[arg(long, default_value_t = 8)]
        epochs: u64,
        /// Attacks to leave out, with commas between.
        #[arg(long, value_name = "ATTACKS", value_delimiter = ',')]
        without: Vec<Attack>,
        /// Fixes the search's choices.
        #[arg(long, default_value_t = 0)]
        seed: u64,
    },
}

fn range(text: &str) -> Result<Range<u64>> {
    let (from, to) = text.split_once("..").context("expected FROM..TO")?;
    Ok(from.parse()?..to.parse()?)
}

fn main() -> ExitCode {
    let args = Args::parse();

    let size = |seed| {
        args.validators
            .map_or(Scenario::usual_size(seed), usize::from)
    };
    let scenario = |seed| match args.handovers {
        true => Scenario::draw_handovers(seed),
        false => Scenario::draw(size(seed), seed),
    };
    let passed = match (args.command, args.trace) {
        (
            Some(Command::Pace {
                plan,
                workload,
                mbit_per_s,
                epochs,
                liars,
                seed,
                trace: traced,
            }),
            _,
        ) => {
            let liars = match &plan {
                _ if !liars.is_empty() => liars.into_iter().collect(),
                Some(AttackPlan::Fixed(tactics)) => tactics.liars,
                Some(_) => Tactics::SPREAD,
                None => ValidatorSet::EMPTY,
            };
            let scenario =
                Scenario::full_scale(seed, epochs, liars, &plan.unwrap_or(AttackPlan::Mix));
            let scenario = Scenario {
                workload,
                mbit_per_s,
                ..scenario
            };
            if traced {
                trace(&scenario)
            } else {
                pace(&scenario)
            }
        }
        (
            Some(Command::Search {
                goal,
                generations,
                brood,
                epochs,
                without,
                seed,
            }),
            _,
        ) => search(
            Search::new(goal, epochs, &without, seed),
            generations,
            brood,
            args.threads,
        ),
        (None, Some(seed)) => trace(&scenario(seed)),
        (None, None) => {
            let sweep = sweep(
                args.seeds.clone(),
                args.threads,
                args.max_failures,
                scenario,
            );
            println!("{sweep}");
            sweep.failures.is_empty()
        }
    };
    if passed {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    }
}

fn pace(scenario: &Scenario) -> bool {
    let outcome = scenario.run();
    let misses = outcome.pace.misses();
    println!("lags in ms: {:?}\n{}", outcome.pace.lags_ms, outcome.pace);
    println!(
        "longest step {} ms, {} full queues, a liar was the favourite for {} of {} batches",
        outcome.longest_step_ms,
        outcome.overflows,
        outcome
            .lying_favourites
            .iter()
            .filter(|lying| **lying)
            .count(),
        outcome.batches
    );
    println!("rare paths: {:?}", outcome.marks);
    outcome
        .failures
        .iter()
        .for_each(|failure| println!("FAILED {failure}"));
    misses.iter().for_each(|target| println!("MISSED {target}"));
    outcome.failures.is_empty() && misses.is_empty()
}

fn search(mut search: Search, generations: usize, brood: usize, threads: usize) -> bool {
    let mut passed = true;
    for generation in 0..generations {
        let best = search.breed(brood, threads);
        let tactics = toml::to_string(&best.tactics).expect("tactics are plain data");
        println!(
            "# generation {generation}: {}\n{tactics}",
            best.outcome.pace
        );
        best.outcome
            .failures
            .iter()
            .for_each(|failure| println!("# FAILED {failure}"));
        passed = best.outcome.failures.is_empty() && best.outcome.pace.misses().is_empty();
    }
    passed
}

fn trace(scenario: &Scenario) -> bool {
    let mut out = BufWriter::new(std::io::stdout().lock());
    // The reader may well stop early, as `head` does.
    let mut print = |line: std::fmt::Arguments<'_>| _ = writeln!(out, "{line}");
    print(format_args!("{scenario:#?}"));
    scenario.trace(print).failures.is_empty()
}
