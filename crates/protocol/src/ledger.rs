//! The last few final batches, held in memory. The newest says which epochs are open. Together they
//! are all that is needed to detect a duplicate submission, because a claim that is older than they
//! are can no longer be submitted.

use std::collections::{BTreeMap, VecDeque};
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
    /// a later batch depends on them only if f + 1 of its digests say that their owners keep them.
    rescued_at: Epoch,
    /// The last batches before that rescue, if they were fetched after it.
    backfilled: BTreeMap<Epoch, Arc<FinalBatch>>,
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
            backfilled: BTreeMap::new(),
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
        let oldest = self.next_epoch.minus(self.keep as u32);
        self.backfilled.retain(|epoch, _| *epoch >= oldest);
    }

    /// Whether this epoch is from before the last rescue, and its claims can still be submitted.
    pub fn is_just_before_rescue(&self, epoch: Epoch) -> bool {
        (self.next_epoch.minus(self.keep as u32)..self.rescued_at).contains(&epoch)
    }

    pub fn backfill(&mut self, batch: Arc<FinalBatch>) {
        if self.is_just_before_rescue(batch.epoch()) && !self.holds_entries(batch.epoch()) {
            self.backfilled.insert(batch.epoch(), batch);
        }
    }

    /// The batches from before the last rescue that could list a claim of this epoch's parcels.
    pub fn old_batches_for(&self, epoch: Epoch) -> impl Iterator<Item = Epoch> + Clone + use<> {
        (epoch.minus(self.keep as u32).0..self.rescued_at.0).map(Epoch)
    }

    pub fn holds(&self, epoch: Epoch) -> bool {
        self.held().any(|it| it.epoch() == epoch)
    }

    pub fn holds_entries(&self, epoch: Epoch) -> bool {
        self.held().any(|it| it.epoch() == epoch && !it.is_hollow())
    }

    /// Whether we hold every batch before the last rescue that could list this claim. A later batch
    /// may not drop the claim for being in those, so it must not be packed until we have looked.
    pub fn can_look_up(&self, claim: &Claim) -> bool {
        (claim.epoch.0..self.rescued_at.0).all(|epoch| self.holds(Epoch(epoch)))
    }

    fn held(&self) -> impl DoubleEndedIterator<Item = &Arc<FinalBatch>> {
        self.backfilled.values().chain(&self.recent)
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

    /// One of the recent batches.
    pub fn batch(&self, epoch: Epoch) -> Option<&Arc<FinalBatch>> {
        self.recent.iter().find(|it| it.epoch() == epoch)
    }

    pub fn first_open(&self) -> Epoch {
        self.schedule.open[0].epoch
    }

    pub fn latest(&self) -> Option<Arc<SignedHeader>> {
        self.recent.back().map(|batch| batch.signed.clone())
    }

    /// The last of the recent batches that lists a claim.
    fn listing(&self, claim: &Claim) -> Option<&FinalBatch> {
        let candidates = self.held().rev();
        let candidates = candidates.filter(|batch| batch.epoch() >= claim.epoch);
        candidates
            .map(AsRef::as_ref)
            .find(|batch| batch.lists(claim))
    }

    /// Whether one of the batches that we hold lists this claim.
    pub fn lists(&self, claim: &Claim) -> bool {
        self.listing(claim).is_some()
    }

    /// Whether a recent batch since the last rescue lists this claim.
    pub fn lists_since_rescue(&self, claim: &Claim) -> bool {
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
