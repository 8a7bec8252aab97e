//! The benchmark's `wave` with `--fleets 0.75 --spread`. To be cheap, it has a fifth of the rated
//! load, on validators so slow that its crest is more than they can serve promptly.

use tidemark_lab::workload::Workload;
use tidemark_sim::scenario::{Aftermath, Blow, Harm};
use tidemark_sim::{Hardware, Scenario};
use tidemark_types::{ValidatorId, ValidatorSet};

use crate::fleet::{EPOCH_MS, Figures, play_spreading};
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
