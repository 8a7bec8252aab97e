//! Tests in which the committee changes.

use tidemark_protocol::Mark::{AmendmentsFetched, Barred, CaughtUp, Forgot, Gap};
use tidemark_sim::liar::Attack;
use tidemark_sim::scenario::{Aftermath, Blow, Harm, Role, Term, Traffic};
use tidemark_sim::{EPOCH_MS, Scenario, all_cores, sweep};
use tidemark_types::{ValidatorId, ValidatorSet};

pub fn machines(numbers: impl IntoIterator<Item = u8>) -> ValidatorSet {
    numbers.into_iter().map(ValidatorId).collect()
}

/// A sound mesh of nine machines, whose committees are these, one after another.
fn succession(seed: u64, epochs: u64, committees: &[ValidatorSet]) -> Scenario {
    let terms = committees
        .iter()
        .map(|&members| Term {
            at: 0,
            members,
            limits: 0,
        })
        .collect();
    let traffic = Traffic {
        errands: 12,
        last_moment: 30,
        untimely: 30,
        ..Traffic::default()
    };
    Scenario {
        terms,
        traffic,
        amending: true,
        ..Scenario::quiet(9, seed, epochs * EPOCH_MS)
    }
}

#[track_caller]
fn assert_passes(seeds: u64, eras: usize, scenario: impl Fn(u64) -> Scenario + Sync) {
    let sweep = sweep(0..seeds, all_cores(), 1, scenario);
    assert!(sweep.failures.is_empty(), "\n{sweep}");
    assert_eq!(sweep.handovers, seeds as usize * (eras - 1));
}

/// The sweep of all kinds of runs could reach these paths without any handover.
#[test]
fn runs_with_handovers_reach_the_rare_paths_too() {
    let drawn = (0..).map(|seed| Scenario::draw(Scenario::usual_size(seed), seed));
    let mut runs = Vec::from_iter(drawn.filter(|it| it.terms.len() > 1).take(150));
    // Few liars that are drawn fork their lanes, so some of the runs are played again with liars that all do.
    let is_liar = |role: &Role| matches!(role, Role::Liar(_) | Role::Plotter(_));
    let with_liars = runs.iter().filter(|it| it.roles.iter().any(is_liar));
    let mut forked = Vec::from_iter(with_liars.take(20).cloned());
    let roles = forked.iter_mut().flat_map(|it| &mut it.roles);
    (roles.filter(|it| is_liar(it))).for_each(|it| *it = Role::Liar(vec![Attack::ForkLane]));
    runs.extend(forked);
    let sweep = sweep(0..runs.len() as u64, all_cores(), 1, |run| {
        runs[run as usize].clone()
    });
    assert!(sweep.failures.is_empty(), "\n{sweep}");
    for mark in [AmendmentsFetched, Barred, CaughtUp, Forgot, Gap] {
        assert!(
            sweep.marks.contains_key(&mark),
            "no run reached {mark:?}\n{sweep}"
        );
    }
}

#[test]
fn a_handover_on_a_sound_mesh_refuses_nobody() {
    let committees = [machines(0..4), machines(1..8), machines([0, 2, 4, 8])];
    assert_passes(40, 3, |seed| succession(seed, 9, &committees));

    assert_passes(40, 3, |seed| {
        let mut scenario = succession(seed, 9, &committees);
        scenario.traffic.early = 50;
        scenario
    });
}

#[test]
fn an_outage_across_a_handover_leaves_gaps_that_the_new_committee_signs() {
    assert_passes(40, 2, |seed| {
        let mut scenario = succession(seed, 14, &[machines(0..4), machines(4..8)]);
        let start = EPOCH_MS + seed * EPOCH_MS / 10;
        let harm = Harm::Crash(machines(0..9), Aftermath::Intact);
        scenario.blows.push(Blow {
            span: start..start + 8 * EPOCH_MS,
            harm,
        });
        scenario
    });
}

/// The handover is batch 0, so the new era has epochs from 3 on, and they open from the first
/// cutoff on.
#[test]
fn a_disk_that_is_lost_at_any_moment_of_a_handover_never_acts_twice_in_an_epoch() {
    assert_passes(120, 2, |seed| {
        let mut scenario = succession(seed, 7, &[machines(0..4), machines(1..5)]);
        let start = EPOCH_MS + seed * EPOCH_MS / 24;
        let aftermath = [Aftermath::Wiped, Aftermath::RolledBack][seed as usize % 2];
        let harm = Harm::Crash(machines([1 + 3 * (seed / 2 % 2) as u8]), aftermath);
        scenario.blows.push(Blow {
            span: start..start + 100,
            harm,
        });
        scenario
    });
}
