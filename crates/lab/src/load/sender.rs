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

use super::planner::Request;
use super::pool::Pool;
use super::signer::Signer;
use crate::record::{Outcome, Sent};

pub(super) struct Sender {
    pub signer: Arc<Signer>,
    /// The connections of each region's clients.
    pub pools: Vec<Pool>,
    pub recorder: mpsc::Sender<Vec<Sent>>,
}

impl Sender {
    /// Starts the thread, which runs until the other end of `stopped` is dropped.
    pub(super) fn spawn(
        self,
        slices: mpsc::Receiver<Vec<Request>>,
        mut stopped: watch::Receiver<()>,
    ) -> Result<()> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.spawn(self.send_on_schedule(slices));
        let thread = thread::Builder::new().name("sender".to_owned());
        thread.spawn(move || runtime.block_on(stopped.changed()))?;
        Ok(())
    }

    async fn send_on_schedule(mut self, mut slices: mpsc::Receiver<Vec<Request>>) {
        // What each submitter, and nobody else, has learned of the validators.
        let mut learned = HashMap::<SubmitterId, Arc<Suspects>>::default();
        while let Some(slice) = slices.recv().await {
            let claims: Vec<_> = slice.iter().flat_map(|it| &it.claims).copied().collect();
            let mut signed = self.signer.sign(&claims).into_iter();
            for request in slice {
                let submissions = signed.by_ref().take(request.claims.len()).collect();
                let suspects = learned.entry(request.submitter).or_default().clone();
                self.send_when_due(request, submissions, suspects).await;
            }
        }
    }

    async fn send_when_due(
        &mut self,
        request: Request,
        submissions: Vec<Submission>,
        suspects: Arc<Suspects>,
    ) {
        let due = instant_of(request.at_ms);
        if due > Instant::now() {
            sleep_until(due).await;
        }
        let region = request.first.index() % self.pools.len();
        let (client, recorder) = (self.pools[region].client(), self.recorder.clone());
        tokio::spawn(async move {
            let sends = send(client, &request, &submissions, &suspects, due).await;
            recorder.send(sends).await.is_ok()
        });
    }
}

async fn send(
    client: Arc<Client>,
    request: &Request,
    submissions: &[Submission],
    suspects: &Suspects,
    due: Instant,
) -> Vec<Sent> {
    let micros = |at: Instant| (at - due).as_micros().try_into().unwrap_or(u32::MAX);
    let lateness_us = micros(Instant::now());
    let answers = client.submit(submissions, request.validators, suspects).await;
    let wait_us = micros(Instant::now());
    let sent = |((claim, forged), answer): (_, Result<Receipt, _>)| Sent {
        claim,
        forged,
        first: request.first,
        at_ms: request.at_ms,
        lateness_us,
        outcome: match answer {
            Ok(receipt) => Outcome::Receipt { wait_us, deadline: receipt.deadline() },
            Err(Failure::Refused(refusal)) => Outcome::Refused(refusal.code),
            Err(Failure::Unanswered) => Outcome::Unanswered,
        },
    };
    request.claims.iter().copied().zip(answers).map(sent).collect()
}

/// The monotonic clock's name for a Unix time, past or future.
fn instant_of(unix_ms: u64) -> Instant {
    let at = SystemTime::UNIX_EPOCH + Duration::from_millis(unix_ms);
    match at.duration_since(SystemTime::now()) {
        Ok(ahead) => Instant::now() + ahead,
        Err(behind) => Instant::now() - behind.duration(),
    }
}
