//! Tests of the audit's rules on which votes and epochs may decide a result.

use tidemark_types::ValidatorSet;

use super::*;

/// Has the first vote of epoch 3 sent this long after its cutoff.
fn send_late(record: &mut RunRecord, late_ms: u64) {
    let mut sends = record.sends.iter_mut();
    sends.find(|it| it.claim.epoch == Epoch(3)).unwrap().at_ms = at(4, late_ms);
}

/// What is found if epoch 2, which the first batch names as open, is void.
fn found_if_void(doctor: impl FnOnce(&mut RunRecord)) -> Vec<Kind> {
    found(|record| {
        make_void(record, 2);
        doctor(record);
    })
}

#[test]
fn a_vote_that_counts_is_caught_if_it_was_sent_over_a_second_after_its_cutoff() {
    assert_eq!(found(|record| send_late(record, 1000)), []);
    assert_eq!(
        found(|record| send_late(record, 1001)),
        [Kind::OverdueCounted]
    );
}

#[test]
fn among_liars_too_unless_its_project_gets_no_hash() {
    let found_among_liars = |project| {
        found(|record| {
            let mut sends = record.sends.iter_mut();
            let sent = sends.find(|it| it.claim == claim(3, project, 0, RED));
            sent.unwrap().at_ms = at(4, 1001);
            record.conditions.liars = ValidatorSet::of(ValidatorId(2));
        })
    };
    assert_eq!(found_among_liars(0), [Kind::OverdueCounted]);
    assert_eq!(found_among_liars(1), []);
}

#[test]
fn results_of_an_epoch_with_no_quorum_are_caught_although_a_validator_lies() {
    let kinds = found(|record| {
        record.conditions.liars = ValidatorSet::of(ValidatorId(2));
        play(record, at(3, 500), kill(&[0, 1]));
        play(record, at(5, 500), restart(&[0, 1]));
    });
    assert!(kinds.contains(&Kind::ResultWithoutQuorum), "{kinds:?}");
}

#[test]
fn a_void_epoch_is_caught_unless_more_than_f_validators_were_faulty() {
    let liar = |record: &mut RunRecord| record.conditions.liars = ValidatorSet::of(ValidatorId(2));
    let crash = |record: &mut RunRecord| play(record, at(1, 0), kill(&[0]));
    let cut = |record: &mut RunRecord| {
        let sides = vec![vec![3]];
        play(record, at(1, 0), Action::Partition { sides });
    };
    for one_fault in [|_: &mut RunRecord| {}, liar, crash, cut] {
        assert_eq!(found_if_void(one_fault), [Kind::VoidWithoutCause]);
    }
    for second in [liar, cut] {
        let kinds = found_if_void(|record| {
            crash(record);
            second(record);
        });
        assert!(!kinds.contains(&Kind::VoidWithoutCause), "{kinds:?}");
    }
}

#[test]
fn an_epoch_that_opened_after_its_start_may_be_void() {
    assert_eq!(found_if_void(|it| it.anchored[0].at_ms = at(2, 1)), []);
}

#[test]
fn an_epoch_that_is_void_only_in_part_is_caught() {
    let kinds = found(|record| {
        make_void(record, 3);
        entries(record, 3)[0].listing = Listing::Counted;
    });
    assert!(kinds.contains(&Kind::WrongLateMark), "{kinds:?}");
}

#[test]
fn a_new_network_lists_no_timely_vote_as_late_whatever_its_faults() {
    let kinds = found_if_void(|record| {
        record.anchored[0].at_ms = at(2, 1);
        record.conditions.is_new_network = true;
    });
    assert!(kinds.contains(&Kind::WrongLateMark), "{kinds:?}");
}
