//! Keeps a retired committee's forgeries out of a log that is being refilled.
//!
//! That committee's keys may have leaked, so its signatures prove nothing. What proves an old batch is
//! the chain of hashes that runs back to it from a handover, or from a header of the present
//! committee. But the log is filled forwards. So it is first shown the headers, last first, and keeps a
//! *pin* for each epoch: the hash that its batch must have. A forger can place no pin, and so can
//! neither fill the log nor get in the way.
//!
//! Pins are kept in memory only. After a restart the log asks for the headers again.

use std::collections::BTreeMap;

use tidemark_types::{BatchHeader, Epoch, Genesis, Handover, Hash, SignedHeader};

use crate::roll_call::{Lineage, lineage};

pub struct Pins {
    /// The eras up to the present one, which the log's batches may have yet to reach.
    eras: Genesis,
    lineage: Lineage,
    /// The batches before this epoch need a pin.
    before: Epoch,
    hashes: BTreeMap<Epoch, Hash>,
}

impl Pins {
    /// Keeps the `earlier` pins if they were for the same eras. `has_begun` says whether the newest
    /// committee may have made batches.
    pub fn new(earlier: Option<Self>, eras: &Genesis, has_begun: bool) -> Self {
        let lineage = lineage(eras);
        let earlier = earlier.filter(|it| it.lineage == lineage);
        let mut hashes = earlier.map_or_else(BTreeMap::new, |it| it.hashes);
        let lasts = eras.handovers_after(0).filter_map(|it| match it {
            Handover::Batch(signed) => Some(&signed.header),
            Handover::Rescue(signed) => signed.rescue.last.as_ref(),
        });
        let mut handed_over = Epoch(0);
        for header in lasts {
            hashes.insert(header.epoch, header.hash());
            handed_over = header.epoch.next();
        }
        let mut pairs = eras.eras().windows(2);
        let change = pairs.rfind(|pair| {
            pair[0].membership.council().validators != pair[1].membership.council().validators
        });
        let retired_before = change.map_or(Epoch(0), |pair| pair[1].first_epoch);
        Self {
            eras: eras.clone(),
            lineage,
            // A committee finishes its open epochs after the handover. Until its successors have
            // begun, nothing follows from those batches, and it is still in office.
            before: if has_begun {
                retired_before
            } else {
                retired_before.min(handed_over)
            },
            hashes,
        }
    }

    pub fn eras(&self) -> &Genesis {
        &self.eras
    }

    /// Whether a batch of this epoch needs more than its signatures.
    pub fn is_retired(&self, epoch: Epoch) -> bool {
        epoch < self.before
    }

    /// Whether this header is the real one, if the log can tell.
    pub fn admits(&self, header: &BatchHeader) -> Option<bool> {
        if !self.is_retired(header.epoch) {
            return Some(true);
        }
        Some(*self.hashes.get(&header.epoch)? == header.hash())
    }

    /// The epoch from which the log must be shown headers, backwards, before it can take batch `next`.
    pub fn wanted(&self, next: Epoch) -> Option<Epoch> {
        let lowest = self.hashes.range(next..).next();
        let lowest = lowest.map_or(self.before, |(epoch, _)| self.before.min(*epoch));
        (lowest > next).then_some(lowest)
    }

    /// Pins the headers of a run that a real header follows from. The run is given last first.
    pub fn add<'a>(&mut self, next: Epoch, run: impl Iterator<Item = &'a SignedHeader>) {
        if !self.is_retired(next) {
            return;
        }
        let mut is_checked = false;
        for signed in run.take_while(|it| it.header.epoch > next) {
            let header = &signed.header;
            // The present committee's first header is proved by its signatures. A run gets one check.
            let is_real = self.hashes.get(&header.epoch) == Some(&header.hash())
                || header.epoch == self.before
                    && !std::mem::replace(&mut is_checked, true)
                    && signed.verify(&self.eras).is_ok();
            if is_real {
                self.hashes.insert(header.epoch.minus(1), header.previous);
            }
        }
    }
}
