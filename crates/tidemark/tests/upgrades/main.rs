//! Scheduled upgrades of real processes, to a release with other formats for its peers and its data.
//! That release is this program, with the names of its formats rewritten.

mod disasters;
mod mishaps;
mod settings;
mod splits;
mod stage;

use std::fs;
use std::ops::Range;

use stage::{NEXT_PEER_FORMAT, Stage};
use tidemark_lab::audit::Figures;
use tidemark_lab::mesh::Node;
use tidemark_node::{FORMAT, PEER_FORMAT};
use tidemark_types::api::{State, Status, UpgradeStage};

const EPOCH_MS: u64 = 6_000;

fn votes_with_old(status: &Status) -> bool {
    status.state == State::Ready && status.formats.starts_with(PEER_FORMAT)
}

fn is(stage: UpgradeStage) -> impl Fn(&Status) -> bool {
    move |status| status.upgrade.as_ref().is_some_and(|it| it.stage == stage)
}

async fn twenty_five(name: &str) -> Stage {
    let stage = Stage::start(name, 25, EPOCH_MS).await;
    stage.share_copies();
    stage
}

#[track_caller]
fn assert_no_vote_lost_and_no_batch_an_epoch_late(figures: &Figures) {
    assert_eq!(figures.receipted, figures.sent);
    assert_eq!(figures.worst_on_time_share, Some(1.0));
    assert!(figures.lag_ms.unwrap().max < EPOCH_MS as f64);
}

/// Watches these validators switch, go back with their data as it was, and give receipts again.
async fn try_and_go_back(stage: &Stage, who: Range<usize>) {
    stage.until(who.clone(), is(UpgradeStage::WentBack)).await;
    stage.until(0..25, votes_with_old).await;
    stage.assert_label(0..25, FORMAT);
    for index in who.clone() {
        assert_eq!(stage.log(index).matches("handing over").count(), 2);
    }
    stage.until_each_gives_a_receipt(who).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn all_25_switch_under_load_with_no_vote_lost_and_no_batch_an_epoch_late() {
    let stage = twenty_five("all").await;
    let epoch = stage.schedule(0..25).await;
    stage.assert_status_says(&format!("in epoch {epoch}: 25 of 25 ready: validator-0, "));
    stage.assert_label(0..25, FORMAT);
    assert_no_vote_lost_and_no_batch_an_epoch_late(&stage.load(epoch, 2).await);
    stage.until_upgraded(0..25).await;
    stage.clear_away();
}

/// The liars say that they are ready, and back out. Each of the 17 must then restart before the cutoff,
/// so the epochs have their real length.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn so_do_17_while_8_liars_stay_behind() {
    let stage = Stage::start("seventeen", 25, 12_000).await;
    stage.share_copies();
    let epoch = stage.schedule(0..25).await;
    stage.upgrade(17..25, "--cancel");
    assert_no_vote_lost_and_no_batch_an_epoch_late(&stage.load(epoch, 2).await);
    stage.until_switched(0..17).await;
    stage.clear_away();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "timely votes did not count")]
async fn every_timely_vote_counts_in_an_upgrade_that_goes_back() {
    let stage = Stage::start("pause", 4, EPOCH_MS).await;
    let epoch = stage.schedule(0..2).await;
    let share = stage.load(epoch, 2).await.worst_on_time_share;
    stage.clear_away();
    assert_eq!(share.unwrap(), 1.0, "timely votes did not count");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn if_only_16_are_ready_they_go_back_and_every_receipt_is_honoured() {
    let stage = twenty_five("sixteen").await;
    let epoch = stage.schedule(0..16).await;
    stage.assert_status_says("16 of 25 ready, which is TOO FEW");
    let figures = stage.load(epoch, 2).await;
    assert!(figures.lag_ms.unwrap().max < 2.0 * EPOCH_MS as f64);
    try_and_go_back(&stage, 0..16).await;
    stage.assert_status_says("16 of 25 went back");
    stage.clear_away();
}

/// The liars say that they are ready, and back out just before the switch.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nine_whom_8_liars_lure_into_switching_go_back() {
    let stage = twenty_five("lured").await;
    let epoch = stage.schedule(0..17).await;
    stage.assert_status_says("17 of 25 ready: ");
    stage.upgrade(9..17, "--cancel");
    stage.load(epoch, 2).await;
    try_and_go_back(&stage, 0..9).await;
    stage.clear_away();
}

#[tokio::test]
async fn a_crash_at_each_step_leaves_the_right_program_running() {
    let stage = Stage::start("crashes", 4, 4_000).await;
    let copies = || fs::read_dir(stage.data(0).join("programs")).map_or(0, Iterator::count);
    let record = stage.data(0).with_file_name("validator.programs");
    stage.crash(0);
    stage.until(0..1, |_| record.exists()).await;

    // The package is installed, and nothing is scheduled.
    stage.install("new");
    stage.crash(0);
    stage.until(0..1, votes_with_old).await;

    let epoch = stage.schedule(0..3).await;
    stage.crash(0);
    stage
        .until(0..1, |it| votes_with_old(it) && is(UpgradeStage::Ready)(it))
        .await;
    assert_eq!(copies(), 2);

    // It has switched, and no batch has been made since.
    stage.until(0..1, is(UpgradeStage::Trying)).await;
    stage.mesh.kill(&[Node::Validator(0)]);
    stage.assert_label(0..1, FORMAT);
    stage.crash(0);
    stage.until_switched(0..3).await;
    stage.assert_label(0..3, FORMAT);
    assert_eq!(copies(), 2);

    // A container that is restarted has its old image still.
    stage.install("old");
    stage.crash(0);
    stage.until_switched(0..1).await;

    // Validator 0 calls and 3 is called, and each is told why that fails.
    for (index, theirs) in [(0, PEER_FORMAT), (3, NEXT_PEER_FORMAT)] {
        let words = format!("theirs=\"{theirs}\"");
        stage
            .until(0..1, |_| stage.log(index).contains(&words))
            .await;
    }

    // The operator who missed it all follows.
    stage.install("new");
    refuses(&stage, 3, &format!("--at {epoch}"), "give --now");
    stage.upgrade(3..4, "--now");
    stage.until_upgraded(0..4).await;
    assert_eq!(copies(), 1);
    stage.install("old");
    stage.crash(0);
    stage.until_upgraded(0..1).await;
    stage.clear_away();
}

#[tokio::test]
async fn one_that_runs_the_new_program_already_counts_as_ready() {
    let stage = Stage::start("early", 4, 2_000).await;
    stage.install("new");
    stage.crash(0);
    stage
        .until(0..1, |it| it.formats.starts_with(NEXT_PEER_FORMAT))
        .await;
    stage.upgrade(1..4, "--at 100000");
    stage.until(1..4, is(UpgradeStage::Ready)).await;
    stage.assert_status_says("4 of 4 ready: ");
    stage.clear_away();
}

#[track_caller]
fn refuses(stage: &Stage, index: usize, flags: &str, words: &str) {
    let output = stage.try_upgrade(index..index + 1, flags).remove(0);
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.contains(words), "{said}");
}

#[tokio::test]
async fn an_upgrade_that_cannot_work_is_refused_or_called_off_and_the_validator_votes_on() {
    let stage = Stage::start("mistakes", 4, 2_000).await;
    stage.make_alien();
    stage.install("alien");
    refuses(
        &stage,
        0,
        "--now",
        "not in a format that this program knows",
    );
    stage.install("old");
    refuses(&stage, 0, "--now", "already");
    stage.install("new");
    refuses(&stage, 0, "--at 18446744073709551615", "90 days");

    // A copy that is damaged after its check is never run.
    let record = stage.data(0).with_file_name("validator.programs");
    stage.schedule(0..1).await;
    let plan: serde_json::Value = serde_json::from_slice(&fs::read(record).unwrap()).unwrap();
    let hash = plan["next"]["program"]["hash"].as_str().unwrap();
    let copy = format!("programs/tidemark-{}", &hash[..16]);
    fs::write(stage.data(0).join(copy), "#!/bin/sh\n").unwrap();
    stage.until(0..1, is(UpgradeStage::WentBack)).await;
    stage.until(0..4, votes_with_old).await;
    assert!(stage.log(0).contains("is damaged"));

    // The operator's shell has other settings than the validator, whose own check then fails.
    let settings = stage.mesh.network.config(Node::Validator(1));
    let data = stage.data(1).display().to_string();
    let mut table: toml::Table = fs::read_to_string(&settings).unwrap().parse().unwrap();
    table.insert("data_dir".into(), "elsewhere".into());
    fs::write(settings, table.to_string()).unwrap();
    refuses(
        &stage,
        1,
        &format!("--now --data-dir {data}"),
        "cannot switch to this program",
    );
    stage.until(1..2, is(UpgradeStage::Refused)).await;

    stage.mesh.kill(&[Node::Validator(2)]);
    refuses(&stage, 2, "--now", "is not running");

    // With no quorum left, an observer stays behind.
    stage.mesh.kill(&[Node::Validator(3)]);
    stage
        .until_new_observer_says("a validator has other formats")
        .await;
    stage.clear_away();
}
