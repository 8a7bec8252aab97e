use tidemark_types::{RefusalCode, ValidatorSet};

use super::*;
use crate::audit::Phase;
use crate::audit::{Spread, figures};
use crate::record::{Asks, OutcomeWait};

fn refused(claim: Claim, at_ms: u64, code: RefusalCode) -> Sent {
    Sent {
        outcome: SendOutcome::Refused(code),
        ..receipted(claim, at_ms)
    }
}

#[test]
fn lag_counts_from_the_cutoff() {
    let mut record = honest();
    record.anchored[4].at_ms += 700;
    let figures = figures(&record);
    assert_eq!(figures.epochs, 10);
    assert_eq!(
        figures.lag_ms,
        Some(Spread {
            p50: 200.0,
            p99: 900.0,
            max: 900.0
        })
    );
}

#[test]
fn retries_and_forgeries_are_not_counted_as_sent() {
    let mut record = honest();
    let forged = refused(claim(3, 0, 6, RED), at(3, 0), RefusalCode::BadSignature);
    record.sends.extend([
        Sent {
            forged: true,
            ..forged
        },
        refused(record.sends[0].claim, at(0, 50), RefusalCode::Busy),
        refused(claim(0, 0, 7, RED), at(9, 0), RefusalCode::TooLate),
    ]);
    let figures = figures(&record);
    assert_eq!((figures.sent, figures.receipted), (81, 80));
    assert_eq!(Vec::from_iter(figures.refusals), [("too_late", 1)]);
}

#[test]
fn the_two_shares_divide_at_500_ms_and_leave_out_what_was_sent_after_the_cutoff() {
    let mut record = honest();
    for (submitter, ms) in [(5, 500), (6, 501), (7, 1_000)] {
        record.sends.push(refused(
            claim(3, 0, submitter, RED),
            at(3, ms),
            RefusalCode::Busy,
        ));
    }
    entries(&mut record, 4).push(Entry {
        claim: claim(3, 0, 5, RED),
        listing: Listing::Late,
    });
    record.sends[0].at_ms = at(0, 999);
    let sound = figures(&record).sound;
    assert_eq!(sound.on_time_share, Some(79.0 / 80.0));
    assert_eq!(sound.last_moment_share, Some(0.5));
}

#[test]
fn a_batch_that_comes_early_has_a_negative_lag() {
    let mut record = honest();
    record.anchored[4].at_ms -= 700;
    assert_eq!(figures(&record).lag_by_epoch[4].lag_ms, -500);
}

#[test]
fn each_submission_counts_in_the_epoch_in_which_it_was_first_sent() {
    let mut record = honest();
    let late = claim(3, 0, 5, RED);
    record.sends.extend([
        refused(claim(4, 0, 6, RED), at(4, 0), RefusalCode::Busy),
        refused(late, at(4, 900), RefusalCode::Busy),
        Sent {
            outcome: SendOutcome::Receipt {
                wait_us: 70_000,
                deadline: Epoch(5),
            },
            ..receipted(late, at(5, 0))
        },
    ]);
    entries(&mut record, 5).push(Entry {
        claim: late,
        listing: Listing::Late,
    });
    let figures = figures(&record);
    let rows = figures.clients_by_epoch.iter();
    let rows: Vec<_> = rows
        .map(|it| (it.sent, it.receipted, it.on_time, it.receipt_p99_ms))
        .collect();
    assert_eq!(
        rows[3..6],
        [
            (8, 8, 8, Some(50.0)),
            (10, 9, 8, Some(70.0)),
            (8, 8, 8, Some(50.0))
        ]
    );
    assert!(
        figures
            .to_string()
            .contains("max 70 ms, for the 98.780% receipted"),
        "{figures}"
    );
}

#[test]
fn the_report_says_when_the_load_ran_late_for_more_than_a_few_submitters() {
    let mut record = honest();
    let late = |submitter| Sent {
        lateness_us: 101_000,
        ..receipted(claim(2, 0, submitter, RED), at(2, 0))
    };
    record.sends.extend((3..200).map(|submitter| Sent {
        lateness_us: 0,
        ..late(submitter)
    }));
    record.sends.extend([late(0); 1_000]);
    assert!(
        !figures(&record).load_too_late,
        "one flooder has only itself to blame"
    );
    record.sends.extend([late(1), late(2)]);
    let figures = figures(&record);
    assert!(figures.load_too_late);
    assert!(
        figures
            .to_string()
            .contains("THE LOAD RAN TOO LATE TO TRUST in 1 of 10 epochs")
    );
}

#[test]
fn submitters_that_gave_up_on_their_outcomes_are_counted_beside_the_waits() {
    let mut record = honest();
    assert_eq!(figures(&record).outcome_ms, None);
    record.outcome_waits = vec![
        OutcomeWait::Held {
            after_ms: 800,
            sent_in: Epoch(0),
        },
        OutcomeWait::GaveUp,
    ];
    let figures = figures(&record);
    assert_eq!(
        (figures.outcome_ms.unwrap().max, figures.outcomes_missed),
        (800.0, 1)
    );
}

#[test]
fn the_first_epoch_is_reported_apart_from_the_later_ones() {
    let mut record = honest();
    record.sends[0].lateness_us = 900_000;
    record.sends[0].outcome = SendOutcome::Receipt {
        wait_us: 1_500_000,
        deadline: Epoch(0),
    };
    let held = |(after_ms, epoch)| OutcomeWait::Held {
        after_ms,
        sent_in: Epoch(epoch),
    };
    record.outcome_waits = [(3_000, 0), (700, 1), (800, 9)].map(held).into();
    let figures = figures(&record);
    let outline = |it: Phase| {
        let longest = [it.receipt_ms, it.outcome_ms].map(|it| it.unwrap().max);
        (longest, it.load_too_late)
    };
    assert_eq!(outline(figures.first_epoch), ([1_500.0, 3_000.0], true));
    assert_eq!(outline(figures.later_epochs), ([50.0, 800.0], false));
}

#[test]
fn clients_of_faulty_validators_are_reported_apart() {
    let mut record = honest();
    record.conditions.faulty = ValidatorSet::of(ValidatorId(2));
    record.sends[2].outcome = SendOutcome::Receipt {
        wait_us: 1_500_000,
        deadline: Epoch(0),
    };
    let figures = figures(&record);
    assert_eq!(figures.sound.receipt_ms.unwrap().max, 50.0);
    assert_eq!(figures.others.unwrap().receipt_ms.unwrap().max, 1_500.0);
    assert_eq!(figures.receipted, 80);
}

#[test]
fn the_clients_of_faulty_validators_count_among_all_clients() {
    let mut record = honest();
    record.conditions.faulty = ValidatorSet::of(ValidatorId(2));
    record.sends[2].outcome = SendOutcome::Receipt {
        wait_us: 1_500_000,
        deadline: Epoch(0),
    };
    record
        .sends
        .push(refused(claim(3, 0, 6, RED), at(3, 0), RefusalCode::Busy));
    let all = figures(&record).all_clients;
    let waits = all.receipt_ms.unwrap();
    assert_eq!((waits.p50, waits.p99), (50.0, 1_500.0));
    assert_eq!(all.receipted_share, Some(80.0 / 81.0));
}

#[test]
fn the_worst_epoch_counts_every_clients_misses_from_3_s_before_the_cutoff() {
    let mut record = honest();
    assert_eq!(figures(&record).worst_on_time_share, None);
    // The epochs last a second, so these are sent just 3 s before their cutoffs.
    for sent in &mut record.sends[16..] {
        sent.at_ms = at(sent.claim.epoch.0 - 2, 0);
    }
    assert_eq!(figures(&record).worst_on_time_share, Some(1.0));

    record.conditions.faulty = ValidatorSet::of(ValidatorId(2));
    let busy = |epoch, submitter, at_ms| {
        refused(claim(epoch, 0, submitter, RED), at_ms, RefusalCode::Busy)
    };
    let late = claim(5, 0, 5, RED);
    record.sends.extend([
        busy(5, 6, at(3, 0)),
        receipted(late, at(3, 0)),
        busy(5, 7, at(3, 1)),
        Sent {
            forged: true,
            ..busy(5, 4, at(3, 0))
        },
        busy(7, 6, at(3, 0)),
    ]);
    entries(&mut record, 6).push(Entry {
        claim: late,
        listing: Listing::Late,
    });
    assert_eq!(figures(&record).worst_on_time_share, Some(0.8));
}

#[test]
fn asks_are_averaged_over_requests_unless_the_record_has_none() {
    let mut record = honest();
    assert_eq!(figures(&record).asks_per_request, None);
    record.asks = Asks {
        requests: 4,
        asks: 5,
    };
    assert_eq!(figures(&record).asks_per_request, Some(1.25));
}
