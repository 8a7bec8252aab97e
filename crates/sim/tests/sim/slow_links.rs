//! What clients get when every link between validators is so slow that a receipt takes half an epoch.

use tidemark_lab::workload::Workload;
use tidemark_sim::Scenario;
use tidemark_sim::scenario::{Blow, Choke, Harm};
use tidemark_types::{ValidatorId, ValidatorSet};

use crate::fleet::{EPOCH_MS, play};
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
    for (epoch, most) in epochs.iter().zip([60.0, 30.0]) {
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
