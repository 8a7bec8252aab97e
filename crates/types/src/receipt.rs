//! Receipts: a quorum's promise that a submission is saved.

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
        /// They say that the parcel is valid and on a quorum of disks, whose digests will list it.
        pub acks: Acks,
    }

    /// Proof that a submission is listed, or will be, in the batch of [`Receipt::deadline`] or an earlier one.
    #[serde(tag = "kind", rename_all = "snake_case")]
    pub enum Receipt {
        /// The submission is in a parcel that a quorum has acked.
        Acked {
            /// The submission as it was packed.
            submission: Submission,
            /// Its place in the parcel.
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
            /// The pages of the batch's entries around it.
            proof: RangeProof<Entry>,
            /// The batch.
            batch: Arc<SignedHeader>,
        },
    }
}

impl AckedParcel {
    /// Checks the acks.
    pub fn verify(&self, genesis: &Genesis) -> Result<(), Invalid> {
        self.acks.verify(
            &genesis.at(self.header.epoch).membership,
            self.header.hash(),
        )
    }
}

impl Receipt {
    /// What is promised to be listed.
    pub fn claim(&self) -> &Claim {
        match self {
            Self::Acked { submission, .. } => &submission.claim,
            Self::Listed { claim, .. } => claim,
        }
    }

    /// The last batch in which the submission may appear.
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

    /// Checks only that the header covers the submission, for a caller that has already
    /// verified the signatures on this very header.
    pub fn verify_inclusion(&self) -> Result<(), Invalid> {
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
