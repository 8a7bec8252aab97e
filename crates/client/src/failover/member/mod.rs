//! The rule of a lone client in a large crowd, where a handshake costs a validator more than a vote does.
//!
//! > Ask the validators in your own [`Order`]. A [`Round`] has four steps, after which you have asked 2, 3, 5 and
//! > f + 1. A sign of life closes your other calls, and puts off every step but the last.
//!
//! A *call* is a try that still waits for its TLS handshake. A *sign* is a finished handshake, or the answer to a
//! ping, of which one goes with the vote. So a frozen validator is left after one step, and a slow one is not.
//! A liar can give signs too, which is why the round's end waits for nothing. See journal/one-call.md.

mod round;
mod tries;

use std::cmp::Reverse;
use std::future::poll_fn;
use std::task::Poll;
use std::time::Duration;

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tidemark_types::api::SignedRefusal;
use tidemark_types::{Committee, ValidatorId, ValidatorSet};
use tokio::time::{Instant, sleep_until};

use self::round::Round;
use self::tries::{Event, Try};
use super::errand::{Ask, Errand, ReplySummary};
use crate::experience::Experience;
use crate::order::{Order, Trouble};
use crate::timers::{BRIEF_CALL, LAST_CALL, LONGEST_HOLD, PROMPT, REST, ROUND};

/// For how many steps a sign holds the vote. The validator is pinged again before the last of them.
const HOLD: u32 = 3;

/// Does for a member of a crowd what `failover::run` says.
pub(super) async fn run<E: Errand>(
    errand: &mut E,
    committee: Committee,
    named: ValidatorSet,
    experience: &Mutex<Experience>,
    patience: Duration,
) {
    let mut vote = Vote::begin(errand, committee, named, experience, patience);
    let give_up_at = vote.started_at + patience;
    loop {
        let now = Instant::now();
        let end = now + vote.errand.time_wanted().min(give_up_at - now);
        let Some(wake_at) = (now < end).then(|| vote.act(now)).flatten() else {
            return vote.finish();
        };
        let tries = &mut vote.tries;
        let event = poll_fn(|context| {
            let mut places = tries.iter_mut().enumerate();
            let event = places.find_map(|(place, it)| Some((place, it.poll(context)?)));
            event.map_or(Poll::Pending, Poll::Ready)
        });
        tokio::select! {
            biased;
            (place, event) = event => match event {
                Event::Sign => vote.on_sign(place, Instant::now()),
                Event::Reply(reply) => {
                    let heard = vote.errand.take(vote.tries[place].validator, reply).await;
                    vote.on_reply(place, heard, Instant::now());
                }
            },
            () = sleep_until(wake_at.min(end)) => {}
        }
    }
}

/// One request.
struct Vote<'a, E: Errand> {
    errand: &'a mut E,
    committee: Committee,
    experience: &'a Mutex<Experience>,
    patience: Duration,
    started_at: Instant,
    cutoff_at: Instant,
    /// From 0 to 1. It varies the pauses, so that clients that failed together do not come back together.
    lot: f32,
    /// Whether, in an outage, it has yet to look for a quorum that works without the refusers.
    must_look_further: bool,
    round: Round,
    /// The validator that the client was at when the round began.
    first: ValidatorId,
    /// The round's tries, and those of earlier rounds that still matter.
    tries: Vec<Try<E::Reply>>,
    /// When the next round begins, once this one asks nobody more.
    resumes_at: Option<Instant>,
}

impl<'a, E: Errand> Vote<'a, E> {
    fn begin(
        errand: &'a mut E,
        committee: Committee,
        named: ValidatorSet,
        experience: &'a Mutex<Experience>,
        patience: Duration,
    ) -> Self {
        let (now, left) = (Instant::now(), errand.time_to_cutoff().min(patience));
        let mut known = experience.lock();
        let (lot, order) = (known.jitter() - 0.5, known.order(committee));
        if named.len() == 1 {
            named.iter().for_each(|it| order.prefer(it));
        }
        // The client's timely votes find it a validator, and its late ones follow them there.
        let follows = left.is_zero()
            && errand.is_surely_late()
            && order.voted_at.is_some_and(|at| now < at + REST);
        order.voted_at = (!left.is_zero()).then_some(now).or(order.voted_at);
        let has_time = left >= 2 * LONGEST_HOLD && named.len() <= 1;
        let home = has_time.then(|| order.turn_to_go_home()).flatten();
        let mut vote = Self {
            errand,
            committee,
            experience,
            patience,
            started_at: now,
            cutoff_at: now + left,
            lot,
            must_look_further: !follows,
            round: Round::new(order.trouble, now, left, !follows, lot),
            first: order.first(),
            tries: Vec::new(),
            resumes_at: None,
        };
        drop(known);
        if let Some(home) = home {
            vote.ask(home, ValidatorSet::EMPTY, true, now);
        } else if named.len() > 1 {
            named.iter().for_each(|it| vote.ask(it, named, false, now));
        }
        vote
    }

    /// Does all that is due, and says when more will be, unless the request is over.
    fn act(&mut self, now: Instant) -> Option<Instant> {
        let brief_until = |it: &Try<_>| it.overdue_at.filter(|_| it.is_brief);
        let is_spent = |it: &&mut Try<_>| brief_until(it).is_some_and(|at| at <= now);
        self.tries.iter_mut().filter(is_spent).for_each(Try::end);
        if self.resumes_at.is_some_and(|at| at <= now) {
            self.begin_another_round(now);
        }
        if self.round.ends_at < self.cutoff_at {
            let last_call_at = self.cutoff_at - self.order().last_call();
            self.round.ends_at = self.round.ends_at.min(last_call_at);
        }
        // Votes that an overload made late must not overload the next epoch too.
        let has_missed = self.started_at < self.cutoff_at && self.cutoff_at <= now;
        if has_missed && self.round.trouble == Some(Trouble::Overload) {
            return (self.tries.iter().any(Try::is_awaited)).then_some(now + self.patience);
        }
        if self.resumes_at.is_none() && now >= self.held_until().min(self.round.ends_at) {
            self.go_on(now);
        }
        for place in 0..self.tries.len() {
            if (self.pings_at(&self.tries[place])).is_some_and(|at| at <= now) {
                let it = &mut self.tries[place];
                (it.sign, it.pinged_at) = (Some(self.errand.ping(it.validator)), Some(now));
            }
        }
        let step_at = (self.round.step_at.max(self.held_until())).min(self.round.ends_at);
        let times = (self.tries.iter()).filter_map(|it| brief_until(it).or(self.pings_at(it)));
        Some(times.fold(self.resumes_at.unwrap_or(step_at), Instant::min))
    }

    /// Takes the next step if it is due, and asks those whom the round has reached.
    fn go_on(&mut self, now: Instant) {
        let (mut order, is_end) = (self.order().all(), now >= self.round.ends_at);
        if self.round.step(now) {
            // Asking again on an open connection costs far less than a call. Another request may have opened it.
            let may_retry = |it: &&Try<_>| {
                let is_worth_it = it.validator == order[0] || it.said(|it| !it.busy);
                is_worth_it && it.retry_at().is_some_and(|at| at <= now)
            };
            let refused = self.tries.iter().filter(may_retry).map(|it| it.validator);
            let is_new = |id| id != self.first && self.tries.iter().all(|it| it.validator != id);
            let mut again = Vec::from_iter(refused.chain(Some(order[0]).filter(|it| is_new(*it))));
            again.sort_by_key(|it| *it != order[0]);
            // At the end, an earlier refusal must not stand in for one of the f + 1.
            again.truncate(if is_end { usize::MAX } else { 1 });
            (again.iter()).for_each(|it| self.ask(*it, ValidatorSet::EMPTY, false, now));
            if let Some(asked) = self
                .tries
                .last_mut()
                .filter(|_| !is_end && !again.is_empty())
            {
                return asked.holds_until = now + self.round.pace;
            }
        }
        let failed = self.tries.iter().filter(|it| it.has_failed()).count();
        // An overload explains silence and `busy`. One that gives signs until the round's end may be a liar.
        let is_odd = |it: &Try<_>| {
            let holds = is_end && it.is_awaited() && it.asked_at >= self.round.began_at;
            it.is_alive && (holds || it.said(|it| !it.busy))
        };
        let enough = self.committee.faults() + 1;
        let is_cold =
            (self.tries.first()).is_some_and(|it| it.is_call() && it.validator == self.first);
        let wanted = (self.round).wanted(failed, !self.tries.iter().any(is_odd), is_cold);
        // The calls at a round's end only guard against liars, and a healthy mesh takes them at once. But a client
        // that is far from all needs longer. So one call is in earnest, unless that could not save the vote, and
        // nothing has gone wrong before.
        let is_futile =
            self.round.trouble.is_none() && (now..now + LONGEST_HOLD).contains(&self.cutoff_at);
        // Any f + 1 will do, and a call to one that is still down costs the others nothing.
        order.sort_by_key(|it| is_end && self.round.refusers.contains(*it));
        for validator in order {
            let is_new = self.tries.iter().all(|it| it.validator != validator);
            if is_new && self.tries.len() < wanted.min(enough) {
                let is_brief = is_end
                    && (is_futile || self.tries.iter().any(|it| it.is_call() && !it.is_brief));
                self.ask(validator, ValidatorSet::EMPTY, is_brief, now);
                self.round.begin_the_step(now);
            }
        }
        if is_end {
            self.resumes_at = Some(now + LAST_CALL + self.extra_time(now));
        } else if self.tries.len() >= enough && !self.tries.iter().any(Try::is_awaited) {
            self.resumes_at = Some(now + PROMPT.mul_f32(0.5 + self.lot));
        }
    }

    /// A try that `is_brief` is only for a validator with time to spare.
    fn ask(&mut self, validator: ValidatorId, crowd: ValidatorSet, is_brief: bool, now: Instant) {
        let is_copy = now >= self.round.ends_at && self.round.ends_at <= self.held_until();
        let (reply, sign) = self.errand.watch(Ask {
            validator,
            crowd,
            is_copy,
            wait: if is_copy { LONGEST_HOLD } else { self.patience },
        });
        let is_call = self.errand.needs_handshake(validator);
        // Signs are slow while a whole crowd makes its first handshakes, or comes out of trouble.
        let is_held = self.tries.is_empty() && (is_call || self.round.trouble.is_some());
        let overdue_at = now + BRIEF_CALL + self.extra_time(now);
        self.tries.retain(|it| it.validator != validator);
        self.tries.push(Try {
            validator,
            asked_at: now,
            reply: Some((reply, self.experience.lock().begin_try(validator))),
            sign: Some(sign),
            pinged_at: (!is_call).then_some(now),
            overdue_at: (is_call && crowd.is_empty()).then_some(overdue_at),
            is_brief,
            holds_until: now + self.round.pace * if is_held { 2 } else { 0 },
            is_alive: false,
            heard: None,
        });
    }

    /// How much longer a far client's calls may take, while they can save the vote.
    fn extra_time(&self, now: Instant) -> Duration {
        (self.order().last_call() - LAST_CALL) * u32::from(now < self.cutoff_at)
    }

    fn held_until(&self) -> Instant {
        let awaited = self.tries.iter().filter(|it| it.is_awaited());
        awaited.fold(self.started_at, |at, it| at.max(it.holds_until))
    }

    /// When to ask for another sign, if that could put off a step. One that has held the vote for a whole
    /// round can put off no more. A new client also pings while there is still time to act on its distance.
    fn pings_at(&self, it: &Try<E::Reply>) -> Option<Instant> {
        let has_steps =
            self.resumes_at.is_none() && !self.round.is_late && it.asked_at >= self.round.began_at;
        let is_useful = it.is_awaited() && it.sign.is_none();
        let usual =
            (it.holds_until < self.trusted_until(it)).then(|| it.holds_until - self.round.pace);
        let is_new = self.order().round_trip.is_none();
        let last = is_new.then(|| self.cutoff_at - LONGEST_HOLD - PROMPT);
        (usual.into_iter().chain(last).min()).filter(|_| has_steps && is_useful)
    }

    /// A proxy answers pings for a validator that has frozen, so it is believed only as far as receipts have been slow.
    fn trusted_until(&self, it: &Try<E::Reply>) -> Instant {
        match self.errand.is_direct(it.validator) {
            true => self.round.ends_at,
            false => (it.asked_at + 3 * self.order().last_wait).min(self.round.ends_at),
        }
    }

    fn on_sign(&mut self, place: usize, now: Instant) {
        if let Some(pinged_at) = self.tries[place].pinged_at {
            let took = self.errand.round_trip(self.tries[place].validator);
            self.order().note_pong(took.unwrap_or(now - pinged_at));
        }
        let most = self.trusted_until(&self.tries[place]);
        let (it, pace) = (&mut self.tries[place], self.round.pace);
        let least = if it.is_alive {
            it.holds_until
        } else {
            now + 2 * pace
        };
        it.holds_until = (now + HOLD * pace).min(most).max(least);
        (it.overdue_at, it.is_alive) = (None, true);
        // It may be a liar, so a call that it closes counts as asked only if that has had its time.
        if self.resumes_at.is_none() {
            (self.tries).retain(|it| it.overdue_at.is_none_or(|at| at <= now));
            (self.tries.iter_mut().filter(|it| it.is_call())).for_each(Try::end);
        }
    }

    fn on_reply(&mut self, place: usize, mut heard: ReplySummary, now: Instant) {
        if 2 * heard.refusers.len() <= self.committee.size() {
            heard.refusers = ValidatorSet::EMPTY;
        }
        let it = &mut self.tries[place];
        it.heard = Some((heard, now));
        it.is_alive = heard.receipt || it.retry_at().is_some();
        if heard.receipt {
            let is_timely = now < self.cutoff_at.max(self.started_at + LONGEST_HOLD);
            self.order().note_receipt(now - self.started_at, is_timely);
        } else if it.proves_an_outage() {
            self.wait_for_a_quorum(heard.refusers, now);
        } else if let Some(at) = it.retry_at().filter(|_| it.validator == self.first) {
            self.round.step_at = self.round.step_at.max(at.min(now + self.round.pace));
        }
    }

    /// Ends the round, since most validators have no quorum. Ours keeps the vote in case one returns. But it
    /// may be a liar, so it is asked again, and for the last time while a round can still save the vote.
    fn wait_for_a_quorum(&mut self, refusers: ValidatorSet, now: Instant) {
        let age = self.order().note_outage();
        self.round.refusers = refusers;
        self.settle();
        if self.tries.iter().filter(|it| it.proves_an_outage()).count() > 1 {
            return;
        }
        self.tries.retain(|it| !it.is_call());
        let usual = now + age.max(ROUND / 2).mul_f32(1.0 + self.lot);
        let last_at = self.cutoff_at - LONGEST_HOLD.mul_f32(1.05 + 1.2 * self.lot);
        // Earlier signatures would not oblige their signers to have the epoch stopped.
        let binds =
            self.cutoff_at + LONGEST_HOLD <= now + Duration::from_millis(SignedRefusal::BINDS_MS);
        let is_last = binds && last_at <= now + PROMPT;
        let is_usual = is_last || usual + ROUND / 2 < last_at;
        self.resumes_at = Some(if is_usual { usual } else { last_at });
        // A quorum that works has f + 1 honest members. None of them is a refuser, so these include one.
        if is_last && std::mem::take(&mut self.must_look_further) {
            let needed = self.committee.quorum().saturating_sub(refusers.len());
            let others = self.order().all().into_iter();
            for validator in others.filter(|it| !refusers.contains(*it)).take(needed) {
                self.ask(validator, ValidatorSet::EMPTY, true, now);
            }
        }
    }

    fn begin_another_round(&mut self, now: Instant) {
        let refusers = self.round.refusers;
        // An honest validator has failed the round, which no f liars can bring about.
        if !self.round.is_late && refusers.is_empty() {
            let down = self.tries.iter().filter(|it| it.said(|it| !it.busy));
            self.order().trouble = Some(match 2 * down.count() > self.committee.faults() + 1 {
                true => Trouble::Outage,
                false => Trouble::Overload,
            });
        }
        let trouble = self.order().trouble;
        let is_outage = trouble == Some(Trouble::Outage);
        (self.tries.iter_mut().filter(|_| is_outage)).for_each(Try::end);
        // The kernel repeats each unanswered call every second, which would keep a jam going.
        (self.tries.iter_mut().filter(|it| it.is_call()).skip(1)).for_each(Try::end);
        let first = self.settle();
        let matters = |it: &Try<_>| it.is_awaited() || it.validator == first && it.is_alive;
        self.tries.retain(|it| matters(it) && !is_outage);
        self.round = Round::new(trouble, now, self.cutoff_at - now, false, self.lot);
        self.round.refusers = refusers;
        (self.first, self.resumes_at) = (first, None);
    }

    fn finish(&mut self) {
        let is_served = self.tries.iter().any(|it| it.said(|it| it.receipt));
        // A vote that all must refuse is nobody's failure.
        let is_refused = !is_served && self.errand.time_wanted().is_zero();
        for it in &mut self.tries {
            it.is_alive |= is_refused && it.heard.is_some();
            it.end();
        }
        self.settle();
    }

    /// Stays with the validator that has done best, which it returns, and leaves those whose tries have ended.
    fn settle(&mut self) -> ValidatorId {
        let mut order = self.order();
        let first = order.first();
        let rank = |it: &&Try<_>| {
            let served_at = it.heard.filter(|it| it.0.receipt).map(|it| it.1);
            (
                Reverse(served_at),
                !it.proves_an_outage(),
                it.validator != first,
            )
        };
        let best = self.tries.iter().filter(|it| it.is_alive).min_by_key(rank);
        let ended = self.tries.iter().filter(|it| !it.is_awaited());
        let left: ValidatorSet = ended.map(|it| it.validator).collect();
        // Another request may have found a better one meanwhile.
        if first == self.first || self.tries.iter().any(|it| it.validator == first) {
            order.leave(left, best.map(|it| it.validator));
        }
        let at = order.first();
        drop(order);
        self.errand.stay(at, left - ValidatorSet::of(at));
        at
    }

    fn order(&self) -> MappedMutexGuard<'a, Order> {
        MutexGuard::map(self.experience.lock(), |it| it.order(self.committee))
    }
}
