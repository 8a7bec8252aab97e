//! Compares each result with the votes that were sent, whether or not they got through.
//!
//! A recount of a batch's own entries cannot see the votes that an outage or an overload kept out.
//! So this counts an epoch's *full turnout*: the votes that honest clients sent a quarter of an epoch
//! or more before the cutoff, together with any later ones that the batch counts.

use std::collections::BTreeMap;
use std::iter::Sum;

use serde::Serialize;
use tidemark_types::{Claim, Epoch, Genesis, Hash, Listing, ProjectResult, RefusalCode};

use super::tally;
use crate::record::{RecordedBatch, RunRecord, SendOutcome, Sent};

/// How the results of some batches compare with their full turnout. Each counts projects.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ResultFigures {
    /// Those for which the full turnout gives a hash.
    pub results_due: u64,
    /// Those of them for which the batch gives none.
    pub results_withheld: u64,
    /// Those for which the batch gives a hash that the full turnout does not.
    pub results_wrong: u64,
    /// The wrong ones in which exactly half of the full turnout backs its commonest hash.
    pub results_wrong_in_ties: u64,
}

impl Sum for ResultFigures {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |sum, part| Self {
            results_due: sum.results_due + part.results_due,
            results_withheld: sum.results_withheld + part.results_withheld,
            results_wrong: sum.results_wrong + part.results_wrong,
            results_wrong_in_ties: sum.results_wrong_in_ties + part.results_wrong_in_ties,
        })
    }
}

/// One project in one epoch.
pub(super) struct Comparison {
    /// The hash that the batch gives.
    pub stated: Option<Hash>,
    /// The result of the full turnout.
    pub due: ProjectResult,
}

impl Comparison {
    pub(super) fn is_wrong(&self) -> bool {
        self.stated.is_some() && self.stated != self.due.hash
    }

    pub(super) fn is_tie(&self) -> bool {
        2 * self.due.backers == self.due.submitters
    }

    fn figures(&self) -> ResultFigures {
        ResultFigures {
            results_due: self.due.hash.is_some().into(),
            results_withheld: (self.due.hash.is_some() && self.stated.is_none()).into(),
            results_wrong: self.is_wrong().into(),
            results_wrong_in_ties: (self.is_wrong() && self.is_tie()).into(),
        }
    }
}

/// The figures of each measured epoch whose entries are in the record.
pub(super) fn by_epoch(record: &RunRecord) -> BTreeMap<Epoch, ResultFigures> {
    compare(record)
        .filter(|(batch, _)| record.measured.contains(&batch.header.epoch))
        .map(|(batch, projects)| {
            let figures = projects.iter().map(Comparison::figures).sum();
            (batch.header.epoch, figures)
        })
        .collect()
}

/// Each batch whose entries are in the record, with every project of its full turnout.
pub(super) fn compare(
    record: &RunRecord,
) -> impl Iterator<Item = (&RecordedBatch, Vec<Comparison>)> {
    let mut sent = BTreeMap::<Epoch, Vec<&Claim>>::new();
    for send in (record.sends.iter()).filter(|it| should_count(&record.genesis, it)) {
        sent.entry(send.claim.epoch).or_default().push(&send.claim);
    }
    record.batches.iter().filter_map(move |batch| {
        let epoch = batch.header.epoch;
        let entries = batch.entries.as_ref()?.iter();
        let counted = entries.filter(|it| it.claim.epoch == epoch && it.listing != Listing::Late);
        let mut votes = sent.remove(&epoch).unwrap_or_default();
        votes.extend(counted.map(|it| &it.claim));
        votes.sort_unstable();
        let stated: BTreeMap<_, _> =
            (batch.results.iter().map(|it| (it.project, it.hash))).collect();
        let projects = votes.chunk_by(|a, b| a.project == b.project).map(|votes| {
            let due = tally::majority(votes);
            let stated = stated.get(&due.project).copied().flatten();
            Comparison { stated, due }
        });
        Some((batch, projects.collect()))
    })
}

/// Whether an honest client sent this with time to fail over. It goes by when the load really sent
/// it, since the mesh cannot count a vote that the load was still holding.
fn should_count(genesis: &Genesis, sent: &Sent) -> bool {
    let epoch = sent.claim.epoch;
    let sent_ms = sent.at_ms + u64::from(sent.lateness_us / 1000);
    let is_at_fault = match sent.outcome {
        SendOutcome::Receipt { .. } | SendOutcome::Unanswered => false,
        SendOutcome::Refused(code) => match code {
            RefusalCode::TooEarly => sent_ms < genesis.start_ms(epoch),
            RefusalCode::Malformed
            | RefusalCode::TooLarge
            | RefusalCode::BadSignature
            | RefusalCode::UnknownSubmitter
            | RefusalCode::UnknownProject
            | RefusalCode::OverQuota
            | RefusalCode::Revoked
            | RefusalCode::Retired
            | RefusalCode::NotAssigned
            | RefusalCode::Unbundle => true,
            _ => false,
        },
    };
    let ample_ms = u64::from(genesis.charter().epoch_ms / 4);
    !sent.forged && !is_at_fault && sent_ms + ample_ms <= genesis.cutoff_ms(epoch)
}
