//! A retired key's attestations cannot be made again, so they must outlast leavers and new disks.

use std::fs;
use std::net::TcpListener;
use std::time::Duration;

use tidemark_client::Directory;
use tidemark_lab::mesh::Node;
use tidemark_node::Config;
use tidemark_types::api::{Settlement, State};
use tidemark_types::files::write_secret;
use tidemark_types::{Epoch, SecretKey};
use tokio::time::{sleep, timeout};

use crate::handovers::drop_directory;
use crate::pruning::{launch_keeping_less, pruned};
use crate::rig::{Rig, VALIDATORS, until};

/// A share that may be erased is gone well within this time.
const ERASING: Duration = Duration::from_secs(6);

/// Hands over to the same validators with another coin, and returns that coin's first epoch.
pub async fn change_the_coin(rig: &Rig) -> Epoch {
    let mut keys = Vec::from_iter((0..4).map(|it| SecretKey::from_seed([it; 32])));
    keys.sort_by_key(SecretKey::public);
    let coin = tidemark_ceremony::in_memory(&keys);
    for (node, share) in VALIDATORS.into_iter().zip(&coin.shares) {
        let name = Config::default().share_of(&coin.public);
        write_secret(&rig.mesh.network.config(node).with_file_name(name), share).unwrap();
    }
    let change = rig.mesh.amend(&[], &[], |it| it.coin = coin.public);
    change.await.unwrap();
    let first = async || {
        rig.client.refresh().await;
        Some(rig.client.eras().numbered(1)?.first_epoch)
    };
    until("the client to learn of the handover", first).await
}

fn has_old_share(rig: &Rig, index: usize) -> bool {
    let config = rig.mesh.network.config(VALIDATORS[index]);
    fs::exists(config.with_file_name("coin.share")).unwrap()
}

pub async fn until_erased(rig: &Rig, index: usize) {
    let is_gone = async || (!has_old_share(rig, index)).then_some(());
    until("the old share to be erased", is_gone).await;
}

async fn assert_all_keep_their_shares(rig: &Rig) {
    sleep(ERASING).await;
    assert_eq!([0, 1, 2, 3].map(|it| has_old_share(rig, it)), [true; 4]);
}

/// Whether a validator gives the attestation of every batch before this epoch that should have one.
pub async fn attests_before(rig: &Rig, index: usize, end: Epoch) -> bool {
    for epoch in (0..end.0).map(Epoch) {
        let route = format!("/v1/batches/{epoch}/attestation");
        let anchored = rig.client.anchor().header(epoch).await.unwrap().unwrap();
        if anchored.batch.header.is_attested()
            && rig.mesh.get(VALIDATORS[index], &route).await.is_err()
        {
            return false;
        }
    }
    true
}

async fn until_attested(rig: &Rig, index: usize, end: Epoch) {
    let has_all = async || attests_before(rig, index, end).await.then_some(());
    until("every attestation", has_all).await;
}

/// Starts a validator with a directory whose validators never answer, while the listener lasts.
fn launch_misdirected(rig: &Rig, node: Node) -> TcpListener {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = |it| format!("http://{}/{it}", listener.local_addr().unwrap());
    let directory = Directory {
        validators: VALIDATORS.map(url).into(),
        ..rig.mesh.directory.clone()
    };
    let file = rig.folder.path().join(format!("silent-{node}.json"));
    directory.save(&file).unwrap();
    let settings = [("TIDEMARK_DIRECTORY", file.as_os_str())];
    rig.mesh.launch_with(node, &settings).unwrap();
    listener
}

#[tokio::test]
async fn with_no_directory_every_batch_stays_attestable_through_a_handover_and_new_disks() {
    let rig = Rig::start().await;
    let settings = fs::read(rig.mesh.network.config(VALIDATORS[0])).unwrap();
    for node in VALIDATORS {
        rig.mesh.kill(&[node]);
        drop_directory(&rig, node);
        rig.resume(&[node]).await;
    }
    let end = change_the_coin(&rig).await;
    assert_all_keep_their_shares(&rig).await;
    for &node in &VALIDATORS[..2] {
        rig.wipe(&[node]);
        rig.resume(&[node]).await;
    }
    rig.mesh.kill(&VALIDATORS[..1]);
    fs::write(rig.mesh.network.config(VALIDATORS[0]), settings).unwrap();
    rig.launch(&VALIDATORS[..1]);
    until_attested(&rig, 0, end).await;
}

#[tokio::test]
async fn a_share_is_erased_only_once_a_quorum_serves_its_attestations() {
    let rig = Rig::start().await;
    // Each of these two misses some attestations while it is down, and then has nobody to ask for them.
    let mut silent = Vec::new();
    for node in [VALIDATORS[2], VALIDATORS[3]] {
        rig.mesh.kill(&[node]);
        rig.save().await;
        rig.save().await;
        silent.push(launch_misdirected(&rig, node));
        rig.until_ready(node).await;
    }
    let end = change_the_coin(&rig).await;
    until_attested(&rig, 0, end).await;
    assert_all_keep_their_shares(&rig).await;
    for index in [2, 3] {
        assert!(!attests_before(&rig, index, end).await);
    }

    rig.mesh.kill(&VALIDATORS[2..]);
    rig.launch(&VALIDATORS[2..3]);
    until_attested(&rig, 2, end).await;
    until_erased(&rig, 0).await;
}

#[tokio::test]
async fn nor_is_it_erased_until_a_quorum_has_a_complete_history() {
    let (rig, _) = pruned().await;
    // These two now want batches that nobody gives. They still get every header, and sign it.
    for index in [2, 3] {
        let node = VALIDATORS[usize::from(index)];
        rig.wipe(&[node]);
        rig.launch(&[node]);
        let is_voting = async || rig.state(index).await.filter(|it| *it == State::Voting);
        until("it to vote", is_voting).await;
    }
    let end = change_the_coin(&rig).await;
    for index in 0..4 {
        until_attested(&rig, index, end).await;
    }
    assert_all_keep_their_shares(&rig).await;

    rig.mesh.kill(&VALIDATORS[2..3]);
    launch_keeping_less(&rig, VALIDATORS[2]);
    until_erased(&rig, 0).await;
}

#[tokio::test]
async fn a_new_disk_is_ready_only_once_it_has_the_attestations_of_a_retired_key() {
    let rig = Rig::start().await;
    let end = change_the_coin(&rig).await;
    for index in 0..4 {
        until_erased(&rig, index).await;
    }
    rig.wipe(&VALIDATORS[..1]);
    let _silent = launch_misdirected(&rig, VALIDATORS[0]);
    let has_every_batch = async || {
        let status = rig.status(VALIDATORS[0]).await?;
        let votes = matches!(status.voting_state(), State::Voting | State::Ready);
        (votes && status.history.missing == 0).then_some(status.state)
    };
    until("it to vote", has_every_batch).await;
    sleep(ERASING).await;
    assert_eq!(
        until("it to vote", has_every_batch).await,
        State::Recovering
    );

    for (index, node) in VALIDATORS.into_iter().enumerate() {
        rig.wipe(&[node]);
        rig.resume(&[node]).await;
        assert!(attests_before(&rig, index, end).await);
    }
}

#[tokio::test]
async fn a_server_that_may_be_behind_the_mesh_or_the_log_calls_no_attestation_the_latest() {
    let rig = Rig::start().await;
    let latest = async || {
        (rig.mesh
            .get(VALIDATORS[0], "/v1/batches/latest/attestation"))
        .await
    };
    until("an attestation", async || latest().await.ok()).await;
    rig.mesh.kill(&[Node::Anchor]);
    rig.until_final(0, rig.client.current_epoch().plus(10))
        .await;
    assert!(latest().await.is_err(), "it cannot know how far the log is");

    rig.resume_anchor().await;
    until("an attestation", async || latest().await.ok()).await;
    rig.mesh.kill(&VALIDATORS);
    rig.launch(&VALIDATORS[..1]);
    until("it to start", async || rig.state(0).await).await;
    assert!(
        latest().await.is_err(),
        "it cannot know how far the mesh is"
    );
}

#[tokio::test]
async fn nor_does_one_that_has_caught_up_but_has_yet_to_gather_the_later_attestations() {
    let (rig, node) = (Rig::start().await, VALIDATORS[0]);
    let latest = async || rig.mesh.get(node, "/v1/batches/latest/attestation").await;
    until("an attestation", async || latest().await.ok()).await;
    // These two never see a batch anchored, so too few shares come on the peers' links.
    let nowhere = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", nowhere.local_addr().unwrap());
    for &other in &VALIDATORS[2..] {
        rig.mesh.kill(&[other]);
        let settings = [("TIDEMARK_ANCHOR", url.as_ref())];
        rig.mesh.launch_with(other, &settings).unwrap();
        rig.until_ready(other).await;
    }
    rig.mesh.kill(&[node]);
    let _silent = launch_misdirected(&rig, node);
    rig.until_ready(node).await;
    sleep(Duration::from_secs(7)).await;
    assert!(latest().await.is_err());
    let batch = rig.mesh.get(node, "/v1/batches/latest").await;
    assert!(batch.is_ok(), "it has caught up");
}

#[tokio::test]
async fn new_batches_are_attested_by_validators_that_cannot_reach_each_others_apis() {
    let rig = Rig::start().await;
    rig.mesh.kill(&VALIDATORS);
    let _silent = VALIDATORS.map(|it| launch_misdirected(&rig, it));
    rig.resume(&[]).await;
    let epoch = rig.listing(&rig.save().await).await;
    let route = format!("/v1/batches/{epoch}/attestation");
    let attestation = async || rig.mesh.get(VALIDATORS[0], &route).await.ok();
    until("its attestation", attestation).await;
}

#[tokio::test]
async fn the_log_alone_settles_its_last_batch_and_takes_no_other_batchs_attestation() {
    let rig = Rig::start().await;
    let (log, wait) = (rig.client.anchor(), Duration::from_secs(5));
    let attested = async || {
        let epoch = log.latest_header().await.ok()??.epoch;
        match log.settlement(epoch, wait).await.unwrap()? {
            Settlement::Attested(signature) => Some((epoch, signature)),
            Settlement::Followed(_) | Settlement::Stated(_) => None,
        }
    };
    let (earlier, earlier_signature) = until("an attestation in the log", attested).await;
    let later = async || attested().await.filter(|it| it.0 > earlier);
    until("a later one", later).await;

    // The log forgets the attestation when it stops, and validators offer each only once.
    rig.mesh.kill(&VALIDATORS);
    rig.mesh.kill(&[Node::Anchor]);
    rig.launch(&[Node::Anchor]);
    rig.until_anchor_has_started().await;
    let last = log.anchor_status().await.unwrap().next.minus(1);
    assert!(
        log.offer_attestation(last, earlier_signature)
            .await
            .is_err()
    );
    assert_eq!(log.settlement(last, Duration::ZERO).await.unwrap(), None);
    let far = log.settlement(last.plus(2), Duration::from_secs(30));
    assert_eq!(timeout(wait, far).await.unwrap().unwrap(), None);
    let settled = rig.client.newest_settled(last).await.unwrap().unwrap();
    assert!((earlier..last).contains(&settled));
}
