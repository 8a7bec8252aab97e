//! Distinct types for the numbers that identify validators, submitters, projects and epochs, so
//! that they cannot be mixed up. Also sets of validators, and the size of a quorum.

use std::fmt;
use std::ops::{BitAnd, BitOr, Sub};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

macro_rules! number {
    ($($(#[$doc:meta])* $name:ident($int:ty);)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, utoipa::ToSchema)]
        pub struct $name(pub $int);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }

        impl std::str::FromStr for $name {
            type Err = std::num::ParseIntError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                text.parse().map(Self)
            }
        }
    )*};
}

number! {
    /// A validator's index in the committee of its era. It also identifies that validator's lane.
    ValidatorId(u8);
    /// A submitter's number in the registry.
    SubmitterId(u32);
    /// A project's number in the registry.
    ProjectId(u32);
    /// An epoch, counted from the genesis's start time.
    Epoch(u64);
    /// How many parcels come before a parcel in its lane and epoch.
    Height(u32);
}

impl ValidatorId {
    /// This validator's place in a table of all validators.
    pub fn index(self) -> usize {
        self.0.into()
    }
}

impl Height {
    /// The height as an index into a lane's list of parcels.
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

impl Epoch {
    /// The epoch after this one.
    pub fn next(self) -> Self {
        self.plus(1)
    }

    /// A later epoch. Saturates, since peers and clients may name any epoch at all.
    pub fn plus(self, epochs: u32) -> Self {
        Self(self.0.saturating_add(epochs.into()))
    }

    /// An earlier epoch, or epoch 0.
    pub fn minus(self, epochs: u32) -> Self {
        Self(self.0.saturating_sub(epochs.into()))
    }
}

/// A set of validators: a bitmap in binary, a list in JSON.
#[derive(
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
#[schema(value_type = Vec<ValidatorId>)]
#[serde(into = "Vec<ValidatorId>", try_from = "Vec<ValidatorId>")]
pub struct ValidatorSet(pub u128);

impl ValidatorSet {
    /// The empty set.
    pub const EMPTY: Self = Self(0);

    /// The set of one validator. An index of 128 or more gives the empty set.
    pub fn of(validator: ValidatorId) -> Self {
        Self(1u128.checked_shl(validator.0.into()).unwrap_or(0))
    }

    /// Whether the validator is in the set.
    pub fn contains(self, validator: ValidatorId) -> bool {
        !(self & Self::of(validator)).is_empty()
    }

    /// Adds the validator, and says whether it is new.
    pub fn insert(&mut self, validator: ValidatorId) -> bool {
        let before = *self;
        *self = before | Self::of(validator);
        *self != before
    }

    /// Takes the validator out.
    pub fn remove(&mut self, validator: ValidatorId) {
        *self = *self - Self::of(validator);
    }

    /// How many validators are in the set.
    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    /// Whether nobody is in the set.
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Whether everyone in this set is in the other.
    pub fn is_subset(self, other: Self) -> bool {
        (self - other).is_empty()
    }

    /// The members, in ascending order.
    pub fn iter(self) -> impl Iterator<Item = ValidatorId> + Clone {
        let mut rest = self.0;
        std::iter::from_fn(move || {
            let lowest = ValidatorId(rest.trailing_zeros() as u8);
            rest &= rest.checked_sub(1)?;
            Some(lowest)
        })
    }
}

impl BitOr for ValidatorSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitAnd for ValidatorSet {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl Sub for ValidatorSet {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

impl FromIterator<ValidatorId> for ValidatorSet {
    fn from_iter<I: IntoIterator<Item = ValidatorId>>(validators: I) -> Self {
        validators
            .into_iter()
            .map(Self::of)
            .fold(Self::EMPTY, BitOr::bitor)
    }
}

impl From<ValidatorSet> for Vec<ValidatorId> {
    fn from(set: ValidatorSet) -> Self {
        set.iter().collect()
    }
}

impl TryFrom<Vec<ValidatorId>> for ValidatorSet {
    type Error = &'static str;

    fn try_from(list: Vec<ValidatorId>) -> Result<Self, Self::Error> {
        let set: Self = list.iter().copied().collect();
        set.iter()
            .eq(list)
            .then_some(set)
            .ok_or("validators must be listed once each, in ascending order")
    }
}

impl fmt::Debug for ValidatorSet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set()
            .entries(self.iter().map(|validator| validator.0))
            .finish()
    }
}

/// The size of the mesh, and the thresholds that follow from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Committee(u8);

impl Committee {
    /// The sizes that a mesh may have.
    pub const SIZES: std::ops::RangeInclusive<usize> = 4..=100;

    /// A committee of this many validators, if a mesh may have that many.
    pub fn new(size: usize) -> Option<Self> {
        Self::SIZES.contains(&size).then_some(Self(size as u8))
    }

    /// n, the number of validators.
    pub fn size(self) -> usize {
        self.0.into()
    }

    /// f, the most that may be faulty. Any f + 1 include an honest validator.
    pub fn faults(self) -> usize {
        (self.size() - 1) / 3
    }

    /// n − f, the most validators that can be waited for, since f may never answer. Any two quorums
    /// share an honest validator.
    pub fn quorum(self) -> usize {
        self.size() - self.faults()
    }

    /// Every validator.
    pub fn everyone(self) -> ValidatorSet {
        ValidatorSet((1 << self.0) - 1)
    }

    /// Every validator, in ascending order.
    pub fn members(self) -> impl Iterator<Item = ValidatorId> + Clone {
        (0..self.0).map(ValidatorId)
    }

    /// Whether the committee has a validator with this index.
    pub fn contains(self, validator: ValidatorId) -> bool {
        validator.0 < self.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_quorums_share_an_honest_validator_at_every_size() {
        for committee in Committee::SIZES.filter_map(Committee::new) {
            assert!(2 * committee.quorum() - committee.size() > committee.faults());
        }
    }

    #[test]
    fn a_set_lists_its_members_in_order_and_ignores_impossible_ones() {
        let set: ValidatorSet = [99, 0, 200, 7].map(ValidatorId).into_iter().collect();
        assert_eq!(Vec::from(set), [0, 7, 99].map(ValidatorId));
    }
}
