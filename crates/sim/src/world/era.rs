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
    pub watch: Watch,
    pub amnesia: EraAmnesia,
}

impl SimEra {
    /// The newest era of a genesis.
    pub fn newest(genesis: &Genesis, founding: &Founding, liars: ValidatorSet) -> Self {
        let genesis = Arc::new(genesis.in_era(genesis.newest()));
        let members = founding.operators(&genesis);
        let keys = members.iter().map(|it| founding.keys[it.index()].clone());
        Self {
            watch: Watch::new(genesis.clone(), keys.collect(), seats(members, liars)),
            amnesia: EraAmnesia::default(),
            genesis,
            members,
        }
    }

    pub fn era(&self) -> &Era {
        self.genesis.era()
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
    pub(super) fn newest_era(&self) -> &SimEra {
        self.eras.last().expect("there is always era 0")
    }

    pub(super) fn era_at(&self, epoch: Epoch) -> &SimEra {
        &self.eras[self.genesis.at(epoch).number() as usize]
    }

    /// The era whose committee signed the last anchored batch. Earlier ones are no longer needed.
    pub(super) fn oldest_at_work(&self) -> usize {
        let last = Epoch(self.anchor_log.len() as u64).minus(1);
        self.genesis.at(last).number() as usize
    }
}
