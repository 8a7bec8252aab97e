//! The last few final batches, held in memory. The newest says which epochs are open. Together they
//! are all that is needed to detect a duplicate submission, because a claim that is older than they
//! are can no longer be submitted.

use std::collections::VecDeque;
use std::sync::Arc;

use tidemark_types::{
    BatchHeader, Claim, Epoch, Era, FinalBatch, Genesis, Hash, Receipt, Schedule, SignedHeader,
};

use crate::subset::Order;

#[derive(Clone)]
pub(crate) struct Ledger {
    recent: VecDeque<Arc<FinalBatch>>,
    keep: usize,
    next_epoch: Epoch,
    previous: Hash,
    schedule: Schedule,
    /// The first epoch after the last rescue, or 0. The entries of earlier batches may be lost, so
    /// no later batch depends on them.
    rescued_at: Epoch,
}

impl Ledger {
    pub fn new(genesis: &Genesis) -> Self {
        Self {
            recent: VecDeque::new(),
            keep: genesis.limits().late_window as usize,
            next_epoch: Epoch(0),
            previous: genesis.hash(),
            schedule: Schedule::at_genesis(&genesis.eras()[0].membership),
            rescued_at: Epoch(0),
        }
    }

    /// The ledger after an archive's last batches. A rescue says all that is needed to go on from
    /// it, so if the archive ends sooner, the ledger begins there.
    pub fn restore(genesis: &Genesis, recent: Vec<Arc<FinalBatch>>) -> Self {
        let mut ledger = Self::new(genesis);
        recent.into_iter().for_each(|batch| ledger.push(batch));
        if let Some(restart) = genesis.last_restart() {
            ledger.rescued_at = restart.epoch;
            if ledger.next_epoch < restart.epoch {
                ledger.recent.clear();
            }
            if ledger.next_epoch <= restart.epoch {
                (ledger.next_epoch, ledger.previous) = (restart.epoch, restart.previous);
                ledger.schedule = restart.schedule.clone();
            }
        }
        ledger
    }

    /// Appends the next batch. The batch may also be a later one, if the process
    /// [skips](crate::follower) ahead.
    pub fn push(&mut self, batch: Arc<FinalBatch>) {
        if batch.epoch() != self.next_epoch {
            self.recent.clear();
        }
        self.next_epoch = batch.epoch().next();
        self.previous = batch.header().hash();
        self.schedule = batch.header().schedule.clone();
        self.recent.push_back(batch);
        if self.recent.len() > self.keep {
            self.recent.pop_front();
        }
    }

    /// The first of the batches that the next reduction reads.
    pub fn first_read(&self) -> Epoch {
        self.next_epoch.minus(self.keep as u32).max(self.rescued_at)
    }

    /// Whether the ledger has all the batches that the next reduction reads. Just after a skip it
    /// does not.
    pub fn is_whole(&self) -> bool {
        self.first_read().plus(self.recent.len() as u32) >= self.next_epoch
    }

    /// The first epoch that is not final.
    pub fn next_epoch(&self) -> Epoch {
        self.next_epoch
    }

    /// Whether one of the recent batches is a rival of this header.
    pub fn contradicts(&self, header: &BatchHeader) -> bool {
        let mut ours = self.recent.iter().map(|it| it.header());
        ours.any(|it| it.epoch == header.epoch && it != header)
    }

    /// The hash that the next batch's header must name as its predecessor.
    pub fn previous(&self) -> Hash {
        self.previous
    }

    pub fn schedule(&self) -> &Schedule {
        &self.schedule
    }

    /// The order in which the next agreement prefers the validators' picks. Each era starts with a
    /// new order.
    pub fn order(&self, era: &Era) -> Order {
        if self.schedule.agreements == era.agreements_before {
            (&Schedule::at_genesis(&era.membership)).into()
        } else {
            (&self.schedule).into()
        }
    }

    /// The era of the epoch that was opened last.
    pub fn newest_era(&self) -> u64 {
        self.schedule.newest().era()
    }

    pub fn recent(&self) -> Vec<Arc<FinalBatch>> {
        self.recent.iter().cloned().collect()
    }

    pub fn first_open(&self) -> Epoch {
        self.schedule.open[0].epoch
    }

    pub fn latest(&self) -> Option<Arc<SignedHeader>> {
        self.recent.back().map(|batch| batch.signed.clone())
    }

    /// The last of the recent batches that lists a claim.
    fn listing(&self, claim: &Claim) -> Option<&FinalBatch> {
        let candidates = self
            .recent
            .iter()
            .rev()
            .take_while(|batch| batch.epoch() >= claim.epoch);
        candidates
            .map(AsRef::as_ref)
            .find(|batch| batch.lists(claim))
    }

    /// Whether the next batch must leave this claim out, because a recent batch lists it. Batches
    /// from before a rescue are ignored, because some validators may lack their entries, and all
    /// validators must give the same answer.
    pub fn has_listed(&self, claim: &Claim) -> bool {
        self.listing(claim)
            .is_some_and(|batch| batch.epoch() >= self.rescued_at)
    }

    pub fn receipt_for(&self, claim: &Claim) -> Option<Receipt> {
        let batch = self.listing(claim)?;
        Some(Receipt::Listed {
            claim: *claim,
            proof: batch.prove_entry(claim)?,
            batch: batch.signed.clone(),
        })
    }
}
