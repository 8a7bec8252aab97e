//! A disk in memory, which keeps no more than the [`Disk`] contract obliges it to.

use std::convert::Infallible;
use std::sync::Arc;

use tidemark_protocol::{Disk, Output, Position, Record, Unsynced, Writes};
use tidemark_types::{FinalBatch, ValidatorId};

use crate::dice::Dice;

/// Takes a step apart, for one who means to decide for itself what leaves and when.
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

/// What has been synced.
#[derive(Clone, Default)]
pub(crate) struct Platter {
    pub archive: Vec<Arc<FinalBatch>>,
    pub journal: Vec<Record>,
}

impl Platter {
    /// A disk as `init` leaves it.
    pub fn first_start() -> Self {
        Self { archive: Vec::new(), journal: vec![Record::first_start()] }
    }

    /// How far the journal is synced, unless the disk is as good as empty.
    pub fn position(&self) -> Option<Position> {
        self.journal.iter().rev().find_map(|record| match record {
            Record::Standing(standing) => Some(standing.position),
            _ => None,
        })
    }

    /// How many agreements its archive holds.
    pub fn agreements(&self) -> u64 {
        self.archive.last().map_or(0, |batch| batch.header().schedule.agreements)
    }

    /// The furthest position that it remembers for a peer.
    pub fn witnessed(&self, peer: ValidatorId) -> Option<Position> {
        let positions = self.journal.iter().filter_map(|record| match record {
            Record::Witnessed(of, signed) if *of == peer => Some(signed.position),
            _ => None,
        });
        positions.max()
    }

    /// Completes a sync, and then prunes all that it may, some of it, or nothing.
    pub fn write(&mut self, writes: &Writes, dice: &mut Dice) {
        if let Some(floor) = writes.prune_below {
            let zeal = dice.pick(&[100, 100, 50, 0]);
            let is_needed =
                |record: &Record| record.is_permanent() || record.epoch() >= Some(floor);
            self.journal.retain(|record| is_needed(record) || !dice.percent(zeal));
        }
        self.archive.extend_from_slice(&writes.batches);
        self.journal.extend_from_slice(&writes.records);
    }

    /// The part of a sync that reached the disk before the power went.
    pub fn torn(mut writes: Writes, dice: &mut Dice) -> Writes {
        let kept = dice.roll(0..=(writes.batches.len() + writes.records.len()) as u64) as usize;
        writes.records.truncate(kept.saturating_sub(writes.batches.len()));
        writes.batches.truncate(kept);
        Writes { prune_below: None, ..writes }
    }
}
