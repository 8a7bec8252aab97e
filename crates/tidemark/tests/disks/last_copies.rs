//! A rescue gives up nothing in silence, and nor does what follows it.

use std::process::Command;

use tidemark_lab::mesh::Node;
use tidemark_types::api::State;

use crate::rig::{PROGRAM, Rig, VALIDATORS, assert_fails_saying, assert_succeeds, until};

#[tokio::test]
async fn the_status_does_not_pass_while_one_absent_disk_has_the_only_entries() {
    let rig = Rig::start().await;
    let receipt = rig.save().await;
    rig.until_final(0, receipt.deadline().plus(8)).await;
    rig.mesh.kill(&VALIDATORS);
    rig.wipe(&VALIDATORS[1..]);
    rig.rescue(&VALIDATORS);
    rig.launch(&VALIDATORS[1..]);
    // They wait a while for the absent one to say what it holds.
    let waits = async || {
        rig.status(VALIDATORS[1])
            .await
            .filter(|it| it.history.scarce)
    };
    assert_eq!(until("it to wait", waits).await.state, State::Recovering);
    for index in 1..4 {
        let votes = async || rig.state(index).await.filter(|it| *it == State::Voting);
        until("it to vote", votes).await;
    }
    let with_a_quorum = async || {
        let mut status = Command::new(PROGRAM);
        status
            .args(["status", "--mesh"])
            .arg(rig.mesh.network.directory_file());
        status.output().unwrap().status.code().filter(|it| *it != 1)
    };
    assert_eq!(until("a quorum", with_a_quorum).await, 3);
    rig.resume(&VALIDATORS[..1]).await;
    let passes = async || with_a_quorum().await.filter(|it| *it == 0);
    until("the status to pass", passes).await;
}

#[tokio::test]
async fn signers_whose_key_folders_are_older_than_the_log_must_give_up_what_they_cannot_know() {
    let rig = Rig::start().await;
    let has_some = async || (rig.anchored().await.len() > 5).then_some(());
    until("some batches", has_some).await;
    rig.wipe(&VALIDATORS);
    for node in VALIDATORS {
        rig.forget_final_batches(node);
    }
    let sign_with = |flags: &[&str]| {
        for node in VALIDATORS {
            assert_succeeds(rig.sign_rescue(node, &[&["--accept-the-risk"], flags].concat()));
        }
        rig.submit_rescue(&VALIDATORS, &[])
    };
    // A batch that was on its way to the log makes the first round stale.
    sign_with(&[]);
    let end = rig.anchored().await.len().to_string();
    assert_fails_saying(sign_with(&[]), &format!("add --give-up-before {end}"));
    rig.post_rescue().await.unwrap_err();
    assert_succeeds(sign_with(&["--give-up-before", &end]));
}

/// The three may have made later batches without the fourth and the log.
#[tokio::test]
async fn so_must_those_that_have_only_fetched_the_logs_last_batches_since() {
    assert_fetching_makes_no_witness(false).await;
}

#[tokio::test]
async fn and_those_that_have_fetched_them_onto_a_backup_of_the_whole_machine() {
    assert_fetching_makes_no_witness(true).await;
}

async fn assert_fetching_makes_no_witness(has_old_data: bool) {
    let (rig, lost) = (Rig::start().await, &VALIDATORS[..3]);
    rig.mesh.kill(lost);
    let backups = Vec::from_iter(
        lost.iter()
            .map(|it| rig.mesh.disk(*it).back_up("backup").unwrap()),
    );
    rig.resume(lost).await;
    rig.save().await;
    rig.until_final(3, rig.client.current_epoch().plus(5)).await;
    rig.wipe(lost);
    for (node, backup) in lost.iter().zip(&backups).filter(|_| has_old_data) {
        rig.mesh.disk(*node).restore(backup).unwrap();
        rig.lose_stamps(*node);
    }
    lost.iter().for_each(|it| rig.forget_final_batches(*it));
    // One at a time, since a quorum would go on to vote, and then they would be witnesses.
    for &node in lost {
        rig.launch(&[node]);
        let next_at = async |node| Some(rig.status(node).await?.next);
        let has_all =
            async || (next_at(node).await? == next_at(VALIDATORS[3]).await?).then_some(());
        until("the fourth's batches", has_all).await;
        rig.mesh.kill(&[node]);
    }
    rig.mesh.kill(&VALIDATORS);
    for node in [VALIDATORS; 2].concat() {
        rig.sign_rescue(node, &["--accept-the-risk"]);
    }
    assert_fails_saying(rig.submit_rescue(&VALIDATORS, &[]), "add --give-up-before");
}

#[tokio::test]
async fn key_folders_that_remember_nothing_cannot_vouch_for_an_empty_log() {
    assert_cannot_vouch_for_an_empty_log(Rig::start().await, false).await;
}

#[tokio::test]
async fn nor_can_backups_from_between_the_first_start_and_the_first_batch_of_an_older_network() {
    assert_cannot_vouch_for_an_empty_log(Rig::start_after_gaps(600).await, true).await;
}

#[tokio::test]
async fn a_network_that_has_just_started_is_rescued_with_nothing_given_up() {
    let rig = Rig::start_with(|charter| {
        charter.start_ms -= 10_000;
        charter.epoch_ms = 600_000;
    })
    .await;
    rig.wipe(&VALIDATORS);
    rig.rescue(&VALIDATORS);
}

async fn assert_cannot_vouch_for_an_empty_log(rig: Rig, had_started: bool) {
    rig.save().await;
    rig.wipe(&[&VALIDATORS[..], &[Node::Anchor]].concat());
    let started = format!(
        "network-{:.8}.started",
        rig.client.genesis().hash().to_string()
    );
    for node in VALIDATORS {
        rig.forget_final_batches(node);
        if !had_started {
            std::fs::remove_file(rig.mesh.network.config(node).with_file_name(&started)).unwrap();
        }
    }
    // A start on an empty disk must teach them nothing.
    rig.launch(&VALIDATORS);
    for node in VALIDATORS {
        until("it to start", async || rig.status(node).await).await;
    }
    rig.mesh.kill(&VALIDATORS);
    rig.resume_anchor().await;
    let submit_with = |flags: &[&str]| {
        for node in [VALIDATORS; 2].concat() {
            rig.sign_rescue(node, flags);
        }
        rig.submit_rescue(&VALIDATORS, &[])
    };
    assert_fails_saying(
        submit_with(&["--accept-the-risk"]),
        "add --give-up-before 1",
    );
    assert_succeeds(submit_with(&["--accept-the-risk", "--give-up-before=1"]));
}
