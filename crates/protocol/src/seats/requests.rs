//! Chooses the seat that takes a client's request, or the refusal if none can.

use std::mem;

use tidemark_types::{Epoch, Era, Refusal, RefusalCode, Submission};

use super::Seats;
use super::relay::{Relayed, is_handed_over};
use crate::{Input, Machine, Now, Output, Reply, Request};

impl<M: Machine> Seats<M> {
    /// Takes in a client's request, which gets exactly one reply.
    pub fn submit(&mut self, now: Now, request: Request) {
        match self.seat_for(now) {
            Ok((era, first_epoch))
                if request
                    .submissions
                    .iter()
                    .any(|it| it.claim.epoch < first_epoch) =>
            {
                self.submit_from(now, era, first_epoch, &request)
            }
            Ok((era, _)) => {
                if self.eras().last() != Some(era) {
                    self.relay.remember(&request);
                }
                self.give(now, era, Input::Submit(request));
            }
            Err(refusal) => self.replies.push(Reply {
                ticket: request.ticket,
                answers: vec![Err(refusal); request.submissions.len()],
            }),
        }
    }

    /// Refuses a request's submissions for the epochs before this one, and relays the rest to a seat.
    fn submit_from(&mut self, now: Now, era: u64, first_epoch: Epoch, request: &Request) {
        let refuse = |it: &Submission| match it.claim.epoch < first_epoch {
            true => Err(self.not_yet()),
            false => Err(RefusalCode::HandedOver.into()),
        };
        let (ticket, answers) = (
            request.ticket,
            request.submissions.iter().map(refuse).collect(),
        );
        self.relay.remember(request);
        match self.relay.on_reply(Reply { ticket, answers }) {
            Relayed::ToClient(reply) => self.replies.push(reply),
            Relayed::ToNewSeat(rest) => self.give(now, era, Input::Submit(rest)),
        }
    }

    /// The era whose seat takes a request, and the first epoch for which it takes votes. Around a
    /// handover that is the old seat, for as long as the clock is still in its era.
    fn seat_for(&self, now: Now) -> Result<(u64, Epoch), Refusal> {
        let mut at_work = self.eras().filter(|era| !self.is_over(*era));
        let (Some(first), next) = (at_work.next(), at_work.next()) else {
            return Err(self.refusal_without_seat(now));
        };
        // A newcomer could only list a vote for an earlier era's epoch as late, while that era's
        // committee may still count it.
        let first_epoch = match self.has_begun(now, first) {
            true => Epoch(0),
            false => self.era(first).first_epoch,
        };
        Ok((
            next.filter(|it| self.has_begun(now, *it)).unwrap_or(first),
            first_epoch,
        ))
    }

    /// What a client is told when no seat can take its request.
    fn refusal_without_seat(&self, now: Now) -> Refusal {
        let genesis = self.genesis();
        let is_member = |era: &Era| self.setup.place_in(era).is_some();
        // A process that is behind may have joined in a handover that it has yet to hear of.
        let is_behind = genesis.epoch_at(now.unix_ms) > self.next_epoch().next();
        let may_have_joined = is_behind && !genesis.eras().iter().any(|era| is_member(era));
        if may_have_joined || is_member(genesis.newest()) {
            self.not_yet()
        } else {
            RefusalCode::HandedOver.into()
        }
    }

    fn is_member_after(&self, era: u64) -> bool {
        let eras = self.genesis().eras().iter().rev();
        (eras.take_while(|it| it.number() > era)).any(|it| self.setup.place_in(it).is_some())
    }

    fn not_yet(&self) -> Refusal {
        RefusalCode::Recovering.retry_after(2 * self.setup.tuning.heartbeat_ms)
    }

    /// Leaves the complete replies in `output`. If the old seat refused part of a request because
    /// its era is ending, that part goes to the new seat. It returns whether that happened.
    pub(super) fn relay_replies(&mut self, now: Now, era: u64, output: &mut Output) -> bool {
        let mut relayed = false;
        for reply in mem::take(&mut output.replies) {
            match self.relay.on_reply(reply) {
                Relayed::ToClient(mut reply) => {
                    // The next seat was taken only while the request waited, so no copy was kept for it.
                    for answer in reply.answers.iter_mut().filter(|it| is_handed_over(it)) {
                        if self.is_member_after(era) {
                            *answer = Err(self.not_yet());
                        }
                    }
                    output.replies.push(reply)
                }
                Relayed::ToNewSeat(request) => {
                    let newest = self.eras().last().expect("a seat has just replied");
                    self.give(now, newest, Input::Submit(request));
                    relayed = true;
                }
            }
        }
        relayed
    }
}
