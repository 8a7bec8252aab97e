//! Decides how each checked submission gets its receipt, and packs those that need a parcel.

use std::collections::BTreeMap;

use foldhash::HashMap;
use tidemark_types::{
    BusyReason, Claim, Epoch, Receipt, Refusal, RefusalCode, Submission, SubmitterId, ValidatorSet,
};

use super::gate::Gate;
use super::{Desk, Floor, Waiter};
use crate::Mark;
use crate::context::Context;
use crate::epoch::OpenEpoch;
use crate::epoch::parcels::Place;

enum Route {
    Answer(Result<Receipt, Refusal>),
    /// A verified copy is held. Packing another would let anyone fill our lane with replays.
    Join(Epoch, Place),
    Pack(Epoch),
    Defer,
}

/// The next parcel of our lane, and who will wait on it.
#[derive(Default)]
struct Draft {
    submissions: Vec<Submission>,
    places: HashMap<Claim, u32>,
    usage: HashMap<SubmitterId, u32>,
    waiters: Vec<(Waiter, u32)>,
}

impl Desk {
    /// Routes the whole queue, and closes our lane in every epoch up to `close`.
    pub(super) fn route(&mut self, cx: &mut Context, floor: &mut Floor, close: Option<Epoch>) {
        let closes = |epoch| close.is_some_and(|close| epoch <= close);
        let packing = floor.packing(cx);
        let mut to_pack: BTreeMap<Epoch, Vec<Waiter>> =
            packing.iter().map(|&epoch| (epoch, Vec::new())).collect();
        for waiter in std::mem::take(&mut self.queue) {
            if !self.requests.awaits(waiter.slot) {
                continue;
            }
            match self.choose(cx, floor, &packing, &waiter, close.is_some()) {
                Route::Answer(answer) => self.requests.answer(cx, waiter.slot, answer),
                Route::Join(epoch, place) => {
                    if place.lane != cx.me {
                        cx.mark(Mark::Borrowed);
                    }
                    floor
                        .epochs
                        .get_mut(&epoch)
                        .expect("it was found there")
                        .wait_at(cx, place, waiter);
                    // Its receipt may be ready now.
                    cx.wake_soon();
                }
                Route::Pack(epoch) => to_pack.entry(epoch).or_default().push(waiter),
                Route::Defer => {
                    cx.mark(Mark::Deferred);
                    self.queue.push(Waiter { in_line_since: cx.now, ..waiter });
                }
            }
        }
        for (epoch, waiters) in to_pack {
            let open = floor.epochs.get_mut(&epoch).expect("only open epochs are packed");
            self.pack(cx, open, waiters, closes(epoch));
        }
    }

    fn choose(
        &self,
        cx: &Context,
        floor: &Floor,
        packing: &[Epoch],
        waiter: &Waiter,
        closing: bool,
    ) -> Route {
        let claim = &waiter.submission.claim;
        if let Some(receipt) = floor.ledger.receipt_for(claim) {
            return Route::Answer(Ok(receipt));
        }
        let earliest = claim.epoch.max(waiter.not_before);
        let last = *claim.window(&cx.genesis).end();
        let target = packing.iter().copied().find(|&epoch| epoch >= earliest);

        // A client that comes to us alone, with what a slow lane holds, has given up on that lane.
        let lenders = match waiter {
            Waiter { wary: true, .. } => ValidatorSet::EMPTY,
            Waiter { sole: true, .. } => floor.reachable - floor.tardy,
            _ => floor.reachable,
        };
        // A copy serves only if its deadline is no later than a new parcel's would be.
        let copies = floor
            .epochs
            .range(earliest..)
            .take_while(|(epoch, _)| target.is_none_or(|target| **epoch <= target));
        for (&epoch, open) in copies {
            let trusted = |place: &Place| place.lane == cx.me || lenders.contains(place.lane);
            if let Some(place) = open.find(claim).filter(trusted) {
                return Route::Join(epoch, place);
            }
        }

        let now = cx.genesis.epoch_at(cx.unix_ms);
        let Some(target) = target.filter(|&target| target <= last && target <= now.next()) else {
            let expired = last < now.max(earliest)
                || target.is_some_and(|target| last < target && target <= now.next());
            let refusal = if expired {
                RefusalCode::TooLate.into()
            } else {
                BusyReason::LaneFull.retry_after(cx.patience_ms())
            };
            return Route::Answer(Err(refusal));
        };
        let present = floor.reachable | ValidatorSet::of(cx.me);
        // The first lane's copy should come within one patience. Before the cutoff it gets a second.
        let patience = cx.patience_ms() * if closing { 1 } else { 2 };
        let patient = !waiter.sole && cx.now < waiter.since + patience;
        if patient && self.crowds.defers(claim.submitter, claim.epoch, cx.me, present) {
            Route::Defer
        } else {
            Route::Pack(target)
        }
    }

    /// Packs as many parcels as the lane has room for. What finds none goes back in the queue.
    fn pack(&mut self, cx: &mut Context, open: &mut OpenEpoch, waiters: Vec<Waiter>, close: bool) {
        let next_epoch_ms = cx.genesis.cutoff_ms(open.epoch).saturating_sub(cx.unix_ms);
        let mut draft = Draft::default();
        let mut room = if waiters.is_empty() { 0 } else { open.room(cx) };
        for waiter in waiters {
            if room > 0 && draft.submissions.len() == room as usize {
                std::mem::take(&mut draft).pack(cx, open, &mut self.gate, false);
                room = open.room(cx);
            }
            let claim = waiter.submission.claim;
            let lane = open.lane(cx.me);
            if let Some(&index) = draft.places.get(&claim) {
                draft.waiters.push((waiter, index));
            } else if let Some(place) = open.find(&claim).filter(|place| place.lane == cx.me) {
                open.wait_at(cx, place, waiter);
            } else if draft.usage.get(&claim.submitter).copied().unwrap_or(0)
                == lane.quota_left(claim.submitter)
            {
                self.requests.answer(
                    cx,
                    waiter.slot,
                    Err(RefusalCode::OverQuota.retry_after(next_epoch_ms)),
                );
            } else if room > 0 {
                draft.add(waiter);
            } else if lane.is_full() && !close {
                self.requests.answer(
                    cx,
                    waiter.slot,
                    Err(BusyReason::LaneFull.retry_after(next_epoch_ms)),
                );
            } else {
                self.queue.push(waiter);
            }
        }
        if close || !draft.submissions.is_empty() {
            draft.pack(cx, open, &mut self.gate, close);
        }
    }
}

impl Draft {
    fn add(&mut self, waiter: Waiter) {
        let (submission, index) = (waiter.submission, self.submissions.len() as u32);
        self.submissions.push(submission);
        self.places.insert(submission.claim, index);
        *self.usage.entry(submission.claim.submitter).or_default() += 1;
        self.waiters.push((waiter, index));
    }

    fn pack(self, cx: &mut Context, open: &mut OpenEpoch, gate: &mut Gate, closes: bool) {
        if let Some(since) = self.waiters.iter().map(|(waiter, _)| waiter.in_line_since).max() {
            gate.on_packed(since);
        }
        let height = open.pack(cx, self.submissions, closes);
        for (waiter, index) in self.waiters {
            open.wait_at(
                cx,
                Place { lane: cx.me, height, index },
                Waiter { packed: true, ..waiter },
            );
        }
    }
}
