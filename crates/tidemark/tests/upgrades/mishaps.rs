//! What happens to a validator's settings and its copies of programs before an upgrade's epoch comes.

use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, chown};
use std::path::PathBuf;
use std::process::Command;

use tidemark_lab::mesh::Node;
use tidemark_node::FORMAT;
use tidemark_types::Hash;
use tidemark_types::api::{State, UpgradeStage};

use crate::stage::{NEXT_FORMAT, Stage};
use crate::{is, refuses, votes_with_old};

const FIRST: Node = Node::Validator(0);

/// A mesh whose first validator has the new program installed, and is to switch to it in a far epoch.
async fn scheduled(name: &str) -> Stage {
    let stage = Stage::start(name, 4, 2_000).await;
    stage.install("new");
    stage.upgrade(0..1, "--at 100000");
    stage
}

fn record(stage: &Stage) -> PathBuf {
    stage.data(0).with_file_name("validator.programs")
}

/// The hash that is on record for the `current` program or the `next/program`, and that copy's file.
fn copy(stage: &Stage, which: &str) -> (String, PathBuf) {
    let programs: serde_json::Value =
        serde_json::from_slice(&fs::read(record(stage)).unwrap()).unwrap();
    let hash = programs.pointer(&format!("/{which}/hash")).unwrap();
    let hash = hash.as_str().unwrap();
    let file = format!("programs/tidemark-{}", &hash[..16]);
    (hash.into(), stage.data(0).join(file))
}

#[track_caller]
fn assert_validator_refuses(stage: &Stage, flags: &[&str], words: &str) {
    let mut command = Command::new("timeout");
    command.arg("20").arg(stage.installed()).arg("validator");
    command.args(flags).arg("--config");
    let output = command.arg(stage.mesh.network.config(FIRST)).output();
    let output = output.unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(1), "{said}");
    assert!(said.contains(words), "{said}");
}

fn name_a_missing_certificate(stage: &Stage) {
    let settings = stage.mesh.network.config(FIRST);
    let tls = "\n[tls]\ncertificate = \"gone.pem\"\nkey = \"gone.pem\"\n";
    fs::write(&settings, fs::read_to_string(&settings).unwrap() + tls).unwrap();
}

#[tokio::test]
async fn the_check_refuses_the_settings_that_a_start_would() {
    let stage = Stage::start("check", 4, 2_000).await;
    assert_validator_refuses(&stage, &["--check", "--keep-epochs=5"], "at least 20");
    let misspelt = ["--check", "--peers=misspelt=127.0.0.1:1"];
    assert_validator_refuses(&stage, &misspelt, "no validator named misspelt");
    name_a_missing_certificate(&stage);
    assert_validator_refuses(&stage, &["--check"], "gone.pem");
    stage.clear_away();
}

#[tokio::test]
async fn settings_that_break_after_the_check_call_the_switch_off() {
    let stage = Stage::start("broken", 4, 2_000).await;
    stage.schedule(0..1).await;
    name_a_missing_certificate(&stage);
    stage.until(0..1, is(UpgradeStage::WentBack)).await;
    stage.until(0..1, votes_with_old).await;
    stage
        .until(0..1, |_| stage.log(0).contains("gone.pem"))
        .await;
    stage.clear_away();
}

#[tokio::test]
async fn a_lost_copy_of_the_next_program_is_renewed_or_the_validator_is_no_longer_ready_for_it() {
    let stage = scheduled("lost-next").await;
    let (_, next) = copy(&stage, "next/program");
    fs::remove_file(&next).unwrap();
    stage.crash(0);
    stage.until(0..1, is(UpgradeStage::Ready)).await;
    assert!(next.exists(), "it is ready without the copy");

    fs::remove_file(&next).unwrap();
    stage.install("old");
    stage.crash(0);
    stage.until(0..1, is(UpgradeStage::Refused)).await;
    stage.clear_away();
}

#[tokio::test]
async fn the_next_program_does_not_run_early_on_a_disk_that_was_copied_or_replaced() {
    let stage = scheduled("lost-current").await;
    stage.mesh.kill(&[FIRST]);
    fs::set_permissions(copy(&stage, "current").1, Permissions::from_mode(0o644)).unwrap();
    stage.crash(0);
    stage.until(0..1, votes_with_old).await;

    stage.mesh.kill(&[FIRST]);
    fs::remove_dir_all(stage.data(0)).unwrap();
    assert_validator_refuses(&stage, &[], "install that release");
    assert!(!stage.data(0).exists());
    stage.install("old");
    stage.crash(0);
    stage.until(0..1, votes_with_old).await;
    stage.clear_away();
}

#[tokio::test]
async fn an_upgrade_is_refused_if_the_plan_cannot_be_read_or_the_copy_cannot_be_run() {
    let stage = scheduled("unreadable").await;
    stage.until(0..1, is(UpgradeStage::Ready)).await;
    let (file, junk) = (record(&stage), "neither a plan nor a program");
    let text = fs::read_to_string(&file).unwrap();
    let (hash, sound) = copy(&stage, "next/program");
    fs::write(&file, junk).unwrap();
    refuses(&stage, 0, "--now", "is damaged");

    let other = Hash::of(junk.as_bytes()).to_string();
    fs::write(sound.with_file_name(format!("tidemark-{other:.16}")), junk).unwrap();
    fs::write(&file, text.replace(&hash, &other).replace("ready", "asked")).unwrap();
    stage.until(0..1, is(UpgradeStage::Refused)).await;
    assert!(fs::read_to_string(&file).unwrap().contains("noexec"));
    stage.until(0..1, votes_with_old).await;
    stage.clear_away();
}

#[tokio::test]
async fn a_validator_that_cannot_write_its_copy_stops() {
    let stage = Stage::start("unwritable", 4, 2_000).await;
    stage.mesh.kill(&[FIRST]);
    fs::write(stage.data(0).join("programs"), "").unwrap();
    assert_validator_refuses(&stage, &["--keep-program"], "programs");
    stage.clear_away();
}

#[tokio::test]
async fn a_release_that_is_withdrawn_during_its_trial_stays_out_even_after_a_restart() {
    let stage = Stage::start("withdrawn", 4, 2_000).await;
    let old = stage.make_mended();
    stage.install("mended");
    // With no quorum there is no batch, so the trial never ends by itself.
    stage.mesh.kill(&[2, 3].map(Node::Validator));
    stage.upgrade(0..1, "--now");
    stage.until(0..1, is(UpgradeStage::Trying)).await;
    stage.upgrade(0..1, "--cancel");
    for _ in 0..2 {
        stage
            .until(0..1, |it| it.version == old && it.upgrade.is_none())
            .await;
        stage.crash(0);
    }
    stage.clear_away();
}

#[tokio::test]
async fn root_runs_no_file_of_the_validators_user() {
    let stage = scheduled("root").await;
    stage.mesh.kill(&[FIRST]);
    let (script, file) = ("#!/bin/sh\nexit 77\n", record(&stage));
    let text = fs::read_to_string(&file).unwrap();
    let hash = Hash::of(script.as_bytes()).to_string();
    fs::write(&file, text.replace(&copy(&stage, "current").0, &hash)).unwrap();
    let (_, planted) = copy(&stage, "current");
    fs::write(&planted, script).unwrap();
    fs::set_permissions(&planted, Permissions::from_mode(0o755)).unwrap();

    // First the key stays root's, as where it is only readable by the user's group.
    for theirs in [planted, file.with_extension("key")] {
        if chown(theirs, Some(61_000), None).is_err() {
            eprintln!("SKIPPED: only root can give a file away");
            break;
        }
        assert_validator_refuses(&stage, &[], "not as root");
    }
    stage.clear_away();
}

#[tokio::test]
async fn a_validator_without_a_seat_upgrades_only_if_those_who_vote_do() {
    let stage = Stage::start("benched", 4, 2_000).await;
    stage.mesh.kill(&[FIRST]);
    let settings = stage.mesh.network.config(FIRST);
    let mut table: toml::Table = fs::read_to_string(&settings).unwrap().parse().unwrap();
    table.insert("newcomer".into(), true.into());
    fs::write(&settings, table.to_string()).unwrap();
    let (share, aside) = (
        settings.with_file_name("coin.share"),
        stage.installed().with_file_name("aside"),
    );
    fs::rename(&share, &aside).unwrap();
    stage.crash(0);
    stage.until(0..1, |it| it.state == State::Benched).await;

    stage.schedule(0..1).await;
    stage.until(0..1, is(UpgradeStage::WentBack)).await;
    stage.assert_label(0..1, FORMAT);

    stage.schedule(0..4).await;
    stage.until_switched(1..4).await;
    stage
        .until(0..1, |it| {
            it.upgrade.is_none() && it.formats.ends_with(NEXT_FORMAT)
        })
        .await;
    fs::rename(aside, share).unwrap();
    stage.until_upgraded(0..4).await;
    stage.clear_away();
}
