//! Keeps track of the old batches that the archive lacks or cannot read. It says which of them
//! should be fetched, checks and stores the copies that come, and deletes the batches that the
//! operator does not want kept.

use std::num::NonZeroU64;
use std::ops::Range;
use std::sync::atomic::Ordering;

use tidemark_protocol::OldBatch;
use tidemark_store::Error;
use tidemark_types::api::HistoryStatus;
use tidemark_types::{BatchHeader, Epoch};
use tracing::info;

use super::History;

/// The most epochs in one of the archive's volumes: 18 days of 12 s epochs.
const LARGEST_VOLUME: u64 = 1 << 17;
/// A gap is fetched in pieces, which are aligned to multiples of at least this many epochs.
const SHORTEST_PIECE: u64 = 256;
/// How much [`History::check_some`] reads at a time.
const CHECKED_BYTES: usize = 8 << 20;
const CHECKED_BATCHES: usize = 4096;

/// How many epochs a volume holds. Old batches are deleted a volume at a time, so if the operator
/// keeps only `keep_epochs`, a volume holds about an eighth of that.
pub(super) fn volume_epochs(keep_epochs: Option<u64>) -> NonZeroU64 {
    let eighth = keep_epochs.map_or(LARGEST_VOLUME, |keep| (keep / 8).clamp(1, LARGEST_VOLUME));
    NonZeroU64::new(1 << eighth.ilog2()).expect("it is a power of two")
}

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

    /// The first epoch to keep. We keep the epochs that the operator wants, and all that are not
    /// known to be anchored. The result is rounded down to the start of a volume.
    fn kept_from(&self) -> Epoch {
        let oldest = self
            .keep_epochs
            .map_or(0, |keep| self.next().0.saturating_sub(keep));
        let oldest = oldest.min(self.anchored_until.load(Ordering::Relaxed));
        Epoch(oldest - oldest % volume_epochs(self.keep_epochs))
    }

    /// The stretches that the archive should hold and does not, the newest first.
    fn gaps(&self) -> impl Iterator<Item = Range<u64>> {
        let (gaps, first) = (self.archive.gaps(), self.kept_from().0);
        gaps.into_iter()
            .rev()
            .map(move |gap| gap.start.max(first)..gap.end)
            .filter(|it| !it.is_empty())
    }

    /// The epochs whose batches were found damaged, leaving out those that are no longer kept.
    fn damaged_epochs(&self) -> Vec<Epoch> {
        let mut damaged = self.damaged.lock();
        damaged.retain(|epoch| self.archive.holds(epoch.0));
        damaged.range(self.kept_from()..).copied().collect()
    }

    /// The ranges of epochs that should be fetched, most urgent first: each damaged batch, and then
    /// the gaps. A long gap is split into pieces, so that several peers can fill it at once.
    pub fn wanted(&self) -> Vec<Range<u64>> {
        let longest = (self.next().0 / 8).next_power_of_two().max(SHORTEST_PIECE);
        let longest = longest.min(LARGEST_VOLUME);
        let pieces = |gap: Range<u64>| {
            let starts = (gap.start / longest..gap.end.div_ceil(longest)).rev();
            starts.map(move |it| gap.start.max(it * longest)..gap.end.min((it + 1) * longest))
        };
        let damaged = self
            .damaged_epochs()
            .into_iter()
            .map(|epoch| epoch.0..epoch.0 + 1);
        damaged.chain(self.gaps().flat_map(pieces)).collect()
    }

    /// Waits until more may be [wanted](Self::wanted) than before. Only one task may call this.
    pub async fn more_is_wanted(&self) {
        self.more_is_wanted.notified().await;
    }

    pub fn status(&self) -> HistoryStatus {
        // Read `unchecked` before `damaged`, so that a batch that is found damaged in between is
        // counted in at least one of them.
        let unchecked = self
            .unchecked
            .lock()
            .as_ref()
            .map_or(0, |it| it.end - it.start);
        let damaged = self.damaged_epochs().len() as u64;
        let missing = damaged + self.gaps().map(|gap| gap.end - gap.start).sum::<u64>();
        let complete = missing == 0 && unchecked == 0;
        HistoryStatus {
            complete,
            kept_from: self.kept_from(),
            missing,
            unchecked,
        }
    }

    /// Stores as many of these consecutive, verified batches as fill a gap or replace damaged ones.
    /// Returns how many were stored, which is none unless a batch that is already here follows
    /// them.
    ///
    /// Their signatures alone are not enough. A rescue may replace batches that were never
    /// anchored, and a liar may still have those. Such a batch follows the real chain, but no real
    /// batch follows it.
    pub fn restore(&self, run: &[OldBatch]) -> Result<usize, Error> {
        self.restore_if(run, |last| {
            let next = self.outline(last.epoch.next());
            next.is_some_and(|next| next.batch.header.previous == last.hash())
        })
    }

    /// Like [`Self::restore`], for a run whose last batch is known to be in the anchor log. No
    /// batch that is already here needs to follow it.
    pub fn restore_anchored(&self, run: &[OldBatch]) -> Result<usize, Error> {
        self.restore_if(run, |_| true)
    }

    fn restore_if(
        &self,
        run: &[OldBatch],
        is_real: impl Fn(&BatchHeader) -> bool,
    ) -> Result<usize, Error> {
        let _restoring = self.restoring.lock();
        let Some(first) = run.first().map(OldBatch::epoch) else {
            return Ok(0);
        };
        let is_chain = run.windows(2).all(|pair| pair[1].follows(&pair[0]));
        let gap = self.gaps().find(|gap| gap.contains(&first.0));
        let length = match &gap {
            Some(gap) => run.len().min((gap.end - first.0) as usize),
            None => run
                .iter()
                .take_while(|batch| self.is_damaged(batch.epoch()))
                .count(),
        };
        let run = &run[..length];
        if !is_chain || !run.last().is_some_and(|last| is_real(&last.signed.header)) {
            return Ok(0);
        }
        match gap {
            Some(_) => self
                .archive
                .write(first.0, &Vec::from_iter(run.iter().map(|it| &it.bytes)))?,
            None => run.iter().try_for_each(|batch| self.patch(batch))?,
        }
        Ok(length)
    }

    /// Whether a batch is still damaged. It is read again, since a read may fail once and work the
    /// next time.
    fn is_damaged(&self, epoch: Epoch) -> bool {
        let is_damaged = self.archive.holds(epoch.0) && self.bytes(epoch).is_none();
        if !is_damaged {
            self.damaged.lock().remove(&epoch);
        }
        is_damaged
    }

    /// Stores a good copy of a damaged batch, to be read in its place.
    fn patch(&self, batch: &OldBatch) -> Result<(), Error> {
        let (epoch, number) = (batch.epoch(), self.patches.count());
        self.patches.append(&[&batch.bytes])?;
        self.patched.write().insert(epoch, number);
        self.damaged.lock().remove(&epoch);
        info!(%epoch, "replaced a damaged batch with a peer's copy");
        Ok(())
    }

    /// Records the first epoch that the anchor log lacks, and deletes the volumes that the operator
    /// does not want kept. It never deletes a batch that the log lacks.
    pub fn drop_unwanted(&self, anchor_next: Epoch) -> Result<(), Error> {
        let _restoring = self.restoring.lock();
        self.anchored_until
            .fetch_max(anchor_next.0, Ordering::Relaxed);
        self.archive
            .drop_before(self.kept_from().min(anchor_next).0)
    }

    /// Notes that this disk has turned out old or damaged. The history then counts as complete only
    /// once every batch that was on it has been read back.
    pub fn distrust(&self) {
        self.unchecked.lock().get_or_insert(0..self.found_until.0);
    }

    /// Reads back the next few [distrusted](Self::distrust) batches. Only one thread may call this.
    pub fn check_some(&self) {
        let Some(unchecked) = self.unchecked.lock().clone() else {
            return;
        };
        let held = unchecked.clone().filter(|epoch| self.archive.holds(*epoch));
        let (mut bytes, mut rest) = (0, unchecked.end..unchecked.end);
        for (count, epoch) in held.enumerate() {
            if count == CHECKED_BATCHES || bytes >= CHECKED_BYTES {
                rest.start = epoch;
                break;
            }
            bytes += self.bytes(Epoch(epoch)).map_or(0, |batch| batch.len());
        }
        *self.unchecked.lock() = Some(rest);
    }

    /// The epoch before which the operator has agreed, in a rescue, to do without entries that no
    /// peer has.
    pub fn entries_given_up_before(&self) -> Epoch {
        let last = self.given_up.count().checked_sub(1);
        let bytes = last.and_then(|last| self.given_up.read(last).ok()?);
        Epoch(
            bytes
                .and_then(|bytes| bytes.try_into().ok())
                .map_or(0, u64::from_le_bytes),
        )
    }

    pub fn give_up_entries_before(&self, epoch: Epoch) -> Result<(), Error> {
        self.given_up.append(&[epoch.0.to_le_bytes()])
    }
}
