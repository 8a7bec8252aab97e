//! Admission: who may enter the [room](super::room), and when the [window](super::window) calls
//! them in.

use tidemark_types::api::DEFAULT_WAIT_MS;
use tidemark_types::{BusyReason, Epoch, Refusal};

use super::requests::Requests;
use super::window::Landing;
use super::{Desk, ParcelWaiters, Waiter};
use crate::context::Context;
use crate::machine::Queues;
use crate::peers::Peers;

/// The most submissions that may await an answer. They take about 200 MB.
const MOST_WAITING: usize = 400_000;

/// The room as one request finds it.
pub(super) struct Door {
    queues: Queues,
    is_full: bool,
    wait_ms: Option<u64>,
    retry_ms: u64,
}

impl Door {
    /// When the request's wait is over.
    pub fn waits_until(&self, cx: &Context) -> u64 {
        let wait_ms = self.wait_ms.unwrap_or(DEFAULT_WAIT_MS);
        cx.now.saturating_add(wait_ms)
    }

    /// The refusal for a submission of this epoch, if the queue will not clear in time for it. A late one
    /// would take a timely one's place in either line, so it needs both to be clear.
    pub fn refusal(&self, cx: &Context, epoch: Epoch) -> Option<Refusal> {
        let wait_ms = self.wait_ms.unwrap_or(DEFAULT_WAIT_MS);
        let clears = match cx.genesis.cutoff_ms(epoch).saturating_sub(cx.unix_ms) {
            0 => self.queues.longest_ms() == 0,
            left_ms => self.queues.ms_for(self.wait_ms) <= wait_ms.min(left_ms),
        };
        (self.is_full || !clears).then(|| BusyReason::TooManyWaiting.retry_after(self.retry_ms))
    }
}

impl Desk {
    /// How long a submission that came now would stay in the room.
    pub fn queues(&self, cx: &Context) -> Queues {
        let queue_ms = |is_stated| {
            // Our counts may include requests that have timed out.
            let wanting = self.in_flight + self.room.ahead(is_stated);
            self.window.queue_ms(cx, wanting.min(self.waiting() as u64))
        };
        Queues {
            stated_ms: queue_ms(true),
            unstated_ms: queue_ms(false),
        }
    }

    pub(super) fn door(&self, cx: &Context, wait_ms: Option<u64>) -> Door {
        Door {
            queues: self.queues(cx),
            is_full: self.waiting().max(self.room.size() as usize) >= MOST_WAITING,
            wait_ms,
            retry_ms: self.retry_ms(cx),
        }
    }

    /// Takes as many from the room as the window has space for, which is twice as many when our
    /// lane is about to close. Those that are left at their cutoff are refused, since they would
    /// take the places of the next epoch's votes. So are those whose wait is over, since the
    /// queue can be longer than was foretold.
    pub(super) fn call_in(&mut self, cx: &mut Context, peers: &Peers, ended: Option<Epoch>) {
        self.window.on_beat(cx, peers.longest_ms(cx));
        self.in_flight = self.count_in_flight(cx);
        let oldest_ms = self.our_parcels(cx).map(|it| cx.now - it.since).max();
        let most = if ended.is_some() {
            2 * self.window.width(cx)
        } else if (self.window).is_stalled(cx, self.in_flight, oldest_ms.unwrap_or(0)) {
            0
        } else {
            self.in_flight + self.window.space(cx, self.in_flight, self.room.size())
        };
        let mut called = Vec::new();
        while self.in_flight < most
            && let Some(waiter) = self.room.leave()
        {
            if waiter.members().any(|(slot, _)| self.requests.awaits(slot)) {
                self.in_flight += u64::from(waiter.size());
                called.push(Waiter {
                    in_flight: self.in_flight,
                    // Its patience with other lanes is not used up by our own queue.
                    since: waiter.since.max(cx.now.saturating_sub(cx.tuning.slack_ms)),
                    ..waiter
                });
            }
        }
        let (retry_ms, requests) = (self.retry_ms(cx), &mut self.requests);
        (self.room).retain(|it| {
            let is_cut_off = Some(it.bundle.epoch()) <= ended || it.has_missed_cutoff(cx);
            stays(cx, requests, it, is_cut_off, retry_ms)
        });
        self.check(cx, &called);
    }

    /// Holds those that our lane has just had no room for to the same deadline as those in the room.
    /// But a cutoff takes effect only once our lane has closed, since the closing parcel may take them.
    /// `packing` is the epochs in which the lane was open as this beat began.
    pub(super) fn expire_leftovers(&mut self, cx: &mut Context, packing: &[Epoch]) {
        let (retry_ms, requests) = (self.retry_ms(cx), &mut self.requests);
        (self.queue).retain(|it| {
            let is_cut_off = it.has_missed_cutoff(cx) && !packing.contains(&it.bundle.epoch());
            it.deferred || stays(cx, requests, it, is_cut_off, retry_ms)
        });
    }

    /// Those that wait for another lane are left out, since they cost the mesh nothing more, and a
    /// liar could fill the window with them.
    fn count_in_flight(&self, cx: &Context) -> u64 {
        let unpacked = self.checking.values().flat_map(|(_, it)| it);
        let unpacked = unpacked
            .chain(&self.queue)
            .filter(|it| !it.deferred)
            .map(|it| it.size().into());
        let packed = self.our_parcels(cx).map(ParcelWaiters::size);
        unpacked.chain(packed).sum()
    }

    fn our_parcels(&self, cx: &Context) -> impl Iterator<Item = &ParcelWaiters> {
        let (me, all) = (cx.me, self.parties.iter());
        all.filter_map(move |((_, lane, _), it)| (*lane == me && !it.hedged).then_some(it))
    }

    /// Tells the window that one of our parcels has its certificate.
    pub(super) fn note_landing(&mut self, cx: &Context, party: &ParcelWaiters, peers: &Peers) {
        let parcel = Landing {
            in_flight: party
                .waiters
                .iter()
                .map(|it| it.waiter.in_flight)
                .max()
                .unwrap_or(0),
            flight_ms: self.check_ms + cx.now - party.since,
            round_trip_ms: peers.longest_ms(cx),
            holdup_ms: peers.own_holdup_ms(cx),
            backlog_ms: peers.backlog_ms(),
        };
        self.in_flight = self.in_flight.saturating_sub(party.size());
        self.window
            .on_landing(cx, &parcel, self.in_flight + self.room.size());
    }
}

/// Refuses a waiter whose wait is over, or that a cutoff has overtaken. Returns whether it may go on waiting.
fn stays(
    cx: &mut Context,
    requests: &mut Requests,
    waiter: &Waiter,
    is_cut_off: bool,
    retry_ms: u64,
) -> bool {
    let is_overdue = (waiter.waits_until).is_some_and(|until| is_cut_off || until < cx.now);
    if is_overdue {
        requests.refuse(
            cx,
            waiter.slots(),
            BusyReason::WaitedTooLong.retry_after(retry_ms),
        );
    }
    !is_overdue
}
