//! A submission's fate, such as `Backed` or `Late`, and the Merkle proofs that establish it.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    BatchHeader, Claim, Entry, Epoch, FinalBatch, Genesis, Hash, Invalid, Listing, ProjectResult,
    RangeProof, ReadPart, SignedHeader, data,
};

/// What became of a submission.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
    BorshSerialize,
    BorshDeserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Fate {
    /// It counted, and its hash is the project's result.
    Backed,
    /// It counted, and another hash won the majority.
    Outvoted,
    /// It counted, but its project has no hash: none won a majority, or a troubled epoch withheld it.
    NoConsensus,
    /// It is listed in a later batch than its own, or its epoch was void. It changed no result.
    Late,
    /// Its submitter also signed another hash, so it backed neither.
    Conflict,
    /// No batch lists it yet, but one still may.
    Pending,
    /// No batch lists it, and none ever will.
    Absent,
    /// No batch of its late window lists it. But a rescue reopened or gave up an epoch that
    /// could have carried it, so any later batch may list it as late, or may have done so.
    Redeemable,
    /// The validator that was asked lacks the batches or entries that would tell, or cannot tell
    /// whether a later batch is final.
    Unknown,
}

data! {
    /// What one final batch says about a claim.
    pub struct FateProof {
        /// The batch's signed header.
        pub batch: SignedHeader,
        /// The pages of entries that show that the batch lists the claim, or that it does not.
        pub entries: RangeProof<Entry>,
        /// The pages of results that show the project's result, or that it has none.
        pub results: RangeProof<ProjectResult>,
    }
}

impl FateProof {
    /// Proves what a batch says about a claim. Returns `None` for a hollow batch, which has lost
    /// its entries.
    pub fn new(batch: &FinalBatch, claim: &Claim) -> Option<Self> {
        Some(Self {
            batch: SignedHeader::clone(&batch.signed),
            entries: batch.prove_entry(claim)?,
            results: batch.prove_result(claim.project),
        })
    }

    /// The same for a batch that is stored [with an index](FinalBatch::to_indexed_bytes). Returns `None`
    /// if the record has no index, or if what was read of it is damaged.
    pub fn from_record(read: ReadPart, claim: &Claim) -> Option<Self> {
        let (batch, entries, results) = crate::batch::prove_from_record(read, claim)?;
        Some(Self {
            batch,
            entries,
            results,
        })
    }

    /// The claim's fate, if this batch lists it.
    pub fn read(&self, claim: &Claim) -> Result<Option<Fate>, Invalid> {
        Fate::in_batch(&self.batch.header, claim, &self.entries, &self.results)
    }
}

impl Fate {
    /// The claim's fate, if the batch with this header lists it.
    pub(crate) fn in_batch(
        header: &BatchHeader,
        claim: &Claim,
        entries: &RangeProof<Entry>,
        results: &RangeProof<ProjectResult>,
    ) -> Result<Option<Self>, Invalid> {
        let Some(entry) = header.entry(claim, entries)? else {
            return Ok(None);
        };
        let result = match entry.listing {
            Listing::Counted => header.result(claim.project, results)?.hash,
            _ => None,
        };
        Ok(Some(Self::of(&entry, result)))
    }

    /// The fate of an entry, in a batch that has this result for its project.
    pub fn of(entry: &Entry, result: Option<Hash>) -> Self {
        match (entry.listing, result) {
            (Listing::Late, _) => Self::Late,
            (Listing::Conflict, _) => Self::Conflict,
            (Listing::Counted, Some(hash)) if hash == entry.claim.hash => Self::Backed,
            (Listing::Counted, Some(_)) => Self::Outvoted,
            (Listing::Counted, None) => Self::NoConsensus,
        }
    }

    /// The fate of a claim that no batch of its late window lists, given the proofs of that.
    pub fn of_unlisted(genesis: &Genesis, claim: &Claim, proofs: &[FateProof]) -> Self {
        let is_given_up = (proofs.first()).is_some_and(|it| it.batch.header.is_given_up());
        match is_given_up || genesis.is_redeemable(claim) {
            true => Self::Redeemable,
            false => Self::Absent,
        }
    }

    /// Verifies proofs from consecutive batches, starting with the claim's own epoch, and returns
    /// the fate that they establish. That is `Pending` if none lists the claim and they end before
    /// the late window does. For a redeemable claim, one more may follow, from any later batch that lists it.
    pub fn verify(genesis: &Genesis, claim: &Claim, proofs: &[FateProof]) -> Result<Self, Invalid> {
        let unlisted = Self::of_unlisted(genesis, claim, proofs);
        let (window, mut proofs) = (claim.window(genesis), proofs.iter());
        for epoch in (window.start().0..=window.end().0).map(Epoch) {
            let Some(proof) = proofs.next() else {
                return Ok(Self::Pending);
            };
            if proof.batch.header.epoch != epoch {
                return Err(Invalid::Coverage);
            }
            proof.batch.verify(genesis)?;
            if let Some(fate) = proof.read(claim)? {
                return Ok(fate);
            }
        }
        match (unlisted, proofs.next()) {
            (Self::Redeemable, Some(later)) if later.batch.header.epoch <= *window.end() => {
                Err(Invalid::Coverage)
            }
            (Self::Redeemable, Some(later)) => {
                later.batch.verify(genesis)?;
                later.read(claim)?.ok_or(Invalid::Coverage)
            }
            (fate, _) => Ok(fate),
        }
    }
}
