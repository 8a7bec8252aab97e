//! What validators tell each other while they choose a subset, and what they keep of it on disk.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tidemark_types::{Hash, ValidatorId, ValidatorSet};

use super::coin::CoinShare;

/// Any number of one validator's messages about one epoch. Hearing one twice changes nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ballot {
    /// ECHO, by whose broadcast it is: "I hold this, and will echo nothing else of theirs."
    pub echoes: BTreeMap<ValidatorId, Hash>,
    /// READY, by whose broadcast it is: "nothing else of theirs can be delivered."
    pub readies: BTreeMap<ValidatorId, Hash>,
    /// Each vote, with all the binary agreements in which it is cast.
    pub votes: BTreeMap<Vote, ValidatorSet>,
}

impl Ballot {
    /// Whether it says nothing.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Adds `vote` in the agreement about `subject`.
    pub fn cast(&mut self, subject: ValidatorId, vote: Vote) {
        self.votes.entry(vote).or_default().insert(subject);
    }

    /// Adds all that `other` says.
    pub(super) fn merge(&mut self, other: &Self) {
        self.echoes.extend(&other.echoes);
        self.readies.extend(&other.readies);
        for (vote, subjects) in &other.votes {
            let known = self.votes.entry(*vote).or_default();
            *known = *known | *subjects;
        }
    }
}

/// A round of one binary agreement, from 0.
pub type Round = u16;

/// A message of one binary agreement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Vote {
    /// "Some honest validator entered this round with this estimate."
    Bval(Round, bool),
    /// "This is the first value that I accepted in this round."
    Aux(Round, bool),
    /// "This is what a quorum of AUXs showed me."
    Conf(Round, View),
    /// The sender's part of this round's coin.
    Coin(Round, CoinShare),
    /// "I have decided this."
    Done(bool),
}

impl Vote {
    /// The round that it belongs to. DONE belongs to none.
    pub fn round(self) -> Option<Round> {
        match self {
            Self::Bval(round, _) | Self::Aux(round, _) => Some(round),
            Self::Conf(round, _) | Self::Coin(round, _) => Some(round),
            Self::Done(_) => None,
        }
    }
}

/// The values that a quorum's votes in one round came to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum View {
    /// The whole quorum agreed.
    Only(bool),
    /// It was split.
    Both,
}

/// A journal record. All else that a subset knows, its peers will tell it again.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Note {
    /// This validator sent the ballot, or was about to.
    Said(Ballot),
}
