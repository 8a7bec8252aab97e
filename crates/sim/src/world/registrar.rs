//! A simulated registrar that amends the [guests] all through a run, and the checks on the result.
//!
//! In the storm it sends random validators all kinds of amendment: two with the same number,
//! replays, forgeries, and some that expire at once. In the calm it sends one more, which must be
//! applied without delay.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidemark_types::{
    Access, Amendment, AmendmentLog, Change, Claim, Edition, Epoch, FinalBatch, Genesis, Hash,
    Membership, Project, ProjectId, Registration, Registry, RegistryChange, Schedule,
    SignedAmendment, SubmitterId, ValidatorSet,
};

use super::clients::PlannedCall;
use super::host::Local;
use super::inbox::Arrival;
use super::{Due, World};
use crate::EPOCH_MS;
use crate::dice::Dice;
use crate::guests;
use crate::log::Rule;
use crate::scenario::RESUME_MS;

/// A second implementation of what the guests may do, so that a bug in the real registry shows up.
#[derive(Clone, Default)]
struct Rights {
    projects: BTreeMap<ProjectId, Access>,
    submitters: BTreeMap<SubmitterId, Guest>,
}

#[derive(Clone, Default)]
struct Guest {
    /// Which of its keys it was last given.
    turn: u32,
    revoked: bool,
    assigned: BTreeSet<ProjectId>,
}

impl Rights {
    fn allow(&self, claim: &Claim) -> bool {
        let Some(guest) = self.submitters.get(&claim.submitter) else {
            return false;
        };
        let has_access = match self.projects.get(&claim.project) {
            Some(Access::Open) => true,
            Some(Access::Restricted) => guest.assigned.contains(&claim.project),
            Some(Access::Retired) | None => false,
        };
        has_access && !guest.revoked && claim.hash == guests::content(guest.turn)
    }

    /// Changes one project and one submitter, and gives their new records.
    fn change(&mut self, genesis: &Genesis, dice: &mut Dice) -> RegistryChange {
        let mut draw =
            |known: usize| dice.roll(0..=known.min(guests::MOST as usize - 1) as u64) as u32;
        let project = ProjectId(genesis.registry().project_count() + draw(self.projects.len()));
        let submitter =
            SubmitterId(genesis.registry().submitter_count() + draw(self.submitters.len()));

        let access = self.projects.entry(project).or_insert(Access::Open);
        if *access != Access::Retired {
            *access = dice.pick(&[
                Access::Open,
                Access::Restricted,
                Access::Restricted,
                Access::Retired,
            ]);
        }
        let project = Project {
            project,
            name: Some(format!("guest-{project}")),
            access: *access,
        };

        let is_new = !self.submitters.contains_key(&submitter);
        let guest = self.submitters.entry(submitter).or_default();
        guest.assigned = self
            .projects
            .keys()
            .copied()
            .filter(|_| dice.percent(60))
            .collect();
        if !is_new && dice.percent(60) && guest.turn + 1 < guests::KEYS {
            (guest.turn, guest.revoked) = (guest.turn + 1, false);
        } else if !is_new && dice.percent(50) {
            guest.revoked = true;
        }
        let key = (!guest.revoked).then(|| guests::key(submitter, guest.turn).public());
        let submitter = Registration {
            submitter,
            key,
            projects: guest.assigned.iter().copied().collect(),
        };
        RegistryChange {
            projects: vec![project],
            submitters: vec![submitter],
        }
    }
}

/// An edition that the registrar has really signed, or the founding one.
#[derive(Clone)]
struct SignedEdition {
    amendment: Option<Arc<SignedAmendment>>,
    membership: Membership,
    rights: Rights,
}

pub(super) struct Registrar {
    dice: Dice,
    editions: BTreeMap<Hash, SignedEdition>,
    /// The amendment that was handed in during the calm, and the last batch that may apply it.
    owed: Option<(Edition, Epoch)>,
}

impl Registrar {
    pub fn new(genesis: &Genesis, seed: u64) -> Self {
        let founding = SignedEdition {
            amendment: None,
            membership: Membership::clone(genesis),
            rights: Rights::default(),
        };
        Self {
            dice: Dice::new("registrar", seed),
            editions: [(genesis.hash(), founding)].into(),
            owed: None,
        }
    }

    /// Signs a change that follows an edition.
    fn sign(&mut self, genesis: &Genesis, after: Hash, expires: Epoch) -> Arc<SignedAmendment> {
        let SignedEdition {
            membership,
            mut rights,
            ..
        } = self.editions[&after].clone();
        let draft = membership.draft(
            Change::Registry(rights.change(genesis, &mut self.dice)),
            expires,
        );
        let membership = membership
            .apply(&draft)
            .expect("the registrar keeps the rules");
        let signed = Arc::new(draft.sign(genesis, [&guests::registrar_key()]));
        self.editions.insert(
            signed.amendment.hash(),
            SignedEdition {
                amendment: Some(signed.clone()),
                membership,
                rights,
            },
        );
        signed
    }

    /// The amendments that a batch names, which the anchor log keeps with it.
    pub fn named_by(&self, batch: Option<&Arc<FinalBatch>>) -> AmendmentLog {
        let find = |hash: Hash| self.editions.get(&hash)?.amendment.clone();
        let last = batch.and_then(|it| find(it.header().schedule.newest().editions.registry.hash));
        let mut log = AmendmentLog::default();
        for signed in std::iter::successors(last, |it| find(it.amendment.previous)) {
            log.insert(signed);
        }
        log
    }

    /// An amendment that would be the next, had the registrar signed it.
    fn forge(&mut self, genesis: &Genesis, after: Hash) -> Arc<SignedAmendment> {
        let SignedEdition {
            membership, rights, ..
        } = &self.editions[&after];
        let change = Change::Registry(rights.clone().change(genesis, &mut self.dice));
        let draft = membership.draft(change, Epoch(u64::MAX));
        let other = Amendment {
            expires: Epoch(0),
            ..draft.clone()
        };
        Arc::new(match self.dice.roll(0..=2) {
            0 => draft.sign(genesis, []),
            1 => draft.sign(genesis, [&guests::key(SubmitterId(0), 0)]),
            _ => SignedAmendment {
                amendment: draft,
                ..other.sign(genesis, [&guests::registrar_key()])
            },
        })
    }
}

impl World<'_> {
    fn newest_edition(&self) -> Edition {
        let newest = self
            .chain
            .last()
            .map(|batch| batch.header().schedule.newest().editions);
        newest.unwrap_or(self.founding.genesis.editions()).registry
    }

    /// Takes the registrar's next action, and sends one guest's submission.
    pub(super) fn amend(&mut self) {
        let (genesis, now) = (self.founding.genesis.clone(), self.agenda.now());
        let (epoch, after) = (Epoch(now / EPOCH_MS), self.newest_edition().hash);
        let (everyone, calm_at) = (self.newest_era().members, self.scenario.calm_at);
        let faults = self.newest_era().genesis.committee().faults();
        let in_office = self.era_at(epoch).members;
        let registrar = &mut self.registrar;
        if !registrar.editions.contains_key(&after) {
            return self
                .log
                .fail(Rule::Amendments, format_args!("{after:?} was never signed"));
        }

        let dice = &mut registrar.dice;
        let named = epoch.minus(dice.pick(&[0, 0, 0, 1]));
        let size = if self.scenario.traffic.bundled > 0 {
            dice.pick(&[1, 2])
        } else {
            1
        };
        let guest = guests::bundle(&genesis, dice, named, size);
        let guest = guest.into_iter().map(|it| (it, false)).collect();
        self.agenda.add(
            now,
            Due::Call(PlannedCall::of_many(dice.one_of(in_office), guest, true)),
        );
        let next_at = now + dice.roll(1..=EPOCH_MS / 3);
        let (to, deed) = (dice.up_to(everyone, 2), dice.roll(0..=9));
        // Whatever is left pending when the storm ends must not stand in the way of the last
        // amendment.
        let expires = epoch
            .plus(dice.pick(&[0, 1, 3]))
            .min(Epoch(calm_at / EPOCH_MS));
        if now >= calm_at + RESUME_MS {
            let to = dice.some_of(everyone, faults + 1);
            let signed = registrar.sign(&genesis, after, Epoch(u64::MAX));
            let edition = Edition {
                number: signed.amendment.number,
                hash: signed.amendment.hash(),
            };
            // An era that has been handed over applies no more amendments.
            let due = epoch.next().max(self.genesis.newest().first_epoch);
            registrar.owed = Some((edition, due));
            return self.hand_in(to, &signed);
        }
        let earlier = Vec::from_iter(
            registrar
                .editions
                .values()
                .filter_map(|it| it.amendment.clone()),
        );
        let signed = match deed {
            0..=3 => Some(registrar.sign(&genesis, after, expires)),
            4 => Some(registrar.forge(&genesis, after)),
            5 if !earlier.is_empty() => Some(registrar.dice.pick(&earlier)),
            _ => None,
        };
        signed.inspect(|signed| self.hand_in(to, signed));
        self.agenda
            .add(next_at.min(calm_at + RESUME_MS), Due::Amend);
    }

    pub(super) fn hand_in(&mut self, to: ValidatorSet, signed: &Arc<SignedAmendment>) {
        for index in 0..self.hosts.len() {
            let host = &self.hosts[index];
            if to.contains(host.id) && host.process.is_some() {
                self.log
                    .note(host.id, format_args!("is handed {:?}", signed.amendment));
                self.happen(
                    index,
                    host.life,
                    Local::Input(Arrival::Amendment(signed.clone())),
                );
            }
        }
    }

    /// The last amendment, if it has yet to be applied.
    pub(super) fn unapplied_amendment(&self) -> Option<Edition> {
        self.registrar
            .owed
            .map(|(edition, _)| edition)
            .filter(|it| *it != self.newest_edition())
    }

    /// The edition of each epoch that the anchored batches have opened.
    fn editions_by_epoch(&self) -> impl Iterator<Item = (Epoch, &SignedEdition)> {
        let terms = self
            .chain
            .iter()
            .flat_map(|batch| &batch.header().schedule.open);
        terms.filter_map(|it| {
            Some((
                it.epoch,
                self.registrar.editions.get(&it.editions.registry.hash)?,
            ))
        })
    }

    /// The registry of each epoch that an anchored batch has shown as open.
    pub(super) fn registries(&self) -> BTreeMap<Epoch, Arc<Registry>> {
        self.editions_by_epoch()
            .map(|(epoch, it)| (epoch, it.membership.registry().clone()))
            .collect()
    }

    /// Checks each anchored batch's amendment and its guests' entries, and counts those entries.
    pub(super) fn judge_amendments(&mut self) -> usize {
        let genesis = &self.founding.genesis;
        let mut rights: BTreeMap<_, _> = self
            .editions_by_epoch()
            .map(|(epoch, it)| (epoch, &it.rights))
            .collect();
        // A gap that a rescue gave up may once have carried votes. It has the last registry that the rescue kept.
        let headers = self.chain.iter().map(|it| it.header());
        for gap in headers.filter(|it| it.is_gap() && it.is_given_up()) {
            let reopened = (self.genesis.redeemable_restarts()).flat_map(|it| &it.schedule.open);
            let kept = reopened
                .map(|it| it.epoch)
                .filter(|it| *it < gap.epoch)
                .max();
            let kept = kept.and_then(|it| rights.get(&it).copied());
            rights.extend(kept.map(|it| (gap.epoch, it)));
        }
        let (mut before, mut votes, mut wrongs) = (
            Schedule::at_genesis(genesis).newest().editions,
            0,
            Vec::new(),
        );
        for batch in &self.chain {
            let (epoch, after) = (batch.epoch(), batch.header().schedule.newest().editions);
            if after.registry != before.registry
                && !self.may_apply(batch, before.registry, after.registry)
            {
                wrongs.push(format!("batch {epoch} goes from {before:?} to {after:?}"));
            }
            before = after;
            let claims = batch.entries.iter().map(|entry| entry.claim);
            for claim in claims.filter(|it| genesis.registry().submitter(it.submitter).is_none()) {
                votes += 1;
                // A redeemed claim is judged by the registry of an epoch that could have carried it.
                let window = claim.window(genesis);
                let is_redeemed = epoch > *window.end()
                    && (self.genesis.is_redeemable(&claim) || self.is_given_up(claim.epoch));
                let judges = if is_redeemed { window } else { epoch..=epoch };
                if !rights.range(judges).any(|it| it.1.allow(&claim)) {
                    wrongs.push(format!(
                        "batch {epoch} lists {claim:?}, which its registry forbids"
                    ));
                }
            }
        }
        wrongs
            .iter()
            .for_each(|wrong| self.log.fail(Rule::Amendments, format_args!("{wrong}")));
        votes
    }

    fn may_apply(&self, batch: &FinalBatch, before: Edition, after: Edition) -> bool {
        let signed = self
            .registrar
            .editions
            .get(&after.hash)
            .and_then(|it| it.amendment.as_ref());
        let due = self
            .registrar
            .owed
            .filter(|(edition, _)| *edition == after)
            .map(|(_, due)| due);
        signed.is_some_and(|signed| {
            let Amendment {
                number,
                previous,
                expires,
                ..
            } = signed.amendment;
            (number, previous, after.number) == (before.number + 1, before.hash, number)
                && batch.epoch() <= due.unwrap_or(expires)
        })
    }
}
