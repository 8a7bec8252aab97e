//! Counts an epoch's claims: decides which ones the batch lists, how it marks each, and which hash
//! wins for each project.
//!
//! A hash wins if more than half of the project's submitters claim it. A claim for an earlier epoch
//! is listed as late, unless a batch has listed it already, and changes no result. So is every claim
//! in a [void](super::is_void) epoch.

use tidemark_types::{
    Claim, Entries, EntriesBuilder, Entry, Epoch, Listing, ProjectResult, Totals,
};

use super::sorted::{ClaimGroup, SortedClaims};

/// What a batch holds besides its header.
#[derive(Default)]
pub(super) struct Contents {
    pub entries: Entries,
    pub results: Vec<ProjectResult>,
    pub totals: Totals,
}

/// The contents of an epoch's batch. `is_listed` says whether an earlier batch lists a claim. No parcel
/// carries a claim for a later epoch than its own, so each claim is either on time or late.
pub(super) fn count(
    claims: &SortedClaims,
    epoch: Epoch,
    gives_results: bool,
    is_listed: impl Fn(&Claim) -> bool,
) -> Contents {
    let mut entries = EntriesBuilder::with_capacity(claims.len());
    let (mut results, mut totals) = (Vec::new(), Totals::default());
    let mut list = |entry: Entry| {
        totals.late += u32::from(entry.listing == Listing::Late);
        totals.conflict += u32::from(entry.listing == Listing::Conflict);
        entries.push(entry);
    };
    for group in claims.groups() {
        if group.subject.epoch < epoch || !gives_results {
            let late = group.votes.iter().map(|&vote| group.claim(vote));
            late.filter(|claim| !is_listed(claim)).for_each(|claim| {
                list(Entry {
                    claim,
                    listing: Listing::Late,
                })
            });
        } else {
            results.push(tally(group, &mut list));
        }
    }
    totals.no_consensus = results
        .iter()
        .filter(|result| result.hash.is_none())
        .count() as u32;
    Contents {
        entries: entries.finish(),
        results,
        totals,
    }
}

/// Lists one project's on-time claims, and returns its result. A submitter that claims several
/// hashes counts once among the submitters, and backs none of the hashes.
fn tally(group: ClaimGroup, list: &mut impl FnMut(Entry)) -> ProjectResult {
    let (mut backing, mut submitters) = (vec![0; group.hashes.len()], 0);
    for votes in group.votes.chunk_by(|a, b| a.submitter == b.submitter) {
        submitters += 1;
        let listing = if let [vote] = votes {
            backing[vote.hash as usize] += 1;
            Listing::Counted
        } else {
            Listing::Conflict
        };
        votes.iter().for_each(|&vote| {
            list(Entry {
                claim: group.claim(vote),
                listing,
            })
        });
    }
    let best = backing
        .into_iter()
        .zip(group.hashes)
        .max_by_key(|(backers, _)| *backers);
    let (backers, hash) = best.expect("a group has a claim");
    let hash = (backers > submitters / 2).then_some(*hash);
    ProjectResult {
        project: group.subject.project,
        hash,
        backers,
        submitters,
    }
}
