//! The simulated operators of a run whose committee changes. They sign the amendments, and deal
//! with the validators that have left.

use std::sync::Arc;

use tidemark_types::{Change, Contact, Council, Limits, Member, ValidatorId, ValidatorSet};

use super::{Due, World};
use crate::disk::SimDisk;
use crate::founding::{Founding, limits};
use crate::scenario::{Aftermath, Term, tolerates};

/// How often the operators look at the mesh.
const ROUND_MS: u64 = 500;

impl World<'_> {
    pub(super) fn operate(&mut self) {
        self.propose_next_term();
        self.dismiss_leavers();
        self.agenda.add(self.agenda.now() + ROUND_MS, Due::Operate);
    }

    /// Hands the amendment for the next committee to one validator, if it is time and enough
    /// of its members are sound.
    fn propose_next_term(&mut self) {
        let (present, members) = (self.newest_era().genesis.clone(), self.newest_era().members);
        let next = self.scenario.terms.get(self.newest_era().term() + 1);
        let is_due = |term: &&Term| {
            term.at <= self.agenda.now() && tolerates(&[term.members], self.unsound())
        };
        let Some(&term) = next.filter(is_due) else {
            return;
        };
        let expires = present.epoch_at(present.charter().start_ms + self.scenario.calm_at);
        let signers = (members | term.members).iter();
        let signed = present
            .draft(
                Change::Committee(self.council(term, present.council())),
                expires,
            )
            .sign(&present, signers.map(|it| &self.founding.keys[it.index()]));
        let to = self.dice.some_of(members, 1);
        self.hand_in(to, &Arc::new(signed));
    }

    fn council(&self, term: Term, before: &Council) -> Council {
        let validators = self.founding.members(term.members);
        let contact = |(operator, Member { name, .. }): (ValidatorId, &Member)| Contact {
            name: name.clone(),
            peer: String::new(),
            api: Founding::url(operator),
        };
        Council {
            contacts: term.members.iter().zip(&validators).map(contact).collect(),
            validators,
            coin: self.founding.coin(term.members).public.clone(),
            limits: Limits {
                window: before.limits.window,
                late_window: before.limits.late_window,
                ..limits(term.limits, 0)
            },
            registrar: before.registrar.clone(),
            version: before.version + 1,
        }
    }

    /// As the guide says, a leaver may go once the anchor log has a batch of the new committee. Some are
    /// switched off for good, and some are left running. A liar may go back to its old era instead.
    fn dismiss_leavers(&mut self) {
        let committees = self.scenario.committees();
        let (past, needed) = committees.split_at(self.eras[&self.anchor_log.oldest_era()].term());
        let all_of = |sets: &[ValidatorSet]| sets.iter().flat_map(|it| it.iter()).collect();
        let (past, needed): (ValidatorSet, ValidatorSet) = (all_of(past), all_of(needed));
        for leaver in (past - needed - self.dismissed).iter() {
            if self.dice.percent(70) {
                continue;
            }
            self.dismissed.insert(leaver);
            for host in self.hosts_of(ValidatorSet::of(leaver)) {
                if self.liars.contains(leaver) {
                    self.linger(host);
                } else if self.dice.percent(50) {
                    self.crash(host, Aftermath::Intact);
                }
            }
        }
    }

    /// Restarts a liar from its last backup of an era that has since ended, if it has one, and keeps
    /// the news from it. It will then lie to anyone who comes back to that era.
    pub(super) fn linger(&mut self, index: usize) {
        let (id, oldest) = (self.hosts[index].id, self.oldest_at_work());
        let is_in_old_era = |disk: &&SimDisk| {
            let era = disk.genesis.at(disk.next_epoch()).number();
            era < oldest && self.eras[&era].members.contains(id)
        };
        if let Some(backup) = self.hosts[index]
            .backups
            .iter()
            .rfind(is_in_old_era)
            .cloned()
        {
            self.log.note(id, format_args!("lingers in an old era"));
            self.crash(index, Aftermath::Intact);
            (self.hosts[index].disk, self.hosts[index].lingers) = (backup, true);
            self.revive(index);
        }
    }
}
