//! Tests of the key folder's copy of the batches that are not anchored.

use std::fs;
use std::process::Command;

use tidemark_lab::mesh::Node;
use tidemark_lab::workload::submitter_key;
use tidemark_types::ValidatorId;

use crate::rig::{PROGRAM, Rig, SEED, VALIDATORS, assert_fails_saying, until};

#[tokio::test]
async fn one_key_folder_saves_every_batch_that_its_validator_has_shown() {
    let rig = Rig::start().await;
    rig.receipt().await;
    rig.mesh.kill(&[Node::Anchor]);
    let epoch = rig.receipt().await.deadline();
    let keeper = rig.client.validator(ValidatorId(3));
    let shown = until("its batch", async || keeper.header(epoch).await.ok()?).await;
    rig.wipe_data_folders(&VALIDATORS);
    (VALIDATORS[..3].iter()).for_each(|it| rig.lose_held_batches(*it));

    rig.resume_anchor().await;
    for node in VALIDATORS {
        rig.sign_rescue(node, &["--accept-the-risk", "--give-up-before=1000000"]);
    }
    rig.rescue(&VALIDATORS);
    let anchored = rig.anchored().await;
    assert_eq!(anchored.get(epoch.0 as usize), Some(&shown.hash));
}

#[tokio::test]
async fn and_the_last_entries_so_that_no_vote_is_listed_again() {
    let rig = Rig::start_with(|it| (it.epoch_ms, it.limits.late_window) = (4000, 9)).await;
    let receipt = rig.save().await;
    let (claim, listed_in) = (*receipt.claim(), rig.listing(&receipt).await);
    rig.until_final(3, listed_in.next()).await;
    rig.wipe_data_folders(&VALIDATORS);
    (VALIDATORS[..3].iter()).for_each(|it| rig.lose_held_batches(*it));
    rig.rescue(&VALIDATORS);
    rig.launch_without_entries(&VALIDATORS);

    rig.receipt().await;
    let submitter = (rig.client).numbered_submitter(claim.submitter, submitter_key(SEED, 0));
    let again = [claim.sign(rig.client.genesis(), &submitter_key(SEED, 0))];
    let again = until("a receipt", async || {
        submitter.submit(&again).await.remove(0).ok()
    })
    .await;
    assert_eq!(again.deadline(), listed_in, "it is listed again");
}

#[tokio::test]
async fn nothing_is_signed_unless_the_signature_can_be_saved() {
    let rig = Rig::start().await;
    let node = VALIDATORS[0];
    rig.mesh.kill(&[node]);
    let file = rig.rescue_file(node);
    let mut command = Command::new(PROGRAM);
    command.args(["rescue", "sign", "--accept-the-risk"]);
    command.arg(file.with_file_name("missing/rescue.json"));
    command.arg("--config").arg(rig.mesh.network.config(node));
    assert_fails_saying(command.output().unwrap(), "nothing was signed");

    let refused = rig.sign_rescue(node, &["--accept-the-risk", "--number=7"]);
    assert_fails_saying(refused, "the next rescue is number 1");
    assert!(!fs::exists(file).unwrap());
    rig.resume(&[node]).await;
}
