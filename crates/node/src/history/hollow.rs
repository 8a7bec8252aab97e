//! Keeps track of the batches whose entries were given up after a rescue, and stores those entries if
//! they turn up after all. No vote depends on that, so the protocol takes no part in it.
//!
//! The archive's hollow batch is never overwritten. The whole copy is kept beside it, and is read in
//! its place only if both have the same header. So a crash or damage leaves the batch hollow at worst.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_protocol::OldBatch;
use tidemark_store::{Error, Folder, Volumes};
use tidemark_types::{Epoch, FinalBatch, decode, encode};
use tracing::{info, warn};

use super::History;

pub(super) struct Hollows {
    /// The epochs that were given up, and have no whole copy yet. Empty batches among hollow ones
    /// count too, or they would cut the runs into bits.
    lost: Mutex<Runs>,
    /// Each record says of a run of epochs that it is about to be stored hollow, or whole after all.
    notes: Volumes,
    /// The whole copies, by epoch.
    copies: Volumes,
    /// It is held for each write, and says whether all have worked so far.
    writing: Mutex<bool>,
    /// The error of the write that did not, until the process is stopped with it.
    failure: Mutex<Option<Error>>,
}

impl Hollows {
    /// Creates no file until a batch is given up.
    pub fn open(folder: &Folder, span: NonZeroU64) -> Result<Self, Error> {
        let notes = Volumes::open(folder, "hollow", NonZeroU64::MAX)?;
        let copies = Volumes::open(folder, "entries", span)?;
        let mut lost = Runs::default();
        for number in 0..notes.end() {
            let note = notes.read(number).ok().flatten();
            match note.and_then(|it| decode(&it).ok()) {
                Some((start, end, is_lost)) => lost.set(start..end, is_lost),
                None => warn!("some hollow batches will be wanted only once they have been read"),
            }
        }
        let mut start = 0;
        for gap in copies.gaps() {
            lost.set(std::mem::replace(&mut start, gap.end)..gap.start, false);
        }
        lost.set(start..copies.end(), false);
        Ok(Self {
            lost: Mutex::new(lost),
            notes,
            copies,
            writing: Mutex::new(true),
            failure: Mutex::default(),
        })
    }

    /// Call this before batches are stored, so that no crash leaves a hollow one unnoted. It writes
    /// nothing unless they are hollow, or were thought to be.
    pub fn note(&self, epochs: Range<u64>, is_lost: bool) {
        if is_lost || !self.lost.lock().within(epochs.clone()).is_empty() {
            self.write(|| {
                let note = encode(&(epochs.start, epochs.end, is_lost));
                self.notes.write(self.notes.end(), &[note])?;
                self.lost.lock().set(epochs, is_lost);
                self.notes.seal()
            });
        }
    }

    /// The same, for consecutive old batches.
    pub fn note_run(&self, run: &[OldBatch]) {
        for part in run.chunk_by(|a, b| a.has_entries() == b.has_entries()) {
            let first = part[0].epoch().0;
            let is_lost = part.iter().any(|it| it.is_hollow);
            self.note(first..first + part.len() as u64, is_lost);
        }
    }

    /// Whether this epoch's entries have come back.
    pub fn has_copy(&self, epoch: Epoch) -> bool {
        self.copies.holds(epoch.0)
    }

    /// Deletes the copies that are no longer needed. It fails if any write has.
    pub fn drop_before(&self, first: Epoch) -> Result<(), Error> {
        self.write(|| self.copies.drop_before(first.0));
        self.failure.lock().take().map_or(Ok(()), Err)
    }

    pub fn size(&self) -> u64 {
        self.copies.bytes()
    }

    /// A store must not be written again after a failure.
    fn write(&self, write: impl FnOnce() -> Result<(), Error>) {
        let mut is_sound = self.writing.lock();
        if *is_sound && let Err(error) = write() {
            *is_sound = false;
            *self.failure.lock() = Some(error);
        }
    }
}

impl History {
    /// The runs of batches that are kept here, and whose entries were given up, in order.
    pub fn given_up(&self) -> Vec<Range<Epoch>> {
        let first = self.archive.first_from(self.kept_from().0);
        let kept = first.unwrap_or(u64::MAX)..self.next().0;
        let runs = self.hollows.lost.lock().within(kept);
        Vec::from_iter(runs.iter().map(|it| Epoch(it.start)..Epoch(it.end)))
    }

    /// If this epoch's entries were given up, the first later epoch whose entries were not.
    pub fn given_up_until(&self, epoch: Epoch) -> Option<Epoch> {
        self.hollows.lost.lock().end_of(epoch.0).map(Epoch)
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

/// A set of numbers, as the end of each run by its start. No two runs touch.
#[derive(Default)]
struct Runs(BTreeMap<u64, u64>);

impl Runs {
    fn end_of(&self, number: u64) -> Option<u64> {
        let (_, end) = self.0.range(..=number).next_back()?;
        Some(*end).filter(|end| number < *end)
    }

    fn within(&self, Range { start, end }: Range<u64>) -> Vec<Range<u64>> {
        let near = self.0.range(..end).rev().take_while(|it| *it.1 > start);
        let clipped = near.map(|(from, to)| start.max(*from)..end.min(*to));
        let mut runs = Vec::from_iter(clipped.filter(|it| !it.is_empty()));
        runs.reverse();
        runs
    }

    fn set(&mut self, numbers: Range<u64>, is_in: bool) {
        let mut all = numbers.clone();
        while let Some((&start, &end)) = self.0.range(..=numbers.end).next_back()
            && end >= numbers.start
        {
            self.0.remove(&start);
            all = all.start.min(start)..all.end.max(end);
        }
        let runs = if is_in {
            [all, 0..0]
        } else {
            [all.start..numbers.start, numbers.end..all.end]
        };
        let runs = runs.into_iter().filter(|it| !it.is_empty());
        self.0.extend(runs.map(|it| (it.start, it.end)));
    }
}
