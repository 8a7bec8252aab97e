//! Checks promises 2 and 3 for one claim: it is listed if it got a receipt, at most once, and only
//! if it was really sent.

use std::collections::BTreeSet;

use tidemark_types::{Epoch, SubmitterId};

use super::history::{ClaimHistory, Named};
use super::{Findings, Kind};
use crate::record::RunRecord;

pub(super) struct Rules {
    /// The batches whose entries are in the record. The lack of others is reported elsewhere.
    readable: BTreeSet<Epoch>,
    other_submitters: BTreeSet<SubmitterId>,
}

impl Rules {
    pub(super) fn new(record: &RunRecord) -> Self {
        let readable = record
            .batches
            .iter()
            .filter(|batch| batch.entries.is_some());
        Self {
            readable: readable.map(|batch| batch.header.epoch).collect(),
            other_submitters: record.conditions.other_submitters.iter().copied().collect(),
        }
    }

    pub(super) fn check(&self, history: &ClaimHistory, findings: &mut Findings) {
        let claim = Named(history.claim);
        if let Some(deadline) = history.deadline
            && history.listed.is_none_or(|listed| listed > deadline)
            && self.readable.contains(&deadline)
        {
            findings.add(
                Kind::ReceiptNotHonoured,
                format_args!(
                    "{claim} has a receipt for batch {deadline}, and is not listed by then"
                ),
            );
        }
        if let (Some(first), Some(again)) = (history.listed, history.listed_again) {
            findings.add(
                Kind::ListedTwice,
                format_args!("{claim} is listed in batch {first}, and again in batch {again}"),
            );
        }
        if history.first_send.is_some() || self.other_submitters.contains(&history.claim.submitter)
        {
            return;
        }
        match (history.listed, history.forged) {
            (Some(batch), true) => findings.add(
                Kind::ForgeryAccepted,
                format_args!("batch {batch} lists {claim}, which only a forger sent"),
            ),
            (Some(batch), false) => findings.add(
                Kind::NeverSent,
                format_args!("batch {batch} lists {claim}, which nobody sent"),
            ),
            (None, _) if history.deadline.is_some() => findings.add(
                Kind::ForgeryAccepted,
                format_args!("{claim} got a receipt, though only a forger sent it"),
            ),
            (None, _) => {}
        }
    }
}

/// The listed submitters that the load did not play, and that were registered whenever they are listed.
///
/// The record may not show its first epoch's registry. That epoch is then judged by the next one's.
pub(super) fn registered_bystanders(record: &RunRecord) -> BTreeSet<SubmitterId> {
    let played = BTreeSet::from_iter(record.sends.iter().map(|it| it.claim.submitter));
    let (mut registered, mut strangers) = (BTreeSet::new(), BTreeSet::new());
    for batch in &record.batches {
        let registry = record.registries.range(batch.header.epoch..).next();
        let registry = registry.map_or(record.genesis.registry(), |it| it.1);
        for submitter in batch.entries.iter().flatten().map(|it| it.claim.submitter) {
            match registry.key(submitter) {
                Some(_) => registered.insert(submitter),
                None => strangers.insert(submitter),
            };
        }
    }
    &(&registered - &strangers) - &played
}
