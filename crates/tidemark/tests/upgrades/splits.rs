//! Validators that are left in different formats, and must find each other again by themselves.

use std::fs;
use std::process::Command;

use tidemark_lab::mesh::Node;
use tidemark_node::FORMAT;
use tidemark_types::api::{State, UpgradeStage};

use crate::stage::Stage;
use crate::{is, refuses, votes_with_old};

#[tokio::test]
async fn two_of_three_who_upgraded_go_back_to_the_fourth_when_the_third_dies() {
    let stage = Stage::start("half", 4, 3_000).await;
    stage.schedule(0..3).await;
    stage.until_switched(0..3).await;
    refuses(&stage, 0, "--cancel", "too late");
    stage.mesh.kill(&[Node::Validator(2)]);
    stage
        .until(0..2, |it| {
            is(UpgradeStage::WentBack)(it) && votes_with_old(it)
        })
        .await;
    stage.assert_label(0..4, FORMAT);
    stage.until_each_gives_a_receipt(0..2).await;
    stage.crash(2);
    stage.until(2..3, votes_with_old).await;
    stage.clear_away();
}

#[tokio::test]
async fn the_next_upgrade_completes_one_that_waits_for_a_member_who_is_gone() {
    let stage = Stage::start("gone", 4, 3_000).await;
    stage.make_third();
    stage.mesh.kill(&[Node::Validator(3)]);
    stage.schedule(0..3).await;
    stage.until_switched(0..3).await;
    refuses(&stage, 0, "--now", "already");
    stage.assert_label(0..3, FORMAT);
    stage.install("third");
    stage.upgrade(0..3, "--now");
    stage
        .until(0..3, |it| {
            it.formats.starts_with("tidemark/Y") && it.state == State::Ready
        })
        .await;
    stage.clear_away();
}

#[tokio::test]
async fn one_that_is_restored_from_backups_of_before_the_upgrade_follows_its_peers() {
    let stage = Stage::start("restored", 4, 3_000).await;
    let record = stage.data(3).with_file_name("validator.programs");
    let (home, backup) = (
        record.parent().unwrap(),
        stage.installed().with_file_name("backup"),
    );
    let copy = |from, to| {
        assert!(
            Command::new("cp")
                .arg("-a")
                .args([from, to])
                .status()
                .unwrap()
                .success()
        )
    };
    stage.crash(3);
    stage.until(3..4, |_| record.exists()).await;
    stage.mesh.kill(&[Node::Validator(3)]);
    copy(home, &backup);
    stage.crash(3);
    stage.until(3..4, votes_with_old).await;
    stage.schedule(0..4).await;
    stage.until_upgraded(0..4).await;

    for has_data in [true, false] {
        stage.mesh.kill(&[Node::Validator(3)]);
        fs::remove_dir_all(home).unwrap();
        copy(&backup, home);
        if !has_data {
            fs::remove_dir_all(stage.data(3)).unwrap();
        }
        stage.crash(3);
        stage.until_upgraded(3..4).await;
    }
    stage.clear_away();
}

#[tokio::test]
async fn one_that_is_restored_while_no_peer_answers_follows_when_they_do() {
    let stage = Stage::start("cut-off", 4, 3_000).await;
    let record = stage.data(3).with_file_name("validator.programs");
    stage.crash(3);
    stage.until(3..4, |_| record.exists()).await;
    stage.mesh.kill(&[Node::Validator(3)]);
    stage.schedule(0..3).await;
    stage.until_switched(0..3).await;
    stage.mesh.kill(&[0, 1, 2].map(Node::Validator));
    stage.crash(3);
    stage.until(3..4, |it| it.formats.ends_with(FORMAT)).await;
    for index in 0..3 {
        // They have no way back, as after an upgrade that is complete.
        fs::remove_file(stage.data(index).with_file_name("validator.programs")).unwrap();
        stage.crash(index);
    }
    stage.until_upgraded(0..4).await;
    stage.clear_away();
}

#[tokio::test]
async fn one_whose_disk_is_replaced_during_an_upgrade_can_still_go_back_with_the_rest() {
    let stage = Stage::start("new-disk", 4, 3_000).await;
    stage.schedule(0..3).await;
    stage.until_switched(0..3).await;
    stage.mesh.kill(&[Node::Validator(0)]);
    stage.until(1..4, votes_with_old).await;
    fs::remove_dir_all(stage.data(0)).unwrap();
    stage.crash(0);
    stage
        .until(0..1, |_| {
            stage
                .log(0)
                .contains("no copy of the program to go back to")
        })
        .await;
    stage.assert_label(0..1, FORMAT);
    stage.install("old");
    stage.crash(0);
    stage.until(0..1, votes_with_old).await;
    stage.clear_away();
}
