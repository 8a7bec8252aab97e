//! Injects a scenario's faults, and keeps them within the fault model: at most f validators are
//! faulty or have lost a disk at once.

use std::collections::BTreeMap;
use std::mem;

use tidemark_lab::workload::{Action, PlannedFault};
use tidemark_protocol::{Event, Mark, Phase, Record};
use tidemark_types::{ValidatorId, ValidatorSet};

use super::{Due, World};
use crate::disk::SimDisk;
use crate::log::Rule;
use crate::scenario::{Aftermath, Harm, Trigger};

/// Tracks the validators that have lost data that they had synced.
#[derive(Default)]
pub(super) struct Amnesia {
    /// The validators that have lost data. They count among the f until they have noticed and
    /// recovered.
    pub forgetful: ValidatorSet,
    /// Those of them that have yet to notice.
    unaware: ValidatorSet,
    /// Those of them that must notice, because their disk is empty or enough peers remember a later
    /// position.
    warned: ValidatorSet,
    /// For each, how many batches must be agreed before every epoch that was open on its lost disk
    /// is over.
    reach: BTreeMap<ValidatorId, u64>,
}

impl World<'_> {
    pub(super) fn begin(&mut self, harm: &Harm) {
        self.log.note_mesh(format_args!("begins: {harm:?}"));
        match *harm {
            Harm::Crash(victims, aftermath) => {
                self.hosts_of(victims)
                    .into_iter()
                    .for_each(|host| self.crash(host, aftermath));
            }
            Harm::Ambush(victim, trigger, aftermath) => {
                self.hosts[victim.index()].ambush = Some((trigger, aftermath));
            }
            Harm::Pause(victims) => {
                self.hosts_of(victims)
                    .into_iter()
                    .for_each(|host| self.hosts[host].pauses += 1);
                self.tell_audit(Action::Pause {
                    validators: indexes(victims),
                });
            }
            Harm::Suspend(victims) => {
                for host in self.hosts_of(victims) {
                    self.hosts[host].pauses += 1;
                    self.hosts[host]
                        .suspended_at
                        .get_or_insert(self.agenda.now());
                }
                self.tell_audit(Action::Pause {
                    validators: indexes(victims),
                });
            }
            Harm::StepClock(victims, by_ms) => self.step_clocks(victims, by_ms),
            Harm::Rescue(_) => {
                (0..self.hosts.len()).for_each(|host| self.crash(host, Aftermath::Intact))
            }
            Harm::Partition(side) => {
                self.network.partitions.push(side);
                self.tell_audit(Action::Partition {
                    sides: vec![indexes(side)],
                });
            }
            Harm::Choke(_) => {}
        }
    }

    pub(super) fn end(&mut self, harm: &Harm) {
        self.log.note_mesh(format_args!("ends: {harm:?}"));
        match *harm {
            Harm::Crash(victims, _) => {
                self.hosts_of(victims)
                    .into_iter()
                    .for_each(|host| self.revive(host));
            }
            Harm::Ambush(victim, ..) => self.hosts[victim.index()].ambush = None,
            Harm::StepClock(victims, by_ms) => self.step_clocks(victims, -by_ms),
            Harm::Rescue(lost) => {
                self.rescue(lost);
                (0..self.hosts.len()).for_each(|host| self.revive(host));
            }
            Harm::Pause(victims) | Harm::Suspend(victims) => {
                self.hosts_of(victims)
                    .into_iter()
                    .for_each(|host| self.thaw(host));
                self.tell_audit(Action::Resume {
                    validators: indexes(victims),
                });
            }
            Harm::Partition(side) => {
                let partitions = &mut self.network.partitions;
                let place = partitions.iter().position(|other| *other == side);
                partitions.remove(place.expect("the partition began"));
                self.tell_audit(Action::Heal);
            }
            Harm::Choke(_) => {}
        }
    }

    fn hosts_of(&self, validators: ValidatorSet) -> Vec<usize> {
        (0..self.hosts.len())
            .filter(|&host| validators.contains(self.hosts[host].id))
            .collect()
    }

    /// Records a fault for the audit. Where faults overlap, the audit is told of less harm than was
    /// done, so it never forbids progress that was possible.
    fn tell_audit(&mut self, action: Action) {
        self.record.conditions.faults.push(PlannedFault {
            at_ms: self.unix_ms(),
            action,
        });
    }

    fn step_clocks(&mut self, victims: ValidatorSet, by_ms: i64) {
        self.hosts_of(victims)
            .into_iter()
            .for_each(|host| self.hosts[host].stepped_ms += by_ms);
    }

    fn thaw(&mut self, index: usize) {
        let host = &mut self.hosts[index];
        host.pauses -= 1;
        if let Some(since) = host.suspended_at.take()
            && let Some(process) = &mut host.process
        {
            process.started_at += self.agenda.now() - since.max(process.started_at);
        }
        let backlog = host
            .process
            .as_mut()
            .map(|process| mem::take(&mut process.backlog));
        for local in backlog.into_iter().flatten() {
            self.later(self.agenda.now(), index, local);
        }
    }

    /// If the sync in progress triggers an ambush, the state in which that crash leaves the disk.
    pub(super) fn ambush(&self, index: usize) -> Option<Aftermath> {
        let host = &self.hosts[index];
        let (trigger, aftermath) = host.ambush?;
        let writes = &host.process.as_ref()?.syncing.as_ref()?.writes;
        let triggers = |record: &Record| match record {
            Record::Parcel(_) => trigger == Trigger::Parcel,
            Record::Digest(signed) => trigger == Trigger::Digest && signed.digest.owner == host.id,
            Record::Note(..) => trigger == Trigger::Votes,
            _ => false,
        };
        let batch = trigger == Trigger::Batch && !writes.batches.is_empty();
        (batch || writes.records.iter().any(triggers)).then_some(aftermath)
    }

    pub(super) fn spring(&mut self, index: usize, aftermath: Aftermath) {
        if aftermath != Aftermath::Intact || self.dice.percent(60) {
            self.hosts[index].ambush = None;
        }
        self.crash(index, aftermath);
        let at = self.agenda.now() + self.dice.magnitude(200);
        self.agenda
            .add(at.min(self.scenario.calm_at), Due::Revive(index));
    }

    fn crash(&mut self, index: usize, aftermath: Aftermath) {
        let host = &mut self.hosts[index];
        let id = host.id;
        self.log.note(id, format_args!("loses power"));
        host.crashes += 1;
        if let Some(syncing) = host.process.take().and_then(|process| process.syncing) {
            let torn = SimDisk::torn(syncing.writes, &mut self.dice);
            self.write(index, &torn);
        }
        self.clients.hang_up(index);
        if self
            .hosts_of(ValidatorSet::of(id))
            .iter()
            .all(|&host| self.hosts[host].crashes > 0)
        {
            self.tell_audit(Action::Kill {
                validators: vec![id.index()],
            });
        }
        let affordable = (self.unsound() | ValidatorSet::of(id)).len() <= self.committee.faults();
        if aftermath != Aftermath::Intact && affordable && !self.liars.contains(id) {
            self.make_forget(id, aftermath);
        }
    }

    pub(super) fn revive(&mut self, index: usize) {
        let host = &mut self.hosts[index];
        host.crashes -= 1;
        if host.crashes == 0 {
            let validators = vec![host.id.index()];
            self.tell_audit(Action::Restart { validators });
            self.start(index);
        }
    }

    fn make_forget(&mut self, id: ValidatorId, aftermath: Aftermath) {
        let host = &mut self.hosts[id.index()];
        let position = host.disk.position();
        let window = u64::from(self.founding.genesis.limits().window);
        let reach = self.amnesia.reach.entry(id).or_default();
        *reach = (host.disk.agreements() + window).max(*reach);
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
            _ => host.disk = SimDisk::default(),
        }
        let left = host.disk.position();
        self.log.note(
            id,
            format_args!("is {aftermath:?}, from {position:?} to {left:?}"),
        );

        // A restarting validator may not hear from f peers, and up to f - 1 more answers may come
        // from faulty ones. It is sure to notice only if more peers than that remember.
        let others = self.unsound() - ValidatorSet::of(id);
        let witnesses = (self.committee.everyone() - others).iter().filter(|peer| {
            self.hosts[peer.index()]
                .disk
                .witnessed(id)
                .is_some_and(|seen| Some(seen) > left)
        });
        if left.is_none() || witnesses.count() + others.len() >= 2 * self.committee.faults() {
            self.amnesia.warned.insert(id);
        } else {
            self.amnesia.warned.remove(id);
            self.watch.excuse(id);
        }
        self.amnesia.forgetful.insert(id);
        self.amnesia.unaware.insert(id);
    }

    /// A rollback that goes unnoticed counts among the f for the rest of the run, as a lie would.
    pub(super) fn follow_recovery(&mut self, id: ValidatorId, event: Event) {
        let Amnesia {
            forgetful,
            unaware,
            warned,
            reach,
        } = &mut self.amnesia;
        match event {
            Event::Mark(Mark::Forgot) if !forgetful.contains(id) && self.watch.trusts(id) => {
                self.log.fail(
                    Rule::Recovery,
                    format_args!("v{id} says it forgot, but did not"),
                );
            }
            Event::Mark(Mark::Forgot) => unaware.remove(id),
            // The `Forgot` mark may be lost in a crash, so this phase also counts as noticing.
            Event::Phase(Phase::Recovering) if warned.contains(id) => unaware.remove(id),
            Event::Phase(Phase::Serving) if (*unaware & *warned).contains(id) => {
                self.log.fail(
                    Rule::Recovery,
                    format_args!("v{id} serves, though it forgot"),
                );
            }
            Event::Phase(Phase::Serving) if (*forgetful - *unaware).contains(id) => {
                forgetful.remove(id);
                if self.watch.trusts(id) && self.hosts[id.index()].disk.agreements() < reach[&id] {
                    self.log.fail(
                        Rule::Recovery,
                        format_args!("v{id} serves in an epoch it forgot"),
                    );
                }
            }
            _ => {}
        }
    }
}

fn indexes(validators: ValidatorSet) -> Vec<usize> {
    validators.iter().map(ValidatorId::index).collect()
}
