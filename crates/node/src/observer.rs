//! An *observer* is a process that follows the mesh, verifies and keeps every batch, and serves the
//! read API. Readers can use it instead of loading the validators.
//!
//! It runs the same protocol as a validator, but holds no key. So it never has a seat or a peer,
//! and is an ordinary client of the public API, which anyone may run.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use rand::seq::IteratorRandom;
use tidemark_client::Server;
use tidemark_protocol::{HistorySetup, ProcessSetup, Tuning, VERSION};
use tidemark_types::api::Addresses;
use tidemark_types::{Genesis, Member};
use tokio::time::sleep;
use tracing::info;

use crate::process::{Process, Runtimes};
use crate::report::Report;
use crate::{Handle, anchoring, disk, terminated};

/// An observer's settings.
#[derive(Clone, Debug)]
pub struct ObserverConfig {
    /// The folder for the archive.
    pub data_dir: PathBuf,
    /// Where to listen for readers.
    pub api_listen: SocketAddr,
    /// How many of the latest epochs' batches to keep, if not all.
    pub keep_epochs: Option<u64>,
    /// The URLs of other observers, to ask for each batch before any validator.
    pub from: Vec<String>,
    /// Whether one validator gave the addresses. They may then all lead to that one.
    pub urls_are_hearsay: bool,
    // Off by default, because the validators refill the log already, and observers would repeat
    // their uploads. Turn it on if the log has lost batches that only this observer still keeps.
    // The gain was not measured. See journal/history.md.
    /// Whether to offer the anchor log the batches that it lacks, as validators do.
    pub refill_anchor_log: bool,
}

/// Follows the mesh at these addresses, until the process is told to stop, or its disk fails. After
/// a rescue it starts the program afresh.
pub fn observe(genesis: &Genesis, addresses: Addresses, config: &ObserverConfig) -> Result<()> {
    config
        .from
        .iter()
        .try_for_each(|it| Server::at(it).map(drop))?;
    let (runtimes, log) = (Runtimes::new(1)?, Server::at(&addresses.anchor)?);
    let api_port = runtimes.listen(config.api_listen, "--api-listen")?;
    let (folder, history) = disk::open_for_observer(config, genesis)?;
    info!(genesis = %genesis.hash(), next = %history.next(), "observing");

    let setup = ProcessSetup {
        genesis: history.genesis(),
        key: None,
        shares: Vec::new(),
        ended_before: 0,
        history: HistorySetup {
            founders: addresses.validators.clone(),
            preferred: config.from.clone(),
            keep_epochs: config.keep_epochs,
            log_tail: tidemark_store::Archive::MOST_UNPROVED,
            anchored_before: history.anchored_before(),
            ..HistorySetup::default()
        },
        version: VERSION,
        nonce: rand::random(),
        workers: 2,
        tuning: Tuning::default(),
    };
    let handle = Handle {
        inbox: Arc::default(),
        report: Arc::new(Report::for_observer(
            history.genesis(),
            config.urls_are_hearsay,
        )),
        history,
    };
    let founders = addresses.validators.clone();
    let network = &runtimes.network;
    network.spawn(survey(handle.clone(), log.clone(), founders));
    if config.refill_anchor_log {
        network.spawn(anchoring::fill(&addresses.anchor, &handle)?);
    }
    let process = Process {
        runtimes,
        folder,
        handle,
        setup,
        make: Box::new(|_, _, _| unreachable!("a process with no key has no seat")),
        outbox: None,
        key_folder: None,
        log,
        api_port,
        published: Some(addresses),
    };
    process.run(terminated())
}

/// Once an epoch, asks for what a validator would know by itself: how far the anchor log is, and
/// one validator's evidence of forks. It never returns.
async fn survey(handle: Handle, log: Server, founders: Vec<String>) {
    let epoch = Duration::from_millis(handle.genesis().charter().epoch_ms.into());
    let watch_log = async {
        loop {
            if let Ok(status) = log.anchor_status_in(handle.genesis().hash()).await {
                handle.report.anchored(status.next);
            }
            sleep(epoch).await;
        }
    };
    let watch_validators = async {
        loop {
            if let Some(witness) = any_validator(&handle.history.genesis(), &founders) {
                collect_evidence(&handle, &witness).await;
            }
            sleep(epoch).await;
        }
    };
    tokio::join!(watch_log, watch_validators);
}

/// The API of a random validator of the newest committee, among those whose URLs are known.
fn any_validator(genesis: &Genesis, founders: &[String]) -> Option<Server> {
    let urls = validator_urls(genesis, founders).into_iter();
    Server::at(&urls.choose(&mut rand::rng())?).ok()
}

/// The URLs that are known of the newest committee's validators.
pub(crate) fn validator_urls(genesis: &Genesis, founders: &[String]) -> Vec<String> {
    let council = genesis.newest().membership.council();
    let url = |member: &Member| {
        let founder = || {
            genesis
                .charter()
                .validators
                .iter()
                .position(|it| it == member)
        };
        let amended = council.contact(&member.name).map(|it| &it.api);
        amended.or_else(|| founders.get(founder()?))
    };
    council.validators.iter().filter_map(url).cloned().collect()
}

async fn collect_evidence(handle: &Handle, witness: &Server) {
    let evidence = witness.evidence().await.unwrap_or_default();
    let genesis = handle.history.genesis();
    // Around a handover a validator has evidence from two committees.
    let most = 2 * genesis.newest().membership.committee().size();
    for fork in evidence.into_iter().take(most) {
        let epoch = fork.first.header.epoch;
        if fork.verify(genesis.lanes_of(epoch)).is_ok() {
            handle.report.observed_fork(genesis.at(epoch), fork);
        }
    }
}
