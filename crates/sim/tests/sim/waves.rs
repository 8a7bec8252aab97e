//! The benchmark's `wave` with `--fleets 0.75 --spread`. To be cheap, it has a fifth of the rated
//! load, on validators so slow that its crest is more than they can serve promptly.

use tidemark_lab::workload::{Row, Workload};
use tidemark_sim::scenario::{Aftermath, Blow, Choke, Harm};
use tidemark_sim::{Hardware, Scenario};
use tidemark_types::{ValidatorId, ValidatorSet};

use crate::fleet::{EPOCH_MS, Figures, play, play_spreading};
use crate::intake::{mesh, rows};

/// Plays one wave. The harms begin at its crest, and last until its batch is final.
fn wave(slowness: u64, harms: Vec<Harm>) -> Figures {
    let rows = rows(Workload::Wave, 8_000, &[1.0]);
    let span = EPOCH_MS + rows[rows.len() * 3 / 10].at_ms..2 * EPOCH_MS + 3_000;
    let blow = |harm| Blow {
        span: span.clone(),
        harm,
    };
    let scenario = Scenario {
        calm_at: span.end,
        blows: harms.into_iter().map(blow).collect(),
        ..mesh(1, None)
    };
    play_spreading(&scenario, Hardware::even(slowness), 3, rows).remove(0)
}

#[test]
fn a_wave_that_queues_takes_few_copies_and_is_all_counted() {
    let epoch = wave(35, Vec::new());
    assert_eq!((epoch.unreceipted, epoch.uncounted), (0, 0), "{epoch}");
    assert!(epoch.asks <= 1.4 && epoch.refusals <= 0.05, "{epoch}");
    assert!(epoch.deliveries <= 27.0 && epoch.p99_ms <= 1_500, "{epoch}");
}

/// They are eight of the nine that are nearest to the busiest region. Half of them freeze, and half
/// lose their power.
#[test]
fn a_wave_is_all_counted_although_the_eight_busiest_validators_fail_at_its_crest() {
    let set = |indexes: [u8; 4]| ValidatorSet::from_iter(indexes.map(ValidatorId));
    let frozen = Harm::Pause(set([0, 1, 3, 8]));
    let dead = Harm::Crash(set([9, 16, 17, 24]), Aftermath::Intact);
    let epoch = wave(20, vec![frozen, dead]);
    assert_eq!((epoch.unreceipted, epoch.uncounted), (0, 0), "{epoch}");
    assert!(epoch.asks <= 3.2 && epoch.refusals <= 0.1, "{epoch}");
    assert!(epoch.deliveries <= 48.0, "{epoch}");
    assert!(epoch.p99_ms <= 3_000 && epoch.lag_ms <= 2_000, "{epoch}");
}

/// With four of 13 frozen, every other validator is needed, so the slowest sets the pace.
#[test]
fn a_wave_is_counted_although_f_validators_freeze_and_another_is_twice_as_slow() {
    let mut rows = rows(Workload::Wave, 9_000, &[1.0]);
    rows.iter_mut().for_each(|it| it.validator %= 13);
    let span = EPOCH_MS + rows[rows.len() * 3 / 10].at_ms..2 * EPOCH_MS + 3_000;
    let harm = Harm::Pause(ValidatorSet::from_iter([0, 1, 3, 8].map(ValidatorId)));
    let mut scenario = Scenario {
        calm_at: span.end,
        blows: vec![Blow { span, harm }],
        ..mesh(1, None)
    };
    scenario.roles.truncate(13);
    let hardware = Hardware {
        slowness: 48,
        laggards: ValidatorSet::of(ValidatorId(2)),
    };
    let epoch = play_spreading(&scenario, hardware, 3, rows).remove(0);
    assert!(epoch.on_time() >= 0.995 && epoch.lag_ms <= 3_000, "{epoch}");
}

/// Four validators are 300 ms further apart than usual. Each of 1,000 workers votes on 3 projects early in the epoch,
/// and on 45 more from 2.1 to 1.9 s before its cutoff. It spreads those votes over so many keys.
fn later_wave(keys: u32) -> Figures {
    let row = |worker: u32, place: u32| Row {
        at_ms: if place < 3 { 2_000 } else { 9_900 } + u64::from(worker) / 5,
        submitter: worker + 1_000 * (place / 3 % keys),
        project: (worker + 41 * place) % 2_000,
        epoch: 0,
        variant: 0,
        validator: worker as usize % 4,
        forged: 0,
    };
    let mut rows = Vec::from_iter((0..1_000 * 48).map(|it| row(it / 48, it % 48)));
    rows.sort_by_key(|row| (row.at_ms, row.submitter));
    let slow = Choke {
        from: ValidatorSet(0b1111),
        to: ValidatorSet(0b1111),
        channel: None,
        delay_ms: Some(150),
    };
    let mut scenario = Scenario {
        blows: vec![Blow {
            span: 0..2 * EPOCH_MS,
            harm: Harm::Choke(slow),
        }],
        calm_at: 2 * EPOCH_MS,
        ..mesh(1, None)
    };
    scenario.roles.truncate(4);
    play(&scenario, 1, rows).0.remove(0)
}

#[test]
fn a_late_wave_of_keys_first_votes_is_all_counted() {
    let epoch = later_wave(16);
    assert_eq!((epoch.sent, epoch.uncounted), (48_000, 0), "{epoch}");
}

// Open bug: journal/bugs/counting/later-votes-hide-an-overload.md
#[test]
#[should_panic(expected = "later votes were not counted")]
fn and_so_is_the_same_wave_of_keys_later_votes() {
    let epoch = later_wave(1);
    assert!(epoch.on_time() >= 0.25, "the bug has grown: {epoch}");
    assert_eq!(epoch.uncounted, 0, "later votes were not counted: {epoch}");
}
