//! The simulated operators and registrar of a run whose committee changes. They hold ceremonies,
//! sign amendments, and switch off the validators that have left.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock, OnceLock};

use parking_lot::Mutex;
use tidemark_ceremony::CeremonyCoin;
use tidemark_types::{
    Change, Charter, Contact, Council, Genesis, Limits, Member, Membership, SecretKey, ValidatorId,
    ValidatorSet,
};

use super::EraWorld;
use super::machine::EraLocal;
use crate::dice::Dice;
use crate::founding::{Founding, limits};
use crate::scenario::{Aftermath, Scenario, Term};

pub(super) struct Operators {
    /// Has the submitters' keys.
    pub founding: Arc<Founding>,
    /// By machine, and in ascending order.
    pub keys: Vec<SecretKey>,
    /// Each term's members and coin.
    coins: Vec<(ValidatorSet, Arc<CeremonyCoin>)>,
    registrar: SecretKey,
    switched_off: ValidatorSet,
}

impl Operators {
    pub fn found(scenario: &Scenario) -> (Self, Arc<Genesis>) {
        let mut dice = Dice::new("machines", 0);
        let registrar = SecretKey::from_seed(dice.bytes());
        let mut keys: Vec<_> = scenario
            .roles
            .iter()
            .map(|_| SecretKey::from_seed(dice.bytes()))
            .collect();
        keys.sort_by_key(SecretKey::public);
        let coins = scenario
            .terms
            .iter()
            .map(|term| (term.members, coin(&keys, term.members)))
            .collect();
        let founding = Founding::of(&Scenario {
            limits: scenario.terms[0].limits,
            ..Scenario::quiet(4, 0, 0)
        });
        let operators = Self {
            founding,
            keys,
            coins,
            registrar,
            switched_off: ValidatorSet::EMPTY,
        };
        let charter = Charter {
            validators: operators.members(scenario.terms[0].members),
            coin: operators.coins[0].1.public.clone(),
            registrar: Some(operators.registrar.public()),
            ..operators.founding.genesis.charter().clone()
        };
        (
            operators,
            Arc::new(Genesis::new(charter).expect("the charter is sound")),
        )
    }

    /// A machine's share of every coin that it will need.
    pub fn shares_of(&self, machine: ValidatorId) -> Vec<Vec<u8>> {
        let share = |(members, coin): &(ValidatorSet, Arc<CeremonyCoin>)| {
            Some(coin.shares[members.iter().position(|member| member == machine)?].clone())
        };
        self.coins.iter().filter_map(share).collect()
    }

    /// A machine's number as a validator of an era.
    pub fn seat_of(&self, era: &Membership, machine: ValidatorId) -> Option<ValidatorId> {
        let seat = self
            .machines_of(era)
            .iter()
            .position(|member| member == machine)?;
        Some(ValidatorId(seat as u8))
    }

    /// The machine of one of an era's validators.
    pub fn machine_of(&self, era: &Membership, validator: ValidatorId) -> Option<ValidatorId> {
        self.machines_of(era).iter().nth(validator.index())
    }

    pub fn machines_of(&self, era: &Membership) -> ValidatorSet {
        self.coins[era.editions().committee.number as usize].0
    }

    fn members(&self, machines: ValidatorSet) -> Vec<Member> {
        let key = |machine: ValidatorId| self.keys[machine.index()].public();
        machines
            .iter()
            .map(|it| Member {
                name: format!("v{it}"),
                key: key(it),
            })
            .collect()
    }

    fn council(&self, number: usize, term: Term, before: &Council) -> Council {
        let validators = self.members(term.members);
        let contact = |Member { name, .. }: &Member| Contact {
            name: name.clone(),
            peer: String::new(),
            api: String::new(),
        };
        let Limits {
            window,
            late_window,
            ..
        } = before.limits;
        Council {
            contacts: validators.iter().map(contact).collect(),
            validators,
            coin: self.coins[number].1.public.clone(),
            limits: Limits {
                window,
                late_window,
                ..limits(term.limits, 0)
            },
            registrar: before.registrar,
            version: before.version + 1,
        }
    }
}

/// The coin of some machines. A ceremony costs more than a run, so runs share them.
fn coin(keys: &[SecretKey], members: ValidatorSet) -> Arc<CeremonyCoin> {
    type Held = BTreeMap<(usize, u128), Arc<OnceLock<Arc<CeremonyCoin>>>>;
    static HELD: LazyLock<Mutex<Held>> = LazyLock::new(Mutex::default);
    let held = HELD
        .lock()
        .entry((keys.len(), members.0))
        .or_default()
        .clone();
    let keys: Vec<_> = members
        .iter()
        .map(|member| keys[member.index()].clone())
        .collect();
    held.get_or_init(|| Arc::new(tidemark_ceremony::in_memory(&keys)))
        .clone()
}

impl EraWorld<'_> {
    /// Hands the next amendment of each kind to some validator, and may switch a leaver off for
    /// good.
    pub(super) fn operate(&mut self) {
        let (genesis, now) = (self.genesis.clone(), self.agenda.now());
        let (present, last) = (
            &genesis.newest().membership,
            self.anchor_log.last().cloned(),
        );
        let members = self.operators.machines_of(present);
        let expires = genesis.epoch_at(genesis.charter().start_ms + self.scenario.calm_at);

        let next = present.editions().committee.number as usize + 1;
        if let Some(&term) = self.scenario.terms.get(next).filter(|term| term.at <= now) {
            let council = self.operators.council(next, term, present.council());
            let signers = (members | term.members)
                .iter()
                .map(|it| &self.operators.keys[it.index()]);
            let signed = present
                .draft(Change::Committee(council), expires)
                .sign(present, signers);
            let to = self.dice.one_of(members);
            self.soon(0, to, EraLocal::Amendment(Arc::new(signed)));
        }
        // The registry changes too, so that newcomers have amendments to fetch.
        if let Some(last) = last.as_ref().filter(|_| self.dice.percent(10)) {
            let edition = last.header().schedule.newest().editions.registry;
            let mut amendment = genesis.draft(Change::Registry(Default::default()), expires);
            (amendment.number, amendment.previous) = (edition.number + 1, edition.hash);
            let signed = amendment.sign(&genesis, [&self.operators.registrar]);
            let to = self.dice.one_of(members);
            self.soon(0, to, EraLocal::Amendment(Arc::new(signed)));
        }

        // As the guide says, a leaver may go once the new committee has signed a batch.
        let signers = last.map_or(0, |batch| genesis.at(batch.epoch()).number()) as usize;
        let (past, needed) = self.scenario.terms.split_at(signers);
        let all_of = |terms: &[Term]| {
            terms
                .iter()
                .fold(ValidatorSet::EMPTY, |all, it| all | it.members)
        };
        for leaver in (all_of(past) - all_of(needed) - self.operators.switched_off).iter() {
            if self.dice.percent(30) {
                self.operators.switched_off.insert(leaver);
                self.crash(leaver, Aftermath::Intact);
            }
        }
    }
}
