//! Decides when a run is over, and then checks the five promises with the lab's audit.

use std::mem;
use std::sync::Arc;

use tidemark_lab::audit::{self, Kind};
use tidemark_lab::record::{EpochReport, RunConditions, RunRecord, SendOutcome, Sighting};
use tidemark_lab::workload::{Action, PlannedFault};
use tidemark_protocol::Phase;
use tidemark_types::{Epoch, FinalBatch, SubmitterId, ValidatorId};

use super::{Due, World};
use crate::founding::Founding;
use crate::guests;
use crate::log::Rule;
use crate::scenario::Scenario;

/// The anchor log is in the same region as this validator.
const BESIDE_THE_LOG: ValidatorId = ValidatorId(0);

pub(super) fn blank_record(scenario: &Scenario, founding: &Founding) -> RunRecord {
    let last_errand = Epoch(scenario.last_errand_at() / scenario.scale.epoch_ms());
    // Liars sign for the guests too. The registrar judges their entries.
    let guests = (founding.submitters.len() as u32..)
        .take(guests::MOST as usize)
        .map(SubmitterId);
    RunRecord {
        genesis: founding.genesis.clone(),
        measured: Epoch(0)..last_errand.next(),
        sends: Vec::new(),
        outcome_waits: Vec::new(),
        anchored: Vec::new(),
        reports: Vec::new(),
        recoveries: Vec::new(),
        batches: Vec::new(),
        conditions: RunConditions {
            faults: Vec::new(),
            faulty: scenario.faulty(),
            liars: scenario.liars(),
            other_submitters: founding
                .liars_submitters()
                .into_iter()
                .map(|(id, _)| id)
                .chain(guests)
                .collect(),
            clock_skew_ms: scenario.skew_ms,
        },
        ended_ms: 0,
    }
}

impl World<'_> {
    /// A validator has archived a batch. It reports it, and offers it to the anchor log, which
    /// takes the next batch if a quorum signed it.
    pub(super) fn report(&mut self, index: usize, batch: &Arc<FinalBatch>) {
        let id = self.hosts[index].id;
        let seen = Sighting {
            at_ms: self.unix_ms(),
            epoch: batch.epoch(),
            hash: batch.header().hash(),
            signed: batch.signed.verify(&self.founding.genesis).is_ok(),
        };
        self.log.note(
            id,
            format_args!("archives batch {} as {:?}", seen.epoch, seen.hash),
        );
        self.record.reports.push(EpochReport::Final(id, seen));
        if seen.signed && seen.epoch.0 == self.record.batches.len() as u64 {
            self.record.anchored.push(seen);
            self.record.batches.push((&**batch).into());
            self.anchor_log.push(batch.clone());
        }
        if !self.liars.contains(id) {
            let at_ms = seen.at_ms + self.network.distance_ms(id, BESIDE_THE_LOG);
            match self.anchored_ms.get_mut(seen.epoch.0 as usize) {
                Some(earliest) => *earliest = at_ms.min(*earliest),
                None => self.anchored_ms.resize(seen.epoch.0 as usize + 1, at_ms),
            }
        }
    }

    /// Whether the run is over: all that is owed has been done, or there has been time enough.
    pub(super) fn inspect(&mut self) -> bool {
        let (now, epoch_ms) = (self.agenda.now(), self.scenario.scale.epoch_ms());
        self.agenda.add(now + epoch_ms / 10, Due::Inspection);
        let quiet_since = self.scenario.last_errand_at();
        // One that has forgotten sits out a window of epochs, and one more.
        let patience_ms = u64::from(self.founding.genesis.limits().window + 3) * epoch_ms;
        match (now > quiet_since).then(|| self.unfinished()) {
            Some(None) => true,
            Some(Some((rule, what))) if now > quiet_since + patience_ms => {
                self.log
                    .fail(rule, format_args!("long after the storm, {what}"));
                true
            }
            _ => false,
        }
    }

    fn unfinished(&mut self) -> Option<(Rule, String)> {
        if let Some((id, ticket)) = self.clients.unanswered() {
            return Some((Rule::Replies, format!("v{id} has not answered {ticket:?}")));
        }
        if let Some(edition) = self.unapplied_amendment() {
            return Some((
                Rule::Amendments,
                format!("{edition:?} has not been applied"),
            ));
        }
        if let Some((id, epoch)) = self.unfilled_gap() {
            return Some((
                Rule::Recovery,
                format!("v{id} lacks batch {epoch}, which a peer has"),
            ));
        }
        let deadlines = self
            .clients
            .sends
            .iter()
            .filter_map(|sent| match sent.outcome {
                SendOutcome::Receipt { deadline, .. } => Some(deadline.next()),
                _ => None,
            });
        let owed = deadlines.fold(self.record.measured.end, Epoch::max);
        (self.committee.everyone() - self.scenario.liars())
            .iter()
            .find_map(|id| {
                let host = &mut self.hosts[id.index()];
                let clocks = host.now(self.agenda.now());
                let status = host.process.as_mut()?.program.machine().status(clocks);
                let held = host.disk.next_epoch().0;
                (held < owed.0 || status.phase != Phase::Serving).then(|| {
                    (
                        Rule::Recovery,
                        format!("v{id} is {:?}, with {held} of {owed} batches", status.phase),
                    )
                })
            })
    }

    pub(super) fn judge(&mut self) {
        self.watch
            .conclude(&self.record.batches, &self.registries(), &mut self.log);
        self.record.sends = mem::take(&mut self.clients.sends);
        self.record.ended_ms = self.unix_ms();
        let is_delay = |kind| matches!(kind, Kind::SlowResume | Kind::Stalled);
        let mut wrongs = audit::violations(&self.record);
        wrongs.retain(|violation| !is_delay(violation.kind));
        if let Some(rescued_at) = self.rescued_at {
            wrongs.retain(|violation| violation.kind != Kind::ListedTwice);
            self.check_listings_around(rescued_at);
        }

        // The mesh need not make progress during the storm. So, for the rules about delays, the
        // audit is told that the whole storm was an outage.
        let start_ms = self.founding.genesis.charter().start_ms;
        let apart = self
            .committee
            .members()
            .map(|id| vec![id.index()])
            .collect();
        self.record.conditions.faults = vec![
            PlannedFault {
                at_ms: 0,
                action: Action::Partition { sides: apart },
            },
            PlannedFault {
                at_ms: start_ms + self.scenario.calm_at,
                action: Action::Heal,
            },
        ];
        let delays = audit::violations(&self.record)
            .into_iter()
            .filter(|v| is_delay(v.kind));
        for violation in wrongs.into_iter().chain(delays) {
            self.log
                .fail(Rule::Audit(violation.kind), format_args!("{violation}"));
        }
    }
}
