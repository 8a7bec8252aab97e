//! "What became of my submission?", and the proof of the answer.

use serde::{Deserialize, Serialize};

use crate::{
    BatchHeader, Claim, Entry, FinalBatch, Genesis, Invalid, Listing, ProjectResult, RangeProof,
    SignedHeader, data,
};

/// What became of a submission.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Fate {
    /// It counted, and its hash is the project's result.
    Backed,
    /// It counted, and another hash won the majority.
    Outvoted,
    /// It counted, and no hash won a majority.
    NoConsensus,
    /// It is listed in a later batch than its own, and changed no result.
    Late,
    /// Its submitter also signed another hash, so it backed neither.
    Conflict,
    /// No batch lists it yet, but one still may.
    Pending,
    /// No batch lists it, and none ever will.
    Absent,
    /// The validator lacks the batches that would tell.
    Unknown,
}

data! {
    /// What one final batch says about a claim.
    pub struct FateProof {
        /// The batch.
        pub batch: SignedHeader,
        /// The entries around the claim's place.
        pub entries: RangeProof<Entry>,
        /// The results around the project's place.
        pub results: RangeProof<ProjectResult>,
    }
}

impl FateProof {
    /// Proves what a batch says about a claim. A hollow batch can prove nothing.
    pub fn new(batch: &FinalBatch, claim: &Claim) -> Option<Self> {
        Some(Self {
            batch: SignedHeader::clone(&batch.signed),
            entries: batch.prove_entry(claim)?,
            results: batch.prove_result(claim.project),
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
        Ok(Some(match entry.listing {
            Listing::Late => Fate::Late,
            Listing::Conflict => Fate::Conflict,
            Listing::Counted => match header.result(claim.project, results)?.hash {
                Some(hash) if hash == claim.hash => Fate::Backed,
                Some(_) => Fate::Outvoted,
                None => Fate::NoConsensus,
            },
        }))
    }

    /// The fate that proofs from consecutive batches establish, starting with the claim's own epoch.
    /// Proofs that stop short of both a listing and the end of the late window establish `Pending`.
    pub fn verify(genesis: &Genesis, claim: &Claim, proofs: &[FateProof]) -> Result<Self, Invalid> {
        let window = claim.window(genesis);
        for (offset, proof) in (0..).zip(proofs) {
            let epoch = proof.batch.header.epoch;
            if epoch != claim.epoch.plus(offset) {
                return Err(Invalid::Coverage);
            }
            proof.batch.verify(genesis)?;
            match proof.read(claim)? {
                Some(fate) => return Ok(fate),
                None if epoch == *window.end() => return Ok(Self::Absent),
                None => {}
            }
        }
        Ok(Self::Pending)
    }
}
