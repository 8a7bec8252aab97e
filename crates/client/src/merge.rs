//! Joins what concurrent callers send to one validator into few, large requests.
//!
//! Only the request is shared. Each caller verifies its own answers and fails over by itself, so one
//! whose submission is forged or refused keeps no other waiting.
//!
//! A caller's submissions are one part for the [`Gatherer`], so bundles stay whole.
//!
//! A request costs a validator far more than a submission in it does. So while one leaves our requests
//! overdue, its queues gather for longer.

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use tidemark_types::api::{MAX_SUBMISSIONS, SignedRefusal, SubmitRequest};
use tidemark_types::{
    Epoch, Genesis, Receipt, Refusal, Submission, SubmitterId, ValidatorId, ValidatorSet, encode,
};
use tokio::time::Instant;

use crate::clock::Moment;
use crate::connection::{Watcher, Watchers};
use crate::failover::Ask;
use crate::gather::{Carrier, Gatherer};
use crate::timers::{LONGEST_HOLD, PROMPT};
use crate::{Client, EraRoster, Server, unix_ms};

/// A busy validator packs this many of a submitter's submissions in an epoch ahead of the rest.
pub const FIRST_FEW: u32 = 5;
/// How many counts towards [`FIRST_FEW`] are kept, in about 7 MB. They then begin again.
const MOST_COUNTS: usize = 1 << 18;

/// What one validator said of some submissions. None of it is verified.
pub struct Said {
    /// One for each, in order.
    pub answers: Vec<Result<Receipt, Refusal>>,
    refusals: Vec<SignedRefusal>,
}

impl Said {
    /// The validators of this era that have just signed that they can give no receipts.
    ///
    /// A liar can show their signatures again for [`LONGEST_HOLD`] after the outage. A slow clock would
    /// prolong that, but not into a later `epoch`, which is that of the newest vote.
    pub fn refusers(&self, era: &Genesis, epoch: Epoch) -> ValidatorSet {
        let now_ms = unix_ms().max(era.start_ms(epoch));
        let most_ms = LONGEST_HOLD.as_millis() as u64;
        let fresh = now_ms.saturating_sub(most_ms)..=now_ms.saturating_add(most_ms);
        SignedRefusal::signers(&self.refusals, era, fresh)
    }
}

/// The queues of one client and its clones.
#[derive(Default)]
pub(crate) struct Merger {
    queues: Gatherer<Kind, SubmissionCarrier>,
    /// How many submissions each validator has had of each submitter, during the epoch `counted_in`.
    counts: HashMap<(ValidatorId, SubmitterId), u32>,
    counted_in: Epoch,
    unanswered: HashMap<ValidatorId, Arc<Unanswered>>,
}

/// When each request to one validator was sent, oldest first. A request holds its entry until it ends.
#[derive(Default)]
struct Unanswered(Mutex<VecDeque<Weak<Instant>>>);

impl Unanswered {
    fn add(&self) -> Arc<Instant> {
        let sent_at = Arc::new(Instant::now());
        self.0.lock().push_back(Arc::downgrade(&sent_at));
        sent_at
    }

    /// How much longer to gather: a small part of the time by which the oldest is overdue, if it is.
    /// Votes whose cutoff is near cannot afford that.
    fn delay(&self, cutoff_at: Instant) -> Option<Duration> {
        let mut requests = self.0.lock();
        while requests.pop_front_if(|it| it.strong_count() == 0).is_some() {}
        let overdue = requests.front()?.upgrade()?.elapsed().checked_sub(PROMPT)?;
        let now = Instant::now();
        (!(now..now + PROMPT).contains(&cutoff_at)).then(|| overdue.min(2 * PROMPT) / 8)
    }
}

/// What the parts of one request have in common. A validator replies only when it has answered the
/// whole request, so whatever it may be slow to answer is kept apart.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Kind {
    era: u64,
    validator: ValidatorId,
    /// The first and the last that the part names.
    epochs: (Option<Epoch>, Option<Epoch>),
    /// The validator may wait for the lane that was asked before.
    is_repeat: bool,
    is_copy: bool,
    is_past_first_few: bool,
    keeps_first: bool,
}

impl Client {
    /// A clone that does, or does not, join concurrent calls' submissions into shared requests. A
    /// new client does. Turn it off only to play many separate clients with one.
    #[must_use]
    pub fn merging(&self, merges: bool) -> Self {
        let mut clone = self.clone();
        clone.merger = merges.then(Arc::default);
        clone
    }

    /// Sends one validator as many submissions as fit in a request. The result is `None` if it is
    /// down, or its reply makes no sense. With a `watcher` it asks for an early sign, which costs a packet.
    /// Dropping the future cancels the request, and any call that no other request awaits.
    pub(crate) fn send(
        &self,
        roster: &EraRoster,
        ask: Ask,
        request: SubmitRequest,
        is_repeat: bool,
        watcher: Option<Watcher>,
    ) -> BoxFuture<'static, Option<Said>> {
        let (validator, wait) = (ask.validator, ask.wait);
        let keeps_first = self.keeps_first(&request.submissions);
        let carrier = |crowd| SubmissionCarrier {
            keeps_first,
            ..SubmissionCarrier::new(roster.server(validator).clone(), request.sole, crowd)
        };
        let Some(shared) = self.merger.as_ref().filter(|_| request.sole) else {
            let watchers = Watchers(Vec::from_iter(watcher));
            return Box::pin(carrier(ask.crowd).post(request.submissions, wait, watchers));
        };
        let (submissions, now) = (request.submissions, self.current_epoch());
        let epochs = submissions.iter().map(|it| it.claim.epoch);
        let mut merger = shared.lock();
        let kind = Kind {
            era: roster.era.number(),
            validator,
            epochs: (epochs.clone().min(), epochs.max()),
            is_repeat,
            is_copy: ask.is_copy,
            is_past_first_few: merger.count(validator, &submissions, now) > FIRST_FEW,
            keeps_first,
        };
        let Merger {
            queues, unanswered, ..
        } = &mut *merger;
        queues.send(kind, (submissions, wait, watcher), || {
            let cutoff_ms = self
                .genesis()
                .cutoff_ms(kind.epochs.0.unwrap_or(now).clamp(now, now.next()));
            let cutoff_at =
                Instant::now() + Duration::from_millis(cutoff_ms.saturating_sub(unix_ms()));
            SubmissionCarrier {
                // A validator may hold these back without being short of time.
                pacing: (!kind.is_past_first_few)
                    .then(|| (unanswered.entry(validator).or_default().clone(), cutoff_at)),
                ..carrier(ValidatorSet::EMPTY)
            }
        })
    }
}

impl Merger {
    /// Counts submissions, and returns the highest count among their submitters.
    fn count(&mut self, validator: ValidatorId, submissions: &[Submission], now: Epoch) -> u32 {
        if now != self.counted_in || self.counts.len() > MOST_COUNTS {
            self.counts.clear();
            self.counted_in = now;
        }
        let count = |it: &Submission| {
            let count = self.counts.entry((validator, it.claim.submitter));
            *count.and_modify(|n| *n = n.saturating_add(1)).or_insert(1)
        };
        submissions.iter().map(count).max().unwrap_or(0)
    }
}

/// Carries several callers' submissions to one validator in one request.
#[derive(Clone)]
pub struct SubmissionCarrier {
    server: Server,
    sole: bool,
    crowd: ValidatorSet,
    keeps_first: bool,
    /// The validator's requests that we await, and the votes' cutoff.
    pacing: Option<(Arc<Unanswered>, Instant)>,
}

impl SubmissionCarrier {
    /// One for callers that all say this of whom else they ask.
    pub fn new(server: Server, sole: bool, crowd: ValidatorSet) -> Self {
        Self {
            server,
            sole,
            crowd,
            keeps_first: false,
            pacing: None,
        }
    }

    async fn post(
        self,
        submissions: Vec<Submission>,
        wait: Duration,
        watchers: Watchers,
    ) -> Option<Said> {
        let (server, sole, keeps_first) = (self.server, self.sole, self.keeps_first);
        let request = SubmitRequest { submissions, sole };
        let (body, sent) = (encode(&request).into(), request.submissions);
        let asked_at = Moment::now();
        let reply = server.submit(body, &sent, self.crowd, wait, keeps_first, watchers);
        let (answers, refusals) = match reply.await {
            Err(crate::Error::Problem(it)) => (vec![Err(it.refusal()?); sent.len()], Vec::new()),
            body => {
                let (reply, refusals) = SignedRefusal::after_reply(&body.ok()?).ok()?;
                (reply.into_answers(&sent).ok()?, refusals)
            }
        };
        server.note_too_early(&sent, &answers, asked_at);
        // Another hash's receipt must not stop a vote that is meant to cancel it, nor one that would count in its place.
        let is_apt = |(sent, answer): (&Submission, &Result<Receipt, _>)| match answer {
            Ok(it) if *it.claim() != sent.claim => keeps_first && it.deadline() == sent.claim.epoch,
            _ => true,
        };
        (sent.iter().zip(&answers).all(is_apt)).then_some(Said { answers, refusals })
    }
}

impl Carrier for SubmissionCarrier {
    /// Whole bundles, how long they may queue, and who awaits an early sign.
    type Part = (Vec<Submission>, Duration, Option<Watcher>);
    type Answer = Said;

    const ROOM: usize = MAX_SUBMISSIONS;

    fn size((submissions, ..): &Self::Part) -> usize {
        submissions.len()
    }

    /// Neighbours with one signature are read as one bundle, so a forger could spoil the other's.
    fn may_follow((last, ..): &Self::Part, (next, ..): &Self::Part) -> bool {
        let seam = last.last().zip(next.first());
        seam.is_none_or(|(last, first)| last.signature != first.signature)
    }

    fn send(&self, parts: Vec<Self::Part>) -> BoxFuture<'static, Option<Vec<Said>>> {
        let lengths = Vec::from_iter(parts.iter().map(Self::size));
        let wait = parts.iter().map(|it| it.1).max().unwrap_or_default();
        let watchers = Watchers(parts.iter().filter_map(|it| it.2.clone()).collect());
        let submissions = parts.into_iter().flat_map(|it| it.0).collect();
        let reply = self.clone().post(submissions, wait, watchers);
        let under_way = self.pacing.as_ref().map(|(unanswered, _)| unanswered.add());
        Box::pin(async move {
            let Said { answers, refusals } = reply.await?;
            drop(under_way);
            let mut answers = answers.into_iter();
            let cut = |length| Said {
                answers: answers.by_ref().take(length).collect(),
                refusals: refusals.clone(),
            };
            Some(lengths.into_iter().map(cut).collect())
        })
    }

    fn delay(&self) -> Option<Duration> {
        let (unanswered, cutoff_at) = self.pacing.as_ref()?;
        unanswered.delay(*cutoff_at)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn gathering_lasts_longer_only_while_a_request_is_overdue() {
        let (unanswered, far) = (Unanswered::default(), Instant::now() + 100 * PROMPT);
        let (answered, slow) = (unanswered.add(), unanswered.add());
        sleep(PROMPT / 2).await;
        drop(answered);
        assert_eq!(unanswered.delay(far), None);
        sleep(PROMPT).await;
        assert_eq!(unanswered.delay(far), Some(PROMPT / 16));
        sleep(20 * PROMPT).await;
        let _recent = unanswered.add();
        assert_eq!(unanswered.delay(far), Some(PROMPT / 4));
        assert_eq!(unanswered.delay(Instant::now() + PROMPT / 2), None);
        drop(slow);
        assert_eq!(
            (unanswered.delay(far), unanswered.0.lock().len()),
            (None, 1)
        );
    }
}
