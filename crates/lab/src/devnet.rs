//! `tidemark devnet`: a whole network on this machine, to watch and to try things on.

use std::fs::{self, File};
use std::io::{Write, stdout};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tidemark_client::{Error, Follower, unix_ms};
use tidemark_types::files::write_key;
use tidemark_types::{BatchHeader, Epoch, LimitSetting};
use tokio::sync::mpsc;
use tokio::time::sleep;

use crate::chain::Chain;
use crate::interrupt;
use crate::load::{self};
use crate::mesh::{Mesh, MeshSetup, Network, Node, SPARE_SUBMITTERS, gateway_count};
use crate::workload::{self, Spec, Trace, Workload};

/// The `quarry` workload's rate in submissions a second. A devnet scales that workload to the rate
/// that was asked for.
const QUARRY_RATE: f64 = 10_000.0;
/// How many cores 25 validators and their clients need to carry the full `quarry` workload with
/// room to spare.
const CORES_FOR_QUARRY: f64 = 16.0;
/// The name of the file that marks a folder as a devnet's, so that the next devnet may replace its
/// contents. A running devnet holds a lock on this file.
const MARKER: &str = "DEVNET";
/// A number of epochs that lasts for years, however short the epochs are.
const ENDLESS: u64 = 1 << 31;

/// Run a whole network on this machine, with demonstration traffic, until Ctrl-C.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// How many validators to start.
    #[arg(long, value_name = "N", default_value_t = 25)]
    validators: usize,
    /// The length of an epoch, in milliseconds.
    #[arg(long, value_name = "MS", default_value_t = 12_000)]
    epoch_ms: u64,
    /// Set one of the limits in the genesis, such as compute_ms=30000. It may be repeated.
    #[arg(long, value_name = "NAME=N")]
    limit: Vec<LimitSetting>,
    /// How many submissions a second to send; 0 for none [default: 10000, or fewer on a small
    /// machine].
    #[arg(long, value_name = "RATE")]
    load: Option<u32>,
    /// The folder for the keys, the data and the logs. Those of an earlier devnet in it are
    /// deleted.
    #[arg(long, value_name = "DIR", default_value = "devnet")]
    dir: PathBuf,
    /// Stop after this many epochs.
    #[arg(long, value_name = "N")]
    epochs: Option<u64>,
    // Off by default, because one process can hold a smaller crowd's connections by itself. Turn it on
    // for more lone clients than that. See journal/gateways.md.
    /// Give each validator K gateways, which share its public port.
    #[arg(long, value_name = "K", default_value_t = 0, value_parser = gateway_count())]
    gateways: usize,
    // Off by default, because it needs `anvil`. Turn it on to try a contract that reads results. See
    // journal/relay.md.
    /// Also run an Ethereum chain with Foundry's `anvil`, and a relay that posts each batch to a
    /// contract on it.
    #[arg(long)]
    chain: bool,
}

impl Args {
    /// Runs the devnet until it is interrupted.
    pub fn run(self) -> Result<ExitCode> {
        interrupt::run(self.serve())?;
        writeln!(
            stdout(),
            "\nStopped. The logs and the data are in {}.",
            self.dir.display()
        )?;
        Ok(ExitCode::SUCCESS)
    }

    async fn serve(&self) -> Result<()> {
        let _lock = claim(&self.dir)?;
        let load = f64::from(self.load.map_or_else(bearable_rate, Ok)?) / QUARRY_RATE;
        let quarry = Workload::Quarry.spec(self.validators, ENDLESS);
        let submitters = quarry
            .clone()
            .scaled(load * self.epoch_ms as f64 / quarry.epoch_ms as f64);
        // A devnet without traffic still registers all of `quarry`'s projects, so that the user can
        // submit for them.
        let projects = if load > 0.0 {
            submitters.projects
        } else {
            quarry.projects
        };
        let spec = Spec {
            epoch_ms: self.epoch_ms,
            projects,
            ..submitters
        };
        // This is also the default seed of `tidemark load`, so that command derives the same
        // submitters' keys and works against a devnet.
        let seed = workload::DEFAULT_SEED;

        writeln!(
            stdout(),
            "Starting {} validators and an anchor log...",
            self.validators
        )?;
        let trace = Trace::generate(Workload::Quarry, spec.clone(), seed);
        let assignments = trace.assignments()?;
        let network =
            Network::found_with(&self.dir, &spec, assignments, &self.limit, seed, || {
                // Blocks have whole seconds. Otherwise one from just after a cutoff would fall before it.
                Mesh::genesis_ms(&spec, Epoch(1)).next_multiple_of(1000)
            })?;
        for spare in 0..SPARE_SUBMITTERS {
            let key = workload::submitter_key(seed, spec.submitters + spare);
            write_key(&self.dir.join(format!("submitter-{spare}.key")), &key)?;
        }
        let setup = MeshSetup {
            gateways: self.gateways,
            ..MeshSetup::plain(std::env::current_exe()?, self.dir.join("logs"))
        };
        let mesh = Mesh::start(network, setup).await?;
        let _chain = if self.chain {
            Some(self.start_chain(&mesh).await?)
        } else {
            None
        };
        let first = mesh.next_whole_epoch();
        // The suggested vote gives the present as its block's time, which must fall in an epoch.
        crate::clock::sleep_until_ms(mesh.network.genesis.start_ms(Epoch(0))).await;
        self.suggest(&mesh, first)?;

        let traffic = async {
            if load <= 0.0 {
                return std::future::pending().await;
            }
            let plan = mesh.plan(trace, seed, first);
            load::run(plan, mpsc::channel(1).0).await
        };
        tokio::select! {
            ended = traffic => ended,
            ended = self.show_batches(&mesh, first) => ended,
        }
    }

    async fn start_chain(&self, mesh: &Mesh) -> Result<Chain> {
        let chain = Chain::start(mesh).await?;
        let (Chain { rpc, contract, .. }, dir) = (&chain, self.dir.display());
        writeln!(
            stdout(),
            "
An Ethereum chain is at {rpc}. A relay posts each batch to the
contract at {contract}. {dir}/chain.json has both."
        )?;
        Ok(chain)
    }

    fn suggest(&self, mesh: &Mesh, first: Epoch) -> Result<()> {
        let program = std::env::args().next().unwrap_or_default();
        let (dir, page) = (self.dir.display(), &mesh.directory.validators[0]);
        let last = Node::Validator(self.validators - 1);
        let process = mesh.process_id(last).unwrap_or_default();
        writeln!(
            stdout(),
            "
Each validator has an API and a status page, such as {page}.
The anchor log is at {anchor}. In another terminal, try:

  export TIDEMARK_MESH={dir}/mesh.json
  {program} status
  {program} submit --key {dir}/submitter-0.key --project project-0 --block-time $(date +%s) --hash {hash} --out receipt.json
  {program} verify receipt.json --wait
  {program} batch
  kill -9 {process}    # {last}, which the mesh can do without; to bring it back:
  {program} validator --config {dir}/{last}/validator.toml

Ctrl-C stops everything. The first batch is due in {wait_s} s.
",
            anchor = mesh.directory.anchor,
            hash = mesh.network.genesis.hash(),
            wait_s = mesh
                .network
                .genesis
                .cutoff_ms(first)
                .saturating_sub(unix_ms())
                / 1000,
        )?;
        Ok(())
    }

    async fn show_batches(&self, mesh: &Mesh, first: Epoch) -> Result<()> {
        let mut batches = mesh.client()?.follow(first);
        let mut deaths_shown = 0;
        writeln!(
            stdout(),
            "  epoch  submissions  results  no-consensus   late       lag  hash"
        )?;
        for _ in 0..self.epochs.unwrap_or(ENDLESS) {
            let header = next_header(&mut batches).await?;
            let lag_ms = unix_ms() as i64 - mesh.network.genesis.cutoff_ms(header.epoch) as i64;
            writeln!(stdout(), "{}", line(&header, lag_ms))?;
            for death in mesh.deaths().iter().skip(deaths_shown) {
                writeln!(stdout(), "{death}")?;
                deaths_shown += 1;
            }
        }
        Ok(())
    }
}

/// Waits through any outage or rescue, since a devnet is for trying those, and stops its processes when it ends.
async fn next_header(batches: &mut Follower) -> Result<BatchHeader> {
    let mut has_told = false;
    loop {
        match batches.next().await {
            Ok(reply) => return Ok(reply.batch.header),
            Err(error @ Error::Rival(_)) => return Err(error.into()),
            Err(error) if !has_told || matches!(error, Error::Replaced(_)) => {
                writeln!(stdout(), "{error}")?
            }
            Err(_) => sleep(Duration::from_secs(1)).await,
        }
        has_told = true;
    }
}

fn line(header: &BatchHeader, lag_ms: i64) -> String {
    format!(
        "{:>7} {:>12} {:>8} {:>13} {:>6} {lag_ms:>6} ms  {:.16}{}",
        header.epoch,
        header.entries.count,
        header.results.count,
        header.totals.no_consensus,
        header.totals.late,
        header.hash().to_string(),
        if header.is_gap() { " (a gap)" } else { "" },
    )
}

/// The default rate for this machine. It falls with the square of the number of cores, because a
/// light load makes small parcels, which cost more for each submission.
fn bearable_rate() -> Result<u32> {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let share = (cores as f64 / CORES_FOR_QUARRY).powi(2).min(1.0);
    let rate = (QUARRY_RATE * share).round() as u32;
    if share < 1.0 {
        writeln!(
            stdout(),
            "This machine has {cores} cores for every validator to share, so the load is lowered to \
             {rate} submissions a second. --load {QUARRY_RATE} sends the full load."
        )?;
    }
    Ok(rate)
}

/// Deletes an earlier devnet's files from the folder, and locks it.
/// Fails unless the folder is new, is empty, or belongs to a
/// devnet that has stopped.
fn claim(folder: &Path) -> Result<File> {
    let (marker, name) = (folder.join(MARKER), folder.display());
    fs::create_dir_all(folder).with_context(|| format!("can't make {name}"))?;
    let ours = marker.exists() || fs::read_dir(folder)?.next().is_none();
    ensure!(
        ours,
        "{name} holds something other than a devnet; choose another with --dir"
    );
    let lock = File::create(&marker)?;
    ensure!(
        lock.try_lock().is_ok(),
        "a devnet is running in {name}; choose another with --dir"
    );
    for entry in fs::read_dir(folder)? {
        match entry?.path() {
            path if !is_made_by_a_devnet(&path) => {}
            path if path.is_dir() => fs::remove_dir_all(path)?,
            path => fs::remove_file(path)?,
        }
    }
    Ok(lock)
}

fn is_made_by_a_devnet(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    let number = |prefix: &str, suffix: &str| {
        let digits = name.strip_prefix(prefix)?.strip_suffix(suffix)?;
        digits.parse::<u32>().ok()
    };
    [
        "anchor",
        "chain.json",
        "genesis.json",
        "logs",
        "mesh.json",
        "registrar.key",
        "relay.key",
    ]
    .contains(&&*name)
        || number("validator-", "").is_some()
        || number("submitter-", ".key").is_some_and(|it| it < SPARE_SUBMITTERS)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_of_other_files_is_refused_and_left_alone() {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join("thesis"), "only copy").unwrap();
        assert!(claim(folder.path()).is_err());
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
    }

    #[test]
    fn a_second_devnet_deletes_only_what_the_first_one_made() {
        let folder = tempfile::tempdir().unwrap();
        fs::create_dir(folder.path().join("validator-12")).unwrap();
        let ours = [MARKER, "genesis.json", "submitter-31.key"];
        let theirs = ["receipt.json", "submitter-me.key", "validator-notes"];
        for name in ours.iter().chain(&theirs) {
            fs::write(folder.path().join(name), "").unwrap();
        }
        claim(folder.path()).unwrap();
        assert!(theirs.iter().all(|it| folder.path().join(it).exists()));
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 4);
    }

    #[test]
    fn a_running_devnet_keeps_its_folder() {
        let folder = tempfile::tempdir().unwrap();
        let _running = claim(folder.path()).unwrap();
        fs::write(folder.path().join("mesh.json"), "{}").unwrap();
        assert!(claim(folder.path()).is_err());
        assert!(folder.path().join("mesh.json").exists());
    }
}
