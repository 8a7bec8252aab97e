//! The messages that validators exchange while they choose a subset, and the records that they
//! write to disk about it.
//!
//! All the messages travel in one type, the [`Ballot`]. `broadcast.rs` explains ECHO, NEVER and
//! READY, and `agreement.rs` explains the votes.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tidemark_types::{
    Committee, Domain, Epoch, Genesis, Hash, Quorum, SecretKey, Signature, ValidatorId,
    ValidatorSet,
};

/// The most picks in one ballot: the sender's own, the favourite's and the winner's.
pub(super) const MOST_PICKS: usize = 3;

/// One validator's proposal for the subset: the hashes of a quorum or more of digests, each under
/// the validator that signed it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pick(pub BTreeMap<ValidatorId, Hash>);

impl Pick {
    /// The hash by which ECHO and READY messages name this pick.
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

/// Any number of one validator's messages about one epoch's subset. Each is listed under the owner
/// of the pick that it concerns. Receiving a message twice changes nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ballot {
    /// The sender's own pick, and those that it passes on: the favourite's and the winner's.
    pub picks: BTreeMap<ValidatorId, Pick>,
    /// ECHO: "I hold this pick and all its digests, and will echo no other pick of this owner's."
    pub echoes: BTreeMap<ValidatorId, Hash>,
    /// NEVER: "I have echoed no pick of these owners', and never will."
    pub nevers: ValidatorSet,
    /// READY: "No other pick of this owner's can be delivered."
    pub readies: BTreeMap<ValidatorId, Hash>,
    /// The sender's signed ECHO of the favourite's pick.
    pub endorsement: Option<Endorsement>,
    /// A quorum of signed ECHOs, which delivers the favourite's pick.
    pub endorsed: Option<Endorsed>,
    /// Each vote, with the owners of all the picks in whose agreements the sender casts it.
    pub votes: BTreeMap<Vote, ValidatorSet>,
}

impl Ballot {
    /// Adds `vote` to the agreement on the pick that `subject` owns.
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
        // A round can have two different BVALs and two AUXs, and three CONFs if its coin is real.
        // Each comes with a set of agreements. Round 0 has no BVALs, which leaves room for the two
        // DONEs.
        let votes = usize::from(ROUNDS) * 4 * vote + REAL_COINS * 3 * vote;
        let shares = REAL_COINS * size * (vote + size_of::<CoinShare>());
        FRAMING + hashes + size * size_of::<Signature>() + votes + shares
    }

    /// An upper estimate of how many microseconds the voting thread may spend on this ballot.
    ///
    /// A coin share is only stored when it arrives, so one check is charged for all the shares in a
    /// ballot. Each coin that we need is checked once, however many shares arrive. A bad share
    /// costs a quorum of further checks, but its sender is then blamed, and cannot cause that again
    /// in the same epoch.
    pub fn cost_us(&self) -> u64 {
        const STEP_US: usize = 30;
        const SIGNATURE_US: usize = 50;
        const BATCHED_SIGNATURE_US: usize = 20;
        const COIN_CHECK_US: usize = 5000;
        /// Hashes and votes only have to be stored. At least this many are stored in a microsecond.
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

    /// Whether an honest validator could have sent a ballot of this shape. It must have few picks,
    /// each with a quorum of digests; only votes that their rounds allow; and no validator that is
    /// not in the committee.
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
    /// The sender's signature on the epoch, the owner and the pick's hash.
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

/// The most real coins that one agreement uses. Each settles the agreement with a probability of at
/// least one half, even if an attacker controls the network.
const REAL_COINS: usize = 56;

/// The most rounds in one agreement. This limit is what bounds the size of a ballot.
pub(super) const ROUNDS: Round = 3 * REAL_COINS as Round + 2;

/// A round's coin if it is fixed, or `None` if it is real. The pattern is 1, 0, real, repeated.
///
/// A fixed coin costs nothing to compute, and lets validators that already agree decide without
/// waiting for luck. An attacker who knows the coin can keep them split, but only until a real one.
pub(super) fn fixed_coin(round: Round) -> Option<bool> {
    [Some(true), Some(false), None][usize::from(round % 3)]
}

/// One validator's share of a real coin: a partial signature, as a compressed curve point. It has
/// not been checked.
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

/// Which values a validator saw in a quorum of votes in one round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum View {
    /// A whole quorum voted for this value.
    Only(bool),
    /// The votes were split between the two values.
    Both,
}

/// What a subset writes to the write-ahead log. It needs to keep only what it has said itself,
/// because after a restart its peers repeat the rest.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Note {
    /// This validator sent the ballot, or was about to.
    Said(Box<Ballot>),
    /// This validator echoed this owner's pick, and so must be able to send it to others.
    Echoed(ValidatorId, Pick),
}
