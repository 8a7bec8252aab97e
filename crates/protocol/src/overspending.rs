//! Counts each submitter's entries in a batch, and finds those that have more than their allowance.
//!
//! A worker does this for each final batch. `debts.rs` says what becomes of those submitters.

use std::sync::Arc;

use tidemark_types::{Epoch, Limits, Registry, SubmitterId};

/// What was spent in one batch, and the terms of its epoch.
pub(crate) struct Overspending {
    pub epoch: Epoch,
    pub registry: Arc<Registry>,
    pub limits: Limits,
    /// By submitter.
    pub entries: Vec<u32>,
    /// Those that overspent.
    pub submitters: Vec<SubmitterId>,
}

impl Overspending {
    /// `spenders` has the submitter of each of the batch's entries.
    pub fn new(
        epoch: Epoch,
        spenders: impl Iterator<Item = SubmitterId>,
        registry: Arc<Registry>,
        limits: Limits,
    ) -> Self {
        let mut entries = vec![0u32; registry.submitter_count() as usize];
        for spender in spenders {
            if let Some(count) = entries.get_mut(spender.0 as usize) {
                *count += 1;
            }
        }
        let least = limits.least_allowance();
        let over = ((0..).map(SubmitterId).zip(&entries))
            .filter(|&(who, &count)| count > least && count > registry.allowance(who, &limits));
        Self {
            submitters: over.map(|(who, _)| who).collect(),
            epoch,
            registry,
            limits,
            entries,
        }
    }
}
