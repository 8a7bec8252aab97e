//! Disks that are empty, old or damaged.
//!
//! Once two validators have recovered, each script kills two others. The epochs after that need the
//! votes of both that recovered.

use crate::harness::{Run, Scenario};

fn assert_recovered_and_voting(run: &Run) {
    run.assert_all_but_a_thousandth_receipted();
    run.assert_whole_history_at(&[0, 1]);
    for log in ["logs/validator-0.log", "logs/validator-1.log"] {
        assert!(
            run.read(log).contains("whole again"),
            "{log} shows no recovery"
        );
    }
    let last_fault_ms = run.record.conditions.faults.last().unwrap().at_ms;
    assert!(
        last_fault_ms
            < run
                .record
                .genesis
                .start_ms(run.record.measured.end.minus(1))
    );
}

#[test]
fn wiped_validators_refill_their_history_and_vote_again() {
    assert_recovered_and_voting(&Scenario::scripted("wiped", 14).run(&[]));
}

#[test]
fn validators_restored_from_old_backups_catch_up_and_vote_again() {
    assert_recovered_and_voting(&Scenario::scripted("rolled-back", 14).run(&[]));
}

#[test]
fn validators_with_damaged_disks_catch_up_and_vote_again() {
    assert_recovered_and_voting(&Scenario::scripted("damaged", 14).run(&[]));
}

#[test]
fn every_disk_can_be_replaced_in_turn_with_nothing_lost() {
    let run = Scenario::scripted("every-disk-replaced", 45).run(&[]);
    run.assert_all_but_a_thousandth_receipted();
    run.assert_whole_history_at(&[0, 1, 2, 3, 4, 5, 6]);
}

#[test]
fn an_anchor_log_that_loses_its_disk_is_refilled() {
    let run = Scenario::scripted("anchor-disk-lost", 7).run(&[]);
    run.assert_all_but_a_thousandth_receipted();
    assert!(run.record.batches[0].header.epoch <= run.record.measured.start);
}
