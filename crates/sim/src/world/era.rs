//! What the simulation knows of each era.
//!
//! Every era numbers its validators from 0, so one key may have several numbers in a run. The
//! scenario, the network and the log therefore name *operators*, by their indexes in
//! [`Scenario::roles`](crate::Scenario::roles). The protocol and the watch name *seats*. While the
//! committee has never changed, the two are the same.

use std::sync::Arc;

use tidemark_types::{Epoch, Era, Genesis, ValidatorId, ValidatorSet};

use super::amnesia::EraAmnesia;
use crate::founding::Founding;
use crate::watch::Watch;

pub(super) struct SimEra {
    /// It dereferences to this era.
    pub genesis: Arc<Genesis>,
    /// The operators in its committee. Both they and the seats are in the order of their keys.
    pub members: ValidatorSet,
    /// Those whose last reported phase is `Serving`.
    pub serving: ValidatorSet,
    pub watch: Watch,
    pub amnesia: EraAmnesia,
}

impl SimEra {
    fn new(genesis: Genesis, founding: &Founding, liars: ValidatorSet) -> Self {
        let genesis = Arc::new(genesis);
        let members = founding.operators(&genesis);
        let keys = members.iter().map(|it| founding.keys[it.index()].clone());
        Self {
            watch: Watch::new(genesis.clone(), keys.collect(), seats(members, liars)),
            amnesia: EraAmnesia::default(),
            serving: ValidatorSet::EMPTY,
            genesis,
            members,
        }
    }

    pub fn era(&self) -> &Era {
        self.genesis.era()
    }

    /// Which of the scenario's committees it has. Each speaks the next version of the protocol.
    pub fn term(&self) -> usize {
        self.genesis.council().version as usize - 1
    }

    pub fn seat_of(&self, operator: ValidatorId) -> ValidatorId {
        let seat = self.members.iter().position(|it| it == operator);
        ValidatorId(seat.expect("the operator is in this committee") as u8)
    }

    pub fn operator_of(&self, seat: ValidatorId) -> ValidatorId {
        let operator = self.members.iter().nth(seat.index());
        operator.expect("the committee has this seat")
    }

    /// The seats of those of these operators that have one.
    pub fn seats_of(&self, operators: ValidatorSet) -> ValidatorSet {
        seats(self.members, operators)
    }

    pub fn trusts(&self, operator: ValidatorId) -> bool {
        self.watch.trusts(self.seat_of(operator))
    }
}

fn seats(members: ValidatorSet, operators: ValidatorSet) -> ValidatorSet {
    let seated = (0..).map(ValidatorId).zip(members.iter());
    seated
        .filter(|(_, operator)| operators.contains(*operator))
        .map(|(seat, _)| seat)
        .collect()
}

impl super::World<'_> {
    /// Adds the eras that a genesis is the first to know of. Those that a rescue has replaced stay,
    /// since a validator that has not heard of the rescue may still act in them.
    pub(super) fn follow(&mut self, genesis: &Arc<Genesis>) {
        for era in genesis.eras() {
            let new = || SimEra::new(genesis.in_era(era), &self.founding, self.liars);
            self.eras.entry(era.number()).or_insert_with(new);
        }
        if genesis.newest().number() > self.genesis.newest().number() {
            self.genesis = genesis.clone();
            self.clients.follow(genesis);
        }
    }

    pub(super) fn era_mut(&mut self, number: u64) -> &mut SimEra {
        self.eras.get_mut(&number).expect("the era is known")
    }

    pub(super) fn newest_era(&self) -> &SimEra {
        &self.eras[&self.genesis.newest().number()]
    }

    pub(super) fn era_at(&self, epoch: Epoch) -> &SimEra {
        &self.eras[&self.genesis.at(epoch).number()]
    }

    /// The era that signed the last final batch, or that the last rescue began. Earlier ones are no
    /// longer needed.
    pub(super) fn oldest_at_work(&self) -> u64 {
        oldest_at_work(&self.genesis, Epoch(self.chain.len() as u64))
    }
}

/// The oldest era that a chain still needs, if it lacks this epoch.
pub(super) fn oldest_at_work(genesis: &Genesis, next_epoch: Epoch) -> u64 {
    let rescued = genesis.last_restart().map_or(0, |it| it.era);
    rescued.max(genesis.at(next_epoch.minus(1)).number())
}
