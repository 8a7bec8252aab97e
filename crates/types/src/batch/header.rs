//! A batch's header: all that a reader needs to trust its contents, and a validator to carry on from it.

use std::sync::Arc;

use super::compact::MOST_ENTRY_BYTES;
use super::{Commitment, Entry, ProjectResult, RangeProof};
use crate::{
    Claim, Committee, Council, Domain, Editions, Epoch, Genesis, Hash, Invalid, Membership,
    ProjectId, Quorum, Signature, ValidatorId, ValidatorSet, data, encode,
};

data! {
    /// Commits to one epoch's batch, and to every batch before it.
    pub struct BatchHeader {
        /// The epoch.
        pub epoch: Epoch,
        /// The hash of the header before it, or of the genesis for epoch 0.
        pub previous: Hash,
        /// The results, sorted by project.
        pub results: Commitment,
        /// The entries, sorted by claim.
        pub entries: Commitment,
        /// A summary of the two.
        pub totals: Totals,
        /// Whose digests were agreed. Nobody's, if the epoch is a gap.
        pub digests: ValidatorSet,
        /// What comes after this batch.
        pub schedule: Schedule,
        /// The council of the next [era](crate::Era), if this batch applies a committee amendment.
        pub handover: Option<Arc<Council>>,
    }

    /// How much of a batch is out of the ordinary.
    #[derive(Copy, Default)]
    pub struct Totals {
        /// Entries listed as late.
        pub late: u32,
        /// Entries listed as in conflict.
        pub conflict: u32,
        /// Results with no strict majority.
        pub no_consensus: u32,
    }

    /// The epochs that are open after a batch, and the terms on which they run.
    pub struct Schedule {
        /// How many epochs have been agreed so far, gaps aside.
        pub agreements: u64,
        /// The open epochs, in order. Any epoch that they skip is a gap.
        pub open: Vec<Terms>,
        /// Every validator, in the order in which the next agreement prefers their proposals.
        pub order: Vec<ValidatorId>,
        /// For each validator, the lag of its slowest recent epoch at the head of that order.
        pub handicaps_ms: Vec<u32>,
        /// The lanes that have forked, in order.
        pub bars: Vec<Bar>,
    }

    /// What was fixed about an epoch when it opened.
    #[derive(Copy)]
    pub struct Terms {
        /// The epoch.
        pub epoch: Epoch,
        /// The lanes that may carry no submissions in it.
        pub barred: ValidatorSet,
        /// The amendments that are in force in it, which name its membership.
        pub editions: Editions,
    }

    /// A lane's penalty for a fork.
    #[derive(Copy)]
    pub struct Bar {
        /// The lane.
        pub lane: ValidatorId,
        /// The first epoch in which it may carry submissions again.
        pub until: Epoch,
    }

    /// A final header: one that a quorum has signed.
    pub struct SignedHeader {
        /// The header.
        pub header: BatchHeader,
        /// Signatures on its hash.
        pub signatures: Quorum,
    }
}

impl Schedule {
    /// The schedule before any batch.
    pub fn at_genesis(membership: &Membership) -> Self {
        let terms = |epoch: u32| Terms {
            epoch: Epoch(epoch.into()),
            barred: ValidatorSet::EMPTY,
            editions: membership.editions(),
        };
        Self {
            agreements: 0,
            open: (0..membership.limits().window).map(terms).collect(),
            order: membership.committee().members().collect(),
            handicaps_ms: vec![0; membership.committee().size()],
            bars: Vec::new(),
        }
    }

    /// The terms of the last open epoch. They have every amendment that has been applied so far.
    pub fn newest(&self) -> &Terms {
        self.open.last().expect("some epoch is always open")
    }
}

impl Terms {
    /// The number of the epoch's [era](crate::Era).
    pub fn era(&self) -> u64 {
        self.editions.committee.number
    }
}

impl BatchHeader {
    /// The batch's identity, and what validators sign.
    pub fn hash(&self) -> Hash {
        Hash::tagged("tidemark/v1/batch-header", self)
    }

    /// Whether the mesh skipped this epoch, after an outage.
    pub fn is_gap(&self) -> bool {
        self.digests.is_empty()
    }

    /// Checks that `results` are all of this batch's results.
    pub fn verify_results(&self, results: &[ProjectResult]) -> Result<(), Invalid> {
        (Commitment::of(results) == self.results)
            .then_some(())
            .ok_or(Invalid::Contents)
    }

    /// The result that a proof shows for a project.
    pub fn result(
        &self,
        project: ProjectId,
        proof: &RangeProof<ProjectResult>,
    ) -> Result<ProjectResult, Invalid> {
        let found = proof.find(&self.results, |result| result.project.cmp(&project))?;
        Ok(found
            .copied()
            .unwrap_or(ProjectResult::unsubmitted(project)))
    }

    /// The entry that a proof shows for a claim, or that there is none.
    pub fn entry(
        &self,
        claim: &Claim,
        proof: &RangeProof<Entry>,
    ) -> Result<Option<Entry>, Invalid> {
        Ok(proof
            .find(&self.entries, |entry| entry.claim.cmp(claim))?
            .copied())
    }
}

impl SignedHeader {
    /// Checks that a quorum of its epoch's committee signed the header.
    pub fn verify(&self, genesis: &Genesis) -> Result<(), Invalid> {
        let membership = &genesis.at(self.header.epoch).membership;
        let named = self.header.schedule.open.first().map_or(0, Terms::era);
        let verdict = self
            .signatures
            .verify(membership, Domain::Batch, self.header.hash());
        verdict.map_err(|why| {
            if named > genesis.newest().number() {
                Invalid::Era
            } else {
                why
            }
        })
    }

    /// The most that this batch's compact form can take, whichever quorum's signatures it has.
    pub fn most_bytes(&self) -> usize {
        let result = ProjectResult {
            hash: Some(Hash::ZERO),
            ..ProjectResult::unsubmitted(ProjectId(0))
        };
        let signatures = Committee::SIZES.end() * size_of::<Signature>();
        let outline = encode(&(self, Vec::<ProjectResult>::new())).len() + signatures;
        outline
            + self.header.results.count as usize * encode(&result).len()
            + self.header.entries.count as usize * MOST_ENTRY_BYTES
    }
}
