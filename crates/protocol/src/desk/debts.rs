//! Keeps one submitter from filling the batches by sending its whole allowance to every lane.
//!
//! The rules of a lane hold each submitter to its allowance in that lane. But a receipt takes only
//! one round trip, which leaves no time for the lanes to share one count. Instead, when a batch
//! shows that a submitter has overspent, the submitter is in *debt*. Every honest validator then
//! refuses it until the allowances of later epochs have paid the debt.

use std::collections::BTreeMap;

use tidemark_types::{Epoch, Limits, SubmitterId};

use crate::overspending::Overspending;

/// For each submitter in debt, the first epoch whose allowance it has not spent.
#[derive(Default)]
pub(crate) struct Debts(BTreeMap<SubmitterId, Epoch>);

impl Debts {
    pub fn add(&mut self, Overspending { epoch, submitters }: Overspending) {
        self.0.retain(|_, paid| *paid > epoch);
        for (submitter, epochs) in submitters {
            let paid = self.0.entry(submitter).or_insert(epoch);
            *paid = paid.plus(epochs);
        }
    }

    /// The first epoch in which a submitter is served again, if that is later than `now`. A small
    /// debt is ignored, since after an outage an honest submitter sends a whole late window's
    /// submissions at once.
    pub fn refused_until(
        &self,
        submitter: SubmitterId,
        now: Epoch,
        limits: &Limits,
    ) -> Option<Epoch> {
        Some(self.0.get(&submitter)?.minus(limits.late_window + 1)).filter(|until| *until > now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many allowances a submitter gets into 1,000 batches, if it takes `greed` allowances
    /// whenever it is served.
    fn spent(greed: u32) -> u32 {
        let (mut debts, limits, key) =
            (Debts::default(), Limits::for_submitters(0), SubmitterId(0));
        let mut spend = |epoch| {
            let taken = if debts.refused_until(key, epoch, &limits).is_none() {
                greed
            } else {
                0
            };
            debts.add(Overspending {
                epoch,
                submitters: Vec::from_iter((taken > 1).then_some((key, taken))),
            });
            taken
        };
        (0..1000).map(Epoch).map(&mut spend).sum()
    }

    #[test]
    fn a_key_that_floods_every_lane_gets_no_more_in_the_long_run_than_one_that_does_not() {
        assert_eq!(spent(1), 1000);
        for greed in [2, 5, 25] {
            assert!((1000..=1030).contains(&spent(greed)), "{}", spent(greed));
        }
    }

    #[test]
    fn a_late_window_sent_at_once_after_an_outage_is_not_punished() {
        let (mut debts, limits, key) =
            (Debts::default(), Limits::for_submitters(0), SubmitterId(0));
        debts.add(Overspending {
            epoch: Epoch(9),
            submitters: vec![(key, limits.late_window + 1)],
        });
        assert_eq!(debts.refused_until(key, Epoch(10), &limits), None);
    }
}
