//! Getting receipts: sends what [`Failover`] says to, and judges the answers.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use tidemark_types::api::{MAX_SUBMISSIONS, SubmitReply, SubmitRequest};
use tidemark_types::{Receipt, RefusalCode, Submission, ValidatorId, ValidatorSet};
use tokio::time::{Instant, sleep_until, timeout};

use crate::failover::Failover;
use crate::item::Item;
use crate::{Client, Error, Failure, Suspects, server};

/// How long requests that lost a race may run on. Servers take many cancellations for an attack.
const LINGER: Duration = Duration::from_secs(3);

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
        let (letdowns, congestion) = (*suspects.0.lock(), self.congestion.factor());
        let mut failover = Failover::new(genesis.committee(), first, letdowns, congestion, now);
        let mut request = Request::for_unsettled(&items, first.len() == 1);
        let mut attempts: FuturesUnordered<_> =
            first.iter().map(|validator| request.send(self, validator)).collect();

        while now < give_up_at && unsettled(&items).next().is_some() {
            while let Some(validator) = failover.next(now) {
                // Whoever is asked now is asked because the others are too slow, so must not wait.
                if !request.sole || unsettled(&items).count() < request.places.len() {
                    request = Request::for_unsettled(&items, true);
                }
                attempts.push(request.send(self, validator));
            }
            if attempts.is_empty() && failover.wake_at() >= give_up_at {
                break;
            }
            let cutoffs = items.iter().filter_map(|item| item.time_to_do_better(genesis));
            let wake_at = cutoffs.fold(failover.wake_at(), |at, left| at.min(now + left));
            tokio::select! {
                biased;
                Some(answer) = attempts.next() => {
                    let validator = answer.validator;
                    let taken = self.take_answer(answer, &mut items).await;
                    let mut letdowns = suspects.0.lock();
                    letdowns.answered(validator, taken.is_ok());
                    if taken.is_ok() {
                        letdowns.silent = letdowns.silent | failover.outrun_by(validator);
                    }
                    let Advice { retry_after, busy } = taken.unwrap_or_default();
                    let now = Instant::now();
                    failover.answered(validator, retry_after.min(self.options.patience), now);
                    if busy && let Some(until) = failover.found_busy(validator, now) {
                        letdowns.swamped_until = Some(until);
                    }
                }
                () = sleep_until(wake_at.min(give_up_at)) => {}
            }
            items.iter_mut().for_each(|item| item.settle_for_receipt(genesis));
            now = Instant::now();
        }

        if !attempts.is_empty() {
            tokio::spawn(timeout(LINGER, attempts.count()));
        }
        items.into_iter().map(Item::into_answer).collect()
    }

    /// Applies a validator's answer to the items that it is about. Gives an error if the
    /// validator is down or dishonest.
    async fn take_answer(&self, answer: Answer, items: &mut [Item<'_>]) -> Result<Advice, Error> {
        let Answer { validator, places, reply, took } = answer;
        let sent: Vec<_> = places.iter().map(|&place| *items[place].submission).collect();
        let answers = match reply {
            Err(Error::Problem(problem)) => vec![Err(problem); sent.len()],
            reply => server::parse::<SubmitReply>(&reply?)?.into_answers(&sent)?,
        };
        let any_receipt = answers.iter().any(Result::is_ok);
        let mut refusals = Vec::new();
        for (&place, answer) in places.iter().zip(answers) {
            match answer {
                Ok(receipt) => {
                    self.verify(&receipt).await?;
                    items[place].add_receipt(self.genesis(), validator, receipt);
                }
                Err(problem) => {
                    let refusal = problem.refusal().ok_or(problem)?;
                    refusals.push(refusal);
                    items[place].add_refusal(self.genesis(), validator, refusal);
                }
            }
        }
        if any_receipt {
            self.congestion.observe(took);
        }
        let retry_ms = refusals.iter().filter_map(|refusal| refusal.retry_after_ms).min();
        Ok(Advice {
            retry_after: Duration::from_millis(retry_ms.unwrap_or(0)),
            busy: refusals.iter().any(|refusal| refusal.code == RefusalCode::Busy),
        })
    }
}

/// What a validator's refusals say about asking again.
#[derive(Default)]
struct Advice {
    /// The soonest of their retry times.
    retry_after: Duration,
    busy: bool,
}

struct Answer {
    validator: ValidatorId,
    /// Which items it was asked about.
    places: Arc<[usize]>,
    reply: Result<Bytes, Error>,
    took: Duration,
}

/// A request for some of the items, encoded once however many validators it goes to.
struct Request {
    places: Arc<[usize]>,
    sole: bool,
    json: Bytes,
}

impl Request {
    fn for_unsettled(items: &[Item], sole: bool) -> Self {
        let places: Arc<[_]> = unsettled(items).collect();
        let submissions = places.iter().map(|&place| *items[place].submission).collect();
        let json = serde_json::to_vec(&SubmitRequest { submissions, sole });
        Self { places, sole, json: json.expect("a request is plain data").into() }
    }

    /// The future borrows nothing, so that it can be left to linger.
    fn send(
        &self,
        client: &Client,
        validator: ValidatorId,
    ) -> impl Future<Output = Answer> + use<> {
        let (places, json) = (self.places.clone(), self.json.clone());
        let (server, start) = (client.validator(validator).clone(), Instant::now());
        async move {
            let reply = server.submit(json).await;
            Answer { validator, places, reply, took: start.elapsed() }
        }
    }
}

fn unsettled(items: &[Item]) -> impl Iterator<Item = usize> {
    (0..items.len()).filter(|&place| !items[place].settled)
}
