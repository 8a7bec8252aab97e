//! Lends decoded batches to the requests that read them, while bounding the memory that they use.
//!
//! The last few batches are in memory anyway. An older one must be decoded from the archive, and
//! holds a whole epoch's submissions. So a request never holds a batch while it waits. It waits for
//! its turn first, and then borrows the batches only for as long as it takes to build its reply.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_http::{Account, BatchReader, Line, Result};
use tidemark_types::api::MAX_CLAIMS;
use tidemark_types::{Claim, Epoch, FinalBatch};
use tokio::task::yield_now;

use super::backend::Backend;

/// How many old batches are kept decoded, for a reader that goes through one in several requests.
const KEPT: usize = 2;

/// A function that returns an epoch's final batch, or `None` if that cannot be read or may have
/// been replaced.
pub(super) type ArchivedBatches<'a> = &'a dyn Fn(Epoch) -> Option<Arc<FinalBatch>>;

pub(super) struct BatchLender {
    validator: Arc<dyn Backend>,
    reader: Arc<BatchReader>,
    expanded: Arc<Mutex<VecDeque<Arc<FinalBatch>>>>,
    /// The queue for proofs that are made on the threads that also serve receipts. Each request's
    /// weight is its number of claims.
    provers: Line,
}

impl BatchLender {
    pub fn new(validator: Arc<dyn Backend>, reader: Arc<BatchReader>) -> Self {
        Self {
            validator,
            reader,
            expanded: Arc::default(),
            provers: Line::new(MAX_CLAIMS as u32),
        }
    }

    /// Gives a server that has just started or woken time to learn that its batches which could list
    /// this claim still stand. Any that stay in doubt are not lent.
    pub async fn wait_for_standing(&self, claim: &Claim) {
        let window = claim.window(self.validator.genesis());
        let last = self.validator.history().next().minus(1).min(*window.end());
        if window.contains(&last) {
            _ = self.reader.wait_until_it_stands(last).await;
        }
    }

    /// Runs `prove`, which reads the batches from `first` on to prove something about this many
    /// claims.
    ///
    /// If those batches are in memory, the proof is made on this thread, since that is quicker than
    /// handing it to another. But thousands of proofs are requested the moment that a batch is
    /// final, so only a few are made before the other tasks get to run again.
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
            let mut recent = self.validator.history().latest();
            recent.retain(|it| self.validator.may_show(it.epoch()));
            if recent.first().is_some_and(|oldest| oldest.epoch() <= first) {
                return prove(&|epoch| recent.iter().find(|it| it.epoch() == epoch).cloned());
            }
        }
        let batch = self.lender();
        self.reader.pool.run(account, move || prove(&batch)).await
    }

    /// A function that lends any batch. It blocks, so it is for the readers' threads.
    pub fn lender(&self) -> impl Fn(Epoch) -> Option<Arc<FinalBatch>> + use<> {
        let (validator, expanded) = (self.validator.clone(), self.expanded.clone());
        move |epoch| {
            validator.may_show(epoch).then_some(())?;
            let kept = || {
                expanded
                    .lock()
                    .iter()
                    .find(|batch| batch.epoch() == epoch)
                    .cloned()
            };
            validator.history().recent(epoch).or_else(kept).or_else(|| {
                let batch = validator.history().batch(epoch)?;
                // A hollow batch may get its entries back.
                if !batch.is_hollow() {
                    let mut expanded = expanded.lock();
                    expanded.push_front(batch.clone());
                    expanded.truncate(KEPT);
                }
                Some(batch)
            })
        }
    }
}
