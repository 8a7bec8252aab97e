//! Clients give up when they find the mesh busy, so no crash, slow link or liar may make it
//! seem so.

use tidemark_lab::workload::{Row, Workload};
use tidemark_sim::Scenario;
use tidemark_sim::liar::Tactics;
use tidemark_sim::scenario::{Aftermath, Blow, Choke, Harm};
use tidemark_types::ValidatorSet;
use tidemark_types::api::DEFAULT_WAIT_MS;

use crate::fleet::{EPOCH_MS, Figures, play, play_bundles};
use crate::intake::{mesh, rows};

const EVERYONE: ValidatorSet = ValidatorSet(0b111_1111);
const QUORUM: usize = 5;
const FAULTY: ValidatorSet = ValidatorSet(0b11);
const TOO_MANY: ValidatorSet = ValidatorSet(0b111);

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

/// Plays a light load through an outage that begins in its first epoch. Nobody may say `busy`, since even all
/// that the frozen find in their sockets is no queue. Returns the figures of the epoch in which it ends.
fn after_an_outage(harm: Harm, lasts_ms: u64) -> Figures {
    let span = EPOCH_MS + 5_000..EPOCH_MS + 5_000 + lasts_ms;
    let last = (span.end / EPOCH_MS - 1) as usize;
    let mut rows = rows(Workload::Quarry, 400, &vec![1.0; last + 2]);
    rows.iter_mut()
        .for_each(|it| it.validator = it.submitter as usize % EVERYONE.len());
    let case = format!("{harm:?} for {lasts_ms} ms");
    let mut scenario = Scenario {
        calm_at: span.end,
        blows: vec![Blow { span, harm }],
        ..mesh(last as u64 + 2, None)
    };
    scenario.roles.truncate(EVERYONE.len());
    let mut epochs = play_bundles(&scenario, 1, rows);
    for Figures { busy_ms, .. } in &epochs {
        assert!(busy_ms.is_empty(), "{busy_ms:?} were busy, after {case}");
    }
    epochs.remove(last)
}

fn outages() -> [Harm; 4] {
    [
        Harm::Pause(TOO_MANY),
        Harm::Pause(EVERYONE),
        Harm::Partition(TOO_MANY),
        Harm::Crash(TOO_MANY, Aftermath::Intact),
    ]
}

/// The frozen wake to find that nobody hears them, and the first that the others hear is an old heartbeat.
#[test]
fn nobody_is_busy_when_a_short_outage_ends() {
    for harm in outages().into_iter().chain([Harm::Pause(FAULTY)]) {
        for lasts_ms in [1_600, 4_000, 6_900] {
            after_an_outage(harm.clone(), lasts_ms);
        }
    }
}

/// All the open epochs have ended, and so have the deadlines of the requests that the frozen had taken.
/// A quorum returns with nine seconds of an epoch left.
#[test]
fn nor_when_a_long_one_ends_and_the_votes_of_that_epoch_are_counted() {
    for harm in outages() {
        let epoch = after_an_outage(harm.clone(), 4 * EPOCH_MS - 2_000);
        assert!(epoch.on_time() >= 0.99, "{epoch}, after {harm:?}");
    }
}

// Open bug: journal/bugs/load/sudden-stretch-uses-up-the-lead.md
#[test]
#[should_panic(expected = "were busy")]
fn not_even_if_they_slow_down_by_seconds() {
    let busy = busy(struck_by(slower_by(2_900)), 1, 0);
    assert!(busy.len() < QUORUM, "{busy:?} were busy");
}
