//! The data types that validators, the anchor log and clients share: submissions, parcels,
//! receipts, batches, the genesis and the HTTP API's messages.
//!
//! Everything that is signed can be verified offline against a [`Genesis`]. The binary encoding is
//! [Borsh](https://borsh.io), and `docs/formats.md` specifies every byte. `docs/glossary.md`
//! explains the terms.

mod ack;
mod amendment;
mod amendment_log;
pub mod api;
pub mod attestation;
mod batch;
mod bundle;
mod compute_time;
mod council;
mod encoding;
mod equation;
mod era;
mod fate;
pub mod files;
mod genesis;
mod hash;
mod hex;
mod ids;
mod limit_setting;
mod membership;
pub mod merkle;
pub mod meter;
pub mod outcome;
pub mod parallel;
mod parcel;
mod quorum;
mod receipt;
mod refusal;
mod registrar;
mod registry;
mod rescue;
mod sieve;
mod signature;
mod snapshot;
mod submission;
mod submissions;
mod testimony;

pub use ack::{Ack, Acks};
pub use amendment::{
    Amendment, AmendmentError, AmendmentKind, Approval, Change, Edition, Editions, SignedAmendment,
};
pub use amendment_log::{AmendmentLog, MissingAmendments};
pub use batch::{
    Bar, Batch, BatchHeader, Cause, Commitment, Entries, EntriesBuilder, Entry, EntryRow,
    FinalBatch, Listing, PAGE, Page, Paged, ProjectResult, RangeProof, ReadPart, Schedule,
    SignedHeader, Terms, Totals, Trouble,
};
pub use bundle::{
    Bundle, MAX_BUNDLE, UnsignedBundle, bundles, sign_bundles, spacer, unsigned_bundles,
};
pub use council::{Contact, Council};
pub use encoding::{Invalid, decode, encode};
pub use era::{Era, Handover, News, Teller};
pub use fate::{Fate, FateProof};
pub use genesis::{Charter, Genesis, GenesisError, Limits, Member, Summary};
pub use hash::Hash;
pub use hex::ParseHexError;
pub use ids::{Committee, Epoch, Height, ProjectId, SubmitterId, ValidatorId, ValidatorSet};
pub use limit_setting::LimitSetting;
pub use membership::Membership;
pub use parcel::{Certificate, Evidence, Parcel, ParcelHeader, SignedParcelHeader};
pub use quorum::Quorum;
pub use receipt::{AckedParcel, Receipt};
pub use refusal::{BusyReason, Refusal, RefusalCode};
pub use registrar::Registrar;
pub use registry::{Access, Project, Registration, Registry, RegistryChange, RegistryError};
pub use rescue::{Rescue, Restart, SignedRescue};
pub use sieve::Sieve;
pub use signature::{Arithmetic, Checks, Domain, PublicKey, SecretKey, Signature};
pub use snapshot::{Catalogue, Snapshot, SnapshotList};
pub use submission::{Claim, Submission};
pub use submissions::{BundleView, Submissions};
pub use testimony::{Objections, SignedTestimony, Testimony};

/// Gives a plain data type its binary and JSON forms.
macro_rules! encodable {
    ($($item:item)*) => {$(
        #[derive(Clone, Debug, PartialEq, Eq)]
        #[derive(borsh::BorshSerialize, borsh::BorshDeserialize, serde::Serialize, serde::Deserialize)]
        $item
    )*};
}
pub(crate) use encodable;

/// Like `encodable!`, and also derives the OpenAPI schema. Generic types must use `encodable!`,
/// because their schemas cannot be derived inside a macro.
macro_rules! data {
    ($($item:item)*) => {
        crate::encodable! { $(#[derive(utoipa::ToSchema)] $item)* }
    };
}
pub(crate) use data;
