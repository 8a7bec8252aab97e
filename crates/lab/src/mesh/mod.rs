//! A mesh of real processes on this machine, started as an operator would start them.

mod clock;
mod committee;
mod disk;
mod gateways;
mod liar;
mod network;
mod ports;
mod process;
mod setup;
mod tls;
mod wiring;

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::fmt::Display;
use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use tidemark_client::{Client, Directory, Options, unix_ms};
use tidemark_types::Epoch;
use tidemark_types::api::{State, Status};
use tokio::time::{Instant, sleep};

pub use self::clock::Clocks;
pub use self::disk::DataFolder;
pub use self::gateways::Gateway;
pub(crate) use self::gateways::count as gateway_count;
pub use self::liar::Liars;
pub use self::network::{Addresses, Network, Node, SPARE_SUBMITTERS};
pub use self::ports::Ports;
pub use self::process::{Process, Tether};
pub use self::setup::MeshSetup;
pub(crate) use self::tls::TlsPort;
use crate::links::Links;
use crate::load::Plan;
use crate::workload::{Spec, Trace};

const POLL: Duration = Duration::from_millis(100);
/// Only a broken mesh takes this long, even with a hundred validators on two cores.
const LONGEST_START: Duration = Duration::from_secs(180);
/// A guess at the time to start. If it is too short, the load begins an epoch later.
const USUAL_START_MS: u64 = 2_000;
const KEYS_PER_MS: u64 = 1_000;
/// How long before its first epoch the load generator must be started.
const NOTICE_MS: u64 = 2_000;

/// The processes of one [`Network`]. Dropping it kills them.
pub struct Mesh {
    /// The files.
    pub network: Network,
    /// The servers' direct URLs, which bypass the simulated links.
    pub directory: Directory,
    /// The links, if the mesh was given conditions.
    pub links: Option<Links>,
    /// The URLs for each region's clients, which go through that region's links.
    regions: Vec<Directory>,
    setup: MeshSetup,
    clocks: Option<Clocks>,
    http: reqwest::Client,
    running: Mutex<BTreeMap<Node, Process>>,
    running_gateways: Mutex<BTreeMap<Gateway, Process>>,
    /// The process that has each founder's place, where that is no longer the founder.
    holders: Mutex<BTreeMap<usize, Node>>,
    started_newcomers: Mutex<BTreeSet<usize>>,
    deaths: Mutex<Vec<String>>,
    tether: Tether,
    ports: Ports,
}

impl Mesh {
    /// Starts every process for the first time, and returns when all are ready.
    pub async fn start(network: Network, setup: MeshSetup) -> Result<Self> {
        // Each link takes two sockets here. If they don't fit, opening one says so.
        let _ = rlimit::increase_nofile_limit(1 << 20);
        fs::create_dir_all(&setup.logs)?;
        let ports = Ports::claim()?;
        let newcomers = (network.size()..)
            .take(setup.newcomers.len())
            .map(Node::Validator);
        newcomers
            .clone()
            .try_for_each(|node| network.make_newcomer(node))?;
        let wiring::Wiring {
            directory,
            regions,
            links,
        } = wiring::wire(&network, &ports, &setup)?;
        let build_clocks = || {
            Clocks::build(
                &network.folder.join("clocks"),
                network.nodes().chain(newcomers),
            )
        };
        let clocks = setup.own_clocks.then(build_clocks).transpose()?;
        let mesh = Self {
            network,
            directory,
            regions,
            links,
            setup,
            clocks,
            http: reqwest::Client::builder()
                .no_proxy()
                .timeout(Duration::from_secs(1))
                .build()?,
            running: Mutex::default(),
            running_gateways: Mutex::default(),
            holders: Mutex::default(),
            started_newcomers: Mutex::default(),
            deaths: Mutex::default(),
            tether: Tether::new().context("can't start a shell to watch over the processes")?,
            ports,
        };
        mesh.init((0..mesh.network.size()).map(Node::Validator))
            .await?;
        mesh.network
            .nodes()
            .try_for_each(|node| mesh.launch(node))?;
        for node in mesh.network.nodes() {
            mesh.until_ready(node, LONGEST_START).await?;
        }
        Ok(mesh)
    }

    async fn init(&self, nodes: impl Iterator<Item = Node>) -> Result<()> {
        let mut inits = Vec::new();
        for node in nodes {
            fs::write(self.log(node), "")?;
            inits.push((
                node,
                self.spawn(node, &self.network.config(node), self.tidemark("init"))?,
            ));
        }
        for (node, mut init) in inits {
            while init.ended().is_none() {
                sleep(POLL).await;
            }
            let done = init.ended().is_some_and(|status| status.success());
            ensure!(done, "can't initialise {node}: {}", self.last_words(node));
        }
        Ok(())
    }

    /// The start time for a genesis made now, such that `first` begins about when the mesh is
    /// ready.
    pub fn genesis_ms(spec: &Spec, first: Epoch) -> u64 {
        let keys_read = spec.validators as u64 * u64::from(spec.submitters);
        let ready_ms = unix_ms() + USUAL_START_MS + keys_read / KEYS_PER_MS;
        (ready_ms + NOTICE_MS).saturating_sub(first.0 * spec.epoch_ms)
    }

    /// The first epoch that a load generator started now can fill from its beginning.
    pub fn next_whole_epoch(&self) -> Epoch {
        self.next_whole_epoch_after(Duration::ZERO)
    }

    /// The same for a load generator that takes this much longer to start.
    pub fn next_whole_epoch_after(&self, delay: Duration) -> Epoch {
        self.network
            .genesis
            .epoch_at(unix_ms() + NOTICE_MS + delay.as_millis() as u64)
            .next()
    }

    /// A client that no link delays.
    pub fn client(&self) -> Result<Client> {
        Ok(Client::new(
            self.network.genesis.clone(),
            &self.directory,
            Options::default(),
        )?)
    }

    /// A plan to send this trace, with each region's clients going by their own links.
    pub fn plan(&self, trace: Trace, seed: u64, first: Epoch) -> Plan {
        Plan::new(
            self.network.genesis.clone(),
            self.regions.clone(),
            trace,
            seed,
            first,
        )
    }

    /// Starts a process on whatever its disk holds, and any of its gateways that are down. It must not be running.
    pub fn launch(&self, node: Node) -> Result<()> {
        self.launch_with(node, &[])
    }

    /// The same, with these added to its environment.
    pub fn launch_with(&self, node: Node, variables: &[(&str, &OsStr)]) -> Result<()> {
        let node = self.holder(node);
        let lying = self
            .setup
            .liars
            .as_ref()
            .and_then(|liars| liars.command(node));
        let mut command = lying.unwrap_or_else(|| self.tidemark(node.role()));
        if let Some(clocks) = &self.clocks {
            clocks.attach(node, &mut command);
        }
        command.envs(variables.iter().copied());
        let process = self.spawn(node, &self.network.config(node), command)?;
        self.running.lock().insert(node, process);
        let mut missing = self
            .gateways(node)
            .filter(|&it| self.gateway_process_id(it).is_none());
        missing.try_for_each(|it| self.launch_gateway(it))
    }

    /// The gateways that a validator is to have, whether or not they are running.
    pub fn gateways(&self, node: Node) -> impl Iterator<Item = Gateway> + use<> {
        Gateway::all(self.holder(node), self.setup.gateways)
    }

    /// Starts one gateway. It must not be running.
    pub fn launch_gateway(&self, gateway: Gateway) -> Result<()> {
        let mut command = self.tidemark("gateway");
        if let Some(clocks) = &self.clocks {
            clocks.attach(gateway.of, &mut command);
        }
        let process = self.spawn(gateway, &self.network.gateway_config(gateway), command)?;
        self.running_gateways.lock().insert(gateway, process);
        Ok(())
    }

    /// Ends one gateway without warning, if it is running.
    pub fn kill_gateway(&self, gateway: Gateway) {
        self.notice_deaths();
        self.running_gateways.lock().remove(&gateway);
    }

    /// The operating system's number for a gateway, if it is running.
    pub fn gateway_process_id(&self, gateway: Gateway) -> Option<u32> {
        self.running_gateways.lock().get(&gateway).map(Process::id)
    }

    /// A gateway's metrics.
    pub async fn gateway_metrics(&self, gateway: Gateway) -> reqwest::Result<String> {
        let Node::Validator(index) = gateway.of else {
            unreachable!("only validators have gateways")
        };
        let address = self.ports.gateway_metrics(index, gateway.number);
        self.get_from(address, "/metrics").await
    }

    /// The process that a node stands for: itself, unless it has been [replaced](Self::replace).
    fn holder(&self, node: Node) -> Node {
        let Node::Validator(place) = node else {
            return node;
        };
        self.holders.lock().get(&place).copied().unwrap_or(node)
    }

    fn tidemark(&self, subcommand: &str) -> Command {
        let mut command = Command::new(&self.setup.program);
        command.arg(subcommand);
        command
    }

    fn spawn(&self, node: impl Display, config: &Path, mut command: Command) -> Result<Process> {
        command.arg("--config").arg(config);
        // Settings meant for some other validator would override the file.
        for (name, _) in std::env::vars_os() {
            if name.as_encoded_bytes().starts_with(b"TIDEMARK_") {
                command.env_remove(name);
            }
        }
        let process = self.tether.spawn(&mut command, &self.log(&node));
        process.with_context(|| format!("can't start {node}"))
    }

    /// Starts some other program, with a log of this name, that ends when the mesh does at the
    /// latest.
    pub(crate) fn run_beside(&self, name: &str, command: &mut Command) -> Result<Process> {
        self.tether
            .spawn(command, &self.log(name))
            .with_context(|| format!("can't start {name}"))
    }

    /// Ends these processes and their gateways together and without warning, if they are running.
    pub fn kill(&self, nodes: &[Node]) {
        self.notice_deaths();
        let mut running = self.running.lock();
        let mut doomed: Vec<_> = nodes
            .iter()
            .filter_map(|node| running.remove(&self.holder(*node)))
            .collect();
        let gateways = nodes.iter().flat_map(|&node| self.gateways(node));
        doomed.extend(gateways.filter_map(|it| self.running_gateways.lock().remove(&it)));
        doomed.iter_mut().for_each(Process::kill);
    }

    /// Ends a validator without warning, and leaves its gateways running.
    pub fn kill_but_not_gateways(&self, node: Node) {
        self.notice_deaths();
        self.running.lock().remove(&self.holder(node));
    }

    /// Freezes a process and its gateways or wakes them, if they are running.
    pub fn set_paused(&self, node: Node, paused: bool) -> Result<()> {
        for gateway in self.gateways(node) {
            if let Some(process) = self.running_gateways.lock().get_mut(&gateway) {
                process.set_paused(paused)?;
            }
        }
        Ok(self
            .running
            .lock()
            .get_mut(&self.holder(node))
            .map_or(Ok(()), |process| process.set_paused(paused))?)
    }

    /// Moves a process's wall clock: forward, or back if `by_ms` is negative.
    pub fn step_clock(&self, node: Node, by_ms: i64) -> Result<()> {
        let clocks = self
            .clocks
            .as_ref()
            .context("this mesh's processes share one clock")?;
        clocks.step(self.holder(node), by_ms)
    }

    /// The operating system's number for a process, if it is running.
    pub fn process_id(&self, node: Node) -> Option<u32> {
        self.running.lock().get(&self.holder(node)).map(Process::id)
    }

    /// A process's disk.
    pub fn disk(&self, node: Node) -> DataFolder {
        DataFolder(self.network.disk(self.holder(node)))
    }

    /// A description of each process that has exited without being killed from here, oldest first.
    pub fn deaths(&self) -> Vec<String> {
        self.notice_deaths();
        self.deaths.lock().clone()
    }

    fn notice_deaths(&self) {
        self.notice_deaths_among(&self.running);
        self.notice_deaths_among(&self.running_gateways);
    }

    fn notice_deaths_among<N: Copy + Display + Ord>(&self, running: &Mutex<BTreeMap<N, Process>>) {
        running.lock().retain(|&node, process| {
            let Some(status) = process.ended() else {
                return true;
            };
            let death = format!("{node} ended unasked ({status}): {}", self.last_words(node));
            self.deaths.lock().push(death);
            false
        });
    }

    /// Waits until a process reports that it is ready: up to date, with its whole history, and in
    /// reach of a quorum.
    pub async fn until_ready(&self, node: Node, patience: Duration) -> Result<()> {
        let deadline = Instant::now() + patience;
        while !self.is_ready(node).await {
            self.notice_deaths();
            if self.process_id(node).is_none() {
                bail!("{node} is not running: {}", self.last_words(node));
            }
            if let Some(it) =
                (self.gateways(node)).find(|&it| self.gateway_process_id(it).is_none())
            {
                bail!("{it} is not running: {}", self.last_words(it));
            }
            ensure!(
                Instant::now() < deadline,
                "{node} is not ready after {patience:?}"
            );
            sleep(POLL).await;
        }
        Ok(())
    }

    async fn is_ready(&self, node: Node) -> bool {
        let has_all_history = async || {
            let status = self.get(node, "/v1/status").await.unwrap_or_default();
            serde_json::from_str(&status).is_ok_and(|status: Status| status.state == State::Ready)
        };
        for gateway in self.gateways(node) {
            let metrics = self.gateway_metrics(gateway).await.unwrap_or_default();
            if !metrics.contains("tidemark_gateway_following 1") {
                return false;
            }
        }
        self.get(node, "/readyz").await.is_ok() && (node == Node::Anchor || has_all_history().await)
    }

    /// Reads a page from a process directly, past any link or gateway.
    pub async fn get(&self, node: Node, path: &str) -> reqwest::Result<String> {
        let address = match self.holder(node) {
            Node::Anchor => self.ports.anchor(),
            Node::Validator(index) if self.setup.gateways > 0 => self.ports.behind_gateways(index),
            Node::Validator(index) => self.ports.api(index),
        };
        self.get_from(address, path).await
    }

    async fn get_from(&self, address: SocketAddr, path: &str) -> reqwest::Result<String> {
        let response = self.http.get(network::url(address) + path).send().await?;
        response.error_for_status()?.text().await
    }

    fn log(&self, name: impl Display) -> PathBuf {
        self.setup.logs.join(format!("{name}.log"))
    }

    /// The end of the log with this name.
    pub(crate) fn last_words(&self, name: impl Display) -> String {
        let log = fs::read_to_string(self.log(name)).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(3)..].join(" | ")
    }
}
