//! What Tidemark signs and hashes, its one encoding, and how to verify it.
//!
//! Everything here can be checked offline against a [`Genesis`]. The encoding is
//! [Borsh](https://borsh.io); `docs/formats.md` spells out every byte.

mod ack;
mod amendment;
mod amendment_log;
pub mod api;
mod batch;
mod council;
mod equation;
mod era;
mod fate;
pub mod files;
mod genesis;
mod hash;
mod hex;
mod ids;
mod jam;
mod membership;
pub mod merkle;
pub mod meter;
mod parcel;
mod quorum;
mod receipt;
mod refusal;
mod registry;
mod signature;
mod submission;

pub use ack::{Ack, Acks};
pub use amendment::{
    Amendment, AmendmentError, AmendmentKind, Approval, Change, Edition, Editions, SignedAmendment,
};
pub use amendment_log::{AmendmentLog, MissingAmendments};
pub use batch::{
    Bar, Batch, BatchHeader, Commitment, Entries, EntriesBuilder, Entry, FinalBatch, Listing, PAGE,
    Page, Paged, ProjectResult, RangeProof, Schedule, SignedHeader, Terms, Totals,
};
pub use council::{Contact, Council};
pub use era::Era;
pub use fate::{Fate, FateProof};
pub use genesis::{Charter, Genesis, GenesisError, Limits, Member};
pub use hash::Hash;
pub use hex::ParseHexError;
pub use ids::{Committee, Epoch, Height, ProjectId, SubmitterId, ValidatorId, ValidatorSet};
pub use jam::JamProof;
pub use membership::Membership;
pub use parcel::{Certificate, Evidence, Parcel, ParcelHeader, SignedParcelHeader};
pub use quorum::Quorum;
pub use receipt::{AckedParcel, Receipt};
pub use refusal::{BusyReason, Refusal, RefusalCode};
pub use registry::{Access, Project, Registration, Registry, RegistryChange, RegistryError};
pub use signature::{Arithmetic, Checks, Domain, PublicKey, SecretKey, Signature};
pub use submission::{Claim, Submission};

/// Why something that should prove itself does not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Invalid {
    /// The bytes are not an encoding of the expected thing.
    #[error("the encoding is malformed")]
    Encoding,
    /// A signature fails, or its signer is not in the genesis.
    #[error("a signature does not verify against this genesis")]
    Signature,
    /// It claims to be signed by a committee of which the handovers so far say nothing.
    #[error("it is signed by a later committee than any that is known: fetch /v1/handovers")]
    Era,
    /// Fewer than n − f validators signed.
    #[error("it is not signed by a quorum of validators")]
    Quorum,
    /// The contents are not those that the header commits to.
    #[error("the contents do not match the signed header")]
    Contents,
    /// The proof is sound as far as it goes, but does not settle the question.
    #[error("the proof does not cover what was asked")]
    Coverage,
}

/// The one encoding of a value.
pub fn encode(value: &impl borsh::BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("writing to memory cannot fail")
}

/// The value that `bytes` encode, with nothing left over.
pub fn decode<T: borsh::BorshDeserialize>(bytes: &[u8]) -> Result<T, Invalid> {
    borsh::from_slice(bytes).map_err(|_| Invalid::Encoding)
}

/// Gives a plain data type its binary and JSON forms.
macro_rules! encodable {
    ($($item:item)*) => {$(
        #[derive(Clone, Debug, PartialEq, Eq)]
        #[derive(borsh::BorshSerialize, borsh::BorshDeserialize, serde::Serialize, serde::Deserialize)]
        $item
    )*};
}
pub(crate) use encodable;

/// The same, with its schema. The schema of a generic type cannot be derived from inside a macro.
macro_rules! data {
    ($($item:item)*) => {
        crate::encodable! { $(#[derive(utoipa::ToSchema)] $item)* }
    };
}
pub(crate) use data;
