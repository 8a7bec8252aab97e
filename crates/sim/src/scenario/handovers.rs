//! Generates random scenarios in which the committee changes, on top of the usual faults.

use tidemark_types::{Committee, ValidatorId, ValidatorSet};

use super::draw::{blows, role, tuning, weather};
use super::{Role, Scenario};
use crate::dice::Dice;
use crate::founding::{EPOCH_MS, Founding};
use crate::liar::Attack;

/// One committee of a run. Its members are identified by their indexes in [`Scenario::roles`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Term {
    /// When its operators first submit the amendment for it. They also wait until the previous
    /// committee has taken over.
    pub at: u64,
    /// Who is in it.
    pub members: ValidatorSet,
    /// Which set of limits it has. The windows stay as they are.
    pub limits: u64,
}

impl Term {
    /// How many of its members may be faulty.
    pub fn faults(&self) -> usize {
        (self.members.len() - 1) / 3
    }
}

/// How many machines there are, whether or not they are in the committee.
const MACHINES: usize = 9;

impl Scenario {
    /// The scenario of a seed in which there are up to three handovers.
    pub fn draw_handovers(seed: u64) -> Self {
        let dice = &mut Dice::new("handovers", seed);
        let everyone = Committee::new(MACHINES).expect("a mesh may have this size");
        let storm_epochs = dice.pick(&[4, 6, 6, 9, 12]);
        let terms = terms(dice, everyone.everyone(), storm_epochs);
        let mut scenario = Self {
            roles: roles(dice, &terms),
            skew_ms: dice.pick(&[0, 0, 100, 2_000]),
            tuning: tuning(dice),
            weather: weather(dice),
            blows: blows(dice, everyone, storm_epochs),
            terms,
            ..Self::quiet(
                MACHINES,
                seed,
                storm_epochs * EPOCH_MS + dice.roll(0..=EPOCH_MS),
            )
        };
        if dice.percent(25) {
            scenario.add_outage(dice, everyone, storm_epochs);
        }
        scenario
    }
}

fn terms(dice: &mut Dice, everyone: ValidatorSet, storm_epochs: u64) -> Vec<Term> {
    let limits = |dice: &mut Dice| dice.roll(0..=Founding::VARIANTS - 1) * dice.roll(0..=1);
    let founders = (0..dice.pick(&[4, 4, 4, 7])).map(ValidatorId).collect();
    let mut terms = vec![Term {
        at: 0,
        members: founders,
        limits: limits(dice),
    }];
    for _ in 0..dice.pick(&[1, 1, 2, 3]) {
        let last = terms[terms.len() - 1];
        let (size, outside) = (dice.pick(&[4, 4, 5, 7]), everyone - last.members);
        let members = match dice.roll(0..=4) {
            0 => last.members,
            1 => (last.members - dice.some_of(last.members, 1)) | dice.some_of(outside, 1),
            2 if outside.len() >= 4 => dice.some_of(outside, 4),
            _ => dice.some_of(everyone, size),
        };
        let at = last.at + dice.magnitude(storm_epochs * EPOCH_MS / 2);
        terms.push(Term {
            at,
            members,
            limits: limits(dice),
        });
    }
    terms
}

/// Chooses the liars. No one committee has more than its f, though all the committees together may.
fn roles(dice: &mut Dice, terms: &[Term]) -> Vec<Role> {
    let (mut roles, mut liars) = (vec![Role::Honest; MACHINES], ValidatorSet::EMPTY);
    let wanted = dice.pick(&[0, 0, 1, MACHINES]);
    for machine in dice
        .shuffled((0..MACHINES as u8).map(ValidatorId))
        .into_iter()
        .take(wanted)
    {
        let more = liars | ValidatorSet::of(machine);
        if terms
            .iter()
            .all(|term| (term.members & more).len() <= term.faults())
            && let role @ Role::Liar(_) = role(dice, Attack::ALL)
        {
            (roles[machine.index()], liars) = (role, more);
        }
    }
    roles
}
