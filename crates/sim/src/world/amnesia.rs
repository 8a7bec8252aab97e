//! Takes away what validators have synced, and checks that they notice and recover.

use std::collections::BTreeMap;

use tidemark_protocol::{Event, Mark, Message, Packet, Phase, Position, ProcessStatus};
use tidemark_types::{ValidatorId, ValidatorSet};

use super::World;
use super::era::SimEra;
use crate::disk::{KeyFolder, SimDisk};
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
    /// The position that each was left with.
    left: BTreeMap<ValidatorId, Position>,
    /// The nonce of the start in which an honest peer's answer showed it a later one.
    told_in: BTreeMap<ValidatorId, u64>,
    /// For each that has yet to recover, how many batches must be agreed before every epoch that
    /// was open on its lost disk is over.
    reach: BTreeMap<ValidatorId, u64>,
}

impl EraAmnesia {
    fn unrecovered(&self) -> ValidatorSet {
        self.reach.keys().copied().collect()
    }

    /// Notes whether a packet shows the process with this nonce that its disk, now `at` this position, is old.
    pub fn hear(
        &mut self,
        (id, nonce): (ValidatorId, u64),
        at: impl Fn() -> Option<Position>,
        packet: &Packet,
    ) {
        for message in &packet.messages {
            if let Message::Recalled(answer) = message
                && let Some(left) = self.left.get(&id).filter(|_| answer.nonce == nonce)
                // The next incarnation may be its own, which it has yet to sync.
                && (answer.positions.iter().flatten()).any(|it| it.position > *left && it.position.incarnation != left.incarnation + 1)
                && at().unwrap_or_default() == *left
            {
                self.told_in.insert(id, nonce);
            }
        }
    }
}

impl World<'_> {
    /// The operators that count among the f just now.
    pub(super) fn unsound(&self) -> ValidatorSet {
        let at_work = self.eras.range(self.oldest_at_work()..);
        let unrecovered = at_work.flat_map(|(_, era)| era.amnesia.unrecovered().iter());
        self.scenario.faulty() | self.forgetful | unrecovered.collect()
    }

    /// Whether an operator may lose its disk, and perhaps be left with these `keys`, within the
    /// fault model. That bounds the faults in each committee, until its era is over and so many of
    /// its members have noted that beside their keys that the others are no quorum.
    fn can_afford_to_lose(&self, id: ValidatorId, keys: &KeyFolder) -> bool {
        let (loser, oldest) = (ValidatorSet::of(id), self.oldest_at_work());
        let needed = &self.scenario.committees()[self.eras[&oldest].term()..];
        let survives = |(number, era): (&u64, &SimEra)| {
            let has_ended = |it: &ValidatorId| {
                let own = &self.hosts[it.index()].disk.keys;
                (if *it == id { keys } else { own }).ended_before > *number
            };
            let ended = (era.members - self.liars)
                .iter()
                .filter(has_ended)
                .collect();
            let faulty = self.scenario.faulty() | era.amnesia.unrecovered() | loser;
            (era.members - ended).len() < era.genesis.committee().quorum()
                || tolerates(&[era.members], faulty - ended)
        };
        tolerates(needed, self.unsound() | loser) && self.eras.range(..oldest).all(survives)
    }

    /// Gives a crash its aftermath, if the fault model allows.
    pub(super) fn lose_disk(&mut self, id: ValidatorId, aftermath: Aftermath) {
        if aftermath != Aftermath::Intact && !self.liars.contains(id) {
            let disk = self.disk_after(id, aftermath);
            if self.can_afford_to_lose(id, &disk.keys) {
                self.make_forget(id, disk);
            }
        }
    }

    pub(super) fn disk_after(&mut self, id: ValidatorId, aftermath: Aftermath) -> SimDisk {
        let host = &self.hosts[id.index()];
        let mut disk = host.disk.clone();
        match aftermath {
            Aftermath::Intact => {}
            Aftermath::Restored => return self.dice.pick(&host.backups),
            Aftermath::RolledBack => disk = self.dice.pick(&host.backups),
            Aftermath::Damaged if self.dice.percent(30) => {
                let kept = self.dice.roll(0..=disk.next_epoch().0);
                disk.archive.retain(|epoch, _| epoch.0 < kept);
                disk.first_kept = disk.first_kept.min(disk.next_epoch());
            }
            Aftermath::Damaged => {
                let lost = self.dice.magnitude(disk.wal.len() as u64) as usize;
                disk.wal.truncate(disk.wal.len() - lost);
            }
            Aftermath::Wiped => disk = SimDisk::empty(&self.founding.genesis),
        }
        SimDisk {
            keys: host.disk.keys.clone(),
            ..disk
        }
    }

    /// Puts another disk in the place of an operator's own.
    pub(super) fn make_forget(&mut self, id: ValidatorId, disk: SimDisk) {
        let (next, ended_before) = (disk.next_epoch(), disk.keys.ended_before);
        self.log.note(id, format_args!(
            "loses its disk, and has {} records, the batches before {next} and no era before {ended_before}",
            disk.wal.len()
        ));
        let lost = std::mem::replace(&mut self.hosts[id.index()].disk, disk);
        let acted = lost.wal.iter().filter_map(|it| it.epoch()).max();
        let open = lost
            .last_batch()
            .into_iter()
            .flat_map(|it| &it.header().schedule.open);
        let ahead = open.filter(|it| Some(it.epoch) <= acted).count() as u64;
        let reach = lost.agreements() + ahead.max(self.genesis.limits().window.into());

        let disk = &self.hosts[id.index()].disk;
        for (number, era) in &mut self.eras {
            if era.amnesia.seated.contains(id) && disk.position(*number).is_none() {
                era.watch.forgets(era.seat_of(id));
            }
        }

        // An era that has ended beside its key excuses nothing.
        let seated = self
            .eras
            .range(ended_before..)
            .filter(|(_, it)| it.amnesia.seated.contains(id));
        for number in Vec::from_iter(seated.map(|(number, _)| *number)) {
            let must_notice = self.must_notice(number, id);
            let left = self.hosts[id.index()].disk.position(number);
            let era = self.era_mut(number);
            era.amnesia.left.insert(id, left.unwrap_or_default());
            let known = era.amnesia.reach.entry(id).or_default();
            *known = reach.max(*known);
            era.amnesia.unaware.insert(id);
            if must_notice {
                era.amnesia.warned.insert(id);
            } else {
                era.amnesia.warned.remove(id);
            }
        }
        self.forgetful.insert(id);
    }

    /// A restarting validator may not hear from f peers, and up to f - 1 more answers may come from
    /// faulty ones. It is sure to notice only if more peers than that remember.
    fn must_notice(&self, number: u64, id: ValidatorId) -> bool {
        let (era, disk) = (&self.eras[&number], &self.hosts[id.index()].disk);
        let left = disk.position(number).unwrap_or_default();
        let others = (self.unsound() & era.members) - ValidatorSet::of(id);
        let remembers = |peer: &ValidatorId| {
            let disk = &self.hosts[peer.index()].disk;
            disk.witnessed(number, era.seat_of(id)) > Some(left)
        };
        let witnesses = (era.members - others).iter().filter(remembers);
        disk.is_blank() || witnesses.count() + others.len() >= 2 * era.genesis.committee().faults()
    }

    /// A rollback that goes unnoticed counts among the f for the rest of its era, as a lie would. It is
    /// excused only once its validator serves, and only if no peer that answered at its start had seen more.
    pub(super) fn follow_recovery(&mut self, id: ValidatorId, number: u64, event: Event) {
        let (is_trusted, is_forgetful) =
            (self.eras[&number].trusts(id), self.forgetful.contains(id));
        let nonce = self.hosts[id.index()].nonce;
        let amnesia = &mut self.era_mut(number).amnesia;
        let must_notice = amnesia.warned.contains(id) || amnesia.told_in.get(&id) == Some(&nonce);
        let has_lost = is_forgetful || amnesia.reach.contains_key(&id);
        let wrong = match event {
            Event::Mark(Mark::Forgot) | Event::Phase(Phase::Recovering)
                if !has_lost && is_trusted =>
            {
                "recovers, though it has lost nothing since it last said that it votes"
            }
            // It may have said that it votes before a late witness showed it the loss.
            Event::Mark(Mark::Forgot) => {
                amnesia.unaware.remove(id);
                self.forgetful.insert(id);
                return;
            }
            // The `Forgot` mark may be lost in a crash, so this phase also counts as noticing.
            Event::Phase(Phase::Recovering) if amnesia.warned.contains(id) => {
                return amnesia.unaware.remove(id);
            }
            // A late witness has shown it the loss. A handover may come before the `Forgot` mark does.
            Event::Phase(Phase::Recovering) if amnesia.unaware.contains(id) => {
                self.forgetful.insert(id);
                return;
            }
            Event::Phase(Phase::Serving) if amnesia.unaware.contains(id) && must_notice => {
                "serves, though it forgot"
            }
            Event::Phase(Phase::Serving) if amnesia.unaware.contains(id) => {
                let era = self.era_mut(number);
                return era.watch.excuse(era.seat_of(id));
            }
            Event::Phase(Phase::Serving) => return self.recover_in(id, number),
            _ => return,
        };
        self.log.fail(
            Rule::Recovery,
            format_args!("v{id} {wrong}, in era {number}"),
        );
    }

    /// Operators go by a process's status. Once that says that it votes, they may take another
    /// validator's disk.
    pub(super) fn follow_status(&mut self, id: ValidatorId, status: &ProcessStatus) {
        if let Some((acting, seat)) = &status.seat
            && seat.phase == Phase::Serving
            && self.forgetful.contains(id)
            && self.knows_of_every_rescue(id.index())
        {
            self.forgetful.remove(id);
            let disk = &self.hosts[id.index()].disk;
            self.recovered_before.insert(id, disk.next_epoch());
            let known = disk.genesis.newest().number();
            for number in Vec::from_iter(self.eras.range(acting..=&known).map(|(it, _)| *it)) {
                self.recover_in(id, number);
            }
        }
    }

    /// Takes a validator's word that it has recovered in an era, if it had noticed its loss.
    fn recover_in(&mut self, id: ValidatorId, number: u64) {
        let disk = &self.hosts[id.index()].disk;
        let next_era = disk.genesis.eras().iter().find(|it| it.number() > number);
        let (agreements, end) = (disk.agreements(), next_era.map(|it| it.agreements_before));
        let era = self.era_mut(number);
        if !era.amnesia.unaware.contains(id)
            && let Some(reach) = era.amnesia.reach.remove(&id)
            && era.trusts(id)
            && agreements < reach.min(end.unwrap_or(reach))
        {
            let evidence = format_args!("v{id} serves in an epoch of era {number} that it forgot");
            self.log.fail(Rule::Recovery, evidence);
        }
    }

    /// Who would have to sit out after a rescue now, unless it signed. That includes whoever sat out
    /// in batches that the rescue replaces: its disk cannot show that it never acted in the new era.
    pub(super) fn forgetful_after_rescue(&self) -> ValidatorSet {
        let recoveries = self.recovered_before.iter();
        let undone = recoveries.filter(|(_, next)| **next > self.anchor_log.next_epoch);
        self.forgetful | undone.map(|(id, _)| *id).collect()
    }
}
