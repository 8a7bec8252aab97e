//! Tests of the audit's rules for troubled epochs.

use tidemark_types::RefusalCode;

use super::*;

/// Has the last header state this trouble, and everyone agree on it. Its only majority is then withheld.
fn make_troubled(record: &mut RunRecord, numbers: &[u32]) {
    let batch = &mut record.batches[9];
    batch.header.schedule.handicaps_ms.extend(numbers);
    batch.results[0].hash = None;
    record.anchored[9].hash = batch.header.hash();
    record.reports.clear();
}

/// What is found if the last epoch is troubled, and these submitters also back project 0's majority.
fn found_with(backers: u32, numbers: &[u32], hash: Option<Hash>) -> Vec<Kind> {
    found(|record| {
        make_troubled(record, numbers);
        for submitter in 3..3 + backers {
            let (claim, listing) = (claim(9, 0, submitter, RED), Listing::Counted);
            record.sends.push(receipted(claim, at(9, 100)));
            entries(record, 9).push(Entry { claim, listing });
        }
        let result = &mut record.batches[9].results[0];
        (result.hash, result.backers, result.submitters) = (hash, 2 + backers, 3 + backers);
    })
}

#[test]
fn a_troubled_batch_must_withhold_a_small_lead_and_publish_most_of_the_keys() {
    assert_eq!(found_with(0, &[1, 8, 3, 2], None), []);
    assert_eq!(found_with(0, &[1, 8, 3, 2], Some(RED)), [Kind::WrongResult]);
    assert_eq!(found_with(2, &[2, 8, 5, 4], Some(RED)), [Kind::WrongResult]);
    assert_eq!(found_with(3, &[2, 8, 6, 5], Some(RED)), []);
    assert_eq!(found_with(3, &[2, 8, 6, 5], None), [Kind::WrongResult]);
}

#[test]
fn a_lead_stands_at_over_three_deviations_and_in_an_outage_only_with_most_of_the_keys() {
    let publishes = |numbers: [u32; 4], backers, submitters| {
        let mut header = honest().batches.remove(0).header;
        header.schedule.handicaps_ms.extend(numbers);
        let trouble = crate::audit::trouble::StatedTrouble::of(&header).unwrap();
        trouble.publishes(&ProjectResult {
            backers,
            submitters,
            ..RESULTS[0]
        })
    };
    assert!(!publishes([1, 900, 850, 850], 2, 2));
    assert!(publishes([1, 900, 851, 851], 2, 2));
    assert!(!publishes([2, 900, 900, 900], 450, 450));
    assert!(publishes([2, 900, 451, 0], 451, 451));
    assert!(publishes([1, 900, 50, 0], 50, 50));
}

#[test]
fn numbers_that_do_not_fit_the_batch_or_the_registry_are_caught() {
    let wrong: [&[u32]; 5] = [
        &[3, 8, 3, 2],
        &[1, 9, 3, 2],
        &[1, 8, 4, 2],
        &[1, 8, 3, 4],
        &[1, 8, 3],
    ];
    for numbers in wrong {
        let kinds = found_with(0, numbers, None);
        assert!(
            kinds.contains(&Kind::WrongTrouble),
            "{numbers:?}: {kinds:?}"
        );
    }
}

#[test]
fn withholding_is_caught_unless_over_f_validators_were_faulty_or_may_have_been_overloaded() {
    let is_caught = |doctor: fn(&mut RunRecord)| {
        let kinds = found(|record| {
            record.batches[6].header.schedule.open[0].epoch = Epoch(9);
            make_troubled(record, &[1, 8, 3, 2]);
            doctor(record);
        });
        kinds.contains(&Kind::WithheldWithoutCause)
    };
    fn slow_receipt(record: &mut RunRecord) {
        let (wait_us, deadline) = (1_500_000, Epoch(9));
        record.sends[72].outcome = SendOutcome::Receipt { wait_us, deadline };
    }
    assert!(is_caught(|_| {}));
    assert!(is_caught(|it| play(it, at(9, 500), kill(&[0]))));
    assert!(!is_caught(|it| play(it, at(9, 500), kill(&[0, 1]))));
    assert!(!is_caught(slow_receipt));
    fn serve_promptly(record: &mut RunRecord, validators: &[u32]) {
        for (&submitter, epoch) in validators.iter().flat_map(|it| [(it, 9), (it, 10)]) {
            let vote = claim(epoch, 1, submitter, RED);
            record.sends.push(receipted(vote, at(epoch, 0)));
        }
    }
    assert!(is_caught(|it| {
        slow_receipt(it);
        serve_promptly(it, &[1, 2, 3]);
    }));
    assert!(!is_caught(|it| {
        slow_receipt(it);
        serve_promptly(it, &[0, 2, 3]);
    }));
    assert!(!is_caught(|it| it.anchored[9].at_ms += 4_000));
    assert!(is_caught(|it| {
        it.anchored[9].at_ms += 4_000;
        let votes = (0..6).map(|it| (claim(10, 1, it % 3, RED), at(10 + u64::from(it / 3), 0)));
        it.sends
            .extend(votes.map(|(vote, at_ms)| receipted(vote, at_ms)));
    }));
    assert!(is_caught(|it| {
        slow_receipt(it);
        play(it, at(9, 0), kill(&[0]));
    }));
    assert!(is_caught(|it| {
        play(it, at(6, 0), kill(&[0, 1]));
        play(it, at(7, 50), restart(&[0, 1]));
    }));
}

#[test]
fn an_outage_of_over_two_seconds_must_show_in_a_new_networks_header() {
    let is_caught = |from_ms, numbers: &[u32]| {
        let kinds = found(|record| {
            record.conditions.is_new_network = true;
            play(record, from_ms, kill(&[0, 1]));
            make_troubled(record, numbers);
        });
        kinds.contains(&Kind::OutageUnnoticed)
    };
    assert!(is_caught(at(7, 958), &[]));
    assert!(!is_caught(at(7, 959), &[]));
    assert!(!is_caught(at(7, 958), &[2, 8, 3, 2]));
}

#[test]
fn before_a_networks_first_receipt_only_an_outage_in_the_last_call_must_show() {
    let is_caught = |from_ms, to_ms| {
        let kinds = found(|record| {
            record.conditions.is_new_network = true;
            play(record, from_ms, kill(&[0, 1]));
            play(record, to_ms, restart(&[0, 1]));
        });
        kinds.contains(&Kind::OutageUnnoticed)
    };
    assert!(!is_caught(at(0, 149), at(2, 700)));
    assert!(is_caught(at(0, 149), at(2, 720)));
    assert!(is_caught(at(0, 150), at(2, 700)));
}

#[test]
fn a_hash_that_the_lost_votes_overturn_is_caught_and_a_tie_too_unless_the_epoch_is_troubled() {
    let is_caught = |numbers: &[u32], lost: u32, sent_ms| {
        let kinds = found(|record| {
            make_troubled(record, numbers);
            record.batches[9].results[0].hash = Some(RED);
            record.sends.extend((5..5 + lost).map(|submitter| Sent {
                outcome: SendOutcome::Refused(RefusalCode::Busy),
                ..receipted(claim(9, 0, submitter, BLUE), sent_ms)
            }));
        });
        kinds.contains(&Kind::MinorityResult)
    };
    assert!(is_caught(&[], 1, at(7, 0)));
    assert!(
        !is_caught(&[], 2, at(7, 1)),
        "they had no time to fail over"
    );
    assert!(is_caught(&[1, 8, 3, 2], 2, at(9, 750)));
    assert!(!is_caught(&[1, 8, 3, 2], 1, at(9, 750)));
}
