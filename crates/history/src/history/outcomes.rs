//! The signed statements of the last few batches, with their trees. They are kept only in memory.

use tidemark_types::Epoch;
use tidemark_types::outcome::{Outcomes, Statement};
use tokio::sync::watch;

#[derive(Default)]
pub struct RecentOutcomes(watch::Sender<Vec<Outcomes>>);

impl RecentOutcomes {
    pub fn add(&self, outcomes: Outcomes) {
        self.0.send_modify(|it| it.push(outcomes));
    }

    pub fn of(&self, epoch: Epoch) -> Option<Outcomes> {
        let all = self.0.borrow();
        all.iter().find(|it| epoch_of(it) == epoch).cloned()
    }

    /// Changes whenever some are added.
    pub fn watch(&self) -> watch::Receiver<Vec<Outcomes>> {
        self.0.subscribe()
    }

    /// Takes out those that are too old, now that the batches before `next` are final.
    pub(super) fn take_old(&self, next: Epoch) -> Vec<Outcomes> {
        let mut old = Vec::new();
        self.0.send_if_modified(|all| {
            old.extend(all.extract_if(.., |it| epoch_of(it) < next.minus(Statement::KEPT)));
            false
        });
        old
    }
}

fn epoch_of(outcomes: &Outcomes) -> Epoch {
    outcomes.statement.statement.epoch
}
