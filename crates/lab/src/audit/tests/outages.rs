//! Tests of the audit's rules for promise 5.

use tidemark_types::{RefusalCode, ValidatorSet};

use super::*;
use crate::audit::figures;
use crate::record::RecoveryReport;

/// The harm lasts from 3.5 s to 5.5 s.
fn harm(record: &mut RunRecord, harm: Action, repair: Action) {
    play(record, at(3, 500), harm);
    play(record, at(5, 500), repair);
}

fn refuse_until(record: &mut RunRecord, until_ms: u64) {
    for sent in record
        .sends
        .iter_mut()
        .filter(|sent| (at(3, 500)..until_ms).contains(&sent.at_ms))
    {
        sent.outcome = SendOutcome::Refused(RefusalCode::NoQuorum);
    }
}

fn anchor_nothing_until(record: &mut RunRecord, until_ms: u64) {
    for seen in &mut record.anchored[3..] {
        seen.at_ms = seen.at_ms.max(until_ms);
    }
}

/// The mesh loses its quorum for all of epoch 4, and resumes receipts at 6.15 s and batches at 6.5 s.
fn honest_outage(record: &mut RunRecord) {
    harm(record, kill(&[0, 1]), restart(&[0, 1]));
    make_void(record, 4);
    refuse_until(record, at(5, 500));
    anchor_nothing_until(record, at(6, 500));
}

fn after_outage(doctor: impl FnOnce(&mut RunRecord)) -> Vec<Kind> {
    found(|record| {
        honest_outage(record);
        doctor(record);
    })
}

#[test]
fn a_mesh_that_pauses_and_resumes_breaks_no_promise() {
    assert_eq!(after_outage(|_| {}), []);
    let mut record = honest();
    assert_eq!(figures(&record).resume_ms, None);
    honest_outage(&mut record);
    assert_eq!(figures(&record).resume_ms, Some(1_000));
}

#[test]
fn carrying_on_is_caught_however_the_quorum_was_lost() {
    let validators = || vec![0, 1];
    for (lost, back) in [
        (kill(&[0, 1]), restart(&[0, 1])),
        (
            Action::Pause {
                validators: validators(),
            },
            Action::Resume {
                validators: validators(),
            },
        ),
        (
            Action::Partition {
                sides: vec![vec![0, 1], vec![2, 3]],
            },
            Action::Heal,
        ),
        (
            Action::Partition {
                sides: vec![vec![0, 1]],
            },
            Action::Heal,
        ),
    ] {
        let kinds = found(|record| harm(record, lost, back));
        assert_eq!(
            kinds,
            [
                Kind::ResultWithoutQuorum,
                Kind::ReceiptWithoutQuorum,
                Kind::BatchWithoutQuorum
            ]
        );
    }
}

#[test]
fn a_receipt_may_have_been_acked_in_the_millisecond_in_which_the_quorum_was_lost() {
    let lost_before_the_send = |ms: u64| {
        found(|record| {
            let sent = *record.sends.last().unwrap();
            play(record, sent.at_ms - ms, kill(&[0, 1]));
            play(record, sent.at_ms + 400, restart(&[0, 1]));
        })
        .contains(&Kind::ReceiptWithoutQuorum)
    };
    assert!(!lost_before_the_send(0) && lost_before_the_send(1));
}

#[test]
fn carrying_on_with_a_quorum_left_is_fine() {
    assert_eq!(found(|record| harm(record, kill(&[0]), restart(&[0]))), []);
    let one_cut_off = Action::Partition {
        sides: vec![vec![3]],
    };
    assert_eq!(found(|record| harm(record, one_cut_off, Action::Heal)), []);
}

#[test]
fn slow_receipts_and_slow_batches_after_healing_are_each_caught() {
    assert_eq!(
        after_outage(|record| anchor_nothing_until(record, at(7, 500))),
        []
    );
    assert_eq!(
        after_outage(|record| anchor_nothing_until(record, at(7, 501))),
        [Kind::SlowResume]
    );
    assert_eq!(
        after_outage(|record| refuse_until(record, at(8, 0))),
        [Kind::SlowResume]
    );
}

#[test]
fn a_receipt_from_before_the_outage_that_arrives_after_it_is_no_sign_of_resuming() {
    let kinds = after_outage(|record| {
        refuse_until(record, at(8, 0));
        let earlier = record
            .sends
            .iter_mut()
            .rfind(|sent| sent.at_ms < at(3, 500))
            .unwrap();
        let wait_us = 1000 * (at(5, 510) - earlier.at_ms) as u32;
        earlier.outcome = SendOutcome::Receipt {
            wait_us,
            deadline: Epoch(5),
        };
    });
    assert_eq!(kinds, [Kind::SlowResume]);
}

#[test]
fn batches_are_owed_only_once_the_anchor_log_is_back_too() {
    let anchored_at = |at_ms| {
        after_outage(|record| {
            play(record, at(4, 0), Action::KillAnchor);
            play(record, at(8, 0), Action::RestartAnchor);
            anchor_nothing_until(record, at_ms);
        })
    };
    assert_eq!(anchored_at(at(9, 0)), []);
    assert_eq!(anchored_at(at(10, 500)), [Kind::SlowResume]);
}

#[test]
fn liars_and_lost_disks_do_not_count_toward_a_quorums_return() {
    let slow_after = |prepare: fn(&mut RunRecord)| {
        found(|record| {
            prepare(record);
            harm(record, kill(&[0, 1]), restart(&[1]));
            make_void(record, 4);
            refuse_until(record, at(9, 0));
            anchor_nothing_until(record, at(9, 0));
        })
    };
    fn wipe(record: &mut RunRecord) {
        play(
            record,
            at(1, 0),
            Action::Wipe {
                validators: vec![2],
            },
        );
    }
    assert_eq!(slow_after(|_| {}), [Kind::SlowResume]);
    assert_eq!(
        slow_after(|record| record.conditions.liars = ValidatorSet::of(ValidatorId(2))),
        []
    );
    assert_eq!(slow_after(wipe), []);
    let whole_again = slow_after(|record| {
        wipe(record);
        record.recoveries.push(RecoveryReport {
            validator: ValidatorId(2),
            at_ms: at(3, 0),
        });
    });
    assert_eq!(whole_again, [Kind::SlowResume]);
}

#[test]
fn a_mesh_that_stops_anchoring_is_caught_unless_it_ends_without_a_quorum() {
    let stop = |record: &mut RunRecord| {
        record.anchored.truncate(9);
        record.batches.truncate(9);
    };
    assert_eq!(found(stop), [Kind::Stalled]);
    let mut record = honest();
    stop(&mut record);
    play(&mut record, at(9, 500), kill(&[0, 1]));
    assert_eq!(crate::audit::violations(&record), []);
    assert_eq!(figures(&record).unsettled, VOTES.len() as u64);
}

#[test]
fn a_stall_that_ends_is_caught_unless_there_was_no_quorum() {
    let stalls = |doctor: fn(&mut RunRecord)| {
        let mut record = honest();
        doctor(&mut record);
        let stalls = crate::audit::stalls_that_ended(&record);
        Vec::from_iter(stalls.iter().map(|it| it.kind))
    };
    assert_eq!(stalls(|it| anchor_nothing_until(it, at(6, 0))), []);
    assert_eq!(
        stalls(|it| anchor_nothing_until(it, at(6, 1))),
        [Kind::Stalled]
    );
    assert_eq!(stalls(honest_outage), []);
}

#[test]
fn a_receipt_for_an_epoch_that_is_never_anchored_is_caught() {
    let straggler = receipted(claim(9, 0, 7, RED), at(10, 100));
    let kinds = found(|record| {
        record.sends.push(straggler);
        record.ended_ms = at(14, 0);
    });
    assert_eq!(kinds, [Kind::Stalled]);
}
