//! Gives late votes only the room that timely ones leave.
//!
//! A late vote changes no result, but costs the mesh as much as a timely one, and after an outage there
//! may be more of them. So they wait in a queue of their own, which no forecast counts, and join the
//! lane's queue only when [the window](tidemark_admission::Window::late_places) has places to spare.

use std::collections::BTreeMap;
use std::mem;

use foldhash::HashMap;
use tidemark_admission::{Budget, LONG_WAIT_MS, Queue};
use tidemark_types::api::DEFAULT_WAIT_MS;
use tidemark_types::{BusyReason, Epoch, Refusal, Submission, SubmitterId};

use super::route::RoutingFacts;
use super::{Desk, DeskInputs, Waiter};
use crate::context::Context;

/// The most late submissions that may wait. Lone clients' open requests for so many take about half of the
/// memory that a server has for requests.
const MOST_WAITING: u64 = 16_384;

/// The late votes that are here.
#[derive(Default)]
pub(super) struct Late {
    pub queue: Queue<Waiter>,
    /// How many more submissions have yet to be checked.
    pub unchecked: u64,
    /// How many of each submitter's our lane has taken, in each epoch in which it is open.
    packed: BTreeMap<Epoch, HashMap<SubmitterId, u32>>,
}

/// What a late vote is told when too many wait. That lasts as long as a wave does.
pub(super) fn refusal() -> Refusal {
    BusyReason::TooManyWaiting.retry_after(DEFAULT_WAIT_MS)
}

impl Late {
    pub fn is_full(&self) -> bool {
        self.queue.total() + self.unchecked >= MOST_WAITING
    }

    /// Forgets those that wait.
    pub fn clear(&mut self) {
        (self.queue, self.unchecked) = Default::default();
    }

    pub fn packed(&self, epoch: Epoch, submitter: SubmitterId) -> u32 {
        let count = self.packed.get(&epoch).and_then(|it| it.get(&submitter));
        count.copied().unwrap_or(0)
    }

    pub fn note_parcel(&mut self, epoch: Epoch, submissions: &[Submission]) {
        for late in submissions.iter().filter(|it| it.claim.epoch < epoch) {
            let counts = self.packed.entry(epoch).or_default();
            *counts.entry(late.claim.submitter).or_default() += 1;
        }
    }
}

impl Desk {
    /// Moves to the lane's queue the late bundles for which this beat has room, and refuses those whose waits
    /// are over.
    pub(super) fn release_late(
        &mut self,
        cx: &mut Context,
        space: &mut DeskInputs,
        beat: &mut RoutingFacts,
    ) {
        (self.late.packed).retain(|epoch, _| beat.packing.contains(epoch));
        let queued: u64 = self.queues.values().map(Queue::total).sum();
        let is_strained = self.signs.values().any(|at| cx.now < at + LONG_WAIT_MS);
        let spare = (self.window).late_places(self.in_flight + queued, is_strained);
        let mut budget = Budget {
            places: spare.min(beat.places),
            bytes: u64::MAX,
            spare_bytes: u64::MAX,
        };
        let (mut late, living) = (mem::take(&mut self.late.queue), space.peers.reachable(cx));
        while let Some(mut entry) = late.pop(&budget) {
            if !self.serve_without_packing(cx, space, beat, &mut entry.item)
                && let Some(epoch) = self.epoch_or_refusal(cx, space, beat, &entry.item)
            {
                budget.spend(&entry);
                entry.item.has_turn = true;
                self.enqueue(cx, &space.epochs[&epoch], living, entry.item);
            }
        }
        self.expire(cx, space, beat, &mut late, false);
        self.late.queue = late;
    }
}
