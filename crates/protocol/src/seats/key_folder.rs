//! What the process records beside its key, where it outlasts a lost or old data folder.

use std::mem;

use tidemark_types::Epoch;

use super::Seats;
use crate::{Erasure, Machine};

impl<M: Machine> Seats<M> {
    /// If the key folder shows that the archive once held more, the disk is old, whatever the peers
    /// remember. That is written down before any batch is fetched, since the proof is then gone.
    pub(super) fn notice_an_old_disk(&mut self) {
        let genesis = self.genesis().clone();
        // A rescue excuses whatever was lost before it.
        let rescued_at = genesis.last_restart().map_or(Epoch(0), |it| it.epoch);
        let oldest = self.follower.oldest_at_work();
        let mut at_work = genesis.eras().iter().filter(|it| it.number() >= oldest);
        let has_retired = self.seat_records.has_started()
            && !at_work.any(|era| self.setup.place_in(era).is_some());
        if self.setup.history.final_before > self.archived_before.max(rescued_at) && !has_retired {
            let marks = self.seat_records.forget(genesis.newest().number());
            self.writes.records.extend(marks);
        }
    }

    /// Has the key folder record where the archive ends. A disk on which no seat has started leaves no
    /// such record, or a start with no volume mounted could make the real disk seem old.
    pub(super) fn record_the_end(&mut self) {
        if let Some(last) = self.writes.batches.last() {
            self.archived_before = last.epoch().next();
        }
        let recorded = &mut self.setup.history.final_before;
        if self.archived_before > *recorded && self.seat_records.has_started() {
            *recorded = self.archived_before;
            self.writes.final_before = Some(*recorded);
        }
    }

    /// Ends our key's part in the eras that are over. A rescue may yet go back to an era that has
    /// been handed over, so its share is kept until the anchor log is past it.
    pub(super) fn erase(&mut self) {
        let ended_before = self.follower.oldest_at_work();
        let erased_before = self.follower.oldest_in_anchor_log();
        let mut shares = Vec::new();
        if erased_before > mem::replace(&mut self.erased_before, erased_before) {
            shares = self
                .setup
                .take_shares_before(self.follower.genesis(), erased_before);
        }
        let has_ended = self.setup.key.is_some() && ended_before > self.setup.ended_before;
        if has_ended || !shares.is_empty() {
            self.setup.ended_before = self.setup.ended_before.max(ended_before);
            self.writes.erasure = Some(Erasure {
                ended_before: self.setup.ended_before,
                shares,
            });
        }
    }
}
