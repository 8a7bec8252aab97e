//! Tells a new bundle from a replay.

use std::hash::BuildHasher;

use foldhash::HashSet;
use tidemark_types::{Claim, Epoch};

/// The genuine bundles that have lately been taken here.
///
/// A bundle goes by its first claim and not by its signature, since a submitter can sign one claim in any
/// number of ways. A collision of hashes only takes one bundle for a replay.
#[derive(Default)]
pub struct Sightings {
    hasher: foldhash::fast::RandomState,
    epoch: Epoch,
    /// Those of that epoch, and of the one before.
    seen: [HashSet<u64>; 2],
}

impl Sightings {
    /// Whether the bundle that begins with this claim has been noted.
    pub fn has(&self, first: &Claim) -> bool {
        let key = self.hasher.hash_one(first);
        self.seen.iter().any(|it| it.contains(&key))
    }

    /// Notes a bundle, and returns whether it is new. `now` is the epoch in progress.
    pub fn note(&mut self, now: Epoch, first: &Claim) -> bool {
        if std::mem::replace(&mut self.epoch, now) != now {
            self.seen.swap(0, 1);
            self.seen[0].clear();
        }
        let key = self.hasher.hash_one(first);
        // Only a late bundle is likely to be among the older ones, and a search would miss the cache.
        self.seen[0].insert(key) && (first.epoch >= now || !self.seen[1].contains(&key))
    }

    /// Forgets a bundle that was refused after all, so that its client may send it again.
    pub fn forget(&mut self, first: &Claim) {
        let key = self.hasher.hash_one(first);
        self.seen.iter_mut().for_each(|it| _ = it.remove(&key));
    }
}

#[cfg(test)]
mod tests {
    use tidemark_types::{Hash, ProjectId, SubmitterId};

    use super::*;

    #[test]
    fn a_bundle_is_remembered_through_the_next_epoch_and_then_forgotten() {
        let claim = |project| Claim {
            project: ProjectId(project),
            epoch: Epoch(0),
            submitter: SubmitterId(0),
            hash: Hash::ZERO,
        };
        let mut sightings = Sightings::default();
        let are_new = [(0, 0), (0, 1), (0, 0), (1, 0), (2, 0), (2, 1)]
            .map(|(now, project)| sightings.note(Epoch(now), &claim(project)));
        assert_eq!(are_new, [true, true, false, false, false, true]);
        assert!(sightings.has(&claim(0)));
        sightings.forget(&claim(0));
        assert!(sightings.note(Epoch(2), &claim(0)));
    }
}
