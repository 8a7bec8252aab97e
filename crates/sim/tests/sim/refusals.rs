//! Clients give up when they find the mesh busy, so no crash, slow link or liar may make it
//! seem so.

use tidemark_lab::workload::{Row, Workload};
use tidemark_sim::Scenario;
use tidemark_sim::liar::Tactics;
use tidemark_sim::scenario::{Blow, Choke, Harm};
use tidemark_types::ValidatorSet;
use tidemark_types::api::DEFAULT_WAIT_MS;

use crate::fleet::{EPOCH_MS, play};
use crate::intake::{mesh, rows};

const EVERYONE: ValidatorSet = ValidatorSet(0b111_1111);
const QUORUM: usize = 5;
const FAULTY: ValidatorSet = ValidatorSet(0b11);

/// Seven validators' share of the rated load.
fn load() -> Vec<Row> {
    let mut rows = rows(Workload::Quarry, 11_200, &[1.0]);
    for row in &mut rows {
        row.validator = row.submitter as usize % EVERYONE.len();
    }
    rows
}

/// The harm begins in the middle of the load, and outlasts it.
fn struck_by(harm: Harm) -> Scenario {
    let span = EPOCH_MS + 3_000..2 * EPOCH_MS + 3_000;
    Scenario {
        calm_at: span.end,
        blows: vec![Blow { span, harm }],
        ..mesh(1, None)
    }
}

fn slower_by(delay_ms: u64) -> Harm {
    Harm::Choke(Choke {
        from: EVERYONE,
        to: EVERYONE,
        channel: None,
        delay_ms: Some(delay_ms),
    })
}

/// The validators that said `busy`, and said so again at least `for_ms` later.
fn busy(mut scenario: Scenario, slowness: u64, for_ms: u64) -> ValidatorSet {
    scenario.roles.truncate(EVERYONE.len());
    let spells = play(&scenario, slowness, load()).0.remove(0).busy_ms;
    println!("busy for {spells:?} ms");
    let long = spells.into_iter().filter(|(_, ms)| *ms >= for_ms);
    long.map(|(validator, _)| validator).collect()
}

#[test]
fn a_quorum_is_busy_only_in_an_overload() {
    assert!(busy(mesh(1, None), 200, DEFAULT_WAIT_MS).len() >= QUORUM);
    for delay_ms in [750, 2_900] {
        let busy = busy(struck_by(slower_by(delay_ms)), 1, DEFAULT_WAIT_MS);
        assert!(busy.len() < QUORUM, "{delay_ms} ms kept {busy:?} busy");
    }
}

#[test]
fn faulty_validators_cannot_make_a_quorum_busy_even_for_a_moment() {
    let tactics = Tactics {
        liars: FAULTY,
        ..Tactics::named()["worst"].clone()
    };
    for scenario in [struck_by(Harm::Pause(FAULTY)), mesh(1, Some(tactics))] {
        let busy = busy(scenario, 1, 0);
        assert!((busy | FAULTY).len() < QUORUM, "{busy:?} were busy");
    }
}

#[test]
fn nor_can_links_that_all_slow_down_at_once() {
    let busy = busy(struck_by(slower_by(750)), 1, 0);
    assert!(busy.len() < QUORUM, "{busy:?} were busy");
}

// Open bug: journal/bugs/load/sudden-stretch-uses-up-the-lead.md
#[test]
#[should_panic(expected = "were busy")]
fn not_even_if_they_slow_down_by_seconds() {
    let busy = busy(struck_by(slower_by(2_900)), 1, 0);
    assert!(busy.len() < QUORUM, "{busy:?} were busy");
}
