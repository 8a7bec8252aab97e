//! Which eras the follower knows, and which of their committees are still at work.

use std::sync::Arc;

use tidemark_types::{Epoch, Era, Genesis, Handover, Teller};

use super::Follower;

impl Follower {
    pub(super) fn learn(&mut self, handovers: &[Handover], teller: Teller) {
        let mut genesis = Genesis::clone(&self.genesis);
        let believed = genesis.believe(handovers, teller);
        if !believed.is_empty() {
            self.sources.set_servers(&genesis);
            self.genesis = Arc::new(genesis);
            self.out.handovers.extend(believed);
            self.timers.step = 0;
        }
    }

    /// We may take no seat in an era before this one, whatever the chain that we hold says.
    pub fn ended_before(&self) -> u64 {
        self.ended_before
    }

    pub fn knows_every_ended_era(&self) -> bool {
        self.genesis.newest().number() >= self.ended_before
    }

    /// The oldest era whose committee may still be needed. A committee is no longer needed once a
    /// later one has signed a batch, because a quorum of the later one then holds everything since
    /// that batch's floor. A handover that a later committee has signed is such a batch.
    pub fn oldest_at_work(&self) -> u64 {
        let last_signers = self.genesis.at(self.known_end().minus(1));
        let before_newest = self.genesis.eras().iter().rev().nth(1);
        let rescued = self.genesis.last_restart().map_or(0, |it| it.era);
        let handed_over = before_newest.map_or(0, |era| era.number());
        last_signers.number().max(handed_over).max(rescued)
    }

    /// The batches before this epoch were signed by committees that have left office, and whose keys
    /// may be in anyone's hands by now.
    pub(super) fn retired_before(&self) -> Epoch {
        let (eras, newest) = (self.genesis.eras(), self.genesis.newest());
        // We may hear that the newest committee has made a batch before we are shown one.
        let at_work = if self.sources.count_past(newest) > newest.membership.committee().faults() {
            newest.number()
        } else {
            self.oldest_at_work()
        };
        let eras = &eras[..eras.partition_point(|it| it.number() <= at_work)];
        let has_changed = |pair: &&[Arc<Era>]| {
            pair[0].membership.council().validators != pair[1].membership.council().validators
        };
        let change = eras.windows(2).rfind(has_changed);
        change.map_or(Epoch(0), |pair| pair[1].first_epoch)
    }

    /// The eras before this one are over for good, since no rescue can go back to them.
    pub fn oldest_in_anchor_log(&self) -> u64 {
        let last = self.anchored.unwrap_or_default().minus(1);
        self.genesis.at(last).number()
    }
}
