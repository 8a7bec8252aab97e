//! The benchmark's `wave`, with lone clients that let the library choose whom to ask. To be cheap,
//! it has a tenth of the rated load, on links that are narrow in proportion.

use tidemark_lab::workload::Workload;
use tidemark_sim::Scenario;
use tidemark_sim::scenario::{Aftermath, Blow, Harm};
use tidemark_types::{ValidatorId, ValidatorSet};

use crate::fleet::{EPOCH_MS, Figures, play_spreading};
use crate::intake::{mesh, rows};

/// Plays one wave. The harms begin at its crest, and last until its batch is final.
fn wave(harms: Vec<Harm>) -> Figures {
    let rows = rows(Workload::Wave, 4_000, &[1.0]);
    let span = EPOCH_MS + rows[rows.len() * 3 / 10].at_ms..2 * EPOCH_MS + 3_000;
    let blow = |harm| Blow {
        span: span.clone(),
        harm,
    };
    let scenario = Scenario {
        mbit_per_s: 12,
        calm_at: span.end,
        blows: harms.into_iter().map(blow).collect(),
        ..mesh(1, None)
    };
    play_spreading(&scenario, 1, rows).0.remove(0)
}

#[test]
fn a_wave_that_queues_takes_one_try_for_each_request_and_is_all_counted() {
    let epoch = wave(Vec::new());
    assert!(epoch.worst_ms > 700, "no receipt was overdue: {epoch}");
    assert_eq!((epoch.unreceipted, epoch.uncounted), (0, 0), "{epoch}");
    assert!(epoch.asks <= 1.005 && epoch.probes <= 0.6, "{epoch}");
    assert!(epoch.refusals == 0.0 && epoch.deliveries <= 25.0, "{epoch}");
    assert!(epoch.p99_ms <= 1_100, "{epoch}");
}

/// They include all of the two busiest regions. Half of them freeze, and half lose their power.
#[test]
fn a_wave_is_all_counted_although_the_eight_busiest_validators_fail_at_its_crest() {
    let set = |indexes: [u8; 4]| ValidatorSet::from_iter(indexes.map(ValidatorId));
    let epoch = wave(vec![
        Harm::Pause(set([0, 1, 3, 8])),
        Harm::Crash(set([9, 16, 17, 24]), Aftermath::Intact),
    ]);
    assert_eq!((epoch.unreceipted, epoch.uncounted), (0, 0), "{epoch}");
    assert!(epoch.asks <= 2.5 && epoch.refusals <= 0.05, "{epoch}");
    assert!(epoch.deliveries <= 40.0, "{epoch}");
    assert!(epoch.p99_ms <= 3_000 && epoch.lag_ms <= 2_000, "{epoch}");
}
