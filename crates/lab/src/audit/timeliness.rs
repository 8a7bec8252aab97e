//! Checks which votes may decide a result: none that was first sent well after its cutoff, and none
//! of an epoch that had no quorum. Also checks that no healthy epoch is void.

use tidemark_types::{Epoch, Listing};

use super::history::{ClaimHistory, Named};
use super::{Findings, Kind, Timeline};
use crate::record::{RecordedBatch, RunRecord};
use crate::workload::Action;

/// For how long after its cutoff an honest validator may still take a vote as timely.
const OVERTIME_MS: u64 = 1000;
/// Validators ride out a shorter loss of their quorum, and go on taking votes.
const SILENCE_MS: u64 = 1500;

/// A liar can backdate a vote in its own lane, and a stepped clock moves the cutoff.
pub(super) fn is_cutoff_certain(record: &RunRecord) -> bool {
    let mut actions = record.conditions.faults.iter().map(|it| &it.action);
    record.conditions.liars.is_empty() && !actions.any(|it| matches!(it, Action::StepClock { .. }))
}

pub(super) fn check_vote(record: &RunRecord, history: &ClaimHistory, findings: &mut Findings) {
    let (claim, epoch) = (Named(history.claim), history.claim.epoch);
    let sent_ms = history.first_send.map_or(0, |it| it.at_ms);
    let late_ms = sent_ms.saturating_sub(record.genesis.cutoff_ms(epoch));
    let mut batches = record.batches.iter();
    if late_ms > OVERTIME_MS + record.conditions.clock_skew_ms
        && history.listed == Some(epoch)
        && batches.any(|it| it.header.epoch == epoch && !it.results.is_empty())
        && !(record.conditions.other_submitters).contains(&history.claim.submitter)
    {
        findings.add(
            Kind::OverdueCounted,
            format_args!("{claim} was first sent {late_ms} ms after its cutoff, and counted"),
        );
    }
}

pub(super) fn check_epochs(record: &RunRecord, timeline: &Timeline, findings: &mut Findings) {
    let (genesis, skew_ms) = (&record.genesis, record.conditions.clock_skew_ms);
    let epoch_ms = u64::from(genesis.charter().epoch_ms);
    let mut outages = timeline.spans(|it| !it.any_quorum);
    outages.retain(|it| it.end - it.start > SILENCE_MS);
    for batch in &record.batches {
        let epoch = batch.header.epoch;
        let from_ms = genesis.start_ms(epoch).saturating_sub(skew_ms);
        let to_ms = genesis.cutoff_ms(epoch) + skew_ms;
        let mut outages = outages.iter();
        if let Some(outage) = outages.find(|it| it.start < from_ms && to_ms < it.end)
            && !batch.results.is_empty()
        {
            findings.add(
                Kind::ResultWithoutQuorum,
                format_args!("epoch {epoch} has results, with no quorum during {outage:?}"),
            );
        }
        // A mesh has two epochs in which to resume.
        let troubled = timeline.troubled(from_ms.saturating_sub(2 * epoch_ms)..to_ms);
        if is_void(batch)
            && troubled.len() <= genesis.committee().faults()
            && opened_by_ms(record, epoch).is_some_and(|it| it <= from_ms)
        {
            findings.add(
                Kind::VoidWithoutCause,
                format_args!("epoch {epoch} is void, though a sound quorum was there"),
            );
        }
    }
}

/// Whether a batch lists claims of its own epoch, but all as late, and has no results.
pub(super) fn is_void(batch: &RecordedBatch) -> bool {
    let (epoch, entries) = (batch.header.epoch, || batch.entries.iter().flatten());
    batch.results.is_empty()
        && entries().any(|it| it.claim.epoch == epoch)
        && entries().all(|it| it.claim.epoch <= epoch && it.listing == Listing::Late)
}

/// When the batch that opened an epoch was anchored.
fn opened_by_ms(record: &RunRecord, epoch: Epoch) -> Option<u64> {
    let mut headers = record.batches.iter().map(|it| &it.header);
    let opener = headers.find(|it| it.schedule.open.iter().any(|it| it.epoch == epoch))?;
    let seen = record.anchored.iter().find(|it| it.epoch == opener.epoch);
    Some(seen?.at_ms)
}
