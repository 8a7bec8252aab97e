//! What a validator writes in its write-ahead log: all that it needs so as never to contradict itself.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tidemark_types::{Epoch, Evidence, Parcel, SignedAmendment, ValidatorId};

use crate::subset::Note;
use crate::{RestartState, SignedDigest, SignedPosition};

/// One entry in the write-ahead log.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Record {
    /// A valid parcel, of any lane.
    Parcel(Arc<Parcel>),
    /// This validator's digest, or another's of which it holds every parcel.
    Digest(Arc<SignedDigest>),
    /// Its part in an epoch's common subset.
    Note(Epoch, Note),
    /// A fork.
    Evidence(Box<Evidence>),
    /// A peer's position, remembered on its behalf.
    Witnessed(ValidatorId, SignedPosition),
    /// Ends each step that binds this validator. A write-ahead log without one is an empty disk.
    RestartState(RestartState),
    /// The operator's order to go on although more than f validators have forgotten.
    ///
    /// It is appended offline, once the archive has been brought up to the anchor log's head, and
    /// by *every* operator, those with intact disks too, with the whole mesh stopped. The validator
    /// then drops its digests and votes for the open epochs, takes its disk to be current, and
    /// packs nothing in any epoch in which it might have packed before. Receipts for those epochs
    /// are honoured only if their parcels survive, a batch that was final but not yet anchored may
    /// be replaced, and a submission that is listed already may be listed once more, as late.
    Rescued,
    /// An amendment that is valid, or that a final header names. It [is never pruned](Self::is_permanent).
    Amendment(Arc<SignedAmendment>),
    /// A record of the seat in an era after era 0.
    InEra(u64, Box<Record>),
}

impl Record {
    /// What `init` writes: the one record that tells a first start from a lost disk.
    pub fn first_start() -> Self {
        Self::RestartState(RestartState::default())
    }

    /// Whether the disk must keep this record for ever, whatever it is told to prune.
    pub fn is_permanent(&self) -> bool {
        matches!(self, Self::Amendment(_))
    }

    /// The amendment in this record, if it holds one.
    pub fn amendment(&self) -> Option<Arc<SignedAmendment>> {
        if let Self::Amendment(signed) = self {
            Some(signed.clone())
        } else {
            None
        }
    }

    /// The form in which the write-ahead log holds this record of the seat in an era. Amendments belong to all.
    #[must_use]
    pub fn in_era(self, era: u64) -> Self {
        if era == 0 || self.is_permanent() {
            self
        } else {
            Self::InEra(era, Box::new(self))
        }
    }

    /// The era whose seat wrote this record of the write-ahead log, and the record as it wrote it.
    pub fn split_era(self) -> (u64, Self) {
        match self {
            Self::InEra(era, record) => (era, *record),
            record => (0, record),
        }
    }

    /// The epoch that needs this record. The others are written afresh before each pruning.
    pub fn epoch(&self) -> Option<Epoch> {
        match self {
            Self::Parcel(parcel) => Some(parcel.header().epoch),
            Self::Digest(signed) => Some(signed.digest.epoch),
            Self::Note(epoch, _) => Some(*epoch),
            Self::InEra(_, record) => record.epoch(),
            Self::Evidence(_)
            | Self::Witnessed(..)
            | Self::RestartState(_)
            | Self::Rescued
            | Self::Amendment(_) => None,
        }
    }
}
