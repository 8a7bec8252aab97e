//! Links so slow that an agreement takes 15 s, against epochs of their full 12 s.

use std::ops::Range;

use tidemark_lab::workload::{Action, PlannedFault, Workload};

use crate::harness::Scenario;

const VALIDATORS: usize = 7;
const EPOCH_MS: u64 = 12_000;
/// An agreement is five steps, and a receipt is two.
const STRETCH_MS: u64 = 2_900;

const SLOW: Range<usize> = 2..17;
/// From the eighth slow epoch on, and leaving out those whose agreements outlast the slowness.
const SETTLED: Range<usize> = SLOW.start + 7..SLOW.end - 2;
/// The epoch that begins 24 s after the links are quick again.
const RECOVERED: usize = SLOW.end + 2;

/// On 32 cores the busiest of the seven takes as many submissions as the busiest of 25 does under
/// the full load. A smaller machine gets its share of that.
fn scenario() -> Scenario {
    let cores = std::thread::available_parallelism()
        .map_or(1, usize::from)
        .min(32);
    let spec = Workload::Quarry.spec(VALIDATORS, RECOVERED as u64 + 1);
    let mut spec = spec.scaled(0.68 * cores as f64 / 32.0);
    let stretch = |epoch, by_ms| PlannedFault {
        at_ms: epoch as u64 * EPOCH_MS,
        action: Action::Stretch { by_ms },
    };
    spec.name = format!("stall-on-{cores}-cores");
    spec.faults = vec![stretch(SLOW.start, STRETCH_MS), stretch(SLOW.end, 0)];
    Scenario { spec }
}

#[test]
fn a_mesh_whose_agreements_take_fifteen_seconds_settles_serves_everyone_and_recovers() {
    let run = scenario().run(&[]);
    let lags_ms = run.series("lag_by_epoch", "lag_ms");
    let [sent, receipted, on_time] =
        ["sent", "receipted", "on_time"].map(|field| run.series("clients_by_epoch", field));
    let sum = |series: &[f64]| series.iter().sum::<f64>();

    for epoch in SETTLED {
        let (lag_epochs, share) = (
            lags_ms[epoch] / EPOCH_MS as f64,
            receipted[epoch] / sent[epoch],
        );
        assert!(
            (1.0..2.0).contains(&lag_epochs),
            "the lags were {lags_ms:?}"
        );
        assert!(share >= 0.99, "{share} were receipted in epoch {epoch}");
    }
    let (early, late) = lags_ms[SETTLED].split_at(SETTLED.len() / 2);
    assert!(sum(late) <= 1.1 * sum(early), "the lag grew: {lags_ms:?}");
    assert_eq!(run.gaps(), 0);

    let deliveries_per_s = run.series("usage_by_epoch", "deliveries_per_s");
    let deliveries = sum(&deliveries_per_s[SETTLED]) * (EPOCH_MS / 1000) as f64;
    let copies = deliveries / sum(&sent[SETTLED]) / (VALIDATORS - 1) as f64;
    assert!(
        copies <= 1.25,
        "each validator was sent each submission {copies} times"
    );

    assert!(
        lags_ms[RECOVERED - 1..].iter().all(|&ms| ms < 1_500.0),
        "the lags were {lags_ms:?}"
    );
    assert!(run.figure(&format!("/clients_by_epoch/{RECOVERED}/receipt_p99_ms")) < 1_000.0);
    assert!(receipted[RECOVERED] >= 0.999 * sent[RECOVERED]);
    // Of the rest, one in a hundred is late on purpose and five are sent in the last moment.
    assert!(on_time[RECOVERED] >= 0.95 * sent[RECOVERED]);
}
