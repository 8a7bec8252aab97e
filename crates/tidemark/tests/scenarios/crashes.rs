//! Processes killed or paused, with their disks intact.

use std::time::{Duration, Instant};

use tidemark_client::Verdict;
use tidemark_lab::workload::{DEFAULT_SEED, submitter_key};
use tidemark_types::{Epoch, ProjectId};

use crate::harness::{Scenario, clear_away};

const ALL: [u8; 7] = [0, 1, 2, 3, 4, 5, 6];

#[test]
fn a_validator_killed_in_mid_epoch_and_on_both_sides_of_a_cutoff_rejoins() {
    let run = Scenario::scripted("one-killed", 12).run(&[]);
    run.assert_all_but_a_thousandth_receipted();
    run.assert_whole_history_at(&ALL);
}

#[test]
fn the_whole_mesh_killed_at_once_comes_back_and_honours_every_receipt() {
    let run = Scenario::scripted("all-killed", 10).run(&[]);
    run.assert_resumed_within_two_epochs();
    run.assert_whole_history_at(&ALL);
}

#[test]
fn receipts_for_bundles_are_honoured_too_after_the_whole_mesh_is_killed() {
    let mut scenario = Scenario::scripted("all-killed", 10);
    scenario.spec.name.push_str("-bundled");
    let run = scenario.run_bundled(&[]);
    run.assert_resumed_within_two_epochs();
    run.assert_whole_history_at(&ALL);
}

#[test]
fn paused_validators_catch_up_when_woken() {
    let run = Scenario::scripted("paused", 11).run(&[]);
    run.assert_resumed_within_two_epochs();
    run.assert_whole_history_at(&ALL);
}

#[test]
fn the_mesh_goes_on_without_the_anchor_log_and_anchors_in_order_when_it_returns() {
    let run = Scenario::scripted("anchor-killed", 8).run(&[]);
    run.assert_all_but_a_thousandth_receipted();
    assert_eq!(run.gaps(), 0);
}

/// To a mesh whose genesis is a day old, a first start is a return from a day's outage.
#[tokio::test]
async fn a_day_long_outage_is_anchored_as_gaps_and_receipts_flow_within_two_epochs() {
    let (mut scenario, day) = (Scenario::calm("day-long-outage", 1), Epoch(7_200));
    scenario.spec.epoch_ms = 12_000;
    let returned = Instant::now();
    let mesh = scenario.start(day.next()).await;
    let client = mesh.client().unwrap();
    let submitter = client
        .submitter(submitter_key(DEFAULT_SEED, 0))
        .await
        .unwrap();

    let submission = submitter.sign_another(
        ProjectId(0),
        client.current_epoch(),
        client.genesis().hash(),
    );
    let receipt = submitter.submit(&[submission]).await.remove(0).unwrap();
    let (mut batches, mut gaps) = (client.follow(Epoch(0)), 0);
    for _ in 0..day.0 {
        gaps += u64::from(batches.next().await.unwrap().batch.header.is_gap());
    }
    assert!(client.anchor().anchor_status().await.unwrap().next >= day);
    assert!(
        returned.elapsed() < Duration::from_secs(24),
        "it took {:?}",
        returned.elapsed()
    );
    assert_eq!(gaps, day.0 - u64::from(client.genesis().limits().window));

    client.follow(receipt.deadline()).next().await.unwrap();
    assert!(matches!(
        client.check_promise(&receipt).await,
        Ok(Verdict::Kept { anchored: true, .. })
    ));
    clear_away(mesh);
}
