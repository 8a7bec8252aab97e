//! When a seat is taken, begins to act, and is left.

use super::Seats;
use crate::{Machine, Now, Record};

impl<M: Machine> Seats<M> {
    /// Starts a machine for each era that is still needed, has our key, and has no machine yet.
    pub(super) fn take_seats(&mut self) {
        let genesis = self.genesis().clone();
        let ended_before = self.setup.ended_before.max(self.follower.ended_before());
        let oldest = self.follower.oldest_at_work().max(ended_before);
        self.seat_records.drop_records_before(oldest);
        self.obstacle = None;
        for era in genesis.eras().iter().filter(|era| era.number() >= oldest) {
            if self.must_restart || self.seats.contains_key(&era.number()) {
                continue;
            }
            match self.setup.for_seat(&genesis, era) {
                Ok(Some(setup)) => {
                    let records = self.seat_records.take_records(&genesis, era.number());
                    let seat = (self.make)(setup, self.follower.ledger().recent(), records);
                    self.seats.insert(era.number(), seat);
                    self.told = None;
                }
                Ok(None) => {}
                Err(obstacle) => self.obstacle = Some((era.number(), obstacle)),
            }
        }
    }

    /// A key with no seat cannot sit out a lost disk, and need not. If no later era had begun when this
    /// process started, the key has acted in none, so it writes the mark of `init`.
    pub(super) fn recover_without_a_seat(&mut self) {
        let (genesis, follower) = (self.follower.genesis(), &self.follower);
        let (newest, oldest) = (genesis.newest().number(), follower.oldest_at_work());
        let mut at_work = genesis.eras().iter().filter(|it| it.number() >= oldest);
        let agreements = follower.ledger().schedule().agreements;
        if self.setup.key.is_some()
            && self.seats.is_empty()
            && !at_work.any(|era| self.setup.place_in(era).is_some())
            && self.seat_records.has_forgotten(genesis, agreements)
            && !self.seat_records.knows_beyond(newest)
            && follower.lacks_nothing_from_before_the_start()
        {
            self.write(newest, Record::first_start());
        }
    }

    /// Whether an era in which we have a seat has begun, by the chain or by our oldest seat's clock.
    pub(super) fn has_begun(&self, now: Now, era: u64) -> bool {
        let first_epoch = self.era(era).first_epoch;
        let by_clock = |seat: &M| seat.status(now).clock_epoch >= first_epoch;
        self.next_epoch() >= first_epoch || self.seats.values().next().is_some_and(by_clock)
    }

    /// Whether all of an era's epochs are final, here or elsewhere.
    pub(super) fn is_over(&self, era: u64) -> bool {
        let next_era = self.genesis().at(self.next_epoch()).number();
        era < next_era.max(self.follower.oldest_at_work())
    }

    /// Drops the seats that are no longer needed, once they have answered their waiting clients.
    pub(super) fn leave_seats(&mut self, now: Now) {
        let oldest = self.follower.oldest_at_work();
        self.seats
            .retain(|era, seat| *era >= oldest || seat.status(now).waiting > 0);
        self.muted.retain(|era, _| self.seats.contains_key(era));
    }
}
