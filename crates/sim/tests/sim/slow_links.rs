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

// KNOBS
#[test]
fn experiment() {
    let k = |n: &str, d: u64| std::env::var(n).map_or(d, |it| it.parse().unwrap());
    let e = k("E", 2);
    let mut s = slow_mesh(e + 3);
    s.workload_scale = k("WS", 1) as u32;
    s.roles.truncate(k("V", 25) as usize);
    let mut rows = rows(Workload::Quarry, k("N", 2000) as u32, &vec![1.0; e as usize]);
    rows.iter_mut().for_each(|it| { it.validator %= s.roles.len(); it.at_ms += 2 * EPOCH_MS; it.epoch += 2 });
    if k("FR", 0) > 0 { s.blows.push(Blow { span: 3 * EPOCH_MS + 6_000..s.calm_at, harm: Harm::Pause(ValidatorSet((1 << k("FR", 0)) - 1)) }); }
    play(&s, k("S", 1), rows);
}
