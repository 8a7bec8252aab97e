//! Sorting an epoch's claims while it is still open, so that little is left to do once it is agreed.
//!
//! A parcel under a certificate is certain to be in the batch. Such parcels are merged into the
//! epoch's [`SortedClaims`] by one job at a time. Nothing depends on this but speed: the reduction
//! merges in whatever is missing, and starts afresh if anything was sorted that does not belong.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_types::{Height, ValidatorId};

use super::sorted::SortedClaims;
use crate::check::Authentic;
use crate::lane::Lane;

/// A merge copies all that is sorted already. So it waits until it would add an eighth, which keeps
/// an epoch's copying to nine times its size, and leaves at most a ninth of it unsorted.
const LEAST_GROWTH: usize = 8;

#[derive(Default)]
pub(crate) struct Presorter {
    sorted: Arc<SortedClaims>,
    /// How far each lane has been handed to a merge.
    taken: BTreeMap<ValidatorId, Height>,
    is_merging: bool,
}

/// The work of one merge.
pub(crate) struct Merge {
    sorted: Arc<SortedClaims>,
    parcels: Vec<Authentic>,
}

impl Presorter {
    /// What has been sorted so far.
    pub fn sorted(&self) -> Arc<SortedClaims> {
        self.sorted.clone()
    }

    /// The next merge, if the last is done and enough has been certified since it began.
    pub fn next_merge<'a>(
        &mut self,
        lanes: impl Iterator<Item = (ValidatorId, &'a Lane)> + Clone,
    ) -> Option<Merge> {
        let waiting = |(owner, lane): (_, &Lane)| {
            let taken = self.taken.get(&owner).copied().unwrap_or_default();
            lane.submissions_between(taken, lane.certified_height()) as usize
        };
        if self.is_merging
            || lanes.clone().map(waiting).sum::<usize>() <= self.sorted.len() / LEAST_GROWTH
        {
            return None;
        }
        let mut parcels = Vec::new();
        for (owner, lane) in lanes {
            let certified = lane.certified_height();
            let taken = self.taken.insert(owner, certified).unwrap_or_default();
            parcels.extend(
                (taken.0..certified.0)
                    .filter_map(|at| lane.at(Height(at)))
                    .cloned(),
            );
        }
        self.is_merging = true;
        Some(Merge {
            sorted: self.sorted(),
            parcels,
        })
    }

    pub fn on_merged(&mut self, sorted: SortedClaims) {
        (self.sorted, self.is_merging) = (Arc::new(sorted), false);
    }
}

impl Merge {
    pub fn run(self) -> SortedClaims {
        self.sorted.with(&self.parcels)
    }
}
