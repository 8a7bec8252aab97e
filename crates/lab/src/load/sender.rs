//! Signs each request, hands it to the client library when it is due, and times the answer.
//!
//! A sender is a thread with its own connections, so that it never waits for another's. A request stays
//! on its thread, since moving its memory between cores costs as much as the work.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use foldhash::HashMap;
use parking_lot::Mutex;
use tidemark_client::{Answers, Client, Failure, First, Suspects};
use tidemark_types::{Receipt, Submission, SubmitterId};
use tokio::runtime::Builder;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until};

use super::distances::Distances;
use super::outcomes;
use super::pool::ClientPool;
use super::recorder::Finished;
use super::request::PlannedRequest;
use super::signer::Signer;
use crate::record::{HeldConnections, SendOutcome, Sent};
use crate::workload::Manners;

/// Each collector's client, which merges its submitters' requests, and what it has learned.
type Collectors = Arc<[(Arc<Client>, Arc<Suspects>)]>;

/// The clients of the lone submitters that have connections of their own.
struct OwnClients {
    /// A client of each region, from which they take only its URLs and its verified signatures.
    regions: Vec<Client>,
    made: Mutex<HashMap<SubmitterId, Arc<Client>>>,
}

impl OwnClients {
    /// The client of a request's submitter, which shares no connection and must learn everything for
    /// itself. It connects only when it first sends.
    fn of(&self, request: &PlannedRequest) -> Arc<Client> {
        let make = || {
            let client = self.regions[request.first.index() % self.regions.len()].independent();
            let client = client.expect("this directory has served before");
            Arc::new(client.merging(false))
        };
        let mut made = self.made.lock();
        made.entry(request.submitter).or_insert_with(make).clone()
    }
}

pub(super) struct Sender {
    pub signer: Arc<Signer>,
    /// The connections of each region's clients.
    pub pools: Vec<ClientPool>,
    pub collectors: Collectors,
    /// What the lone clients of each region know of their distances.
    pub distances: Arc<[Distances]>,
    pub manners: Manners,
    /// Whether submitters wait for their outcomes, and each lone one has its own connections.
    pub await_outcomes: bool,
    /// The last epoch's cutoff, when those connections are counted.
    pub end_ms: u64,
    pub recorder: mpsc::Sender<Finished>,
}

/// A request with all that can be made before it is due.
struct Prepared {
    request: PlannedRequest,
    submissions: Vec<Submission>,
    signer: Arc<Signer>,
    /// What its submitter or its collector, and nobody else, has learned of the validators.
    suspects: Arc<Suspects>,
    /// Its collector's client or its submitter's own, unless it goes through a pool.
    client: Option<Arc<Client>>,
}

/// Signs each slice as soon as it comes, which is seconds before it is due.
async fn prepare(
    signer: Arc<Signer>,
    singles: bool,
    (collectors, distances): (Collectors, Arc<[Distances]>),
    own_clients: Option<Arc<OwnClients>>,
    mut slices: mpsc::Receiver<Vec<PlannedRequest>>,
    prepared: mpsc::Sender<Vec<Prepared>>,
) {
    let mut suspects = HashMap::<SubmitterId, Arc<Suspects>>::default();
    while let Some(mut slice) = slices.recv().await {
        let mut signed = if singles {
            signer.sign(slice.iter().flat_map(|it| it.claims.chunks(1)))
        } else {
            // Only neighbours can share a signature.
            for PlannedRequest { claims, .. } in &mut slice {
                claims.sort_by_key(|(claim, forged)| (*forged, claim.epoch));
            }
            signer.sign(slice.iter().map(|it| &it.claims[..]))
        }
        .into_iter();
        let prepare = |request: PlannedRequest| Prepared {
            submissions: signed.by_ref().take(request.claims.len()).collect(),
            signer: signer.clone(),
            suspects: match request.collector {
                Some(collector) => collectors[collector.index()].1.clone(),
                None => {
                    let known = &distances[request.first.index() % distances.len()];
                    let own = suspects.entry(request.submitter);
                    own.or_insert_with(|| Arc::new(known.suspects())).clone()
                }
            },
            client: match request.collector {
                Some(collector) => Some(collectors[collector.index()].0.clone()),
                None => own_clients.as_ref().map(|it| it.of(&request)),
            },
            request,
        };
        let slice = slice.into_iter().map(prepare).collect();
        if prepared.send(slice).await.is_err() {
            return;
        }
        tokio::task::yield_now().await;
    }
}

impl Sender {
    /// Starts the thread, which runs until the other end of `stopped` is dropped.
    pub(super) fn start(
        self,
        slices: mpsc::Receiver<Vec<PlannedRequest>>,
        mut stopped: watch::Receiver<()>,
    ) -> Result<()> {
        let runtime = Builder::new_current_thread()
            .thread_name("sender")
            .enable_all()
            .build()?;
        runtime.spawn(self.run(slices));
        let thread = thread::Builder::new().name("sender".to_owned());
        thread.spawn(move || runtime.block_on(stopped.changed()))?;
        Ok(())
    }

    /// Sends each request when it is due, until the planner has no more, and then keeps its clients.
    async fn run(mut self, slices: mpsc::Receiver<Vec<PlannedRequest>>) {
        let (queue, mut prepared) = mpsc::channel(slices.max_capacity());
        let own_clients = Arc::new(OwnClients {
            regions: self.pools.iter().map(ClientPool::first).collect(),
            made: Mutex::default(),
        });
        tokio::spawn(prepare(
            self.signer.clone(),
            self.manners.singles,
            (self.collectors.clone(), self.distances.clone()),
            self.await_outcomes.then(|| own_clients.clone()),
            slices,
            queue,
        ));
        let (end, recorder) = (instant_of(self.end_ms), self.recorder.clone());
        let count_connections = async {
            sleep_until(end).await;
            let held = HeldConnections::of(
                own_clients
                    .made
                    .lock()
                    .values()
                    .map(|it| it.open_connections()),
            );
            recorder.send(Finished::Held(held)).await.ok()
        };
        let send_all = async {
            while let Some(slice) = prepared.recv().await {
                for request in slice {
                    self.send_when_due(request).await;
                }
            }
        };
        tokio::join!(send_all, count_connections);
        // Real clients stay connected. If each left with its last outcome, that would delay the others' outcomes.
        drop((self, recorder));
        std::future::pending().await
    }

    async fn send_when_due(&mut self, prepared: Prepared) {
        let request = &prepared.request;
        let due = instant_of(request.at_ms);
        if due > Instant::now() {
            sleep_until(due).await;
        }
        let region = request.first.index() % self.pools.len();
        let (pool, await_outcomes) = (&mut self.pools[region], self.await_outcomes);
        let is_collected = request.collector.is_some();
        let first = self.manners.first(request.validators, is_collected);
        let client = prepared.client.clone().unwrap_or_else(|| pool.client());
        let recorder = self.recorder.clone();
        tokio::spawn(async move {
            let (sends, asks) = send(&client, &prepared, first, due).await;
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
    prepared: &Prepared,
    first: First,
    due: Instant,
) -> (Vec<Sent>, u32) {
    let Prepared {
        request,
        submissions,
        signer,
        suspects,
        ..
    } = prepared;
    let micros = |at: Instant| (at - due).as_micros().try_into().unwrap_or(u32::MAX);
    let lateness_us = micros(Instant::now());
    let Answers {
        answers,
        preferred,
        asks,
    } = client
        .submit_to(&**signer, submissions, first, suspects)
        .await;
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
            Err(Failure::Unanswered | Failure::SecondHash(_)) => SendOutcome::Unanswered,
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
