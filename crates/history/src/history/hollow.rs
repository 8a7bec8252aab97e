//! Keeps track of the batches whose entries were given up after a rescue, and stores those entries if
//! they turn up after all. No vote depends on that, so the protocol takes no part in it.
//!
//! The archive's hollow batch is never overwritten. The whole copy is kept beside it, and is read in
//! its place only if both have the same header. So a crash or damage leaves the batch hollow at worst.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use tidemark_store::Error;
use tidemark_types::{Epoch, FinalBatch};
use tracing::{info, warn};

use super::History;
use super::hollow_files::without;

/// How many batches [`History::may_have_entries_of`] reads at most.
const MOST_READS: usize = 4096;

impl History {
    /// The runs of batches that are kept here, and whose entries were given up, in order.
    pub fn given_up(&self) -> Vec<Range<Epoch>> {
        let first = self.archive.first_from(self.deletable_before());
        let kept = first.unwrap_or(u64::MAX)..self.next().0;
        let runs = self.hollows.lost.lock().within(kept);
        Vec::from_iter(runs.iter().map(|it| Epoch(it.start)..Epoch(it.end)))
    }

    /// If this epoch's entries were given up, the first later epoch whose entries were not.
    pub fn given_up_until(&self, epoch: Epoch) -> Option<Epoch> {
        self.hollows.lost.lock().end_of(epoch.0).map(Epoch)
    }

    /// Whether we may have entries of any of these epochs, which anyone may have named. It blocks.
    pub fn may_have_entries_of(&self, epochs: Vec<Range<u64>>) -> bool {
        let mut lacking = self.missing();
        lacking.push(self.next().0..u64::MAX);
        lacking.extend(self.hollows.lost.lock().within(0..u64::MAX));
        let mut held = without(epochs, lacking).into_iter().flatten().map(Epoch);
        let has_entries =
            |it| (self.outline(it)).is_none_or(|it| it.batch.header.entries.count > 0);
        held.by_ref().take(MOST_READS).any(has_entries) || held.next().is_some()
    }

    /// Stores the entries of those of these compact batches that were given up, and returns how many
    /// batches are no longer wanted. Anyone may have sent them. It stops at the first that does not
    /// match the archive's header, and it blocks.
    pub fn take_entries(&self, run: &[Vec<u8>]) -> usize {
        let mut wholes = BTreeMap::new();
        for bytes in run {
            let epoch = FinalBatch::epoch_of(bytes).filter(|it| !wholes.contains_key(it));
            let Some(epoch) = epoch else { break };
            if self.given_up_until(epoch).is_some() {
                let Some(whole) = self.checked(epoch, bytes) else {
                    break;
                };
                wholes.insert(epoch, whole);
            }
        }
        let mut taken = 0;
        self.hollows.write(|| {
            wholes.retain(|epoch, _| self.given_up_until(*epoch).is_some());
            self.store_copies(&wholes)?;
            taken = wholes.len();
            Ok(())
        });
        if let Some(from) = wholes.keys().next().filter(|_| taken > 0) {
            info!(%from, batches = taken, "took back entries that had been given up");
        }
        taken
    }

    /// The compact form of the archive's batch with these bytes' entries, if its header commits to them.
    fn checked(&self, epoch: Epoch, bytes: &[u8]) -> Option<Vec<u8>> {
        // The header comes first, since it limits how many entries are expanded.
        let ours = self.outline(epoch)?.batch;
        (FinalBatch::header_of(bytes).ok()?.header == ours.header).then_some(())?;
        let mut whole = FinalBatch::from_bytes(bytes).ok()?;
        // The sender's signatures have not been verified.
        whole.signed = Arc::new(ours);
        (!whole.is_hollow()).then(|| whole.to_bytes())
    }

    fn store_copies(&self, wholes: &BTreeMap<Epoch, Vec<u8>>) -> Result<(), Error> {
        let copies = &self.hollows.copies;
        // A place that is taken holds a copy that is damaged, or that a later rescue has replaced.
        let (taken, free): (Vec<_>, Vec<_>) = wholes.iter().partition(|it| copies.holds(it.0.0));
        for (epoch, bytes) in taken {
            self.patch(*epoch, bytes)?;
        }
        for run in free.chunk_by(|a, b| a.0.next() == *b.0) {
            copies.write(run[0].0.0, &Vec::from_iter(run.iter().map(|it| it.1)))?;
            copies.seal()?;
        }
        for (epoch, bytes) in wholes {
            if self.recent(*epoch).is_some()
                && let Ok(whole) = FinalBatch::from_bytes(bytes)
                && let Some(old) = (self.recent.write().iter_mut()).find(|it| it.epoch() == *epoch)
            {
                *old = Arc::new(whole);
            }
            self.hollows.lost.lock().set(epoch.0..epoch.0 + 1, false);
        }
        Ok(())
    }

    /// The whole copy of the archive's batch, if there is one that can be read, or else that batch.
    pub(super) fn with_entries(&self, epoch: Epoch, ours: Vec<u8>) -> Vec<u8> {
        if !self.hollows.copies.holds(epoch.0) || !FinalBatch::is_hollow_form(&ours) {
            return ours;
        }
        let header = |bytes: &[u8]| FinalBatch::header_of(bytes).map(|it| it.header).ok();
        let is_whole =
            |it: &Vec<u8>| header(it) == header(&ours) && !FinalBatch::is_hollow_form(it);
        let patch = || self.patches.read(*self.patched.read().get(&epoch)?).ok()?;
        let copy = self.hollows.copies.read(epoch.0).ok().flatten();
        let whole = copy.filter(is_whole).or_else(|| patch().filter(is_whole));
        whole.unwrap_or(ours)
    }

    /// Wants a batch's entries if a read has found it hollow. Its copy or its note may be damaged.
    pub(super) fn notice_if_hollow(&self, epoch: Epoch, bytes: &[u8]) {
        if self.genesis().last_restart().is_some_and(|it| epoch < it.epoch)
            && self.given_up_until(epoch).is_none()
            && FinalBatch::is_hollow_form(bytes)
            // Its entries may have come since that read.
            && let Some(_writing) = self.hollows.writing.try_lock()
            && matches!(self.read(epoch), Ok(Some(it)) if FinalBatch::is_hollow_form(&it))
        {
            warn!(%epoch, "this batch's entries cannot be read, and are wanted again");
            self.hollows.lost.lock().set(epoch.0..epoch.0 + 1, true);
        }
    }
}
