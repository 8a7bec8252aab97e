//! Whom to ask for a receipt, and when.
//!
//! Any f + 1 validators include an honest one, so a request may ask that many **for free**. One
//! that fails or refuses is replaced at once. If they are silent instead, a second is asked when
//! the first is overdue (a *hedge*), and all the rest when the second is. A submitter that goes
//! back to a validator that has failed it asks the second at once, so finding out costs it no time.
//!
//! Once f + 1 have failed, or have lately said `busy`, the trouble is the whole mesh's, and asking
//! more adds to it. Each further **retry** waits for a pause that doubles, and is paid for from the
//! submitter's budget. A submitter that has spent its budget gives up, so that no backlog of old
//! requests is waiting for the mesh when it recovers.
//!
//! A `busy` that comes with proof that a quorum are overloaded ends the request at once.
//!
//! [`Experience`] holds what a submitter carries from one request to the next.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use tidemark_types::{Committee, ValidatorId, ValidatorSet};
use tokio::time::{Instant, sleep_until, timeout};

use crate::experience::{Experience, PROMPT, ServiceQuality};

/// The second validator's share of the first one's time. All f + 1 have then been asked by 1.3 s,
/// which leaves two round trips across the world before 2 s.
const SECOND_HEDGE: f32 = 6.0 / 7.0;
/// How long requests that lost a race may run on. Servers take many cancellations for an attack,
/// and the losers' times tell whether the whole mesh is slow.
const LINGER: Duration = Duration::from_secs(3);

/// Something that any validator can do for us. The tests put a model of the mesh in its place.
pub(crate) trait Errand {
    type Reply: Send + 'static;

    /// Sends what is still to be done. The future borrows nothing, so that it can be left to
    /// linger. `sole` is false if others are being asked at the same moment by the caller's wish.
    fn ask(&mut self, validator: ValidatorId, sole: bool) -> BoxFuture<'static, Self::Reply>;

    /// Checks a reply, and keeps what is good in it.
    async fn take(&mut self, validator: ValidatorId, reply: Self::Reply) -> ReplySummary;

    /// How long it may be left before this is asked again. Zero means that it is done.
    fn time_wanted(&mut self) -> Duration;
}

/// What one reply amounts to. The default is a validator that is down, or that lied.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ReplySummary {
    /// It holds a verified receipt.
    pub receipt: bool,
    /// It refuses something as `busy`.
    pub busy: bool,
    /// With that, it proves that these validators, a quorum, are overloaded.
    pub jammed: Option<ValidatorSet>,
    /// It refuses something because its epoch has not begun.
    pub too_early: bool,
    /// The soonest of its refusals' retry times.
    pub retry_after: Duration,
}

/// Asks validators, beginning with those in `first`, until the errand is done, the submitter's
/// budget is spent, or `patience` has passed.
pub(crate) async fn run<E: Errand>(
    errand: &mut E,
    committee: Committee,
    first: ValidatorSet,
    experience: &Arc<Mutex<Experience>>,
    patience: Duration,
) {
    let mut now = Instant::now();
    let give_up_at = now + patience;
    let mut failover = Failover::new(committee, first, &mut experience.lock(), patience, now);
    let ask = |errand: &mut E, validator, sole| {
        let (reply, asked_at) = (errand.ask(validator, sole), Instant::now());
        async move { (validator, reply.await, asked_at.elapsed()) }
    };
    let sole = failover.asked.len() == 1;
    let mut attempts: FuturesUnordered<_> = failover
        .asked
        .iter()
        .map(|validator| ask(errand, validator, sole))
        .collect();

    loop {
        let end = now + errand.time_wanted().min(give_up_at - now);
        if now >= end {
            break;
        }
        let wake_at = {
            let experience = &mut experience.lock();
            while let Some(validator) = failover.next(experience, now) {
                attempts.push(ask(errand, validator, true));
            }
            failover.wake_at(experience).filter(|&at| at < give_up_at)
        };
        if attempts.is_empty() && wake_at.is_none() {
            break;
        }
        tokio::select! {
            biased;
            Some((validator, reply, wait)) = attempts.next() => {
                let heard = errand.take(validator, reply).await;
                failover.answered(&mut experience.lock(), validator, heard, wait, Instant::now());
            }
            () = sleep_until(wake_at.map_or(end, |at| at.min(end))) => {}
        }
        now = Instant::now();
    }

    let doubted = failover.home.filter(|_| failover.doubts_home);
    failover.finish(&mut experience.lock(), now);
    if !attempts.is_empty() {
        let experience = experience.clone();
        tokio::spawn(timeout(LINGER, async move {
            while let Some((validator, _, wait)) = attempts.next().await {
                experience.lock().note_wait(committee, validator, wait);
                // It has only lost a race, so the next request gives it a fair chance.
                if Some(validator) == doubted && wait <= PROMPT {
                    experience.lock().note_home(ServiceQuality::Prompt);
                }
            }
        }));
    }
}

/// The decisions of one request. It is given the time, and does no I/O.
struct Failover {
    committee: Committee,
    /// The validator that the caller prefers, if it named exactly one.
    home: Option<ValidatorId>,
    /// How it has done so far, if the request began there and the others have not all failed too.
    service_at_home: Option<ServiceQuality>,
    /// The request began there, although it failed last time.
    doubts_home: bool,
    started_at: Instant,
    hedge: Duration,
    patience: Duration,
    asked: ValidatorSet,
    /// Those whose answer is still awaited, and when each was asked.
    waiting: Vec<(ValidatorId, Instant)>,
    /// For each that has answered, when it may be asked again.
    not_before: BTreeMap<ValidatorId, Instant>,
    has_receipt: bool,
    /// A `busy` came that the submitter believes.
    believes_busy: bool,
    /// The whole mesh is proved to be overloaded, so nobody else is to be asked.
    is_hopeless: bool,
    /// The latest answer was that the epoch has not begun. Waiting for it is no retry.
    too_early: bool,
    last_asked_at: Instant,
    /// The pause before the next retry. It is drawn when first needed.
    pause: Option<Duration>,
}

impl Failover {
    /// Chooses whom to ask first, and counts them as asked.
    fn new(
        committee: Committee,
        first: ValidatorSet,
        experience: &mut Experience,
        patience: Duration,
        now: Instant,
    ) -> Self {
        let home = first.iter().next().filter(|_| first.len() == 1);
        let asked = home.map_or(first, |home| {
            ValidatorSet::of(experience.start(committee, home))
        });
        let is_at_home = home.is_some() && asked == first;
        Self {
            committee,
            home,
            service_at_home: is_at_home.then_some(ServiceQuality::Failed),
            doubts_home: is_at_home && experience.doubts_home(),
            started_at: now,
            // However slow the mesh was, there must be time left to try a second validator.
            hedge: experience
                .hedge(committee)
                .min(patience * 2 / 3)
                .max(PROMPT),
            patience,
            asked,
            waiting: asked.iter().map(|validator| (validator, now)).collect(),
            not_before: BTreeMap::new(),
            has_receipt: false,
            believes_busy: false,
            is_hopeless: false,
            too_early: false,
            last_asked_at: now,
            pause: None,
        }
    }

    /// A validator to ask now, if any. Call it until there is none.
    fn next(&mut self, experience: &mut Experience, now: Instant) -> Option<ValidatorId> {
        self.wake_at(experience).filter(|&at| at <= now)?;
        let fresh = self.committee.everyone() - self.asked;
        let validator = experience.choose(if fresh.is_empty() {
            self.rested(now)
        } else {
            fresh
        })?;
        if !self.is_free() {
            self.pause = self.pause.map(|pause| 2 * pause);
            if !self.too_early {
                experience.pay_for_retry();
            }
        }
        self.asked.insert(validator);
        self.not_before.remove(&validator);
        self.waiting.push((validator, now));
        self.last_asked_at = now;
        Some(validator)
    }

    /// When the next validator is to be asked, if no answer comes first.
    fn wake_at(&mut self, experience: &mut Experience) -> Option<Instant> {
        if self.is_hopeless {
            return None;
        }
        if self.is_free() {
            // This counts from the start, so that no answer can put it off.
            let ask_the_rest_at = self.started_at + self.hedge + self.hedge.mul_f32(SECOND_HEDGE);
            return Some(match self.waiting[..] {
                [] => self.started_at,
                [_] if self.doubts_home && self.asked.len() == 1 => self.started_at,
                [(_, asked_at)] => ask_the_rest_at.min(asked_at + self.hedge),
                _ => ask_the_rest_at,
            });
        }
        let honest_one_is_at_work = self.waiting.len() > self.committee.faults();
        if honest_one_is_at_work || !(self.too_early || experience.can_afford_retry()) {
            return None;
        }
        let pause = *self.pause.get_or_insert_with(|| experience.jitter(PROMPT));
        let pause = if self.waiting.is_empty() {
            pause
        } else {
            pause.max(self.hedge)
        };
        let after_pause = self.last_asked_at + pause;

        // A liar may name any retry time, but the soonest of f + 1 is no later than an honest one.
        let soonest = self
            .not_before
            .values()
            .min()
            .map(|&at| at.max(after_pause));
        let agreed = self.not_before.len() > self.committee.faults();
        if agreed || self.asked == self.committee.everyone() {
            soonest
        } else {
            Some(after_pause)
        }
    }

    fn answered(
        &mut self,
        experience: &mut Experience,
        validator: ValidatorId,
        heard: ReplySummary,
        wait: Duration,
        now: Instant,
    ) {
        let is_first_answer = self.not_before.is_empty();
        self.waiting.retain(|&(other, _)| other != validator);
        self.not_before
            .insert(validator, now + heard.retry_after.min(self.patience));
        self.too_early = heard.too_early;
        if heard.receipt {
            self.has_receipt = true;
            experience.note_receipt(self.committee, validator, wait);
        } else {
            experience.note_wait(self.committee, validator, wait);
            if !self.has_receipt && self.not_before.len() > self.committee.faults() {
                experience.note_trouble_everywhere();
                self.service_at_home = None;
            }
        }
        if let Some(jammed) = heard.jammed {
            jammed
                .iter()
                .for_each(|validator| experience.note_strain(self.committee, validator));
            self.is_hopeless = true;
        }
        if heard.busy {
            experience.note_strain(self.committee, validator);
            self.believes_busy |= experience.mesh_is_strained(self.committee);
        }

        let service = match heard {
            ReplySummary { receipt: true, .. } if wait <= PROMPT => ServiceQuality::Prompt,
            ReplySummary { receipt: true, .. } => ServiceQuality::Overdue,
            ReplySummary { busy: true, .. } => ServiceQuality::Busy,
            _ => ServiceQuality::Failed,
        };
        if service == ServiceQuality::Prompt
            && self.last_asked_at == self.started_at
            && is_first_answer
        {
            experience.note_health(validator);
        }
        if Some(validator) == self.home {
            self.service_at_home = self.service_at_home.and(Some(service));
        } else if service == ServiceQuality::Prompt {
            experience.note_substitute(validator);
        }
    }

    /// Tells the submitter's experience what the request as a whole has shown.
    fn finish(self, experience: &mut Experience, now: Instant) {
        for &(validator, asked_at) in &self.waiting {
            experience.note_wait(self.committee, validator, now - asked_at);
        }
        if let Some(service) = self.service_at_home {
            experience.note_home(service);
        }
    }

    fn is_free(&self) -> bool {
        self.asked.len() <= self.committee.faults() && !self.believes_busy
    }

    /// Those that have answered, and whose retry time has come.
    fn rested(&self, now: Instant) -> ValidatorSet {
        self.not_before
            .iter()
            .filter(|&(_, &at)| at <= now)
            .map(|(&id, _)| id)
            .collect()
    }
}
