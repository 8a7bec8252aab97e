//! Clients wait for their outcomes, so the validators must sign a statement of each batch.

use tidemark_protocol::Channel;
use tidemark_sim::liar::Attack;
use tidemark_sim::scenario::{Aftermath, Blow, Choke, Harm, Role};
use tidemark_sim::{EPOCH_MS, RunOutcome, Scenario, all_cores, sweep};
use tidemark_types::{Epoch, ValidatorId, ValidatorSet};

fn awaited(scenario: Scenario) -> Scenario {
    Scenario {
        awaits_outcomes: true,
        ..scenario
    }
}

fn run(scenario: Scenario) -> RunOutcome {
    let outcome = awaited(scenario).run();
    assert_eq!(outcome.failures, []);
    outcome
}

/// The longest that any of so many honest validators took to have an epoch's statement.
#[track_caller]
fn lag_ms(outcome: &RunOutcome, epoch: u64, validators: usize) -> u64 {
    let lags = &outcome.statement_lags[&Epoch(epoch)];
    assert_eq!(lags.len(), validators, "epoch {epoch}");
    *lags.values().max().unwrap()
}

#[test]
fn every_honest_validator_has_each_statement_soon_although_f_liars_forge_or_withhold_shares() {
    for attack in [Attack::BadShares, Attack::Abstain, Attack::Silent] {
        let mut scenario = Scenario::quiet(10, 1, 2 * EPOCH_MS);
        // Their shares come first in any order of validators.
        scenario.roles[..3].fill(Role::Liar(vec![attack]));
        let outcome = run(scenario);
        for epoch in 1..4 {
            assert!(lag_ms(&outcome, epoch, 7) < 1500, "{attack:?}");
        }
    }
}

#[test]
fn a_share_that_every_statement_needs_comes_after_its_signer_restarts_or_is_cut_off() {
    let (needed, cutoff) = (ValidatorSet::of(ValidatorId(1)), 2 * EPOCH_MS);
    let cut_off = Harm::Choke(Choke {
        from: needed,
        to: ValidatorSet(0b1111),
        channel: Some(Channel::Control),
        delay_ms: None,
    });
    for harm in [Harm::Crash(needed, Aftermath::Intact), cut_off] {
        // Some of these fall between the batch and the share.
        for at in (0..600).step_by(15) {
            let mut scenario = Scenario::quiet(4, 2, 3 * EPOCH_MS);
            scenario.roles[0] = Role::Liar(vec![Attack::Silent]);
            scenario.blows = vec![Blow {
                span: cutoff + at..cutoff + at + 700,
                harm: harm.clone(),
            }];
            assert!(lag_ms(&run(scenario), 1, 3) < 4000, "{harm:?} at {at}");
        }
    }
}

#[test]
fn a_mesh_that_nobody_asks_makes_no_statement() {
    let outcome = Scenario::quiet(4, 3, EPOCH_MS).run();
    assert!(outcome.batches > 2 && outcome.statement_lags.is_empty());
}

#[test]
fn no_storm_makes_a_false_statement_or_one_that_a_rescue_could_replace() {
    for size in [4, 7] {
        let scenario = |seed| awaited(Scenario::draw(size, seed));
        let sweep = sweep(0..60, all_cores(), usize::MAX, scenario);
        assert!(sweep.failures.is_empty(), "\n{sweep}");
    }
}
