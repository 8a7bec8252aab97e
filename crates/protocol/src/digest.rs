//! A *digest* is one validator's signed list of how far it holds each lane of an epoch. It is a
//! message, and not a hash. Each validator seals one just after the cutoff, and the common subset
//! then chooses the digests from which the batch is computed. A digest names only the last parcel
//! of each lane, so it takes about a kilobyte at any load.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tidemark_types::{
    Amendment, Cause, Claim, Committee, Domain, Epoch, Evidence, Genesis, Hash, Height, SecretKey,
    Signature, ValidatorId,
};

use crate::Proposal;
use crate::subset::Hint;

/// The most claims that one digest names. They take 96 kB.
pub(crate) const MOST_REDEEMED: usize = 2048;
/// No committee has a validator with this number.
const NOBODY: ValidatorId = ValidatorId(u8::MAX);

/// One validator's list of parcels for an epoch. It covers every valid parcel that the validator
/// acked, and perhaps more.
#[derive(Clone, Debug, PartialEq)]
pub struct Digest {
    /// The epoch.
    pub epoch: Epoch,
    /// The validator that made it.
    pub owner: ValidatorId,
    /// For each lane, the last parcel that the owner lists. Listing a parcel also lists every
    /// parcel before it. In an epoch that a rescue has reopened, more rows of one tip for each lane
    /// may follow. They list *side branches*: the other branches of lanes that have forked. One more
    /// `None` after the last row says that the owner keeps the batches from before the rescue.
    pub tips: Vec<Option<Tip>>,
    /// The earliest epoch that the owner finds worth opening. That is the one that its clock showed,
    /// or a later one if agreements are very slow.
    pub clock: Epoch,
    /// The owner's report on how long the last epoch took, which is used to judge that epoch's
    /// favourite. It also says whether the owner [missed](Self::is_missed) this epoch.
    pub hint: Hint,
    /// Evidence of forks for which no batch has barred the lane yet.
    pub evidence: Vec<Evidence>,
    /// An amendment that the owner proposes for this epoch's batch to apply. A quorum have
    /// announced that they hold it.
    pub proposal: Option<Proposal>,
    /// The proposed amendment itself, if it changes the committee. The batch's header must then
    /// carry the new council.
    pub handover: Option<Arc<Amendment>>,
    /// Claims from around a rescue that the owner wants redeemed, in ascending order.
    pub redeemed: Vec<Claim>,
    /// Why the epoch may have lost votes, if the owner cannot rule that out.
    pub cause: Option<Cause>,
    /// How many epochs the owner wants open after this one's batch, or `None` for as many as before it.
    pub width: Option<u8>,
}

/// One byte says whether a handover follows, whether any redeemed claims or a width do, and what the cause is.
/// So a digest without such claims, a width or a cause has the encoding and the hash that it has in older write-ahead logs.
impl BorshSerialize for Digest {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let redeemed = Some(&self.redeemed).filter(|it| !it.is_empty());
        let cause = self.cause.map_or(0, |it| it as u8 + 1);
        let flags = u8::from(self.handover.is_some())
            + 2 * u8::from(redeemed.is_some())
            + 4 * cause
            + 16 * u8::from(self.width.is_some());
        (self.epoch, self.owner, &self.tips, self.clock).serialize(writer)?;
        (self.hint, &self.evidence, self.proposal, flags).serialize(writer)?;
        (self.handover.iter()).try_for_each(|it| it.serialize(writer))?;
        redeemed.iter().try_for_each(|it| it.serialize(writer))?;
        self.width.iter().try_for_each(|it| it.serialize(writer))
    }
}

impl BorshDeserialize for Digest {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (epoch, owner, tips, clock) = <_>::deserialize_reader(reader)?;
        let (hint, evidence, proposal, flags) = <(_, _, _, u8)>::deserialize_reader(reader)?;
        let handover = (flags & 1 != 0)
            .then(|| <_>::deserialize_reader(reader))
            .transpose()?;
        let redeemed = (flags & 2 != 0)
            .then(|| Vec::deserialize_reader(reader))
            .transpose()?;
        let width = (flags & 16 != 0)
            .then(|| u8::deserialize_reader(reader))
            .transpose()?;
        let causes = [None, Some(Cause::Strained), Some(Cause::Stopped)];
        let cause = causes.get(usize::from((flags & !16) / 4));
        let Some(&cause) = cause.filter(|_| !redeemed.as_ref().is_some_and(Vec::is_empty)) else {
            return Err(io::ErrorKind::InvalidData.into());
        };
        let redeemed = redeemed.unwrap_or_default();
        Ok(Self {
            epoch,
            owner,
            tips,
            clock,
            hint,
            evidence,
            proposal,
            handover,
            redeemed,
            cause,
            width,
        })
    }
}

/// What our next digest should ask of the schedule that its batch will carry.
#[derive(Clone, Copy)]
pub(crate) struct Wishes {
    /// See [`Digest::clock`].
    pub clock: Epoch,
    /// See [`Digest::width`].
    pub width: Option<u8>,
    /// Whether the peers can all read a width or a cause.
    pub is_switched: bool,
}

/// The last parcel of a chain of parcels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Tip {
    /// Its height.
    pub height: Height,
    /// Its header's hash.
    pub hash: Hash,
}

/// A digest with its owner's signature, so that anyone can pass it on.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct SignedDigest {
    /// The digest.
    pub digest: Digest,
    /// Its owner's signature on its hash.
    pub signature: Signature,
}

impl Digest {
    /// The hash by which the common subset refers to this digest.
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

    /// Every tip that this digest lists, each with its lane.
    pub fn listed(&self, committee: Committee) -> impl Iterator<Item = (ValidatorId, Tip)> {
        let rows = self.tips.chunks(committee.size());
        rows.flat_map(|row| (0..).map(ValidatorId).zip(row))
            .filter_map(|(lane, tip)| Some((lane, (*tip)?)))
    }

    /// The most side branches in one digest: each disk may have kept another branch of each liar's lane.
    pub(crate) fn most_side_branches(committee: Committee) -> usize {
        committee.size() * committee.faults()
    }

    /// The most of an honest digest's side branches that only liars have reported. Each may bring a lead of
    /// parcels that everyone must fetch. Forkers' reports are listed only up to this limit, and the other
    /// f − k liars can report one branch each in the lanes of k forkers.
    pub(crate) fn most_liars_side_branches(committee: Committee) -> usize {
        let faults = committee.faults();
        (3 * faults).max(faults * faults / 4)
    }

    /// Lists another branch of a lane, in the first row that has room for it.
    pub(crate) fn add_side_branch(&mut self, committee: Committee, lane: ValidatorId, tip: Tip) {
        let size = committee.size();
        let mut places = (size + lane.index()..self.tips.len()).step_by(size);
        let place = places.find(|it| self.tips[*it].is_none());
        let place = place.unwrap_or(self.tips.len() + lane.index());
        self.tips
            .resize(self.tips.len().max((place / size + 1) * size), None);
        self.tips[place] = Some(tip);
    }

    /// Whether its owner can give its peers the entries of every batch from before the last rescue that
    /// could list one of this epoch's claims.
    pub(crate) fn keeps_old_batches(&self, committee: Committee) -> bool {
        self.tips.len() > committee.size() && !self.tips.len().is_multiple_of(committee.size())
    }

    /// Says so. No side branch may be added afterwards. A field of its own would change the encoding of the
    /// digests that are in write-ahead logs.
    pub(crate) fn set_keeps_old_batches(&mut self) {
        self.tips.push(None);
    }

    /// Whether it has what the last release cannot read.
    pub(crate) fn needs_switch(&self) -> bool {
        self.cause.is_some() || self.width.is_some()
    }

    /// Whether it says, in the only way that the last release knows, that the epoch should have no results.
    pub fn is_missed(&self) -> bool {
        self.hint.favourite == Some(NOBODY)
    }

    /// Says so, by a hint about nobody. That stands in for a cause while [upgrades](crate::Tuning::is_on_trial)
    /// can be taken back.
    pub fn set_missed(&mut self) {
        self.hint.favourite = Some(NOBODY);
    }

    /// The height of the first parcel of `lane` that this digest does not list.
    pub(crate) fn height(&self, lane: ValidatorId) -> Height {
        Height(self.tips[lane.index()].map_or(0, |tip| tip.height.0.saturating_add(1)))
    }
}

impl SignedDigest {
    /// Whether the digest is well formed and signed by its owner.
    pub(crate) fn is_genuine(&self, genesis: &Genesis) -> bool {
        let (digest, size) = (&self.digest, genesis.committee().size());
        let is_reopened = genesis.is_reopened(digest.epoch);
        let most_side_branches =
            usize::from(is_reopened) * Digest::most_side_branches(genesis.committee());
        (size..=size * (1 + most_side_branches.min(size)) + 1).contains(&digest.tips.len())
            && digest.tips[size..].iter().flatten().count() <= most_side_branches
            && digest.evidence.len() <= size
            && digest.redeemed.len() <= MOST_REDEEMED
            // Without a rescue, a liar cannot make us store a digest that an older release cannot read.
            && (digest.redeemed.iter()).all(|it| genesis.may_have_given_up(*it.window(genesis).end()))
            && digest.redeemed.is_sorted_by(|a, b| a < b)
            && genesis.validator_key(digest.owner).is_some_and(|key| {
                key.verify(genesis, Domain::Digest, &digest.hash(), &self.signature)
            })
    }
}
