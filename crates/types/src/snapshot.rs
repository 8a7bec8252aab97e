//! Snapshots, and the catalogue that stores each of an epoch's snapshots once.
//!
//! A *snapshot* is what a claim says, without who says it. Most submitters of a project agree, so an
//! epoch has some thirty times more claims than snapshots. A claim that is kept for the whole epoch
//! therefore holds only its snapshot's number.

use std::hash::BuildHasher;
use std::sync::Arc;

use foldhash::fast::RandomState;
use hashbrown::HashTable;

use crate::{Claim, Epoch, Hash, ProjectId, SubmitterId};

/// One hash for one project and epoch. Snapshots sort by these fields, in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Snapshot {
    /// The project that was snapshotted.
    pub project: ProjectId,
    /// The epoch of the snapshot.
    pub epoch: Epoch,
    /// Its content hash.
    pub hash: Hash,
}

impl Snapshot {
    /// The claim of this snapshot by a submitter.
    #[inline]
    pub fn claimed_by(&self, submitter: SubmitterId) -> Claim {
        Claim {
            project: self.project,
            epoch: self.epoch,
            submitter,
            hash: self.hash,
        }
    }
}

impl From<&Claim> for Snapshot {
    #[inline]
    fn from(claim: &Claim) -> Self {
        Self {
            project: claim.project,
            epoch: claim.epoch,
            hash: claim.hash,
        }
    }
}

const SLOTS: usize = 1 << 18;

/// Numbers distinct snapshots from 0, in the order in which it first meets them.
#[derive(Default)]
pub struct Catalogue {
    list: SnapshotList,
    numbers: HashTable<u32>,
    hasher: RandomState,
    /// For each project, the number that was last given for it. Projects with high numbers share slots.
    latest: Vec<u32>,
}

/// A catalogue's snapshots, by number. Any thread can read this while the catalogue grows.
#[derive(Clone, Default)]
pub struct SnapshotList(Arc<boxcar::Vec<Snapshot>>);

impl Catalogue {
    /// The snapshots that have been numbered, and those that will be.
    pub fn list(&self) -> &SnapshotList {
        &self.list
    }

    /// Each snapshot's number, which is a new one if it had none.
    ///
    /// A search of the table misses the processor's cache three times in a row. So we first guess that
    /// each snapshot is its project's latest, and fetch the guesses in a loop that lets misses overlap.
    pub(crate) fn numbers<'a>(
        &mut self,
        snapshots: impl Iterator<Item = &'a Snapshot> + Clone,
    ) -> Box<[u32]> {
        let slot = |it: &Snapshot| it.project.0 as usize % SLOTS;
        let guess = |it| self.latest.get(slot(it)).copied().unwrap_or(0);
        let mut numbers = Box::from_iter(snapshots.clone().map(guess));
        for guessed in numbers
            .iter()
            .filter_map(|it| self.list.0.get(*it as usize))
        {
            std::hint::black_box(*guessed);
        }
        for (number, snapshot) in numbers.iter_mut().zip(snapshots) {
            if self.list.0.get(*number as usize) != Some(snapshot) {
                *number = self.search(snapshot);
                self.latest
                    .resize(self.latest.len().max(slot(snapshot) + 1), 0);
                self.latest[slot(snapshot)] = *number;
            }
        }
        numbers
    }

    fn search(&mut self, snapshot: &Snapshot) -> u32 {
        let (list, hasher) = (&self.list, &self.hasher);
        let entry = self.numbers.entry(
            hasher.hash_one(snapshot),
            |known| list.get(*known) == snapshot,
            |known| hasher.hash_one(list.get(*known)),
        );
        let add = || u32::try_from(list.0.push(*snapshot)).expect("lane limits keep this small");
        *entry.or_insert_with(add).get()
    }
}

impl SnapshotList {
    /// The snapshot with a number that the catalogue has given.
    #[inline]
    pub fn get(&self, number: u32) -> &Snapshot {
        &self.0[number as usize]
    }

    /// How many numbers have been given so far.
    pub fn count(&self) -> usize {
        self.0.count()
    }

    /// Whether both lists are those of one catalogue.
    pub fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}
