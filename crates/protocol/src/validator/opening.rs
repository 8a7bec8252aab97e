//! Decides when we begin to take part in the epochs that the schedule lists.
//!
//! We take part in the first `window` at once. While agreements are [slow](super::pace) there are more, and
//! each of those waits for two things.
//!
//! - **Room.** The epochs that we hold must have fewer submissions than `window` − 1 full ones.
//! - **A quorum's reach.** Number the epochs that are not gaps. A validator's *reach* is the number of the
//!   last epoch that its schedule lists, or of the one that is `window` after the last in which its lane has
//!   closed, if that is less. Its disk shows that, so its reach never falls. Should we lose our disk, one of the
//!   quorum that then [answers us](crate::recovery) tells us a reach that covers every epoch in which we acted.

use tidemark_types::{Epoch, Terms};

use super::Validator;
use crate::Mark;
use crate::epoch::OpenEpoch;

impl Validator {
    /// Opens the listed epochs that are due, in order. It stops at the first whose registry is not known yet.
    pub(super) fn open_epochs(&mut self) {
        let next = self.ledger.next_epoch();
        self.unrestored
            .retain(|record| record.epoch() >= Some(next));
        self.undue.retain(|epoch, _| *epoch >= next);
        for place in 0..self.ledger.schedule().open.len() {
            let terms = self.ledger.schedule().open[place];
            if terms.era() != self.cx.era() || self.epochs.contains_key(&terms.epoch) {
                continue;
            }
            // Registries are found in order, so each is kept until its epoch is due.
            let Some(registry) = (self.undue.remove(&terms.epoch))
                .or_else(|| self.shared.amendments.registry_for(&mut self.cx, &terms))
            else {
                return;
            };
            if !self.is_due(place, terms.epoch) {
                self.undue.insert(terms.epoch, registry);
                continue;
            }
            if place >= self.cx.limits().window as usize {
                self.cx.mark(Mark::Widened);
            }
            let mut open = OpenEpoch::new(&self.cx, terms, registry, self.coin.clone());
            let records = &mut self.unrestored;
            let records = records.extract_if(.., |it| it.epoch() == Some(terms.epoch));
            records.for_each(|record| open.restore(&self.cx, record));
            self.epochs.insert(terms.epoch, open);
        }
        self.unrestored.clear();
    }

    /// Whether we may take part in the epoch that has this place in the schedule. We may if we already have.
    fn is_due(&self, place: usize, epoch: Epoch) -> bool {
        let (committee, limits) = (self.cx.committee(), self.cx.limits());
        let number = self.ledger.schedule().agreements + place as u64 + 1;
        let is_reached = || {
            let peers = self.reaches.values().filter(|it| **it >= number);
            peers.count() + 1 >= committee.quorum() && self.reach() >= number
        };
        let has_room = || {
            let full = committee.size() as u64 * u64::from(limits.lane_submissions);
            let held: u64 = self.epochs.values().map(|it| it.size(&self.cx)).sum();
            held < u64::from(limits.window - 1) * full
        };
        place < limits.window as usize
            || (self.unrestored.iter()).any(|it| it.epoch() >= Some(epoch))
            || is_reached() && has_room()
    }

    /// No lane of ours is open in an earlier era's epoch, or in one that a rescue has reopened.
    pub(super) fn reach(&self) -> u64 {
        let (cx, schedule) = (&self.cx, self.ledger.schedule());
        let is_closed = |terms: &Terms| {
            terms.era() < cx.era()
                || terms.era() == cx.era() && cx.is_reopened(terms.epoch)
                || (self.epochs.get(&terms.epoch)).is_some_and(|it| !it.is_packing(cx))
        };
        let closed = schedule.open.iter().rposition(is_closed);
        let ahead = closed.map_or(0, |it| it + 1) + cx.limits().window as usize;
        schedule.opened().min(schedule.agreements + ahead as u64)
    }

    /// Whether we hold every amendment that the schedule names for our era.
    pub(super) fn knows_registries(&self) -> bool {
        let newest = self.ledger.schedule().newest();
        newest.era() != self.cx.era()
            || self.epochs.contains_key(&newest.epoch)
            || self.undue.contains_key(&newest.epoch)
    }
}
