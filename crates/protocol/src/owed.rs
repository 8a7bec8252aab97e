//! The claims that digests name so that a batch [redeems](crate::redeem) them.

use std::sync::Arc;

use tidemark_types::{Claim, Committee, Epoch, Genesis};

use crate::SignedDigest;

/// The claims that a validator's digests should name.
#[derive(Debug, Default)]
pub struct Owed {
    /// In ascending order.
    pub(crate) claims: Vec<Claim>,
    /// No batch before this epoch lists any of them. It is no earlier than the last rescue.
    pub(crate) searched_before: Epoch,
}

impl Owed {
    /// The claims for this epoch's digest. There are none unless its reduction will read every batch
    /// that has not been searched.
    pub(crate) fn for_digest(&self, genesis: &Genesis, epoch: Epoch) -> Vec<Claim> {
        let is_safe = epoch <= self.searched_before.plus(genesis.limits().late_window);
        Vec::from_iter(self.claims.iter().copied().filter(|_| is_safe))
    }
}

/// The claims that more than f of these digests name, in order. A genuine digest names none twice.
pub(crate) fn agreed(digests: &[Arc<SignedDigest>], committee: Committee) -> Vec<Claim> {
    let mut named = Vec::from_iter(
        digests
            .iter()
            .flat_map(|it| it.digest.redeemed.iter().copied()),
    );
    named.sort();
    let runs = named.chunk_by(|a, b| a == b);
    Vec::from_iter(
        runs.filter(|it| it.len() > committee.faults())
            .map(|it| it[0]),
    )
}
