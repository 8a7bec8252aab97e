//! The parts of amending that keep no state: proposing an amendment, judging it and adopting it.
//!
//! Digests carry proposals, workers judge amendments, and the reduction counts the proposals.
//! `amendments.rs` describes the whole procedure, and holds one validator's state in it.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tidemark_types::{
    AmendmentKind, Committee, Editions, Epoch, Membership, MissingAmendments, SignedAmendment,
    ValidatorId,
};

/// A validator's statement that it holds a valid amendment, which leads from one membership to
/// another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    /// The membership that it was judged against.
    pub from: Editions,
    /// The membership that it makes.
    pub to: Editions,
}

impl Proposal {
    /// How many a validator announces at once: the committee's, and then one of the registry's.
    /// A quorum of operators must have signed each of the former.
    pub(crate) const MOST_ANNOUNCED: usize = 17;

    /// The kind of the amendment, and what to ask for to get it.
    pub(crate) fn amendment(&self) -> (AmendmentKind, MissingAmendments) {
        let is_registry = self.from.committee == self.to.committee;
        let kind = if is_registry {
            AmendmentKind::Registry
        } else {
            AmendmentKind::Committee
        };
        (
            kind,
            MissingAmendments {
                last: self.to.of(kind).hash,
                after: self.from.of(kind).number,
            },
        )
    }
}

/// The editions for the epoch that a batch opens. `last` are those of the epoch opened before it.
/// They change only if f + 1 of the batch's digests make the same proposal, starting from `last`.
pub(crate) fn adopted(
    committee: Committee,
    last: Editions,
    proposals: impl Iterator<Item = Proposal>,
) -> Editions {
    let mut votes = BTreeMap::<_, usize>::new();
    for proposal in proposals.filter(|proposal| proposal.from == last) {
        *votes.entry(proposal.to).or_default() += 1;
    }
    // Editions are compared by the committee's edition first. So taking the greatest prefers an
    // amendment to the committee over one to the registry.
    votes
        .into_iter()
        .rfind(|(_, votes)| *votes > committee.faults())
        .map_or(last, |(to, _)| to)
}

/// An amendment for a worker to judge.
pub(crate) struct UnjudgedAmendment {
    /// The peer that sent it, and what that peer had announced.
    pub source: Option<(ValidatorId, Proposal)>,
    pub base: Arc<Membership>,
    pub signed: Arc<SignedAmendment>,
}

/// An amendment, and the membership that it makes if it is valid.
pub(crate) struct Judged(pub UnjudgedAmendment, pub Option<Arc<Membership>>);

impl UnjudgedAmendment {
    /// Checks everything but the expiry, which the caller checks. An honest peer may send an
    /// amendment that has just expired, and must not be blamed for it.
    pub fn judge(self) -> Judged {
        let after = self.base.judge(&self.signed, Epoch(0)).ok().map(Arc::new);
        Judged(self, after)
    }
}
