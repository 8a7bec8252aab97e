//! Turns rows into requests, and deals them out to the signers a slice of time at a time.

use std::mem;

use anyhow::Result;
use tidemark_types::{Claim, Epoch, ProjectId, SubmitterId, ValidatorId, ValidatorSet};
use tokio::sync::mpsc;

use super::Plan;
use crate::workload::{Row, content_hash};

const SLICE_MS: u64 = 50;

/// What one submitter sends at one moment, to one validator or to several at once.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Request {
    /// When, in Unix time.
    pub at_ms: u64,
    pub submitter: SubmitterId,
    /// The validator in its first row, which the client is taken to be next to.
    pub first: ValidatorId,
    /// That one, and any others that it fans out to.
    pub validators: ValidatorSet,
    /// Each claim, and whether its signature is to be forged.
    pub claims: Vec<(Claim, bool)>,
}

pub(super) fn run(plan: &Plan, signers: &[mpsc::Sender<Vec<Request>>]) -> Result<()> {
    let shard = plan.shard;
    let deal = |mut rows: Vec<Row>| -> Result<()> {
        let mut hands: Vec<_> = signers.iter().map(|_| Vec::new()).collect();
        rows.sort_by_key(|row| (row.at_ms, row.submitter));
        for own in rows.chunk_by(|a, b| (a.at_ms, a.submitter) == (b.at_ms, b.submitter)) {
            let signer = (own[0].submitter / shard.stride()) as usize % signers.len();
            let requests = requests(plan, own).into_iter();
            hands[signer].extend(requests.filter(|it| shard.plays(it.submitter, it.first)));
        }
        for (signer, hand) in signers.iter().zip(hands).filter(|(_, hand)| !hand.is_empty()) {
            signer.blocking_send(hand)?;
        }
        Ok(())
    };

    let mut slice: Vec<Row> = Vec::new();
    for row in plan.trace.rows()? {
        let row = row?;
        if slice.first().is_some_and(|first| row.at_ms - first.at_ms >= SLICE_MS) {
            deal(mem::take(&mut slice))?;
        }
        slice.push(row);
    }
    deal(slice)
}

/// The requests for one submitter's rows at one moment. Rows that differ only in their validator
/// are one submission fanned out, and submissions bound for the same validators share a request.
fn requests(plan: &Plan, rows: &[Row]) -> Vec<Request> {
    let size = plan.genesis.committee().size();
    let mut submissions: Vec<(Row, ValidatorId, ValidatorSet)> = Vec::new();
    for row in rows {
        let validator = ValidatorId((row.validator % size) as u8);
        let row = Row { validator: 0, ..*row };
        match submissions.iter_mut().find(|(other, ..)| *other == row) {
            Some((.., validators)) => *validators = *validators | ValidatorSet::of(validator),
            None => submissions.push((row, validator, ValidatorSet::of(validator))),
        }
    }

    let mut requests: Vec<Request> = Vec::new();
    for (row, first, validators) in submissions {
        // An epoch from before the genesis has no number, so nobody could name it.
        let Some(epoch) = plan.first_epoch.0.checked_add_signed(row.epoch) else { continue };
        let (project, epoch) = (ProjectId(row.project), Epoch(epoch));
        let submitter = SubmitterId(row.submitter);
        let hash = content_hash(project, epoch, row.variant);
        let claim = (Claim { project, epoch, submitter, hash }, row.forged != 0);
        match requests.iter_mut().find(|request| request.validators == validators) {
            Some(request) => request.claims.push(claim),
            None => {
                let at_ms = plan.genesis.start_ms(plan.first_epoch).saturating_add(row.at_ms);
                requests.push(Request { at_ms, submitter, first, validators, claims: vec![claim] });
            }
        }
    }
    requests
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::load::Shard;
    use crate::mesh::Network;
    use crate::workload::{Trace, Workload};

    const ROW: Row =
        Row { at_ms: 5, submitter: 0, project: 0, epoch: 0, variant: 0, validator: 2, forged: 0 };

    fn plan(workload: Workload) -> Plan {
        let folder = tempfile::tempdir().unwrap();
        let spec = workload.spec(4, 2).scaled(0.005);
        let network = Network::found(folder.path(), &spec, 1, || 1_000).unwrap();
        Plan::new(network.genesis, Vec::new(), Trace::generate(workload, spec, 1), 1, Epoch(1))
    }

    /// Each request's first validator, how many it goes to, and its projects.
    fn outline(rows: &[Row]) -> Vec<(u8, usize, Vec<u32>)> {
        let outline = |request: Request| {
            assert_eq!(request.at_ms, 13_005);
            let projects = request.claims.iter().map(|(claim, _)| claim.project.0).collect();
            (request.first.0, request.validators.len(), projects)
        };
        requests(&plan(Workload::Quarry), rows).into_iter().map(outline).collect()
    }

    #[test]
    fn rows_for_the_same_validators_share_a_request_and_equal_rows_fan_out() {
        let row = |project, validator| Row { project, validator, ..ROW };
        let rows = [row(0, 2), row(1, 2), row(2, 3), row(2, 1), row(3, 1), row(3, 3), row(4, 0)];
        assert_eq!(outline(&rows), [(2, 1, vec![0, 1]), (3, 2, vec![2, 3]), (0, 1, vec![4])]);
    }

    #[test]
    fn a_row_may_name_any_epoch_since_the_genesis() {
        let rows = [-2, -1, 900].map(|epoch| Row { epoch, project: (epoch + 2) as u32, ..ROW });
        assert_eq!(outline(&rows), [(2, 1, vec![1, 902])]);
    }

    #[test]
    fn shards_together_send_just_what_one_process_would() {
        let whole = plan(Workload::Fanout);
        let dealt = |index, count, by_validator| {
            let (signer, mut hands) = mpsc::channel(1 << 16);
            let shard = Shard { index, count, by_validator };
            run(&Plan { shard, ..whole.clone() }, &[signer]).unwrap();
            std::iter::from_fn(move || hands.try_recv().ok()).flatten()
        };
        let sorted = |mut requests: Vec<Request>| {
            requests.sort_by_key(|request| (request.at_ms, request.submitter, request.first));
            requests
        };
        for by_validator in [false, true] {
            let merged = sorted((0..3).flat_map(|index| dealt(index, 3, by_validator)).collect());
            assert!(merged.len() > 300);
            assert_eq!(merged, sorted(dealt(0, 1, false).collect()));
        }
        assert!(dealt(1, 3, true).all(|request| request.first == ValidatorId(1)));
    }
}
