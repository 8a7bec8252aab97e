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
        // Older batches may linger, but its operator has given them up.
        let unwanted =
            (status.history.keep_epochs).map_or(0, |it| status.next.0.saturating_sub(it));
        Self {
            from: status.history.kept_from.0.max(unwanted),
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

/// Whether at most f are known to hold the oldest history that any validator keeps. One that does not answer
/// cannot say what it keeps, so it may keep everything.
pub fn has_scarce_history(validators: &[Option<Keeper>], faults: usize) -> bool {
    let everything = Keeper {
        from: 0,
        next: 0,
        is_complete: false,
    };
    let holders = |of| (validators.iter().flatten()).filter(move |it| it.covers(&of));
    (validators.iter()).any(|it| holders(it.unwrap_or(everything)).count() <= faults)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn history_is_scarce_unless_over_f_hold_as_much_as_any_validator_may_keep() {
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
        for other in [pruner, says(30, 50, false)] {
            assert!(!is_scarce(pruner, other));
        }
        assert!(is_scarce(keeper, pruner) && is_scarce(None, pruner));
        assert!(!is_scarce(keeper, keeper));
    }
}
