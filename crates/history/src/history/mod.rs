//! The final batches on disk, with the last few also in memory. The API, the anchor log and peers
//! that are behind are all served from here. A batch appears here only once it is synced, so none
//! of them sees a batch that a crash could lose.

#[cfg(test)]
mod fixtures;
mod gaps;
mod hollow;
mod hollow_files;
mod listings;
mod listings_file;
mod newest;
mod outcomes;
mod outline_files;
mod outlines;
mod replaced;
mod signatures;
pub mod slots;
mod standing;
mod standing_mark;
#[cfg(test)]
mod tests;
mod volumes;

use std::collections::{BTreeMap, BTreeSet, HashSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};

use parking_lot::{Mutex, RwLock};
use tidemark_http::{Handovers, Library};
use tidemark_store::{Continued, Error, File, Folder, Volumes};
use tidemark_types::api::Offer;
use tidemark_types::{BatchHeader, Claim, Epoch, FateProof, FinalBatch, Genesis, Invalid};
use tokio::sync::{Notify, watch};
use tracing::error;

pub use self::gaps::NotHeld;
use self::hollow_files::Hollows;
pub use self::hollow_files::without;
use self::listings_file::StoredListings;
use self::outcomes::RecentOutcomes;
use self::outline_files::Outlines;
use self::replaced::set_replaced_aside;
use self::slots::Slots;
use self::standing_mark::Standing;
use self::volumes::volume_epochs;

/// A validator's or observer's archive of final batches, with its amendments and handovers. Each
/// epoch's record in the archive is its batch in the compact form, after its index if it is large.
///
/// The archive may have *gaps*: epochs that were skipped, and those that the operator does not want
/// kept. These are not the protocol's gaps, which are epochs whose batches are empty.
pub struct History {
    archive: Volumes,
    /// The operator's setting, which the status tells.
    keep_epochs: Option<u64>,
    /// The first epoch whose batch the protocol wants kept.
    keep_from: AtomicU64,
    /// Batches before this epoch are not missed, even if it is too soon to delete any.
    spared_before: AtomicU64,
    /// The amendments, which are kept apart from the batches.
    pub library: Library,
    may_lack_signatures: AtomicBool,
    /// Every change of committee, and every rescue.
    pub handovers: Handovers,
    /// Our share of each batch's attestation, or the whole of it.
    pub attestations: Slots,
    /// The last statements that clients have asked for.
    pub outcomes: RecentOutcomes,
    /// The last few batches. The protocol holds the same ones, so they cost no memory.
    recent: RwLock<VecDeque<Arc<FinalBatch>>>,
    window: usize,
    next: watch::Sender<Epoch>,
    standing: Standing,
    /// It has the epoch and the hash of the last batch that was seen in the log. They fit in one sector, and
    /// so are written in place.
    standing_file: File,
    hollows: Hollows,
    listings: StoredListings,
    /// What is left of the batches that the archive lacks.
    outlines: Outlines,
    /// An observer does not, but it serves those that a leaver has left in its folder.
    adds_outlines: bool,
    /// Runs of outlines that neither the anchor log nor the validators have.
    given_up: Mutex<HashSet<Range<u64>>>,

    /// Peers' copies of the batches that are damaged in the archive, and the sound batches that were
    /// cut off its end. `patched` has the number of each epoch's record here.
    patches: Continued,
    patched: RwLock<BTreeMap<Epoch, u64>>,
    patching: Mutex<()>,
    /// The epochs that a read has found damaged, and that have no patch yet.
    damaged: Mutex<BTreeSet<Epoch>>,
    more_is_missing: Notify,
    /// Where the archive ended when it was opened.
    found_until: Epoch,
    /// If the disk was found old or damaged, the epochs whose batches have yet to be read back and
    /// checked.
    unchecked: Mutex<Option<Range<u64>>>,
    /// It gets one record when the disk is found old or damaged, and another once it is checked and
    /// mended. So a start that finds an odd number reads every batch back.
    checks: Mutex<Continued>,
    /// It gets one record when a lost disk begins to be refilled, and another once it lacks nothing
    /// that few others hold.
    refills: Continued,
    /// Whether batches have been turned down for not being of the archive's chain.
    has_seen_rival: AtomicBool,
    /// A failed write, on a thread that cannot stop the process by itself.
    failure: Mutex<Option<Error>>,
}

/// Finds a verified copy of an epoch's batch that [fits](History::joins_the_chain) this history.
pub type FindCopy<'a> = &'a dyn Fn(&History, Epoch) -> Option<Vec<u8>>;

impl History {
    /// Opens the history, with nobody to ask for copies.
    #[cfg(test)]
    pub fn open(
        folder: &Folder,
        genesis: &Genesis,
        keep_epochs: Option<u64>,
    ) -> Result<Self, Error> {
        Self::open_mending(folder, genesis, keep_epochs, &|_, _| None)
    }

    /// The epoch after the last batch in a folder.
    pub fn end_in(folder: &Folder) -> Result<Epoch, Error> {
        Ok(Epoch(
            Volumes::open(folder, "batches", volume_epochs(None))?.end(),
        ))
    }

    /// Opens the history. It fails if one of the last batches cannot be read, and no copy is found.
    pub fn open_mending(
        folder: &Folder,
        genesis: &Genesis,
        keep_epochs: Option<u64>,
        find_copy: FindCopy,
    ) -> Result<Self, Error> {
        let patches = Continued::open(folder, "patches")?;
        let handovers = Handovers::open_sound_part(folder, genesis)?;
        let eras = handovers.genesis();
        let mut patched = BTreeMap::new();
        for record in patches.sound_records() {
            let (number, batch) = record?;
            let standing = header_of(&batch).filter(|it| eras.replaced_from(it).is_none());
            patched.extend(standing.map(|it| (it.epoch, number)));
        }
        let outlines = Outlines::open(folder, &eras)?;
        let library = Library::open(folder, genesis)?;
        let mut history = Self {
            archive: Volumes::open(folder, "batches", volume_epochs(keep_epochs))?,
            keep_epochs,
            keep_from: AtomicU64::new(0),
            spared_before: AtomicU64::new(0),
            may_lack_signatures: AtomicBool::new(library.log().iter().next().is_some()),
            library,
            handovers,
            attestations: Slots::open(folder)?,
            outcomes: RecentOutcomes::default(),
            recent: RwLock::default(),
            window: genesis.limits().late_window as usize,
            next: watch::Sender::default(),
            standing: Standing::default(),
            standing_file: File::open(folder.path().join("anchored"))?,
            hollows: Hollows::open(folder, volume_epochs(keep_epochs))?,
            listings: StoredListings::open(folder.path()),
            outlines,
            adds_outlines: folder.has_owner(),
            given_up: Mutex::default(),
            patched: RwLock::new(patched),
            patches,
            patching: Mutex::default(),
            damaged: Mutex::default(),
            more_is_missing: Notify::new(),
            found_until: Epoch(0),
            unchecked: Mutex::default(),
            checks: Mutex::new(Continued::open(folder, "checks")?),
            refills: Continued::open(folder, "refills")?,
            has_seen_rival: AtomicBool::new(false),
            failure: Mutex::default(),
        };
        history.drop_replaced(folder)?;
        history.load_recent(find_copy)?;
        if let Some(restart) = eras.last_restart() {
            let kept_from = keep_epochs.map_or(0, |it| history.next().0.saturating_sub(it));
            history.put_back(Epoch(kept_from)..restart.epoch)?;
        }
        // The chain goes on from the last rescue, even if the archive ends before it.
        if let Some(restart) = eras.last_restart().filter(|it| it.epoch > history.next()) {
            history.note_refilling(true);
            history.recent.get_mut().clear();
            history.next.send_replace(restart.epoch);
        }
        history.found_until = history.next();
        history.load_standing();
        if history.checks.get_mut().is_on() {
            history.distrust();
        }
        Ok(history)
    }

    /// A batch that cannot be read must not stop a start, since a peer can replace it.
    fn drop_replaced(&self, folder: &Folder) -> Result<(), Error> {
        let read = |epoch| in_two_tries(|| self.read(Epoch(epoch)));
        let aside = (folder, "replaced_batches");
        set_replaced_aside(&self.archive, aside, &self.genesis(), read, header_of)
    }

    /// Loads the last few batches into memory. The protocol cannot run without them, so if one is
    /// damaged, the archive is cut off before it. The validator then finds that it has lost data,
    /// and recovers. A read that fails cuts nothing, since the next may work.
    fn load_recent(&self, find_copy: FindCopy) -> Result<(), Error> {
        'cut: loop {
            let next = self.archive.end();
            let after_last_gap = self.archive.gaps().last().map_or(0, |gap| gap.end);
            let last = next.saturating_sub(self.window as u64).max(after_last_gap)..next;
            let mut batches = VecDeque::new();
            for epoch in last {
                let bytes = unless_damaged(self.read_or_mend(Epoch(epoch), find_copy))?;
                let Some(batch) = bytes.and_then(|it| FinalBatch::from_bytes(&it).ok()) else {
                    self.note_damage(Epoch(epoch), &Invalid::Encoding);
                    self.set_aside(epoch + 1..next)?;
                    self.archive.cut(epoch)?;
                    self.damaged.lock().remove(&Epoch(epoch));
                    continue 'cut;
                };
                batches.push_back(Arc::new(batch));
            }
            let newest = batches.back().map(|batch| batch.header());
            // These could not be read when the rest were set aside.
            if let Some(from) = newest.and_then(|it| self.genesis().replaced_from(it)) {
                self.set_aside(from.0..next)?;
                self.archive.cut(from.0)?;
                continue;
            }
            *self.recent.write() = batches;
            self.next.send_replace(Epoch(next));
            return Ok(());
        }
    }

    fn read_or_mend(&self, epoch: Epoch, find_copy: FindCopy) -> Result<Option<Vec<u8>>, Error> {
        match self.read(epoch) {
            Err(error) if error.is_unreadable() => {
                self.note_damage(epoch, &error);
                let copy = find_copy(self, epoch).ok_or(error)?;
                self.patch(epoch, &copy).map(|()| Some(copy))
            }
            read => read,
        }
    }

    /// Copies the sound batches that are about to be cut off, since no other disk may have them.
    fn set_aside(&self, epochs: Range<u64>) -> Result<(), Error> {
        for epoch in epochs.map(Epoch) {
            if let Some(bytes) = unless_damaged(self.read(epoch))? {
                self.patch(epoch, &bytes)?;
            }
        }
        Ok(())
    }

    /// Puts those back after a rescue. Without one, the validator fetches them all again. Each start
    /// does this, since an earlier one may have been unable to read them.
    fn put_back(&self, epochs: Range<Epoch>) -> Result<(), Error> {
        for (epoch, &number) in self.patched.read().iter() {
            if epochs.contains(epoch) && !self.archive.holds(epoch.0) {
                let record = Vec::from_iter(in_two_tries(|| self.patches.read(number)));
                self.archive.write(epoch.0, &record)?;
            }
        }
        Ok(())
    }

    /// Syncs the next batches, and only then makes them visible. Any epochs that they skip become a
    /// gap in the archive.
    pub fn append(&self, batches: &[Arc<FinalBatch>]) -> Result<(), Error> {
        self.append_beside(batches, || Ok(()))
    }

    /// The same, but none is visible until `await_copy` has returned, which may be called more than once.
    pub fn append_beside(
        &self,
        batches: &[Arc<FinalBatch>],
        mut await_copy: impl FnMut() -> Result<(), Error>,
    ) -> Result<(), Error> {
        let mut runs = batches.chunk_by(|a, b| a.epoch().next() == b.epoch());
        runs.try_for_each(|run| self.append_run(run, &mut await_copy))
    }

    fn append_run(
        &self,
        run: &[Arc<FinalBatch>],
        await_copy: impl FnOnce() -> Result<(), Error>,
    ) -> Result<(), Error> {
        let (first, next) = (run[0].epoch(), self.next());
        assert!(first >= next, "batches become final in order");
        // A rescue may have replaced hollow batches of these epochs.
        (self.hollows).note(first.0..first.0 + run.len() as u64, false);
        let forms = run.iter().map(|batch| batch.to_indexed_bytes());
        let records = Vec::from_iter(forms.map(|(index, bytes)| [index, bytes].concat()));
        self.archive.write(first.0, &records)?;
        self.archive.seal()?;
        await_copy()?;

        let mut recent = self.recent.write();
        recent.extend(run.iter().cloned());
        let mut excess = recent.len().saturating_sub(self.window);
        if first > next {
            excess = excess.max(recent.len() - run.len());
            self.more_is_missing.notify_one();
        }
        let old: Vec<_> = recent.drain(..excess).collect();
        drop(recent);
        self.next.send_replace(Epoch(self.archive.end()));
        // Freeing a large batch takes a while, so it comes after waking the readers that are
        // waiting for the new one.
        drop((old, self.outcomes.take_old(self.next())));
        Ok(())
    }

    /// The genesis, with every era that is known here.
    pub fn genesis(&self) -> Arc<Genesis> {
        self.handovers.genesis()
    }

    /// The first epoch that is not known to be final.
    pub fn next(&self) -> Epoch {
        *self.next.borrow()
    }

    /// The final batches before this epoch are attested by keys that have retired.
    pub fn retired_before(&self) -> Epoch {
        let (next, eras) = (self.next(), self.genesis());
        let coin = |epoch| &eras.at(epoch).membership.council().coin;
        let firsts = eras.eras().iter().map(|it| it.first_epoch);
        let changes = firsts.filter(|it| *it <= next && coin(it.minus(1)) != coin(*it));
        changes.max().unwrap_or_default()
    }

    /// Watches the epoch after the last batch.
    pub fn watch(&self) -> watch::Receiver<Epoch> {
        self.next.subscribe()
    }

    /// How many bytes the batches take on disk.
    pub fn size(&self) -> u64 {
        self.archive.bytes() + self.hollows.size() + self.outlines.size()
    }

    /// The last `late_window` batches, or as many of them as follow the last gap, oldest first.
    pub fn latest(&self) -> Vec<Arc<FinalBatch>> {
        self.recent.read().iter().cloned().collect()
    }

    /// The [latest](Self::latest) batches, after any from just before a rescue that a gap parts from
    /// them. The protocol must see those too, or it cannot say that it keeps their entries.
    pub fn for_a_start(&self) -> Vec<Arc<FinalBatch>> {
        let (latest, next) = (self.latest(), self.next());
        let rescued_at = self.genesis().last_restart().map_or(0, |it| it.epoch.0);
        let end = latest.first().map_or(next, |it| it.epoch()).0;
        let earlier = next.0.saturating_sub(self.window as u64)..end.min(rescued_at);
        let earlier = earlier.filter_map(|epoch| self.batch(Epoch(epoch)));
        earlier.chain(latest).collect()
    }

    /// An epoch's batch, if it is one of the last few, which are in memory. This never reads the
    /// disk.
    pub fn recent(&self, epoch: Epoch) -> Option<Arc<FinalBatch>> {
        self.recent
            .read()
            .iter()
            .find(|batch| batch.epoch() == epoch)
            .cloned()
    }

    /// An epoch's batch, unless it is not here or cannot be read. This blocks.
    pub fn batch(&self, epoch: Epoch) -> Option<Arc<FinalBatch>> {
        self.recent(epoch).or_else(|| {
            let batch = FinalBatch::from_bytes(&self.bytes(epoch)?);
            batch
                .map(Arc::new)
                .map_err(|error| self.note_damage(epoch, &error))
                .ok()
        })
    }

    /// What a batch says about a claim, if that can be read without the whole [batch](Self::batch). It cannot
    /// if the batch is small, damaged, or was stored by an earlier release. This blocks.
    pub fn prove_from_index(&self, epoch: Epoch, claim: &Claim) -> Option<FateProof> {
        let proof = (self.archive).read_parts(epoch.0, |read| FateProof::from_record(read, claim));
        // A damaged length can lead to another record.
        proof.filter(|it| it.batch.header.epoch == epoch && epoch < self.next())
    }

    /// A batch's header and results, without the cost of expanding its entries. A validator has these
    /// even if it has deleted the batch.
    pub fn outline(&self, epoch: Epoch) -> Option<Offer> {
        (self.recent(epoch).map(|batch| Offer::from(&*batch)))
            .or_else(|| self.outline_in(epoch, &self.bytes(epoch)?))
            .or_else(|| self.stored_outline(epoch))
    }

    fn stored_outline(&self, epoch: Epoch) -> Option<Offer> {
        let outlines = &self.outlines;
        let (was_held, found) = (outlines.holds(epoch), outlines.read(&self.genesis(), epoch));
        if was_held && found.is_none() {
            self.read_back_after_damage(epoch);
        }
        found
    }

    fn outline_in(&self, epoch: Epoch, bytes: &[u8]) -> Option<Offer> {
        let outline = FinalBatch::outline(bytes).map_err(|error| self.note_damage(epoch, &error));
        let (batch, results) = outline.ok()?;
        Some(Offer { batch, results })
    }

    /// A batch in its compact form.
    pub fn bytes(&self, epoch: Epoch) -> Option<Vec<u8>> {
        let bytes = self.read(epoch);
        let bytes = bytes.map_err(|error| self.note_damage(epoch, &error));
        bytes.ok()?.inspect(|it| self.notice_if_hollow(epoch, it))
    }

    fn read(&self, epoch: Epoch) -> Result<Option<Vec<u8>>, Error> {
        let patch = |error| match self.patched.read().get(&epoch).copied() {
            Some(number) => self.patches.read(number),
            None => Err(error),
        };
        let ours = self.archive.read(epoch.0).or_else(patch)?;
        Ok(ours.map(|it| self.with_entries(epoch, FinalBatch::without_index(it))))
    }

    fn note_damage(&self, epoch: Epoch, error: &dyn std::error::Error) {
        if self.damaged.lock().insert(epoch) {
            error!(%epoch, %error, "the archive is damaged: peers will be asked for this batch");
            self.read_back_after_damage(epoch);
            self.more_is_missing.notify_one();
        }
    }
}

/// Takes a damaged record for one that is not there. Any other error says nothing about the record.
fn unless_damaged(read: Result<Option<Vec<u8>>, Error>) -> Result<Option<Vec<u8>>, Error> {
    match read {
        Err(Error::Damaged { .. }) => Ok(None),
        read => read,
    }
}

fn header_of(batch: &[u8]) -> Option<BatchHeader> {
    Some(FinalBatch::header_of(batch).ok()?.header)
}

fn in_two_tries(read: impl Fn() -> Result<Option<Vec<u8>>, Error>) -> Option<Vec<u8>> {
    read().or_else(|_| read()).ok()?
}
