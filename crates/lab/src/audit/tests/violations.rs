//! Tests of the audit's rules for promises 1 to 4.

use tidemark_types::{RefusalCode, ValidatorSet};

use super::*;

/// A claim of epoch 3 that the honest record lacks.
fn extra() -> Claim {
    claim(3, 0, 7, BLUE)
}

fn list_late(record: &mut RunRecord, batch: usize, claim: Claim) {
    entries(record, batch).push(Entry {
        claim,
        listing: Listing::Late,
    });
}

fn rival_report(record: &mut RunRecord, signed: bool) {
    let rival = Sighting {
        hash: RED,
        signed,
        ..record.anchored[4]
    };
    record
        .reports
        .push(EpochReport::Final(ValidatorId(2), rival));
}

#[test]
fn an_honest_record_breaks_no_promise() {
    assert_eq!(found(|_| {}), []);
}

#[test]
fn a_validator_that_reports_another_batch_is_caught() {
    assert_eq!(
        found(|record| rival_report(record, true)),
        [Kind::RivalBatches]
    );
}

#[test]
fn an_anchor_log_that_rewrites_a_batch_is_caught() {
    assert_eq!(
        found(|record| record.anchored[4].hash = RED),
        [Kind::RivalBatches]
    );
}

#[test]
fn a_batch_without_a_quorums_signatures_is_caught() {
    assert_eq!(
        found(|record| record.anchored[4].signed = false),
        [Kind::UnsignedBatch]
    );
}

#[test]
fn a_known_liar_is_excused_for_anything_but_a_rival_that_a_quorum_signed() {
    let lie = |signed| {
        found(|record| {
            record.conditions.liars = ValidatorSet::of(ValidatorId(2));
            rival_report(record, signed);
        })
    };
    assert_eq!(lie(false), []);
    assert_eq!(lie(true), [Kind::RivalBatches]);
}

#[test]
fn a_receipted_submission_must_be_listed_by_its_deadline() {
    let listed_in = |batch: Option<usize>| {
        found(|record| {
            record.sends.push(receipted(extra(), at(4, 100)));
            batch
                .into_iter()
                .for_each(|batch| list_late(record, batch, extra()));
        })
    };
    assert_eq!(listed_in(Some(4)), []);
    assert_eq!(listed_in(Some(5)), [Kind::ReceiptNotHonoured]);
    assert_eq!(listed_in(None), [Kind::ReceiptNotHonoured]);
}

#[test]
fn a_refused_submission_may_be_listed_or_not() {
    let outcome = SendOutcome::Refused(RefusalCode::NoQuorum);
    let refused = Sent {
        outcome,
        ..receipted(extra(), at(4, 100))
    };
    assert_eq!(found(|record| record.sends.push(refused)), []);
    let listed = found(|record| {
        record.sends.push(refused);
        list_late(record, 4, extra());
    });
    assert_eq!(listed, []);
}

#[test]
fn a_late_mark_that_is_missing_or_undeserved_or_ahead_of_time_is_caught() {
    let listed = |batch, listing| {
        found(|record| {
            record.sends.push(receipted(extra(), at(4, 100)));
            entries(record, batch).push(Entry {
                claim: extra(),
                listing,
            });
        })
    };
    assert_eq!(listed(4, Listing::Counted), [Kind::WrongLateMark]);
    assert_eq!(listed(2, Listing::Counted), [Kind::WrongLateMark]);
    assert_eq!(
        found(|record| entries(record, 3)[0].listing = Listing::Late),
        [Kind::WrongLateMark]
    );
}

#[test]
fn a_submission_listed_twice_is_caught_in_one_batch_or_two() {
    assert_eq!(
        found(|record| list_late(record, 4, claim(3, 0, 0, RED))),
        [Kind::ListedTwice]
    );
    assert_eq!(
        found(|record| entries(record, 3).extend_from_within(..1)),
        [Kind::ListedTwice]
    );
}

#[test]
fn a_forgery_that_is_listed_or_receipted_is_caught() {
    let forgery = Sent {
        forged: true,
        ..receipted(extra(), at(4, 100))
    };
    let receipted = found(|record| record.sends.push(forgery));
    assert_eq!(receipted, [Kind::ReceiptNotHonoured, Kind::ForgeryAccepted]);
    let listed = found(|record| {
        record.sends.push(Sent {
            outcome: SendOutcome::Unanswered,
            ..forgery
        });
        list_late(record, 4, extra());
    });
    assert_eq!(listed, [Kind::ForgeryAccepted]);
}

#[test]
fn a_forged_copy_does_not_discredit_the_real_submission() {
    let outcome = SendOutcome::Refused(RefusalCode::BadSignature);
    let copy = found(|record| {
        record.sends.push(Sent {
            forged: true,
            outcome,
            ..record.sends[0]
        })
    });
    assert_eq!(copy, []);
}

#[test]
fn an_invented_entry_is_caught_unless_others_hold_its_key() {
    assert_eq!(
        found(|record| list_late(record, 4, extra())),
        [Kind::NeverSent]
    );
    let declared = found(|record| {
        record.conditions.other_submitters.push(extra().submitter);
        list_late(record, 4, extra());
    });
    assert_eq!(declared, []);
}

#[test]
fn other_traffic_is_excused_only_if_its_submitter_is_in_that_epochs_registry() {
    let newcomer = claim(3, 0, 8, BLUE);
    let found_of = |claim, amended_from: u64| {
        found(|record| {
            let mut charter = record.genesis.charter().clone();
            charter.submitters = registry(1, 9);
            let amended = Genesis::new(charter).unwrap().registry().clone();
            let later = (amended_from..EPOCHS).map(|it| (Epoch(it), amended.clone()));
            record.registries.extend(later);
            list_late(record, 4, claim);
            let others = crate::audit::listing::registered_bystanders(record);
            record.conditions.other_submitters.extend(others);
        })
    };
    assert_eq!(found_of(extra(), EPOCHS), []);
    assert_eq!(found_of(newcomer, 4), []);
    assert_eq!(found_of(newcomer, 5), [Kind::NeverSent]);
    assert_eq!(found_of(claim(3, 1, 2, BLUE), 4), [Kind::NeverSent]);
}

#[test]
fn a_conflict_mark_that_is_missing_or_undeserved_is_caught() {
    let marked =
        |place: usize, listing| found(|record| entries(record, 3)[place].listing = listing);
    assert_eq!(marked(6, Listing::Counted), [Kind::WrongConflictMark]);
    assert_eq!(marked(0, Listing::Conflict), [Kind::WrongConflictMark]);
}

#[test]
fn every_kind_of_wrong_result_is_caught() {
    let doctors: [fn(&mut Vec<ProjectResult>); 8] = [
        |results| results[0].hash = Some(BLUE),
        |results| results[0].hash = None,
        |results| results[0].backers = 3,
        |results| results[1].hash = Some(RED),
        |results| {
            results[2] = ProjectResult {
                hash: Some(RED),
                submitters: 1,
                ..results[2]
            }
        },
        |results| results.truncate(2),
        |results| results.push(results[2]),
        |results| results.push(ProjectResult::unsubmitted(ProjectId(3))),
    ];
    for doctor in doctors {
        assert_eq!(
            found(|record| doctor(&mut record.batches[3].results)),
            [Kind::WrongResult]
        );
    }
}

#[test]
fn an_anchor_log_that_skips_or_swaps_epochs_is_caught() {
    assert_eq!(
        found(|record| _ = record.anchored.remove(4)),
        [Kind::OutOfOrder]
    );
    assert_eq!(
        found(|record| record.anchored.swap(4, 5)),
        [Kind::OutOfOrder]
    );
    assert_eq!(
        found(|record| _ = record.batches.remove(4)),
        [Kind::OutOfOrder]
    );
}

/// Changes the last header, and has everyone agree on the change.
fn with_last_header(change: impl FnOnce(&mut BatchHeader)) -> Vec<Kind> {
    found(|record| {
        change(&mut record.batches[9].header);
        record.anchored[9].hash = record.batches[9].header.hash();
        record.reports.clear();
    })
}

#[test]
fn a_broken_link_is_caught() {
    assert_eq!(
        with_last_header(|header| header.previous = RED),
        [Kind::OutOfOrder]
    );
}

#[test]
fn a_gap_with_contents_is_caught() {
    assert_eq!(
        with_last_header(|header| header.digests = ValidatorSet::EMPTY),
        [Kind::GapNotEmpty]
    );
}

#[test]
fn an_anchored_batch_that_is_gone_afterwards_is_caught() {
    assert_eq!(
        found(|record| record.batches.truncate(9)),
        [Kind::BatchLost]
    );
    assert_eq!(
        found(|record| record.batches[4].entries = None),
        [Kind::BatchLost]
    );
}

#[test]
fn a_validator_may_deny_a_batch_that_it_reported_only_if_it_lost_its_disk() {
    let denial = EpochReport::NotFinal(ValidatorId(1), Epoch(5));
    assert_eq!(
        found(|record| record.reports.push(denial)),
        [Kind::BatchLost]
    );
    let wiped = |ready_at: Option<u64>| {
        found(|record| {
            record.reports.push(denial);
            play(
                record,
                at(9, 0),
                Action::Wipe {
                    validators: vec![1],
                },
            );
            let validator = ValidatorId(1);
            (record.recoveries)
                .extend(ready_at.map(|at_ms| crate::record::RecoveryReport { validator, at_ms }));
        })
    };
    assert_eq!(wiped(None), []);
    assert_eq!(wiped(Some(at(9, 1))), [Kind::BatchLost]);
}

#[test]
fn a_flood_of_violations_is_cut_to_examples_and_a_count() {
    let mut record = honest();
    record.sends.clear();
    let violations = crate::audit::violations(&record);
    assert_eq!(violations.len(), 11);
    assert_eq!(violations[10].evidence, "and 70 more of the same kind");
}

/// What the audit finds if batch 5 is anchored 300 ms early, after these steps of these clocks.
fn found_of_early_batch(steps: &[(u64, &[usize], i64)], doctor: fn(&mut RunRecord)) -> Vec<Kind> {
    found(|record| {
        record.anchored[5].at_ms = at(5, 700);
        for &(at_ms, validators, by_ms) in steps {
            play(
                record,
                at_ms,
                Action::StepClock {
                    validators: validators.into(),
                    by_ms,
                },
            );
        }
        doctor(record);
    })
}

#[test]
fn a_batch_before_its_cutoff_is_caught_however_wrong_f_clocks_are_at_a_time() {
    let in_turn: [(_, &[_], _); 3] = [
        (at(1, 0), &[0], 60_000),
        (at(2, 0), &[0], -60_000),
        (at(3, 0), &[1], 60_000),
    ];
    assert_eq!(found_of_early_batch(&[], |_| {}), [Kind::EarlyBatch]);
    assert_eq!(found_of_early_batch(&in_turn, |_| {}), [Kind::EarlyBatch]);
}

#[test]
fn a_batch_may_be_as_early_as_f_plus_one_clocks_have_been_and_no_earlier() {
    let is_excused =
        |steps: &[(u64, &[usize], i64)], doctor| found_of_early_batch(steps, doctor).is_empty();
    assert!(is_excused(&[], |record| record.conditions.clock_skew_ms = 300));
    assert!(!is_excused(&[], |record| record.conditions.clock_skew_ms = 299));
    assert!(is_excused(&[(at(1, 0), &[0, 1], 300)], |_| {}));
    assert!(!is_excused(
        &[(at(1, 0), &[0], 60_000), (at(1, 0), &[1], 299)],
        |_| {}
    ));
    assert!(is_excused(
        &[(at(1, 0), &[0, 1], 60_000), (at(2, 0), &[0, 1], -60_000)],
        |_| {}
    ));
    assert!(!is_excused(&[(at(5, 701), &[0, 1], 60_000)], |_| {}));
    let liar = |record: &mut RunRecord| _ = record.conditions.liars.insert(ValidatorId(3));
    assert!(is_excused(&[(at(1, 0), &[0], 300)], liar));
}
