//! Checks promises 1 and 4: there is one batch for each epoch, in order, and none is ever lost or
//! changed.

use std::collections::BTreeMap;
use std::fmt;

use tidemark_types::{Epoch, Hash, ValidatorId};

use super::{Findings, Kind, Timeline};
use crate::record::{EpochReport, RunRecord, Sighting};

#[derive(Clone, Copy)]
enum BatchOrigin {
    Stream,
    FinalReading,
    Validator(ValidatorId),
}

impl fmt::Display for BatchOrigin {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Stream => write!(f, "the anchor log during the run"),
            Self::FinalReading => write!(f, "the anchor log afterwards"),
            Self::Validator(validator) => write!(f, "validator {validator}"),
        }
    }
}

pub(super) fn check(record: &RunRecord, timeline: &Timeline, findings: &mut Findings) {
    check_agreement(record, findings);
    check_order(record, findings);
    check_not_early(record, timeline, findings);
    check_anchored_survive(record, findings);
    check_validators_remember(record, timeline, findings);
}

fn final_reports(record: &RunRecord) -> impl Iterator<Item = (ValidatorId, &Sighting)> {
    record.reports.iter().filter_map(|report| match report {
        EpochReport::Final(validator, sighting) => Some((*validator, sighting)),
        EpochReport::NotFinal(..) => None,
    })
}

fn check_agreement(record: &RunRecord, findings: &mut Findings) {
    let mut first: BTreeMap<Epoch, (Hash, BatchOrigin)> = (record.batches.iter())
        .map(|batch| {
            (
                batch.header.epoch,
                (batch.header.hash(), BatchOrigin::FinalReading),
            )
        })
        .collect();
    // A liar may say what it likes, but must not be able to show a quorum's signatures for it.
    let reported = final_reports(record)
        .filter(|(validator, seen)| seen.signed || !record.conditions.liars.contains(*validator))
        .map(|(validator, seen)| (BatchOrigin::Validator(validator), seen));
    for (source, seen) in record
        .anchored
        .iter()
        .map(|seen| (BatchOrigin::Stream, seen))
        .chain(reported)
    {
        let Sighting { epoch, hash, .. } = *seen;
        if !seen.signed {
            findings.add(
                Kind::UnsignedBatch,
                format_args!("{source} gave batch {epoch} as {hash} without a quorum's signatures"),
            );
        }
        let (other_hash, other) = *first.entry(epoch).or_insert((hash, source));
        if other_hash != hash {
            findings.add(
                Kind::RivalBatches,
                format_args!("batch {epoch} is {hash} at {source}, and {other_hash} at {other}"),
            );
        }
    }
}

fn check_order(record: &RunRecord, findings: &mut Findings) {
    for [before, after] in record.anchored.array_windows() {
        if after.epoch != before.epoch.next() {
            findings.add(
                Kind::OutOfOrder,
                format_args!(
                    "the anchor log gave batch {} after {}",
                    after.epoch, before.epoch
                ),
            );
        }
    }
    let mut before = None;
    for batch in &record.batches {
        let header = &batch.header;
        let epoch = header.epoch;
        let expected = before.or((epoch == Epoch(0)).then(|| (epoch, record.genesis.hash())));
        if expected.is_some_and(|expected| expected != (epoch, header.previous)) {
            findings.add(
                Kind::OutOfOrder,
                format_args!("batch {epoch} does not follow from the one anchored before it"),
            );
        }
        if header.is_gap() && (header.entries.count > 0 || header.results.count > 0) {
            findings.add(
                Kind::GapNotEmpty,
                format_args!("batch {epoch} is a gap, but not empty"),
            );
        }
        before = Some((epoch.next(), header.hash()));
    }
}

/// An epoch that is closed early turns away those who submit on time, or lists them as late.
fn check_not_early(record: &RunRecord, timeline: &Timeline, findings: &mut Findings) {
    for seen in &record.anchored {
        let skew_ms = record.conditions.clock_skew_ms;
        let shown_ms = timeline.latest_shown_ms(seen.at_ms).saturating_add(skew_ms);
        if shown_ms < record.genesis.cutoff_ms(seen.epoch) {
            let early_ms = seen.lag_ms(&record.genesis).unsigned_abs();
            findings.add(
                Kind::EarlyBatch,
                format_args!(
                    "batch {} was anchored {early_ms} ms before its cutoff",
                    seen.epoch
                ),
            );
        }
    }
}

fn check_anchored_survive(record: &RunRecord, findings: &mut Findings) {
    let kept = record.batches.last().map(|batch| batch.header.epoch);
    for seen in record
        .anchored
        .iter()
        .filter(|seen| Some(seen.epoch) > kept)
    {
        findings.add(
            Kind::BatchLost,
            format_args!(
                "batch {} was anchored, but the anchor log no longer gives it",
                seen.epoch
            ),
        );
    }
    for batch in record
        .batches
        .iter()
        .filter(|batch| batch.entries.is_none())
    {
        findings.add(
            Kind::BatchLost,
            format_args!(
                "no validator gives the entries of batch {}",
                batch.header.epoch
            ),
        );
    }
}

/// A validator that has reported an epoch as final must hold it, and all before it, ever after.
/// Denials are collected after the run, so a lost disk excuses them only if it is still being refilled.
fn check_validators_remember(record: &RunRecord, timeline: &Timeline, findings: &mut Findings) {
    let excused = record.conditions.liars | timeline.unrecovered;
    let mut highest = BTreeMap::<ValidatorId, Epoch>::new();
    for report in &record.reports {
        match *report {
            EpochReport::Final(validator, Sighting { epoch, .. }) => {
                let highest = highest.entry(validator).or_default();
                *highest = epoch.max(*highest);
            }
            EpochReport::NotFinal(validator, epoch) if !excused.contains(validator) => {
                if let Some(reported) = highest.get(&validator).filter(|&&high| high >= epoch) {
                    findings.add(
                        Kind::BatchLost,
                        format_args!(
                            "validator {validator} reported batch {reported}, and then could not \
                             give batch {epoch}"
                        ),
                    );
                }
            }
            EpochReport::NotFinal(..) => {}
        }
    }
}
