//! What a validator tells submitters just after it comes back. Each test asks one validator
//! directly, because a client library would hide a wrong answer by asking another.

use std::fs;
use std::process::Command;
use std::time::Duration;

use futures_util::future::join_all;
use serde_json::json;
use tidemark_lab::workload::submitter_key;
use tidemark_types::api::{State, SubmitReply};
use tidemark_types::{Hash, ProjectId, Receipt, RefusalCode, SecretKey, Submission, SubmitterId};
use tokio::time::{sleep, timeout};

use crate::rig::{EPOCH, PROGRAM, Rig, SEED, VALIDATORS, assert_succeeds, until};
use crate::traffic::Traffic;

/// Something new from submitter 0, for the epoch in progress.
fn fresh(rig: &Rig, key: SecretKey) -> Submission {
    let submitter = rig.client.numbered_submitter(SubmitterId(0), key);
    let hash = Hash(rand::random());
    submitter.sign_another(ProjectId(0), rig.client.current_epoch(), hash)
}

/// One validator's answer, or none if it is not listening.
async fn ask(rig: &Rig, index: u8, submission: Submission) -> Option<Result<Receipt, RefusalCode>> {
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let post = http.post(format!("{}/v1/submissions", rig.server(index).url()));
    let post = post.header("content-type", "application/json");
    let post = post.body(json!({ "submissions": [submission] }).to_string());
    let reply = post.send().await.ok()?.bytes().await.ok()?;
    let reply: SubmitReply = serde_json::from_slice(&reply).unwrap();
    let answer = reply.into_answers(&[submission]).unwrap().remove(0);
    Some(answer.map_err(|problem| problem.refusal().unwrap().code))
}

/// The heartbeats that its peers sent before they died wait in its socket.
#[tokio::test]
async fn a_validator_that_wakes_into_an_outage_refuses_submissions() {
    let rig = Rig::start_with(|charter| charter.epoch_ms = 12_000).await;
    rig.receipt().await;
    rig.mesh.set_paused(VALIDATORS[0], true).unwrap();
    sleep(Duration::from_millis(800)).await;
    rig.mesh.kill(&VALIDATORS[1..3]);
    sleep(Duration::from_secs(8)).await;
    rig.mesh.set_paused(VALIDATORS[0], false).unwrap();

    sleep(EPOCH).await;
    let answer = ask(&rig, 0, fresh(&rig, submitter_key(SEED, 0)));
    let answer = timeout(Duration::from_secs(4), answer).await;
    assert!(matches!(answer, Ok(Some(Err(_)))), "{answer:?}");
}

/// The requests wait in its sockets, and are the first that it hears of the new key.
#[tokio::test]
async fn a_validator_that_slept_through_a_change_of_key_does_not_refuse_the_new_key_for_good() {
    let rig = Rig::start().await;
    rig.save().await;
    rig.mesh.set_paused(VALIDATORS[2], true).unwrap();
    let key = || submitter_key(SEED + 1, 0);
    let orders = format!("replace 0 {}\n", key().public().marked());
    fs::write(rig.folder.path().join("orders"), orders).unwrap();
    let mut command = Command::new(PROGRAM);
    command.args(["registry", "apply", "orders", "--key", "registrar.key"]);
    assert_succeeds(command.current_dir(rig.folder.path()).output().unwrap());
    rig.until_final(0, rig.client.current_epoch().plus(5)).await;

    let asks = (0..50).map(async |turn| {
        sleep(turn * EPOCH / 25).await;
        ask(&rig, 2, fresh(&rig, key())).await
    });
    let wake = async {
        sleep(EPOCH).await;
        rig.mesh.set_paused(VALIDATORS[2], false).unwrap();
    };
    let (answers, ()) = tokio::join!(join_all(asks), wake);
    assert!(!answers.contains(&Some(Err(RefusalCode::BadSignature))));
    let is_taken = async || ask(&rig, 2, fresh(&rig, key())).await?.ok();
    until("the new key to work there", is_taken).await;
}

#[tokio::test]
async fn two_validators_that_once_started_without_their_disks_go_on_when_they_get_them_back() {
    let (rig, unlucky) = (Rig::start().await, &VALIDATORS[2..]);
    let traffic = Traffic::start(&rig);
    traffic.expect_receipt(&rig).await;
    rig.mesh.kill(unlucky);
    let unmount = |&node| rig.mesh.disk(node).take_away("unmounted").unwrap();
    let disks: Vec<_> = unlucky.iter().map(unmount).collect();
    rig.wipe(unlucky);
    rig.launch(unlucky);
    for index in [2, 3] {
        let has_started = async || rig.state(index).await.filter(|&it| it == State::Recovering);
        until("it to start", has_started).await;
    }
    sleep(6 * EPOCH).await;

    rig.mesh.kill(unlucky);
    for (&node, disk) in unlucky.iter().zip(&disks) {
        rig.mesh.disk(node).restore(disk).unwrap();
    }
    rig.resume(unlucky).await;
    traffic.expect_receipt(&rig).await;
    traffic.judge(&rig).await;
}

/// The epochs are long enough for the rescue to be over well within the late window.
#[tokio::test]
async fn a_submission_that_is_sent_again_after_a_quick_rescue_is_listed_once() {
    let rig = Rig::start_with(|charter| {
        (charter.epoch_ms, charter.limits.late_window) = (3000, 9);
    })
    .await;
    let submission = fresh(&rig, submitter_key(SEED, 0));
    let send = async || {
        let answer = ask(&rig, 0, submission).await?;
        assert_ne!(answer, Err(RefusalCode::TooLate));
        answer.ok()
    };
    let first = until("a receipt", send).await;
    rig.expect_kept(&first).await;
    let listed = rig.listing(&first).await;
    rig.until_final(3, listed).await;
    rig.mesh.kill(&VALIDATORS);
    rig.wipe(&VALIDATORS[..2]);
    rig.rescue(&VALIDATORS);
    rig.launch(&VALIDATORS);

    let second = until("another receipt", send).await;
    assert!(matches!(second, Receipt::Listed { .. }), "{second:?}");
    assert_eq!(second.deadline(), listed);
}
