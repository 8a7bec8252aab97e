//! Judges by the validators' statuses whether one more lost disk could take the last copy of a batch.

use tidemark_types::api::{State, Status};

/// Validators with the same setting do not prune at the same instant.
const SLACK: u64 = 2;

/// What a validator says of its history.
#[derive(Clone, Copy)]
pub struct Keeper {
    from: u64,
    next: u64,
    is_complete: bool,
}

impl From<&Status> for Keeper {
    fn from(status: &Status) -> Self {
        Self {
            from: status.history.kept_from.0,
            next: status.next.0,
            is_complete: status.state == State::Ready || status.history.complete,
        }
    }
}

impl Keeper {
    /// Whether it holds all that another will want, once that one has caught up.
    fn covers(&self, other: &Self) -> bool {
        let lag = if other.from > 0 {
            self.next.saturating_sub(other.next)
        } else {
            0
        };
        self.is_complete && self.from <= other.from.saturating_add(lag).saturating_add(SLACK)
    }
}

/// Whether a validator may lack history that at most f are known to hold. One that does not answer cannot say
/// what it wants, so it may want as much as any other.
pub fn has_scarce_history(validators: &[Option<Keeper>], faults: usize) -> bool {
    let (known, is_any_down) = (
        validators.iter().flatten(),
        validators.iter().any(Option::is_none),
    );
    let mut wanting = known.clone().filter(|it| is_any_down || !it.is_complete);
    wanting.any(|wanted| known.clone().filter(|it| it.covers(wanted)).count() <= faults)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn history_is_scarce_while_a_keeper_is_not_ready_unless_over_f_others_keep_as_much() {
        let says = |from, next, is_complete| {
            Some(Keeper {
                from,
                next,
                is_complete,
            })
        };
        let (keeper, pruner) = (says(0, 100, true), says(80, 100, true));
        let is_scarce = |first, second| has_scarce_history(&[first, second, pruner, pruner], 1);
        for unready in [says(0, 0, false), says(0, 100, false), None] {
            assert!(is_scarce(keeper, unready));
            assert!(!has_scarce_history(&[keeper, keeper, unready, pruner], 1));
        }
        for other in [pruner, says(30, 50, false), None] {
            assert!(!is_scarce(pruner, other));
        }
        assert!(!is_scarce(keeper, pruner));
    }
}
