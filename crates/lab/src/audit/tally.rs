//! Checks promise 3 for one batch, by recounting each project's majority from its entries and header.

use std::collections::BTreeMap;

use tidemark_types::{Claim, Entry, Epoch, Hash, Listing, ProjectId, ProjectResult};

use super::history::Named;
use super::trouble::{StatedTrouble, is_void};
use super::{Findings, Kind};
use crate::record::RunRecord;

pub(super) fn check(record: &RunRecord, findings: &mut Findings) {
    for batch in &record.batches {
        let Some(entries) = &batch.entries else {
            continue;
        };
        let epoch = batch.header.epoch;
        // It has nothing to count, and `trouble` checks that it had a cause.
        if !record.conditions.is_new_network && is_void(batch) {
            continue;
        }
        check_late_marks(epoch, entries, findings);

        let mut on_time: Vec<_> = entries.iter().filter(|e| e.claim.epoch == epoch).collect();
        on_time.sort_by_key(|entry| (entry.claim.project, entry.claim.submitter));
        let trouble = StatedTrouble::of(&batch.header);
        let counted: Vec<_> = on_time
            .chunk_by(|a, b| a.claim.project == b.claim.project)
            .map(|entries| {
                check_conflict_marks(entries, findings);
                let result = majority(&Vec::from_iter(entries.iter().map(|it| &it.claim)));
                let hash = (result.hash).filter(|_| trouble.is_none_or(|it| it.publishes(&result)));
                ProjectResult { hash, ..result }
            })
            .collect();
        compare(epoch, &batch.results, &counted, findings);
    }
}

fn check_late_marks(epoch: Epoch, entries: &[Entry], findings: &mut Findings) {
    for Entry { claim, listing } in entries {
        if claim.epoch > epoch || (claim.epoch < epoch) != (*listing == Listing::Late) {
            findings.add(
                Kind::WrongLateMark,
                format_args!("batch {epoch} lists {} as {listing:?}", Named(claim)),
            );
        }
    }
}

/// Checks the marks of one project's on-time entries, which are in order of submitter.
fn check_conflict_marks(entries: &[&Entry], findings: &mut Findings) {
    for own in entries.chunk_by(|a, b| a.claim.submitter == b.claim.submitter) {
        let conflict = own.iter().any(|it| it.claim.hash != own[0].claim.hash);
        for entry in own
            .iter()
            .filter(|entry| (entry.listing == Listing::Conflict) != conflict)
        {
            let (claim, listing, hashes) = (Named(&entry.claim), entry.listing, own.len());
            findings.add(
                Kind::WrongConflictMark,
                format_args!("{claim} is listed as {listing:?}, as one of {hashes} on time"),
            );
        }
    }
}

/// The strict majority of one project's votes, which are in order of submitter and may repeat.
pub(super) fn majority(votes: &[&Claim]) -> ProjectResult {
    let mut submitters = 0;
    let mut backers = BTreeMap::<Hash, u32>::new();
    for own in votes.chunk_by(|a, b| a.submitter == b.submitter) {
        submitters += 1;
        if own.iter().all(|it| it.hash == own[0].hash) {
            *backers.entry(own[0].hash).or_default() += 1;
        }
    }
    let best = backers.into_iter().max_by_key(|&(_, backers)| backers);
    ProjectResult {
        project: votes[0].project,
        hash: best
            .filter(|&(_, backers)| 2 * backers > submitters)
            .map(|(hash, _)| hash),
        backers: best.map_or(0, |(_, backers)| backers),
        submitters,
    }
}

fn compare(
    epoch: Epoch,
    stated: &[ProjectResult],
    counted: &[ProjectResult],
    findings: &mut Findings,
) {
    let mut projects = BTreeMap::<ProjectId, [Vec<&ProjectResult>; 2]>::new();
    for (side, results) in [stated, counted].into_iter().enumerate() {
        for result in results {
            projects.entry(result.project).or_default()[side].push(result);
        }
    }
    for [stated, counted] in projects
        .values()
        .filter(|[stated, counted]| stated != counted)
    {
        findings.add(
            Kind::WrongResult,
            format_args!("batch {epoch} states {stated:?}, but its entries give {counted:?}"),
        );
    }
}
