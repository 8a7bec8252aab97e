//! Checks the receipts and final batches that liars *could* make, by adding their own signatures to
//! the honest ones. Each must keep the same promises as those that were really made.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidemark_lab::record::RecordedBatch;
use tidemark_protocol::SignedDigest;
use tidemark_types::{Claim, Committee, Epoch, Hash, Parcel, ValidatorId, ValidatorSet};

use super::parcels::Parcels;
use crate::log::{Rule, RunLog};

pub(super) struct Quorums {
    committee: Committee,
    liars: ValidatorSet,
    /// Who acked each parcel, and who of them said that it is valid.
    acks: BTreeMap<Hash, (ValidatorSet, ValidatorSet)>,
    digests: BTreeMap<(ValidatorId, Epoch), Arc<SignedDigest>>,
    /// Who signed each batch, and an epoch no earlier than the batch's.
    signatures: BTreeMap<Hash, (ValidatorSet, Epoch)>,
}

impl Quorums {
    pub fn new(committee: Committee, liars: ValidatorSet) -> Self {
        let (acks, digests, signatures) = Default::default();
        Self {
            committee,
            liars,
            acks,
            digests,
            signatures,
        }
    }

    pub fn acked(&mut self, acker: ValidatorId, parcel: Hash, valid: bool) {
        let (ackers, checkers) = self.acks.entry(parcel).or_default();
        ackers.insert(acker);
        if valid {
            checkers.insert(acker);
        }
    }

    pub fn sealed(&mut self, signed: &Arc<SignedDigest>) {
        self.digests
            .insert((signed.digest.owner, signed.digest.epoch), signed.clone());
    }

    pub fn signed(&mut self, signer: ValidatorId, epoch: Epoch, batch: Hash) {
        self.signatures
            .entry(batch)
            .or_insert((ValidatorSet::EMPTY, epoch))
            .0
            .insert(signer);
    }

    fn is_within_reach(&self, honest: ValidatorSet) -> bool {
        (honest | self.liars).len() >= self.committee.quorum()
    }

    pub fn check_acks(
        &self,
        forged: &BTreeSet<Hash>,
        parcels: &Parcels,
        excused: ValidatorSet,
        batches: &[RecordedBatch],
        log: &mut RunLog,
    ) {
        let mut listed = BTreeMap::new();
        for batch in batches.iter().rev() {
            listed.extend(
                batch
                    .entries
                    .iter()
                    .flatten()
                    .map(|entry| (entry.claim, batch.header.epoch)),
            );
        }
        let mut chains = BTreeMap::<Hash, BTreeSet<Hash>>::new();
        let mut leads_to = |hash: Hash, tip: Hash| {
            let ancestors = || parcels.chain(tip).map(|it| it.header().previous).collect();
            hash == tip || chains.entry(tip).or_insert_with(ancestors).contains(&hash)
        };
        for signed in self
            .digests
            .values()
            .filter(|it| !excused.contains(it.digest.owner))
        {
            if signed
                .digest
                .tips
                .iter()
                .flatten()
                .any(|tip| forged.contains(&tip.hash))
            {
                log.fail(
                    Rule::ValidParcels,
                    format_args!("{:?} lists a forgery", signed.digest),
                );
            }
        }
        let mut acked_in = BTreeMap::<_, ValidatorSet>::new();
        for (&hash, &(ackers, checkers)) in &self.acks {
            let Some(parcel) = parcels.chain(hash).next() else {
                continue;
            };
            let header = parcel.header();
            let earlier = acked_in
                .entry((header.epoch, header.lane, header.height))
                .or_default();
            if !((*earlier & ackers) - excused).is_empty() {
                log.fail(
                    Rule::OneVoice,
                    format_args!("{ackers:?} ack a rival, {header:?}"),
                );
            }
            *earlier = *earlier | ackers;
            if forged.contains(&hash) {
                if !checkers.is_subset(excused) {
                    log.fail(
                        Rule::ValidParcels,
                        format_args!("{checkers:?} vouch for {header:?}"),
                    );
                }
                continue;
            }
            for id in (ackers - excused).iter() {
                let Some(signed) = self.digests.get(&(id, header.epoch)) else {
                    continue;
                };
                let tip = signed.digest.tips[header.lane.index()];
                if !tip.is_some_and(|tip| leads_to(hash, tip.hash)) {
                    log.fail(
                        Rule::AcksListed,
                        format_args!("v{id} acks {header:?}, and omits it"),
                    );
                }
            }
            let is_anchored = header.epoch.0 < batches.len() as u64;
            if self.is_within_reach(ackers) && is_anchored && !is_listed(parcel, &listed) {
                log.fail(
                    Rule::AnyQuorum,
                    format_args!("{ackers:?} ack {header:?}, and it is lost"),
                );
            }
        }
    }

    pub fn check_signatures(&self, batches: &[RecordedBatch], log: &mut RunLog) {
        let anchored: Vec<_> = batches.iter().map(|batch| batch.header.hash()).collect();
        for (hash, &(signers, epoch)) in &self.signatures {
            let is_settled = epoch.0 < anchored.len() as u64;
            if self.is_within_reach(signers) && is_settled && !anchored.contains(hash) {
                log.fail(
                    Rule::AnyQuorum,
                    format_args!("{signers:?} sign a rival batch, {hash:?}"),
                );
            }
        }
    }
}

/// Whether all of a parcel's submissions are listed by its epoch, given where each is first listed.
fn is_listed(parcel: &Parcel, listed: &BTreeMap<Claim, Epoch>) -> bool {
    let in_time = |epoch: &Epoch| *epoch <= parcel.header().epoch;
    parcel
        .submissions
        .iter()
        .all(|sent| listed.get(&sent.claim).is_some_and(in_time))
}
