//! Hands each request to the client library when it is due, and times the answer.
//!
//! A sender is one thread with its own runtime and connections, so that no request wakes another.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use tidemark_client::{Client, Failure};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until};

use super::signer::Signed;
use crate::record::{Outcome, Sent};

/// Starts a sender, which runs until the other end of `stopped` is dropped.
pub(super) fn spawn(
    clients: Vec<Client>,
    signed: mpsc::Receiver<Vec<Signed>>,
    recorder: mpsc::Sender<Vec<Sent>>,
    mut stopped: watch::Receiver<()>,
) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.spawn(send_on_schedule(clients, signed, recorder));
    let thread = thread::Builder::new().name("sender".to_owned());
    thread.spawn(move || runtime.block_on(stopped.changed()))?;
    Ok(())
}

async fn send_on_schedule(
    clients: Vec<Client>,
    mut signed: mpsc::Receiver<Vec<Signed>>,
    recorder: mpsc::Sender<Vec<Sent>>,
) {
    let clients: Vec<_> = clients.into_iter().map(Arc::new).collect();
    while let Some(slice) = signed.recv().await {
        for signed in slice {
            let due = instant_of(signed.request.at_ms);
            if due > Instant::now() {
                sleep_until(due).await;
            }
            let client = clients[signed.request.first.index() % clients.len()].clone();
            let recorder = recorder.clone();
            tokio::spawn(
                async move { recorder.send(send(&client, signed, due).await).await.is_ok() },
            );
        }
    }
}

async fn send(client: &Client, signed: Signed, due: Instant) -> Vec<Sent> {
    let Signed { request, submissions, suspects } = signed;
    let micros = |at: Instant| (at - due).as_micros().try_into().unwrap_or(u32::MAX);
    let lateness_us = micros(Instant::now());
    let answers = client.submit(&submissions, request.validators, &suspects).await;
    let wait_us = micros(Instant::now());
    let sent = |((claim, forged), answer): (_, Result<tidemark_types::Receipt, _>)| Sent {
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
