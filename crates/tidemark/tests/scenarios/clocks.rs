//! Wall clocks that are stepped under running validators.

use tidemark_lab::record::SendOutcome;
use tidemark_lab::workload::{Action, PlannedFault};

use crate::harness::{EPOCH_MS, Run, Scenario};

const HOUR_MS: i64 = 3_600_000;
const YEAR_MS: i64 = 365 * 24 * HOUR_MS;

fn step(at_ms: u64, validators: &[usize], by_ms: i64) -> PlannedFault {
    PlannedFault {
        at_ms,
        action: Action::StepClock {
            validators: validators.into(),
            by_ms,
        },
    }
}

/// Checks that no client was affected by the clock steps. A client that was refused and failed over
/// would still hold a receipt, so this reads the validators' own counts of refusals.
fn assert_no_client_noticed(run: &Run) {
    let genuine = run.record.sends.iter().filter(|sent| !sent.forged);
    let without_receipt =
        genuine.filter(|sent| !matches!(sent.outcome, SendOutcome::Receipt { .. }));
    assert_eq!(without_receipt.count(), 0, "{}", run.report["refusals"]);
    let refused = run.report["refused_by_validators"].as_object().unwrap();
    assert_eq!(
        Vec::from_iter(refused.keys()),
        ["bad_signature"],
        "{refused:?}"
    );
    assert!(run.figure("/on_time_share") >= 0.999);
    assert!(run.figure("/lag_ms/max") < EPOCH_MS as f64 / 2.0);
    assert_eq!(run.gaps(), 0);
}

/// Two of seven clocks are wrong for two seconds, and two others just after those are put right.
/// Whatever the first two did while they were wrong then adds up with what the others do.
#[test]
fn any_f_clocks_stepped_and_put_right_and_then_f_others_cost_nothing() {
    let amounts = [
        2_000, YEAR_MS, -2_000, 30_000, -YEAR_MS, HOUR_MS, -30_000, 5_000,
    ];
    let mut scenario = Scenario::calm("stepped-clocks", 13);
    let mut pairs = (0..).map(|nth| [2 * nth % 7, (2 * nth + 1) % 7]);
    // Each round is a little longer than an epoch, so the steps fall at ever different points in
    // one.
    for (round, by_ms) in (0..).zip(amounts) {
        for at_ms in [0, 2_300].map(|ms| EPOCH_MS + 5_300 * round + ms) {
            let pair = pairs.next().unwrap();
            scenario.spec.faults.extend([
                step(at_ms, &pair, by_ms),
                step(at_ms + 2_000, &pair, -by_ms),
            ]);
        }
    }
    assert_no_client_noticed(&scenario.run(&[]));
}

/// The two busiest validators have had time to get used to slow clocks, and then to fast ones.
#[test]
fn correcting_a_clock_that_has_long_been_wrong_costs_nothing() {
    let mut scenario = Scenario::calm("corrected-clocks", 14);
    scenario.spec.faults = vec![
        step(0, &[0], -30_000),
        step(0, &[1], -HOUR_MS),
        step(17_000, &[0], 30_000),
        step(19_500, &[1], HOUR_MS),
        step(25_000, &[0], 30_000),
        step(25_000, &[1], HOUR_MS),
        step(42_000, &[0], -30_000),
        step(43_900, &[1], -HOUR_MS),
    ];
    assert_no_client_noticed(&scenario.run(&[]));
}
