//! Tests of what a rescue must keep, and of how soon the mesh must serve again after one.

use std::ops::Range;

use tidemark_sim::scenario::{Aftermath, Blow, Harm};
use tidemark_sim::{EPOCH_MS, Scenario, all_cores, sweep};
use tidemark_types::{ValidatorId, ValidatorSet};

/// Each of these scenarios must come to its one rescue, and break no rule.
#[track_caller]
fn all_pass(scenarios: impl IntoIterator<Item = Scenario>) {
    let all = Vec::from_iter(scenarios);
    let runs = 0..all.len() as u64;
    let sweep = sweep(runs, all_cores(), usize::MAX, |run| {
        all[run as usize].clone()
    });
    assert!(sweep.failures.is_empty(), "\n{sweep}");
    assert_eq!(sweep.rescues.all, all.len(), "\n{sweep}");
}

/// Four honest validators, and a storm that lasts as long as its blows.
fn dealt(seed: u64, blows: Vec<(Range<u64>, Harm)>) -> Scenario {
    let blows = Vec::from_iter(blows.into_iter().map(|(span, harm)| Blow { span, harm }));
    let ends = blows.iter().map(|blow| blow.span.end);
    let calm_at = ends.max().unwrap_or(0) + 1;
    Scenario {
        blows,
        ..Scenario::quiet(4, seed, calm_at)
    }
}

/// Only validator 0 keeps its disk, and everyone signs.
const RESCUE: Harm = Harm::Rescue {
    lost: ValidatorSet(0b1110),
    absent: ValidatorSet::EMPTY,
};

/// Validator 0 is down from epoch 12 until the rescue in epoch 24, and so many of its old batches
/// rot meanwhile.
fn behind_at_a_rescue(seed: u64, rotten: u64) -> Scenario {
    let survivor = ValidatorId(0);
    let (down, lost, rescued) = (12 * EPOCH_MS, 24 * EPOCH_MS, 29 * EPOCH_MS);
    let crash = Harm::Crash(ValidatorSet::of(survivor), Aftermath::Intact);
    let mut blows = vec![(down..rescued, crash), (lost..rescued, RESCUE)];
    blows.extend((0..rotten).map(|_| (down + 1..down + 1, Harm::Rot(survivor))));
    dealt(seed, blows)
}

fn without_entries(scenario: Scenario) -> Scenario {
    Scenario {
        without_entries: ValidatorSet(0b1111),
        ..scenario
    }
}

#[test]
fn new_disks_get_all_the_batches_of_the_only_disk_that_survived() {
    all_pass((0..8).map(|seed| behind_at_a_rescue(seed, 0)));
    all_pass((0..8).map(|seed| without_entries(behind_at_a_rescue(seed, 0))));
}

#[test]
fn one_rotten_batch_on_that_disk_does_not_hide_the_batches_after_it() {
    all_pass((0..8).map(|seed| behind_at_a_rescue(seed, 1)));
}

#[test]
fn nobody_gives_up_entries_that_a_running_validator_has() {
    all_pass((0..8).map(|seed| without_entries(behind_at_a_rescue(seed, 1))));
}

/// Only the clients still have these votes, and a run does not end until each is listed.
#[test]
fn receipts_whose_parcels_no_disk_kept_are_redeemed() {
    let all_lost = Harm::Rescue {
        lost: ValidatorSet(0b1111),
        absent: ValidatorSet::EMPTY,
    };
    let span = 3 * EPOCH_MS - 500..9 * EPOCH_MS;
    all_pass(
        (0..8).map(|seed| without_entries(dealt(seed, vec![(span.clone(), all_lost.clone())]))),
    );
}
