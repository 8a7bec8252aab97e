//! Checks that no vote counts that was first sent well after its cutoff.

use super::history::{ClaimHistory, Named};
use super::{Findings, Kind};
use crate::record::RunRecord;
use crate::workload::Action;

/// For how long after its cutoff an honest validator may still take a vote as timely.
const OVERTIME_MS: u64 = 1000;

/// A stepped clock moves the cutoff.
pub(super) fn is_cutoff_certain(record: &RunRecord) -> bool {
    let mut actions = record.conditions.faults.iter().map(|it| &it.action);
    !actions.any(|it| matches!(it, Action::StepClock { .. }))
}

/// A liar can put an overdue vote in its own lane, and a batch cannot tell that from one with a timely
/// receipt. So among liars it may be listed as on time, but its project must then get no hash.
pub(super) fn check_vote(record: &RunRecord, history: &ClaimHistory, findings: &mut Findings) {
    let (claim, conditions) = (history.claim, &record.conditions);
    let sent_ms = history.first_send.map_or(0, |it| it.at_ms);
    let late_ms = sent_ms.saturating_sub(record.genesis.cutoff_ms(claim.epoch));
    let has_hash = || {
        let batches = (record.batches.iter()).filter(|it| it.header.epoch == claim.epoch);
        let mut results = batches.flat_map(|it| &it.results);
        results.any(|it| it.project == claim.project && it.hash.is_some())
    };
    if late_ms > OVERTIME_MS + conditions.clock_skew_ms
        && history.is_on_time
        && !conditions.other_submitters.contains(&claim.submitter)
        && (conditions.liars.is_empty() || has_hash())
    {
        let claim = Named(claim);
        findings.add(
            Kind::OverdueCounted,
            format_args!("{claim} was first sent {late_ms} ms after its cutoff, and counted"),
        );
    }
}
