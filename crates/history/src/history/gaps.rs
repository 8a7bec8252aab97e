//! Keeps track of the old batches that the archive lacks or cannot read, and stores the copies that
//! the protocol fetches.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::Ordering;

use tidemark_protocol::OldBatch;
use tidemark_store::{Archive, Error};
use tidemark_types::api::HistoryStatus;
use tidemark_types::{BatchHeader, Epoch, Hash, encode};
use tracing::{info, warn};

use super::History;
use crate::timers::FAILED_READ_PAUSE;

/// How much [`History::check_some`] reads at a time.
const CHECKED_BYTES: usize = 8 << 20;
const CHECKED_BATCHES: usize = 4096;
/// How many batches [`History::links`] reads at most.
const MOST_LINKS: usize = 32;

/// Why the archive has no batch for an epoch that is final.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NotHeld {
    /// The operator keeps only the batches from this epoch on.
    KeptOnlyFrom(Epoch),
    /// The batch was skipped, and has yet to be fetched.
    NotFetched,
}

impl History {
    /// Why this epoch's batch is not here, if it is final and is not.
    pub fn not_held(&self, epoch: Epoch) -> Option<NotHeld> {
        (epoch < self.next() && !self.archive.holds(epoch.0)).then(|| match self.kept_from() {
            first if epoch < first => NotHeld::KeptOnlyFrom(first),
            _ => NotHeld::NotFetched,
        })
    }

    /// Records the first epoch whose batch the protocol wants kept.
    pub fn keep_from(&self, first: Epoch) {
        self.keep_from.store(first.0, Ordering::Relaxed);
    }

    pub(super) fn deletable_before(&self) -> u64 {
        self.keep_from.load(Ordering::Relaxed)
    }

    /// Records that the history is complete without the batches before this epoch.
    pub fn do_without_before(&self, first: Epoch) {
        self.spared_before.store(first.0, Ordering::Relaxed);
    }

    /// The first epoch whose batch readers can expect here.
    pub fn kept_from(&self) -> Epoch {
        let spared_before = self.spared_before.load(Ordering::Relaxed);
        Epoch(spared_before.max(self.deletable_before()))
    }

    /// The first epoch whose batch is here, and is to be kept.
    pub fn first_kept(&self) -> Option<Epoch> {
        self.archive.first_from(self.deletable_before()).map(Epoch)
    }

    /// The ranges of epochs whose batches are not here, or were found damaged, in order.
    pub fn missing(&self) -> Vec<Range<u64>> {
        let mut damaged = self.damaged.lock();
        damaged.retain(|epoch| self.archive.holds(epoch.0));
        let (next, end) = (self.next().0, self.archive.end());
        let mut missing = self.archive.gaps();
        missing.extend((end < next).then_some(end..next));
        missing.extend(damaged.iter().map(|epoch| epoch.0..epoch.0 + 1));
        missing.sort_by_key(|range| range.start);
        missing
    }

    /// The hashes that the batches at the ends of the newest holes name for their predecessors. They
    /// are needed only for the batches of a committee that has retired.
    pub fn links(&self) -> BTreeMap<Epoch, Hash> {
        let retired_before = self.genesis().newest().first_epoch.0;
        let holes = self.missing().into_iter().rev();
        let ends = holes
            .filter(|it| it.start < retired_before)
            .take(MOST_LINKS);
        let link = |end| Some((end, self.outline(end)?.batch.header.previous));
        ends.filter_map(|it| link(Epoch(it.end))).collect()
    }

    /// The first epoch after this one whose batch is here, and is not known to be damaged.
    pub fn next_held(&self, after: Epoch) -> Option<Epoch> {
        let skip = |epoch, hole: Range<u64>| {
            if hole.contains(&epoch) {
                hole.end
            } else {
                epoch
            }
        };
        let next = self
            .missing()
            .into_iter()
            .fold(after.0.checked_add(1)?, skip);
        Some(Epoch(next)).filter(|it| *it < self.next())
    }

    /// Waits until more may be [missing](Self::missing) than before. Only one task may call this.
    pub async fn more_is_missing(&self) {
        self.more_is_missing.notified().await;
    }

    /// What the history holds and lacks.
    pub fn status(&self) -> HistoryStatus {
        // Read `unchecked` before `missing`, so that a batch that is found damaged in between is
        // counted in at least one of them.
        let unchecked = self
            .unchecked
            .lock()
            .as_ref()
            .map_or(0, |it| it.end - it.start);
        let unsought =
            (self.retired_before().0).saturating_sub(self.attestations.sought_before().0);
        let unsigned = self.may_lack_signatures.load(Ordering::Relaxed);
        let unchecked = unchecked.max(unsought).max(unsigned.into());
        let kept_from = self.kept_from();
        let wanted = |gap: Range<u64>| gap.end.saturating_sub(gap.start.max(kept_from.0));
        let outlines = self.missing_outlines(0..kept_from.0).into_iter();
        let given_up = outlines
            .clone()
            .filter(|it| self.given_up.lock().contains(it));
        let given_up: u64 = given_up.map(|it| it.end - it.start).sum();
        let batches = self.missing().into_iter().map(wanted);
        let missing: u64 = batches.chain(outlines.map(|it| it.end - it.start)).sum();
        let complete = missing == given_up && unchecked == 0;
        HistoryStatus {
            complete,
            kept_from,
            keep_epochs: self.keep_epochs,
            missing,
            unchecked,
            scarce: false,
        }
    }

    /// Stores those of these consecutive batches that fill a gap or replace damaged ones. Only one
    /// thread may call this and [`drop_unwanted`](Self::drop_unwanted).
    pub fn restore(&self, run: &[OldBatch]) -> Result<(), Error> {
        let old = &run[..run.partition_point(|batch| batch.epoch() < self.next())];
        if !self.joins_the_chain(old.iter().map(|it| &it.signed.header)) {
            if !self.has_seen_rival.swap(true, Ordering::Relaxed) {
                let epoch = old[0].epoch();
                warn!(%epoch, "turned down old batches that are not of the archive's chain");
            }
            return Ok(());
        }
        let is_held = |batch: &OldBatch| self.archive.holds(batch.epoch().0);
        let parts: Vec<_> = old.chunk_by(|a, b| is_held(a) == is_held(b)).collect();
        for part in parts {
            if is_held(&part[0]) {
                for batch in part.iter().filter(|batch| self.is_damaged(batch.epoch())) {
                    if !(batch.is_hollow && self.hollows.has_copy(batch.epoch())) {
                        self.hollows.note_run(std::slice::from_ref(batch));
                    }
                    self.patch(batch.epoch(), &batch.bytes)?;
                    info!(epoch = %batch.epoch(), "replaced a damaged batch with a peer's copy");
                }
            } else {
                self.hollows.note_run(part);
                let records =
                    Vec::from_iter(part.iter().map(|it| [&it.index[..], &it.bytes].concat()));
                self.archive.write(part[0].epoch().0, &records)?;
            }
        }
        self.note_whether_sound();
        Ok(())
    }

    /// Whether a run is linked by hash to the batches just before and after it, if those are here.
    pub fn joins_the_chain<'a>(
        &self,
        mut run: impl DoubleEndedIterator<Item = &'a BatchHeader> + Clone,
    ) -> bool {
        let (Some(first), Some(last)) = (run.clone().next(), run.next_back()) else {
            return true;
        };
        let header = |epoch| Some(self.outline(Epoch(epoch))?.batch.header);
        let before = first.epoch.0.checked_sub(1).and_then(header);
        let after = header(last.epoch.next().0);
        before.is_none_or(|it| it.hash() == first.previous)
            && after.is_none_or(|it| it.previous == last.hash())
    }

    /// Whether a batch is still damaged. It is read again, since a read may fail once and work the
    /// next time.
    fn is_damaged(&self, epoch: Epoch) -> bool {
        let is_damaged = self.bytes(epoch).is_none();
        if !is_damaged {
            self.damaged.lock().remove(&epoch);
        }
        is_damaged
    }

    /// Stores a good copy of a batch, to be read if the archive's is damaged.
    pub(super) fn patch(&self, epoch: Epoch, bytes: &[u8]) -> Result<(), Error> {
        let _patching = self.patching.lock();
        let number = self.patches.count();
        self.patches.append(&[bytes])?;
        self.patched.write().insert(epoch, number);
        self.damaged.lock().remove(&epoch);
        Ok(())
    }

    /// Notes that this disk has turned out old or damaged. The history then counts as complete only
    /// once every batch that was on it has been read back.
    pub fn distrust(&self) {
        self.attestations.distrust();
        self.unchecked.lock().get_or_insert(0..self.found_until.0);
        self.note_whether_sound();
    }

    /// Has every batch read back, since damage is seldom alone. A pass that has yet to get past the
    /// damaged epoch just goes on.
    pub(super) fn read_back_after_damage(&self, epoch: Epoch) {
        let (end, mut unchecked) = (self.archive.end(), self.unchecked.lock());
        if !unchecked.as_ref().is_some_and(|it| it.contains(&epoch.0)) {
            *unchecked = Some(0..end);
        }
        drop(unchecked);
        self.note_whether_sound();
    }

    /// Writes down whether any batch is damaged or has yet to be checked, if that has changed.
    pub(super) fn note_whether_sound(&self) {
        let checks = self.checks.lock();
        let is_checked = self.unchecked.lock().as_ref().is_none_or(Range::is_empty);
        let is_sound = is_checked && self.damaged.lock().is_empty();
        if checks.is_on() == is_sound
            && let Err(error) = checks.append(&[[]])
        {
            self.stop_for(error);
        }
    }

    /// Has the process stopped for a failed write, by waking the chores that [look for one](Self::check_writes).
    pub fn stop_for(&self, error: Error) {
        self.failure.lock().get_or_insert(error);
        self.more_is_missing.notify_one();
    }

    /// Fails if a write has failed, whose caller had no way to say so.
    pub fn check_writes(&self) -> Result<(), Error> {
        self.failure.lock().take().map_or(Ok(()), Err)
    }

    /// Whether this disk replaces a lost one, and may still lack something that few others hold.
    pub fn is_refilling(&self) -> bool {
        self.refills.is_on()
    }

    /// Keeps that for the next start. Only one thread may call this.
    pub fn note_refilling(&self, is_refilling: bool) {
        if self.is_refilling() != is_refilling
            && let Err(error) = self.refills.append(&[[]])
        {
            self.stop_for(error);
        }
    }

    /// Whether the disk fails a read that is further from this epoch than one bad sector reaches. It blocks.
    pub fn seems_away(&self, epoch: u64) -> bool {
        let far = u64::from(Archive::MOST_UNPROVED) + 1;
        let mut others = epoch.checked_sub(far).into_iter().chain([epoch + far]);
        others.any(|it| self.is_unreadable(Epoch(it)))
    }

    fn is_unreadable(&self, epoch: Epoch) -> bool {
        self.read(epoch).is_err_and(|it| it.is_unreadable()) || self.outlines.is_unreadable(epoch)
    }

    /// Reads back the next few [distrusted](Self::distrust) batches. Only one thread may call this.
    pub fn check_some(&self) {
        let Some(unchecked) = self.unchecked.lock().clone() else {
            return;
        };
        let held = unchecked.clone().filter(|it| self.has_outline(Epoch(*it)));
        let (mut bytes, mut rest) = (0, unchecked.end..unchecked.end);
        for (count, epoch) in held.enumerate() {
            if count == CHECKED_BATCHES || bytes >= CHECKED_BYTES {
                rest.start = epoch;
                break;
            }
            let outline = || Some(encode(&self.stored_outline(Epoch(epoch))?));
            let read = self.bytes(Epoch(epoch)).or_else(outline);
            // The whole disk may be away for a while, and all that fails meanwhile is stored a second time.
            if read.is_none() && self.is_unreadable(Epoch(epoch)) {
                if self.seems_away(epoch) {
                    std::thread::sleep(FAILED_READ_PAUSE);
                }
                rest.start = epoch + 1;
                break;
            }
            bytes += read.map_or(0, |it| it.len());
        }
        // Another thread may have found damage meanwhile, and begun the pass again.
        if let Some(pass) = self
            .unchecked
            .lock()
            .as_mut()
            .filter(|it| **it == unchecked)
        {
            *pass = rest;
        }
        self.note_whether_sound();
    }
}
