//! Connects a validator's [statements](crate::statements) to its peers, its workers and its shell.

use super::Validator;
use crate::job::Work;
use crate::statements::Finding;

impl Validator {
    pub(super) fn advance_statements(&mut self) {
        let cx = &mut self.cx;
        let actions = self.statements.advance(
            (&cx.genesis, &self.ledger, self.finality.draft()),
            (cx.me, || self.coin.attester(&cx.genesis)),
            (cx.now, cx.tuning.heartbeat_ms),
        );
        for (to, message) in actions.messages {
            cx.multicast(to, message);
        }
        if let Some(task) = actions.task {
            cx.start(Work::Statement(Box::new(task)));
        }
        if let Some(at) = actions.wake_at {
            cx.due(at);
        }
    }

    pub(super) fn on_statement_finding(&mut self, finding: Finding) {
        (self.cx.out.outcomes).extend(self.statements.on_finding(finding));
    }
}
