//! The anchor log is the wrong one, has lost its disk, or holds more than the restored validators.

use std::ffi::OsStr;
use std::time::Duration;

use tidemark_client::Error;
use tidemark_lab::mesh::Node;
use tidemark_types::api::{Offer, State};
use tidemark_types::{Epoch, ProjectId, ProjectResult, RefusalCode};
use tokio::time::sleep;

use crate::invented::{self, Contents};
use crate::observer::Observer;
use crate::rig::{
    EPOCH, Rig, VALIDATORS, assert_fails_saying, assert_succeeds, until, until_seen_anchored,
};
use crate::successors::begin_to_replace;

async fn until_logged(rig: &Rig, node: Node, words: &str) {
    until(words, async || rig.log(node).contains(words).then_some(())).await;
}

#[tokio::test]
async fn nothing_is_deleted_on_the_word_of_another_networks_log_or_of_a_validator() {
    let (rig, other) = (Rig::start_after_gaps(200).await, Rig::start().await);
    other.mesh.kill(&VALIDATORS);
    rig.until_final(3, Epoch(200)).await;
    let wrong = [other.client.anchor(), &rig.server(3)].map(|it| it.url().to_owned());
    for (node, url) in VALIDATORS.into_iter().zip(wrong) {
        rig.mesh.kill(&[node]);
        let settings = [
            ("TIDEMARK_ANCHOR", url.as_ref()),
            ("TIDEMARK_KEEP_EPOCHS", OsStr::new("20")),
        ];
        rig.mesh.launch_with(node, &settings).unwrap();
        until("it to vote", async || {
            rig.mesh.get(node, "/readyz").await.ok()
        })
        .await;
    }
    sleep(8 * EPOCH).await;
    for (index, node) in (0..2).zip(VALIDATORS) {
        assert!(rig.server(index).header(Epoch(0)).await.unwrap().is_some());
        assert_eq!(rig.status(node).await.unwrap().anchor_next, None);
        until_logged(&rig, node, "is not this network's anchor log").await;
    }
}

#[tokio::test]
async fn a_mesh_that_goes_back_to_its_backups_makes_no_rival_and_can_be_rescued() {
    go_back_to_backups(&[]).await;
}

/// A validator serves a batch a moment before its key folder records it, and may be killed in between.
#[tokio::test]
async fn so_can_one_in_which_a_key_folder_has_recorded_no_batch_since_the_backup() {
    go_back_to_backups(&VALIDATORS[..1]).await;
}

/// The key folders of the `unaware` have no record of the batches that their backups lack.
async fn go_back_to_backups(unaware: &[Node]) {
    let rig = Rig::start().await;
    rig.save().await;
    rig.mesh.kill(&VALIDATORS);
    let recorded = Vec::from_iter(unaware.iter().map(|&it| (it, rig.final_before(it))));
    let backups = VALIDATORS.map(|it| rig.mesh.disk(it).back_up("backup").unwrap());
    rig.resume(&VALIDATORS).await;
    let epoch = rig.listing(&rig.save().await).await;
    rig.mesh.kill(&VALIDATORS);
    let anchored = rig.anchored().await;
    for (node, backup) in VALIDATORS.into_iter().zip(&backups) {
        rig.mesh.disk(node).restore(backup).unwrap();
    }
    for (node, before) in recorded {
        rig.lose_final_records_after(node, before);
    }

    rig.launch(&VALIDATORS);
    for node in VALIDATORS {
        let is_recovering =
            async || (rig.status(node).await?.state == State::Recovering).then_some(());
        until("it to find that its disk is old", is_recovering).await;
    }
    sleep(6 * EPOCH).await;
    for node in VALIDATORS {
        let status = rig.status(node).await.unwrap();
        assert_eq!(status.state, State::Recovering);
        assert!(status.next <= epoch);
    }
    assert_eq!(rig.client.anchor().anchor_status().await.unwrap().rivals, 0);

    rig.mesh.kill(&VALIDATORS);
    rig.rescue(&VALIDATORS);
    rig.launch_without_entries(&VALIDATORS);
    rig.save().await;
    assert!(rig.anchored().await.starts_with(&anchored));
}

#[tokio::test]
async fn an_emptied_log_denies_no_batch_while_the_validators_are_away() {
    let rig = Rig::start().await;
    let epoch = rig.listing(&rig.save().await).await;
    rig.mesh.kill(&VALIDATORS);
    rig.wipe(&[Node::Anchor]);
    rig.resume_anchor().await;
    let answer = rig.client.anchor().header(epoch).await;
    let is_unsure = matches!(&answer, Err(Error::Problem(it)) if it.is(RefusalCode::Recovering));
    assert!(is_unsure, "{answer:?}");
    assert!(rig.mesh.get(Node::Anchor, "/readyz").await.is_err());

    rig.launch(&VALIDATORS[..3]);
    rig.until_ready(Node::Anchor).await;
    assert!(rig.client.anchor().header(epoch).await.unwrap().is_some());
}

/// The fourth validator may have been the only one to gather the signatures on the next batch, and to
/// anchor it. The others run one at a time, so they cannot make that batch final again.
#[tokio::test]
async fn an_emptied_log_does_not_deny_a_batch_that_those_who_answered_may_have_signed() {
    let rig = Rig::start().await;
    rig.save().await;
    rig.mesh.kill(&VALIDATORS);
    rig.wipe(&[Node::Anchor]);
    rig.resume_anchor().await;
    sleep(2 * EPOCH).await;
    let log = rig.client.anchor();
    for (index, node) in (0..3).cycle().zip(VALIDATORS[..3].repeat(2)) {
        rig.launch(&[node]);
        until("it to start", async || rig.state(index).await).await;
        sleep(Duration::from_secs(1)).await;
        rig.mesh.kill(&[node]);
    }
    let answer = log.header(log.anchor_status().await.unwrap().next).await;
    assert!(answer.is_err(), "it denies a batch that may be anchored");

    rig.launch(&VALIDATORS[..3]);
    rig.until_ready(Node::Anchor).await;
}

/// A validator that has just woken says `behind`, whatever it had signed before.
#[tokio::test]
async fn nor_if_they_answer_just_after_a_pause() {
    let rig = Rig::start_with(|charter| charter.epoch_ms = 3000).await;
    // Between two batches, or the last to wake could finish one from what waits in its socket.
    let epoch = rig.client.current_epoch();
    for index in 0..3 {
        rig.until_final(index, epoch).await;
    }
    for &node in &VALIDATORS[..3] {
        rig.mesh.set_paused(node, true).unwrap();
    }
    rig.mesh.kill(&VALIDATORS[3..]);
    rig.wipe(&[Node::Anchor]);
    rig.resume_anchor().await;
    sleep(Duration::from_secs(4)).await;
    for &node in &VALIDATORS[..3] {
        rig.mesh.set_paused(node, false).unwrap();
        sleep(Duration::from_secs(3)).await;
        rig.mesh.kill(&[node]);
    }
    let log = rig.client.anchor();
    let answer = log.header(log.anchor_status().await.unwrap().next).await;
    assert!(answer.is_err(), "it denies a batch that may be anchored");
}

/// Leaves no validator with the first batch of a mesh that began with many gaps.
async fn keep_little(rig: &Rig) {
    // Batches are deleted a file at a time, so each validator begins with none.
    for (index, node) in (0..).zip(VALIDATORS) {
        rig.wipe(&[node]);
        let keep = [("TIDEMARK_KEEP_EPOCHS", OsStr::new("20"))];
        rig.mesh.launch_with(node, &keep).unwrap();
        rig.until_ready(node).await;
        let has_deleted = async || rig.server(index).header(Epoch(0)).await.err();
        until("it to delete a batch", has_deleted).await;
    }
}

/// Stops the validators, and leaves their folders as a program that kept no outlines did.
fn lose_outlines(rig: &Rig) {
    rig.mesh.kill(&VALIDATORS);
    let folders = VALIDATORS.map(|it| std::fs::read_dir(rig.mesh.network.disk(it)).unwrap());
    for file in folders.into_iter().flatten().map(Result::unwrap) {
        if file.file_name().to_string_lossy().starts_with("outlines") {
            std::fs::remove_file(file.path()).unwrap();
        }
    }
}

#[tokio::test]
async fn a_signer_that_keeps_little_refills_an_emptied_log_from_an_observer() {
    let rig = Rig::start_after_gaps(200).await;
    let observer = Observer::start(&rig, "observer", &[]).await;
    keep_little(&rig).await;
    let epoch = rig.listing(&rig.save().await).await;
    until_seen_anchored(&rig.folder.path().join("observer"), epoch).await;
    lose_outlines(&rig);
    rig.wipe(&[Node::Anchor]);
    rig.resume_anchor().await;

    let flags = ["--accept-the-risk", "--from", observer.server.url()];
    let sign = |index: usize| rig.sign_rescue(VALIDATORS[index], &flags);
    for index in [0, 1] {
        assert_fails_saying(sign(index), "sign again once the other operators");
    }
    assert_succeeds(sign(2));
    assert!(rig.client.anchor().anchor_status().await.unwrap().next > epoch);
}

#[tokio::test]
async fn validators_and_the_status_warn_of_a_log_that_needs_a_batch_which_nobody_keeps() {
    let rig = Rig::start_after_gaps(200).await;
    rig.save().await;
    keep_little(&rig).await;
    lose_outlines(&rig);
    rig.wipe(&[Node::Anchor]);
    for node in VALIDATORS {
        crate::pruning::launch_keeping_less(&rig, node);
    }
    rig.resume_anchor().await;
    until_logged(&rig, VALIDATORS[0], "needs epoch 0, which is not kept here").await;

    let mut status = std::process::Command::new(crate::rig::PROGRAM);
    status.args(["status", "--mesh"]);
    let output = status.arg(rig.mesh.network.directory_file()).output();
    let said = String::from_utf8(output.unwrap().stdout).unwrap();
    assert!(said.contains("the anchor log needs epoch 0"), "{said}");
}

/// Deletes the stopped log's spare handovers, so that it knows only what its data folder holds.
pub fn lose_spares(rig: &Rig) {
    let network = &rig.client.genesis().hash().to_string()[..8];
    let name = format!("network-{network}.handovers");
    std::fs::remove_dir_all(rig.folder.path().join(name)).unwrap();
}

/// A mesh whose four founders have been replaced, the newcomers, and an epoch that they have reached.
async fn replace_every_founder() -> (Rig, Vec<Node>, Epoch) {
    let (rig, newcomers) = begin_to_replace(4).await;
    let has_taken_over = async || {
        let status = rig.status(newcomers[0]).await?;
        (status.state == State::Ready && status.era == 1).then_some(status.next)
    };
    let next = until("the newcomers to take over", has_taken_over).await;
    for &node in &newcomers {
        rig.until_ready(node).await;
    }
    (rig, newcomers, next)
}

#[tokio::test]
async fn retired_keys_plant_no_batch_in_a_log_that_is_being_refilled() {
    let (rig, newcomers, next) = replace_every_founder().await;
    let has_learned = async || {
        rig.client.refresh().await;
        (rig.client.eras().newest().number() == 1).then_some(())
    };
    until("the client to learn of the handover", has_learned).await;
    rig.mesh.kill(&[&VALIDATORS[..], &newcomers].concat());
    rig.wipe(&[Node::Anchor]);
    lose_spares(&rig);
    rig.resume_anchor().await;
    rig.vouch_unless_ready().await;
    rig.answer_roll_call_as(&newcomers, next).await;

    let contents = Contents {
        entries: Default::default(),
        results: vec![ProjectResult::unsubmitted(ProjectId(0))],
        totals: Default::default(),
    };
    let forged = invented::batch(&rig, Epoch(0), rig.client.genesis().hash(), contents);
    let answer = rig.client.anchor().offer(&[Offer::from(&forged)]).await;
    assert!(answer.is_err(), "the log took a forged batch");
}

/// An empty log knows only the founders, and none of them is left to answer its roll call.
#[tokio::test]
async fn an_emptied_log_is_refilled_by_a_committee_in_which_no_founder_is_left() {
    let (rig, newcomers, ready_at) = replace_every_founder().await;
    // Newcomers are ready before the founders' last batch, which they could never get afterwards.
    let next = ready_at.plus(rig.client.genesis().limits().window + 1);
    let has_gone_on = async || (rig.status(newcomers[0]).await?.next >= next).then_some(());
    until("the newcomers to make batches", has_gone_on).await;
    rig.mesh.kill(&VALIDATORS);
    rig.wipe(&[Node::Anchor]);
    lose_spares(&rig);
    rig.resume_anchor().await;
    rig.vouch_unless_ready().await;
    rig.until_ready(Node::Anchor).await;
    let status = rig.client.anchor().anchor_status().await.unwrap();
    assert!(status.era == 1 && status.next >= next, "{status:?}");
}

/// These are block snapshots. The key folders go back too, and the log is down, so nothing can keep them from making rivals.
#[tokio::test]
async fn a_mesh_that_has_made_rivals_gives_no_more_receipts_once_it_hears_the_log() {
    let rig = Rig::start().await;
    rig.mesh.kill(&VALIDATORS);
    let backups = VALIDATORS.map(|it| rig.mesh.disk(it).back_up("backup").unwrap());
    rig.resume(&VALIDATORS).await;
    rig.save().await;
    rig.mesh.kill(&[&VALIDATORS[..], &[Node::Anchor]].concat());
    for (node, backup) in VALIDATORS.into_iter().zip(&backups) {
        rig.mesh.disk(node).restore(backup).unwrap();
        rig.lose_stamps(node);
        rig.forget_final_batches(node);
    }
    rig.launch(&VALIDATORS);
    rig.until_final(0, rig.client.current_epoch().plus(12))
        .await;

    rig.launch(&[Node::Anchor]);
    for index in 0..4 {
        let has_stopped = async || (rig.state(index).await? == State::Behind).then_some(());
        until("it to stop", has_stopped).await;
    }
    let next = rig.status(VALIDATORS[0]).await.unwrap().next;
    sleep(6 * EPOCH).await;
    assert!(rig.status(VALIDATORS[0]).await.unwrap().next <= next.next());
}

#[tokio::test]
async fn one_good_disk_refills_an_emptied_log_after_a_change_of_committee() {
    let (rig, newcomers, next) = replace_every_founder().await;
    rig.mesh.kill(&[&VALIDATORS[..], &newcomers].concat());
    rig.wipe(&[&newcomers[1..], &[Node::Anchor]].concat());
    lose_spares(&rig);
    // The lost disks must not learn of the handover from the good one, so they answer alone.
    rig.resume_anchor().await;
    rig.vouch_unless_ready().await;
    let sign = |node: &Node| _ = rig.sign_rescue(*node, &["--accept-the-risk"]);
    newcomers.iter().chain(&newcomers[..1]).for_each(sign);
    let status = rig.client.anchor().anchor_status().await.unwrap();
    assert!(status.next >= next, "{status:?}");
}

#[tokio::test]
async fn a_rescue_lowers_every_record_of_the_final_batches_in_a_key_folder() {
    let (rig, node) = (Rig::start().await, VALIDATORS[0]);
    rig.save().await;
    rig.mesh.kill(&VALIDATORS);
    rig.rescue(&VALIDATORS);
    let network = &rig.client.genesis().hash().to_string()[..8];
    let record = |epoch| format!("network-{network}.final-before-{epoch}");
    let records =
        [900_000, 900_001].map(|it| rig.mesh.network.config(node).with_file_name(record(it)));
    for file in &records {
        std::fs::write(file, "").unwrap();
    }
    rig.launch(&[node]);
    let are_gone = async || records.iter().all(|it| !it.exists()).then_some(());
    until("both records to go", are_gone).await;
}

/// An open bug: see journal/bugs/history/emptied-log-never-resumes.md.
#[tokio::test]
#[should_panic(expected = "it anchors nothing")]
async fn an_emptied_log_anchors_again_although_one_header_is_lost_everywhere() {
    let rig = Rig::start_after_gaps(40).await;
    let last = rig.save().await.deadline();
    rig.wipe_data_folders(&[Node::Anchor]);
    rig.mesh.kill(&VALIDATORS);
    for node in VALIDATORS {
        rig.lose_held_batches(node);
        let archive = rig.mesh.network.disk(node).join("batches.records");
        let mut bytes = std::fs::read(&archive).unwrap();
        bytes[60] ^= 1;
        std::fs::write(archive, bytes).unwrap();
    }
    rig.launch(&VALIDATORS);
    rig.resume_anchor().await;
    rig.until_final(0, rig.client.current_epoch().plus(20))
        .await;
    let next = rig.client.anchor().anchor_status().await.unwrap().next;
    assert!(next > last, "it anchors nothing");
}
