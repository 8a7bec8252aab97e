//! Fetching batches through the public API, for a process that is not connected to peers. No server
//! is trusted: whatever comes is checked against a quorum's signatures.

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
/// How many batches of one gap are fetched before the next gap has its turn.
const FILLED_IN_A_TURN: usize = 1024;
/// How long a server may take before the next is asked as well.
const HEDGE: Duration = Duration::from_secs(2);

/// The servers that may have whole batches.
pub struct Sources {
    /// It knows who may sign each epoch's batch.
    history: Arc<History>,
    /// The servers that the operator has named, which are asked first.
    named: Vec<Server>,
    /// The validators. Those that have kept us waiting are at the back.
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

    /// Names the validators of the committee in office.
    pub fn set_validators(&self, mut validators: Vec<Server>) {
        validators.shuffle(&mut rand::rng());
        *self.validators.lock() = validators;
    }

    /// As many of these epochs' batches as can be had without a break, from several servers at once.
    pub async fn run<T>(&self, epochs: Range<u64>, keep: impl Fn(FinalBatch) -> T) -> Vec<T> {
        let epochs = epochs.take(LONGEST_RUN).enumerate();
        let batches = stream::iter(epochs).map(|(turn, it)| self.batch(Epoch(it), turn % AT_ONCE));
        batches
            .buffered(AT_ONCE)
            .scan((), |(), batch| future::ready(batch.map(&keep)))
            .collect()
            .await
    }

    /// Fetches and stores some of each stretch that the archive wants, and says how many batches that was.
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

    /// An epoch's batch, from the first server that gives it whole. It is hollow only if none does and
    /// f + 1 validators, of which one is honest, have it that way.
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

    /// The header comes first, since only a signed header can say how large the rest may be.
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

/// Whether the anchor log has this header for its epoch, or none if the log cannot say.
pub async fn is_anchored(log: &Server, header: &BatchHeader) -> Option<bool> {
    let anchored = timeout(HEDGE, log.header(header.epoch))
        .await
        .ok()?
        .ok()??;
    Some(anchored.batch.header == *header)
}

/// The anchor log's part of a batch, which is all but the entries.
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
