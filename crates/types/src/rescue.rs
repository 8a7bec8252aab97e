//! The *rescue*: the operators' restart of a mesh that has lost more than f disks.
//!
//! A rescue goes on from the anchor log's last batch, and so may replace later batches that were
//! final but not anchored. It begins a new [era](crate::Era) with the same validators. Each
//! signature of a validator covers its era, so nothing that the rescue replaced verifies any more.
//!
//! Operators may sign several rescues, as when a batch reaches the log while they collect
//! signatures. The log takes only one, and that is the moment at which the rescue happens.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::{
    Approval, BatchHeader, Checks, Domain, Edition, Epoch, Era, Genesis, Hash, Invalid, Membership,
    Schedule, SecretKey, data,
};

data! {
    /// Where a rescued mesh goes on from.
    #[serde(deny_unknown_fields)]
    pub struct Rescue {
        /// The number of the era that it begins.
        pub era: u64,
        /// The hash that names the newest era that the anchor log's batches have announced.
        pub previous: Hash,
        /// The last header in the anchor log, unless the log is empty.
        pub last: Option<BatchHeader>,
    }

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
        }
    }

    fn era_after(number: u64) -> u64 {
        (number / Self::STRIDE + 1) * Self::STRIDE
    }

    /// The hash that identifies the rescue, and that operators sign.
    pub fn hash(&self) -> Hash {
        Hash::tagged("tidemark/v1/rescue-hash", self)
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
