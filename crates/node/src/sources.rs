//! Fetches batches through the public HTTP API. This is for a process that has no peer connections
//! to use: an observer, a rescue, or a validator with no seat. No server is trusted, and every
//! batch is checked against a quorum's signatures.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, future, stream};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tidemark_client::Server;
use tidemark_protocol::OldBatch;
use tidemark_store::Error;
use tidemark_types::{BatchHeader, Epoch, FinalBatch, Genesis};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::history::History;
use crate::mender;

/// How many batches of a run are fetched at a time.
pub const AT_ONCE: usize = 8;
/// How many batches are written with one sync.
const LONGEST_RUN: usize = 16;
/// How many batches of one gap are fetched before moving on to the next gap.
const FILLED_IN_A_TURN: usize = 1024;
/// How long a server may take before the next is asked as well.
const HEDGE: Duration = Duration::from_secs(2);

/// The servers that may have whole batches.
pub struct Sources {
    /// Our archive, which knows the committee that must have signed each epoch's batch.
    history: Arc<History>,
    /// The servers that the operator has named, which are asked first.
    named: Vec<Server>,
    /// The validators, in the order in which they are asked. One that keeps us waiting is moved to
    /// the back.
    validators: Mutex<Vec<Server>>,
}

impl Sources {
    pub fn new(history: Arc<History>, named: Vec<Server>) -> Self {
        Self {
            history,
            named,
            validators: Mutex::default(),
        }
    }

    /// Sets the validators to ask, which should be those of the current committee.
    pub fn set_validators(&self, mut validators: Vec<Server>) {
        validators.shuffle(&mut rand::rng());
        *self.validators.lock() = validators;
    }

    /// Fetches the first of these epochs' batches, from several servers at once. It stops at
    /// [`LONGEST_RUN`] batches, or at the first that cannot be had.
    pub async fn run<T>(&self, epochs: Range<u64>, keep: impl Fn(FinalBatch) -> T) -> Vec<T> {
        let epochs = epochs.take(LONGEST_RUN).enumerate();
        let batches = stream::iter(epochs).map(|(turn, it)| self.batch(Epoch(it), turn % AT_ONCE));
        batches
            .buffered(AT_ONCE)
            .scan((), |(), batch| future::ready(batch.map(&keep)))
            .collect()
            .await
    }

    /// Fetches and stores some batches of each range that the archive lacks. Returns how many were
    /// stored.
    pub async fn fill_gaps(&self, log: &Server) -> Result<usize, Error> {
        let mut restored = 0;
        for stretch in self.history.wanted() {
            for first in stretch.clone().take(FILLED_IN_A_TURN).step_by(LONGEST_RUN) {
                let run = self
                    .run(first..stretch.end, |batch| OldBatch::from(&batch))
                    .await;
                let count = mender::restore(&self.history, log, run).await?;
                restored += count;
                if count < LONGEST_RUN {
                    break;
                }
            }
        }
        Ok(restored)
    }

    /// Fetches an epoch's batch from the first server that has it with its entries. A batch without
    /// entries is returned only if no server has them, and f + 1 validators, of which one is
    /// honest, have it that way.
    ///
    /// Calls with different `turn`s begin with different servers.
    pub async fn batch(&self, epoch: Epoch, turn: usize) -> Option<FinalBatch> {
        let in_turn = |mut servers: Vec<Server>| {
            let first = turn.checked_rem(servers.len()).unwrap_or(0);
            servers.rotate_left(first);
            servers.into_iter()
        };
        let named = in_turn(self.named.clone()).map(|server| (server, false));
        let validators = in_turn(self.validators.lock().clone()).map(|server| (server, true));
        let (mut servers, mut asking) = (named.chain(validators), FuturesUnordered::new());
        let (mut hollow, mut last_asked) = (Vec::new(), None);
        loop {
            if let Some((server, is_validator)) = servers.next() {
                last_asked = Some(server.clone());
                asking.push(async move { (self.download(&server, epoch).await, is_validator) });
            }
            match timeout(HEDGE, asking.next()).await {
                Ok(Some((Ok(batch), _))) if !batch.is_hollow() => return Some(batch),
                Ok(Some((Ok(batch), true))) => hollow.push(batch),
                Ok(Some(_)) => {}
                Ok(None) => break,
                Err(_) => last_asked
                    .take()
                    .iter()
                    .for_each(|slow| self.ask_last(slow)),
            }
        }
        let faults = self.validators.lock().len().saturating_sub(1) / 3;
        hollow.into_iter().nth(faults)
    }

    /// Draws a new order in which to ask the validators.
    pub fn shuffle(&self) {
        self.validators.lock().shuffle(&mut rand::rng());
    }

    fn ask_last(&self, slow: &Server) {
        self.validators
            .lock()
            .sort_by_key(|server| server.url() == slow.url());
    }

    /// Downloads and verifies one batch. The header is fetched first, because only a signed header
    /// can tell us how large a download to allow.
    async fn download(&self, server: &Server, epoch: Epoch) -> Result<FinalBatch> {
        let signed = server
            .header(epoch)
            .await?
            .context("it is not final there")?
            .batch;
        let genesis = self.history.genesis();
        signed.verify(&genesis)?;
        let bytes = server.bytes_of(&signed).await?;
        let batch = spawn_blocking(move || FinalBatch::from_untrusted(&genesis, &bytes)).await??;
        ensure!(batch.epoch() == epoch, "it gave another epoch's batch");
        Ok(batch)
    }
}

/// Whether this is the header that the anchor log has for its epoch. Returns `None` if the log does
/// not answer, or lacks that epoch.
pub async fn is_anchored(log: &Server, header: &BatchHeader) -> Option<bool> {
    let anchored = timeout(HEDGE, log.header(header.epoch))
        .await
        .ok()?
        .ok()??;
    Some(anchored.batch.header == *header)
}

/// Fetches and verifies a batch from the anchor log. The log keeps headers and results, so the
/// batch has no entries.
pub async fn anchored(log: &Server, genesis: &Genesis, epoch: Epoch) -> Result<FinalBatch> {
    let read = async {
        let reply = log.batch(epoch).await?;
        reply.verify(genesis)?;
        ensure!(reply.epoch == epoch, "it gave epoch {}", reply.epoch);
        Ok(FinalBatch::hollow(
            reply.batch,
            reply.results.context("results are missing")?,
        ))
    };
    read.await
        .with_context(|| format!("cannot read epoch {epoch} from the anchor log"))
}
