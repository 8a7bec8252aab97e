//! Checks which votes may decide a result: none that was first sent well after its cutoff, and none
//! of an epoch that had no quorum. Also checks that no healthy epoch is void.

use tidemark_types::{Epoch, Listing};

use super::history::{ClaimHistory, Named};
use super::{Findings, Kind, Timeline};
use crate::record::RunRecord;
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
    let resume_ms = 2 * u64::from(genesis.charter().epoch_ms);
    let mut outages = timeline.spans(|it| !it.any_quorum);
    outages.retain(|it| it.end - it.start > SILENCE_MS);
    let calms = timeline.spans(|it| it.all_sound);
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
        let mut entries = batch.entries.iter().flatten();
        if batch.results.is_empty()
            && entries.any(|it| it.claim.epoch == epoch && it.listing == Listing::Late)
            && (calms.iter()).any(|it| it.start + resume_ms <= from_ms && to_ms < it.end)
            && opened_by_ms(record, epoch).is_some_and(|it| it <= from_ms)
        {
            findings.add(
                Kind::VoidWithoutCause,
                format_args!("epoch {epoch} is void, though every honest validator was there"),
            );
        }
    }
}

/// When the batch that opened an epoch was anchored.
fn opened_by_ms(record: &RunRecord, epoch: Epoch) -> Option<u64> {
    let mut headers = record.batches.iter().map(|it| &it.header);
    let opener = headers.find(|it| it.schedule.open.iter().any(|it| it.epoch == epoch))?;
    let seen = record.anchored.iter().find(|it| it.epoch == opener.epoch);
    Some(seen?.at_ms)
}
