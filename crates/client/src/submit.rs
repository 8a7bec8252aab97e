//! Getting receipts: sends what [`Failover`] says to, and judges the answers.

use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use tidemark_types::api::{MAX_SUBMISSIONS, SubmitReply, SubmitRequest};
use tidemark_types::{
    Domain, Genesis, Receipt, Refusal, RefusalCode, Submission, ValidatorId, ValidatorSet,
};
use tokio::time::{Instant, sleep_until, timeout};

use crate::failover::Failover;
use crate::{Client, Error, Failure, server, unix_ms};

/// How long requests that lost a race may run on. Servers take many cancellations for an attack.
const LINGER: Duration = Duration::from_secs(3);

/// What one submitter has learned: the validators that last failed it, or kept it waiting.
#[derive(Debug, Default)]
pub struct Suspects(Mutex<ValidatorSet>);

impl Client {
    /// Gets a verified receipt for each submission, or the reason why not.
    ///
    /// The validators in `first` are all asked at once, and others if need be. One is enough, and
    /// costs the mesh least. Most callers want [`Submitter::submit`](crate::Submitter::submit).
    pub async fn submit(
        &self,
        submissions: &[Submission],
        first: ValidatorSet,
        suspects: &Suspects,
    ) -> Vec<Result<Receipt, Failure>> {
        let first = first & self.genesis().committee().everyone();
        let requests = submissions.chunks(MAX_SUBMISSIONS);
        let answers = join_all(requests.map(|some| self.submit_request(some, first, suspects)));
        answers.await.into_iter().flatten().collect()
    }

    async fn submit_request(
        &self,
        submissions: &[Submission],
        first: ValidatorSet,
        suspects: &Suspects,
    ) -> Vec<Result<Receipt, Failure>> {
        let genesis = &**self.genesis();
        let mut now = Instant::now();
        let give_up_at = now + self.options.patience;
        let mut items: Vec<_> = submissions.iter().map(Item::new).collect();
        let mut failover = Failover::new(genesis.committee(), first, *suspects.0.lock(), now);
        let sole = first.len() == 1;
        let mut attempts: FuturesUnordered<_> =
            first.iter().map(|validator| attempt(self, validator, &items, sole)).collect();

        while now < give_up_at && items.iter().any(|item| !item.settled) {
            while let Some(validator) = failover.next(now) {
                attempts.push(attempt(self, validator, &items, true));
            }
            if attempts.is_empty() && failover.wake_at() >= give_up_at {
                break;
            }
            let cutoffs = items.iter().filter_map(|item| item.time_to_do_better(genesis));
            let wake_at = cutoffs.fold(failover.wake_at(), |at, left| at.min(now + left));
            tokio::select! {
                biased;
                Some(Answer { validator, places, reply }) = attempts.next() => {
                    let taken = self.take_reply(validator, &places, reply, &mut items).await;
                    suspects.note(validator, taken.is_err());
                    let retry_after = taken.unwrap_or_default().min(self.options.patience);
                    failover.answered(validator, retry_after, Instant::now());
                }
                () = sleep_until(wake_at.min(give_up_at)) => {}
            }
            items.iter_mut().for_each(|item| item.settle_for_receipt(genesis));
            now = Instant::now();
        }

        failover.overdue().iter().for_each(|validator| suspects.note(validator, true));
        if !attempts.is_empty() {
            tokio::spawn(timeout(LINGER, attempts.count()));
        }
        items.into_iter().map(Item::into_answer).collect()
    }

    /// Applies a validator's reply to the items at `places`. Returns the soonest of its retry
    /// times, or an error if the validator is down or dishonest.
    async fn take_reply(
        &self,
        validator: ValidatorId,
        places: &[usize],
        reply: Result<Bytes, Error>,
        items: &mut [Item<'_>],
    ) -> Result<Duration, Error> {
        let sent: Vec<_> = places.iter().map(|&place| *items[place].submission).collect();
        let answers = match reply {
            Err(Error::Problem(problem)) => vec![Err(problem); sent.len()],
            reply => server::parse::<SubmitReply>(&reply?)?.into_answers(&sent)?,
        };
        let mut retry_ms = Vec::new();
        for (&place, answer) in places.iter().zip(answers) {
            match answer {
                Ok(receipt) => {
                    self.verify(&receipt).await?;
                    items[place].add_receipt(self.genesis(), validator, receipt);
                }
                Err(problem) => {
                    let refusal = problem.refusal().ok_or(problem)?;
                    retry_ms.extend(refusal.retry_after_ms);
                    items[place].add_refusal(self.genesis(), validator, refusal);
                }
            }
        }
        Ok(Duration::from_millis(retry_ms.into_iter().min().unwrap_or(0)))
    }
}

impl Suspects {
    fn note(&self, validator: ValidatorId, suspect: bool) {
        let (mut suspects, one) = (self.0.lock(), ValidatorSet::of(validator));
        *suspects = if suspect { *suspects | one } else { *suspects - one };
    }
}

struct Answer {
    validator: ValidatorId,
    /// Which items it was asked about.
    places: Vec<usize>,
    reply: Result<Bytes, Error>,
}

/// Sends the unsettled items to one validator. It borrows nothing, so that it can be left to linger.
fn attempt(
    client: &Client,
    validator: ValidatorId,
    items: &[Item],
    sole: bool,
) -> impl Future<Output = Answer> + use<> {
    let unsettled = items.iter().enumerate().filter(|(_, item)| !item.settled);
    let (places, submissions) = unsettled.map(|(place, item)| (place, *item.submission)).unzip();
    let json = serde_json::to_vec(&SubmitRequest { submissions, sole }).expect("it is plain data");
    let server = client.validator(validator).clone();
    async move { Answer { validator, places, reply: server.submit(json.into()).await } }
}

/// One submission, and what has been said of it so far.
struct Item<'a> {
    submission: &'a Submission,
    /// The receipt with the earliest deadline.
    receipt: Option<Receipt>,
    refusals: Vec<Refusal>,
    /// Those that say nothing better is to be had. Any f of them may be lying.
    naysayers: ValidatorSet,
    settled: bool,
}

impl<'a> Item<'a> {
    fn new(submission: &'a Submission) -> Self {
        let naysayers = ValidatorSet::EMPTY;
        Self { submission, receipt: None, refusals: Vec::new(), naysayers, settled: false }
    }

    fn add_receipt(&mut self, genesis: &Genesis, from: ValidatorId, receipt: Receipt) {
        if self.receipt.as_ref().is_none_or(|held| receipt.deadline() < held.deadline()) {
            self.receipt = Some(receipt);
        }
        self.add_naysayer(genesis, from);
    }

    fn add_refusal(&mut self, genesis: &Genesis, from: ValidatorId, refusal: Refusal) {
        if self.deserves(genesis, refusal.code) {
            self.refusals = vec![refusal];
            self.settled = true;
        } else if !self.settled {
            self.refusals.push(refusal);
            if refusal.retry_after_ms.is_none() {
                self.add_naysayer(genesis, from);
            }
        }
    }

    fn add_naysayer(&mut self, genesis: &Genesis, validator: ValidatorId) {
        self.naysayers.insert(validator);
        self.settled |= self.naysayers.len() > genesis.committee().faults();
    }

    /// Whether the genesis alone shows a refusal to be right, so that nobody else need be asked.
    fn deserves(&self, genesis: &Genesis, code: RefusalCode) -> bool {
        let Submission { claim, signature } = self.submission;
        let key = genesis.submitter_key(claim.submitter);
        match code {
            RefusalCode::UnknownSubmitter => key.is_none(),
            RefusalCode::UnknownProject => !genesis.has_project(claim.project),
            RefusalCode::BadSignature => {
                key.is_some_and(|key| !key.verify(genesis, Domain::Submission, claim, signature))
            }
            _ => false,
        }
    }

    /// If the receipt in hand is a late one, how long there still is to get one that is not.
    fn time_to_do_better(&self, genesis: &Genesis) -> Option<Duration> {
        let epoch = self.submission.claim.epoch;
        self.receipt.as_ref().filter(|receipt| !self.settled && receipt.deadline() > epoch)?;
        let left_ms = genesis.cutoff_ms(epoch).saturating_sub(unix_ms());
        (left_ms > 0).then(|| Duration::from_millis(left_ms))
    }

    fn settle_for_receipt(&mut self, genesis: &Genesis) {
        self.settled |= self.receipt.is_some() && self.time_to_do_better(genesis).is_none();
    }

    fn into_answer(self) -> Result<Receipt, Failure> {
        let votes =
            |refusal: &&Refusal| self.refusals.iter().filter(|r| r.code == refusal.code).count();
        let commonest = self.refusals.iter().max_by_key(votes);
        self.receipt
            .ok_or(commonest.map_or(Failure::Unanswered, |&reason| Failure::Refused(reason)))
    }
}
