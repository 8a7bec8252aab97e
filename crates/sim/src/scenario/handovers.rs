//! The committees of a run, and how they are drawn.

use tidemark_types::{ValidatorId, ValidatorSet};

use super::{Aftermath, Blow, Harm, Scenario};
use crate::dice::Dice;
use crate::founding::{EPOCH_MS, Founding};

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
        terms.push(Term {
            at: last.at + dice.magnitude(storm_epochs * EPOCH_MS / 2),
            members,
            limits: dice.roll(0..=Founding::VARIANTS - 1) * dice.roll(0..=1),
        });
    }
    (terms, operators)
}

impl Scenario {
    /// Has one validator sleep through a handover, and wake late in the storm.
    pub(super) fn add_sleeper(&mut self, dice: &mut Dice) {
        let handover = dice.roll(1..=self.terms.len() as u64 - 1) as usize;
        let sleeper = dice.some_of(self.terms[handover - 1].members, 1);
        let start = dice.roll(0..=self.terms[handover].at + 3 * EPOCH_MS);
        let harm = dice.pick(&[
            Harm::Crash(sleeper, Aftermath::Intact),
            Harm::Suspend(sleeper),
            Harm::Partition(sleeper),
        ]);
        let end = self.calm_at - dice.magnitude(2 * EPOCH_MS);
        self.blows.push(Blow {
            span: start..end.max(start),
            harm,
        });
    }
}
