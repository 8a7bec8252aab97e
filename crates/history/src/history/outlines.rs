//! Deletes old batches, and keeps their *outlines*: the header and results, without the entries.
//!
//! The anchor log is refilled and mended from validators' outlines, and attestations are signed from
//! them. So a validator keeps every outline for good, however few whole batches it keeps. An observer
//! is nobody's backup, and adds none.

use std::ops::Range;

use tidemark_store::Error;
use tidemark_types::Epoch;
use tidemark_types::api::Offer;

use super::History;
use super::hollow_files::without;
use super::outline_files::Outlines;

/// How much of the archive [`History::drop_unwanted`] reads at a time.
const COPIED_BYTES: usize = 32 << 20;
const COPIED_BATCHES: usize = 4096;

impl History {
    fn outlines_to_fill(&self) -> Option<&Outlines> {
        self.adds_outlines.then_some(&self.outlines)
    }

    /// Copies the outlines of the next few batches that the protocol does not want kept, and deletes the
    /// volumes that have nothing else to give.
    pub fn drop_unwanted(&self) -> Result<(), Error> {
        let mut end = self.deletable_before().min(self.first_needed_by_listings());
        if let Some(outlines) = self.outlines_to_fill() {
            let readable = without(outlines.lacking(0..end), self.missing());
            let (mut copies, mut bytes) = (Vec::new(), 0);
            for epoch in readable.into_iter().flatten().take(COPIED_BATCHES) {
                if bytes >= COPIED_BYTES {
                    break;
                }
                if let Some(batch) = self.bytes(Epoch(epoch)) {
                    bytes += batch.len();
                    copies.extend(self.outline_in(Epoch(epoch), &batch));
                }
            }
            outlines.store(&copies)?;
            end = deletable_before(end, outlines.lacking(0..end), self.archive.gaps());
        }
        self.archive.drop_before(end)?;
        self.hollows.drop_before(Epoch(end))
    }

    /// Whether an epoch's header and results are here, with or without its entries. It reads nothing.
    pub fn has_outline(&self, epoch: Epoch) -> bool {
        self.archive.holds(epoch.0) || self.outlines.holds(epoch)
    }

    /// Those of these epochs of which we should have at least the outline, and have nothing.
    pub fn missing_outlines(&self, epochs: Range<u64>) -> Vec<Range<u64>> {
        let Some(outlines) = self.outlines_to_fill() else {
            return Vec::new();
        };
        let lacking =
            |it: Range<u64>| outlines.lacking(it.start.max(epochs.start)..it.end.min(epochs.end));
        self.missing().into_iter().flat_map(lacking).collect()
    }

    /// Whether any of those is [missing](Self::missing_outlines), apart from these.
    pub fn lacks_outlines(&self, epochs: Range<u64>, except: Vec<Range<u64>>) -> bool {
        !without(self.missing_outlines(epochs), except).is_empty()
    }

    /// Lets the history count as complete without these runs of outlines, until the next start.
    pub fn give_up_outlines<'a>(&self, holes: impl Iterator<Item = &'a Range<u64>>) {
        self.given_up.lock().extend(holes.cloned());
    }

    /// Stores consecutive outlines that have been verified, if they are linked by hash to each other and
    /// to their neighbours here. Returns whether they are. It blocks.
    pub fn restore_outlines(&self, run: &[Offer]) -> bool {
        let headers = Vec::from_iter(run.iter().map(|it| &it.batch.header));
        let is_ours = (headers.windows(2)).all(|it| it[0].hash() == it[1].previous)
            && headers.iter().all(|it| it.epoch < self.next())
            && self.joins_the_chain(headers.into_iter());
        if let Some(outlines) = self.outlines_to_fill().filter(|_| is_ours)
            && let Err(error) = outlines.store(run)
        {
            self.stop_for(error);
        }
        is_ours
    }
}

/// The epoch before which the archive may be deleted. It stops at the first batch whose outline is not
/// stored apart, even if that batch cannot be read, since the next read may work.
fn deletable_before(kept_from: u64, lacking: Vec<Range<u64>>, gaps: Vec<Range<u64>>) -> u64 {
    let only_in_the_archive = without(lacking, gaps);
    (only_in_the_archive.first()).map_or(kept_from, |it| it.start.min(kept_from))
}
