//! Computes a final batch's entries again, from write-ahead logs.
//!
//! A batch can reach the anchor log while only a few validators have it as final. If a rescue follows
//! the loss of their disks, nobody finishes that epoch again, and the log keeps no entries. But its parcels
//! are on other disks, and everyone who signed it has kept beside its key a note of which those were.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidemark_types::{Claim, Committee, Epoch, FinalBatch, Genesis, Hash, Paged, SignedHeader};

use super::Reduction;
use super::count::count;
use super::grouped::GroupedClaims;
use super::trouble::Rule;
use crate::Record;
use crate::check::Authentic;

/// How many sets of parcels are tried if no recipe fits. Each costs as much as computing a batch.
const MOST_GUESSES: usize = 128;

/// Says what a batch's entries were computed from. A validator syncs it before it signs that batch.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    borsh::BorshSerialize,
    borsh::BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Recipe {
    /// The batch's epoch.
    pub epoch: Epoch,
    /// The hashes of those of its parcels that no other follows. They name all the rest.
    pub tips: Vec<Hash>,
    /// The claims that it redeemed, which no parcel carries.
    pub redeemed: Vec<Claim>,
}

impl Recipe {
    pub(crate) fn of(reduction: &Reduction, committee: Committee) -> Self {
        let parcels = &reduction.parcels;
        let followed = foldhash::HashSet::from_iter(parcels.iter().map(|it| it.header().previous));
        let hashes = parcels.iter().map(Authentic::hash);
        let mut tips = Vec::from_iter(hashes.filter(|it| !followed.contains(it)));
        tips.sort_unstable();
        Self {
            epoch: reduction.ledger.next_epoch(),
            tips,
            redeemed: crate::owed::agreed(&reduction.digests, committee),
        }
    }
}

/// The parcels that write-ahead logs hold of one epoch.
#[derive(Default)]
pub struct Remains {
    parcels: BTreeMap<Hash, Authentic>,
}

impl Remains {
    /// Sorts a write-ahead log's records by epoch.
    pub fn by_epoch(records: &[Record]) -> BTreeMap<Epoch, Self> {
        let mut all = BTreeMap::<_, Self>::new();
        for record in records {
            let Some(remains) = record.epoch().map(|it| all.entry(it).or_default()) else {
                continue;
            };
            for parcel in record.parcels().iter().cloned().map(Authentic::own) {
                remains.parcels.insert(parcel.hash(), parcel);
            }
        }
        all
    }

    /// The whole batch that has this header, if these remains are enough, and either one of the recipes is
    /// its own or it left out few of the parcels here. `archive` gives the batches before it.
    /// The header commits to the contents, so a wrong recipe gives nothing.
    pub fn salvage(
        &self,
        (genesis, signed): (&Genesis, &SignedHeader),
        recipes: &[Recipe],
        archive: impl Fn(Epoch) -> Option<Arc<FinalBatch>>,
    ) -> Option<FinalBatch> {
        let header = &signed.header;
        let earlier = header.epoch.minus(genesis.limits().late_window).0..header.epoch.0;
        let earlier = Vec::from_iter(earlier.map(Epoch).filter_map(archive));
        // Just after an earlier rescue, the batches below the floor may have been ignored.
        let ignored = earlier.partition_point(|it| it.epoch() < header.schedule.floor);
        // The batch, or else whether these gave too many entries.
        let compute = |parcels: &[Authentic], redeemed: &[Claim]| {
            let mut has_too_many = false;
            for first in BTreeSet::from([0, ignored]) {
                let is_listed = |claim: &Claim| earlier[first..].iter().any(|it| it.lists(claim));
                let claims = GroupedClaims::new(parcels, redeemed);
                let contents = count(claims, header.epoch, Rule::of(header), is_listed);
                let (results, entries) = (Paged::new(contents.results), contents.entries);
                if (results.commitment(), entries.commitment()) == (header.results, header.entries)
                {
                    return Ok(FinalBatch {
                        signed: Arc::new(signed.clone()),
                        results,
                        entries,
                    });
                }
                has_too_many |= entries.commitment().count > header.entries.count;
            }
            Err(has_too_many)
        };
        (recipes.iter().filter(|it| it.epoch == header.epoch))
            .find_map(|it| compute(&self.under(&it.tips), &it.redeemed).ok())
            .or_else(|| self.guess(|parcels| compute(parcels, &[])))
    }

    /// A batch lists the start of each lane. So we begin with all the parcels, and drop last ones from
    /// any guess that gives too many entries.
    fn guess(
        &self,
        compute: impl Fn(&[Authentic]) -> Result<FinalBatch, bool>,
    ) -> Option<FinalBatch> {
        let mut guesses = vec![BTreeSet::from_iter(self.parcels.keys().copied())];
        for next in 0..MOST_GUESSES {
            let guess = guesses.get(next)?.clone();
            let parcels = Vec::from_iter(guess.iter().map(|it| self.parcels[it].clone()));
            match compute(&parcels) {
                Ok(batch) => return Some(batch),
                Err(false) => continue,
                Err(true) => {}
            }
            let followed = BTreeSet::from_iter(parcels.iter().map(|it| it.header().previous));
            for last in guess.difference(&followed) {
                let shorter = &guess - &BTreeSet::from([*last]);
                if guesses.len() < MOST_GUESSES && !guesses.contains(&shorter) {
                    guesses.push(shorter);
                }
            }
        }
        None
    }

    /// The parcels here that have these hashes, and all before them in their lanes.
    fn under(&self, tips: &[Hash]) -> Vec<Authentic> {
        let mut found = BTreeMap::new();
        for mut next in tips.iter().copied() {
            while let Some(parcel) = self.parcels.get(&next)
                && found.insert(next, parcel.clone()).is_none()
            {
                next = parcel.header().previous;
            }
        }
        found.into_values().collect()
    }
}
