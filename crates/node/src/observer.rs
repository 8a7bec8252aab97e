//! An *observer* is a process that follows the mesh, verifies and keeps every batch, and serves the
//! read API. Readers can use it instead of loading the validators.
//!
//! It runs the same protocol as a validator, but holds no key. So it never has a seat or a peer,
//! and is an ordinary client of the public API, which anyone may run.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use rand::seq::IteratorRandom;
use tidemark_client::{Server, printable};
use tidemark_history::urls::validator_urls;
use tidemark_protocol::{HistorySetup, ProcessSetup, Tuning, VERSION};
use tidemark_types::api::{Addresses, State};
use tidemark_types::{Epoch, Evidence, Genesis, Hash, files};
use tokio::time::sleep;
use tracing::{info, warn};

use crate::config::ObserverConfig;
use crate::mending::find_copy;
use crate::process::{Process, Runtimes};
use crate::report::Report;
use crate::{Handle, anchoring, disk, leaver, release, terminated};

/// The files in which an observer that began with one server's URL keeps what that server told it.
const GENESIS_FILE: &str = "genesis.json";
const ADDRESSES_FILE: &str = "directory.json";

/// Follows the mesh at these addresses, until the process is told to stop, or its disk fails. After
/// a rescue it starts the program afresh.
pub fn observe(genesis: &Genesis, addresses: Addresses, config: &ObserverConfig) -> Result<()> {
    config
        .from
        .iter()
        .try_for_each(|it| Server::at(it).map(drop))?;
    let (runtimes, log) = (Runtimes::new(1)?, Server::at(&addresses.anchor)?);
    let api_ports = runtimes.listen(config.api_listen, "--api-listen", config.tls.as_ref())?;
    (runtimes.network).block_on(leaver::disown_folder(&config.data_dir, genesis, &log))?;
    let (folder, history) = disk::open_for_observer(config, genesis, &|history, epoch| {
        (runtimes.network).block_on(find_copy(history, &addresses.validators, epoch))
    })?;
    if config.urls_are_hearsay {
        files::write_genesis(&folder.path().join(GENESIS_FILE), genesis.charter())?;
        let json = serde_json::to_vec(&addresses)?;
        files::write_whole(&folder.path().join(ADDRESSES_FILE), &json)?;
    }
    info!(genesis = %genesis.hash(), next = %history.next(), "observing");

    let setup = ProcessSetup {
        genesis: history.genesis(),
        key: None,
        shares: Vec::new(),
        ended_before: 0,
        history: HistorySetup {
            founders: addresses.validators.clone(),
            urls_are_hearsay: config.urls_are_hearsay,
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
        report: Arc::new(Report::for_observer(history.genesis())),
        history,
    };
    let founders = addresses.validators.clone();
    let network = &runtimes.network;
    network.spawn(survey(handle.clone(), log.clone(), founders));
    if config.refill_anchor_log {
        network.spawn(anchoring::fill(&log, &handle));
    }
    let process = Process {
        runtimes,
        folder,
        handle,
        setup,
        make: Box::new(|_, _, _| unreachable!("a process with no key has no seat")),
        outbox: None,
        key_folder: None,
        upgrader: None,
        log,
        api_ports,
        published: Some(addresses),
        gateways: Vec::new(),
    };
    process.run(terminated())
}

/// The genesis and the addresses of a network, as one server gave them at an observer's last start.
/// It needs them when that server is down, as every validator is during a rescue.
pub fn recall_network(data_dir: &Path, network: Hash) -> Option<(Genesis, Addresses)> {
    let genesis = files::read_whole_genesis(&data_dir.join(GENESIS_FILE)).ok();
    let genesis = genesis.filter(|it| it.hash() == network)?;
    let json = std::fs::read(data_dir.join(ADDRESSES_FILE)).ok()?;
    let addresses = serde_json::from_slice(&json).ok()?;
    warn!("the server at --mesh did not give the addresses, so those of the last start are used");
    Some((genesis, addresses))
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
                compare_formats(&handle, &witness).await;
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

/// Says so, if we are behind and a validator runs a release with other formats.
async fn compare_formats(handle: &Handle, validator: &Server) {
    let ours = release::formats();
    if handle.state() == State::Behind
        && let Ok(status) = validator.brief_status().await
        && status.formats != ours
    {
        let (url, theirs) = (validator.url(), printable(&status.formats));
        let version = printable(&status.version);
        warn!(%url, version, theirs, ours, "a validator has other formats: if this observer stays behind, install the validators' release");
    }
}

async fn collect_evidence(handle: &Handle, witness: &Server) {
    let evidence = witness.evidence().await.unwrap_or_default();
    // The eras are read last, so that they reach `next`.
    let (next, genesis) = (handle.history.next(), handle.history.genesis());
    note_forks(&handle.report, &genesis, next, evidence);
}

fn note_forks(report: &Report, genesis: &Genesis, next: Epoch, evidence: Vec<Evidence>) {
    // Around a handover a validator has evidence from two committees.
    let most = 2 * genesis.newest().membership.committee().size();
    for fork in evidence.into_iter().take(most) {
        let epoch = fork.first.header.epoch;
        // A later epoch may turn out to be another committee's.
        if epoch <= next && fork.verify(genesis.lanes_of(epoch)).is_ok() {
            report.observed_fork(genesis.at(epoch), fork);
        }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_types::*;

    use super::*;

    /// A committee whose keys have these seeds, and proof that its validator 0 forked in an epoch.
    fn forked(seeds: [u8; 4], epoch: u64) -> (Genesis, Evidence) {
        let mut keys = seeds.map(|seed| SecretKey::from_seed([seed; 32]));
        keys.sort_by_key(SecretKey::public);
        let member = |key: &SecretKey| Member {
            name: key.public().to_string(),
            key: key.public(),
        };
        let charter = Charter {
            start_ms: 0,
            epoch_ms: 1000,
            limits: Limits::for_submitters(1),
            validators: keys.iter().map(member).collect(),
            coin: Vec::new(),
            projects: 1,
            submitters: vec![keys[0].public()],
            described: Vec::new(),
            assignments: Vec::new(),
            registrar: None,
        };
        let genesis = Genesis::new(charter).unwrap();
        let [first, second] = [1, 2].map(|content| {
            let header = ParcelHeader {
                epoch: Epoch(epoch),
                lane: ValidatorId(0),
                height: Height(0),
                previous: Hash::ZERO,
                count: 1,
                root: Hash([content; 32]),
                shown: None,
                closes: false,
            };
            header.sign(&genesis, &keys[0])
        });
        (genesis, Evidence { first, second })
    }

    /// The epochs of the proofs that an observer at epoch 9 keeps of these.
    fn kept(forks: &[&(Genesis, Evidence)]) -> Vec<Epoch> {
        let report = Report::for_observer(forks[0].0.clone().into());
        for (genesis, fork) in forks {
            note_forks(&report, genesis, Epoch(9), vec![*fork]);
        }
        let mut epochs =
            Vec::from_iter(report.observed_forks().unwrap().iter().map(Evidence::epoch));
        epochs.sort();
        epochs
    }

    #[test]
    fn a_fork_does_not_evict_the_proof_against_one_who_had_that_number_before() {
        let (old, new) = (forked([1, 2, 3, 4], 1), forked([5, 6, 7, 8], 9));
        assert_eq!(kept(&[&old, &new]), [Epoch(1), Epoch(9)]);
    }

    /// Once its signer had been voted out, it would prove nothing, and name another validator.
    #[test]
    fn nor_does_one_for_an_epoch_whose_committee_is_not_known_yet() {
        let [real, future] = [1, 1_000_000].map(|epoch| forked([1, 2, 3, 4], epoch));
        assert_eq!(kept(&[&real, &future]), [Epoch(1)]);
    }
}
