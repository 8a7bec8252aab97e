//! Where readers get whole batches.
//!
//! The last few batches are in memory anyway. An older one has to be expanded from the archive, and
//! is an epoch's whole traffic. So no request ever holds a batch while it waits: it waits first, and
//! is then lent what it needs for as long as it takes to write its reply.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_http::{Account, BatchReader, Line, Result};
use tidemark_types::api::MAX_CLAIMS;
use tidemark_types::{Epoch, FinalBatch};
use tokio::task::yield_now;

use crate::Handle;

/// How many old batches stay expanded, for a reader that goes through one in several requests.
const KEPT: usize = 2;

/// Gives a final batch, unless it cannot be read.
pub(super) type ArchivedBatches<'a> = &'a dyn Fn(Epoch) -> Option<Arc<FinalBatch>>;

pub(super) struct BatchLender {
    validator: Handle,
    reader: Arc<BatchReader>,
    expanded: Arc<Mutex<VecDeque<Arc<FinalBatch>>>>,
    /// For proofs that are made on the threads that also give receipts. It counts claims.
    provers: Line,
}

impl BatchLender {
    pub fn new(validator: Handle, reader: Arc<BatchReader>) -> Self {
        Self {
            validator,
            reader,
            expanded: Arc::default(),
            provers: Line::new(MAX_CLAIMS as u32),
        }
    }

    /// Lends the batches from `first` on, to prove something about this many claims.
    ///
    /// A proof from memory takes less time than handing it to another thread would. But thousands
    /// are wanted the moment that a batch is final, so only a few are made each time that all the
    /// other tasks have run.
    pub async fn prove<T: Send + 'static>(
        &self,
        account: &Account,
        first: Epoch,
        claims: usize,
        prove: impl FnOnce(ArchivedBatches) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        {
            let _turn = self.provers.wait(account, claims as u32).await?;
            yield_now().await;
            let recent = self.validator.history.latest();
            if recent.first().is_none_or(|oldest| oldest.epoch() <= first) {
                return prove(&|epoch| recent.iter().find(|it| it.epoch() == epoch).cloned());
            }
        }
        self.read(account, prove).await
    }

    /// Lends any batch to work that runs on one of the readers' threads.
    pub async fn read<T: Send + 'static>(
        &self,
        account: &Account,
        read: impl FnOnce(ArchivedBatches) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (validator, expanded) = (self.validator.clone(), self.expanded.clone());
        let batch = move |epoch| {
            let kept = || {
                expanded
                    .lock()
                    .iter()
                    .find(|batch| batch.epoch() == epoch)
                    .cloned()
            };
            validator.recent(epoch).or_else(kept).or_else(|| {
                let batch = validator.batch(epoch)?;
                let mut expanded = expanded.lock();
                expanded.push_front(batch.clone());
                expanded.truncate(KEPT);
                Some(batch)
            })
        };
        self.reader.pool.run(account, move || read(&batch)).await
    }
}
