//! One step of the whole process: the follower, then each seat, with all their writes in one sync.

use std::mem;
use std::sync::Arc;

use tidemark_types::Handover;

use super::Seats;
use crate::urgency::Urgency;
use crate::{Envelope, Event, Input, Machine, Message, Now, Output, Step, Unsynced, Writes};

impl<M: Machine> Seats<M> {
    /// Steps every seat, and returns the steps with their eras, to be carried out in order. There
    /// is always at least one. All the writes are moved into the first, so that no seat's output is
    /// sent before they are synced.
    pub fn step(&mut self, now: Now) -> Vec<(u64, Step)> {
        self.follower.note_step(now);
        if now.steady_ms >= self.follower.due_at() && !self.must_restart {
            let seating = self.seating(now);
            let needed = self.seats.values().find_map(Machine::needed_batch);
            self.follower.hurry(needed);
            self.follower
                .step(now, &seating, &self.seat_records.amendments);
            self.follow(now);
            self.erase();
            self.recover_without_a_seat();
        }
        let fetched = self.follower.out.old_batches.iter().flatten();
        for old in fetched.filter(|it| self.follower.ledger().is_just_before_rescue(it.epoch())) {
            let seats = self.seats.values_mut();
            seats.for_each(|seat| seat.handle(now, Input::Backfilled(old.clone())));
        }

        let (genesis, ledger) = (self.follower.genesis(), self.follower.ledger());
        if let Some(request) = self.orphans.next_request(now, genesis, ledger) {
            self.submit(now, request);
            self.orphans.take_reply(now, &mut self.replies);
        }

        let (mut steps, mut is_restless) = (Vec::new(), false);
        for era in Vec::from_iter(self.eras()) {
            self.tell_horizon(now);
            let seat = self.seats.get_mut(&era).expect("it was just listed");
            let mut step = seat.step(now);
            let writes = mem::take(step.unsynced.parts().0);
            let chain = (&**self.follower.genesis(), self.next_epoch());
            step.unsynced.urgency =
                (self.closings).judge(now.unix_ms, chain, era, (&step.events, &writes.records));
            let (_, output) = step.unsynced.parts();
            for record in writes.records {
                self.write(era, record);
            }
            self.writes.prune_below = self.writes.prune_below.max(writes.prune_below);
            self.writes.recipes.extend(writes.recipes);
            self.follower.append(writes.batches);
            self.complete_heartbeats(now, era, output);
            self.muted.extend(&output.muted);
            is_restless |= self.relay_replies(now, era, output);
            self.orphans.take_reply(now, &mut output.replies);
            is_restless |= self.follow(now) && self.seats.len() > 1;
            steps.push((era, step));
        }
        self.leave_seats(now);

        // Before it prunes the write-ahead log, a seat writes again the records that it still
        // needs. It does not do that for another seat, so we prune only when the newest era's seat
        // is the only one. Nor does it write the orphans again.
        let newest = self.genesis().newest().number();
        if !steps.iter().map(|(era, _)| *era).eq([newest]) || !self.orphans.are_settled() {
            self.writes.prune_below = None;
        }
        if steps.is_empty() {
            steps.push((newest, Step::idle()));
        }
        self.redeem(now, &mut steps[0].1);
        self.finish(now, &mut steps[0].1, is_restless);
        if steps.len() > 1 || !steps[0].1.unsynced.parts().0.has_only_records() {
            steps[0].1.unsynced.urgency = Urgency::Now;
        }
        steps
    }

    /// Writes the follower's new handovers and batches, and passes its findings to the seats. It
    /// returns whether the chain has grown.
    pub(super) fn follow(&mut self, now: Now) -> bool {
        for (era, peer) in mem::take(&mut self.follower.out.blamed) {
            self.give(now, era, Input::BadHistory(peer));
        }
        for (era, peer, epoch) in mem::take(&mut self.follower.out.asks) {
            if self.benched_in() == Some(era) {
                let ask = Envelope::unsigned(era, peer, Message::AskBatches(epoch));
                self.asks_from_the_bench.push(ask);
            } else {
                self.give(now, era, Input::AskBatches(peer, epoch));
            }
        }
        for signed in mem::take(&mut self.follower.out.amendments) {
            self.give_all(now, || Input::Applied(signed.clone()));
        }
        let handovers = mem::take(&mut self.follower.out.handovers);
        let batches = mem::take(&mut self.follower.out.batches);
        if handovers.is_empty() && batches.is_empty() {
            return false;
        }
        if handovers.iter().any(|it| matches!(it, Handover::Rescue(_))) {
            self.must_restart = true;
            self.seats.clear();
            self.writes.batches.clear();
        }
        for (era, seat) in &mut self.seats {
            if !handovers.is_empty() {
                let genesis = self.follower.genesis();
                let era = genesis.numbered(*era).expect("only a rescue drops eras");
                seat.handle(now, Input::Eras(Arc::new(genesis.in_era(era))));
            }
            seat.handle(now, Input::Final(batches.clone()));
        }
        self.writes.handovers.extend(handovers);
        self.writes.batches.extend(batches);
        self.take_seats();
        true
    }

    pub(super) fn tell_debts(&mut self, now: Now) {
        let debts = self.debts.clone();
        self.give_all(now, || Input::Debts(debts.clone()));
    }

    /// Fills in what a seat's heartbeats say of the archive, and counts their word like a peer's.
    fn complete_heartbeats(&mut self, now: Now, era: u64, output: &mut Output) {
        let mut sent = None;
        for message in (output.packets.iter_mut()).flat_map(|it| &mut it.packet.messages) {
            if let Message::Heartbeat(beat) = message {
                beat.holds_from = self.follower.holds_from();
                sent = Some(beat);
            }
        }
        if let Some(beat) = sent
            && let Some(me) = self.setup.place_in(self.era(era))
        {
            self.follower.note_heartbeat((era, me), beat, now.steady_ms);
        }
    }

    /// A seat signs nothing before its first step, so it is enough to do this before each step.
    pub(super) fn tell_horizon(&mut self, now: Now) {
        if self.told.is_none() {
            self.tell_debts(now);
        }
        if self.told.as_ref() != Some(self.follower.horizon()) {
            let horizon = self.told.insert(self.follower.horizon().clone()).clone();
            self.give_all(now, || Input::Horizon(horizon.clone()));
        }
    }

    /// Adds to a step all that belongs to no seat. `is_restless` says that a seat has just been
    /// given an input, or has just been made, and so needs a step soon.
    fn finish(&mut self, now: Now, step: &mut Step, is_restless: bool) {
        let found = mem::take(&mut self.follower.out);
        step.jobs.extend(found.jobs);
        step.events.extend(found.marks.into_iter().map(Event::Mark));
        if !self.must_restart {
            let due_at = if is_restless {
                0
            } else {
                self.follower.due_at()
            };
            step.wake_at = step.wake_at.min(due_at.max(now.steady_ms + 1));
        }
        self.record_the_end();
        let (writes, output) = step.unsynced.parts();
        *writes = mem::take(&mut self.writes);
        output.replies.append(&mut self.replies);
        output.packets.append(&mut self.asks_from_the_bench);
        output.old_batches = found.old_batches;
        output.queries = found.queries;
        output.introductions = found.introductions;
    }
}

impl Step {
    /// The step of a process that has no seat.
    fn idle() -> Self {
        Self {
            jobs: Vec::new(),
            events: Vec::new(),
            wake_at: u64::MAX,
            unsynced: Unsynced::new(Writes::default(), Output::default()),
        }
    }
}
