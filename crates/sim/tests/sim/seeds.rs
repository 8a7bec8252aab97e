//! Runs thousands of random scenarios, and checks that a seed always gives the same run.

use std::collections::BTreeSet;
use std::fmt::Write;

use strum::VariantArray;
use tidemark_protocol::Mark::*;
use tidemark_sim::Situation::*;
use tidemark_sim::liar::Attack;
use tidemark_sim::scenario::Role;
use tidemark_sim::{Scenario, all_cores, sweep};

#[test]
fn thousands_of_seeds_break_no_rule_and_reach_every_rare_path() {
    let sweep = sweep(0..16_000, all_cores(), 1, |seed| {
        Scenario::draw(Scenario::usual_size(seed), seed)
    });
    assert!(sweep.failures.is_empty(), "\n{sweep}");

    assert_eq!(Vec::from_iter(sweep.runs.keys().copied()), [4, 6, 7, 25]);
    assert!(
        sweep.handovers > 600 && sweep.rescues.of_handovers > 0,
        "\n{sweep}"
    );
    let lanes = [
        Pulled,
        ForkFetched,
        ForkAgreed,
        Barred,
        Repacked,
        Borrowed,
        Deferred,
    ];
    // Long tails and failed checkers need a mesh at full scale, so the tests of attacks reach
    // those.
    let streams = [Rewound, StreamPaused, ForgeryFound];
    let subset = [SealedAlone, ReadyAmplified, PickAbandoned, FavouriteSkipped];
    let agreement = [LateBvalRelay, RealCoin, BadCoinShare];
    let amendments = [Amended, AmendmentsFetched];
    for mark in [
        &lanes[..],
        &amendments,
        &streams,
        &subset,
        &agreement,
        &[Gap, CaughtUp, Forgot, Skipped, Backfilled],
    ]
    .concat()
    {
        assert!(
            sweep.marks.contains_key(&mark),
            "no run reached {mark:?}\n{sweep}"
        );
    }
    for situation in [
        DeletedUpToTheLogsTail,
        DeletedUpToTheLogsEnd,
        TrueCrowd,
        FalseCrowd,
        LongBehind,
        BundleReceipted,
        Unbundled,
    ] {
        let runs = sweep.situations.get(&situation);
        assert!(runs > Some(&100), "few runs had {situation:?}\n{sweep}");
    }
}

#[test]
fn those_seeds_play_every_attack() {
    let scenarios = (0..3_000).map(|seed| Scenario::draw(Scenario::usual_size(seed), seed));
    let played = scenarios
        .flat_map(|it| it.roles)
        .flat_map(|role| match role {
            Role::Liar(attacks) => attacks,
            _ => Vec::new(),
        });
    let played = Vec::from_iter(BTreeSet::from_iter(played));
    assert_eq!(played, Attack::VARIANTS);
}

#[test]
fn some_of_those_seeds_run_under_the_default_limits() {
    let scenarios = (0..3_000).map(|seed| Scenario::draw(Scenario::usual_size(seed), seed));
    let count = scenarios.filter(|it| it.limits == 0).count();
    assert!(count >= 150, "only {count} do");
}

#[test]
fn a_seed_replays_line_for_line() {
    let story = |seed| {
        let mut story = String::new();
        Scenario::draw(4, seed).trace(|line| writeln!(story, "{line}").unwrap());
        story
    };
    for seed in 0..30 {
        assert!(story(seed) == story(seed), "seed {seed} went two ways");
    }
    assert!(story(0) != story(1));
}

/// Validator 1 serves on a damaged disk until a late answer shows it the loss. A handover then
/// comes before it has heard a quorum again, so it sits out in the new era too.
#[test]
fn a_validator_that_learns_late_of_its_loss_may_go_on_recovering_in_the_next_era() {
    let sweep = sweep(8058..8059, 1, 1, |seed| Scenario::draw(4, seed));
    assert!(sweep.failures.is_empty(), "\n{sweep}");
}
