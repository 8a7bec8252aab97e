//! A batch's header, which is what validators sign.
//!
//! It commits to the batch's results and entries, so a reader can verify them. It also holds the
//! schedule, which is what a validator needs to carry on with the next epoch.

use std::sync::Arc;

use super::compact::{self, MOST_ENTRY_BYTES};
use super::{Commitment, Entries, Entry, ProjectResult, RangeProof, Trouble};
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
        /// The count and Merkle root of the results, which are sorted by project.
        pub results: Commitment,
        /// The count and Merkle root of the entries, which are sorted by claim.
        pub entries: Commitment,
        /// Counts of the unusual entries and results.
        pub totals: Totals,
        /// The validators whose digests the batch was built from. Empty if the epoch is a gap.
        pub digests: ValidatorSet,
        /// The epochs that are open after this batch.
        pub schedule: Schedule,
        /// The council of the next [era](crate::Era), if this batch applies a committee amendment.
        pub handover: Option<Arc<Council>>,
    }

    /// How many of a batch's entries are late or in conflict, and how many of its results have no
    /// consensus.
    #[derive(Copy, Default)]
    pub struct Totals {
        /// Entries listed as late.
        pub late: u32,
        /// Entries listed as in conflict.
        pub conflict: u32,
        /// Results with no hash: they have no strict majority, or it is withheld.
        pub no_consensus: u32,
    }

    /// The epochs that are open after a batch, and the terms on which they run.
    pub struct Schedule {
        /// How many batches have been agreed so far, not counting gaps.
        pub agreements: u64,
        /// The first of the batches from which the last agreed one was computed. Those who signed
        /// that batch hold them all and keep them, so a validator that is behind may skip to here.
        pub floor: Epoch,
        /// The open epochs, in order. An epoch that this list skips is a gap.
        pub open: Vec<Terms>,
        /// Every validator, in the order in which the next agreement prefers their proposals.
        pub order: Vec<ValidatorId>,
        /// For each validator, the longest lag of its recent epochs as the favourite, which is the
        /// first in `order`. A validator with a long lag is moved down the order. If the epoch was
        /// troubled, four more numbers follow: the cause, the keys, the voters and the whole voters.
        pub handicaps_ms: Vec<u32>,
        /// The lanes that are barred because they forked, in order of validator.
        pub bars: Vec<Bar>,
    }

    /// The conditions that were fixed for an epoch when it opened.
    #[derive(Copy)]
    pub struct Terms {
        /// The epoch.
        pub epoch: Epoch,
        /// The lanes that may carry no submissions in it.
        pub barred: ValidatorSet,
        /// The last amendments that are in force in it. They identify its membership.
        pub editions: Editions,
    }

    /// The penalty for a fork: for a time, the lane may carry no submissions.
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
    /// The most epochs that are open at once. There are more than `window` only while agreements are slow.
    pub const MOST_OPEN: usize = 32;

    /// The schedule before any batch.
    pub fn at_genesis(membership: &Membership) -> Self {
        let terms = |epoch: u32| Terms {
            epoch: Epoch(epoch.into()),
            barred: ValidatorSet::EMPTY,
            editions: membership.editions(),
        };
        Self {
            agreements: 0,
            floor: Epoch(0),
            open: (0..membership.limits().window).map(terms).collect(),
            order: membership.committee().members().collect(),
            handicaps_ms: vec![0; membership.committee().size()],
            bars: Vec::new(),
        }
    }

    /// How many epochs have been opened since the genesis.
    pub fn opened(&self) -> u64 {
        self.agreements.saturating_add(self.open.len() as u64)
    }

    /// The terms of the last open epoch. Their editions include every amendment applied so far.
    pub fn newest(&self) -> &Terms {
        self.open.last().expect("some epoch is always open")
    }

    /// The trouble of the epoch in whose header this is, if it had any. It follows the handicaps, where
    /// every release's readers accept more numbers.
    pub fn trouble(&self) -> Option<Trouble> {
        let numbers = self.handicaps_ms.get(self.order.len()..)?;
        numbers.try_into().ok().map(Trouble::from_numbers)
    }

    /// The same schedule, for the header of an epoch that had this trouble, or none.
    #[must_use]
    pub fn with_trouble(mut self, trouble: Option<Trouble>) -> Self {
        self.handicaps_ms.truncate(self.order.len());
        (self.handicaps_ms).extend(trouble.into_iter().flat_map(Trouble::to_numbers));
        self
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

    /// Why the epoch may have lost votes, and how many, if it may have.
    pub fn trouble(&self) -> Option<Trouble> {
        self.schedule.trouble()
    }

    /// Whether a rescue [gave up](Trouble::is_given_up) this epoch, so that its results are unknown.
    pub fn is_given_up(&self) -> bool {
        self.trouble().is_some_and(|it| it.is_given_up)
    }

    /// Whether the validators attest this batch. A gap has nothing to attest, and the contract may
    /// hold the lost batch of an epoch that was given up.
    pub fn is_attested(&self) -> bool {
        !self.is_gap() && !self.is_given_up()
    }

    /// Checks that `results` are all of this batch's results.
    pub fn verify_results(&self, results: &[ProjectResult]) -> Result<(), Invalid> {
        (Commitment::of(results) == self.results)
            .then_some(())
            .ok_or(Invalid::Contents)
    }

    /// Decodes the [compact form](Entries::to_bytes) of all this batch's entries, and checks them.
    pub fn read_entries(&self, bytes: &[u8]) -> Result<Entries, Invalid> {
        let entries = compact::read(bytes, self.entries.count as usize).ok_or(Invalid::Encoding)?;
        (entries.commitment() == self.entries)
            .then_some(entries)
            .ok_or(Invalid::Contents)
    }

    /// Verifies a proof against this header, and returns the project's result. A project that is
    /// proved absent reads as no-consensus.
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

    /// Verifies a proof against this header, and returns the claim's entry, or `None` if the proof
    /// shows that the batch does not list it.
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
        let (epoch, hash) = (self.header.epoch, self.header.hash());
        // Readers count on an open epoch, and a retired committee's keys could sign anything.
        let first_open = self.header.schedule.open.first();
        let named = first_open.ok_or(Invalid::Contents)?.era();
        let verdict = genesis.check_signed(epoch, &genesis.at(epoch).membership, |signers| {
            self.signatures.verify(signers, Domain::Batch, hash)
        });
        verdict.map_err(|why| {
            if named > genesis.newest().number() {
                Invalid::Era
            } else {
                why
            }
        })
    }

    /// An upper bound on the size of this batch's compact form, whichever validators signed it.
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
