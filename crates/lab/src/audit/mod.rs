//! Checks a [`RunRecord`] against the five promises, and measures it.
//!
//! The rules are pure functions of the record. They share no code with the protocol: majorities
//! are counted afresh from the entries, and the entries are matched against what clients sent.
//!
//! | promise | rules |
//! |---|---|
//! | 1, one batch an epoch | `chain` |
//! | 2, a receipt is honoured | `listing` |
//! | 3, counted once, by strict majority | `listing`, `tally`, `timeliness`, `trouble`, `turnout` |
//! | 4, in order and for good | `chain` |
//! | 5, pauses without a quorum and resumes with one | `outage` |

mod args;
mod by_epoch;
mod chain;
mod figures;
mod history;
mod listing;
mod outage;
mod phase;
mod spread;
mod tally;
#[cfg(test)]
mod tests;
mod timeline;
mod timeliness;
mod trouble;
mod turnout;
mod violation;

pub use args::Args;
pub use by_epoch::EpochClients;
pub use figures::{ClientFigures, EpochLag, Figures};
pub use phase::Phase;
pub use spread::Spread;
use timeline::Timeline;
pub use turnout::ResultFigures;
use violation::Findings;
pub use violation::{Kind, Violation};

use crate::record::RunRecord;

/// Every broken promise in the record, with its evidence.
pub fn violations(record: &RunRecord) -> Vec<Violation> {
    let timeline = Timeline::of(record);
    let mut findings = Findings::default();
    chain::check(record, &timeline, &mut findings);
    tally::check(record, &mut findings);
    outage::check_batches(record, &timeline, &mut findings);
    trouble::check(record, &timeline, &mut findings);
    turnout::check(record, &mut findings);
    let is_cutoff_certain = timeliness::is_cutoff_certain(record);
    let listings = listing::Rules::new(record);
    history::for_each(record, |history| {
        listings.check(history, &mut findings);
        if is_cutoff_certain {
            timeliness::check_vote(record, history, &mut findings);
        }
        outage::check_receipt(record, &timeline, history, &mut findings);
    });
    findings.into_violations()
}

/// Every epoch that was anchored, but only after a sound quorum had had two epoch lengths for it.
///
/// These are not among the [`violations`], since a record does not tell whether the mesh was
/// overloaded or its links were slow, and then no bound on lag is promised.
pub fn stalls_that_ended(record: &RunRecord) -> Vec<Violation> {
    let mut findings = Findings::default();
    outage::check_every_epoch(record, &Timeline::of(record), &mut findings);
    findings.into_violations()
}

/// Only those of the [`figures()`] that compare the results with the votes that were sent.
pub fn results(record: &RunRecord) -> ResultFigures {
    turnout::by_epoch(record).into_values().sum()
}

/// The benchmark's figures, as far as clients and readers can see them.
pub fn figures(record: &RunRecord) -> Figures {
    Figures::of(record, &Timeline::of(record))
}
