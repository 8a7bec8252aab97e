//! Counts an epoch's claims: decides which ones the batch lists, how it marks each, and which hash
//! wins for each project.
//!
//! A hash wins if more than half of the project's submitters claim it, and the epoch's [`Rule`] lets it
//! stand. A claim for an earlier epoch is listed as late, unless a batch has listed it already, and changes
//! no result.
//!
//! No project depends on another, so a large epoch is counted in *parts*, on several cores. The result
//! is the same on any number of them.

use std::cell::Cell;
use std::ops::Range;

use tidemark_types::{
    Claim, Entries, EntryRow, Epoch, Listing, ProjectResult, Snapshot, Totals, Trouble, parallel,
};

use super::grouped::{Group, GroupedClaims};
use super::trouble::Rule;

/// A part has whole groups, and about this many rows. It takes under a millisecond to count.
pub(super) const PART_ROWS: usize = 1 << 15;

/// What a batch holds besides its header.
#[derive(Default)]
pub(super) struct Contents {
    pub entries: Entries,
    pub results: Vec<ProjectResult>,
    pub totals: Totals,
}

/// What one part adds to them.
#[derive(Default)]
struct Counted {
    /// The rows that now hold its entries.
    listed: Range<usize>,
    results: Vec<ProjectResult>,
    late: u32,
    conflict: u32,
}

/// The contents of an epoch's batch. `is_listed` says whether an earlier batch lists a claim. No parcel
/// carries a claim for a later epoch than its own, so each claim is either on time or late.
pub(super) fn count(
    claims: GroupedClaims,
    epoch: Epoch,
    rule: Rule,
    is_listed: impl Fn(&Claim) -> bool + Sync,
) -> Contents {
    let (snapshots, mut rows, groups) = (claims.snapshots, claims.rows, claims.groups);
    let is_late = |it: &Snapshot| it.epoch < epoch || rule == Rule::Void;
    let threads = parallel::all_cores();
    let counted = parallel::map(parts(&groups, &mut rows), threads, |(groups, rows)| {
        count_part(groups, rows, &snapshots, is_late, &is_listed)
    });
    let (mut results, mut totals, mut end) = (Vec::new(), Totals::default(), 0);
    for mut part in counted {
        for result in &mut part.results {
            let stands = |it: Trouble| it.lets_stand(result.backers, result.submitters);
            result.hash = result.hash.filter(|_| rule.trouble().is_none_or(stands));
        }
        rows.copy_within(part.listed.clone(), end);
        end += part.listed.len();
        totals.late += part.late;
        totals.conflict += part.conflict;
        totals.no_consensus += part.results.iter().filter(|it| it.hash.is_none()).count() as u32;
        results.extend(part.results);
    }
    rows.truncate(end);
    Contents {
        entries: Entries::new(rows, snapshots, threads),
        results,
        totals,
    }
}

/// Each part's groups and rows.
fn parts<'a>(
    groups: &'a [Group],
    mut rows: &'a mut [EntryRow],
) -> Vec<(&'a [Group], &'a mut [EntryRow])> {
    let parts = groups.chunk_by(|a, b| a.rows.start / PART_ROWS == b.rows.start / PART_ROWS);
    let with_rows = |groups: &'a [Group]| {
        let count = groups.iter().map(|it| it.rows.len()).sum();
        (
            groups,
            rows.split_off_mut(..count)
                .expect("the groups cover the rows"),
        )
    };
    parts.map(with_rows).collect()
}

/// Counts some groups, and overwrites their first rows with their entries.
fn count_part(
    groups: &[Group],
    rows: &mut [EntryRow],
    snapshots: &[Snapshot],
    is_late: impl Fn(&Snapshot) -> bool,
    is_listed: impl Fn(&Claim) -> bool,
) -> Counted {
    let (first, mut part, mut end) = (groups[0].rows.start, Counted::default(), 0);
    for group in groups {
        let (start, votes) = (group.rows.start - first, group.rows.len());
        let distinct = sort_distinct(&mut rows[start..][..votes]);
        // No vote gives more than one entry, so only rows that have been read are overwritten.
        let rows = Cell::from_mut(&mut *rows).as_slice_of_cells();
        let mut list = |vote: EntryRow, listing| {
            part.late += u32::from(listing == Listing::Late);
            part.conflict += u32::from(listing == Listing::Conflict);
            rows[end].set(EntryRow::new(vote.submitter(), vote.snapshot(), listing));
            end += 1;
        };
        let votes = &rows[start..][..distinct];
        if is_late(&snapshots[group.snapshots.start]) {
            let is_new = |vote: &EntryRow| !is_listed(&vote.entry(snapshots).claim);
            (votes.iter().map(Cell::get).filter(is_new)).for_each(|it| list(it, Listing::Late));
        } else {
            part.results.push(tally(group, votes, snapshots, list));
        }
    }
    part.listed = first..first + end;
    part
}

/// Sorts rows, and moves one of each to the front. Returns how many those are.
fn sort_distinct(rows: &mut [EntryRow]) -> usize {
    rows.sort_unstable();
    let mut distinct = rows.len().min(1);
    for index in 1..rows.len() {
        rows[distinct] = rows[index];
        distinct += usize::from(rows[distinct] != rows[distinct - 1]);
    }
    distinct
}

/// Lists one project's on-time claims, and returns its result. A submitter that claims several
/// hashes counts once among the submitters, and backs none of the hashes.
fn tally(
    group: &Group,
    votes: &[Cell<EntryRow>],
    snapshots: &[Snapshot],
    mut list: impl FnMut(EntryRow, Listing),
) -> ProjectResult {
    let (mut backing, mut submitters) = (vec![0; group.snapshots.len()], 0);
    for votes in votes.chunk_by(|a, b| a.get().submitter() == b.get().submitter()) {
        submitters += 1;
        let listing = if let [vote] = votes {
            backing[vote.get().snapshot() - group.snapshots.start] += 1;
            Listing::Counted
        } else {
            Listing::Conflict
        };
        votes.iter().for_each(|vote| list(vote.get(), listing));
    }
    let backed = backing.into_iter().zip(&snapshots[group.snapshots.clone()]);
    let (backers, best) = (backed.max_by_key(|it| it.0)).expect("a group has a claim");
    ProjectResult {
        project: best.project,
        hash: (backers > submitters / 2).then_some(best.hash),
        backers,
        submitters,
    }
}
