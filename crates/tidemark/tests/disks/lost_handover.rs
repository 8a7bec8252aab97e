//! A change of committee that the anchor log missed, and after which every data folder is lost.

use std::fs;
use std::path::PathBuf;

use tidemark_lab::mesh::Node;
use tidemark_store::{Archive, Folder, Label};
use tidemark_types::files::read_key;
use tidemark_types::{Change, Handover};

use crate::rig::{Rig, VALIDATORS, assert_fails_saying, assert_succeeds, until};

const GIVE_UP: [&str; 2] = ["--accept-the-risk", "--give-up-before=1000000"];

/// Changes a limit while the log is down, and then destroys every copy of those batches. Returns the
/// file of the handovers that were saved just before that.
async fn lose_a_handover(rig: &Rig) -> PathBuf {
    let saved = hand_over_without_the_log(rig).await;
    rig.wipe(&VALIDATORS);
    saved
}

async fn hand_over_without_the_log(rig: &Rig) -> PathBuf {
    rig.save().await;
    rig.mesh.kill(&[Node::Anchor]);
    let key_file = |node| {
        let config = rig.mesh.network.config(node);
        config.with_file_name("validator.key")
    };
    let keys = VALIDATORS.map(|it| read_key(&key_file(it)).unwrap());
    let genesis = rig.client.genesis();
    let mut council = genesis.council().clone();
    council.limits.bar_epochs += 1;
    let expires = rig.client.current_epoch().plus(1000);
    let amendment = genesis.draft(Change::Committee(council), expires);
    let signed = amendment.sign(genesis, &keys);
    let is_applied = async || match rig.client.amend(&signed).await {
        Ok(_) => Some(()),
        Err(_) => rig.server(0).handovers(0).await.ok()?.pop().map(drop),
    };
    until("the handover", is_applied).await;
    for node in VALIDATORS {
        let has_ended = async || {
            let mut files = fs::read_dir(key_file(node).parent()?).ok()?.flatten();
            files.find(|it| it.path().to_string_lossy().ends_with(".ended-before-1"))
        };
        until("the era to end", has_ended).await;
    }
    let handovers = async || rig.mesh.get(VALIDATORS[0], "/v1/handovers").await.ok();
    let saved = rig.folder.path().join("handovers.json");
    fs::write(&saved, until("the handovers", handovers).await).unwrap();
    saved
}

/// No operator gives anything up. The first rounds answer the log's roll call, and give it the batches.
async fn assert_the_handover_is_kept(rig: &Rig, everyone: &[Node], successors: &[Node]) {
    rig.wipe_data_folders(everyone);
    let final_before = everyone.iter().map(|it| rig.final_before(*it)).max();
    rig.resume_anchor().await;
    for node in [everyone, everyone].concat() {
        rig.sign_rescue(node, &["--accept-the-risk"]);
    }
    for &node in successors {
        assert_succeeds(rig.sign_rescue(node, &["--accept-the-risk"]));
    }
    assert_succeeds(rig.submit_rescue(successors, &[]));
    let log = rig.client.anchor();
    assert!(Some(log.anchor_status().await.unwrap().next) >= final_before);
    let handovers = log.handovers(0).await.unwrap();
    assert!(matches!(
        handovers[..],
        [Handover::Batch(_), Handover::Rescue(_)]
    ));
    rig.launch_without_entries(successors);
    rig.save().await;
}

#[tokio::test]
async fn key_folders_keep_a_handover_that_the_log_missed() {
    let rig = Rig::start().await;
    hand_over_without_the_log(&rig).await;
    assert_the_handover_is_kept(&rig, &VALIDATORS, &VALIDATORS).await;
}

#[tokio::test]
async fn and_one_to_a_wholly_new_committee() {
    let rig = Rig::start_with_newcomers(Vec::from_iter(0..4), |_| {}).await;
    let newcomers = [0, 1, 2, 3].map(|it| rig.mesh.take_newcomer(it).unwrap());
    rig.save().await;
    rig.mesh.kill(&[Node::Anchor]);
    let has_taken_over = async || {
        let Handover::Batch(signed) = rig.server(0).handovers(0).await.ok()?.pop()? else {
            unreachable!("there has been no rescue")
        };
        let first = signed.header.schedule.newest().epoch;
        (rig.status(newcomers[0]).await?.next > first.next()).then_some(())
    };
    tokio::select! {
        biased;
        () = until("the new committee's batches", has_taken_over) => {}
        Err(error) = rig.mesh.amend(&VALIDATORS, &newcomers, |_| {}) => panic!("{error}"),
    }
    let everyone = [VALIDATORS, newcomers].concat();
    assert_the_handover_is_kept(&rig, &everyone, &newcomers).await;
}

async fn assert_can_be_given_up(rig: &Rig) {
    let round = || VALIDATORS.map(|node| rig.sign_rescue(node, &GIVE_UP));
    let [.., signed] = [round(), round(), round()];
    let submitted = rig.submit_rescue(&VALIDATORS, &[]);
    assert!(
        submitted.status.success(),
        "the rescue is refused: {signed:?} {submitted:?}"
    );
    rig.launch(&VALIDATORS);
    rig.save().await;
}

#[tokio::test]
async fn a_rescue_gives_up_a_lost_handover_after_a_plain_restart_of_the_log() {
    let rig = Rig::start().await;
    lose_a_handover(&rig).await;
    rig.resume_anchor().await;
    for node in VALIDATORS {
        let refused = rig.sign_rescue(node, &["--accept-the-risk"]);
        assert_fails_saying(refused, "--give-up-before");
    }
    assert_can_be_given_up(&rig).await;
}

#[tokio::test]
async fn a_rescue_gives_up_a_lost_handover_that_the_log_has_been_told_of() {
    let rig = Rig::start().await;
    let saved = lose_a_handover(&rig).await;
    rig.wipe(&[Node::Anchor]);
    let settings = [("TIDEMARK_HANDOVERS", saved.as_os_str())];
    rig.mesh.launch_with(Node::Anchor, &settings).unwrap();
    rig.until_anchor_has_started().await;
    assert_can_be_given_up(&rig).await;
}

/// Every founder is replaced, and then every data folder is lost. The log has its spare of the handover,
/// and a backup that lacks this many batches before that one.
async fn assert_newcomers_can_give_up_their_seats(missing: u32) {
    // The founders keep their shares until the newcomers' first batch, a window after the handover.
    let rig = Rig::start_with_newcomers(Vec::from_iter(0..4), |charter| {
        (charter.limits.window, charter.epoch_ms) = (8, 1000);
    })
    .await;
    let newcomers = [0, 1, 2, 3].map(|it| rig.mesh.take_newcomer(it).unwrap());
    let all_have_it = async || {
        let Handover::Batch(signed) = rig.client.anchor().handovers(0).await.ok()?.pop()? else {
            unreachable!("there has been no rescue")
        };
        for node in newcomers {
            (rig.status(node).await?.next > signed.header.epoch.next()).then_some(())?;
        }
        Some(signed.header.epoch)
    };
    let handover = tokio::select! {
        biased;
        epoch = until("the handover", all_have_it) => epoch,
        Err(error) = rig.mesh.amend(&VALIDATORS, &newcomers, |_| {}) => panic!("{error}"),
    };
    rig.mesh.kill(&[Node::Anchor]);
    rig.wipe(&[VALIDATORS, newcomers].concat());
    let label = Label {
        format: tidemark_anchor::FORMAT,
        genesis: rig.client.genesis().hash().0,
        key: None,
    };
    let folder = Folder::open(&rig.mesh.network.disk(Node::Anchor), label).unwrap();
    for (name, end) in [("batches", handover.minus(missing).0), ("handovers", 0)] {
        Archive::open(&folder, name).unwrap().cut(end).unwrap();
    }
    drop(folder);
    rig.resume_anchor().await;

    for node in [newcomers, newcomers].concat() {
        let refused = rig.sign_rescue(node, &GIVE_UP);
        assert_fails_saying(refused, "let the earlier committee sign");
    }
    assert_can_be_given_up(&rig).await;
}

#[tokio::test]
async fn a_wholly_new_committee_can_give_up_the_handover_that_seated_it() {
    assert_newcomers_can_give_up_their_seats(1).await;
}

#[tokio::test]
async fn and_also_if_that_is_the_first_batch_that_the_log_lacks() {
    assert_newcomers_can_give_up_their_seats(0).await;
}
