//! What validators tell each other while they choose a subset, and what they keep of it on disk.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tidemark_types::{
    Committee, Domain, Epoch, Genesis, Hash, Quorum, SecretKey, Signature, ValidatorId,
    ValidatorSet,
};

/// A validator sends its own pick, and passes on the favourite's and the winner's.
pub(super) const MOST_PICKS: usize = 3;

/// A proposal for the subset: a quorum or more of digests, by owner.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pick(pub BTreeMap<ValidatorId, Hash>);

impl Pick {
    /// What echoes call it.
    pub fn hash(&self) -> Hash {
        Hash::tagged("tidemark/v1/pick", self)
    }

    pub(super) fn digests(&self) -> Vec<(ValidatorId, Hash)> {
        self.0
            .iter()
            .map(|(owner, digest)| (*owner, *digest))
            .collect()
    }
}

/// Any number of one validator's messages about one epoch, filed by whose pick they concern.
/// Hearing one twice changes nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ballot {
    /// The sender's own pick, and those that it passes on: the favourite's and the winner's.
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

    /// No honest validator's ballot encodes to more bytes than this, even if it repeats all that
    /// the validator ever said in the epoch. The same holds for a [`Note`].
    pub fn most_bytes(committee: Committee) -> usize {
        // The tags and lengths of a ballot's fields, and the fixed parts of its endorsements.
        const FRAMING: usize = 256;
        let size = committee.size();
        let by_owner = size_of::<u32>() + size * (size_of::<ValidatorId>() + size_of::<Hash>());
        let hashes = MOST_PICKS * (size_of::<ValidatorId>() + by_owner) + 2 * by_owner;
        let vote = 2 + size_of::<Round>() + size_of::<ValidatorSet>();
        // A round has two BVALs, two AUXs and perhaps three CONFs, each listing its agreements. The two
        // DONEs fit in the room that round 0 does not use.
        let votes = usize::from(ROUNDS) * 4 * vote + REAL_COINS * 3 * vote;
        let shares = REAL_COINS * size * (vote + size_of::<CoinShare>());
        FRAMING + hashes + size * size_of::<Signature>() + votes + shares
    }

    /// An upper estimate of the microseconds that receiving this ballot can cost the voting
    /// thread.
    ///
    /// Coin shares are only filed, and one check is charged for all of them. Each coin that we need
    /// is checked once, whoever sends what. A bad share costs a quorum of checks more, but its
    /// sender is then blamed, and cannot do it again in that epoch.
    pub fn cost_us(&self) -> u64 {
        const STEP_US: usize = 30;
        const SIGNATURE_US: usize = 50;
        const BATCHED_SIGNATURE_US: usize = 20;
        const COIN_CHECK_US: usize = 5000;
        /// Hashes and votes are only filed, at least this many in a microsecond.
        const FILED_PER_US: usize = 4;

        let has_shares = self.votes.keys().any(|vote| matches!(vote, Vote::Coin(..)));
        let votes: usize = self.votes.values().map(|subjects| 1 + subjects.len()).sum();
        let picked: usize = self.picks.values().map(|pick| 1 + pick.0.len()).sum();
        let filed = votes + picked + self.echoes.len() + self.readies.len() + self.nevers.len();
        let batched = self
            .endorsed
            .as_ref()
            .map_or(0, |it| it.quorum.signatures.len());
        let checks = usize::from(self.endorsement.is_some()) + usize::from(self.endorsed.is_some());
        let signatures_us = checks * SIGNATURE_US + batched * BATCHED_SIGNATURE_US;
        (STEP_US + filed / FILED_PER_US + signatures_us + usize::from(has_shares) * COIN_CHECK_US)
            as u64
    }

    pub(super) fn unless_empty(self) -> Option<Self> {
        (self != Self::default()).then_some(self)
    }

    /// Whether it has the shape of an honest ballot: a few picks that are large enough, votes that
    /// their rounds allow, and no name of anyone who does not exist.
    pub(super) fn is_well_formed(&self, committee: Committee) -> bool {
        let picked = self.picks.values().flat_map(|pick| pick.0.keys());
        let owners = self
            .picks
            .keys()
            .chain(self.echoes.keys())
            .chain(self.readies.keys());
        let endorsed = self.endorsed.iter().map(|it| &it.owner);
        let owners = owners
            .chain(endorsed)
            .chain(self.endorsement.iter().map(|it| &it.owner));
        let mut sets = self.votes.values().chain([&self.nevers]);
        self.picks.len() <= MOST_PICKS
            && self
                .votes
                .iter()
                .all(|(vote, subjects)| vote.can_be_cast_in(*subjects))
            && self
                .picks
                .values()
                .all(|pick| pick.0.len() >= committee.quorum())
            && owners.chain(picked).all(|named| committee.contains(*named))
            && sets.all(|set| set.is_subset(committee.everyone()))
    }

    /// Adds all that `other` says.
    pub(super) fn merge(&mut self, other: &Self) {
        self.picks.extend(other.picks.clone());
        self.echoes.extend(&other.echoes);
        self.nevers = self.nevers | other.nevers;
        self.readies.extend(&other.readies);
        self.endorsement = self
            .endorsement
            .take()
            .or_else(|| other.endorsement.clone());
        self.endorsed = self.endorsed.take().or_else(|| other.endorsed.clone());
        for (vote, subjects) in &other.votes {
            let known = self.votes.entry(*vote).or_default();
            *known = *known | *subjects;
        }
    }
}

/// A signed ECHO.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Endorsement {
    /// The favourite.
    pub owner: ValidatorId,
    /// The hash of its pick.
    pub pick: Hash,
    /// The sender's signature on the epoch and those two.
    pub signature: Signature,
}

impl Endorsement {
    /// Signs an echo.
    pub fn sign(
        genesis: &Genesis,
        key: &SecretKey,
        epoch: Epoch,
        owner: ValidatorId,
        pick: Hash,
    ) -> Self {
        Self {
            owner,
            pick,
            signature: key.sign(genesis, Domain::Echo, &endorsed_hash(epoch, owner, pick)),
        }
    }
}

/// Proof that a quorum has echoed a pick.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Endorsed {
    /// The favourite.
    pub owner: ValidatorId,
    /// The hash of its pick.
    pub pick: Hash,
    /// The endorsements.
    pub quorum: Quorum,
}

/// What an endorsement signs.
pub(super) fn endorsed_hash(epoch: Epoch, owner: ValidatorId, pick: Hash) -> Hash {
    Hash::tagged("tidemark/v1/endorsement", &(epoch, owner, pick))
}

/// A round of one binary agreement, from 0.
pub type Round = u16;

/// The most real coins that an agreement tosses. Each ends it with even chances at least, even if
/// liars control the network.
const REAL_COINS: usize = 56;

/// The most rounds that an agreement plays, which is what bounds a ballot.
pub(super) const ROUNDS: Round = 3 * REAL_COINS as Round + 2;

/// The coins go 1, 0, real, over and over. A fixed coin costs nothing, and lets validators who are
/// united decide without waiting for luck. Liars who know it can keep them apart, but only until
/// a real one.
pub(super) fn fixed_coin(round: Round) -> Option<bool> {
    [Some(true), Some(false), None][usize::from(round % 3)]
}

/// One validator's signature share on a coin's name: a compressed point, not yet checked.
pub type CoinShare = [u8; 48];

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

    /// Whether an honest validator could cast it in the agreements about all of `subjects`.
    fn can_be_cast_in(self, subjects: ValidatorSet) -> bool {
        let fits_its_round = match self {
            Self::Bval(round, _) => round > 0,
            Self::Conf(round, _) => fixed_coin(round).is_none(),
            Self::Coin(round, _) => fixed_coin(round).is_none() && subjects.len() <= 1,
            Self::Aux(..) | Self::Done(_) => true,
        };
        fits_its_round && self.round().is_none_or(|round| round < ROUNDS)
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

/// A write-ahead log record. All else that a subset knows, its peers will tell it again.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Note {
    /// This validator sent the ballot, or was about to.
    Said(Box<Ballot>),
    /// It echoed this owner's pick, and so must be able to show it.
    Echoed(ValidatorId, Pick),
}
