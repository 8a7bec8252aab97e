//! Keeps the last times at which this validator showed each [`Sign`] of strain, and finds those signs that
//! only the desk can see. The shell reports the rest.
//!
//! The desk goes by what happens to new and timely votes, and by how long its own work takes. It never goes
//! by a wait for another lane, which a liar could draw out. One key's [excess](is_excess) may be its own
//! fault, so that is a sign only when a second key's has the same fate.

use tidemark_admission::{Class, Entry, LONG_WAIT_MS, Sign};
use tidemark_types::{BusyReason, Height, Refusal};

use super::{Desk, Waiter};
use crate::context::Context;
use crate::event::Event;
use crate::peers::Peers;

/// Whether this is for the epoch in progress, and is no replay.
fn could_count(cx: &Context, entry: &Entry<Waiter>) -> bool {
    !entry.item.is_repeat && entry.item.bundle.epoch() == cx.genesis.epoch_at(cx.unix_ms)
}

/// Whether this is neither its submitter's first bundle, nor among its first few votes.
fn is_excess(entry: &Entry<Waiter>) -> bool {
    entry.is_extra && !entry.item.is_first
}

fn is_long(cx: &Context, since: u64) -> bool {
    since + LONG_WAIT_MS <= cx.now
}

impl Desk {
    /// The last steady time at which this validator or a gateway of its turned someone away for lack of room.
    pub fn turned_away_at(&self) -> Option<u64> {
        self.last_sign(true)
    }

    /// The last steady time at which someone had been waiting long for either.
    pub fn kept_waiting_at(&self) -> Option<u64> {
        self.last_sign(false)
    }

    /// Whether clients have no way in, since all our gateways are gone. That is an outage, and no mere strain.
    pub fn is_deserted(&self, cx: &Context) -> bool {
        (self.signs.get(&Sign::NoGateway)).is_some_and(|at| cx.now <= at + cx.tuning.heartbeat_ms)
    }

    pub(super) fn was_strained_within(&self, cx: &Context, ms: u64) -> bool {
        self.signs.values().any(|at| cx.now < at + ms)
    }

    fn last_sign(&self, turns_away: bool) -> Option<u64> {
        let signs = self.signs.iter();
        (signs.filter_map(|(sign, at)| (sign.turns_away() == turns_away).then_some(*at))).max()
    }

    /// Notes a sign that showed at this steady time. It is reported once for each second in which it shows.
    pub fn note_strain(&mut self, cx: &mut Context, sign: Sign, at: u64) {
        let last = self.signs.get(&sign).copied();
        if last.is_none_or(|it| it / 1000 < at / 1000) {
            cx.report(Event::Strained(sign));
        }
        self.signs.insert(sign, at.max(last.unwrap_or(0)));
    }

    /// Looks for long waits. Whatever an overdue check or parcel holds, each new vote must wait behind it.
    pub(super) fn watch_waits(&mut self, cx: &mut Context, peers: &Peers) {
        let ours = (cx.genesis.epoch_at(cx.unix_ms), cx.me);
        let parcel = (self.parties.range((ours.0, ours.1, Height(0))..).next())
            .filter(|((epoch, lane, _), _)| (*epoch, *lane) == ours);
        let waits = [
            (Sign::Threads, self.checking.values().next().map(|it| it.0)),
            (
                Sign::Queue,
                self.queued_since.filter(|_| !self.queues.is_empty()),
            ),
            // The round trip is no wait, or a mesh with slow links would always be strained.
            (
                Sign::Receipt,
                parcel.map(|(_, it)| it.since + peers.distance_ms()),
            ),
        ];
        for (sign, since) in waits {
            if since.is_some_and(|it| is_long(cx, it)) {
                self.note_strain(cx, sign, cx.now);
            }
        }
        // A refusal as an epoch begins passes for the last one's rush. So it is noted again for a while, if
        // this epoch's own votes were ahead of it, and still are.
        let is_early = cx.unix_ms.saturating_sub(cx.genesis.start_ms(ours.0)) < cx.epoch_ms() / 12;
        let since = self
            .queued_since
            .filter(|_| is_early && !self.queues.is_empty());
        if since.is_some() && since <= self.turned_away_at() {
            self.note_strain(cx, Sign::Full, cx.now);
        }
    }

    /// Looks at what a beat has left in the queue.
    pub(super) fn watch_queue(&mut self, cx: &Context) {
        let queue = self.queues.get(&cx.genesis.epoch_at(cx.unix_ms));
        let votes = || {
            let classes = [Class::Unstated, Class::Stated, Class::SetAside].into_iter();
            let entries =
                classes.flat_map(|it| queue.into_iter().flat_map(move |all| all.iter(it)));
            entries.filter(|it| could_count(cx, it))
        };
        let oldest = votes().min_by_key(|it| it.item.since);
        let excused = oldest.map(|it| it.submitter);
        let others = votes().filter(|it| !is_excess(it) || Some(it.submitter) != excused);
        self.queued_since = others.map(|it| it.item.since).min();
    }

    /// Notes that a vote which was not impatient has been refused on arrival. It may be a forgery, and so
    /// may all that it would have queued behind, unless genuine votes are queueing too. The rush of an
    /// epoch's last moments never has room for all, and is no sign.
    pub(super) fn note_no_room(&mut self, cx: &mut Context, to_cutoff_ms: u64) {
        let is_early = (2 * cx.tuning.slack_ms..=cx.epoch_ms()).contains(&to_cutoff_ms);
        if is_early && self.queued_since.is_some() {
            self.note_strain(cx, Sign::Full, cx.now);
        }
    }

    /// Notes that a bundle which has queued is refused.
    pub(super) fn note_turned_out(
        &mut self,
        cx: &mut Context,
        entry: &Entry<Waiter>,
        why: Refusal,
    ) {
        let lacked_room = match why.busy {
            Some(BusyReason::WaitedTooLong) => is_long(cx, entry.item.since),
            reason => reason.is_some(),
        };
        if lacked_room && could_count(cx, entry) {
            let whose = (entry.item.bundle.epoch(), entry.submitter);
            self.excused.take_if(|it| it.0 != whose.0);
            if !is_excess(entry) || *self.excused.get_or_insert(whose) != whose {
                self.note_strain(cx, Sign::Full, cx.now);
            }
        }
    }
}
