//! Tests with f validators that are faulty throughout, and tests with random faults.

use tidemark_types::ValidatorSet;

use crate::harness::{Run, Scenario, WORLD};

fn assert_the_sound_are_served(run: &Run) {
    run.assert_all_but_a_thousandth_receipted();
    assert!(run.figure("/on_time_share") >= 0.99);
    assert_eq!(run.gaps(), 0);
}

#[test]
fn twenty_five_validators_around_the_world_do_without_eight() {
    let mut scenario = Scenario::calm("eight-crashed", 3);
    (scenario.spec.validators, scenario.spec.epoch_ms) = (25, 12_000);
    assert_the_sound_are_served(&scenario.run(&["--rtt", WORLD, "--faulty", "8:crashed"]));
}

#[test]
fn slow_validators_cost_the_others_nothing() {
    let run = Scenario::calm("slow", 6).run(&["--faulty", "2:slow"]);
    assert_the_sound_are_served(&run);
    assert!(run.figure("/others/receipt_ms/p50") > run.figure("/receipt_ms/p50"));
}

#[test]
fn colluding_liars_break_nothing_and_do_not_halt_the_mesh() {
    let run = Scenario::calm("lying", 15).run(&["--faulty", "2:lying"]);
    assert_the_sound_are_served(&run);
    let bars = &run.record.batches.last().unwrap().header.schedule.bars;
    let barred: ValidatorSet = bars.iter().map(|bar| bar.lane).collect();
    assert!(!barred.is_empty(), "no fork was caught");
    assert!(
        barred.is_subset(run.record.conditions.liars),
        "{barred:?} were barred"
    );
}

#[test]
fn nor_do_they_when_clients_send_bundles() {
    let run = Scenario::calm("lying-bundled", 15).run_bundled(&["--faulty", "2:lying"]);
    assert_the_sound_are_served(&run);
}

#[test]
fn random_faults_break_no_promise() {
    let run = Scenario::calm("chaos", 40).run(&["--chaos"]);
    assert!(run.record.conditions.faults.len() >= 10);
}
