//! The records in a validator's write-ahead log. They hold everything that the validator needs,
//! after a restart, to avoid contradicting what it has already said.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tidemark_types::{Epoch, Evidence, Hash, Parcel, SignedAmendment, ValidatorId};

use crate::subset::Note;
use crate::{Archived, RestartState, SignedDigest, SignedPosition, Tip};

/// One entry in the write-ahead log.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Record {
    /// A parcel of any lane, which keeps the lane's rules. Its submitters' signatures may not have
    /// been checked.
    Parcel(Arc<Parcel>),
    /// A digest: either this validator's own, or a peer's whose parcels are all held here.
    Digest(Arc<SignedDigest>),
    /// Something that this validator must remember about its part in an epoch's common subset.
    Note(Epoch, Note),
    /// Evidence of a fork.
    Evidence(Box<Evidence>),
    /// A peer's latest position, which we store so that the peer can later tell whether its disk is
    /// old.
    Witnessed(ValidatorId, SignedPosition),
    /// The validator's own state. One is written at the end of each step that commits the validator
    /// to anything. A write-ahead log that has none counts as an empty disk.
    RestartState(RestartState),
    /// An amendment that is valid, or that a final header names. It [is never
    /// pruned](Self::is_permanent).
    Amendment(Arc<SignedAmendment>),
    /// Wraps a record that was written by the seat in this era. Records of era 0 are not wrapped.
    InEra(u64, Box<Record>),
    /// Something that limits how many forks peers can have us store in an epoch.
    ForkNote(Epoch, Box<ForkNote>),
    /// Whether this validator took an epoch's votes for a quarter of it. Only the last release reads the
    /// answer, and takes an epoch with parcels but no such record for attended. So we write `false` while
    /// we are [on trial](crate::Tuning::is_on_trial).
    Attendance(Epoch, bool),
}

/// A peer may say each of these things once in an epoch, and we then fetch forks on its word. They are
/// written down once a fork has been stored, or each restart would give liars another turn.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum ForkNote {
    /// The first digest that its owner sent us.
    Digest(Arc<SignedDigest>),
    /// A validator, an owner, and that owner's digest for which the validator vouches.
    Vouch(ValidatorId, ValidatorId, Hash),
    /// A validator, and what it says that its disk kept through a rescue.
    Kept(ValidatorId, Vec<Option<Tip>>),
    /// A holder has supplied a fork.
    Supplied {
        /// The holder.
        holder: ValidatorId,
        /// The lane.
        lane: ValidatorId,
        /// The tip that we asked for, if any.
        tip: Option<Tip>,
        /// The fork's last parcel so far.
        end: Hash,
    },
    /// A rescue's signer has left a branch other than our chain with the anchor log. The shell writes
    /// this before a start.
    Deposited {
        /// The signer.
        keeper: ValidatorId,
        /// The lane.
        lane: ValidatorId,
        /// The hash of each of the branch's parcels, from the lane's first on.
        branch: Vec<Hash>,
        /// Its last parcels, which no earlier record holds. They are authentic, but their submitters'
        /// signatures have not been checked.
        parcels: Vec<Arc<Parcel>>,
    },
    /// The shell has fetched every deposit since the rescue happened, and will not ask again.
    FetchedDeposits,
}

impl Record {
    /// The last restart state of each era in a write-ahead log, changed to say that the validator has
    /// forgotten something. They are added to a log that is damaged, or is a copy.
    pub fn marks_of_forgetting(records: &[Self]) -> Vec<Self> {
        let mut last = BTreeMap::new();
        for (era, record) in records.iter().cloned().map(Self::split_era) {
            if let Self::RestartState(mut state) = record {
                state.archived = Archived::Forgotten;
                last.insert(era, Self::RestartState(state).in_era(era));
            }
        }
        last.into_values().collect()
    }

    /// The record that `tidemark init` writes, and that an operator who signs a rescue writes for
    /// its eras. It is all that distinguishes a first start from a lost disk.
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

    /// The parcels in this record.
    pub fn parcels(&self) -> &[Arc<Parcel>] {
        match self {
            Self::Parcel(parcel) => std::slice::from_ref(parcel),
            Self::ForkNote(_, note) => match &**note {
                ForkNote::Deposited { parcels, .. } => parcels,
                _ => &[],
            },
            Self::InEra(_, record) => record.parcels(),
            _ => &[],
        }
    }

    /// The epoch and the lane, if this record is a parcel or a deposit. Only those outlast a rescue.
    pub fn lane(&self) -> Option<(Epoch, ValidatorId)> {
        match self {
            Self::Parcel(parcel) => Some((parcel.header().epoch, parcel.header().lane)),
            Self::ForkNote(epoch, note) => match **note {
                ForkNote::Deposited { lane, .. } => Some((*epoch, lane)),
                _ => None,
            },
            Self::InEra(_, record) => record.lane(),
            _ => None,
        }
    }

    /// Tags this record with the era of the seat that wrote it, for the write-ahead log. Amendments
    /// are shared by all seats, so they are not tagged.
    #[must_use]
    pub fn in_era(self, era: u64) -> Self {
        if era == 0 || self.is_permanent() {
            self
        } else {
            Self::InEra(era, Box::new(self))
        }
    }

    /// The inverse of [`Self::in_era`]: returns the era, and the record as that era's seat wrote
    /// it.
    pub fn split_era(self) -> (u64, Self) {
        match self {
            Self::InEra(era, record) => (era, *record),
            record => (0, record),
        }
    }

    /// The epoch that this record belongs to, if any. Records with no epoch are either permanent,
    /// or are written again before each pruning if they are still needed.
    pub fn epoch(&self) -> Option<Epoch> {
        match self {
            Self::Parcel(parcel) => Some(parcel.header().epoch),
            Self::Digest(signed) => Some(signed.digest.epoch),
            Self::Note(epoch, _) | Self::Attendance(epoch, _) | Self::ForkNote(epoch, _) => {
                Some(*epoch)
            }
            Self::InEra(_, record) => record.epoch(),
            Self::Evidence(_)
            | Self::Witnessed(..)
            | Self::RestartState(_)
            | Self::Amendment(_) => None,
        }
    }
}
