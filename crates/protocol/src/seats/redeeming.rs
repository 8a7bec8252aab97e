//! Connects the process's [redeemer](crate::redeem) to its workers, its newest seat and its write-ahead log.

use std::sync::Arc;

use tidemark_types::{Parcel, ValidatorSet};

use super::Seats;
use crate::job::Work;
use crate::{Envelope, Job, Machine, Now, Step};

impl<M: Machine> Seats<M> {
    /// The parcels that this disk kept through a rescue and that may have an unlisted claim, if the process
    /// has no seat from which to send them. The shell posts them to the committee.
    pub fn parcels_to_post(&self) -> Vec<Arc<Parcel>> {
        let kept = self.redeemer.kept().filter(|_| self.seats.is_empty());
        kept.cloned().collect()
    }

    pub(super) fn redeem(&mut self, now: Now, step: &mut Step) {
        if let Some(epoch) = self.writes.prune_below {
            match self.redeemer.before_pruning(epoch) {
                Some(records) => drop(self.writes.records.splice(..0, records)),
                None => self.writes.prune_below = None,
            }
        }
        if self.must_restart {
            return;
        }
        let (genesis, amendments) = (self.follower.genesis(), &self.seat_records.amendments);
        let chain = (&**genesis, self.follower.ledger());
        if let Some(review) = self.redeemer.review(now.steady_ms, chain, amendments) {
            (step.jobs).push(Job::new(genesis.clone(), Work::Review(Box::new(review))));
        }
        let Some(era) = self.eras().last().and_then(|it| genesis.numbered(it)) else {
            return;
        };
        let us = || ValidatorSet::from_iter(self.setup.place_in(era));
        let peers = (era.number(), || {
            era.membership.committee().everyone() - us()
        });
        for (peer, message) in self.redeemer.messages(now.steady_ms, genesis, peers) {
            let envelope = Envelope::unsigned(era.number(), peer, message);
            step.unsynced.parts().1.packets.push(envelope);
        }
    }
}
