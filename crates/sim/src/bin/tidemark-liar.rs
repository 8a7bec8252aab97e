//! A validator that lies, on the real shell: real sockets, real disks and the real API.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Parser;
use tidemark_node::Config;
use tidemark_protocol::{Input, Machine, Now, Status, Step};
use tidemark_sim::liar::{Attack, Liar, Plan, Plot};
use tidemark_types::{Claim, Epoch, Evidence, ValidatorId};

/// Runs a lying validator, to test a mesh of your own.
#[derive(Parser)]
struct Args {
    /// A validator's configuration file.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Be honest until this epoch begins.
    #[arg(long, value_name = "EPOCH", default_value = "0")]
    from_epoch: Epoch,
    /// The seed that all the liars share.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The indexes of all the liars, with commas between.
    #[arg(long, value_name = "INDEXES", value_delimiter = ',')]
    accomplices: Vec<ValidatorId>,
    /// `mix` for many attacks at once, `turns` for one liar an epoch, `worst` for what the
    /// simulator's search found to cost the most lag, another plan in `crates/sim/plans.toml`, or
    /// attacks by name, with commas between, as in `Replay,LastMoment`.
    #[arg(long, default_value = "mix")]
    plan: Plan,
}

fn main() -> Result<()> {
    let args = Args::parse();
    let path = args.config.canonicalize().context("cannot find the configuration")?;
    let config: Config = toml::from_str(&std::fs::read_to_string(&path)?)?;
    // Paths in the file start from its folder.
    std::env::set_current_dir(path.parent().context("the configuration is not a file")?)?;
    let plot = Plot {
        seed: args.seed,
        accomplices: args.accomplices.into_iter().collect(),
        from: args.from_epoch,
        submitters: Vec::new(),
        plan: args.plan,
    };
    let make = |setup, recent, records| Blocking(Liar::new(plot.clone(), setup, recent, records));
    tidemark_node::run_machine(&config, make, tidemark_node::terminated())
}

/// Makes a slow reader's sockets really fill up, by now and then holding up the thread that drains them.
struct Blocking(Liar);

impl Machine for Blocking {
    fn handle(&mut self, now: Now, input: Input) {
        self.0.handle(now, input);
    }

    fn step(&mut self, now: Now) -> Step {
        if self.0.is_making(Attack::ReadSlowly) && now.steady_ms % 8_000 < 1_000 {
            std::thread::sleep(Duration::from_secs(4));
        }
        self.0.step(now)
    }

    fn status(&self, now: Now) -> Status {
        self.0.status(now)
    }

    fn holds(&self, claim: &Claim) -> bool {
        self.0.holds(claim)
    }

    fn evidence(&self) -> Vec<Evidence> {
        self.0.evidence()
    }
}
