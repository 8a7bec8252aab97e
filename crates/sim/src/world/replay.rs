//! Simulated clients that send one of the benchmark's workloads at its full size.

use std::iter::Peekable;

use tidemark_lab::workload::{Row, Trace, Workload, content_hash};
use tidemark_types::{Claim, Epoch, ProjectId, Submission, SubmitterId, ValidatorId};

use super::clients::{PlannedCall, bundle_up};
use crate::founding::Founding;
use crate::scenario::Scenario;

pub(super) struct TraceReplay {
    rows: Peekable<Box<dyn Iterator<Item = Row>>>,
    /// When the workload's first epoch begins.
    start: u64,
    first_epoch: u64,
    /// The validators that clients ask. None of them lies, so every wait is an honest one's doing.
    honest: Vec<ValidatorId>,
    is_bundled: bool,
}

impl TraceReplay {
    pub fn new(scenario: &Scenario, workload: Workload) -> Self {
        let (start, epoch_ms) = (scenario.first_errand_at(), scenario.scale.epoch_ms());
        let epochs = (scenario.last_errand_at() - start).div_ceil(epoch_ms);
        let honest = Vec::from(scenario.cast(|_| true) - scenario.liars());
        let spec = workload.spec(honest.len(), epochs);
        let spec = spec.scaled(scenario.workload_scale.into());
        let rows = Trace::generate(workload, spec, scenario.seed).rows();
        let rows = rows.expect("a named workload is sound").flatten();
        let rows: Box<dyn Iterator<Item = Row>> = Box::new(rows);
        Self {
            rows: rows.peekable(),
            start,
            first_epoch: start / epoch_ms,
            honest,
            is_bundled: scenario.traffic.bundled > 0,
        }
    }

    /// The next submitter's requests, one for each validator that it asks, and when the next one's
    /// are.
    pub fn errand(&mut self, founding: &Founding) -> (Vec<(u64, PlannedCall)>, u64) {
        let Some(&first) = self.rows.peek() else {
            return (Vec::new(), u64::MAX);
        };
        let is_along = |row: &Row| (row.at_ms, row.submitter) == (first.at_ms, first.submitter);
        let rows = Vec::from_iter(std::iter::from_fn(|| self.rows.next_if(is_along)));

        // Each of its validators is sent the same submissions.
        let sent = rows.iter().filter(|row| row.validator == first.validator);
        let mut sent = Vec::from_iter(sent.map(|row| (self.sign(founding, row), row.forged != 0)));
        if self.is_bundled {
            bundle_up(founding, &mut sent);
        }
        let asked = &rows[..rows.len() / sent.len()];
        let call = |row: &Row| {
            let to = self.honest[row.validator];
            (
                self.start + row.at_ms,
                PlannedCall::of_many(to, sent.clone(), asked.len() == 1),
            )
        };
        let calls = asked.iter().map(call).collect();
        (
            calls,
            self.rows
                .peek()
                .map_or(u64::MAX, |next| self.start + next.at_ms),
        )
    }

    fn sign(&self, founding: &Founding, row: &Row) -> Submission {
        let (project, submitter) = (ProjectId(row.project), SubmitterId(row.submitter));
        let epoch = Epoch(self.first_epoch.saturating_add_signed(row.epoch));
        let hash = content_hash(project, epoch, row.variant);
        let key = &founding.submitters[row.submitter as usize];
        let mut submission = Claim {
            project,
            epoch,
            submitter,
            hash,
        }
        .sign(&founding.genesis, key);
        submission.signature.0[40] ^= row.forged;
        submission
    }
}
