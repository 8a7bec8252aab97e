//! Tests of the audit. This module builds a small record with no violation, and each test alters it
//! in one way.

mod figures;
mod outages;
mod timeliness;
mod trouble;
mod turnout;
mod violations;

use std::sync::Arc;

use tidemark_types::{
    BatchHeader, Charter, Claim, Commitment, Entry, Epoch, Genesis, Hash, Limits, Listing, Member,
    ProjectId, ProjectResult, Schedule, SubmitterId, Totals, ValidatorId,
};

use super::Kind;
use crate::record::{
    EpochReport, RecordedBatch, RunConditions, RunRecord, SendOutcome, Sent, Sighting,
};
use crate::workload::{Action, PlannedFault, registry};

const EPOCH_MS: u64 = 1_000;
const EPOCHS: u64 = 10;
const LAG_MS: u64 = 200;
const RED: Hash = Hash([1; 32]);
const BLUE: Hash = Hash([2; 32]);

/// In every epoch, as (project, submitter, hash, listing). Project 0 has a majority, project 1 a
/// tie, and project 2 a conflict that leaves one backer among two submitters.
const VOTES: [(u32, u32, Hash, Listing); 8] = [
    (0, 0, RED, Listing::Counted),
    (0, 1, RED, Listing::Counted),
    (0, 2, BLUE, Listing::Counted),
    (1, 0, RED, Listing::Counted),
    (1, 1, BLUE, Listing::Counted),
    (2, 0, RED, Listing::Counted),
    (2, 1, RED, Listing::Conflict),
    (2, 1, BLUE, Listing::Conflict),
];
const RESULTS: [ProjectResult; 3] = [
    ProjectResult {
        project: ProjectId(0),
        hash: Some(RED),
        backers: 2,
        submitters: 3,
    },
    ProjectResult {
        project: ProjectId(1),
        hash: None,
        backers: 1,
        submitters: 2,
    },
    ProjectResult {
        project: ProjectId(2),
        hash: None,
        backers: 1,
        submitters: 2,
    },
];

/// The time this far into an epoch.
fn at(epoch: u64, ms: u64) -> u64 {
    1_000_000 + epoch * EPOCH_MS + ms
}

fn claim(epoch: u64, project: u32, submitter: u32, hash: Hash) -> Claim {
    let (project, submitter) = (ProjectId(project), SubmitterId(submitter));
    Claim {
        project,
        epoch: Epoch(epoch),
        submitter,
        hash,
    }
}

/// A send that was receipted 50 ms later, for the epoch then in progress.
fn receipted(claim: Claim, at_ms: u64) -> Sent {
    let deadline = Epoch((at_ms - at(0, 0)) / EPOCH_MS);
    let outcome = SendOutcome::Receipt {
        wait_us: 50_000,
        deadline,
    };
    let first = ValidatorId(claim.submitter.0 as u8 % 4);
    Sent {
        claim,
        forged: false,
        first,
        at_ms,
        lateness_us: 0,
        outcome,
    }
}

fn genesis() -> Genesis {
    let mut keys = registry(0, 4);
    keys.sort();
    let charter = Charter {
        start_ms: at(0, 0),
        epoch_ms: EPOCH_MS as u32,
        limits: Limits::for_submitters(8),
        validators: keys
            .into_iter()
            .map(|key| Member {
                name: key.to_string(),
                key,
            })
            .collect(),
        coin: Vec::new(),
        projects: 3,
        submitters: registry(1, 8),
        described: Vec::new(),
        assignments: Vec::new(),
        registrar: None,
    };
    Genesis::new(charter).unwrap()
}

/// Four validators keep every promise for ten epochs, and all report each batch.
fn honest() -> RunRecord {
    let genesis = Arc::new(genesis());
    let mut record = RunRecord {
        genesis: genesis.clone(),
        measured: Epoch(0)..Epoch(EPOCHS),
        sends: Vec::new(),
        outcome_waits: Vec::new(),
        asks: Default::default(),
        held: Default::default(),
        anchored: Vec::new(),
        reports: Vec::new(),
        recoveries: Vec::new(),
        strains: Vec::new(),
        batches: Vec::new(),
        registries: (0..EPOCHS)
            .map(|it| (Epoch(it), genesis.registry().clone()))
            .collect(),
        conditions: RunConditions::default(),
        ended_ms: at(EPOCHS + 3, 0),
    };
    let mut previous = genesis.hash();
    for epoch in 0..EPOCHS {
        let entries = VOTES.map(|(project, submitter, hash, listing)| Entry {
            claim: claim(epoch, project, submitter, hash),
            listing,
        });
        record
            .sends
            .extend(entries.map(|entry| receipted(entry.claim, at(epoch, 100))));
        let header = BatchHeader {
            handover: None,
            epoch: Epoch(epoch),
            previous,
            results: Commitment::of(&RESULTS),
            entries: Commitment::of(&entries),
            totals: Totals::default(),
            digests: genesis.committee().everyone(),
            schedule: Schedule::at_genesis(&genesis),
        };
        previous = header.hash();
        let at_ms = at(epoch + 1, LAG_MS);
        let seen = Sighting {
            at_ms,
            epoch: header.epoch,
            hash: previous,
            signed: true,
        };
        record.anchored.push(seen);
        record.reports.extend(
            genesis
                .committee()
                .members()
                .map(|by| EpochReport::Final(by, seen)),
        );
        record.batches.push(RecordedBatch {
            header,
            results: RESULTS.into(),
            entries: Some(entries.into()),
        });
    }
    record
}

fn entries(record: &mut RunRecord, epoch: usize) -> &mut Vec<Entry> {
    record.batches[epoch].entries.as_mut().unwrap()
}

/// Lists all of an epoch's votes as late, and gives it no results.
fn make_void(record: &mut RunRecord, epoch: usize) {
    (entries(record, epoch).iter_mut()).for_each(|entry| entry.listing = Listing::Late);
    record.batches[epoch].results.clear();
}

fn kill(validators: &[usize]) -> Action {
    Action::Kill {
        validators: validators.into(),
    }
}

fn restart(validators: &[usize]) -> Action {
    Action::Restart {
        validators: validators.into(),
    }
}

fn play(record: &mut RunRecord, at_ms: u64, action: Action) {
    record
        .conditions
        .faults
        .push(PlannedFault { at_ms, action });
}

/// The kinds of violation that the audit finds in the honest record, once it has been doctored.
fn found(doctor: impl FnOnce(&mut RunRecord)) -> Vec<Kind> {
    let mut record = honest();
    doctor(&mut record);
    let mut kinds: Vec<_> = super::violations(&record)
        .iter()
        .map(|found| found.kind)
        .collect();
    kinds.dedup();
    kinds
}
