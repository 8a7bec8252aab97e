//! A new network's files: one genesis, and a folder for each process.
//!
//! ```text
//! genesis.json  mesh.json  registrar.key
//! anchor/        anchor.toml  data/
//! validator-0/   validator.toml  validator.key  coin.share  data/
//! ```
//!
//! Every path in them is relative, so the whole can be moved or copied to other machines.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use tidemark_client::Directory;
use tidemark_types::files::{write_genesis, write_key, write_new_network, write_secret};
use tidemark_types::{
    Access, Charter, Committee, Genesis, GenesisError, LimitSetting, Limits, Member, Project,
    ProjectId, SecretKey,
};

use crate::workload::{self, Assignments, Spec, Trace};

/// How many extra submitters are registered after the workload's, for users and liars to sign with.
/// Their quotas add up to one submission for each parcel that a lane may have, so liars can try to
/// fill lanes.
pub const SPARE_SUBMITTERS: u32 = 32;

const GENESIS_FILE: &str = "genesis.json";

/// One process of a mesh.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Node {
    /// The anchor log.
    Anchor,
    /// The validator with this index in the genesis. Newcomers take the numbers after those.
    Validator(usize),
}

impl Node {
    /// The subcommand that runs it.
    pub fn role(self) -> &'static str {
        match self {
            Self::Anchor => "anchor",
            Self::Validator(_) => "validator",
        }
    }
}

/// Its name in the genesis, and that of its folder and its log.
impl std::fmt::Display for Node {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Anchor => f.write_str("anchor"),
            Self::Validator(index) => write!(f, "validator-{index}"),
        }
    }
}

/// Where one validator listens, and how it reaches the others.
pub struct Addresses {
    /// For its peers.
    pub peer_listen: SocketAddr,
    /// For clients.
    pub api_listen: SocketAddr,
    /// Each other validator's index, and its `host:port`.
    pub peers: Vec<(usize, String)>,
    /// The anchor log's `host:port`.
    pub anchor: String,
    /// Whether it will find the directory file beside its folder, and is to publish it.
    pub publishes_directory: bool,
}

/// A network whose secrets are all in one folder, which is good for experiments only.
pub struct Network {
    /// The folder.
    pub folder: PathBuf,
    /// The genesis.
    pub genesis: Arc<Genesis>,
}

impl Network {
    /// Makes the keys, holds the coin's ceremony and writes the genesis. That takes seconds, so
    /// `start_ms` is asked only at the end. Every project is open.
    pub fn found(
        folder: &Path,
        spec: &Spec,
        seed: u64,
        start_ms: impl FnOnce() -> u64,
    ) -> Result<Self> {
        Self::found_with(folder, spec, None, &[], seed, start_ms)
    }

    /// The same for a trace. If it is a built-in workload, each project is restricted to the
    /// submitters that send for it and to the spare ones, and is named `project-0`, `project-1` and
    /// so on.
    pub fn found_for(
        folder: &Path,
        trace: &Trace,
        seed: u64,
        start_ms: impl FnOnce() -> u64,
    ) -> Result<Self> {
        Self::found_with(
            folder,
            &trace.spec,
            trace.assignments()?,
            &[],
            seed,
            start_ms,
        )
    }

    /// The same with these assignments, if any, and with some of the default limits changed.
    pub(crate) fn found_with(
        folder: &Path,
        spec: &Spec,
        assignments: Option<Assignments>,
        limits: &[LimitSetting],
        seed: u64,
        start_ms: impl FnOnce() -> u64,
    ) -> Result<Self> {
        Committee::new(spec.validators).ok_or(GenesisError::Size(spec.validators))?;
        let mut keys: Vec<_> = (0..spec.validators)
            .map(|_| SecretKey::generate(&mut rand::rng()))
            .collect();
        keys.sort_by_key(SecretKey::public);
        let coin = tidemark_ceremony::in_memory(&keys);
        let submitters = workload::registry(seed, spec.submitters + SPARE_SUBMITTERS);
        let member = |(index, key): (usize, &SecretKey)| Member {
            name: Node::Validator(index).to_string(),
            key: key.public(),
        };
        let (described, assignments) = assignments
            .map(|it| restricted(spec, &it))
            .unwrap_or_default();
        let registrar = SecretKey::generate(&mut rand::rng());
        let genesis = Genesis::new(Charter {
            epoch_ms: spec.epoch_ms.try_into().context("the epoch is too long")?,
            limits: Limits::for_submitters(submitters.len()).with(limits),
            validators: keys.iter().enumerate().map(member).collect(),
            coin: coin.public,
            projects: spec.projects,
            submitters,
            described,
            assignments,
            registrar: Some(registrar.public().into()),
            start_ms: start_ms(),
        })?;

        let network = Self {
            folder: std::path::absolute(folder)?,
            genesis: Arc::new(genesis),
        };
        for node in network.nodes() {
            let home = network.home(node);
            fs::create_dir_all(&home).with_context(|| format!("can't make {}", home.display()))?;
        }
        write_new_network(&folder.join(GENESIS_FILE))?;
        write_genesis(&folder.join(GENESIS_FILE), network.genesis.charter())?;
        write_key(&network.registrar_key(), &registrar)?;
        let files = tidemark_node::Config::default();
        for (index, (key, share)) in keys.iter().zip(&coin.shares).enumerate() {
            let home = network.home(Node::Validator(index));
            write_key(&home.join(&files.key), key)?;
            write_secret(&home.join(&files.coin_share), share)?;
        }
        Ok(network)
    }

    /// Makes the folder and the key of a validator that is not in the genesis.
    pub(super) fn make_newcomer(&self, node: Node) -> Result<()> {
        fs::create_dir_all(self.home(node))?;
        let file = self.home(node).join(tidemark_node::Config::default().key);
        Ok(write_key(&file, &SecretKey::generate(&mut rand::rng()))?)
    }

    /// How many validators the genesis has.
    pub fn size(&self) -> usize {
        self.genesis.committee().size()
    }

    /// The anchor log, then the validators.
    pub fn nodes(&self) -> impl Iterator<Item = Node> + use<> {
        [Node::Anchor]
            .into_iter()
            .chain((0..self.size()).map(Node::Validator))
    }

    /// A process's configuration file.
    pub fn config(&self, node: Node) -> PathBuf {
        self.home(node).join(node.role()).with_extension("toml")
    }

    /// A process's data folder.
    pub fn disk(&self, node: Node) -> PathBuf {
        self.home(node).join("data")
    }

    /// The file that holds the registrar's secret key.
    pub fn registrar_key(&self) -> PathBuf {
        self.folder.join("registrar.key")
    }

    /// The file by which clients find the mesh.
    pub fn directory_file(&self) -> PathBuf {
        self.folder.join("mesh.json")
    }

    /// Writes a validator's configuration.
    pub fn configure_validator(&self, index: usize, addresses: Addresses) -> Result<()> {
        let named = |(peer, address)| (Node::Validator(peer).to_string(), address);
        let config = tidemark_node::Config {
            genesis: Path::new("..").join(GENESIS_FILE),
            newcomer: addresses
                .peers
                .iter()
                .any(|(peer, _)| index.max(*peer) >= self.size()),
            peer_listen: addresses.peer_listen,
            api_listen: addresses.api_listen,
            anchor: url(&addresses.anchor).into(),
            directory: addresses.publishes_directory.then(|| "../mesh.json".into()),
            peers: addresses.peers.into_iter().map(named).collect(),
            ..Default::default()
        };
        Ok(fs::write(
            self.config(Node::Validator(index)),
            toml::to_string(&config)?,
        )?)
    }

    /// Writes the anchor log's configuration.
    pub fn configure_anchor(&self, listen: SocketAddr) -> Result<()> {
        let genesis = Path::new("..").join(GENESIS_FILE);
        let config = tidemark_anchor::Config {
            genesis,
            listen,
            data_dir: "data".into(),
            ..Default::default()
        };
        Ok(fs::write(
            self.config(Node::Anchor),
            toml::to_string(&config)?,
        )?)
    }

    /// Writes the directory file, given each `host:port`, and returns it as clients read it.
    pub fn publish(&self, validators: &[String], anchor: &str) -> Result<Directory> {
        self.publish_urls(validators.iter().map(url).collect(), url(anchor))
    }

    pub(super) fn publish_urls(
        &self,
        validators: Vec<String>,
        anchor: String,
    ) -> Result<Directory> {
        let directory = Directory {
            genesis: GENESIS_FILE.into(),
            validators,
            anchor,
            newcomers: Default::default(),
        };
        directory.save(&self.directory_file())?;
        Ok(Directory::load(&self.directory_file())?)
    }

    fn home(&self, node: Node) -> PathBuf {
        self.folder.join(node.to_string())
    }
}

/// The records that restrict every project, and the assignments of all submitters, the spare ones
/// last.
fn restricted(spec: &Spec, workload: &Assignments) -> (Vec<Project>, Vec<Arc<[ProjectId]>>) {
    let all: Arc<[_]> = (0..spec.projects).map(ProjectId).collect();
    let describe = |&project| Project {
        project,
        name: Some(format!("project-{project}")),
        access: Access::Restricted,
    };
    let spare = std::iter::repeat_n(all.clone(), SPARE_SUBMITTERS as usize);
    (
        all.iter().map(describe).collect(),
        workload.iter().cloned().chain(spare).collect(),
    )
}

pub(super) fn url(address: impl std::fmt::Display) -> String {
    format!("http://{address}")
}
