//! The signed public files that operators send each other.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tidemark_types::{Hash, PublicKey, SecretKey, Signature};

use super::pieces::Pieces;
use crate::secrets;

const TAG: &str = "tidemark/v1/letter";

/// One operator's signed contribution to one proposal's ceremony.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Letter {
    /// The key of the sender's validator.
    pub sender: PublicKey,
    /// What it says.
    pub body: Body,
    /// The sender's signature on the proposal's hash and the letter's.
    pub signature: Signature,
}

/// What a letter says.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Body {
    /// Encrypt my pieces to this key.
    Card(PublicKey),
    /// This is my part of the coin.
    Dealing(Dealing),
    /// These dealings are good, and I will endorse no others.
    Endorsement(Transcript),
    /// This is my signature on the amendment.
    Approval(Signature),
}

/// The hashes of a quorum's dealings, in the order of their dealers.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct Transcript(pub Vec<Hash>);

/// One operator's part of the coin. It carries its cards, so operators need not agree on whose
/// card came in time, or on which of a cheat's two cards counts.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Dealing {
    pub(super) cards: Cards,
    pub(super) pieces: Pieces,
}

/// The key and the signature on each member's card, if the dealer had one.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Cards(pub Vec<Option<(PublicKey, Signature)>>);

/// The kinds of [`Body`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "`Body` documents them")]
pub enum Kind {
    Card,
    Dealing,
    Endorsement,
    Approval,
}

impl Letter {
    /// Signs a letter for the proposal with this hash.
    pub fn new(proposal: Hash, key: &SecretKey, body: Body) -> Self {
        let sender = key.public();
        Self {
            signature: secrets::sign(key, TAG, &(proposal, hash(sender, &body))),
            sender,
            body,
        }
    }

    /// The letter's identity. It leaves the signature out, since one key can make many.
    pub fn hash(&self) -> Hash {
        hash(self.sender, &self.body)
    }

    /// Which kind it is.
    pub fn kind(&self) -> Kind {
        match self.body {
            Body::Card(_) => Kind::Card,
            Body::Dealing(_) => Kind::Dealing,
            Body::Endorsement(_) => Kind::Endorsement,
            Body::Approval(_) => Kind::Approval,
        }
    }

    pub(super) fn is_signed(&self, proposal: Hash) -> bool {
        secrets::is_signed_by(&self.sender, TAG, &(proposal, self.hash()), &self.signature)
    }
}

fn hash(sender: PublicKey, body: &Body) -> Hash {
    Hash::tagged("tidemark/v1/letter-hash", &(sender, body))
}

impl Transcript {
    /// What an operator writes down before it endorses this.
    pub fn hash(&self) -> Hash {
        Hash::tagged("tidemark/v1/transcript", self)
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&format!("{self:?}").to_lowercase())
    }
}
