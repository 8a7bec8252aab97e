//! The simulated operators of a run whose committee changes. They sign the amendments, and deal
//! with the validators that have left.

use std::sync::Arc;

use tidemark_protocol::{Phase, ShellInput};
use tidemark_types::{Change, Contact, Council, Limits, Member, ValidatorId, ValidatorSet};

use super::host::Local;
use super::inbox::Arrival;
use super::{Due, World};
use crate::founding::limits;
use crate::scenario::{Aftermath, Term};

/// How often the operators look at the mesh.
const ROUND_MS: u64 = 500;

impl World<'_> {
    pub(super) fn operate(&mut self) {
        self.propose_next_term();
        self.dismiss_leavers();
        (0..self.hosts.len()).for_each(|host| self.follow(host));
        self.agenda.add(self.agenda.now() + ROUND_MS, Due::Operate);
    }

    /// Hands the amendment for the next committee to one validator, if it is time.
    fn propose_next_term(&mut self) {
        let (present, members) = (self.newest_era().genesis.clone(), self.newest_era().members);
        let next = self.scenario.terms.get(self.eras.len());
        let Some(&term) = next.filter(|term| term.at <= self.agenda.now()) else {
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
        let contact = |Member { name, .. }: &Member| Contact {
            name: name.clone(),
            peer: String::new(),
            api: String::new(),
        };
        Council {
            contacts: validators.iter().map(contact).collect(),
            validators,
            coin: self.founding.coin(term.members).public.clone(),
            limits: Limits {
                window: before.limits.window,
                late_window: before.limits.late_window,
                ..limits(term.limits, 0)
            },
            registrar: before.registrar,
            version: before.version + 1,
        }
    }

    /// As the guide says, a leaver may go once the new committee has signed a batch. Some are
    /// switched off for good, and some are left running. A liar may go back to its old era instead.
    fn dismiss_leavers(&mut self) {
        let committees = self.scenario.committees();
        let (past, needed) = committees.split_at(self.oldest_at_work());
        let all_of = |sets: &[ValidatorSet]| sets.iter().flat_map(|it| it.iter()).collect();
        let (past, needed): (ValidatorSet, ValidatorSet) = (all_of(past), all_of(needed));
        for leaver in (past - needed - self.dismissed).iter() {
            if self.dice.percent(70) {
                continue;
            }
            self.dismissed.insert(leaver);
            for host in self.hosts_of(ValidatorSet::of(leaver)) {
                if self.liars.contains(leaver) {
                    self.linger(host, leaver);
                } else if self.dice.percent(50) {
                    self.crash(host, Aftermath::Intact);
                }
            }
        }
    }

    /// Restarts a removed liar from a backup on which its last era has not ended, and keeps the news
    /// from it. It will then lie to anyone who comes back to that era.
    fn linger(&mut self, index: usize, liar: ValidatorId) {
        self.log.note(liar, format_args!("lingers in its old era"));
        self.crash(index, Aftermath::Intact);
        let last = self.eras.iter().rposition(|it| it.members.contains(liar));
        let end = self.eras[last.expect("it had a seat") + 1]
            .era()
            .first_epoch;
        let host = &mut self.hosts[index];
        let backup = host.backups.iter().rfind(|it| it.next_epoch() < end);
        host.disk = backup.expect("the first backup has no batches").clone();
        host.lingers = true;
        self.revive(index);
    }

    /// Simulates the part of a process that fetches handovers and batches over HTTP. It reads from
    /// the anchor log, which the storm does not affect, and from honest validators that are up.
    fn follow(&mut self, index: usize) {
        let (now, host) = (self.agenda.now(), &mut self.hosts[index]);
        let Some(status) = host.status(now).filter(|_| !host.lingers) else {
            return;
        };
        let is_ready = status
            .seat
            .is_some_and(|(_, seat)| seat.phase == Phase::Serving && seat.quorum && !seat.behind);
        let (known, mut news) = (host.disk.genesis.newest().number(), Vec::new());
        for header in self.genesis.handovers_after(known).filter(|_| !is_ready) {
            host.disk.learn(header);
            news.push(ShellInput::Handover(header.clone()));
        }
        let sources = self.scenario.everyone() - self.liars - ValidatorSet::of(host.id);
        let held = host.disk.amendments_named();
        let source = &self.hosts[self.dice.one_of(sources).index()];
        if source.status(now).is_some() {
            let amendments = source.disk.amendments_named().into_iter();
            news.extend(
                amendments
                    .filter(|it| !held.contains(it))
                    .map(ShellInput::Amendment),
            );
            // A source that has skipped lacks what we want, and then we skip too.
            let batches = source.disk.archive.range(status.next_epoch..);
            let batches = batches.filter(|_| status.wants_batches);
            let mut batches = batches.map(|(_, batch)| batch.clone()).peekable();
            let skip = batches.next_if(|first| first.epoch() > status.next_epoch);
            news.extend(skip.map(ShellInput::Skip));
            news.extend(batches.map(ShellInput::Batch));
        }
        for news in news {
            self.later(now, index, Local::Input(Arrival::News(news)));
        }
    }
}
