//! What outages and liars do to results. The audit holds each hash to all the votes that were sent.

use std::ops::Range;

use tidemark_protocol::Mark;
use tidemark_sim::liar::Attack::{self, *};
use tidemark_sim::scenario::{Aftermath, Blow, Harm, Role};
use tidemark_sim::{EPOCH_MS, Scenario, Sweep, all_cores, sweep};
use tidemark_types::ValidatorSet;

const VOTERS: u32 = 90;

/// Close elections among `size` validators, of which the last f make these attacks, if there are any.
fn elections(size: usize, seed: u64, attacks: &[Attack], blows: Vec<Blow>) -> Scenario {
    let calm_at = blows.iter().map(|it| it.span.end).max();
    let mut scenario = Scenario::quiet(size, seed, calm_at.unwrap_or(EPOCH_MS));
    (scenario.voters, scenario.blows) = (VOTERS, blows);
    if !attacks.is_empty() {
        scenario.roles[size - (size - 1) / 3..].fill(Role::Liar(attacks.into()));
    }
    scenario
}

/// These validators crash, freeze or are cut off, by the seed.
fn away(seed: u64, who: ValidatorSet, span: Range<u64>) -> Vec<Blow> {
    let harm = match seed % 3 {
        0 => Harm::Crash(who, Aftermath::Intact),
        1 => Harm::Pause(who),
        _ => Harm::Partition(who),
    };
    vec![Blow { span, harm }]
}

fn passes(seeds: Range<u64>, scenario: impl Fn(u64) -> Scenario + Sync) -> Sweep {
    let sweep = sweep(seeds, all_cores(), 5, scenario);
    println!("{sweep}");
    assert!(sweep.failures.is_empty());
    assert!(sweep.results.results_due > 0);
    sweep
}

#[test]
fn an_outage_at_any_moment_of_an_epoch_gives_the_right_hash_or_none() {
    let sweep = passes(0..108, |seed| {
        let from = EPOCH_MS + seed / 9 * EPOCH_MS / 12;
        let length = [1_000, 2_500, EPOCH_MS][seed as usize / 3 % 3];
        let blows = away(seed, ValidatorSet(0b0011), from..from + length);
        elections(4, seed, &[], blows)
    });
    assert_eq!(sweep.results.results_wrong, 0);
    assert!(sweep.results.results_withheld > 0);
}

#[test]
fn liars_that_withhold_acks_and_feign_calm_choose_no_result_while_a_validator_is_away() {
    let sweep = passes(0..36, |seed| {
        let from = EPOCH_MS + seed / 3 * EPOCH_MS / 12;
        let blows = away(seed, ValidatorSet(1), from..from + 2 * EPOCH_MS);
        elections([4, 7][seed as usize % 2], seed, &[NoAcks, FeignCalm], blows)
    });
    assert_eq!(sweep.results.results_wrong, 0);
    assert!(sweep.marks.contains_key(&Mark::EpochTroubled));
}

#[test]
fn no_attack_by_f_liars_takes_a_result_away() {
    let sweep = passes(0..Attack::ALL.len() as u64, |seed| {
        elections(
            7,
            seed,
            &[Attack::ALL[seed as usize], FeignTrouble],
            Vec::new(),
        )
    });
    assert_eq!(sweep.results.results_withheld, 0);
    assert!(sweep.backdated.is_empty());
}

#[test]
fn nor_do_f_validators_that_are_away_from_any_moment_on() {
    let sweep = passes(0..36, |seed| {
        let from = EPOCH_MS + seed / 3 * EPOCH_MS / 12;
        elections(
            7,
            seed,
            &[],
            away(seed, ValidatorSet(0b11), from..from + EPOCH_MS),
        )
    });
    assert_eq!(sweep.results.results_withheld, 0);
}

/// Two of four validators are away for six epochs, and the last backdates votes.
fn long_outage(seed: u64) -> Scenario {
    let from = 2 * EPOCH_MS + seed * 331 % EPOCH_MS;
    let blows = away(seed, ValidatorSet(0b0011), from..from + 6 * EPOCH_MS);
    Scenario {
        voters: 0,
        ..elections(4, seed, &[Backdate, FeignCalm], blows)
    }
}

#[test]
fn a_liar_that_backdates_votes_decides_no_epoch_of_an_outage() {
    let sweep = sweep(0..40, all_cores(), 1, long_outage);
    assert!(sweep.failures.is_empty(), "\n{sweep}");
    assert!(sweep.marks.contains_key(&Mark::EpochTroubled));
}

/// How late the liars' votes were that won results. With one honest validator away, no epoch can end until
/// the liars let it.
fn winners_of(attack: Attack) -> Vec<u64> {
    let sweep = passes(0..12, |seed| {
        let blows = away(seed, ValidatorSet(1), EPOCH_MS..4 * EPOCH_MS);
        elections(7, seed, &[attack, FeignCalm], blows)
    });
    sweep.backdated.into_keys().collect()
}

#[test]
fn a_vote_wins_nothing_for_which_liars_hold_their_lanes_open_for_five_seconds() {
    assert!(!winners_of(Overtime).contains(&5_000));
}

#[test]
#[should_panic(expected = "liars' overdue votes won")]
fn nor_does_one_for_which_they_hold_them_open_for_less() {
    assert!(winners_of(Overtime).is_empty(), "liars' overdue votes won");
}

#[test]
#[should_panic(expected = "liars' overdue votes won")]
fn nor_one_that_only_their_delayed_digests_list() {
    let winners = winners_of(CoveredOvertime);
    assert!(!winners.contains(&5_000), "liars' overdue votes won");
}

/// Every machine fails just before epoch 1, for which some votes came early. Those that lose their
/// disks fetch these votes, and must not conclude that they attended the epoch.
#[test]
fn a_rescue_gives_no_result_to_an_epoch_that_began_after_the_disaster() {
    let sweep = sweep(0..20, all_cores(), 1, |seed| {
        let (lost, absent) = (ValidatorSet(0b1110), ValidatorSet::EMPTY);
        let (span, harm) = (EPOCH_MS - 5..6 * EPOCH_MS, Harm::Rescue { lost, absent });
        let mut scenario = Scenario::quiet(4, seed, span.end + 1);
        (scenario.traffic.errands, scenario.traffic.untimely) = (20, 50);
        scenario.blows = vec![Blow { span, harm }];
        scenario
    });
    assert!(sweep.failures.is_empty(), "\n{sweep}");
    assert_eq!(sweep.rescues.all, 20);
}

/// The last release must be able to take over at any moment, and knows no troubled header.
#[test]
fn validators_whose_upgrade_can_be_taken_back_void_the_epochs_of_an_outage() {
    let sweep = passes(0..12, |seed| {
        let from = EPOCH_MS + seed * EPOCH_MS / 24;
        let blows = away(seed, ValidatorSet(0b0011), from..from + EPOCH_MS);
        let mut scenario = elections(4, seed, &[], blows);
        scenario.tuning.is_on_trial = true;
        scenario
    });
    assert_eq!(sweep.results.results_wrong, 0);
    assert!(sweep.results.results_withheld > 0);
}
