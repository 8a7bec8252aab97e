//! Digests: what each validator puts forward for an epoch. About a kilobyte, at any load.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tidemark_types::{
    Amendment, Domain, Epoch, Evidence, Genesis, Hash, Height, SecretKey, Signature, ValidatorId,
};

use crate::Proposal;
use crate::subset::Hint;

/// All that one validator acked in an epoch, and perhaps more.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Digest {
    /// The epoch.
    pub epoch: Epoch,
    /// Whose it is.
    pub owner: ValidatorId,
    /// The end of the chain that the owner follows in each lane. A tip lists every parcel before it too.
    pub tips: Vec<Option<Tip>>,
    /// The epoch that the owner's clock showed, which tells the mesh how far to jump after an outage.
    pub clock: Epoch,
    /// How long the last epoch took, by which its favourite is judged.
    pub hint: Hint,
    /// Forks that no batch has punished yet.
    pub evidence: Vec<Evidence>,
    /// An amendment that the owner and a quorum hold, for this epoch's batch to apply.
    pub proposal: Option<Proposal>,
    /// That amendment, if it is the committee's. The batch's header must carry its council.
    pub handover: Option<Arc<Amendment>>,
}

/// The last parcel of a chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Tip {
    /// Its height.
    pub height: Height,
    /// Its header's hash.
    pub hash: Hash,
}

/// A digest that anyone can pass on.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct SignedDigest {
    /// The digest.
    pub digest: Digest,
    /// Its owner's signature on its hash.
    pub signature: Signature,
}

impl Digest {
    /// The name by which the common subset knows it.
    pub fn hash(&self) -> Hash {
        Hash::tagged("tidemark/v1/digest", self)
    }

    /// Signs the digest as its owner.
    pub fn sign(self, genesis: &Genesis, key: &SecretKey) -> SignedDigest {
        SignedDigest {
            signature: key.sign(genesis, Domain::Digest, &self.hash()),
            digest: self,
        }
    }

    /// Each lane in which it lists anything, with the tip.
    pub(crate) fn listed(&self) -> impl Iterator<Item = (ValidatorId, Tip)> {
        (0..)
            .map(ValidatorId)
            .zip(&self.tips)
            .filter_map(|(lane, tip)| Some((lane, (*tip)?)))
    }

    /// The height of the first parcel of a lane that it does not list.
    pub(crate) fn height(&self, lane: ValidatorId) -> Height {
        Height(self.tips[lane.index()].map_or(0, |tip| tip.height.0.saturating_add(1)))
    }
}

impl SignedDigest {
    /// Whether it has the right shape, and its owner's signature.
    pub(crate) fn is_genuine(&self, genesis: &Genesis) -> bool {
        let (digest, size) = (&self.digest, genesis.committee().size());
        digest.tips.len() == size
            && digest.evidence.len() <= size
            && genesis.validator_key(digest.owner).is_some_and(|key| {
                key.verify(genesis, Domain::Digest, &digest.hash(), &self.signature)
            })
    }
}
