//! The *rescue*: the operators' restart of a mesh that has lost more than f disks.
//!
//! A rescue goes on from the anchor log's last batch, and so may replace later batches that were
//! final but not anchored. It begins a new [era](crate::Era) with the same validators. Each
//! signature of a validator covers its era, so nothing that the rescue replaced verifies any more.
//!
//! The rescued mesh cannot know what those batches said. So it [gives up](crate::Trouble::is_given_up) every
//! epoch from there until it opens a new one: their headers keep the chain whole, but they publish no
//! hash, prove no vote absent, and are not attested.
//!
//! Operators may sign several rescues, as when a batch reaches the log while they collect
//! signatures. The log takes only one, and that is the moment at which the rescue happens.

use std::collections::BTreeSet;
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Approval, BatchHeader, Checks, Claim, Domain, Edition, Epoch, Era, Genesis, Hash, Invalid,
    Membership, Schedule, SecretKey, data,
};

/// Where a rescued mesh goes on from.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Rescue {
    /// The number of the era that it begins.
    pub era: u64,
    /// The hash that names the newest era that the anchor log's batches have announced.
    pub previous: Hash,
    /// The last header in the anchor log, unless the log is empty.
    pub last: Option<BatchHeader>,
    /// Whether any later batch may list a claim that a reopened epoch could have carried. That is so for
    /// every new rescue, but a chain may hold older ones.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub redeemable: bool,
}

/// `redeemable` shares the byte that says whether there is a last header, so older rescues keep their encoding.
impl BorshSerialize for Rescue {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let flags = u8::from(self.last.is_some()) + 2 * u8::from(self.redeemable);
        (self.era, self.previous, flags).serialize(writer)?;
        self.last.iter().try_for_each(|it| it.serialize(writer))
    }
}

impl BorshDeserialize for Rescue {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (era, previous, flags @ 0..4u8) = BorshDeserialize::deserialize_reader(reader)? else {
            return Err(io::ErrorKind::InvalidData.into());
        };
        let last = (flags & 1 != 0).then(|| BatchHeader::deserialize_reader(reader));
        Ok(Self {
            era,
            previous,
            last: last.transpose()?,
            redeemable: flags & 2 != 0,
        })
    }
}

data! {
    /// A rescue with its signatures.
    #[serde(deny_unknown_fields)]
    pub struct SignedRescue {
        /// The rescue.
        pub rescue: Rescue,
        /// The operators' signatures on its hash.
        pub signatures: Vec<Approval>,
    }
}

/// The state from which a rescued mesh goes on.
#[derive(Debug)]
pub struct Restart {
    /// The first era that the rescue began.
    pub era: u64,
    /// The first epoch that the anchor log lacked.
    pub epoch: Epoch,
    /// The hash that the header of that epoch must name as its predecessor.
    pub previous: Hash,
    /// The epochs that were open then, which the rescue *reopens* in its own eras.
    pub schedule: Schedule,
    /// See [`Rescue::redeemable`].
    pub redeemable: bool,
}

impl Restart {
    /// Whether one of these epochs was reopened.
    pub fn reopens_any(&self, epochs: RangeInclusive<Epoch>) -> bool {
        (self.schedule.open.iter()).any(|it| epochs.contains(&it.epoch))
    }
}

impl Genesis {
    /// The rescues that leave claims [redeemable](Self::is_redeemable), oldest first.
    pub fn redeemable_restarts(&self) -> impl Iterator<Item = &Restart> {
        let firsts = self.eras().iter().filter_map(|era| {
            let restart = era.restart.as_deref();
            restart.filter(|it| it.era == era.number())
        });
        firsts.filter(|it| it.redeemable)
    }

    /// Whether a rescue that leaves claims redeemable has reopened this epoch.
    pub fn redeems_receipts_of(&self, epoch: Epoch) -> bool {
        (self.redeemable_restarts()).any(|it| it.reopens_any(epoch..=epoch))
    }

    /// Whether such a rescue came before this epoch's batch, so that its header may say that it was
    /// [given up](BatchHeader::is_given_up).
    pub fn may_have_given_up(&self, epoch: Epoch) -> bool {
        self.redeemable_restarts().any(|it| it.epoch <= epoch)
    }

    /// Whether a rescue has reopened this epoch of the era that `self` dereferences to.
    pub fn is_reopened(&self, epoch: Epoch) -> bool {
        self.lanes_of(epoch).editions().committee != self.editions().committee
    }

    /// The epochs whose claims are [redeemable](Self::is_redeemable).
    pub fn redeemable_epochs(&self) -> BTreeSet<Epoch> {
        let reopened = self.redeemable_restarts().flat_map(|it| &it.schedule.open);
        let carried =
            reopened.flat_map(|it| it.epoch.minus(self.limits().late_window).0..=it.epoch.0);
        carried.map(Epoch).collect()
    }

    /// Whether a batch may list this claim even after its [window](Claim::window). It may if the claim could
    /// have a receipt from a reopened epoch, whose parcel the rescued mesh may never have seen.
    /// It also may if its own epoch was [given up](BatchHeader::is_given_up), which only that header shows.
    pub fn is_redeemable(&self, claim: &Claim) -> bool {
        (self.redeemable_restarts()).any(|it| it.reopens_any(claim.window(self)))
    }
}

impl Rescue {
    /// A rescue's era is numbered with the next multiple of this. The replaced batches may have
    /// announced eras of their own, and the rescue's must come after all of those.
    pub const STRIDE: u64 = 1_000_000;

    /// The rescue that goes on from an anchor log that knows these eras, and ends with this header.
    pub fn after(genesis: &Genesis, last: Option<BatchHeader>) -> Self {
        let Edition { number, hash } = genesis.newest().membership.editions().committee;
        Self {
            era: Self::era_after(number),
            previous: hash,
            last,
            redeemable: true,
        }
    }

    fn era_after(number: u64) -> u64 {
        (number / Self::STRIDE + 1) * Self::STRIDE
    }

    /// The hash that identifies the rescue, and that operators sign. A redeemable rescue has a tag of its
    /// own, so that a reader who would call its claims absent cannot follow it.
    pub fn hash(&self) -> Hash {
        let tag = match self.redeemable {
            true => "tidemark/v1/redeemable-rescue-hash",
            false => "tidemark/v1/rescue-hash",
        };
        Hash::tagged(tag, &(self.era, self.previous, &self.last))
    }

    /// The first epoch whose batch the rescued mesh makes.
    pub fn first_epoch(&self) -> Epoch {
        self.last.as_ref().map_or(Epoch(0), |it| it.epoch.next())
    }

    /// The epochs that it reopens.
    pub fn reopens(&self, genesis: &Genesis) -> Vec<Epoch> {
        let first = Schedule::at_genesis(&genesis.eras()[0].membership);
        let schedule = self.last.as_ref().map_or(&first, |it| &it.schedule);
        schedule.open.iter().map(|terms| terms.epoch).collect()
    }

    /// One operator's signature.
    pub fn approve(&self, network: &Membership, key: &SecretKey) -> Approval {
        Approval {
            key: key.public(),
            signature: key.sign(network, Domain::Rescue, &self.hash()),
        }
    }

    /// The numbers of the eras that it begins. There are two if a handover is under way.
    pub fn eras(&self, genesis: &Genesis) -> Vec<u64> {
        let renewed = self.renews(genesis).unwrap_or_default();
        (self.era..).take(renewed.len()).collect()
    }

    /// The eras that it keeps: all up to the one that it names.
    pub(crate) fn keeps<'a>(&self, genesis: &'a Genesis) -> Result<&'a [Arc<Era>], Invalid> {
        let is_named = |era: &Arc<Era>| era.membership.editions().committee.hash == self.previous;
        let named = genesis.eras().iter().position(is_named);
        let kept = &genesis.eras()[..=named.ok_or(Invalid::Era)?];
        let number = kept[kept.len() - 1].number();
        (self.era == Self::era_after(number))
            .then_some(kept)
            .ok_or(Invalid::Coverage)
    }

    /// The eras that still have epochs to finish. Each goes on as a new era with the same council.
    fn renews<'a>(&self, genesis: &'a Genesis) -> Result<&'a [Arc<Era>], Invalid> {
        let (kept, first_epoch) = (self.keeps(genesis)?, self.first_epoch());
        let oldest = kept.iter().rposition(|era| era.first_epoch <= first_epoch);
        Ok(&kept[oldest.expect("era 0 begins with epoch 0")..])
    }

    /// The eras that it begins. The caller adds the record to the first.
    pub(crate) fn begins(&self, genesis: &Genesis) -> Result<Vec<Era>, Invalid> {
        let (renewed, epoch, hash) = (self.renews(genesis)?, self.first_epoch(), self.hash());
        let edition = |place: usize| Edition {
            number: self.era + place as u64,
            hash: Hash::tagged("tidemark/v1/rescued-era", &(hash, place as u64)),
        };
        let (previous, mut schedule) = match &self.last {
            Some(last) => (last.hash(), last.schedule.clone()),
            None => (
                genesis.hash(),
                Schedule::at_genesis(&genesis.eras()[0].membership),
            ),
        };
        if schedule.open.is_empty() {
            return Err(Invalid::Contents);
        }
        schedule.floor = epoch;
        for terms in &mut schedule.open {
            let place = renewed.iter().rposition(|it| it.first_epoch <= terms.epoch);
            terms.editions.committee = edition(place.ok_or(Invalid::Contents)?);
        }
        let restart = Arc::new(Restart {
            era: self.era,
            epoch,
            previous,
            schedule,
            redeemable: self.redeemable,
        });
        let renew = |(place, old): (usize, &Arc<Era>)| Era {
            membership: old.membership.renamed(edition(place)),
            first_epoch: old.first_epoch.max(epoch),
            agreements_before: old.agreements_before.max(restart.schedule.agreements),
            handover: None,
            restart: Some(restart.clone()),
        };
        Ok(renewed.iter().enumerate().map(renew).collect())
    }
}

impl SignedRescue {
    /// How many more signatures it needs at the least, for a quorum of each committee that goes on.
    /// The signatures that it has are not verified.
    pub fn lacks(&self, genesis: &Genesis) -> Result<usize, Invalid> {
        let lacks = |era: &Arc<Era>| {
            let members = era.membership.council().validators.iter();
            let signed = members.filter(|it| self.signatures.iter().any(|by| by.key == it.key));
            let quorum = era.membership.committee().quorum();
            quorum.saturating_sub(signed.count())
        };
        let renewed = self.rescue.renews(genesis)?;
        Ok(renewed.iter().map(lacks).max().unwrap_or(0))
    }

    /// Checks that a quorum of each committee that goes on has signed, and nobody else. That does
    /// not show that the anchor log has taken it: see [`Genesis::believe`].
    pub fn verify(&self, genesis: &Genesis) -> Result<(), Invalid> {
        if self.lacks(genesis)? > 0 {
            return Err(Invalid::Quorum);
        }
        let councils = self.rescue.renews(genesis)?.iter();
        let members = councils.flat_map(|era| &era.membership.council().validators);
        let mut unsigned: BTreeSet<_> = members.map(|it| it.key).collect();
        let (mut checks, hash) = (Checks::new(genesis), self.rescue.hash());
        for Approval { key, signature } in &self.signatures {
            if !unsigned.remove(key) {
                return Err(Invalid::Signature);
            }
            checks.push(key, Domain::Rescue, &hash, signature);
        }
        checks.all_pass().then_some(()).ok_or(Invalid::Signature)
    }
}
