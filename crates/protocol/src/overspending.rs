//! Finds the submitters that have more entries in a batch than their allowance permits.
//!
//! A worker does this for each final batch. `desk/debts.rs` says what becomes of those submitters.

use tidemark_types::{Epoch, FinalBatch, Limits, Registry, SubmitterId};

/// The submitters that overspent in one batch, each with how many epochs' allowances it took.
pub(crate) struct Overspending {
    pub epoch: Epoch,
    pub submitters: Vec<(SubmitterId, u32)>,
}

impl Overspending {
    /// Finds the submitters that overspent. This reads every entry, so it runs on a worker.
    pub fn in_batch(batch: &FinalBatch, registry: &Registry, limits: &Limits) -> Self {
        let mut entries = vec![0u32; registry.submitter_count() as usize];
        for entry in batch.entries.iter() {
            if let Some(count) = entries.get_mut(entry.claim.submitter.0 as usize) {
                *count += 1;
            }
        }
        let least = limits.least_allowance();
        let busy = (0..)
            .map(SubmitterId)
            .zip(entries)
            .filter(|(_, count)| *count > least);
        let spent = busy.map(|(who, count)| (who, count.div_ceil(registry.allowance(who, limits))));
        Self {
            epoch: batch.epoch(),
            submitters: spent.filter(|(_, epochs)| *epochs > 1).collect(),
        }
    }
}
