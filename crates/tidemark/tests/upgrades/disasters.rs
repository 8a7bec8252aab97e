//! Rescues and restores while the new release is installed, and its upgrade is not complete.

use std::fs;
use std::process::{Command, Output};

use tidemark_lab::mesh::Node;
use tidemark_node::PEER_FORMAT;

use crate::stage::{NEXT_FORMAT, Stage};
use crate::{refuses, votes_with_old};

/// A mesh that has the new release installed, and will switch to it much later.
async fn waiting_for_the_switch(name: &str) -> Stage {
    let stage = Stage::start(name, 4, 1_000).await;
    stage.install("new");
    stage.upgrade(0..4, "--at 100000");
    stage
}

fn rescue(stage: &Stage, release: &str, line: &str) -> Output {
    let mut command = Command::new(stage.installed().with_file_name(release));
    command.arg("rescue").args(line.split(' '));
    command
        .current_dir(&stage.mesh.network.folder)
        .output()
        .unwrap()
}

#[tokio::test]
async fn the_signers_of_a_rescue_all_run_the_release_that_they_signed_with() {
    let stage = waiting_for_the_switch("rescue").await;
    stage.until(0..4, |it| it.next.0 > 2).await;
    stage.mesh.kill(&[0, 1, 2, 3].map(Node::Validator));
    (2..4).for_each(|it| fs::remove_dir_all(stage.data(it)).unwrap());
    let sign = |release, index| {
        let config = stage.mesh.network.config(Node::Validator(index));
        let flags = format!("--accept-the-risk --config {}", config.display());
        rescue(&stage, release, &format!("sign {index}.json {flags}"))
    };
    let submit = || rescue(&stage, "new", "submit 0.json 1.json 2.json 3.json");
    // The first round anchors what is left.
    let releases = ["old", "new", "new", "new"];
    (0..4).for_each(|it| _ = sign(releases[it], it));
    (0..4).for_each(|it| assert!(sign(releases[it], it).status.success()));
    let mixed = String::from_utf8(submit().stderr).unwrap();
    assert!(
        mixed.contains("another release") && mixed.contains(": 0.json."),
        "{mixed}"
    );

    assert!(sign("new", 0).status.success());
    let submitted = submit();
    assert!(submitted.status.success(), "{submitted:?}");
    stage.assert_label(0..4, NEXT_FORMAT);
    (0..4).for_each(|it| stage.crash(it));
    stage.until_upgraded(0..4).await;
    stage.clear_away();
}

/// The real release before this one would take the copy for moved.
#[tokio::test]
async fn a_copy_is_marked_as_lost_before_an_earlier_release_runs_on_it() {
    let stage = waiting_for_the_switch("copy").await;
    let (node, logged) = (Node::Validator(0), stage.log(0).len());
    stage.mesh.kill(&[node]);
    let disk = stage.mesh.disk(node);
    disk.restore(&disk.back_up("backup").unwrap()).unwrap();
    stage.crash(0);
    stage.until(0..1, votes_with_old).await;
    let log = stage.log(0).split_off(logged);
    let (before, _) = log.split_once("handing over").unwrap();
    assert!(before.contains("counts as a lost disk"), "{log}");
    stage.clear_away();
}

#[tokio::test]
async fn an_upgrade_from_a_release_before_the_last_is_refused() {
    let stage = waiting_for_the_switch("ancient").await;
    let record = stage.data(0).with_file_name("validator.programs");
    let text = fs::read_to_string(&record).unwrap();
    stage.mesh.set_paused(Node::Validator(0), true).unwrap();
    fs::write(record, text.replacen(PEER_FORMAT, "tidemark/8", 1)).unwrap();
    refuses(&stage, 0, "--now", "too old");
    stage.clear_away();
}

#[tokio::test]
async fn so_it_is_while_a_stalled_validator_holds_the_lock_on_its_record() {
    let stage = waiting_for_the_switch("locked").await;
    let record = stage.data(0).with_file_name("validator.programs");
    let lock = fs::File::open(record.with_extension("key")).unwrap();
    lock.lock().unwrap();
    let text = fs::read_to_string(&record).unwrap();
    fs::write(record, text.replacen(PEER_FORMAT, "tidemark/8", 1)).unwrap();
    refuses(&stage, 0, "--now", "too old");
    stage.clear_away();
}
