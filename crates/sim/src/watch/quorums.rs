//! The receipts and final batches that liars *could* make, by adding their own signatures to the
//! honest ones. Each must be as good as those that were made.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_lab::record::Batch;
use tidemark_protocol::SignedDigest;
use tidemark_types::{Committee, Epoch, Hash, Parcel, ValidatorId, ValidatorSet};

use super::parcels::Parcels;
use crate::log::{Log, Rule};

pub(super) struct Quorums {
    committee: Committee,
    liars: ValidatorSet,
    /// Who acked each parcel.
    acks: BTreeMap<Hash, ValidatorSet>,
    digests: BTreeMap<(ValidatorId, Epoch), Arc<SignedDigest>>,
    /// Who signed each batch, and an epoch no earlier than the batch's.
    signatures: BTreeMap<Hash, (ValidatorSet, Epoch)>,
}

impl Quorums {
    pub fn new(committee: Committee, liars: ValidatorSet) -> Self {
        let (acks, digests, signatures) = Default::default();
        Self { committee, liars, acks, digests, signatures }
    }

    pub fn acked(&mut self, acker: ValidatorId, parcel: Hash) {
        self.acks.entry(parcel).or_default().insert(acker);
    }

    pub fn sealed(&mut self, signed: &Arc<SignedDigest>) {
        self.digests.insert((signed.digest.owner, signed.digest.epoch), signed.clone());
    }

    pub fn signed(&mut self, signer: ValidatorId, epoch: Epoch, batch: Hash) {
        self.signatures.entry(batch).or_insert((ValidatorSet::EMPTY, epoch)).0.insert(signer);
    }

    fn is_within_reach(&self, honest: ValidatorSet) -> bool {
        (honest | self.liars).len() >= self.committee.quorum()
    }

    pub fn check_acks(
        &self,
        parcels: &Parcels,
        excused: ValidatorSet,
        batches: &[Batch],
        log: &mut Log,
    ) {
        for (&hash, &ackers) in &self.acks {
            let Some(parcel) = parcels.chain(hash).next() else { continue };
            let header = parcel.header();
            for id in (ackers - excused).iter() {
                let Some(signed) = self.digests.get(&(id, header.epoch)) else { continue };
                let tip = signed.digest.tips[header.lane.index()];
                if !tip.is_some_and(|tip| parcels.chain(tip.hash).any(|it| it.header() == header)) {
                    log.fail(Rule::AcksListed, format_args!("v{id} acks {header:?}, and omits it"));
                }
            }
            if self.is_within_reach(ackers) && is_lost(parcel, batches) {
                log.fail(
                    Rule::AnyQuorum,
                    format_args!("{ackers:?} ack {header:?}, and it is lost"),
                );
            }
        }
    }

    pub fn check_signatures(&self, batches: &[Batch], log: &mut Log) {
        let anchored: Vec<_> = batches.iter().map(|batch| batch.header.hash()).collect();
        for (hash, &(signers, epoch)) in &self.signatures {
            let is_settled = epoch.0 < anchored.len() as u64;
            if self.is_within_reach(signers) && is_settled && !anchored.contains(hash) {
                log.fail(Rule::AnyQuorum, format_args!("{signers:?} sign a rival batch, {hash:?}"));
            }
        }
    }
}

/// Whether the parcel's epoch is anchored, and one of its submissions is not listed by then.
fn is_lost(parcel: &Parcel, batches: &[Batch]) -> bool {
    batches.get(..=parcel.header().epoch.0 as usize).is_some_and(|batches| {
        let entries = || batches.iter().rev().flat_map(|batch| batch.entries.iter().flatten());
        !parcel.submissions.iter().all(|sent| entries().any(|entry| entry.claim == sent.claim))
    })
}
