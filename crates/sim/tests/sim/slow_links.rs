//! What clients get when every link between validators is so slow that a receipt takes half an epoch.

use tidemark_lab::workload::Workload;
use tidemark_sim::Scenario;
use tidemark_sim::scenario::{Blow, Choke, Harm};
use tidemark_types::{ValidatorId, ValidatorSet};

use crate::fleet::{EPOCH_MS, Figures, play, play_bundles};
use crate::intake::{mesh, rows};

/// Every link is 2.9 s slower, each way, so that an agreement takes 15 s.
fn slow_mesh(epochs: u64) -> Scenario {
    let everyone = ValidatorSet((1 << 25) - 1);
    let slow = Choke {
        from: everyone,
        to: everyone,
        channel: None,
        delay_ms: Some(2_900),
    };
    Scenario {
        blows: vec![Blow {
            span: 0..(1 + epochs) * EPOCH_MS,
            harm: Harm::Choke(slow),
        }],
        calm_at: (1 + epochs) * EPOCH_MS,
        ..mesh(epochs, None)
    }
}

/// In the first epoch, each client asks nine validators before it learns that all are slow. They all
/// pack the votes that come too late for the first validator's copy to reach them.
// Open bug: journal/bugs/load/slow-links-multiply-copies.md
#[test]
#[should_panic(expected = "too many copies")]
fn when_every_link_is_slow_each_submission_is_still_sent_round_about_once() {
    let (epochs, _) = play(&slow_mesh(2), 1, rows(Workload::Quarry, 2_000, &[1.0; 2]));
    for (epoch, most) in epochs.iter().zip([70.0, 35.0]) {
        let is_as_known = epoch.deliveries <= most && epoch.on_time() >= 0.999;
        assert!(is_as_known, "the bug has grown: {epoch}");
    }
    for epoch in epochs {
        assert!(epoch.deliveries <= 30.0, "too many copies: {epoch}");
    }
}

#[test]
fn on_those_links_no_vote_is_lost_to_a_first_validator_that_freezes() {
    let mut scenario = slow_mesh(1);
    scenario.calm_at += EPOCH_MS / 2;
    scenario.blows.push(Blow {
        span: EPOCH_MS + 6_000..scenario.calm_at,
        harm: Harm::Pause(ValidatorSet::of(ValidatorId(0))),
    });
    let (epochs, _) = play(&scenario, 1, rows(Workload::Quarry, 100, &[1.0]));
    assert_eq!((epochs[0].unreceipted, epochs[0].uncounted), (0, 0));
}

/// Each client asks three more of the ten validators, and none of them gets the first one's copy.
#[test]
fn and_only_one_of_the_others_packs_the_votes_that_it_leaves() {
    let mut scenario = slow_mesh(3);
    scenario.roles.truncate(10);
    scenario.blows.push(Blow {
        span: 2 * EPOCH_MS..scenario.calm_at,
        harm: Harm::Pause(ValidatorSet::of(ValidatorId(0))),
    });
    let mut rows = rows(Workload::Quarry, 400, &[1.0; 2]);
    rows.retain(|it| (EPOCH_MS..EPOCH_MS + 3_000).contains(&it.at_ms));
    rows.iter_mut().for_each(|it| it.validator = 0);
    let epoch = play(&scenario, 1, rows).0.remove(1);
    assert_eq!((epoch.unreceipted, epoch.uncounted), (0, 0), "{epoch}");
    assert!(epoch.sent > 0 && epoch.deliveries <= 10.0, "{epoch}");
}

/// The busiest of these seven takes as much as the busiest of 25 would, and outruns its lead.
fn seven_with_a_busy_lane(epochs: u64, slowness: u64) -> Vec<Figures> {
    let mut scenario = slow_mesh(epochs + 1);
    scenario.roles.truncate(7);
    scenario.blows[0].span.start = EPOCH_MS / 2;
    let mut rows = rows(Workload::Quarry, 27_000, &vec![1.0; epochs as usize]);
    rows.iter_mut().for_each(|it| it.validator %= 7);
    play_bundles(&scenario, slowness, rows)
}

#[test]
fn once_clients_know_that_the_links_are_slow_every_timely_vote_is_counted() {
    let epoch = seven_with_a_busy_lane(2, 16).remove(1);
    assert_eq!((epoch.unreceipted, epoch.uncounted), (0, 0), "{epoch}");
}

/// An outage ends so late that the batch which opens the load's epoch comes a second before its cutoff.
/// Until then every vote is refused.
// Open bug: journal/bugs/load/epoch-opens-too-late.md
#[test]
#[should_panic(expected = "votes were not counted")]
fn votes_that_come_before_a_slow_mesh_has_opened_their_epoch_are_all_counted() {
    let mut scenario = slow_mesh(4);
    scenario.roles.truncate(10);
    scenario.blows[0].span.start = 3_000;
    scenario.blows.push(Blow {
        span: EPOCH_MS - 1_000..2 * EPOCH_MS + 11_000,
        harm: Harm::Pause(ValidatorSet(0b1111 << 6)),
    });
    let mut rows = rows(Workload::Quarry, 16_000, &[1.0; 3]);
    rows.retain(|it| it.epoch == 2);
    rows.iter_mut().for_each(|it| it.validator %= 10);
    let epoch = play_bundles(&scenario, 10, rows).remove(2);
    assert!(epoch.on_time() >= 0.6, "the bug has grown: {epoch}");
    assert_eq!(epoch.uncounted, 0, "votes were not counted");
}

// Open bug: journal/bugs/load/first-slow-epoch-loses-votes.md
#[test]
#[should_panic(expected = "votes were not counted")]
fn every_timely_vote_is_counted_even_before_clients_know_that_the_links_are_slow() {
    let epoch = seven_with_a_busy_lane(1, 4).remove(0);
    assert!(epoch.on_time() >= 0.99, "the bug has grown: {epoch}");
    assert_eq!(epoch.uncounted, 0, "votes were not counted");
}
