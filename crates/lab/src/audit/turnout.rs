//! Compares each result with the votes that were sent, whether or not they got through.
//!
//! A recount of a batch's own entries cannot see the votes that an outage or an overload kept out.
//! So this counts an epoch's *full turnout*: the votes that honest clients sent a quarter of an epoch
//! or more before the cutoff, together with any later ones that the batch counts.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::Sum;

use serde::Serialize;
use tidemark_types::{Epoch, Genesis, Hash, Listing, ProjectResult, RefusalCode};

use super::trouble::StatedTrouble;
use super::{Findings, Kind, tally};
use crate::record::{RecordedBatch, RunRecord, SendOutcome, Sent};

/// A client needs this long to get past f validators that ignore it, however short the epochs are.
const FAILOVER_MS: u64 = 3_000;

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
struct Comparison {
    /// The hash that the batch gives.
    stated: Option<Hash>,
    /// The result of the full turnout.
    due: ProjectResult,
    /// Whether that has a vote that the batch does not count.
    lacks_votes: bool,
}

impl Comparison {
    fn is_wrong(&self) -> bool {
        self.stated.is_some() && self.stated != self.due.hash
    }

    fn is_tie(&self) -> bool {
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
    compare(record, |_| 0)
        .filter(|(batch, _)| record.measured.contains(&batch.header.epoch))
        .map(|(batch, projects)| {
            let figures = projects.iter().map(Comparison::figures).sum();
            (batch.header.epoch, figures)
        })
        .collect()
}

/// A troubled epoch goes by how large a lead is, so it may by chance give a hash in an exact tie. The
/// figures count those, and every other wrong hash is a violation. If no vote is missing, `tally` reports it.
pub(super) fn check(record: &RunRecord, findings: &mut Findings) {
    let is_troubled = |batch: &RecordedBatch| StatedTrouble::of(&batch.header).is_some();
    let least_ms = |batch: &RecordedBatch| if is_troubled(batch) { 0 } else { FAILOVER_MS };
    for (batch, projects) in compare(record, least_ms) {
        for project in projects.iter().filter(|it| it.lacks_votes && it.is_wrong()) {
            if !(project.is_tie() && is_troubled(batch)) {
                let (epoch, Comparison { stated, due, .. }) = (batch.header.epoch, project);
                findings.add(
                    Kind::MinorityResult,
                    format_args!(
                        "batch {epoch} gives {stated:?}, but all that was sent gives {due:?}"
                    ),
                );
            }
        }
    }
}

/// Each batch whose entries are in the record, with every project of its full turnout. A vote that a batch
/// lacks is left out unless it was sent `least_ms` or more before the cutoff.
fn compare(
    record: &RunRecord,
    least_ms: impl Fn(&RecordedBatch) -> u64,
) -> impl Iterator<Item = (&RecordedBatch, Vec<Comparison>)> {
    let genesis = &record.genesis;
    let mut sends = BTreeMap::<Epoch, Vec<&Sent>>::new();
    for sent in record.sends.iter().filter(|it| is_honest(genesis, it)) {
        sends.entry(sent.claim.epoch).or_default().push(sent);
    }
    record.batches.iter().filter_map(move |batch| {
        let epoch = batch.header.epoch;
        let entries = batch.entries.as_ref()?.iter();
        let counted = entries.filter(|it| it.claim.epoch == epoch && it.listing != Listing::Late);
        let ample_ms = least_ms(batch).max((genesis.charter().epoch_ms / 4).into());
        let sends = sends.remove(&epoch).unwrap_or_default().into_iter();
        let timely = sends.filter(|it| left_ms(it) + ample_ms <= genesis.cutoff_ms(epoch));
        let mut votes = Vec::from_iter(counted.map(|it| &it.claim));
        votes.sort_unstable();
        let missing = timely.map(|it| &it.claim);
        let missing = Vec::from_iter(missing.filter(|it| votes.binary_search(it).is_err()));
        let lacking = BTreeSet::from_iter(missing.iter().map(|it| it.project));
        votes.extend(missing);
        votes.sort();
        let stated: BTreeMap<_, _> =
            (batch.results.iter().map(|it| (it.project, it.hash))).collect();
        let projects = votes.chunk_by(|a, b| a.project == b.project).map(|votes| {
            let due = tally::majority(votes);
            let stated = stated.get(&due.project).copied().flatten();
            let lacks_votes = lacking.contains(&due.project);
            Comparison {
                stated,
                due,
                lacks_votes,
            }
        });
        Some((batch, projects.collect()))
    })
}

/// When the load really sent it. The mesh cannot count a vote that the load is still holding.
fn left_ms(sent: &Sent) -> u64 {
    sent.at_ms + u64::from(sent.lateness_us / 1000)
}

/// Whether it was neither forged nor refused through its client's own fault.
fn is_honest(genesis: &Genesis, sent: &Sent) -> bool {
    use RefusalCode::*;
    match sent.outcome {
        _ if sent.forged => false,
        SendOutcome::Refused(TooEarly) => left_ms(sent) >= genesis.start_ms(sent.claim.epoch),
        SendOutcome::Refused(
            Malformed | TooLarge | BadSignature | UnknownSubmitter | UnknownProject | OverQuota
            | Revoked | Retired | NotAssigned | Unbundle,
        ) => false,
        _ => true,
    }
}
