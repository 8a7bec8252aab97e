//! Takes clients' submissions, and gets their answers from the validator in shared requests.
//!
//! A validator slows a connection that wastes its work. So only [new](Verdict::New) submissions go on the
//! connection that everyone needs. Forgeries stop here, and whatever is in doubt goes on another connection.
//! The routes' own limit on waste applies to each client here, as it does at a validator.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, join_all, ready};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use quick_cache::sync::Cache;
use tidemark_admission::is_blameless;
use tidemark_api::{Deposit, Intake};
use tidemark_client::{Carrier, Gatherer, SubmissionCarrier, unix_ms};
use tidemark_http::RETRY_MS;
use tidemark_protocol::Queues;
use tidemark_types::api::DEFAULT_WAIT_MS;
use tidemark_types::{
    Epoch, Genesis, Hash, Receipt, Refusal, RefusalCode, Submission, ValidatorSet, bundles,
};

use crate::following::Following;
use crate::metrics::{Metrics, Traffic};
use crate::screening::{self, Seen, Verdict};
use crate::upstream::Validator;

/// How many doubtful bundles' receipts are kept for their replays. They take 10 kB each at most.
const KEPT_BUNDLES: usize = 4096;

type Answers = Vec<Result<Receipt, Refusal>>;

pub struct Votes {
    validator: Arc<Validator>,
    following: Following,
    seen: Mutex<Seen>,
    queues: Gatherer<Kind, Counted>,
    /// The receipts for doubtful bundles, by the era and the bundle's hash. A rescue begins an era.
    kept: Cache<(u64, Hash), Arc<Answers>>,
    metrics: Arc<Metrics>,
    traffic: Traffic,
    new: Counter,
    doubtful: Counter,
    forged: Counter,
    replayed: Counter,
}

/// What a client's request says of how it is to be served.
#[derive(Clone, Copy)]
struct Terms {
    sole: bool,
    crowd: ValidatorSet,
    wait_ms: u64,
}

/// What the parts of one request to the validator have in common. It replies only when it has answered
/// the whole request, so whatever it may be slow to answer is kept apart.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Kind {
    is_new: bool,
    is_past_first_few: bool,
    epoch: Epoch,
    sole: bool,
    crowd: ValidatorSet,
    /// The base-2 logarithm of how long they may queue, so that none queues twice as long as it said.
    wait_class: Option<u32>,
}

impl Votes {
    pub fn new(validator: Arc<Validator>, following: Following, metrics: Arc<Metrics>) -> Self {
        Self {
            validator,
            following,
            seen: Mutex::default(),
            queues: Gatherer::default(),
            kept: Cache::new(KEPT_BUNDLES),
            traffic: metrics.traffic("submissions"),
            new: metrics.submissions("new"),
            doubtful: metrics.submissions("doubtful"),
            forged: metrics.submissions("forged"),
            replayed: metrics.submissions("replayed"),
            metrics,
        }
    }

    /// Cuts a request into its bundles, each with its verdict.
    fn screen(&self, submissions: &[Submission]) -> Vec<(Verdict, Vec<Submission>)> {
        let (view, bundles) = (self.following.view(), Vec::from_iter(bundles(submissions)));
        let checked = screening::check(&view.membership, &bundles);
        let known = (&*view.membership, view.tip.map(|it| it.last_open));
        let mut seen = self.seen.lock();
        let now = self.following.genesis.epoch_at(unix_ms());
        let judge =
            |(bundle, is_genuine)| (seen.judge(known, now, &bundle, is_genuine), bundle.to_vec());
        bundles.into_iter().zip(checked).map(judge).collect()
    }

    fn answer(
        &self,
        (verdict, bundle): (Verdict, Vec<Submission>),
        terms: Terms,
    ) -> BoxFuture<'_, Answers> {
        match verdict {
            Verdict::New { .. } => {
                self.new.inc_by(bundle.len() as u64);
                let answers = self.pass_on(verdict, bundle.clone(), terms);
                let forget = move |answers: &Answers| {
                    if answers.iter().all(is_blameless) {
                        self.seen.lock().forget(&bundle);
                    }
                };
                answers.inspect(forget).boxed()
            }
            Verdict::Doubtful => self.pass_on_once(bundle, terms).boxed(),
            Verdict::Forged => {
                self.forged.inc_by(bundle.len() as u64);
                ready(vec![Err(RefusalCode::BadSignature.into()); bundle.len()]).boxed()
            }
        }
    }

    /// Asks the validator about a doubtful bundle, unless that has brought receipts before.
    async fn pass_on_once(&self, bundle: Vec<Submission>, terms: Terms) -> Answers {
        let key = (self.validator.named_era(), Hash::tagged("bundle", &bundle));
        let place = match self.kept.get_value_or_guard_async(&key).await {
            Ok(receipts) => {
                self.replayed.inc_by(bundle.len() as u64);
                return receipts.to_vec();
            }
            Err(place) => place,
        };
        self.doubtful.inc_by(bundle.len() as u64);
        let answers = self.pass_on(Verdict::Doubtful, bundle, terms).await;
        if answers.iter().all(Result::is_ok) {
            // It fails only if the place has been evicted meanwhile.
            _ = place.insert(answers.clone().into());
        }
        answers
    }

    fn pass_on(
        &self,
        verdict: Verdict,
        bundle: Vec<Submission>,
        Terms {
            sole,
            crowd,
            wait_ms,
        }: Terms,
    ) -> impl Future<Output = Answers> + use<> {
        let (server, is_new, is_past_first_few) = match verdict {
            Verdict::New { is_past_first_few } => {
                (&self.validator.new_votes, true, is_past_first_few)
            }
            _ => (&self.validator.doubtful_votes, false, false),
        };
        let kind = Kind {
            is_new,
            is_past_first_few,
            epoch: bundle[0].claim.epoch,
            sole,
            crowd,
            wait_class: wait_ms.checked_ilog2(),
        };
        let (count, part) = (bundle.len(), (bundle, Duration::from_millis(wait_ms)));
        let answers = self.queues.send(kind, part, || Counted {
            carrier: SubmissionCarrier::new(server.clone(), sole, crowd),
            requests: self.traffic.to_validator.clone(),
        });
        let unreachable = Err(RefusalCode::Recovering.retry_after(RETRY_MS));
        answers.map(move |it| it.unwrap_or_else(|| vec![unreachable; count]))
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
        mut deposit: Deposit,
    ) -> BoxFuture<'_, Answers> {
        let (began, screened) = (Instant::now(), self.screen(&submissions));
        self.traffic.from_clients.inc();
        let new = (screened.iter()).filter(|it| matches!(it.0, Verdict::New { .. }));
        if let new @ 1.. = new.map(|it| it.1.len()).sum() {
            deposit.repay(new);
        }
        let terms = Terms {
            sole,
            crowd,
            wait_ms: wait_ms.unwrap_or(DEFAULT_WAIT_MS),
        };
        let answers = join_all(screened.into_iter().map(|it| self.answer(it, terms)));
        Box::pin(async move {
            let answers: Answers = answers.await.into_iter().flatten().collect();
            deposit.settle(&answers);
            self.count(&answers, began);
            answers
        })
    }

    fn count_refusal(&self, code: RefusalCode, submissions: usize) {
        self.metrics.count_refusal(code, submissions);
    }
}

/// Counts the requests that a [`SubmissionCarrier`] sends.
struct Counted {
    carrier: SubmissionCarrier,
    requests: Counter,
}

impl Carrier for Counted {
    type Part = <SubmissionCarrier as Carrier>::Part;
    type Answer = Answers;

    const ROOM: usize = SubmissionCarrier::ROOM;

    fn size(part: &Self::Part) -> usize {
        SubmissionCarrier::size(part)
    }

    fn may_follow(last: &Self::Part, next: &Self::Part) -> bool {
        SubmissionCarrier::may_follow(last, next)
    }

    fn send(&self, parts: Vec<Self::Part>) -> BoxFuture<'static, Option<Vec<Answers>>> {
        self.requests.inc();
        self.carrier.send(parts)
    }

    /// The validator would count a cancelled request as waste, against all who share the connection.
    fn cancels(&self) -> bool {
        false
    }
}
