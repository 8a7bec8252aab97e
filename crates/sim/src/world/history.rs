//! Simulates how a real node backfills the gaps in its archive and prunes old batches, and checks
//! the result.

use std::sync::Arc;

use tidemark_protocol::OldBatch;
use tidemark_types::{Epoch, FinalBatch, ValidatorId};

use super::World;
use super::host::Local;
use super::inbox::Arrival;
use crate::dice::Dice;
use crate::founding::Founding;
use crate::log::Rule;
use crate::scenario::Scenario;

/// In one run of four, about half of the operators keep little more than voting needs.
pub(super) fn keep_epochs(
    scenario: &Scenario,
    founding: &Founding,
    id: ValidatorId,
) -> Option<u32> {
    let mut dice = Dice::new("keep", scenario.seed);
    let thrifty =
        (dice.percent(25) && scenario.terms.is_empty()).then(|| dice.roll(0..=u64::MAX))?;
    (thrifty >> (id.0 % 64) & 1 == 1).then(|| founding.genesis.limits().late_window + 2)
}

impl World<'_> {
    /// Drops the batches that a host's operator does not keep, or else has its gaps fetched.
    pub(super) fn tend_archive(&mut self, index: usize) {
        let host = &mut self.hosts[index];
        if let Some(keep) = host.keep_epochs {
            let first = host.disk.next_epoch().minus(keep);
            host.disk.archive.retain(|epoch, _| *epoch >= first);
        } else if let gaps @ [_, ..] = &host.disk.gaps()[..] {
            let input = Local::Input(Arrival::WantOldBatches(gaps.to_vec()));
            self.later(self.agenda.now(), index, input);
        }
    }

    /// Archives old batches that a validator has fetched. They must be the anchored ones, and
    /// whole.
    pub(super) fn fill_gap(&mut self, index: usize, run: &[OldBatch]) {
        let host = &mut self.hosts[index];
        let (id, next) = (host.id, host.disk.next_epoch());
        for old in run.iter().take_while(|old| old.epoch() < next) {
            let batch = Arc::new(FinalBatch::from_bytes(&old.bytes).expect("it was checked"));
            let anchored = self
                .anchor_log
                .get(batch.epoch().0 as usize)
                .map(|it| it.header());
            if !self.liars.contains(id) && (anchored != Some(batch.header()) || batch.is_hollow()) {
                let header = batch.header();
                self.log.fail(
                    Rule::Recovery,
                    format_args!("v{id} fills a gap with {header:?}"),
                );
            }
            host.disk.keep([&batch]);
        }
        self.tend_archive(index);
    }

    /// A validator that has skipped must not serve until it has all the batches that a reduction
    /// reads.
    pub(super) fn begins_to_serve(&mut self, index: usize) {
        let (host, late_window) = (
            &self.hosts[index],
            self.founding.genesis.limits().late_window,
        );
        let (id, needed) = (host.id, host.disk.next_epoch().0.min(late_window.into()));
        if (host.disk.recent(late_window).len() as u64) < needed {
            self.log.fail(
                Rule::Recovery,
                format_args!("v{id} serves without its last batches"),
            );
        }
        if !self.liars.contains(id) {
            let took_ms = self
                .agenda
                .now()
                .saturating_sub(self.process(index).started_at);
            self.longest_start_ms = self.longest_start_ms.max(took_ms);
        }
    }

    /// A batch that an honest validator wants and lacks, although another has it.
    pub(super) fn unfilled_gap(&self) -> Option<(ValidatorId, Epoch)> {
        let members = self.newest_era().members - self.liars;
        let honest = || self.hosts.iter().filter(|host| members.contains(host.id));
        let is_held = |epoch: &Epoch| honest().any(|host| host.disk.archive.contains_key(epoch));
        let mut keeping_all = honest().filter(|host| host.keep_epochs.is_none());
        keeping_all.find_map(|host| Some((host.id, host.disk.gaps().into_iter().find(is_held)?)))
    }
}
