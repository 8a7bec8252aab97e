//! Tests in which a registrar amends the registry while the mesh runs.

use tidemark_protocol::Mark;
use tidemark_sim::liar::Attack;
use tidemark_sim::scenario::{Aftermath, Blow, Harm, Role};
use tidemark_sim::{EPOCH_MS, Scenario, all_cores, sweep};
use tidemark_types::ValidatorSet;

/// Four validators, whose registry is amended for a dozen epochs.
fn amended(seed: u64) -> Scenario {
    Scenario {
        amending: true,
        ..Scenario::quiet(4, seed, 12 * EPOCH_MS)
    }
}

fn with_liar(attack: Attack) -> impl Fn(u64) -> Scenario + Sync {
    move |seed| {
        let mut scenario = amended(seed);
        scenario.roles[seed as usize % 4] = Role::Liar(vec![attack]);
        scenario
    }
}

#[test]
fn submitters_that_amendments_add_are_counted_for_as_long_as_the_registry_allows() {
    let outcomes: Vec<_> = (0..10).map(|seed| amended(seed).run()).collect();
    assert!(
        outcomes.iter().all(|outcome| outcome.failures.is_empty()),
        "{outcomes:?}"
    );
    assert!(
        outcomes
            .iter()
            .map(|outcome| outcome.guest_votes)
            .sum::<usize>()
            > 20
    );
}

#[test]
fn a_liar_cannot_make_a_vote_count_that_the_registry_forbids() {
    let sweep = sweep(0..40, all_cores(), 1, with_liar(Attack::Trespass));
    assert!(sweep.failures.is_empty(), "\n{sweep}");
}

#[test]
fn a_liar_can_neither_invent_an_amendment_nor_hold_a_real_one_back() {
    let sweep = sweep(0..40, all_cores(), 1, with_liar(Attack::Invent));
    assert!(sweep.failures.is_empty(), "\n{sweep}");
}

#[test]
fn a_validator_with_a_new_disk_fetches_the_amendments_although_a_liar_serves_others() {
    let sweep = sweep(0..20, all_cores(), 1, |seed| {
        let wipe = Harm::Crash(ValidatorSet(0b10), Aftermath::Wiped);
        let blows = vec![Blow {
            span: 9 * EPOCH_MS..9 * EPOCH_MS + 100,
            harm: wipe,
        }];
        let mut roles = vec![Role::Honest; 7];
        roles[2] = Role::Liar(vec![Attack::Invent]);
        Scenario {
            blows,
            roles,
            ..amended(seed)
        }
    });
    assert!(
        sweep.failures.is_empty() && sweep.marks[&Mark::AmendmentsFetched] >= 20,
        "\n{sweep}"
    );
}
