//! The lag on slow disks, counted in syncs.

use tidemark_protocol::Mark;
use tidemark_sim::scenario::{Aftermath, Blow, Harm, Scale};
use tidemark_sim::{EPOCH_MS, Scenario};
use tidemark_types::ValidatorSet;

/// The worst lag of four validators under a steady load, in syncs. The disks turn slow at the first
/// cutoff, which is left out.
fn syncs_in_a_row(sync_ms: u64) -> f64 {
    let outcome = Scenario {
        scale: Scale::Full { epochs: 7 },
        sync_ms: Some(sync_ms),
        ..Scenario::quiet(4, 0, 0)
    }
    .run();
    println!("{}, lags {:?}", outcome.pace, outcome.pace.lags_ms);
    assert_eq!(outcome.failures, []);
    *outcome.pace.lags_ms[1..].iter().max().unwrap() as f64 / sync_ms as f64
}

#[test]
fn a_batch_waits_for_little_more_than_the_six_syncs_that_safety_needs() {
    assert!((6.0..7.5).contains(&syncs_in_a_row(1000)));
}

#[test]
fn a_batch_comes_within_two_epochs_although_a_sync_takes_a_sixth_of_one() {
    assert!(syncs_in_a_row(2000) < 10.0);
}

#[test]
fn slow_disks_do_not_pass_for_a_missing_quorum() {
    for sync_ms in [500, 1000, 2000] {
        let outcome = Scenario {
            scale: Scale::Full { epochs: 4 },
            sync_ms: Some(sync_ms),
            ..Scenario::quiet(4, 0, 0)
        }
        .run();
        assert_eq!(outcome.pace.refused, 0, "with syncs of {sync_ms} ms");
    }
}

/// After an outage, gaps are signed in the very step in which the batch before them becomes final. A slow
/// disk splits that step in two, and the world checks that the signatures go with the second part.
#[test]
fn a_slow_disk_holds_each_batch_before_it_lets_out_the_next_signature() {
    let outage = Blow {
        span: EPOCH_MS..9 * EPOCH_MS,
        harm: Harm::Crash(ValidatorSet(0b1111), Aftermath::Intact),
    };
    let outcome = Scenario {
        sync_ms: Some(60),
        blows: vec![outage],
        ..Scenario::quiet(4, 0, 9 * EPOCH_MS + 1)
    }
    .run();
    assert_eq!(outcome.failures, []);
    assert!(outcome.marks.contains_key(&Mark::Gap));
}
