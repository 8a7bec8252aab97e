//! Takes away what validators have synced, and checks that they notice and recover.

use std::collections::BTreeMap;

use tidemark_protocol::{Event, Mark, Phase, Position};
use tidemark_types::{ValidatorId, ValidatorSet};

use super::World;
use crate::disk::SimDisk;
use crate::log::Rule;
use crate::scenario::{Aftermath, tolerates};

/// Which operators have lost what their seats in one era had synced.
#[derive(Default)]
pub(super) struct EraAmnesia {
    /// Those that have ever taken their seat, and so have something to lose.
    pub seated: ValidatorSet,
    /// Those that have lost something, and have yet to notice.
    unaware: ValidatorSet,
    /// Those of them that must notice, because their disk is empty or enough peers remember a later
    /// position.
    warned: ValidatorSet,
    /// For each that has yet to recover, how many batches must be agreed before every epoch that
    /// was open on its lost disk is over.
    reach: BTreeMap<ValidatorId, u64>,
}

impl World<'_> {
    /// The operators that count among the f just now.
    pub(super) fn unsound(&self) -> ValidatorSet {
        let at_work = self.eras[self.oldest_at_work()..].iter();
        let recovering = at_work.flat_map(|era| era.amnesia.reach.keys().copied());
        self.scenario.faulty() | self.forgetful | recovering.collect()
    }

    /// Whether no committee would have more than its f, if this operator lost its disk.
    pub(super) fn can_afford_to_lose(&self, id: ValidatorId) -> bool {
        let committees = self.scenario.committees();
        tolerates(&committees, self.unsound() | ValidatorSet::of(id))
    }

    pub(super) fn make_forget(&mut self, id: ValidatorId, aftermath: Aftermath) {
        let host = &mut self.hosts[id.index()];
        let reach = host.disk.agreements() + u64::from(self.genesis.limits().window);
        match aftermath {
            Aftermath::RolledBack => host.disk = self.dice.pick(&host.backups),
            Aftermath::Damaged if self.dice.percent(30) => {
                let kept = self.dice.roll(0..=host.disk.next_epoch().0);
                host.disk.archive.retain(|epoch, _| epoch.0 < kept);
            }
            Aftermath::Damaged => {
                let lost = self.dice.magnitude(host.disk.wal.len() as u64) as usize;
                host.disk.wal.truncate(host.disk.wal.len() - lost);
            }
            _ => host.disk = SimDisk::empty(&self.founding.genesis),
        }
        let next = host.disk.next_epoch();
        self.log
            .note(id, format_args!("is {aftermath:?}, back to epoch {next}"));

        for number in 0..self.eras.len() {
            if !self.eras[number].amnesia.seated.contains(id) {
                continue;
            }
            let must_notice = self.must_notice(number, id);
            let era = &mut self.eras[number];
            let known = era.amnesia.reach.entry(id).or_default();
            *known = reach.max(*known);
            era.amnesia.unaware.insert(id);
            if must_notice {
                era.amnesia.warned.insert(id);
            } else {
                era.amnesia.warned.remove(id);
                era.watch.excuse(era.seat_of(id));
            }
        }
        self.forgetful.insert(id);
    }

    /// A restarting validator may not hear from f peers, and up to f - 1 more answers may come from
    /// faulty ones. It is sure to notice only if more peers than that remember.
    fn must_notice(&self, number: usize, id: ValidatorId) -> bool {
        let (era, disk) = (&self.eras[number], &self.hosts[id.index()].disk);
        let left: Position = disk.position(number as u64).unwrap_or_default();
        let others = (self.unsound() & era.members) - ValidatorSet::of(id);
        let remembers = |peer: &ValidatorId| {
            let disk = &self.hosts[peer.index()].disk;
            disk.witnessed(number as u64, era.seat_of(id)) > Some(left)
        };
        let witnesses = (era.members - others).iter().filter(remembers);
        disk.is_blank() || witnesses.count() + others.len() >= 2 * era.genesis.committee().faults()
    }

    /// A rollback that goes unnoticed counts among the f for the rest of its era, as a lie would.
    pub(super) fn follow_recovery(&mut self, id: ValidatorId, number: usize, event: Event) {
        let next_era = self.eras.get(number + 1).map(|it| it.era());
        let era_ends_at = next_era.map(|it| it.agreements_before);
        let is_trusted = self.eras[number].trusts(id);
        let EraAmnesia {
            unaware,
            warned,
            reach,
            ..
        } = &mut self.eras[number].amnesia;
        let has_lost = self.forgetful.contains(id) || reach.contains_key(&id);
        let mut fail = |what| self.log.fail(Rule::Recovery, format_args!("v{id} {what}"));
        match event {
            Event::Mark(Mark::Forgot) if !has_lost && is_trusted => {
                fail("says it forgot, but did not");
            }
            Event::Mark(Mark::Forgot) => unaware.remove(id),
            // The `Forgot` mark may be lost in a crash, so this phase also counts as noticing.
            Event::Phase(Phase::Recovering) if warned.contains(id) => unaware.remove(id),
            Event::Phase(Phase::Serving) if (*unaware & *warned).contains(id) => {
                fail("serves, though it forgot");
            }
            Event::Phase(Phase::Serving) if !unaware.contains(id) => {
                let reach = reach.remove(&id).unwrap_or(0);
                let agreements = self.hosts[id.index()].disk.agreements();
                if is_trusted && agreements < reach.min(era_ends_at.unwrap_or(reach)) {
                    fail("serves in an epoch it forgot");
                }
                if era_ends_at.is_none() {
                    self.forgetful.remove(id);
                }
            }
            _ => {}
        }
    }
}
