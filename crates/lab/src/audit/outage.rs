//! Checks promise 5: the mesh makes no progress without a quorum, and resumes within two epoch
//! lengths of a quorum's return.
//!
//! Work in progress when a quorum is lost may still finish, and acks from before and after a change
//! may add up to a quorum. So a receipt or a batch is a violation only if it both began and ended
//! within one period without a quorum.

use std::ops::Range;

use tidemark_types::Epoch;

use super::history::{self, ClaimHistory, Named};
use super::timeline::SteadyPeriod;
use super::{Findings, Kind, Timeline};
use crate::record::{RunRecord, Sent};

pub(super) fn check_receipt(
    record: &RunRecord,
    timeline: &Timeline,
    history: &ClaimHistory,
    findings: &mut Findings,
) {
    if let (Some(sent), Some(held_ms)) = (history.first_send, history.receipted_ms)
        && let Some(outage) = outage_over(timeline, sent.at_ms, held_ms)
        && !record
            .conditions
            .other_submitters
            .contains(&history.claim.submitter)
    {
        let (claim, sent_ms) = (Named(history.claim), sent.at_ms);
        findings.add(
            Kind::ReceiptWithoutQuorum,
            format_args!(
                "{claim} was first sent at {sent_ms} and receipted at {held_ms}, with no quorum \
                 during {outage:?}"
            ),
        );
    }
}

pub(super) fn check_batches(record: &RunRecord, timeline: &Timeline, findings: &mut Findings) {
    for seen in &record.anchored {
        let cutoff_ms = record.genesis.cutoff_ms(seen.epoch);
        let earliest_close_ms = cutoff_ms.saturating_sub(record.conditions.clock_skew_ms);
        if let Some(outage) = outage_over(timeline, earliest_close_ms, seen.at_ms) {
            findings.add(
                Kind::BatchWithoutQuorum,
                format_args!(
                    "epoch {} ended at {cutoff_ms} and was anchored by {}, with no quorum during \
                     {outage:?}",
                    seen.epoch, seen.at_ms
                ),
            );
        }
    }
    check_resumes(record, timeline, findings);
    check_not_stalled(record, timeline, findings);
}

/// The phase without a quorum that covers both moments, if there is one. In the millisecond in
/// which a quorum was lost, work may have begun just before that.
fn outage_over(timeline: &Timeline, from_ms: u64, to_ms: u64) -> Option<&Range<u64>> {
    let phase = timeline.at(from_ms)?;
    let covers = phase.span.start < from_ms && phase.span.contains(&to_ms);
    (!phase.any_quorum && covers).then_some(&phase.span)
}

fn can_anchor(phase: &SteadyPeriod) -> bool {
    phase.sound_quorum && phase.anchor_up
}

fn allowed_ms(record: &RunRecord) -> u64 {
    2 * u64::from(record.genesis.charter().epoch_ms)
}

/// The periods in which `holds` became true again after being false.
fn returns(
    timeline: &Timeline,
    holds: fn(&SteadyPeriod) -> bool,
) -> impl Iterator<Item = Range<u64>> {
    timeline
        .spans(holds)
        .into_iter()
        .filter(|span| span.start > 0)
}

fn check_resumes(record: &RunRecord, timeline: &Timeline, findings: &mut Findings) {
    let mut check = |what: &str, span: &Range<u64>, waited_ms: u64| {
        if waited_ms > allowed_ms(record) {
            findings.add(
                Kind::SlowResume,
                format_args!(
                    "{what} had not resumed {waited_ms} ms after healing at {}",
                    span.start
                ),
            );
        }
    };
    for span in returns(timeline, |phase| phase.sound_quorum) {
        check(
            "receipts",
            &span,
            wait_for_receipts(record, timeline, &span),
        );
    }
    for span in returns(timeline, can_anchor) {
        check("batches", &span, wait_for_batches(record, &span));
    }
}

/// The longest wait, after a quorum's return, for both receipts and batches.
pub(super) fn resume_ms(record: &RunRecord, timeline: &Timeline) -> Option<u64> {
    returns(timeline, |phase| phase.sound_quorum)
        .map(|span| wait_for_receipts(record, timeline, &span).max(wait_for_batches(record, &span)))
        .max()
}

/// How much of `span` passed before the first fresh receipt. It is zero if nobody asked for one.
fn wait_for_receipts(record: &RunRecord, timeline: &Timeline, span: &Range<u64>) -> u64 {
    let genesis = &record.genesis;
    let present = genesis.epoch_at(span.start);
    let first_epoch = span.start..span.start + u64::from(genesis.charter().epoch_ms);
    let asked = record.sends.iter().any(|sent| {
        !sent.forged
            && first_epoch.contains(&sent.at_ms)
            && sent.claim.epoch == genesis.epoch_at(sent.at_ms)
    });
    if !asked {
        return 0;
    }
    // A receipt from before the outage may reach a slow client after it, and does not show that the
    // mesh has resumed.
    let before = |phase: &&SteadyPeriod| phase.sound_quorum && phase.span.end <= span.start;
    let lost_ms = timeline
        .phases
        .iter()
        .rfind(before)
        .map_or(0, |phase| phase.span.end);
    let fresh = |sent: &&Sent| sent.at_ms + u64::from(sent.lateness_us / 1000) >= lost_ms;
    let held_ms = (record
        .sends
        .iter()
        .filter(fresh)
        .filter_map(history::receipt))
    .filter(|&(held_ms, deadline)| held_ms >= span.start && deadline >= present)
    .fold(span.end, |first_ms, (held_ms, _)| first_ms.min(held_ms));
    held_ms - span.start
}

/// How much of `span` passed before every epoch that had ended by its start was anchored.
fn wait_for_batches(record: &RunRecord, span: &Range<u64>) -> u64 {
    let present = record.genesis.epoch_at(span.start);
    if present <= record.measured.start {
        return 0;
    }
    let seen = record
        .anchored
        .iter()
        .find(|seen| seen.epoch.next() >= present);
    seen.map_or(span.end, |seen| seen.at_ms.clamp(span.start, span.end)) - span.start
}

pub(super) fn check_every_epoch(record: &RunRecord, timeline: &Timeline, findings: &mut Findings) {
    for span in timeline.spans(can_anchor) {
        for seen in &record.anchored {
            let due_ms = span.start.max(record.genesis.cutoff_ms(seen.epoch));
            let (epoch, waited_ms) = (seen.epoch, span.end.min(seen.at_ms).saturating_sub(due_ms));
            if waited_ms > allowed_ms(record) {
                findings.add(
                    Kind::Stalled,
                    format_args!("epoch {epoch} was not anchored for {waited_ms} ms with a quorum"),
                );
            }
        }
    }
}

/// Every measured epoch, and every epoch that a receipt names, must be anchored in the end.
fn check_not_stalled(record: &RunRecord, timeline: &Timeline, findings: &mut Findings) {
    let deadlines = record
        .sends
        .iter()
        .filter_map(history::receipt)
        .map(|(_, epoch)| epoch.next());
    let owed_until = deadlines.fold(record.measured.end, Epoch::max);
    let missing = record
        .anchored
        .last()
        .map_or(record.measured.start, |seen| seen.epoch.next());
    let last_chance = timeline
        .spans(can_anchor)
        .pop()
        .filter(|span| span.end == record.ended_ms);
    if let Some(span) = last_chance.filter(|_| missing < owed_until) {
        let waited_ms = span
            .end
            .saturating_sub(span.start.max(record.genesis.cutoff_ms(missing)));
        if waited_ms > allowed_ms(record) {
            findings.add(
                Kind::Stalled,
                format_args!("epoch {missing} was not anchored in {waited_ms} ms with a quorum"),
            );
        }
    }
}
