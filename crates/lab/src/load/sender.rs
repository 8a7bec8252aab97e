//! Signs each request, hands it to the client library when it is due, and times the answer.
//!
//! A sender is one thread with its own runtime and connections, so that it never waits for another.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use foldhash::HashMap;
use tidemark_client::{Answers, Client, Failure, First, Suspects};
use tidemark_types::{Receipt, Submission, SubmitterId};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use super::outcomes;
use super::planner::PlannedRequest;
use super::pool::ClientPool;
use super::recorder::Finished;
use super::signer::Signer;
use crate::record::{SendOutcome, Sent};
use crate::workload::Manners;

pub(super) struct Sender {
    pub signer: Arc<Signer>,
    /// The connections of each region's clients.
    pub pools: Vec<ClientPool>,
    pub manners: Manners,
    /// Whether submitters wait for their outcomes, and each lone one has its own connections.
    pub await_outcomes: bool,
    pub recorder: mpsc::Sender<Finished>,
}

/// What one submitter keeps between its requests.
#[derive(Default)]
struct SubmitterState {
    /// What it, and nobody else, has learned of the validators.
    suspects: Arc<Suspects>,
    own_client: Option<Arc<Client>>,
}

impl Sender {
    /// Signs each slice as soon as it comes, which is seconds early, and sends each request on time.
    pub(super) async fn run(mut self, mut slices: mpsc::Receiver<Vec<PlannedRequest>>) {
        let (signer, ahead) = (self.signer.clone(), super::trial("AHEAD") > 0);
        let (to_send, mut signed) = mpsc::channel(if ahead { slices.max_capacity() } else { 1 });
        tokio::spawn(async move {
            while let Some(slice) = slices.recv().await {
                let claims: Vec<_> = slice.iter().flat_map(|it| &it.claims).copied().collect();
                // Every claim is signed alone, since validators take nothing else. Once a request's
                // genuine claims can share a signature, `Manners::singles` is to choose here.
                to_send.send((slice, signer.sign(&claims))).await.ok()?;
                tokio::task::yield_now().await;
            }
            Some(())
        });
        let mut submitters = HashMap::<SubmitterId, SubmitterState>::default();
        while let Some((slice, signed)) = signed.recv().await {
            let mut signed = signed.into_iter();
            for request in slice {
                let submissions = signed.by_ref().take(request.claims.len()).collect();
                let submitter = submitters.entry(request.submitter).or_default();
                self.send_when_due(request, submissions, submitter).await;
            }
        }
    }

    async fn send_when_due(
        &mut self,
        request: PlannedRequest,
        submissions: Vec<Submission>,
        submitter: &mut SubmitterState,
    ) {
        let due = instant_of(request.at_ms);
        if due > Instant::now() {
            sleep_until(due).await;
        }
        let region = request.first.index() % self.pools.len();
        let (pool, await_outcomes) = (&mut self.pools[region], self.await_outcomes);
        let is_collected = request.collector.is_some();
        let first = self.manners.first(request.validators, is_collected);
        let client = match &mut submitter.own_client {
            own if await_outcomes && !is_collected => {
                own.get_or_insert_with(|| pool.private_client()).clone()
            }
            _ => pool.client(),
        };
        let (suspects, recorder) = (submitter.suspects.clone(), self.recorder.clone());
        tokio::spawn(async move {
            let (sends, asks) = send(&client, &request, &submissions, first, &suspects, due).await;
            let awaited = if await_outcomes {
                sends.clone()
            } else {
                Vec::new()
            };
            recorder.send(Finished::Sends { sends, asks }).await.ok()?;
            if await_outcomes {
                // Boxed, or every request of every load would have room for this wait.
                let wait = Box::pin(outcomes::wait(&client, &awaited)).await?;
                recorder.send(Finished::Wait(wait)).await.ok()?;
            }
            Some(())
        });
    }
}

/// Hands one request to the library, and returns how it ended and how often a validator was asked.
/// All of a collector's requests come here with the same client, so the library is free to merge them.
async fn send(
    client: &Client,
    request: &PlannedRequest,
    submissions: &[Submission],
    first: First,
    suspects: &Suspects,
    due: Instant,
) -> (Vec<Sent>, u32) {
    let micros = |at: Instant| (at - due).as_micros().try_into().unwrap_or(u32::MAX);
    let lateness_us = micros(Instant::now());
    let signer = client
        .genesis()
        .registry()
        .key(request.submitter)
        .map(|key| (request.submitter, *key));
    let Answers {
        answers,
        preferred,
        asks,
    } = client.submit_to(signer, submissions, first, suspects).await;
    let wait_us = micros(Instant::now());
    let sent = |((claim, forged), answer): (_, Result<Receipt, _>)| Sent {
        claim,
        forged,
        first: preferred
            .filter(|_| first == First::Any)
            .unwrap_or(request.first),
        at_ms: request.at_ms,
        lateness_us,
        outcome: match answer {
            Ok(receipt) => SendOutcome::Receipt {
                wait_us,
                deadline: receipt.deadline(),
            },
            Err(Failure::Refused(refusal)) => SendOutcome::Refused(refusal.code),
            Err(Failure::Unanswered) => SendOutcome::Unanswered,
        },
    };
    let claims = request.claims.iter().copied();
    (claims.zip(answers).map(sent).collect(), asks)
}

/// Converts a Unix time, past or future, to an instant of the monotonic clock.
fn instant_of(unix_ms: u64) -> Instant {
    let at = SystemTime::UNIX_EPOCH + Duration::from_millis(unix_ms);
    match at.duration_since(SystemTime::now()) {
        Ok(ahead) => Instant::now() + ahead,
        Err(behind) => Instant::now() - behind.duration(),
    }
}
