//! The simulated anchor log. It takes the final batches in order, from honest validators that are
//! running, and lags behind them while it is down.

use std::sync::Arc;

use tidemark_types::{Epoch, Genesis, ValidatorId, ValidatorSet};

use super::World;
use super::era::oldest_at_work;
use super::host::Host;

pub(super) struct SimAnchorLog {
    /// The genesis, with the eras that the log knows of.
    pub genesis: Arc<Genesis>,
    /// The first epoch of the chain that it lacks.
    pub next_epoch: Epoch,
    /// How many blows keep it down.
    pub outages: u32,
}

impl SimAnchorLog {
    pub fn new(genesis: &Arc<Genesis>) -> Self {
        Self {
            genesis: genesis.clone(),
            next_epoch: Epoch(0),
            outages: 0,
        }
    }

    /// The era that signed its last batch, or that its last rescue began. No rescue can go back to
    /// an earlier one.
    pub fn oldest_era(&self) -> u64 {
        oldest_at_work(&self.genesis, self.next_epoch)
    }
}

impl World<'_> {
    /// Has the validators offer the log what it lacks.
    pub(super) fn fill_anchor_log(&mut self) {
        let validators = self.scenario.validators() - self.liars;
        let is_offering = |host: &&Host| {
            validators.contains(host.id) && host.is_running() && self.reaches_anchor_log(host.id)
        };
        let offering = self.hosts.iter().filter(is_offering).map(|host| host.id);
        self.anchor_from(offering.collect(), ValidatorSet::EMPTY);
    }

    /// Extends the log by as many batches as these operators' archives hold, and the key folders of `signers`.
    pub(super) fn anchor_from(&mut self, operators: ValidatorSet, signers: ValidatorSet) {
        let log = &mut self.anchor_log;
        let disk = |it: ValidatorId| &self.hosts[it.index()].disk;
        for batch in &self.chain[log.next_epoch.0 as usize..] {
            let epoch = batch.epoch();
            let mut archived = operators
                .iter()
                .filter_map(|it| disk(it).archive.get(&epoch));
            let mut copies = signers
                .iter()
                .filter_map(|it| disk(it).keys.batches.get(&epoch));
            if !archived.any(|it| it.header() == batch.header())
                && !copies.any(|it| *it == batch.header().hash())
            {
                return;
            }
            if log.genesis.is_news(&batch.signed) {
                let followed = Arc::make_mut(&mut log.genesis).follow_trusted(&batch.signed);
                followed.expect("the chain has followed this handover");
            }
            log.next_epoch = batch.epoch().next();
        }
    }
}
