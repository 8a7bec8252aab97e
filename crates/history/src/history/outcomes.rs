//! The signed statements of the last few batches, with their trees. They are kept only in memory.

use tidemark_types::Epoch;
use tidemark_types::outcome::{Outcomes, SignedStatement, Statement};
use tokio::sync::watch;

#[derive(Default)]
pub struct RecentOutcomes {
    all: watch::Sender<Vec<Outcomes>>,
    /// The last statement that was given to readers in place of an attestation.
    pub settling: watch::Sender<Option<SignedStatement>>,
}

impl RecentOutcomes {
    pub fn add(&self, outcomes: Outcomes) {
        self.all.send_modify(|it| it.push(outcomes));
    }

    pub fn of(&self, epoch: Epoch) -> Option<Outcomes> {
        let all = self.all.borrow();
        all.iter().find(|it| epoch_of(it) == epoch).cloned()
    }

    /// Changes whenever some are added.
    pub fn watch(&self) -> watch::Receiver<Vec<Outcomes>> {
        self.all.subscribe()
    }

    /// Waits for an epoch's statement, and makes it the one that is [`settling`](Self::settling).
    pub(crate) async fn offer_as_settlement(&self, epoch: Epoch) {
        let is_made = |all: &Vec<_>| all.iter().any(|it| epoch_of(it) == epoch);
        _ = self.watch().wait_for(is_made).await;
        (self.settling).send_replace(self.of(epoch).map(|it| it.statement));
    }

    /// Takes out those that are too old, now that the batches before `next` are final.
    pub(super) fn take_old(&self, next: Epoch) -> Vec<Outcomes> {
        let mut old = Vec::new();
        self.all.send_if_modified(|all| {
            old.extend(all.extract_if(.., |it| epoch_of(it) < next.minus(Statement::KEPT)));
            false
        });
        old
    }
}

fn epoch_of(outcomes: &Outcomes) -> Epoch {
    outcomes.statement.statement.epoch
}
