//! Reading batches, and offering them to the anchor log.

use super::json;
use crate::{
    Claim, Entry, Epoch, Fate, FateProof, FinalBatch, Genesis, Hash, Invalid, ProjectResult,
    RangeProof, SignedHeader, data,
};

/// The largest request that the anchor log takes.
pub const MAX_OFFER_BYTES: usize = 32 << 20;

json! {
    /// A final batch. A stream is one of these on each line.
    pub struct BatchReply {
        /// Its epoch.
        pub epoch: Epoch,
        /// The hash of its header.
        pub hash: Hash,
        /// Its header and signatures.
        pub batch: SignedHeader,
        /// A result for each project that had a submitter on time. Left out with `results=false`.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub results: Option<Vec<ProjectResult>>,
    }

    /// One project's result in one epoch.
    pub struct ResultReply {
        /// What the proof shows.
        pub result: ProjectResult,
        /// The batch.
        pub batch: SignedHeader,
        /// The pages of the batch's results around the project.
        pub proof: RangeProof<ProjectResult>,
    }

    /// A run of a batch's entries, in order.
    pub struct EntriesReply {
        /// How many the batch has in all.
        pub total: u32,
        /// How many come before these.
        pub offset: u32,
        /// The entries.
        pub entries: Vec<Entry>,
    }

    /// What became of a submission.
    pub struct FateReply {
        /// The claim that was asked about, so that a saved reply can be verified by itself.
        pub claim: Claim,
        /// What the proofs establish; or `unknown`, where they stop short and the validator is
        /// missing batches or entries.
        pub fate: Fate,
        /// Whether it is pending, and the validator has seen it in a parcel. This is no promise.
        pub held: bool,
        /// One for each final batch from the submission's own epoch on, up to the one that lists it
        /// or the last that could have.
        pub proofs: Vec<FateProof>,
    }

    /// Where the anchor log stands after an offer. All before it is on its disk.
    #[derive(Copy)]
    pub struct AnchorReply {
        /// The epoch that it needs next.
        pub next: Epoch,
    }
}

data! {
    /// A batch as the anchor log takes and keeps it.
    pub struct Offer {
        /// The header and signatures.
        pub batch: SignedHeader,
        /// The results.
        pub results: Vec<ProjectResult>,
    }

    /// Two headers, each signed by a quorum, that cannot be in one chain: more than f have lied.
    pub struct Rival {
        /// What the anchor log holds.
        pub anchored: SignedHeader,
        /// What it rejected: another header for that epoch, or a next one that follows another.
        pub rejected: SignedHeader,
    }
}

impl BatchReply {
    /// The reply for a batch, with or without its results.
    pub fn new(batch: SignedHeader, results: Option<Vec<ProjectResult>>) -> Self {
        Self {
            epoch: batch.header.epoch,
            hash: batch.header.hash(),
            batch,
            results,
        }
    }

    /// Checks every field against the signatures.
    pub fn verify(&self, genesis: &Genesis) -> Result<(), Invalid> {
        let header = &self.batch.header;
        if (self.epoch, self.hash) != (header.epoch, header.hash()) {
            return Err(Invalid::Contents);
        }
        self.batch.verify(genesis)?;
        self.results
            .as_ref()
            .map_or(Ok(()), |results| header.verify_results(results))
    }
}

impl From<&FinalBatch> for Offer {
    fn from(batch: &FinalBatch) -> Self {
        Self {
            batch: SignedHeader::clone(&batch.signed),
            results: batch.results.to_vec(),
        }
    }
}
