//! The commands that run a server (`validator`, `observer` and `anchor`), and those that prepare a
//! validator's data folder (`init` and `rescue`).

use std::io::IsTerminal;
use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use serde_json::json;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use crate::config::{AnchorFlags, ValidatorFlags};
use crate::mesh::MeshArgs;
use crate::output::OutputArgs;

/// Prepare a validator's data folder, once, before that validator's first start.
///
/// Never run it after losing or replacing a disk. It tells the validator that it has never voted,
/// so the validator could contradict its earlier votes. A validator that finds its folder empty
/// recovers by itself.
#[derive(clap::Args)]
pub struct Init {
    #[command(flatten)]
    flags: ValidatorFlags,
    #[command(flatten)]
    output: OutputArgs,
}

impl Init {
    pub fn run(self) -> Result<()> {
        let config = self.flags.resolve()?;
        tidemark_node::init(&config)?;
        let text = format!(
            "{} is ready. Next: tidemark validator",
            config.data_dir.display()
        );
        self.output
            .show(&json!({ "data_dir": config.data_dir }), text)
    }
}

/// Run a validator, until SIGTERM or Ctrl-C.
#[derive(clap::Args)]
pub struct ValidatorCommand {
    #[command(flatten)]
    flags: ValidatorFlags,
    #[command(flatten)]
    logs: Logs,
}

impl ValidatorCommand {
    pub fn run(self) -> Result<()> {
        self.logs.start();
        tidemark_node::run(&self.flags.resolve()?)
    }
}

/// Follow and verify a mesh, and serve its batches to readers, until SIGTERM or Ctrl-C.
///
/// An observer needs no key and nobody's permission. It answers every read that a validator does.
#[derive(clap::Args)]
pub struct ObserverCommand {
    #[command(flatten)]
    mesh: MeshArgs,
    /// The folder in which to store the batches.
    #[arg(
        long,
        env = "TIDEMARK_DATA_DIR",
        value_name = "DIR",
        default_value = "observer-data"
    )]
    data_dir: PathBuf,
    /// Where to listen for readers.
    #[arg(
        long,
        env = "TIDEMARK_API_LISTEN",
        value_name = "IP:PORT",
        default_value = "127.0.0.1:7403"
    )]
    api_listen: SocketAddr,
    /// Keep the batches of only this many of the latest epochs [default: all].
    #[arg(long, env = "TIDEMARK_KEEP_EPOCHS", value_name = "N")]
    keep_epochs: Option<u64>,
    /// Another observer's URL, which is asked for each batch before any validator is. May be
    /// repeated.
    #[arg(long, value_name = "URL")]
    from: Vec<String>,
    /// Send the anchor log any batches that it lacks, as validators do.
    #[arg(long)]
    refill_anchor_log: bool,
    #[command(flatten)]
    logs: Logs,
}

impl ObserverCommand {
    pub fn run(self) -> Result<()> {
        let Self {
            mesh,
            data_dir,
            api_listen,
            keep_epochs,
            from,
            refill_anchor_log,
            logs,
        } = self;
        logs.start();
        let config = tidemark_node::ObserverConfig {
            data_dir,
            api_listen,
            keep_epochs,
            from,
            refill_anchor_log,
        };
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .enable_all()
            .build()?;
        runtime.block_on(async { tidemark_node::observe(mesh.client().await?, &config).await })
    }
}

/// Run the anchor log, which publishes the final batches, until SIGTERM or Ctrl-C.
#[derive(clap::Args)]
pub struct Anchor {
    #[command(flatten)]
    flags: AnchorFlags,
    #[command(flatten)]
    logs: Logs,
}

impl Anchor {
    pub fn run(self) -> Result<()> {
        self.logs.start();
        let config = self.flags.resolve()?;
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(4)
            .enable_all()
            .build()?;
        runtime.block_on(tidemark_anchor::run(&config, tidemark_node::terminated()))
    }
}

/// Prepare a stopped validator to restart from the anchor log, after a third or more of the
/// validators lost their disks at once.
#[derive(clap::Args)]
pub struct RescueCommand {
    #[command(flatten)]
    flags: ValidatorFlags,
    /// The URL of a validator or an observer that has the recent batches. May be repeated.
    #[arg(long, value_name = "URL")]
    from: Vec<String>,
    /// If no server has a batch's list of submissions (its entries), keep only its header and
    /// results, from the anchor log.
    #[arg(long)]
    without_entries: bool,
    /// Carry out the rescue. Without this, the command only explains what may be lost.
    #[arg(long)]
    accept_the_risk: bool,
    #[command(flatten)]
    output: OutputArgs,
}

impl RescueCommand {
    pub fn run(self) -> Result<()> {
        ensure!(
            self.accept_the_risk,
            "a rescue keeps every anchored batch and gives up the rest: receipts for epochs that are \
             not anchored may never be honoured, a batch that was final but not anchored may be \
             replaced, and a recent submission may be listed again, as late. Agree on it with the \
             other operators (docs/operators.md), then repeat this with --accept-the-risk"
        );
        let rescue =
            tidemark_node::rescue(&self.flags.resolve()?, &self.from, self.without_entries)?;
        let tidemark_node::Rescue {
            next,
            fetched,
            hollow,
            left,
        } = rescue;
        let text = format!(
            "Fetched {fetched} batches, {hollow} of them without entries, and left {left} older ones \
             for later. This validator will go on from epoch {next}: start it once every operator has \
             seen that same number."
        );
        self.output.show(&rescue, text)
    }
}

#[derive(clap::Args)]
struct Logs {
    /// What to log on standard error: a level, or a list such as warn,tidemark_node=debug.
    #[arg(
        long,
        env = "TIDEMARK_LOG",
        value_name = "FILTER",
        default_value = "info"
    )]
    log: Targets,
    /// Log in JSON, one event on each line.
    #[arg(long, env = "TIDEMARK_LOG_JSON")]
    json: bool,
}

impl Logs {
    fn start(self) {
        let lines = tracing_subscriber::fmt::layer().with_writer(std::io::stderr);
        let lines = if self.json {
            lines.json().flatten_event(true).boxed()
        } else {
            lines
                .with_target(false)
                .with_ansi(std::io::stderr().is_terminal())
                .boxed()
        };
        tracing_subscriber::registry()
            .with(lines)
            .with(self.log)
            .init();
    }
}
