use tidemark_types::{RefusalCode, ValidatorSet};

use super::*;
use crate::audit::{Spread, figures};

fn refused(claim: Claim, at_ms: u64, code: RefusalCode) -> Sent {
    Sent { outcome: Outcome::Refused(code), ..receipted(claim, at_ms) }
}

#[test]
fn lag_counts_from_the_cutoff() {
    let mut record = honest();
    record.anchored[4].at_ms += 700;
    let figures = figures(&record);
    assert_eq!(figures.epochs, 10);
    assert_eq!(figures.lag_ms, Some(Spread { p50: 200.0, p99: 900.0, max: 900.0 }));
}

#[test]
fn retries_and_forgeries_are_not_counted_as_sent() {
    let mut record = honest();
    let forged = refused(claim(3, 0, 6, RED), at(3, 0), RefusalCode::BadSignature);
    record.sends.extend([
        Sent { forged: true, ..forged },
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
        record.sends.push(refused(claim(3, 0, submitter, RED), at(3, ms), RefusalCode::Busy));
    }
    entries(&mut record, 4).push(Entry { claim: claim(3, 0, 5, RED), listing: Listing::Late });
    record.sends[0].at_ms = at(0, 999);
    let sound = figures(&record).sound;
    assert_eq!(sound.on_time_share, Some(79.0 / 80.0));
    assert_eq!(sound.last_moment_share, Some(0.5));
}

#[test]
fn clients_of_faulty_validators_are_reported_apart() {
    let mut record = honest();
    record.conditions.faulty = ValidatorSet::of(ValidatorId(2));
    record.sends[2].outcome = Outcome::Receipt { wait_us: 1_500_000, deadline: Epoch(0) };
    let figures = figures(&record);
    assert_eq!(figures.sound.receipt_ms.unwrap().max, 50.0);
    assert_eq!(figures.others.unwrap().receipt_ms.unwrap().max, 1_500.0);
    assert_eq!(figures.receipted, 80);
}
