//! Keeps a copy of the last final batches in the key folder, so that a rescue need replace none of them
//! although every data folder is lost.
//!
//! The copy has what the anchor log would need: each batch's header and results, and the amendments that
//! those name. In place of the entries it has their [`Recipe`](tidemark_protocol::Recipe). It has a
//! greatest size. Batches that find no room are in the archive alone, until the log has taken earlier ones.

mod file;

use std::path::PathBuf;

use tidemark_history::History;
use tidemark_protocol::{Record, Writes};
use tidemark_store::Error;
use tidemark_types::Epoch;
use tidemark_types::api::{Deposit, Offer};
use tracing::{info, warn};

pub use self::file::HeldBatches;

/// Anchored batches are dropped only once in this many epochs, since a file that is replaced while the
/// folder is being copied can make the backup fail.
const SWEEP_EPOCHS: u64 = 100;
/// How many of the archive's batches are copied with one sync.
const COPIED_AT_ONCE: u32 = 256;

/// A running validator's copy.
pub struct Holding {
    held: HeldBatches,
    /// From this epoch on, the archive may have unanchored batches that the copy lacks.
    lacks_from: Option<Epoch>,
    is_full: bool,
    /// Where the archive ended when the copy was last tidied.
    tidied_at: Epoch,
}

impl Holding {
    /// Opens the copy, and adds the unanchored batches that only the archive has, as after a crash or an
    /// upgrade. The data folder must be locked.
    pub fn open(path: PathBuf, history: &History) -> Result<Self, Error> {
        Self::of(HeldBatches::open(path)?, history)
    }

    fn of(held: HeldBatches, history: &History) -> Result<Self, Error> {
        held.sync_again()?;
        // An archive that has never seen a batch anchored may be very long, so only its end is copied.
        let first = match history.anchored_before() {
            Epoch(0) => history.next().minus(COPIED_AT_ONCE),
            first => first,
        };
        let mut this = Self {
            held,
            lacks_from: Some(first),
            is_full: false,
            tidied_at: history.next(),
        };
        while this.lacks_from.is_some() && !this.is_full {
            this.catch_up(history)?;
        }
        Ok(this)
    }

    /// Whether these writes have anything for the copy.
    pub fn wants(writes: &Writes) -> bool {
        let has_amendments = writes.records.iter().any(Record::is_permanent);
        !writes.batches.is_empty() || !writes.recipes.is_empty() || has_amendments
    }

    /// Syncs a copy of a step's recipes and batches, and of any amendment that they or earlier ones name.
    pub fn hold(&mut self, writes: &Writes, history: &History) -> Result<(), Error> {
        if self.held.has_shrunk() {
            warn!(file = %self.held.path().display(), "this file has lost batches, and gets them again");
            *self = Self::open(self.held.path().to_owned(), history)?;
        }
        let mut amendments = history.library.log();
        let new = writes.records.iter().filter_map(Record::amendment);
        new.for_each(|it| _ = amendments.insert(it));
        let batches = writes.batches.iter().map(|it| Offer::from(&**it));
        let find = |hash: &_| amendments.get(hash).cloned();
        let missed = self.held.hold(&writes.recipes, batches, find)?;
        self.lacks_from = self.lacks_from.into_iter().chain(missed).min();
        Ok(())
    }

    /// Once the archive has grown, drops what no rescue can need, and copies what found no room before.
    pub fn tidy(&mut self, history: &History) -> Result<(), Error> {
        let (before, next) = (self.tidied_at, history.next());
        self.tidied_at = next;
        let is_due = before.0 / SWEEP_EPOCHS != next.0 / SWEEP_EPOCHS;
        if is_due || (before != next && self.lacks_from.is_some()) {
            let last = Deposit::last_anchored(&history.genesis(), history.anchored_before());
            self.held.sweep(last)?;
            self.catch_up(history)?;
        }
        Ok(())
    }

    fn catch_up(&mut self, history: &History) -> Result<(), Error> {
        let Some(first) = self.lacks_from.map(|it| it.max(history.anchored_before())) else {
            return Ok(());
        };
        let end = history.next().min(first.plus(COPIED_AT_ONCE));
        let amendments = history.library.log();
        let batches = (first.0..end.0).filter_map(|it| history.outline(Epoch(it)));
        let missed = (self.held).hold(&[], batches, |it| amendments.get(it).cloned())?;
        self.lacks_from = missed.or(Some(end).filter(|it| *it < history.next()));
        match (
            std::mem::replace(&mut self.is_full, missed.is_some()),
            missed,
        ) {
            (false, Some(epoch)) => warn!(
                %epoch,
                "the key folder has no room for more unanchored batches, so only the data folder keeps \
                 those from this epoch on: bring the anchor log back"
            ),
            (true, None) => info!("the key folder has room for unanchored batches again"),
            _ => {}
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests;
