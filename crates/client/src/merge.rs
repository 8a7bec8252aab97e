//! Joins what concurrent callers send to one validator into few, large requests.
//!
//! Only the request is shared. Each caller verifies its own answers and fails over by itself, so one
//! whose submission is forged or refused keeps no other waiting.
//!
//! A caller's submissions are a *part*, which is never cut, so bundles stay whole. Parts that may
//! share a request join one *queue*. A quiet queue sends at once. It then gathers parts until that
//! request is answered, or [`GATHER`] has passed, and sends at once any request that fills up. So
//! a queue holds back less than one request, and the connection limits how many are unanswered.
//!
//! A request costs a validator far more than a submission in it does. So while one leaves our requests
//! overdue, its queues gather for longer.

use std::collections::{HashMap, VecDeque};
use std::mem::take;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures_util::future::{BoxFuture, OptionFuture};
use parking_lot::Mutex;
use tidemark_types::api::{CompactReply, MAX_SUBMISSIONS, SubmitRequest};
use tidemark_types::{
    Epoch, Receipt, Refusal, Submission, SubmitterId, ValidatorId, ValidatorSet, decode, encode,
};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use crate::failover::Ask;
use crate::timers::{GATHER, PROMPT};
use crate::{Client, EraRoster, Server};

/// A busy validator packs this many of a submitter's submissions in an epoch ahead of the rest.
const FIRST_FEW: u32 = 5;
/// How many counts towards [`FIRST_FEW`] are kept, in about 7 MB. They then begin again.
const MOST_COUNTS: usize = 1 << 18;

/// What one validator said of each of some submissions, in order. None of it is verified.
pub(crate) type Said = Vec<Result<Receipt, Refusal>>;

/// The queues of one client and its clones.
#[derive(Default)]
pub(crate) struct Merger {
    queues: HashMap<Kind, UnboundedSender<Part>>,
    /// How many submissions each validator has had of each submitter, during the epoch `counted_in`.
    counts: HashMap<(ValidatorId, SubmitterId), u32>,
    counted_in: Epoch,
    unanswered: HashMap<ValidatorId, Arc<Unanswered>>,
}

/// When each request to one validator was sent, oldest first. A request holds its entry until it ends.
#[derive(Default)]
struct Unanswered(Mutex<VecDeque<Weak<Instant>>>, Mutex<Option<Instant>>);

static BUSY: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| std::env::var("BUSY").is_ok());

impl Unanswered {
    fn add(&self) -> Arc<Instant> {
        let sent_at = Arc::new(Instant::now());
        self.0.lock().push_back(Arc::downgrade(&sent_at));
        sent_at
    }

    /// How much longer to gather: a small part of the time by which the oldest is overdue, if it is.
    fn delay(&self) -> Option<Duration> {
        if *BUSY && self.1.lock().is_some_and(|it| it.elapsed() < PROMPT) {
            return Some(PROMPT / 4);
        }
        let mut requests = self.0.lock();
        while requests.pop_front_if(|it| it.strong_count() == 0).is_some() {}
        let overdue = requests.front()?.upgrade()?.elapsed().checked_sub(PROMPT)?;
        Some(overdue.min(2 * PROMPT) / 8)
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
}

struct Part {
    submissions: Vec<Submission>,
    wait: Duration,
    caller: oneshot::Sender<Said>,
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
    /// down, or its reply makes no sense.
    pub(crate) fn send(
        &self,
        roster: &EraRoster,
        ask: Ask,
        request: SubmitRequest,
        is_repeat: bool,
    ) -> BoxFuture<'static, Option<Said>> {
        let (validator, wait) = (ask.validator, ask.wait);
        let server = roster.server(validator);
        let Some(shared) = self.merger.as_ref().filter(|_| request.sole) else {
            return Box::pin(post(server.clone(), request, ask.crowd, wait));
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
        };
        let (caller, said) = oneshot::channel();
        let part = Part {
            submissions,
            wait,
            caller,
        };
        // A queue is closed if its task has gone with an earlier runtime.
        let unqueued = match merger.queues.get(&kind) {
            Some(queue) => queue.send(part).err().map(|it| it.0),
            None => Some(part),
        };
        if let Some(first) = unqueued {
            let (queue, parts) = unbounded_channel();
            merger.queues.insert(kind, queue);
            // A validator may hold these back without being short of time.
            let unanswered = match kind.is_past_first_few {
                true => Arc::default(),
                false => merger.unanswered.entry(validator).or_default().clone(),
            };
            let mut next = NextRequest::to(server.clone(), unanswered);
            next.add(first);
            tokio::spawn(serve_queue(shared.clone(), kind, parts, next));
        }
        Box::pin(async { said.await.ok() })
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

/// Sends a queue's parts, and removes the queue once it is quiet.
async fn serve_queue(
    merger: Arc<Mutex<Merger>>,
    kind: Kind,
    mut parts: UnboundedReceiver<Part>,
    mut next: NextRequest,
) {
    loop {
        while let Ok(part) = parts.try_recv() {
            next.add(part);
        }
        let (delay, answered) = (next.unanswered.delay(), timeout(GATHER, next.send()));
        let mut gathering = pin!(async {
            _ = answered.await;
            OptionFuture::from(delay.map(sleep)).await
        });
        loop {
            tokio::select! {
                Some(part) = parts.recv() => next.add(part),
                _ = &mut gathering => break,
            }
        }
        // Parts are queued under this lock, so none can be left behind.
        let mut merger = merger.lock();
        if next.callers.is_empty() && parts.is_empty() {
            merger.queues.remove(&kind);
            return;
        }
    }
}

/// A request that is being filled.
struct NextRequest {
    server: Server,
    unanswered: Arc<Unanswered>,
    submissions: Vec<Submission>,
    /// The longest that any of its parts may queue.
    wait: Duration,
    /// Each part's length, and who awaits its answers.
    callers: Vec<(usize, oneshot::Sender<Said>)>,
}

impl NextRequest {
    fn to(server: Server, unanswered: Arc<Unanswered>) -> Self {
        Self {
            server,
            unanswered,
            submissions: Vec::new(),
            wait: Duration::ZERO,
            callers: Vec::new(),
        }
    }

    /// Adds a part, after sending what there is if the part cannot follow it.
    fn add(&mut self, part: Part) {
        // Neighbours with one signature are read as one bundle, so a forger could spoil the other's.
        let seam = self.submissions.last().zip(part.submissions.first());
        if seam.is_some_and(|(last, first)| last.signature == first.signature)
            || self.submissions.len() + part.submissions.len() > MAX_SUBMISSIONS
        {
            self.send();
        }
        self.callers.push((part.submissions.len(), part.caller));
        self.wait = self.wait.max(part.wait);
        self.submissions.extend(part.submissions);
    }

    /// Sends the request in a task of its own, and begins another.
    fn send(&mut self) -> tokio::task::JoinHandle<()> {
        let (submissions, sole) = (take(&mut self.submissions), true);
        let request = SubmitRequest { submissions, sole };
        let (mut callers, wait) = (take(&mut self.callers), take(&mut self.wait));
        let reply = post(self.server.clone(), request, ValidatorSet::EMPTY, wait);
        let (under_way, unanswered) = (self.unanswered.add(), self.unanswered.clone());
        tokio::spawn(async move {
            let all_have_left = async {
                for (_, caller) in &mut callers {
                    caller.closed().await;
                }
            };
            let said = tokio::select! {
                said = reply => said,
                () = all_have_left => None,
            };
            drop(under_way);
            let Some(answers) = said else {
                return;
            };
            if answers.iter().all(|it| {
                it.as_ref()
                    .is_err_and(|it| it.code == tidemark_types::RefusalCode::Busy)
            }) {
                *unanswered.1.lock() = Some(Instant::now());
            }
            let mut answers = answers.into_iter();
            for (length, caller) in callers {
                // A caller leaves once another validator has served it.
                _ = caller.send(answers.by_ref().take(length).collect());
            }
        })
    }
}

async fn post(
    server: Server,
    request: SubmitRequest,
    crowd: ValidatorSet,
    wait: Duration,
) -> Option<Said> {
    let (body, sent) = (encode(&request).into(), request.submissions);
    match server.submit(body, sent.len(), crowd, wait).await {
        Err(crate::Error::Problem(problem)) => Some(vec![Err(problem.refusal()?); sent.len()]),
        body => {
            let reply: CompactReply = decode(&body.ok()?).ok()?;
            reply.into_answers(&sent).ok()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn gathering_lasts_longer_only_while_a_request_is_overdue() {
        let unanswered = Unanswered::default();
        let (answered, slow) = (unanswered.add(), unanswered.add());
        sleep(PROMPT / 2).await;
        drop(answered);
        assert_eq!(unanswered.delay(), None);
        sleep(PROMPT).await;
        assert_eq!(unanswered.delay(), Some(PROMPT / 16));
        sleep(20 * PROMPT).await;
        let _recent = unanswered.add();
        assert_eq!(unanswered.delay(), Some(PROMPT / 4));
        drop(slow);
        assert_eq!((unanswered.delay(), unanswered.0.lock().len()), (None, 1));
    }
}
