//! Decides when a run of outlines is not to be had.

use std::collections::BTreeMap;
use std::ops::Range;

use tidemark_types::{Committee, Epoch};

/// Who has said, in one round, that it lacks the last outline of a hole.
#[derive(Default)]
pub struct Denials {
    /// For the hole's end and the URL that was asked, whether that is another member of the newest committee.
    pub by_validators: BTreeMap<(u64, String), bool>,
    /// The last of each run of batches that are damaged at the anchor log.
    pub by_the_log: Vec<Epoch>,
}

impl Denials {
    pub fn is_by_the_log(&self, hole: &Range<u64>) -> bool {
        self.by_the_log.contains(&Epoch(hole.end - 1))
    }
}

pub struct Judge {
    pub committee: Committee,
    /// The first epoch after the last rescue, or 0.
    pub rescued_at: u64,
    /// The operator's word that what a rescue left behind is lost.
    pub does_without: bool,
}

impl Judge {
    /// A quorum of the others must deny it, and one denial may be our own. But a rescue follows the loss of
    /// over f disks, so a quorum may then lack what one silent member has.
    pub fn is_lost(&self, hole: &Range<u64>, denials: &Denials) -> bool {
        let of_it = (denials.by_validators.iter()).filter(|((end, _), _)| *end == hole.end);
        let size = self.committee.size();
        let by_a_quorum = of_it.clone().count() >= size.min(self.committee.quorum() + 1);
        let by_all = of_it.filter(|(_, is_member)| **is_member).count() + 1 >= size;
        match hole.start < self.rescued_at {
            true => by_all || self.does_without && (by_a_quorum || denials.is_by_the_log(hole)),
            false => by_a_quorum,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Among seven, we and so many others deny epoch 9.
    fn is_lost(others: usize, rescued_at: u64, does_without: bool, by_the_log: &[Epoch]) -> bool {
        let denials = Denials {
            by_validators: (0..=others)
                .map(|it| ((10, it.to_string()), it > 0))
                .collect(),
            by_the_log: by_the_log.into(),
        };
        let committee = Committee::new(7).unwrap();
        Judge {
            committee,
            rescued_at,
            does_without,
        }
        .is_lost(&(9..10), &denials)
    }

    #[test]
    fn after_a_rescue_a_quorum_of_new_disks_does_not_speak_for_the_last_good_one() {
        assert!(is_lost(5, 0, false, &[]));
        assert!(!is_lost(5, 20, false, &[Epoch(9)]));
        assert!(is_lost(6, 20, false, &[]));
    }

    #[test]
    fn an_operator_may_do_without_an_absentee_only_for_what_the_log_has_lost_from_before_a_rescue()
    {
        assert!(is_lost(4, 20, true, &[Epoch(9)]));
        assert!(!is_lost(4, 20, true, &[]));
        assert!(!is_lost(4, 0, true, &[Epoch(9)]));
    }
}
