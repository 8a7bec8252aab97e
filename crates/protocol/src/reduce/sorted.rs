//! Holds claims in the order in which a batch lists them, in a form that is cheap to merge more
//! into.
//!
//! The claims about one project in one epoch form a *group*. A group stores each distinct hash
//! once. A claim then takes only eight bytes, its submitter and the index of its hash, and the code
//! calls it a *vote*. All groups share three arrays, so a merge reads and writes memory from front
//! to back, and mostly just copies it.

use std::ops::Range;

use foldhash::HashSet;
use tidemark_types::{Claim, Epoch, Hash, ProjectId, SubmitterId};

use crate::check::Authentic;

/// The distinct claims of some parcels, in order.
///
/// It never changes: adding parcels makes a new one. So one job can read it while another extends it.
#[derive(Default)]
pub(crate) struct SortedClaims {
    parcels: HashSet<Hash>,
    groups: Vec<GroupSpan>,
    hashes: Vec<Hash>,
    votes: Vec<GroupedClaim>,
}

/// Where a group lies in the arrays.
struct GroupSpan {
    subject: GroupKey,
    hashes: Range<usize>,
    votes: Range<usize>,
}

/// The project and epoch of a group. Groups are sorted by this key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct GroupKey {
    pub project: ProjectId,
    pub epoch: Epoch,
}

/// The claims about one project in one epoch.
#[derive(Clone, Copy)]
pub(super) struct ClaimGroup<'a> {
    pub subject: GroupKey,
    /// Each hash that somebody claims, in ascending order. Usually there are two or three.
    pub hashes: &'a [Hash],
    /// The claims, in ascending order and with no repeats.
    pub votes: &'a [GroupedClaim],
}

/// A claim, without what its group already says. These sort in the same order as whole claims,
/// because the group's hashes are sorted.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct GroupedClaim {
    pub submitter: SubmitterId,
    /// An index into the group's hashes.
    pub hash: u32,
}

impl SortedClaims {
    /// How many distinct claims there are.
    pub fn len(&self) -> usize {
        self.votes.len()
    }

    pub(super) fn groups(&self) -> impl Iterator<Item = ClaimGroup<'_>> {
        self.groups.iter().map(
            |GroupSpan {
                 subject,
                 hashes,
                 votes,
             }| ClaimGroup {
                subject: *subject,
                hashes: &self.hashes[hashes.clone()],
                votes: &self.votes[votes.clone()],
            },
        )
    }

    /// The claims of exactly these parcels. It reuses what is sorted already, unless some of that
    /// came from a parcel that is not among them.
    pub fn exactly(&self, parcels: &[Authentic]) -> Self {
        let wanted: HashSet<_> = parcels.iter().map(Authentic::hash).collect();
        if self.parcels.is_subset(&wanted) {
            self.with(parcels)
        } else {
            Self::default().with(parcels)
        }
    }

    /// These claims, and those of some more parcels.
    pub fn with(&self, more: &[Authentic]) -> Self {
        let mut parcels = self.parcels.clone();
        let fresh = more.iter().filter(|parcel| parcels.insert(parcel.hash()));
        let claims = sort_roughly(&Vec::from_iter(fresh));
        self.merge(parcels, &claims)
    }

    /// These claims, and some that no parcel carries, which must be in order.
    pub fn and(self, more: &[Claim]) -> Self {
        if more.is_empty() {
            return self;
        }
        let claims = Vec::from_iter(more.iter().map(|it| (rough_key(it), it)));
        self.merge(self.parcels.clone(), &claims)
    }

    fn merge(&self, parcels: HashSet<Hash>, claims: &[(u64, &Claim)]) -> Self {
        let votes = Vec::with_capacity(self.votes.len() + claims.len());
        let mut merged = Self {
            parcels,
            votes,
            ..Self::default()
        };
        let mut old = self.groups().peekable();
        for project in claims.chunk_by(|a, b| a.0 >> 32 == b.0 >> 32) {
            // The claims are copied in a loop of their own, so that its cache misses overlap.
            let mut project = Vec::from_iter(project.iter().map(|(_, claim)| **claim));
            project.sort();
            for claims in project.chunk_by(|a, b| a.epoch == b.epoch) {
                let subject = GroupKey::of(&claims[0]);
                while let Some(untouched) = old.next_if(|group| group.subject < subject) {
                    merged.push_group(untouched, &[]);
                }
                let empty = ClaimGroup {
                    subject,
                    hashes: &[],
                    votes: &[],
                };
                merged.push_group(
                    old.next_if(|group| group.subject == subject)
                        .unwrap_or(empty),
                    claims,
                );
            }
        }
        old.for_each(|untouched| merged.push_group(untouched, &[]));
        merged
    }

    /// Appends the group `old` with `claims` merged into it. They must be sorted, and belong to
    /// that group.
    fn push_group(&mut self, old: ClaimGroup, claims: &[Claim]) {
        let (first_hash, first_vote) = (self.hashes.len(), self.votes.len());
        let mut unknown: Vec<_> = claims
            .iter()
            .map(|claim| claim.hash)
            .filter(|hash| !old.has(hash))
            .collect();
        unknown.sort_unstable();
        unknown.dedup();
        self.hashes.extend(old.hashes.iter().chain(&unknown));
        let hashes = &mut self.hashes[first_hash..];

        // Inserting hashes changes the indexes of the old ones, but not their order. So the old
        // votes must be renumbered, and stay sorted.
        let renumbered: Vec<_>;
        let mut old_votes = old.votes;
        if !unknown.is_empty() {
            hashes.sort_unstable();
            let places: Vec<_> = old.hashes.iter().map(|hash| place(hashes, hash)).collect();
            let renumber = |vote: &GroupedClaim| GroupedClaim {
                hash: places[vote.hash as usize],
                ..*vote
            };
            renumbered = old.votes.iter().map(renumber).collect();
            old_votes = &renumbered;
        }

        for claim in claims {
            let vote = GroupedClaim {
                submitter: claim.submitter,
                hash: place(hashes, &claim.hash),
            };
            while let [earlier, rest @ ..] = old_votes
                && *earlier <= vote
            {
                self.votes.push(*earlier);
                old_votes = rest;
            }
            if self.votes[first_vote..].last() != Some(&vote) {
                self.votes.push(vote);
            }
        }
        self.votes.extend_from_slice(old_votes);
        self.groups.push(GroupSpan {
            subject: old.subject,
            hashes: first_hash..self.hashes.len(),
            votes: first_vote..self.votes.len(),
        });
    }
}

impl GroupKey {
    fn of(claim: &Claim) -> Self {
        Self {
            project: claim.project,
            epoch: claim.epoch,
        }
    }
}

impl ClaimGroup<'_> {
    pub fn claim(&self, vote: GroupedClaim) -> Claim {
        let GroupKey { project, epoch } = self.subject;
        Claim {
            project,
            epoch,
            submitter: vote.submitter,
            hash: self.hashes[vote.hash as usize],
        }
    }

    fn has(&self, hash: &Hash) -> bool {
        find(self.hashes, hash).is_some()
    }
}

/// Sorts claims by project and then by submitter, which make the high and low halves of each one's
/// key. That is nearly their whole order, and several times quicker than comparing claims.
fn sort_roughly<'a>(parcels: &[&'a Authentic]) -> Vec<(u64, &'a Claim)> {
    let mut claims = Vec::with_capacity(parcels.iter().map(|it| it.submissions.len()).sum());
    for parcel in parcels {
        claims.extend(
            parcel
                .submissions
                .iter()
                .map(|it| (rough_key(&it.claim), &it.claim)),
        );
    }
    claims.sort_unstable_by_key(|(key, _)| *key);
    claims
}

fn rough_key(claim: &Claim) -> u64 {
    u64::from(claim.project.0) << 32 | u64::from(claim.submitter.0)
}

fn place(hashes: &[Hash], hash: &Hash) -> u32 {
    find(hashes, hash).expect("the group has every hash that its claims name") as u32
}

/// Among a handful of hashes, testing each for equality is several times quicker than a binary search.
fn find(hashes: &[Hash], hash: &Hash) -> Option<usize> {
    match hashes.len() {
        ..=8 => hashes.iter().position(|known| known == hash),
        _ => hashes.binary_search(hash).ok(),
    }
}
