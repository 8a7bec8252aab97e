//! A simulated disk. It keeps only what the [`Disk`] contract guarantees, so a validator that
//! relies on anything more fails here.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;

use tidemark_protocol::{Disk, Output, Position, Record, Unsynced, Writes};
use tidemark_types::{AmendmentLog, Epoch, FinalBatch, Genesis, Hash, ValidatorId};

use crate::dice::Dice;

/// Separates a step's writes from its output without syncing, so that the simulator or a liar can
/// decide when each takes effect.
pub(crate) fn pry_open(unsynced: Unsynced) -> (Writes, Output) {
    struct Pocket(Writes);

    impl Disk for Pocket {
        type Error = Infallible;

        fn sync(&mut self, writes: &Writes) -> Result<(), Infallible> {
            self.0 = writes.clone();
            Ok(())
        }
    }

    let mut pocket = Pocket(Writes::default());
    let Ok(output) = unsynced.sync(&mut pocket);
    (pocket.0, output)
}

/// A record as its seat wrote it, and that seat's era.
pub(crate) fn with_era(record: &Record) -> (u64, &Record) {
    match record {
        Record::InEra(era, record) => (*era, record),
        record => (0, record),
    }
}

/// Everything that one validator has synced.
#[derive(Clone)]
pub(crate) struct SimDisk {
    /// The genesis, with the handovers that are stored here.
    pub genesis: Arc<Genesis>,
    /// It has gaps where the validator has skipped, and lacks what its operator does not keep.
    pub archive: BTreeMap<Epoch, Arc<FinalBatch>>,
    /// The archive has deleted the batches before this epoch.
    pub first_kept: Epoch,
    pub wal: Vec<Record>,
    pub listings: tidemark_protocol::Listings,
    pub keys: KeyFolder,
}

/// What changes in the folder that holds the validator's key. It outlasts the data folder.
#[derive(Clone, Default)]
pub(crate) struct KeyFolder {
    pub ended_before: u64,
    pub final_before: Epoch,
    /// The shares of coins that have been deleted.
    pub erased: Vec<Vec<u8>>,
    /// The hashes of the batches of which it has a copy.
    pub batches: BTreeMap<Epoch, Hash>,
    /// The highest epoch for which it has a recipe.
    pub last_recipe: Option<Epoch>,
}

impl KeyFolder {
    /// How far the chain was final here, less the batches that a rescue among these eras has replaced.
    pub fn final_before_in(&self, eras: &Genesis) -> Epoch {
        let restarts = eras.eras().iter().filter_map(|it| it.restart.as_ref());
        let new = restarts.filter(|it| it.era > self.ended_before);
        new.map(|it| it.epoch).fold(self.final_before, Epoch::min)
    }

    pub fn held_before(&self) -> Epoch {
        (self.batches.keys().next_back()).map_or(Epoch(0), |it| it.next())
    }
}

impl SimDisk {
    pub fn empty(genesis: &Arc<Genesis>) -> Self {
        Self {
            genesis: genesis.clone(),
            archive: BTreeMap::new(),
            first_kept: Epoch(0),
            listings: Default::default(),
            wal: Vec::new(),
            keys: KeyFolder::default(),
        }
    }

    /// A disk as `init` leaves it.
    pub fn first_start(genesis: &Arc<Genesis>) -> Self {
        Self {
            wal: vec![Record::first_start()],
            ..Self::empty(genesis)
        }
    }

    /// What the seat in an era has written, newest first.
    pub fn records(&self, era: u64) -> impl Iterator<Item = &Record> {
        let all = self.wal.iter().rev().map(with_era);
        all.filter_map(move |(of, record)| (of == era).then_some(record))
    }

    /// Whether it is as good as empty, because no seat has a position on it.
    pub fn is_blank(&self) -> bool {
        let mut all = self.wal.iter().map(with_era);
        !all.any(|(_, record)| matches!(record, Record::RestartState(_)))
    }

    /// How far the seat in an era has synced its records.
    pub fn position(&self, era: u64) -> Option<Position> {
        self.records(era).find_map(|record| match record {
            Record::RestartState(restart_state) => Some(restart_state.position),
            _ => None,
        })
    }

    pub fn amendments(&self) -> AmendmentLog {
        let mut log = AmendmentLog::default();
        let stored = self.wal.iter().filter_map(Record::amendment);
        stored.for_each(|it| _ = log.insert(it));
        log
    }

    /// Cuts off the batches that a rescue has replaced, as the shell does at each start.
    pub fn cut_replaced(&mut self) {
        self.keys.final_before = self.keys.final_before_in(&self.genesis);
        let last = self.last_batch().map(|it| it.header());
        if let Some(first) = last.and_then(|it| self.genesis.replaced_from(it)) {
            self.archive.split_off(&first);
        }
    }

    pub fn read(&self, epoch: Epoch) -> Option<Vec<u8>> {
        self.archive.get(&epoch).map(|batch| batch.to_bytes())
    }

    /// The first epoch after this one whose batch is here.
    pub fn next_held(&self, after: Epoch) -> Option<Epoch> {
        self.archive.range(after.next()..).next().map(|it| *it.0)
    }

    /// The first of the batches that a peer may still need.
    pub fn floor(&self) -> Epoch {
        let rescued_at = self.genesis.last_restart().map(|it| it.epoch);
        let floor = self.last_batch().map(|it| it.header().schedule.floor);
        floor.max(rescued_at).unwrap_or_default()
    }

    /// How many agreements its archive holds.
    pub fn agreements(&self) -> u64 {
        self.last_batch()
            .map_or(0, |batch| batch.header().schedule.agreements)
    }

    pub fn last_batch(&self) -> Option<&Arc<FinalBatch>> {
        self.archive.values().next_back()
    }

    /// The epoch after its last batch.
    pub fn next_epoch(&self) -> Epoch {
        self.last_batch()
            .map_or(Epoch(0), |batch| batch.epoch().next())
    }

    /// Its last few batches, or as many of them as follow its last gap, oldest first.
    pub fn recent(&self, count: u32) -> Vec<Arc<FinalBatch>> {
        let epochs = (self.next_epoch().minus(count).0..self.next_epoch().0).rev();
        let mut recent: Vec<_> = epochs
            .map_while(|it| self.archive.get(&Epoch(it)))
            .cloned()
            .collect();
        recent.reverse();
        recent
    }

    /// The epochs whose batches it should have. A rescued mesh goes on from where the anchor log
    /// ended, even if the archive ends sooner.
    pub fn kept(&self) -> Range<Epoch> {
        let rescued_at = self.genesis.last_restart().map(|it| it.epoch);
        self.first_kept..self.next_epoch().max(rescued_at.unwrap_or_default())
    }

    /// The gaps in its archive.
    pub fn missing(&self) -> Vec<Range<u64>> {
        let after_each = self.archive.keys().map(|epoch| epoch.next());
        let expected = [self.first_kept].into_iter().chain(after_each);
        let gaps = expected
            .zip(self.archive.keys().copied().chain([self.kept().end]))
            .map(|(from, to)| from.0..to.0);
        gaps.filter(|gap| !gap.is_empty()).collect()
    }

    /// The latest position of a peer that is recorded on this disk.
    pub fn witnessed(&self, era: u64, peer: ValidatorId) -> Option<Position> {
        let positions = self.records(era).filter_map(|record| match record {
            Record::Witnessed(of, signed) if *of == peer => Some(signed.position),
            _ => None,
        });
        positions.max()
    }

    /// Completes a sync. If the writes allow pruning, a random amount of what may be pruned is
    /// removed.
    pub fn write(&mut self, writes: &Writes, dice: &mut Dice) {
        if let Some(floor) = writes.prune_below {
            let zeal = dice.pick(&[100, 100, 50, 0]);
            let is_needed =
                |record: &Record| record.is_permanent() || record.epoch() >= Some(floor);
            self.wal
                .retain(|record| is_needed(record) || !dice.percent(zeal));
        }
        for handover in &writes.handovers {
            let restored = Arc::make_mut(&mut self.genesis).restore(handover);
            restored.expect("it is the next handover");
        }
        let batches = writes.batches.iter().map(|it| (it.epoch(), it.clone()));
        self.archive.extend(batches);
        let copies = writes.batches.iter().map(|it| it.header());
        (self.keys.batches).extend(copies.map(|it| (it.epoch, it.hash())));
        let recipes = writes.recipes.iter().map(|it| it.epoch);
        self.keys.last_recipe = self.keys.last_recipe.max(recipes.max());
        self.wal.extend_from_slice(&writes.records);
        self.keys.final_before = writes.final_before.unwrap_or(self.keys.final_before);
        if let Some(erasure) = &writes.erasure {
            self.keys.ended_before = erasure.ended_before.max(self.keys.ended_before);
            self.keys.erased.extend_from_slice(&erasure.shares);
        }
    }

    /// A torn write: the random prefix of a sync that reached the disk before the power failed.
    pub fn torn(mut writes: Writes, dice: &mut Dice) -> Writes {
        let lengths = [
            writes.handovers.len(),
            writes.batches.len(),
            writes.records.len(),
        ];
        let kept = dice.roll(0..=lengths.iter().sum::<usize>() as u64) as usize;
        writes.handovers.truncate(kept);
        writes.batches.truncate(kept.saturating_sub(lengths[0]));
        writes
            .records
            .truncate(kept.saturating_sub(lengths[0] + lengths[1]));
        Writes {
            recipes: Vec::new(),
            prune_below: None,
            erasure: None,
            final_before: None,
            ..writes
        }
    }
}
