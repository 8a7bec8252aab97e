//! Tests of `tidemark rescue`, after more than f validators have lost their disks at once.

use tidemark_client::Suspects;
use tidemark_lab::workload::submitter_key;
use tidemark_protocol::{Record, RestartState};
use tidemark_store::Wal;
use tidemark_types::api::State;
use tidemark_types::{Receipt, ValidatorId, ValidatorSet, decode, encode};
use tokio::time::sleep;

use crate::rig::{EPOCH, Rig, SEED, VALIDATORS, assert_fails_saying, assert_succeeds, until};

#[tokio::test]
async fn losing_more_than_f_disks_stops_the_mesh_until_a_rescue_extends_the_anchor_log() {
    let rig = Rig::start().await;
    let receipt = rig.save().await;
    let (lost, intact) = VALIDATORS.split_at(2);
    rig.mesh.kill(lost);
    for &node in lost {
        rig.mesh.disk(node).wipe().unwrap();
        rig.mesh.launch(node).unwrap();
    }
    sleep(4 * EPOCH).await;
    let before = rig.anchored().await;
    sleep(12 * EPOCH).await;
    assert_eq!(rig.anchored().await, before);
    assert_eq!(
        rig.server(0).status().await.unwrap().state,
        State::Recovering
    );
    assert_fails_saying(rig.rescue(lost[0], &["--accept-the-risk"]), "in use");

    rig.mesh.kill(lost);
    assert_fails_saying(rig.rescue(lost[0], &[]), "--accept-the-risk");
    for &node in lost {
        let intact = [rig.server(2), rig.server(3)];
        let sources = ["--from", intact[0].url(), "--from", intact[1].url()];
        assert_succeeds(rig.rescue(node, &[&sources[..], &["--accept-the-risk"]].concat()));
    }
    rig.mesh.kill(intact);
    for &node in intact {
        assert_succeeds(rig.rescue(node, &["--accept-the-risk"]));
    }

    rig.resume(&VALIDATORS).await;
    rig.save().await;
    assert!(rig.anchored().await.starts_with(&before));
    rig.mesh.kill(intact);
    rig.expect_kept(&receipt).await;
}

#[tokio::test]
async fn with_every_disk_lost_a_rescue_gives_up_old_entries_only_when_told_to() {
    let rig = Rig::start().await;
    rig.save().await;
    rig.mesh.kill(&VALIDATORS);
    let before = rig.anchored().await;
    for node in VALIDATORS {
        rig.mesh.disk(node).wipe().unwrap();
        assert_fails_saying(
            rig.rescue(node, &["--accept-the-risk"]),
            "--without-entries",
        );
        assert_succeeds(rig.rescue(node, &["--accept-the-risk", "--without-entries"]));
    }
    rig.resume(&VALIDATORS).await;
    rig.save().await;
    assert!(rig.anchored().await.starts_with(&before));
}

#[tokio::test]
async fn a_rescue_that_leaves_only_some_with_the_last_entries_does_not_split_the_mesh() {
    // Long enough for a submission from before the rescue to be sent again after it.
    let rig = Rig::start_with(|charter| {
        (
            charter.limits.window,
            charter.limits.late_window,
            charter.epoch_ms,
        ) = (8, 9, 1500);
    })
    .await;
    let claim = *rig.save().await.claim();
    rig.mesh.kill(&VALIDATORS);
    for &node in &VALIDATORS[..2] {
        rig.mesh.disk(node).wipe().unwrap();
    }
    // The second round finds whatever the first has anchored.
    for node in [VALIDATORS, VALIDATORS].concat() {
        assert_succeeds(rig.rescue(node, &["--accept-the-risk", "--without-entries"]));
    }
    rig.resume(&VALIDATORS).await;

    // A rescued validator packs nothing until the late window has passed, but a liar may.
    rig.mesh.kill(&VALIDATORS[..1]);
    end_silence(&rig, 0);
    rig.resume(&VALIDATORS[..1]).await;

    // Validator 0 cannot know that this is listed already, and packs it. Two of its peers do know.
    let again = [claim.sign(rig.client.genesis(), &submitter_key(SEED, 0))];
    let (first, suspects) = (ValidatorSet::of(ValidatorId(0)), Suspects::default());
    let packed = async || {
        let receipt = rig
            .client
            .submit(&again, first, &suspects)
            .await
            .pop()?
            .ok()?;
        matches!(receipt, Receipt::Acked { .. }).then_some(receipt.deadline())
    };
    let epoch = until("it to be packed again", packed).await;
    until("its epoch to be anchored", async || {
        rig.client.anchor().header(epoch).await.ok()?
    })
    .await;
    rig.save().await;
}

/// Makes a stopped validator forget that its lane must stay empty after a rescue.
fn end_silence(rig: &Rig, index: u8) {
    let folder = rig.data(index);
    let (mut wal, groups) = Wal::open(&folder, u64::MAX).unwrap();
    let mut records = groups
        .iter()
        .flat_map(|group| decode::<Vec<Record>>(group).unwrap());
    let last = records.rfind(|record| matches!(record, Record::RestartState(_)));
    let Some(Record::RestartState(restart_state)) = last else {
        panic!("it has never run")
    };
    let talkative = Record::RestartState(RestartState {
        silent: 0,
        ..restart_state
    });
    wal.append(&encode(&vec![talkative]), 0, 0).unwrap();
}
