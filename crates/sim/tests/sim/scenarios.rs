//! Hand-written scenarios, each of which tests one fault.

use std::ops::Range;

use tidemark_protocol::Mark;
use tidemark_sim::liar::Attack;
use tidemark_sim::scenario::{Aftermath, Blow, Choke, Harm, Role, Trigger, Weather};
use tidemark_sim::{EPOCH_MS, RunOutcome, Scenario, Situation, all_cores, sweep};
use tidemark_types::{ValidatorId, ValidatorSet};

const ALL_FOUR: ValidatorSet = ValidatorSet(0b1111);

fn passes(scenario: &Scenario) -> RunOutcome {
    let outcome = scenario.run();
    assert_eq!(outcome.failures, [], "{scenario:?}");
    outcome
}

/// Four honest validators, and a storm that lasts as long as its blows.
fn dealt(blows: impl IntoIterator<Item = (Range<u64>, Harm)>) -> Scenario {
    let blows: Vec<_> = blows
        .into_iter()
        .map(|(span, harm)| Blow { span, harm })
        .collect();
    let calm_at = blows.iter().map(|blow| blow.span.end).max().unwrap_or(0);
    Scenario {
        blows,
        ..Scenario::quiet(4, 0, calm_at)
    }
}

#[test]
fn a_sound_mesh_never_needs_the_coin_a_gap_or_a_peers_batch() {
    let outcome = passes(&Scenario::quiet(7, 0, 5 * EPOCH_MS));
    assert!(outcome.receipts > 30);
    for mark in [
        Mark::RealCoin,
        Mark::Gap,
        Mark::CaughtUp,
        Mark::SealedAlone,
        Mark::Barred,
    ] {
        assert_eq!(outcome.marks.get(&mark), None, "{mark:?}");
    }
}

#[test]
fn the_whole_mesh_may_lose_power_at_any_moment_of_an_agreement() {
    let power_cut = |at| dealt([(at..at + 50, Harm::Crash(ALL_FOUR, Aftermath::Intact))]);
    let sweep = sweep(EPOCH_MS..EPOCH_MS + 250, all_cores(), 1, power_cut);
    assert!(sweep.failures.is_empty(), "\n{sweep}");
}

#[test]
fn after_a_day_without_power_every_epoch_is_anchored_within_two() {
    let day_ms = 24 * 60 * 60 * 1000;
    let mut scenario = dealt([(
        9_000..9_000 + day_ms,
        Harm::Crash(ALL_FOUR, Aftermath::Intact),
    )]);
    scenario.traffic.errands = 1;
    assert!(passes(&scenario).batches as u64 > day_ms / EPOCH_MS);
}

#[test]
fn without_a_quorum_clients_are_refused_within_two_seconds() {
    let mut scenario = dealt([(9_000..20_000, Harm::Partition(ValidatorSet(0b0011)))]);
    scenario.traffic.errands = 60;
    let longest_wait_ms = passes(&scenario).longest_wait_ms;
    assert!(
        (500..=2_000).contains(&longest_wait_ms),
        "{longest_wait_ms} ms"
    );
}

#[test]
fn every_disk_may_be_replaced_in_turn() {
    let wipe = |id: ValidatorId| {
        let at = (1 + 6 * u64::from(id.0)) * EPOCH_MS + 30;
        (
            at..at + 100,
            Harm::Crash(ValidatorSet::of(id), Aftermath::Wiped),
        )
    };
    assert_eq!(
        passes(&dealt(ALL_FOUR.iter().map(wipe))).marks[&Mark::Forgot],
        4
    );
}

#[test]
fn a_new_disk_votes_within_five_epochs_after_a_long_history_whatever_a_liar_serves() {
    let lies = [Attack::FalseHistory, Attack::Pad, Attack::Silent];
    for (seed, lie) in (0..9).zip(lies.into_iter().cycle()) {
        let at = 40 * EPOCH_MS + seed / 3 * EPOCH_MS / 3;
        let harm = Harm::Crash(ValidatorSet(1), Aftermath::Wiped);
        let blows = vec![Blow {
            span: at..at + 100,
            harm,
        }];
        let mut scenario = Scenario {
            blows,
            ..Scenario::quiet(7, seed, at + 100)
        };
        (scenario.roles[6], scenario.traffic.errands) = (Role::Liar(vec![lie]), 1);
        let RunOutcome {
            marks,
            longest_start_ms,
            ..
        } = passes(&scenario);
        assert!(
            marks.contains_key(&Mark::Skipped),
            "seed {seed} fetched all the history first"
        );
        println!("{lie:?}, wiped at {at} ms: it voted after {longest_start_ms} ms");
        assert!(
            longest_start_ms < 5 * EPOCH_MS,
            "seed {seed} took {longest_start_ms} ms"
        );
    }
}

#[test]
fn a_validator_notices_a_disk_rolled_back_in_mid_agreement() {
    let ambush = Harm::Ambush(ValidatorId(0), Trigger::Votes, Aftermath::RolledBack);
    let sweep = sweep(0..100, all_cores(), 1, |seed| Scenario {
        seed,
        ..dealt([(EPOCH_MS + seed..2 * EPOCH_MS, ambush.clone())])
    });
    assert!(
        sweep.failures.is_empty() && sweep.marks[&Mark::Forgot] > 50,
        "\n{sweep}"
    );
}

#[test]
fn one_who_loses_a_batch_that_nobody_else_has_sits_out_the_epoch_that_it_opened() {
    let others = ValidatorSet(0b1110);
    let apart = Harm::Choke(Choke {
        from: others,
        to: others,
        channel: None,
        delay_ms: None,
    });
    let ambush = Harm::Ambush(ValidatorId(0), Trigger::Batch, Aftermath::Wiped);
    let storm = |at| {
        dealt([
            (at..2 * EPOCH_MS, apart.clone()),
            (0..2 * EPOCH_MS, ambush.clone()),
        ])
    };
    let sweep = sweep(EPOCH_MS..EPOCH_MS + 200, all_cores(), 1, storm);
    assert!(
        sweep.failures.is_empty() && sweep.marks.contains_key(&Mark::Forgot),
        "\n{sweep}"
    );
}

#[test]
fn agreements_that_outlast_an_epoch_leave_no_backlog() {
    let weather = Weather {
        link_ms: 3_500,
        ..Weather::default()
    };
    let outcome = passes(&Scenario {
        weather,
        ..Scenario::quiet(4, 0, 50 * EPOCH_MS)
    });
    let pace = &outcome.pace;
    assert!(
        pace.median_lag_ms() > EPOCH_MS && pace.worst_lag_ms() < 2 * EPOCH_MS,
        "{pace}"
    );
    assert_eq!(outcome.marks.get(&Mark::Gap), None);
}

#[test]
fn no_single_attack_by_f_liars_holds_a_batch_up_for_longer_than_the_targets_allow() {
    for (seed, attack) in (0..).zip(Attack::ALL) {
        let mut scenario = Scenario::quiet(7, seed, 3 * EPOCH_MS);
        scenario.roles[..2].fill(Role::Liar(vec![*attack]));
        let pace = passes(&scenario).pace;
        assert!(
            pace.median_lag_ms() <= 1_250 && pace.worst_lag_ms() <= 3_000,
            "{attack:?}: {pace}"
        );
    }
}

#[test]
fn one_submitter_cannot_fill_the_lanes_under_any_limits() {
    let sweep = sweep(0..320, all_cores(), 1, |seed| {
        let mut scenario = Scenario {
            limits: seed / 2 % 16,
            ..Scenario::quiet(4, seed, 2 * EPOCH_MS)
        };
        scenario.roles[3] = Role::Liar(vec![[Attack::Bait, Attack::BorrowAll][seed as usize % 2]]);
        scenario
    });
    assert!(sweep.failures.is_empty(), "\n{sweep}");
    let greedy = sweep.situations.get(&Situation::LiarWantedMoreRoom);
    assert!(greedy > Some(&160), "\n{sweep}");
}

#[test]
fn a_mesh_that_lost_most_of_its_disks_in_mid_agreement_goes_on_after_a_rescue() {
    let rescue = |at| {
        dealt([(
            at..at + 5 * EPOCH_MS,
            Harm::Rescue {
                lost: ValidatorSet(0b0111),
                absent: ValidatorSet::EMPTY,
            },
        )])
    };
    let sweep = sweep(0..50, all_cores(), 1, |seed| {
        rescue(2 * EPOCH_MS + 5 * seed)
    });
    assert!(sweep.failures.is_empty(), "\n{sweep}");
}

#[test]
fn a_liar_that_flatters_and_then_deserts_cannot_strand_an_agreement() {
    let weather = Weather {
        stragglers: 50,
        straggle_ms: 1_400,
        ..Weather::default()
    };
    let sweep = sweep(0..400, all_cores(), 1, |seed| {
        let mut scenario = Scenario {
            weather,
            ..Scenario::quiet(4, seed, 12 * EPOCH_MS)
        };
        scenario.roles[3] = Role::Liar(vec![Attack::Parrot]);
        scenario.traffic.errands = 1;
        scenario
    });
    assert!(sweep.failures.is_empty(), "\n{sweep}");
}

#[test]
fn a_lane_that_forks_is_barred() {
    let mut scenario = Scenario::quiet(4, 0, 4 * EPOCH_MS);
    scenario.roles[1] = Role::Liar(vec![Attack::ForkLane]);
    assert!(passes(&scenario).marks.contains_key(&Mark::Barred));
}

/// Under these limits a lane carries one submission in each beat, and has four beats in an epoch.
#[test]
fn one_submitter_cannot_keep_the_others_waiting_behind_it_for_an_epoch() {
    for seed in 0..20 {
        let mut scenario = Scenario {
            limits: 13,
            ..Scenario::quiet(4, seed, 2 * EPOCH_MS)
        };
        scenario.roles[3] = Role::Liar(vec![Attack::BorrowAll]);
        scenario.traffic.errands = 1;
        let longest_wait_ms = passes(&scenario).longest_wait_ms;
        assert!(
            longest_wait_ms < EPOCH_MS,
            "seed {seed}: {longest_wait_ms} ms"
        );
    }
}
