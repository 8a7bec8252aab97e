//! What validators tell each other while they choose a subset, and what they keep of it on disk.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tidemark_types::{Committee, Hash, ValidatorId, ValidatorSet};

use super::coin::CoinShare;
use super::endorsement::{Endorsed, Endorsement};

/// A proposal for the subset: a quorum or more of digests, by owner.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pick(pub BTreeMap<ValidatorId, Hash>);

impl Pick {
    /// What echoes call it.
    pub fn hash(&self) -> Hash {
        Hash::tagged("tidemark/v1/pick", self)
    }

    pub(super) fn digests(&self) -> Vec<(ValidatorId, Hash)> {
        self.0.iter().map(|(owner, digest)| (*owner, *digest)).collect()
    }
}

/// Any number of one validator's messages about one epoch, filed by whose pick they concern.
/// Hearing one twice changes nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ballot {
    /// The sender's own pick, and the winner's.
    pub picks: BTreeMap<ValidatorId, Pick>,
    /// ECHO: "I hold this pick in full, and will echo no other of theirs."
    pub echoes: BTreeMap<ValidatorId, Hash>,
    /// NEVER: "I have echoed no pick of theirs, and never will."
    pub nevers: ValidatorSet,
    /// READY: "No other pick of theirs can be delivered."
    pub readies: BTreeMap<ValidatorId, Hash>,
    /// The sender's echo of the favourite, signed.
    pub endorsement: Option<Endorsement>,
    /// A quorum of those.
    pub endorsed: Option<Endorsed>,
    /// Each vote, with all the binary agreements in which it is cast.
    pub votes: BTreeMap<Vote, ValidatorSet>,
}

impl Ballot {
    /// Adds `vote` in the agreement about `subject`.
    pub fn cast(&mut self, subject: ValidatorId, vote: Vote) {
        self.votes.entry(vote).or_default().insert(subject);
    }

    pub(super) fn unless_empty(self) -> Option<Self> {
        (self != Self::default()).then_some(self)
    }

    /// Whether every pick is large enough, and nobody is named who does not exist. Endorsements are
    /// left to their signatures.
    pub(super) fn is_well_formed(&self, committee: Committee) -> bool {
        let picked = self.picks.values().flat_map(|pick| pick.0.keys());
        let owners = self.picks.keys().chain(self.echoes.keys()).chain(self.readies.keys());
        let mut sets = self.votes.values().chain([&self.nevers]);
        self.picks.values().all(|pick| pick.0.len() >= committee.quorum())
            && owners.chain(picked).all(|named| committee.contains(*named))
            && sets.all(|set| set.is_subset(committee.everyone()))
    }

    /// Adds all that `other` says.
    pub(super) fn merge(&mut self, other: &Self) {
        self.picks.extend(other.picks.clone());
        self.echoes.extend(&other.echoes);
        self.nevers = self.nevers | other.nevers;
        self.readies.extend(&other.readies);
        self.endorsement = self.endorsement.take().or_else(|| other.endorsement.clone());
        self.endorsed = self.endorsed.take().or_else(|| other.endorsed.clone());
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
    Said(Box<Ballot>),
    /// It echoed this owner's pick, and so must be able to show it.
    Echoed(ValidatorId, Pick),
}
