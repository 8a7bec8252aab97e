//! Keeps a failover in a large crowd down to one handshake.
//!
//! A *call* is a try that still waits for its TLS handshake. That costs a validator more packets than a vote
//! does, and in a wave those packets are what makes everyone wait. So a member of a crowd bears with a validator
//! that is probably at work, and ends each call as soon as it is of no use. If its receipts have lately been slow,
//! it pings its validator before it leaves, and waits longer for one that answers. See journal/one-handshake.md.

use futures_util::FutureExt;
use futures_util::future::AbortHandle;
use tokio::time::Instant;

use super::{Call, Errand, Experience, Failover, ReplySummary, Try};
use crate::timers::{BRIEF_CALL, LONGEST_HOLD, MOVING, OWN_TIME, POLL, PONG};

impl Failover {
    /// Notes that the last try waits for a handshake. One that tests a validator in doubt, or that the
    /// caller chose among several, may outlast the request.
    pub(super) fn note_call(&mut self, handle: AbortHandle, experience: &Experience) {
        let (round_ends_at, hedge) = (self.round_ends_at(experience), self.hedge(experience));
        let is_one_of_few = self.round.1 == 1 || self.is_jammed(experience);
        if let Some(last) = self.tries.last_mut()
            && experience.is_crowded()
            && !(experience.doubts(last.validator) || self.crowd.contains(last.validator))
        {
            // The calls at a round's end only guard against liars, and a healthy mesh takes them at once.
            let time = match is_one_of_few || last.asked_at < round_ends_at {
                true => 2 * hedge,
                false => BRIEF_CALL,
            };
            let (handle, ends_at) = (Some(handle), last.asked_at + time);
            last.call = Some(Call { handle, ends_at });
        }
    }

    /// When to tend the calls and pings next, if there are any.
    pub(super) fn tends_calls_at(&self, experience: &Experience, now: Instant) -> Option<Instant> {
        let next = |it: &Try| match (&it.call, &it.ping) {
            (Some(call), _) => Some(call.ends_at.min(now + POLL)),
            (_, Some(_)) => Some(now + POLL),
            _ => self.pings_at(it, experience),
        };
        self.awaited().filter_map(next).min()
    }

    /// Pings if it is time, notes the handshakes that are done, and ends the calls that have had their time or are needless.
    pub(super) fn tend_calls(
        &mut self,
        errand: &impl Errand,
        experience: &mut Experience,
        now: Instant,
    ) {
        let mut has_reached_one = false;
        for place in 0..self.tries.len() {
            let pings_at = self.pings_at(&self.tries[place], experience);
            let it = &mut self.tries[place];
            if pings_at.is_some_and(|at| at <= now) {
                it.ping = Some(errand.ping(it.validator));
            }
            if (it.ping.take_if(|ping| ping.now_or_never().is_some())).is_some() {
                it.ponged_at = Some(now);
            }
            match it.call.take().filter(|_| it.heard.is_none()) {
                Some(mut call) if !errand.needs_handshake(it.validator) => {
                    (call.handle, it.is_reached, has_reached_one) = (None, true, true);
                }
                Some(call) if call.ends_at <= now => {
                    (it.heard, it.retry_at) = (Some(ReplySummary::default()), Some(now));
                    experience.note_strain(self.committee, it.validator, LONGEST_HOLD, false);
                }
                call => it.call = call,
            }
        }
        // The one that was reached may be a liar, so the others no longer count among the f + 1.
        if has_reached_one && self.is_in_round() && now < self.round_ends_at(experience) {
            if let Some(first) = self.tries.first().filter(|it| it.call.is_some()) {
                experience.note_failure(first.validator, None);
            }
            self.round.1 = self.round.1.saturating_sub(self.calls().count());
            self.tries.retain(|it| it.call.is_none());
        }
    }

    /// Until when no other is asked, because this try's validator is probably at work: it has just made
    /// a handshake, or it is the one with which a member of a crowd began.
    pub(super) fn counts_on(&self, it: &Try, experience: &Experience) -> Option<Instant> {
        if it.is_reached {
            return Some(self.round_ends_at(experience));
        }
        let is_own = it.asked_at == self.started_at && !experience.doubts(it.validator);
        let spare = (self.cutoff_at - it.asked_at).saturating_sub(MOVING);
        let usual = it.asked_at + spare.clamp(LONGEST_HOLD, OWN_TIME);
        let earned = |at| Instant::min(at + OWN_TIME, it.asked_at + experience.trust());
        (is_own && experience.is_crowded()).then(|| usual.max(it.ponged_at.map_or(usual, earned)))
    }

    /// When to ping a validator that an answer would earn more time.
    fn pings_at(&self, it: &Try, experience: &Experience) -> Option<Instant> {
        let most = (it.asked_at + experience.trust()).min(self.round_ends_at(experience));
        let until = self.counts_on(it, experience).filter(|&at| at < most)?;
        (it.heard.is_none() && it.call.is_none() && it.ping.is_none()).then(|| until - PONG)
    }

    fn calls(&self) -> impl Iterator<Item = &Call> {
        self.tries.iter().filter_map(|it| it.call.as_ref())
    }
}
