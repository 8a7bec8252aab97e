//! Runs the simulator on many seeds, or tells the whole story of one.

use std::io::{BufWriter, Write};
use std::ops::Range;
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::Parser;
use tidemark_sim::{Scenario, all_cores, sweep};

/// Runs Tidemark's protocol under simulated faults. Exits non-zero if any run breaks a rule.
#[derive(Parser)]
struct Args {
    /// The seeds to run.
    #[arg(long, value_name = "FROM..TO", default_value = "0..1000", value_parser = range)]
    seeds: Range<u64>,
    /// Run just this seed, and print its scenario and all that happens in it.
    #[arg(long, value_name = "SEED", conflicts_with = "seeds")]
    trace: Option<u64>,
    /// The size of the mesh. By default seeds take turns at 4, 6 and 7, and now and then 25.
    #[arg(long, value_parser = clap::value_parser!(u8).range(4..=100))]
    validators: Option<u8>,
    /// Stop once this many seeds have failed.
    #[arg(long, default_value_t = 20)]
    max_failures: usize,
    /// How many threads to use.
    #[arg(long, default_value_t = all_cores())]
    threads: usize,
}

fn range(text: &str) -> Result<Range<u64>> {
    let (from, to) = text.split_once("..").context("expected FROM..TO")?;
    Ok(from.parse()?..to.parse()?)
}

fn main() -> ExitCode {
    let args = Args::parse();

    let size = |seed| args.validators.map_or(Scenario::usual_size(seed), usize::from);
    let scenario = |seed| Scenario::draw(size(seed), seed);
    let passed = match args.trace {
        Some(seed) => trace(&scenario(seed)),
        None => {
            let sweep = sweep(args.seeds.clone(), args.threads, args.max_failures, scenario);
            println!("{sweep}");
            sweep.failures.is_empty()
        }
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn trace(scenario: &Scenario) -> bool {
    let mut out = BufWriter::new(std::io::stdout().lock());
    // The reader may well stop early, as `head` does.
    let mut print = |line: std::fmt::Arguments<'_>| _ = writeln!(out, "{line}");
    print(format_args!("{scenario:#?}"));
    scenario.trace(print).failures.is_empty()
}
