//! Sorts an epoch's claims while the epoch is still open, so that little work is left after the
//! cutoff.
//!
//! A parcel that is certified, because a quorum have acked it or a later parcel of its lane, is
//! certain to be in the batch. Such parcels are merged into the epoch's [`SortedClaims`] on a
//! worker thread, one job at a time. This affects only speed. The reduction merges in whatever is
//! missing, and starts afresh if anything was sorted that is not in the batch.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_types::{Height, ValidatorId};

use super::sorted::SortedClaims;
use crate::check::Authentic;
use crate::lane::Lane;

/// A merge copies everything that is sorted already, so we start one only when it would add more
/// than an eighth. That keeps an epoch's total copying to nine times its size, and leaves at most a
/// ninth of it unsorted.
const LEAST_GROWTH: usize = 8;

#[derive(Default)]
pub(crate) struct Presorter {
    sorted: Arc<SortedClaims>,
    /// For each lane, the height below which its parcels have been given to a merge.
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
