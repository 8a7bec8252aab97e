//! Regression tests for the attacks that once stopped the mesh or slowed it, mostly with 8 liars
//! among 25 validators.

use tidemark_lab::workload::Workload;
use tidemark_protocol::Mark;
use tidemark_sim::liar::{Attack, AttackPlan, Tactics};
use tidemark_sim::scenario::{Aftermath, Blow, Harm, Role, Scale};
use tidemark_sim::{EPOCH_MS, RunOutcome, Scenario, all_cores, sweep};
use tidemark_types::{ValidatorId, ValidatorSet};

const FULL_EPOCH_MS: u64 = Scale::Full { epochs: 1 }.epoch_ms();

/// The targets are set for runs of this many epochs or more.
const LONG_RUN: u64 = 25;

fn planned(name: &str, epochs: u64) -> Scenario {
    let tactics = &Tactics::named()[name];
    Scenario::full_scale(
        0,
        epochs,
        tactics.liars,
        &AttackPlan::Fixed(tactics.clone()),
    )
}

/// The load begins with the second of four epochs, and no client asks a liar.
fn at_the_rated_load(name: &str) -> Scenario {
    Scenario {
        workload: Some(Workload::Quarry),
        ..planned(name, 4)
    }
}

fn struck(scenario: Scenario, blows: Vec<Blow>) -> Scenario {
    let calm_at = blows.iter().map(|blow| blow.span.end).max().unwrap_or(0);
    Scenario {
        blows,
        calm_at,
        ..scenario
    }
}

fn breaks_no_rule(scenario: &Scenario) -> RunOutcome {
    let outcome = scenario.run();
    println!("{}, lags {:?}", outcome.pace, outcome.pace.lags_ms);
    assert_eq!(outcome.failures, []);
    outcome
}

fn keeps_pace(scenario: &Scenario) -> RunOutcome {
    let outcome = breaks_no_rule(scenario);
    assert_eq!(outcome.pace.misses(), [""; 0]);
    outcome
}

/// For how long after the second cutoff a validator is cut off.
const BLIP_MS: u64 = 950;

/// A validator misses the end of an agreement, and the liars then sign nothing, so no later batch
/// can be final until it has caught up.
fn after_a_blip(tactics: &Tactics) -> RunOutcome {
    let cutoff = 2 * FULL_EPOCH_MS;
    let harm = Harm::Partition(ValidatorSet::of(tactics.victim()));
    let scenario = Scenario::full_scale(0, 6, tactics.liars, &AttackPlan::Fixed(tactics.clone()));
    breaks_no_rule(&struck(
        scenario,
        vec![Blow {
            span: cutoff - 50..cutoff + BLIP_MS,
            harm,
        }],
    ))
}

#[test]
fn bad_quorums_cannot_make_honest_validators_fill_their_lanes() {
    // Four liars of 13 are enough, and cost a fraction as much to simulate.
    let mut scenario = planned("bait", 2);
    scenario.roles.truncate(13);
    assert_eq!(keeps_pace(&scenario).pace.refused, 0);
}

#[test]
fn useless_answers_cannot_keep_a_validator_from_catching_up() {
    let pace = after_a_blip(&Tactics::named()["starve"]).pace;
    assert!(pace.lags_ms[2..].iter().all(|lag_ms| *lag_ms <= 1_250));
}

#[test]
fn padded_answers_cannot_hold_up_a_validator_that_is_catching_up() {
    let mut tactics = Tactics::named()["pad"].clone();
    // These liars sign nothing, so there is no quorum for the second batch until the blip is over.
    let mut pace = after_a_blip(&tactics).pace;
    pace.lags_ms[1] -= BLIP_MS;
    assert!(pace.worst_lag_ms() <= 1_250);

    // These help to finish that batch, so that the victim has to fetch it.
    tactics.attacks = vec![Attack::Pad, Attack::Starve];
    let outcome = after_a_blip(&tactics);
    assert!(outcome.pace.worst_lag_ms() <= 1_250 && outcome.marks.contains_key(&Mark::CaughtUp));
}

#[test]
fn a_decided_agreement_does_not_grow_while_an_honest_validator_is_down() {
    let down = Harm::Crash(ValidatorSet::of(ValidatorId(2)), Aftermath::Intact);
    let mut scenario = Scenario::quiet(4, 0, 0);
    scenario.roles[3] = Role::Liar(vec![Attack::Spin]);
    breaks_no_rule(&struck(
        scenario,
        vec![Blow {
            span: EPOCH_MS / 2..20 * EPOCH_MS,
            harm: down,
        }],
    ));
}

#[test]
fn liars_that_withhold_a_parcel_cannot_each_add_a_wait_to_the_lag() {
    keeps_pace(&planned("stall", 3));
}

#[test]
fn forged_endorsements_cannot_fill_a_voting_thread() {
    assert!(keeps_pace(&planned("forge-endorsements", 3)).longest_step_ms < 50);
}

#[test]
fn forged_answers_cannot_fill_a_validators_workers() {
    keeps_pace(&planned("forge-answers", 3));
}

#[test]
fn a_favourite_that_shows_its_pick_to_few_does_not_set_the_pace() {
    keeps_pace(&planned("shy", 8));
}

#[test]
fn liars_cannot_win_the_favourites_seat_again_and_again() {
    let outcome = keeps_pace(&planned("usurp", 30));
    let seats = outcome
        .lying_favourites
        .iter()
        .filter(|lying| **lying)
        .count();
    assert!(seats <= 10, "{seats}");
}

#[test]
fn liars_that_pose_as_a_submitters_crowd_neither_slow_it_nor_make_it_late() {
    keeps_pace(&planned("crowd", 3));
}

#[test]
fn liars_that_check_nothing_are_never_relied_on() {
    keeps_pace(&planned("idle-checkers", 3));
}

#[test]
fn checkers_that_check_nothing_are_replaced() {
    let outcome = keeps_pace(&planned("turncoat-checkers", LONG_RUN));
    assert!(outcome.marks.contains_key(&Mark::CheckersFailed));
}

#[test]
fn long_tails_with_a_forgery_at_the_end_are_held_back_or_found_out() {
    assert!(
        breaks_no_rule(&planned("smuggle", 2))
            .marks
            .contains_key(&Mark::TailHeldBack)
    );
}

#[test]
fn long_tails_sent_to_one_validator_do_not_set_the_pace() {
    let mut tactics = Tactics::named()["glut-for-few"].clone();
    for early_ms in [500, 2_500] {
        (tactics.aim.apart, tactics.aim.early_ms) = (false, early_ms);
        keeps_pace(&Scenario::full_scale(
            0,
            3,
            tactics.liars,
            &AttackPlan::Fixed(tactics.clone()),
        ));
    }
}

#[test]
fn a_lane_that_abuses_the_long_tail_that_it_earned_loses_it() {
    keeps_pace(&planned("earned-glut", 3));
}

#[test]
fn the_worst_plan_for_receipts_that_the_search_found_keeps_to_the_targets() {
    keeps_pace(&planned("worst-for-receipts", LONG_RUN));
}

#[test]
fn the_worst_plan_for_lag_that_the_search_found_keeps_to_the_targets() {
    keeps_pace(&planned("worst", LONG_RUN));
}

#[test]
fn evidence_from_the_far_future_bars_nobody_for_ever() {
    let mut scenario = Scenario::quiet(4, 0, 2 * EPOCH_MS);
    scenario.roles[3] = Role::Liar(vec![Attack::FarEvidence]);
    breaks_no_rule(&scenario);
}

#[test]
fn eight_clocks_stepped_and_put_right_and_then_eight_others_cost_nothing() {
    let day_ms = 24 * 60 * 60 * 1000;
    for by_ms in [3_000, 30_000, day_ms, -3_000, -30_000, -day_ms] {
        let step = |validators, span| Blow {
            span,
            harm: Harm::StepClock(ValidatorSet(validators), by_ms),
        };
        let steps = vec![
            step(0x00ff, 14_000..16_000),
            step(0xff00, 17_000..2 * FULL_EPOCH_MS + 2_000),
        ];
        let honest = Scenario::full_scale(0, 3, ValidatorSet::EMPTY, &AttackPlan::Mix);
        assert_eq!(
            keeps_pace(&struck(honest, steps)).pace.refused,
            0,
            "{by_ms} ms"
        );
    }
}

#[test]
fn a_whole_mesh_that_was_suspended_wakes_to_the_present() {
    let sweep = sweep(0..20, all_cores(), 1, |seed| {
        let span = EPOCH_MS + 300 * seed..(2 + 5 * seed) * EPOCH_MS;
        let sleep = Blow {
            span,
            harm: Harm::Suspend(ValidatorSet(0b1111)),
        };
        struck(Scenario::quiet(4, seed, 0), vec![sleep])
    });
    assert!(sweep.failures.is_empty(), "\n{sweep}");
}

#[test]
fn a_few_dozen_keys_cannot_put_honest_submissions_behind_a_tail_that_nobody_acks() {
    keeps_pace(&planned("swamp", 3));
}

#[test]
fn replays_from_every_parcel_cannot_fill_a_voting_thread_with_certificates() {
    keeps_pace(&planned("borrow-all", 3));
}

#[test]
fn five_submissions_from_each_of_hundreds_of_keys_hold_up_no_honest_lane() {
    let pace = keeps_pace(&planned("swamp-thinly", 8)).pace;
    assert_eq!(pace.in_good_time.late, 0);
}

#[test]
fn five_submissions_from_each_of_hundreds_of_keys_make_nobody_late_at_the_rated_load() {
    let pace = keeps_pace(&at_the_rated_load("swamp-thinly")).pace;
    assert_eq!(pace.in_good_time.late, 0);
}

#[test]
fn liars_that_say_they_have_stored_each_others_long_tails_do_not_set_the_pace() {
    let mut tactics = Tactics::named()["confirmed-glut"].clone();
    for extra_confidants in [0, 2, 8] {
        tactics.aim.extra_confidants = extra_confidants;
        let plan = AttackPlan::Fixed(tactics.clone());
        keeps_pace(&Scenario::full_scale(0, 3, tactics.liars, &plan));
    }
}

#[test]
fn answers_that_connect_to_nothing_cannot_keep_a_digest_from_being_sealed() {
    keeps_pace(&planned("clog", 8));
}

/// Most peers are not asked to check an ordinary lane either.
#[test]
fn nor_can_they_when_the_liars_pack_their_lanes_as_anyone_does() {
    let mut tactics = Tactics::named()["clog"].clone();
    tactics.attacks.retain(|attack| *attack != Attack::Drip);
    let plan = AttackPlan::Fixed(tactics.clone());
    keeps_pace(&Scenario::full_scale(0, 8, tactics.liars, &plan));
}

#[test]
fn one_liar_cannot_have_an_honest_lane_penalised() {
    let pace = keeps_pace(&at_the_rated_load("outrun")).pace;
    assert_eq!((pace.in_good_time.late, pace.refused), (0, 0));
}

#[test]
fn an_ack_for_a_parcel_that_does_not_exist_makes_nobody_a_checker() {
    keeps_pace(&planned("false-checkers", 3));
}
