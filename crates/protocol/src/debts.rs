//! Keeps one submitter from filling the batches by sending its whole allowance to every lane.
//!
//! The rules of a lane hold each submitter to its allowance in that lane. But a receipt takes only
//! one round trip, which leaves no time for the lanes to share one count. Instead, when a batch
//! shows that a submitter has overspent, the submitter is in *debt*. Every honest validator then
//! refuses it until the allowances of later epochs have paid the debt.

use std::collections::BTreeMap;

use tidemark_types::{Epoch, Limits, PublicKey, SubmitterId};

use crate::overspending::Overspending;

/// What submitters owe. A process keeps this, and tells each of its seats.
#[derive(Clone, Debug, Default)]
pub struct Debts(BTreeMap<SubmitterId, Debt>);

#[derive(Clone, Copy, Debug, Default)]
struct Debt {
    /// The key that ran it up. It may have been stolen, so its replacement owes nothing.
    key: Option<PublicKey>,
    /// How many submissions are owed as the epoch `since` begins.
    owed: u64,
    since: Epoch,
    /// How many each epoch repays.
    allowance: u64,
}

impl Debts {
    /// Charges for one batch. Workers may finish batches out of order.
    pub(crate) fn add(&mut self, spent: &Overspending) {
        for submitter in &spent.submitters {
            self.0.entry(*submitter).or_default();
        }
        self.0.retain(|&who, debt| {
            let key = spent.registry.submitter(who).and_then(|it| it.key);
            let allowance = spent.registry.allowance(who, &spent.limits).into();
            let entries = spent
                .entries
                .get(who.0 as usize)
                .map_or(0, |it| u64::from(*it));
            let is_same_key = u64::from(key == debt.key);
            match spent.epoch.0.checked_sub(debt.since.0) {
                Some(between) => {
                    let left = debt
                        .owed
                        .saturating_sub(between.saturating_mul(debt.allowance));
                    // A smaller allowance must not make a debt worth more of them.
                    let left = left * allowance / debt.allowance.max(allowance);
                    let owed = (is_same_key * left + entries).saturating_sub(allowance);
                    let since = spent.epoch.next();
                    *debt = Debt {
                        key,
                        owed,
                        since,
                        allowance,
                    };
                }
                None => debt.owed += is_same_key * entries.saturating_sub(allowance),
            }
            debt.owed > 0
        });
    }

    /// The first epoch in which a submitter's key is served again, if that is later than `now`. A small
    /// debt is ignored, since after an outage an honest submitter sends a whole late window's
    /// submissions at once. `allowance` is its present one, which may have grown since the last batch.
    pub(crate) fn refused_until(
        &self,
        (submitter, key): (SubmitterId, PublicKey),
        allowance: u32,
        now: Epoch,
        limits: &Limits,
    ) -> Option<Epoch> {
        let debt = self.0.get(&submitter).filter(|it| it.key == Some(key))?;
        let allowance = debt.allowance.max(allowance.into());
        let paid = Epoch(debt.since.0 + debt.owed.div_ceil(allowance));
        Some(paid.minus(limits.late_window + 1)).filter(|until| *until > now)
    }
}

#[cfg(test)]
mod tests {
    use std::iter::repeat_n;
    use std::sync::Arc;

    use tidemark_types::{ProjectId, Registration, Registry};

    use super::*;
    use crate::fixtures::{Network, submitter_key};

    const WHO: SubmitterId = SubmitterId(0);
    const ALLOWANCE: usize = 64;

    struct Account(Debts, Arc<Registry>);

    impl Account {
        fn new() -> Self {
            Self(Debts::default(), Network::new().genesis.registry().clone())
        }

        fn assign_one_project(&mut self) {
            let narrower = Registration {
                submitter: WHO,
                key: Some(submitter_key(0).public()),
                projects: [ProjectId(0)].into(),
            };
            Arc::make_mut(&mut self.1).put_submitter(narrower).unwrap();
        }

        /// Gets so many entries into an epoch's batch, unless it is refused. Returns how many it got.
        fn spend(&mut self, epoch: u64, wanted: usize) -> usize {
            let (key, limits) = (
                self.1.submitter(WHO).unwrap().key.unwrap(),
                Limits::for_submitters(0),
            );
            let allowance = self.1.allowance(WHO, &limits);
            let refused = self
                .0
                .refused_until((WHO, key), allowance, Epoch(epoch), &limits);
            let taken = refused.map_or(wanted, |_| 0);
            self.0.add(&Overspending::new(
                Epoch(epoch),
                repeat_n(WHO, taken),
                self.1.clone(),
                limits,
            ));
            taken
        }
    }

    fn spent(epochs: u64, wanted: usize) -> usize {
        let mut account = Account::new();
        (0..epochs).map(|epoch| account.spend(epoch, wanted)).sum()
    }

    #[test]
    fn a_key_that_floods_every_lane_gets_no_more_in_the_long_run_than_one_that_does_not() {
        assert_eq!(spent(1000, ALLOWANCE), 1000 * ALLOWANCE);
        for greed in [2, 5, 25] {
            let allowances = spent(1000, greed * ALLOWANCE) / ALLOWANCE;
            assert!((1000..=1030).contains(&allowances), "{allowances}");
        }
    }

    #[test]
    fn a_late_window_sent_at_once_after_an_outage_is_not_punished() {
        let mut account = Account::new();
        account.spend(9, 5 * ALLOWANCE);
        assert_eq!(account.spend(10, 1), 1);
    }

    #[test]
    fn one_vote_too_many_is_a_debt_of_one_vote() {
        assert_eq!(spent(321, ALLOWANCE + 1), 321 * (ALLOWANCE + 1));
        assert_eq!(spent(322, ALLOWANCE + 1), 321 * (ALLOWANCE + 1));
    }

    #[test]
    fn an_allowance_that_is_spent_repays_nothing() {
        let mut account = Account::new();
        for (epoch, allowances) in (0..).zip([6, 1, 1, 1, 2]) {
            account.spend(epoch, allowances * ALLOWANCE);
        }
        assert_eq!([5, 6].map(|epoch| account.spend(epoch, 1)), [0, 1]);
    }

    #[test]
    fn a_tolerated_debt_stays_so_when_the_key_is_assigned_fewer_projects() {
        let mut account = Account::new();
        account.spend(0, 4 * ALLOWANCE);
        account.assign_one_project();
        assert_eq!([1, 2, 3].map(|epoch| account.spend(epoch, 1)), [1; 3]);
    }

    #[test]
    fn a_debt_is_tolerated_as_soon_as_a_larger_allowance_makes_it_small() {
        let mut account = Account::new();
        let wide = account.1.clone();
        account.assign_one_project();
        account.spend(0, ALLOWANCE);
        assert_eq!(account.spend(1, 1), 0);
        account.1 = wide;
        assert_eq!(account.spend(2, 1), 1);
    }

    #[test]
    fn a_new_key_owes_nothing_of_what_a_stolen_one_spent() {
        let mut account = Account::new();
        account.spend(0, 25 * ALLOWANCE);
        assert_eq!(account.spend(1, 1), 0);
        let new = Registration {
            submitter: WHO,
            key: Some(submitter_key(50).public()),
            projects: Arc::default(),
        };
        Arc::make_mut(&mut account.1).put_submitter(new).unwrap();
        assert_eq!([2, 3].map(|epoch| account.spend(epoch, 1)), [1, 1]);
    }
}
