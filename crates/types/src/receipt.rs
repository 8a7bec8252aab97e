//! Receipts: a quorum's promise that a batch will list a submission. A receipt can be verified
//! offline, with only the genesis and any later handovers.

use std::sync::Arc;

use crate::{
    Acks, Claim, Entry, Epoch, Genesis, Hash, Invalid, ParcelHeader, RangeProof, SignedHeader,
    Submission, data, merkle,
};

data! {
    /// A parcel's header and a quorum of acks. All receipts from one parcel share it.
    pub struct AckedParcel {
        /// The header.
        pub header: ParcelHeader,
        /// The acks. They say that the parcel is valid, and is stored by a quorum of validators
        /// whose digests will list it.
        pub acks: Acks,
    }

    /// Proof that a submission is listed, or will be, in the batch of [`Receipt::deadline`] or an
    /// earlier one.
    #[serde(tag = "kind", rename_all = "snake_case")]
    pub enum Receipt {
        /// The submission is in a parcel that a quorum has acked.
        Acked {
            /// The submission as it was packed.
            submission: Submission,
            /// Its index in the parcel.
            index: u32,
            /// The Merkle path from it to the header's root.
            path: Vec<Hash>,
            /// The parcel.
            parcel: Arc<AckedParcel>,
        },
        /// The submission is already in a final batch.
        Listed {
            /// The submission's identity.
            claim: Claim,
            /// The page of the batch's entries that holds the submission, with its Merkle path.
            proof: RangeProof<Entry>,
            /// The batch's signed header.
            batch: Arc<SignedHeader>,
        },
    }
}

impl AckedParcel {
    /// Checks the acks.
    pub fn verify(&self, genesis: &Genesis) -> Result<(), Invalid> {
        let (epoch, hash) = (self.header.epoch, self.header.hash());
        genesis.check_signed(epoch, genesis.lanes_of(epoch), |signers| {
            self.acks.verify(signers, hash)
        })
    }
}

impl Receipt {
    /// The claim that the receipt promises will be listed.
    pub fn claim(&self) -> &Claim {
        match self {
            Self::Acked { submission, .. } => &submission.claim,
            Self::Listed { claim, .. } => claim,
        }
    }

    /// The epoch of the last batch that may be the one to list the submission.
    pub fn deadline(&self) -> Epoch {
        match self {
            Self::Acked { parcel, .. } => parcel.header.epoch,
            Self::Listed { batch, .. } => batch.header.epoch,
        }
    }

    /// Checks the whole receipt, offline.
    pub fn verify(&self, genesis: &Genesis) -> Result<(), Invalid> {
        self.verify_inclusion()?;
        match self {
            Self::Acked { parcel, .. } => parcel.verify(genesis),
            Self::Listed { batch, .. } => batch.verify(genesis),
        }
    }

    /// Checks only what ties the submission to the header. Use it only if the signatures on that
    /// same header have already been verified.
    pub fn verify_inclusion(&self) -> Result<(), Invalid> {
        // The header's epoch chooses the signers, so an earlier one could choose a retired committee.
        if self.deadline() < self.claim().epoch {
            return Err(Invalid::Contents);
        }
        let included = match self {
            Self::Acked {
                submission,
                index,
                path,
                parcel,
            } => {
                merkle::root_from(submission, *index, parcel.header.count, path)
                    == Some(parcel.header.root)
            }
            Self::Listed {
                claim,
                proof,
                batch,
            } => batch.header.entry(claim, proof)?.is_some(),
        };
        included.then_some(()).ok_or(Invalid::Contents)
    }
}
