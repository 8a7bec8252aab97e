//! Whole machines are copied as files: for a move, or as backups that are put back.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use tidemark_lab::mesh::Node;
use tidemark_types::api::{AnchorState, State};
use tokio::time::sleep;

use crate::rig::{EPOCH, PROGRAM, Rig, VALIDATORS, assert_fails_saying, assert_succeeds, until};

fn everyone() -> Vec<Node> {
    [&VALIDATORS[..], &[Node::Anchor]].concat()
}

fn home(rig: &Rig, node: Node) -> PathBuf {
    rig.mesh.network.config(node).parent().unwrap().into()
}

fn back_up(rig: &Rig, nodes: &[Node]) {
    rig.mesh.kill(nodes);
    for home in nodes.iter().map(|it| home(rig, *it)) {
        let mut copy = Command::new("cp");
        copy.arg("-a").args([&home, &home.with_extension("backup")]);
        assert_succeeds(copy.output().unwrap());
    }
}

fn put_back(rig: &Rig, nodes: &[Node]) {
    rig.mesh.kill(nodes);
    for home in nodes.iter().map(|it| home(rig, *it)) {
        fs::remove_dir_all(&home).unwrap();
        fs::rename(home.with_extension("backup"), home).unwrap();
    }
}

/// Starts every server, and checks that the validators wait although they hear each other.
async fn assert_all_wait(rig: &Rig) {
    rig.resume_anchor().await;
    rig.launch(&VALIDATORS);
    for node in VALIDATORS {
        until("its peers", async || {
            let peers = rig.status(node).await?.peers;
            (peers.iter().filter(|it| it.reachable).count() == 3).then_some(())
        })
        .await;
    }
    sleep(3 * EPOCH).await;
    for node in VALIDATORS {
        let status = rig.status(node).await.unwrap();
        assert!(status.is_copy && [State::Starting, State::Recovering].contains(&status.state));
    }
    let log = rig.client.anchor().anchor_status().await.unwrap();
    assert_eq!(log.state, AnchorState::Recovering);

    let mut status = Command::new(PROGRAM);
    status
        .args(["status", "--mesh"])
        .arg(rig.mesh.network.directory_file());
    let said = String::from_utf8(status.output().unwrap().stdout).unwrap();
    let roll_call = log.roll_call.unwrap().to_string();
    assert!(
        said.contains("is a copy") && said.contains(&roll_call),
        "{said}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_network_that_is_moved_whole_goes_on_at_one_word_and_then_outlasts_a_power_cut() {
    let rig = Rig::start().await;
    rig.save().await;
    let receipt = rig.receipt().await;
    back_up(&rig, &everyone());
    put_back(&rig, &everyone());
    assert_all_wait(&rig).await;
    assert_succeeds(rig.vouch(&["--moved"]).await);
    rig.expect_kept(&receipt).await;
    for node in VALIDATORS {
        let is_stamped = async || rig.log(node).contains("has been checked").then_some(());
        until("a new stamp", is_stamped).await;
    }

    rig.mesh.kill(&everyone());
    rig.launch(&VALIDATORS);
    rig.receipt().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_network_that_is_restored_whole_goes_on_only_if_its_operators_give_up_what_came_later() {
    let rig = Rig::start().await;
    rig.save().await;
    back_up(&rig, &everyone());
    rig.launch(&everyone());
    rig.save().await;
    put_back(&rig, &everyone());
    // This key folder is from a still older backup, made before its first start.
    let files = fs::read_dir(home(&rig, VALIDATORS[0])).unwrap();
    let mut files = files.map(|it| it.unwrap().path());
    fs::remove_file(
        files
            .find(|it| it.extension() == Some("stamp".as_ref()))
            .unwrap(),
    )
    .unwrap();
    assert_all_wait(&rig).await;

    rig.mesh.kill(&VALIDATORS);
    assert_fails_saying(rig.vouch(&[]).await, "not the folder that the log left");
    let next = rig.client.anchor().anchor_status().await.unwrap().next;
    for node in VALIDATORS {
        let plain = rig.sign_rescue(node, &["--accept-the-risk"]);
        assert_fails_saying(plain, &format!("--give-up-before {next}"));
    }
    let give_up = format!("--give-up-before={}", rig.client.current_epoch());
    let sign = |node| rig.sign_rescue(node, &["--accept-the-risk", &give_up]);
    // The first round answers the roll call, and so may be refused.
    drop(VALIDATORS.map(sign));
    for _ in 0..2 {
        VALIDATORS.map(sign).into_iter().for_each(assert_succeeds);
    }
    assert_succeeds(rig.submit_rescue(&VALIDATORS, &[]));
    rig.launch(&VALIDATORS);
    rig.save().await;
}
