//! Signs each request, hands it to the client library when it is due, and times the answer.
//!
//! A sender is one thread with its own runtime and connections, so that it never waits for another.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use foldhash::HashMap;
use tidemark_client::{Client, Failure, Suspects};
use tidemark_types::{Receipt, Submission, SubmitterId};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until};

use super::outcomes;
use super::planner::PlannedRequest;
use super::pool::ClientPool;
use super::recorder::Finished;
use super::signer::Signer;
use crate::record::{SendOutcome, Sent};

pub(super) struct Sender {
    pub signer: Arc<Signer>,
    /// The connections of each region's clients.
    pub pools: Vec<ClientPool>,
    /// Whether each submitter has its own connections instead, and waits for its outcomes.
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
    /// Starts the thread, which runs until the other end of `stopped` is dropped.
    pub(super) fn spawn(
        self,
        slices: mpsc::Receiver<Vec<PlannedRequest>>,
        mut stopped: watch::Receiver<()>,
    ) -> Result<()> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        runtime.spawn(self.send_on_schedule(slices));
        let thread = thread::Builder::new().name("sender".to_owned());
        thread.spawn(move || runtime.block_on(stopped.changed()))?;
        Ok(())
    }

    async fn send_on_schedule(mut self, mut slices: mpsc::Receiver<Vec<PlannedRequest>>) {
        let mut submitters = HashMap::<SubmitterId, SubmitterState>::default();
        while let Some(slice) = slices.recv().await {
            let claims: Vec<_> = slice.iter().flat_map(|it| &it.claims).copied().collect();
            let mut signed = self.signer.sign(&claims).into_iter();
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
        let client = match &mut submitter.own_client {
            own if await_outcomes => own.get_or_insert_with(|| pool.private_client()).clone(),
            _ => pool.client(),
        };
        let (suspects, recorder) = (submitter.suspects.clone(), self.recorder.clone());
        tokio::spawn(async move {
            let sends = send(&client, &request, &submissions, &suspects, due).await;
            let awaited = if await_outcomes {
                sends.clone()
            } else {
                Vec::new()
            };
            recorder.send(Finished::Sends(sends)).await.ok()?;
            if await_outcomes {
                // Boxed, or every request of every load would have room for this wait.
                let wait = Box::pin(outcomes::wait(&client, &awaited)).await?;
                recorder.send(Finished::Wait(wait)).await.ok()?;
            }
            Some(())
        });
    }
}

async fn send(
    client: &Client,
    request: &PlannedRequest,
    submissions: &[Submission],
    suspects: &Suspects,
    due: Instant,
) -> Vec<Sent> {
    let micros = |at: Instant| (at - due).as_micros().try_into().unwrap_or(u32::MAX);
    let lateness_us = micros(Instant::now());
    let signer = client
        .genesis()
        .registry()
        .key(request.submitter)
        .map(|key| (request.submitter, *key));
    let answers = client
        .submit_as(signer, submissions, request.validators, suspects)
        .await;
    let wait_us = micros(Instant::now());
    let sent = |((claim, forged), answer): (_, Result<Receipt, _>)| Sent {
        claim,
        forged,
        first: request.first,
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
    request
        .claims
        .iter()
        .copied()
        .zip(answers)
        .map(sent)
        .collect()
}

/// Converts a Unix time, past or future, to an instant of the monotonic clock.
fn instant_of(unix_ms: u64) -> Instant {
    let at = SystemTime::UNIX_EPOCH + Duration::from_millis(unix_ms);
    match at.duration_since(SystemTime::now()) {
        Ok(ahead) => Instant::now() + ahead,
        Err(behind) => Instant::now() - behind.duration(),
    }
}
