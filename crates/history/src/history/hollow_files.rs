//! The files that say which batches are [hollow](super::hollow), and hold their whole copies.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::ops::Range;

use parking_lot::Mutex;
use tidemark_protocol::OldBatch;
use tidemark_store::{Error, Folder, Volumes};
use tidemark_types::{Epoch, decode, encode};
use tracing::warn;

pub(super) struct Hollows {
    /// The epochs that were given up, and have no whole copy yet. Empty batches among hollow ones
    /// count too, or they would cut the runs into bits.
    pub lost: Mutex<Runs>,
    /// Each record says of a run of epochs that it is about to be stored hollow, or whole after all.
    notes: Volumes,
    /// The whole copies, by epoch.
    pub copies: Volumes,
    /// It is held for each write, and says whether all have worked so far.
    pub writing: Mutex<bool>,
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
    pub fn write(&self, write: impl FnOnce() -> Result<(), Error>) {
        let mut is_sound = self.writing.lock();
        if *is_sound && let Err(error) = write() {
            *is_sound = false;
            *self.failure.lock() = Some(error);
        }
    }
}

/// The runs of those numbers that are among `some`, and not among `others`, in order.
pub fn without(some: Vec<Range<u64>>, others: Vec<Range<u64>>) -> Vec<Range<u64>> {
    let mut runs = Runs::default();
    for (numbers, is_in) in [(some, true), (others, false)] {
        let numbers = numbers.into_iter().filter(|it| !it.is_empty());
        numbers.for_each(|it| runs.set(it, is_in));
    }
    runs.within(0..u64::MAX)
}

/// A set of numbers, as the end of each run by its start. No two runs touch.
#[derive(Default)]
pub(super) struct Runs(BTreeMap<u64, u64>);

impl Runs {
    pub fn end_of(&self, number: u64) -> Option<u64> {
        let (_, end) = self.0.range(..=number).next_back()?;
        Some(*end).filter(|end| number < *end)
    }

    pub fn within(&self, Range { start, end }: Range<u64>) -> Vec<Range<u64>> {
        let near = self.0.range(..end).rev().take_while(|it| *it.1 > start);
        let clipped = near.map(|(from, to)| start.max(*from)..end.min(*to));
        let mut runs = Vec::from_iter(clipped.filter(|it| !it.is_empty()));
        runs.reverse();
        runs
    }

    pub fn set(&mut self, numbers: Range<u64>, is_in: bool) {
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
