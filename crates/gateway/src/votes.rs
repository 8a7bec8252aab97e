//! Takes clients' submissions, and gets their answers from the validator in shared requests.
//!
//! A validator slows a connection that wastes its work. So only [new](Verdict::New) and timely submissions
//! go on the connections that everyone needs. Forgeries stop here, and the rest go on other connections.
//! The routes' own limit on waste applies to each client here, as it does at a validator.

use std::mem::take;
use std::sync::{Arc, Weak};
use std::time::Instant;

use futures_util::future::{BoxFuture, join_all, ready};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tidemark_admission::{Answer, Sign, Wave, is_blameless};
use tidemark_api::{Deposit, Intake};
use tidemark_client::{Gatherer, unix_ms};
use tidemark_http::{RETRY_MS, Strain};
use tidemark_protocol::{Queues, Tuning, ahead_in_crowd};
use tidemark_types::api::{Problem, SignedRefusal};
use tidemark_types::{
    Epoch, Genesis, RefusalCode, Sieve, Submission, ValidatorId, ValidatorSet, bundles,
};
use tokio::sync::oneshot;
use tokio::task::yield_now;

use crate::carrier::{Part, Terms, VoteCarrier};
use crate::contact::unreachable;
use crate::following::{Following, View};
use crate::metrics::{Metrics, Traffic};
use crate::screening::{self, Screen, Verdict};
use crate::upstream::Validator;

type Answers = Vec<Answer>;

pub struct Votes {
    this: Weak<Self>,
    validator: Arc<Validator>,
    following: Following,
    arrivals: Mutex<Vec<Arrival>>,
    wave: Wave,
    sieve: Mutex<Sieve>,
    screen: Mutex<Screen>,
    queues: Gatherer<Kind, VoteCarrier>,
    strain: Arc<Strain>,
    metrics: Arc<Metrics>,
    traffic: Traffic,
    new: Counter,
    doubtful: Counter,
    forged: Counter,
}

/// A client's request that has yet to be screened.
struct Arrival {
    submissions: Vec<Submission>,
    terms: Terms,
    deposit: Deposit,
    reply: oneshot::Sender<Answers>,
}

/// What the parts of one request to the validator have in common. It replies only when it has answered
/// the whole request, so whatever it may be slow to answer is kept apart. There are few kinds, whatever
/// clients send, since each may make 50 requests a second.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Kind {
    standing: Standing,
    sole: bool,
    /// If the validator is one of a named crowd, how many stand ahead of it. One part's crowd is then
    /// named for all.
    ahead: Option<usize>,
    wait_class: Option<u64>,
    keeps_first: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Standing {
    Timely {
        epoch: Epoch,
        is_past_first_few: bool,
    },
    Late,
    /// It is in doubt, and its client's credit has paid for it.
    Paid,
    Unpaid,
}

impl Kind {
    fn new(standing: Standing, epoch: Epoch, terms: Terms, seat: Option<ValidatorId>) -> Self {
        let seat = seat.filter(|it| !terms.sole && terms.crowd.contains(*it));
        Self {
            standing,
            sole: terms.sole,
            ahead: seat.map(|it| ahead_in_crowd(epoch, it, terms.crowd)),
            wait_class: terms.wait_ms.map(wait_class),
            keeps_first: terms.keeps_first,
        }
    }
}

fn unanswered(count: usize) -> Answers {
    vec![Err(RefusalCode::Recovering.retry_after(RETRY_MS)); count]
}

/// Rounds a wait down by less than a fifth, or than 128 ms.
fn wait_class(wait_ms: u64) -> u64 {
    let wait_ms = wait_ms.min(Tuning::default().request_ms);
    wait_ms - wait_ms % (1 << (wait_ms.max(512).ilog2() - 2))
}

impl Votes {
    pub fn new(
        validator: Arc<Validator>,
        following: Following,
        strain: Arc<Strain>,
        metrics: Arc<Metrics>,
    ) -> Arc<Self> {
        Arc::new_cyclic(|this| Self {
            this: this.clone(),
            validator,
            following,
            arrivals: Mutex::default(),
            wave: Wave::default(),
            sieve: Mutex::default(),
            screen: Mutex::default(),
            queues: Gatherer::default(),
            traffic: metrics.traffic("submissions"),
            new: metrics.submissions("new"),
            doubtful: metrics.submissions("doubtful"),
            forged: metrics.submissions("forged"),
            strain,
            metrics,
        })
    }

    /// Screens and answers all the requests that have come by the time this thread has nothing else to do. So
    /// a busy gateway checks their signatures in batches, at a fraction of the cost, and an idle one delays none.
    async fn serve_arrivals(self: Arc<Self>) {
        yield_now().await;
        let (arrivals, view) = (take(&mut *self.arrivals.lock()), self.following.view());
        let mut screened = self.screen(&view, &arrivals).into_iter();
        let serve = |mut arrival: Arrival| {
            let screened = Vec::from_iter(
                screened
                    .by_ref()
                    .take(bundles(&arrival.submissions).count()),
            );
            // The rest have been checked here in vain, so no refusal returns their share. Junk would
            // otherwise be free for as long as the validator said `busy` to it.
            let new = (screened.iter()).filter(|it| matches!(it.0, Verdict::New(_)));
            arrival.deposit.repay(new.map(|it| it.1.len()).sum());
            let sender = (!arrival.deposit.is_borrowed(), view.seat);
            let answers = (screened.into_iter()).map(|it| self.answer(it, arrival.terms, sender));
            join_all(answers)
                .map(move |it| _ = arrival.reply.send(it.into_iter().flatten().collect()))
        };
        let answering = FuturesUnordered::from_iter(arrivals.into_iter().map(serve));
        answering.collect::<()>().await;
    }

    /// Cuts the requests into their bundles, each with its verdict.
    fn screen(&self, view: &View, arrivals: &[Arrival]) -> Vec<(Verdict, Vec<Submission>)> {
        let bundles = Vec::from_iter(arrivals.iter().flat_map(|it| bundles(&it.submissions)));
        let (genesis, mut sieve) = (self.genesis(), *self.sieve.lock());
        let checked = screening::check(genesis, &view.membership, &bundles, &mut sieve);
        *self.sieve.lock() = sieve;
        let known = (&*view.membership, view.tip.map(|it| it.last_open));
        let (mut screen, now_ms) = (self.screen.lock(), unix_ms());
        let judge = |(bundle, is_genuine)| {
            let verdict = screen.judge(known, (genesis, now_ms), &bundle, is_genuine);
            (verdict, bundle.to_vec())
        };
        bundles.into_iter().zip(checked).map(judge).collect()
    }

    fn answer(
        &self,
        (verdict, bundle): (Verdict, Vec<Submission>),
        terms: Terms,
        (is_paid, seat): (bool, Option<ValidatorId>),
    ) -> BoxFuture<'_, Answers> {
        let (first, count) = (bundle[0].claim, bundle.len());
        let (standing, counter) = match verdict {
            Verdict::Forged => {
                self.forged.inc_by(count as u64);
                return ready(vec![Err(RefusalCode::BadSignature.into()); count]).boxed();
            }
            Verdict::New(new) if new.is_late => (Standing::Late, &self.new),
            Verdict::New(new) => {
                let timely = Standing::Timely {
                    epoch: first.epoch,
                    is_past_first_few: new.is_past_first_few,
                };
                (timely, &self.new)
            }
            Verdict::Doubtful if is_paid => (Standing::Paid, &self.doubtful),
            Verdict::Doubtful => (Standing::Unpaid, &self.doubtful),
        };
        counter.inc_by(count as u64);
        let part = Part {
            bundle,
            terms,
            is_genuine: verdict != Verdict::Doubtful,
        };
        let kind = Kind::new(standing, first.epoch, terms, seat);
        let answers = self.queues.send(kind, part, || self.carrier(standing));
        Box::pin(async move {
            let answers = answers.await.unwrap_or_else(|| unanswered(count));
            if let Verdict::New(new) = verdict
                && answers.iter().all(is_blameless)
            {
                self.screen.lock().forget(new, &first, count);
            }
            answers
        })
    }

    fn carrier(&self, standing: Standing) -> VoteCarrier {
        let link = match standing {
            Standing::Timely { .. } => &self.validator.timely_votes,
            Standing::Late | Standing::Paid => &self.validator.other_votes,
            Standing::Unpaid => &self.validator.unpaid_votes,
        };
        VoteCarrier {
            contact: self.validator.contact.clone(),
            link: link.clone(),
            strain: matches!(standing, Standing::Timely { .. }).then(|| self.strain.clone()),
            requests: self.traffic.to_validator.clone(),
        }
    }

    fn count(&self, answers: &Answers, began: Instant) {
        for refusal in answers.iter().filter_map(|it| it.as_ref().err()) {
            self.metrics.count_refusal(refusal.code, 1);
        }
        if let receipts @ 1.. = answers.iter().flatten().count() {
            self.metrics.gateway_receipts.inc_by(receipts as u64);
            (self.metrics.gateway_receipt_seconds).observe(began.elapsed().as_secs_f64());
        }
    }
}

impl Intake for Votes {
    fn genesis(&self) -> &Genesis {
        &self.following.genesis
    }

    fn outage(&self) -> Option<Problem> {
        self.validator.contact.is_lost().then(|| {
            // The validator may be well, and would then take this time for one in which it had every vote.
            self.strain.note(Sign::Full);
            unreachable()
        })
    }

    /// The queue is at the validator, which refuses what it could not clear in time.
    fn queues(&self) -> Queues {
        Queues::default()
    }

    fn submit(
        &self,
        submissions: Vec<Submission>,
        sole: bool,
        crowd: ValidatorSet,
        wait_ms: Option<u64>,
        keeps_first: bool,
        deposit: Deposit,
    ) -> BoxFuture<'_, Answers> {
        self.traffic.from_clients.inc();
        let (newest, now_ms) = (submissions.iter().map(|it| it.claim.epoch).max(), unix_ms());
        let is_before = |unix_ms| newest < Some(self.genesis().epoch_at(unix_ms));
        // Our clock may be ahead, and only the validator may refuse a vote that could still count.
        if is_before(now_ms.saturating_sub(Tuning::default().skew_ms))
            && let Err(busy) = self.wave.admit_late()
        {
            deposit.refund();
            self.count_refusal(busy.code, submissions.len());
            return ready(vec![Err(busy); submissions.len()]).boxed();
        }
        let place = (!is_before(now_ms)).then(|| self.wave.join());
        let terms = Terms {
            sole,
            crowd,
            wait_ms,
            keeps_first,
        };
        let (began, (reply, answers)) = (Instant::now(), oneshot::channel());
        let (count, mut arrivals) = (submissions.len(), self.arrivals.lock());
        if arrivals.is_empty() {
            tokio::spawn(self.this.upgrade().expect("we exist").serve_arrivals());
        }
        arrivals.push(Arrival {
            submissions,
            terms,
            deposit,
            reply,
        });
        Box::pin(async move {
            let answers = answers.await.unwrap_or_else(|_| unanswered(count));
            drop(place);
            self.count(&answers, began);
            answers
        })
    }

    fn signed_refusals(&self) -> Vec<SignedRefusal> {
        self.validator.contact.refusals.lock().clone()
    }

    fn count_refusal(&self, code: RefusalCode, submissions: usize) {
        self.metrics.count_refusal(code, submissions);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn waits_that_share_a_request_differ_little_and_make_few_kinds() {
        let longest = Tuning::default().request_ms;
        for wait_ms in 0..=longest {
            assert!(wait_ms - wait_class(wait_ms) <= 127.max(wait_ms / 5));
        }
        let classes: HashSet<_> = (0..10 * longest).map(wait_class).collect();
        assert_eq!(classes.len(), 24);
    }

    #[test]
    fn all_the_crowds_that_clients_can_name_make_four_kinds() {
        let kind = |members: u32| {
            let crowd = (0..13).filter(|it| members >> it & 1 == 1);
            let terms = Terms {
                sole: false,
                crowd: crowd.map(ValidatorId).collect(),
                wait_ms: None,
                keeps_first: false,
            };
            Kind::new(Standing::Late, Epoch(3), terms, Some(ValidatorId(0)))
        };
        let kinds: HashSet<_> = (0..1 << 13).map(kind).collect();
        assert_eq!(kinds.len(), 4);
    }
}
