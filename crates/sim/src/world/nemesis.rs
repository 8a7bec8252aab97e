//! Injects a scenario's faults, and keeps them within the fault model: at most f validators of
//! each committee are faulty or have lost a disk at once.

use std::mem;

use tidemark_lab::workload::Action;
use tidemark_protocol::Record;
use tidemark_types::ValidatorSet;

use super::{Due, World};
use crate::disk::{SimDisk, with_era};
use crate::scenario::{Aftermath, Harm, Trigger};

/// A fault as the audit will be told of it: when, to which operators, and what it is called, given
/// their numbers in some era.
pub(super) type AuditedFault = (u64, ValidatorSet, fn(Vec<usize>) -> Action);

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
                self.tell_audit(victims, |validators| Action::Pause { validators });
            }
            Harm::Suspend(victims) => {
                for host in self.hosts_of(victims) {
                    self.hosts[host].pauses += 1;
                    self.hosts[host]
                        .suspended_at
                        .get_or_insert(self.agenda.now());
                }
                self.tell_audit(victims, |validators| Action::Pause { validators });
            }
            Harm::StepClock(victims, by_ms) => self.step_clocks(victims, by_ms),
            Harm::Rescue { absent, .. } => {
                self.hosts_of(self.scenario.validators() - absent)
                    .into_iter()
                    .for_each(|host| self.crash(host, Aftermath::Intact));
            }
            Harm::StopAnchorLog => self.anchor_log.outages += 1,
            Harm::Rot(victim) => self.rot(victim.index()),
            Harm::Linger => {
                self.hosts_of(self.liars)
                    .into_iter()
                    .for_each(|host| self.linger(host));
            }
            Harm::Partition(side) => {
                self.network.partitions.push(side);
                self.tell_audit(side, |side| Action::Partition { sides: vec![side] });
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
            Harm::Rescue { lost, absent } => {
                let stopped = self.rescue(lost, absent);
                self.hosts_of(stopped)
                    .into_iter()
                    .for_each(|host| self.revive(host));
            }
            Harm::StopAnchorLog => self.anchor_log.outages -= 1,
            Harm::Pause(victims) | Harm::Suspend(victims) => {
                self.hosts_of(victims)
                    .into_iter()
                    .for_each(|host| self.thaw(host));
                self.tell_audit(victims, |validators| Action::Resume { validators });
            }
            Harm::Partition(side) => {
                let partitions = &mut self.network.partitions;
                let place = partitions.iter().position(|other| *other == side);
                partitions.remove(place.expect("the partition began"));
                self.tell_audit(side, |_| Action::Heal);
            }
            Harm::Choke(_) | Harm::Rot(_) | Harm::Linger => {}
        }
        self.fill_anchor_log();
    }

    pub(super) fn hosts_of(&self, validators: ValidatorSet) -> Vec<usize> {
        (0..self.hosts.len())
            .filter(|&host| validators.contains(self.hosts[host].id))
            .collect()
    }

    /// Records a fault for the audit. Where faults overlap, the audit is told of less harm than was
    /// done, so it never forbids progress that was possible.
    fn tell_audit(&mut self, victims: ValidatorSet, action: fn(Vec<usize>) -> Action) {
        self.faults.push((self.unix_ms(), victims, action));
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
        let triggers = |record: &Record| match with_era(record) {
            (_, Record::Parcel(_)) => trigger == Trigger::Parcel,
            (era, Record::Digest(signed)) => {
                let owner = self.eras[&era].operator_of(signed.digest.owner);
                trigger == Trigger::Digest && owner == host.id
            }
            (_, Record::Note(..)) => trigger == Trigger::Votes,
            // A seat's first records are as delicate as the batch that gave it that seat.
            (era, Record::RestartState(_)) => {
                trigger == Trigger::Batch && era > 0 && host.disk.position(era).is_none()
            }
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

    pub(super) fn crash(&mut self, index: usize, aftermath: Aftermath) {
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
            self.tell_audit(ValidatorSet::of(id), |validators| Action::Kill {
                validators,
            });
        }
        self.lose_disk(id, aftermath);
    }

    pub(super) fn revive(&mut self, index: usize) {
        let host = &mut self.hosts[index];
        host.crashes -= 1;
        if host.crashes == 0 {
            let operator = ValidatorSet::of(host.id);
            self.tell_audit(operator, |validators| Action::Restart { validators });
            self.start(index);
        }
    }
}
