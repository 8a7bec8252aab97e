//! Keeps a copy of the last final batches in the key folder, so that a rescue need replace none of them
//! although every data folder is lost.
//!
//! The copy has what the anchor log would need: each batch's header and results, and the amendments that
//! those name. In place of the entries it has their [`Recipe`](tidemark_protocol::Recipe).
//!
//! A signature tells readers that its signer holds the batch before. So every batch that the protocol
//! hands over is copied, and once room runs short the protocol is [told](ShellInput::Room) to take no
//! more. Older batches, such as those that were skipped and fetched later, are copied while room is ample.

mod file;
mod items;
mod scanning;

use std::ops::Range;
use std::path::PathBuf;
use std::time::Instant;

use tidemark_history::{History, without};
use tidemark_protocol::{Record, ShellInput, Writes};
use tidemark_store::Error;
use tidemark_types::Epoch;
use tidemark_types::api::{Deposit, Offer};
use tracing::warn;

pub use self::file::HeldBatches;
use crate::Handle;
use crate::timers::UPKEEP_PAUSE;

/// Anchored batches are dropped only once in this many epochs, since a file that is replaced while the
/// folder is being copied can make the backup fail.
const SWEEP_EPOCHS: u64 = 100;
/// How many of the archive's batches are copied with one sync.
const COPIED_AT_ONCE: usize = 64;

/// A running validator's copy.
pub struct Holding {
    held: HeldBatches,
    /// The epochs whose batches may be neither anchored nor in the copy, in order.
    lacking: Vec<Range<u64>>,
    has_room: bool,
    /// How far the anchor log has shown the protocol that it is. The archive knows that only of its own
    /// batches, and a new disk gets none while the copy is full.
    pub anchored_before: Epoch,
    /// Whether the last try to copy older batches found no room for them.
    leaves_some_out: bool,
    /// When the copy was last tidied, and where the archive ended then.
    tidied: (Instant, Epoch),
}

impl Holding {
    /// Opens the copy, and adds the unanchored batches that only the archive has, as after a crash or an
    /// upgrade. The data folder must be locked.
    pub fn open(path: PathBuf, history: &History) -> Result<Self, Error> {
        Self::of(HeldBatches::open(path)?, history)
    }

    fn of(held: HeldBatches, history: &History) -> Result<Self, Error> {
        let mut this = Self {
            lacking: lacking(&held, history),
            held,
            has_room: false,
            anchored_before: Epoch(0),
            leaves_some_out: false,
            tidied: (Instant::now(), history.next()),
        };
        this.held.sync_again()?;
        this.tidy(history)?;
        // An archive that has never seen a batch anchored may be very long, so the start does not wait for it.
        while history.anchored_before() > Epoch(0) && this.copy_older(history)? {}
        Ok(this)
    }

    /// What the protocol must be told before its first step.
    pub fn room(&self) -> ShellInput {
        ShellInput::Room(self.has_room)
    }

    /// Whether these writes have anything for the copy.
    pub fn wants(writes: &Writes) -> bool {
        let has_amendments = writes.records.iter().any(Record::is_permanent);
        !writes.batches.is_empty() || !writes.recipes.is_empty() || has_amendments
    }

    /// Syncs a copy of a step's recipes and batches, and of any amendment that they or earlier ones name.
    /// Call it before the batches are visible in the archive.
    pub fn hold(&mut self, writes: &Writes, history: &History) -> Result<(), Error> {
        self.notice_another_writer(history)?;
        let mut amendments = history.library.log();
        let new = writes.records.iter().filter_map(Record::amendment);
        new.for_each(|it| _ = amendments.insert(it));
        let batches = writes.batches.iter().map(|it| Offer::from(&**it));
        let find = |hash: &_| amendments.get(hash).cloned();
        self.held.hold(&writes.recipes, batches, find, u64::MAX)?;
        let mut next = history.next();
        for epoch in writes.batches.iter().map(|it| it.epoch()) {
            self.lacking
                .extend((next < epoch).then_some(next.0..epoch.0));
            next = epoch.next();
        }
        Ok(())
    }

    /// Tidies the copy if that is due, and tells the protocol when room runs short or comes back. Call it
    /// after every step, since a validator with no room writes nothing.
    pub fn keep_up(&mut self, Handle { inbox, history, .. }: &Handle) {
        let (had_room, (at, next)) = (self.has_room, self.tidied);
        if (next != history.next() || at.elapsed() >= UPKEEP_PAUSE)
            && let Err(error) = self.tidy(history)
        {
            history.stop_for(error);
        }
        if self.has_room != had_room {
            inbox.news(self.room());
        }
    }

    /// Drops what no rescue can need, and copies some of what only the archive has.
    fn tidy(&mut self, history: &History) -> Result<(), Error> {
        let (earlier, next) = (self.tidied.1, history.next());
        self.tidied = (Instant::now(), next);
        self.notice_another_writer(history)?;
        let is_due = earlier.0 / SWEEP_EPOCHS != next.0 / SWEEP_EPOCHS;
        let is_full = self.held.is_full()?;
        if is_due || self.leaves_some_out || is_full {
            let anchored_before = match is_full {
                true => self.anchored_before.max(history.anchored_before()),
                false => history.anchored_before(),
            };
            let last = Deposit::last_anchored(&history.genesis(), anchored_before);
            if !self.held.sweep(last)? {
                self.lacking = lacking(&self.held, history);
            }
        }
        // A validator that has been told of no room signs nothing, so its last batch can wait.
        if self.has_room || !self.held.is_full()? {
            self.copy_last(history)?;
            self.copy_older(history)?;
        }
        let lacks_last = self.lacking.last().is_some_and(|it| it.end >= next.0);
        self.has_room = !self.held.is_full()? && !lacks_last;
        Ok(())
    }

    /// Reads the file afresh if it is not as we left it, for example because a backup was copied over it.
    fn notice_another_writer(&mut self, history: &History) -> Result<(), Error> {
        if self.held.has_changed()? {
            warn!(file = %self.held.path().display(), "someone else has changed this file, so any batches that it has lost are copied again");
            self.held.read_again()?;
            self.held.sync_again()?;
            self.lacking = lacking(&self.held, history);
            if self.has_room {
                self.copy_last(history)?;
            }
        }
        Ok(())
    }

    /// Copies the batch for which our next signature will vouch.
    fn copy_last(&mut self, history: &History) -> Result<(), Error> {
        let last = history.next().minus(1).0..history.next().0;
        self.copy(history, last, u64::MAX).map(drop)
    }

    /// Returns whether there may be more to copy at once. They leave half of the room for the next batches.
    fn copy_older(&mut self, history: &History) -> Result<bool, Error> {
        let lacked = self.lacking.clone();
        let missed = self.copy(history, 0..history.next().0, self.held.room()? / 2)?;
        let has_left_out = std::mem::replace(&mut self.leaves_some_out, missed.is_some());
        if let Some(epoch) = missed.filter(|_| !has_left_out) {
            warn!(%epoch, "the key folder has no room to spare for this unanchored batch and earlier ones, so only the data folder may have them");
        }
        Ok(self.lacking != lacked)
    }

    /// Copies the newest few of these epochs' batches that are lacking, and that the archive has. Those are
    /// the likeliest not to be anchored. Returns the epoch of the first that would take the file past `room`.
    fn copy(
        &mut self,
        history: &History,
        epochs: Range<u64>,
        room: u64,
    ) -> Result<Option<Epoch>, Error> {
        let anchored = before(history.anchored_before());
        self.lacking = without(std::mem::take(&mut self.lacking), anchored);
        if self.lacking.is_empty() {
            return Ok(None);
        }
        let mut others = history.missing_outlines(epochs.clone());
        others.extend([0..epochs.start, epochs.end..u64::MAX]);
        let at_hand = without(self.lacking.clone(), others).into_iter().flatten();
        let (mut read, amendments) = (Vec::new(), history.library.log());
        let batches = (at_hand.rev().take(COPIED_AT_ONCE)).filter_map(|it| {
            history
                .outline(Epoch(it))
                .inspect(|_| read.push(it..it + 1))
        });
        let missed = (self.held).hold(&[], batches, |it| amendments.get(it).cloned(), room)?;
        read.pop_if(|_| missed.is_some());
        self.lacking = without(std::mem::take(&mut self.lacking), read);
        Ok(missed)
    }
}

/// The epochs whose batches the copy may lack. Each of those has to be read whole from the archive.
fn lacking(held: &HeldBatches, history: &History) -> Vec<Range<u64>> {
    let last = history.recent(history.next().minus(1));
    let run = last.map(|it| held.run_before(it.header()));
    without(before(history.next()), Vec::from_iter(run))
}

fn before(end: Epoch) -> Vec<Range<u64>> {
    std::iter::once(0..end.0).collect()
}

#[cfg(test)]
mod tests;
