//! The committees of a run, and how they are drawn.

use tidemark_types::{ValidatorId, ValidatorSet};

use super::draw::lost_disk;
use super::{Aftermath, EPOCH_MS, Harm, LIMIT_VARIANTS, Role, Scenario};
use crate::dice::Dice;
use crate::liar::Attack;

/// One committee of a run. Its members are identified by their indexes in [`Scenario::roles`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Term {
    /// When its operators first submit the amendment for it. They also wait until the previous
    /// committee has taken over.
    pub at: u64,
    /// Who is in it.
    pub members: ValidatorSet,
    /// Which set of limits it has. The windows stay as they are, and the founders have the
    /// scenario's limits.
    pub limits: u64,
}

/// The most operators in a run whose committee changes. Each different committee needs a key
/// ceremony, which costs more than a run, so there must not be many.
pub(super) const MOST_OPERATORS: usize = 9;

/// Whether none of these committees has more than its f among the `faulty`.
pub(crate) fn tolerates(committees: &[ValidatorSet], faulty: ValidatorSet) -> bool {
    let within_f = |members: &ValidatorSet| (*members & faulty).len() * 3 < members.len();
    committees.iter().all(within_f)
}

/// Draws the founders and up to three later committees, and says how many operators there are.
pub(super) fn terms(dice: &mut Dice, founders: usize, storm_epochs: u64) -> (Vec<Term>, usize) {
    let operators = (founders + dice.pick(&[0, 1, 1, 2, 4])).min(MOST_OPERATORS);
    let everyone: ValidatorSet = (0..operators as u8).map(ValidatorId).collect();
    // The outsiders' keys come first or last, so that a change of members may renumber them all.
    let skipped = dice.pick(&[0, operators - founders]);
    let mut terms = vec![Term {
        at: 0,
        members: everyone.iter().skip(skipped).take(founders).collect(),
        limits: 0,
    }];
    for _ in 0..dice.pick(&[1, 1, 1, 2, 3]) {
        let last = terms[terms.len() - 1];
        let (size, outside) = (dice.pick(&[4, 4, 5, 7]), everyone - last.members);
        let members = match dice.roll(0..=4) {
            0 => last.members,
            1 | 2 if outside.len() >= 4 => dice.some_of(outside, 4),
            1..=3 if !outside.is_empty() => {
                (last.members - dice.some_of(last.members, 1)) | dice.some_of(outside, 1)
            }
            _ => dice.some_of(everyone, size),
        };
        // Ceremonies are shared, so a committee that came back would have the coin that it erased.
        if members != last.members && terms.iter().any(|term| term.members == members) {
            continue;
        }
        terms.push(Term {
            at: last.at + dice.magnitude(storm_epochs * EPOCH_MS / 2),
            members,
            limits: dice.roll(0..=LIMIT_VARIANTS - 1) * dice.roll(0..=1),
        });
    }
    (terms, operators)
}

impl Scenario {
    /// Has one validator sleep through a handover, and wake late in the storm.
    pub(super) fn add_sleeper(&mut self, dice: &mut Dice) {
        let handover = dice.roll(1..=self.terms.len() as u64 - 1) as usize;
        let sleeper = dice.some_of(self.terms[handover - 1].members, 1);
        let start = dice.magnitude(self.terms[handover].at + 3 * EPOCH_MS);
        let harm = dice.pick(&[
            Harm::Crash(sleeper, Aftermath::Intact),
            Harm::Suspend(sleeper),
            Harm::Partition(sleeper),
        ]);
        // It must have time to fall below its peers' floor.
        self.calm_at = self.calm_at.max(start + dice.roll(4..=8) * EPOCH_MS);
        let end = self.calm_at - dice.magnitude(2 * EPOCH_MS);
        self.deal(start..end, harm);
        if dice.percent(50) {
            self.recast(self.terms[handover].members - sleeper, Attack::Beckon);
        }
    }

    /// Ends the storm with all that it would take to revive the first era. Some founders have slept
    /// since before the handover, another loses its disk, and the removed liars go back. They are then cut
    /// off from everyone who could tell them that the era is over.
    pub(super) fn add_revival(&mut self, dice: &mut Dice) {
        let founders = self.founders();
        self.recast(founders - self.terms[1].members, Attack::Reminisce);
        let (honest, faults) = (founders - self.liars(), (founders.len() - 1) / 3);
        let sleepers = dice.some_of(honest, faults);
        let loser = dice.some_of(honest - sleepers, 1);
        let asleep_at = dice.magnitude(2 * EPOCH_MS);
        for term in &mut self.terms[1..] {
            term.at += 2 * EPOCH_MS;
        }
        let at = self.calm_at.max(self.terms[1].at + 6 * EPOCH_MS);
        self.calm_at = at + dice.roll(EPOCH_MS..=3 * EPOCH_MS);
        self.deal(asleep_at..at, Harm::Crash(sleepers, Aftermath::Intact));
        self.deal(
            at..self.calm_at,
            Harm::Partition(sleepers | loser | self.liars()),
        );
        self.deal(at..at, Harm::Linger);
        self.deal(at..at + 1, Harm::Crash(loser, lost_disk(dice)));
    }

    /// Has as many of these operators as may be faulty make one attack. Nobody else is then faulty.
    fn recast(&mut self, liars: ValidatorSet, attack: Attack) {
        self.blows
            .retain(|blow| !matches!(blow.harm, Harm::StepClock(..)));
        self.roles.fill(Role::Honest);
        for liar in liars.iter() {
            if tolerates(&self.committees(), self.liars() | ValidatorSet::of(liar)) {
                self.roles[liar.index()] = Role::Liar(vec![attack]);
            }
        }
    }

    /// Often adds an attack that suits a blow to those that the liars make.
    pub(super) fn teach_liars(&mut self, dice: &mut Dice, attack: Attack) {
        let (is_taught, is_alone) = (dice.percent(60), dice.percent(50));
        for role in self.roles.iter_mut().filter(|_| is_taught) {
            if let Role::Liar(attacks) = role {
                attacks.retain(|known| !is_alone && *known != attack);
                attacks.push(attack);
            }
        }
    }
}
