//! Follows the anchor log and polls the validators during a load, as a reader would. It records
//! what each server says, whether or not that verifies.

use std::convert::Infallible;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::{join, join_all};
use parking_lot::Mutex;
use tidemark_client::{Client, Error, unix_ms};
use tidemark_types::api::{BatchReply, State};
use tidemark_types::{Epoch, Genesis, ValidatorId};
use tokio::sync::{mpsc, watch};
use tokio::time::{sleep, timeout};

use super::Plan;
use super::recorder::SendTotals;
use crate::record::{EpochReport, RecoveryReport, Sighting};

/// Short, since the lag of an epoch in which the anchor log restarts includes it.
const RECONNECT: Duration = Duration::from_millis(50);
const POLL: Duration = Duration::from_secs(1);

/// News of one anchored epoch.
#[derive(Clone, Debug)]
pub struct Progress {
    /// The batch, as the anchor log served it.
    pub batch: BatchReply,
    /// From its cutoff until the reader had it.
    pub lag_ms: i64,
    /// Genuine submissions that clients have finished with so far, retries included.
    pub sent: u64,
    /// Those that got a receipt.
    pub receipted: u64,
    /// The furthest behind its schedule that a request was sent, of those finished since the last news.
    pub lateness_ms: u32,
}

pub(super) struct LoadReader<'a> {
    plan: &'a Plan,
    client: &'a Client,
    /// The first epoch that it has yet to be given.
    next: watch::Sender<Epoch>,
    seen: Mutex<Seen>,
}

#[derive(Default)]
pub(super) struct Seen {
    pub anchored: Vec<Sighting>,
    pub reports: Vec<EpochReport>,
    pub recoveries: Vec<RecoveryReport>,
}

impl<'a> LoadReader<'a> {
    pub(super) fn new(plan: &'a Plan, client: &'a Client) -> Self {
        Self {
            plan,
            client,
            next: watch::Sender::new(plan.first_epoch),
            seen: Mutex::default(),
        }
    }

    pub(super) async fn run(
        &self,
        tally: &SendTotals,
        progress: &mpsc::Sender<Progress>,
    ) -> Infallible {
        let follow = async {
            loop {
                // The anchor log being down is no error here: it shows as lag.
                let Err(_) = self.follow(tally, progress).await;
                sleep(RECONNECT).await;
            }
        };
        let polled = self
            .plan
            .genesis
            .committee()
            .members()
            .filter(|_| self.keeps_notes());
        join(
            follow,
            join_all(polled.map(|validator| self.poll(validator))),
        )
        .await
        .0
    }

    /// Waits until every epoch before `end` is anchored, or one is so late that the audit can
    /// call it stalled.
    pub(super) async fn wait_until(&self, end: Epoch) {
        let (genesis, spec) = (&self.plan.genesis, &self.plan.trace.spec);
        let last_fault_ms = spec.faults.last().map_or(0, |fault| fault.at_ms);
        let calm_ms = genesis.start_ms(self.plan.first_epoch) + last_fault_ms;
        let mut next = self.next.subscribe();
        while *next.borrow_and_update() < end {
            let due_ms = calm_ms
                .max(genesis.cutoff_ms(*next.borrow()))
                .saturating_sub(unix_ms());
            let allowed = Duration::from_millis(due_ms + 3 * spec.epoch_ms) + self.plan.patience;
            if timeout(allowed, next.changed()).await.is_err() {
                return;
            }
        }
    }

    pub(super) fn into_seen(self) -> Seen {
        self.seen.into_inner()
    }

    /// Whether this reader records what it sees. Only that of shard 0 needs to.
    fn keeps_notes(&self) -> bool {
        self.plan.record.is_some() && self.plan.shard.index() == 0
    }

    async fn follow(
        &self,
        tally: &SendTotals,
        progress: &mpsc::Sender<Progress>,
    ) -> Result<Infallible, Error> {
        let from = *self.next.borrow();
        let mut stream = self.client.anchor().stream(from).await?;
        let mut genesis = Genesis::clone(&self.client.eras());
        loop {
            let batch = stream.next().await?;
            let at_ms = unix_ms();
            // The handover may have come after the stream was opened, and before its first epoch.
            if batch
                .batch
                .header
                .schedule
                .open
                .first()
                .is_some_and(|it| it.era() > genesis.newest().number())
            {
                self.client
                    .anchor()
                    .handovers(genesis.newest().number())
                    .await?;
                genesis = Genesis::clone(&self.client.eras());
            }
            let seen = Sighting::of(&genesis, &batch, at_ms);
            // A handover that does not verify leaves the batches after it unsigned, for the audit
            // to see.
            let _ = genesis.follow(&batch.batch);
            if self.keeps_notes() {
                self.seen.lock().anchored.push(seen);
            }
            let lag_ms = seen.lag_ms(&genesis);
            let (sent, receipted) = (tally.sent.load(Relaxed), tally.receipted.load(Relaxed));
            progress
                .try_send(Progress {
                    batch,
                    lag_ms,
                    sent,
                    receipted,
                    lateness_ms: tally.lateness_us.swap(0, Relaxed) / 1000,
                })
                .ok();
            self.next.send_replace(seen.epoch.next());
        }
    }

    async fn poll(&self, validator: ValidatorId) -> Infallible {
        let mut last_hash = None;
        loop {
            let (server, at_ms) = (self.client.validator(validator), unix_ms());
            if server
                .status()
                .await
                .is_ok_and(|status| status.state == State::Ready)
            {
                self.seen
                    .lock()
                    .recoveries
                    .push(RecoveryReport { validator, at_ms });
            }
            if let Ok(Some(latest)) = server.latest_header().await
                && last_hash.replace(latest.batch.header.hash()) != last_hash
            {
                let seen = Sighting::of(&self.client.eras(), &latest, unix_ms());
                self.seen
                    .lock()
                    .reports
                    .push(EpochReport::Final(validator, seen));
            }
            sleep(POLL).await;
        }
    }
}
