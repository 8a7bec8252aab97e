//! Signs batches in order, and gathers the peers' signatures. A quorum of signatures makes a batch
//! final.
//!
//! A batch need not be stored before it is signed, because the write-ahead log keeps everything
//! that it was computed from until the final batch is in the archive. But a batch is signed only by those
//! who hold the one before it, [beside their keys too](crate::Writes::batches), unless both are gaps. So any
//! quorum that signs a rescue has a copy of every batch but the last.
//!
//! A signature also serves as a vote in the [`subset`](crate::subset), so a validator may sign two
//! drafts of one epoch's batch. Only the agreed one can gather a quorum.
//!
//! The favourite's pick nearly always wins, or the next if the favourite is down. So its batch is computed
//! while the votes on it are still on their way. It is signed only once the subset allows that.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use tidemark_types::{
    Batch, Checks, Domain, Epoch, Era, FinalBatch, Handover, Hash, Quorum, Signature, ValidatorId,
    ValidatorSet,
};

use crate::context::Context;
use crate::epoch::OpenEpoch;
use crate::job::Work;
use crate::ledger::Ledger;
use crate::peers::Peers;
use crate::reduce::{self, Recipe, Reduction};
use crate::subset::{ChosenSubset, Note};
use crate::{Event, Fault, Horizon, Mark, Message, Record, SignedDigest, Stage};

type Signatures = Arc<[(Hash, Signature)]>;

#[derive(Default)]
pub(crate) struct Finality {
    /// We sign no rival of a batch that this shows.
    pub horizon: Horizon,
    /// The epochs in which we had voted before this start. Signatures are not written down, so we may
    /// have signed their batches too.
    voted_earlier: BTreeSet<Epoch>,
    /// The batches that we have signed and that are not final, by hash.
    drafts: BTreeMap<Hash, PendingBatch>,
    /// The outcomes of the next epoch's agreement for which we have started to compute a batch.
    /// There are at most three: an early guess, and the two that may be signed.
    attempts: Vec<Attempt>,
    /// A batch from before a rescue, without whose entries we cannot compute the agreed one.
    pub awaited: Option<Epoch>,
    /// The messages that carried our signatures, and when they were last sent.
    sent: Vec<Signatures>,
    sent_at: u64,
    /// Each peer's last few messages, which may be for batches that we have yet to compute.
    received: BTreeMap<ValidatorId, VecDeque<Signatures>>,
}

struct Attempt {
    outcome: ChosenSubset,
    may_sign: bool,
    /// The batch, and whether it includes both branches of a fork. This is set once the batch is
    /// computed, and taken when it is signed.
    reduced: Option<(Batch, bool)>,
}

struct PendingBatch {
    batch: Arc<Batch>,
    signatures: BTreeMap<ValidatorId, Signature>,
}

impl Finality {
    /// Starts from the write-ahead log's records of the open epochs.
    pub fn new(records: &[Record]) -> Self {
        let voted_in = |record: &Record| match record {
            Record::Note(epoch, Note::Said(_)) => Some(*epoch),
            _ => None,
        };
        Self {
            voted_earlier: records.iter().filter_map(voted_in).collect(),
            ..Self::default()
        }
    }

    /// Starts work on the batches that follow the ledger. Those are either a run of gaps, or the
    /// first open epoch's batch, once its outcome is agreed or can be guessed.
    pub fn advance(&mut self, cx: &mut Context, peers: &Peers, ledger: &Ledger, open: &OpenEpoch) {
        if ledger.next_epoch() < open.epoch {
            // The open epoch may lie ahead of the clock, and no batch is final before its cutoff.
            if self.drafts.is_empty() && cx.due_by_clock(cx.genesis.start_ms(open.epoch)) {
                cx.mark(Mark::Gap);
                self.sign(cx, gaps(ledger));
            }
        } else if let Some(outcome) = open.subset.outcome() {
            self.awaited = first_lacking(cx, ledger, open, &outcome);
            if self.awaited.is_none() {
                let attempt = self.attempt(cx, ledger, open, outcome);
                if !std::mem::replace(&mut attempt.may_sign, true) {
                    cx.report(Event::Stage(open.epoch, Stage::Agreed));
                }
                if self.sign_reduced(cx) {
                    // Our signature may have completed the quorum, so ask for another step to find
                    // out.
                    cx.due(cx.now + 1);
                }
            }
        } else if self.attempts.is_empty()
            && let Some(guess) = open.subset.likely_outcome()
            && first_lacking(cx, ledger, open, &guess).is_none()
        {
            self.attempt(cx, ledger, open, guess);
        }
        if !self.sent.is_empty() && cx.due(self.sent_at + peers.silence_ms(cx)) {
            self.sent_at = cx.now;
            self.repeat(cx, cx.peers());
        }
    }

    /// Whether we may have signed the next batch, or are about to. It may then be final elsewhere.
    pub fn has_signed(&self, ledger: &Ledger) -> bool {
        !self.drafts.is_empty()
            || self.attempts.iter().any(|it| it.may_sign)
            || self.voted_earlier.contains(&ledger.next_epoch())
    }

    /// A batch that we have signed, and that is likely to be final soon.
    pub fn draft(&self) -> Option<&Arc<Batch>> {
        let draft = &self.drafts.values().next()?.batch;
        Some(draft).filter(|it| !it.header.is_gap())
    }

    /// Whether no rescue can undo the handover to this era, because it is anchored or a quorum of the old
    /// committee holds it. Until then the era's receipts could be void, so it gives none.
    pub fn is_in_office(&self, era: &Era, ledger: &Ledger) -> bool {
        let Some(Handover::Batch(handover)) = &era.handover else {
            return true;
        };
        let epoch = handover.header.epoch;
        ledger.next_epoch() > epoch.next()
            || (self.horizon.anchored.iter()).any(|it| it.header.epoch >= epoch)
    }

    pub fn repeat(&self, cx: &mut Context, to: ValidatorSet) {
        self.sent
            .iter()
            .for_each(|signatures| cx.multicast(to, Message::BatchSignatures(signatures.clone())));
    }

    /// Keeps a computed batch until it may be signed. Nothing would compute it again.
    pub fn on_reduced(&mut self, ledger: &Ledger, outcome: &ChosenSubset, reduced: (Batch, bool)) {
        // The epoch may have become final in the meantime, if a peer sent us its final batch.
        if reduced.0.header.previous == ledger.previous()
            && let Some(attempt) = self.attempts.iter_mut().find(|it| it.outcome == *outcome)
        {
            attempt.reduced = Some(reduced);
        }
    }

    /// Finds the attempt for an outcome. If there is none, this adds one and starts computing its
    /// batch.
    fn attempt(
        &mut self,
        cx: &mut Context,
        ledger: &Ledger,
        open: &OpenEpoch,
        outcome: ChosenSubset,
    ) -> &mut Attempt {
        let known = self
            .attempts
            .iter()
            .position(|attempt| attempt.outcome == outcome);
        let place = known.unwrap_or_else(|| {
            let reduction = Box::new(reduction(cx, ledger, open, &outcome));
            // This is usually a guess, and so is synced with a vote, well before the signature.
            let recipe = Recipe::of(&reduction, cx.committee());
            cx.out.writes.recipes.push(recipe);
            cx.start(Work::Reduce(outcome.clone(), reduction));
            self.attempts.push(Attempt {
                outcome,
                may_sign: false,
                reduced: None,
            });
            self.attempts.len() - 1
        });
        &mut self.attempts[place]
    }

    /// Signs a batch that has been computed and that the subset allows us to sign. Returns whether
    /// there was one.
    pub fn sign_reduced(&mut self, cx: &mut Context) -> bool {
        let mut allowed = self.attempts.iter_mut().filter(|attempt| attempt.may_sign);
        let Some((batch, forked)) = allowed.find_map(|attempt| attempt.reduced.take()) else {
            return false;
        };
        if self.horizon.rules_out(&batch.header) {
            return false;
        }
        if forked {
            cx.mark(Mark::ForkAgreed);
        }
        cx.report(Event::Stage(batch.header.epoch, Stage::Signed));
        self.sign(cx, vec![batch]);
        true
    }

    fn sign(&mut self, cx: &mut Context, batches: Vec<Batch>) {
        let mut ours = Vec::new();
        for batch in batches {
            let hash = batch.header.hash();
            let signature = cx.sign(Domain::Batch, &hash);
            ours.push((hash, signature));
            self.drafts.entry(hash).or_insert(PendingBatch {
                batch: batch.into(),
                signatures: BTreeMap::from([(cx.me, signature)]),
            });
        }
        let ours = Signatures::from(ours);
        cx.broadcast(Message::BatchSignatures(ours.clone()));
        self.sent.push(ours);
        self.sent_at = cx.now;
        for (peer, messages) in self.received.clone() {
            messages
                .iter()
                .for_each(|signatures| self.count(cx, peer, signatures));
        }
    }

    pub fn on_signatures(&mut self, cx: &mut Context, from: ValidatorId, signatures: Signatures) {
        let kept = self.received.entry(from).or_default();
        if signatures.len() > Message::MOST_SIGNATURES || kept.contains(&signatures) {
            return;
        }
        kept.push_back(signatures.clone());
        if kept.len() > cx.limits().window as usize + 1 {
            kept.pop_front();
        }
        self.count(cx, from, &signatures);
    }

    fn count(&mut self, cx: &mut Context, from: ValidatorId, signatures: &[(Hash, Signature)]) {
        let quorum = cx.committee().quorum();
        let needs = |draft: &PendingBatch| {
            draft.signatures.len() < quorum && !draft.signatures.contains_key(&from)
        };
        // A liar may repeat one signature thousands of times, so only one for each batch is
        // checked.
        let useful: BTreeMap<_, _> = signatures
            .iter()
            .copied()
            .filter(|(hash, _)| self.drafts.get(hash).is_some_and(needs))
            .collect();
        if useful.is_empty() || cx.out.blamed.contains(from) {
            return;
        }
        let key = cx.genesis.validator_key(from).expect("peers are members");
        let mut checks = Checks::new(&cx.genesis);
        useful
            .iter()
            .for_each(|(hash, signature)| checks.push(key, Domain::Batch, hash, signature));
        if !checks.all_pass() {
            self.received.remove(&from);
            return cx.blame(from, Fault::BadBatchSignature);
        }
        for (hash, signature) in useful {
            self.drafts
                .entry(hash)
                .and_modify(|draft| _ = draft.signatures.insert(from, signature));
        }
    }

    /// The batches after the ledger that now have a quorum of signatures, in order.
    pub fn take_final(&mut self, cx: &Context, ledger: &Ledger) -> Vec<FinalBatch> {
        let signed = self
            .drafts
            .iter()
            .filter(|(_, draft)| draft.signatures.len() >= cx.committee().quorum());
        let successors: BTreeMap<_, _> = signed
            .map(|(hash, draft)| (draft.batch.header.previous, *hash))
            .collect();
        let run = std::iter::successors(successors.get(&ledger.previous()), |hash| {
            successors.get(hash)
        });
        let finalize = |PendingBatch { batch, signatures }| {
            let quorum = Quorum::gather(&cx.genesis, &signatures)?;
            Some(Arc::unwrap_or_clone(batch).with_signatures(quorum))
        };
        run.filter_map(|hash| self.drafts.remove(hash).and_then(finalize))
            .collect()
    }

    /// Drops the drafts, attempts and signatures of epochs that are now final.
    pub fn on_final(&mut self, ledger: &Ledger) {
        self.drafts
            .retain(|_, draft| draft.batch.header.epoch >= ledger.next_epoch());
        self.sent.retain(|signatures| {
            signatures
                .last()
                .is_some_and(|(hash, _)| self.drafts.contains_key(hash))
        });
        self.attempts.clear();
        self.awaited = None;
    }
}

fn gaps(ledger: &Ledger) -> Vec<Batch> {
    let gap = |epoch, previous| {
        (epoch < ledger.first_open())
            .then(|| reduce::gap(epoch, previous, ledger.schedule().clone()))
    };
    let first = gap(ledger.next_epoch(), ledger.previous());
    std::iter::successors(first, |batch| {
        gap(batch.header.epoch.next(), batch.header.hash())
    })
    .take(Message::MOST_SIGNATURES)
    .collect()
}

fn digests_of(open: &OpenEpoch, outcome: &ChosenSubset) -> Vec<Arc<SignedDigest>> {
    let digest = |(_, hash): &(_, Hash)| {
        open.digests
            .get(hash)
            .expect("an outcome names only offered digests")
            .clone()
    };
    outcome.digests.iter().map(digest).collect()
}

/// The first batch from before a rescue that this outcome's reduction reads, and whose entries we lack.
fn first_lacking(
    cx: &Context,
    ledger: &Ledger,
    open: &OpenEpoch,
    outcome: &ChosenSubset,
) -> Option<Epoch> {
    let lacking = ledger
        .old_batches_for(open.epoch)
        .find(|it| !ledger.holds_entries(*it));
    lacking.filter(|_| reduce::reads_old_batches(&digests_of(open, outcome), cx.committee()))
}

fn reduction(cx: &Context, ledger: &Ledger, open: &OpenEpoch, outcome: &ChosenSubset) -> Reduction {
    let digests = digests_of(open, outcome);
    let tips = digests
        .iter()
        .flat_map(|signed| signed.digest.listed(cx.committee()))
        .map(|(lane, tip)| (lane, tip.hash));
    let hints: Vec<_> = digests.iter().map(|signed| signed.digest.hint).collect();
    Reduction {
        ledger: ledger.clone(),
        parcels: open.lanes.parcels_under(tips),
        registry: open.lanes.registry.clone(),
        order: outcome.next_order(ledger.order(cx.genesis.era()), &hints, cx.committee()),
        digests,
    }
}

#[cfg(test)]
mod tests {
    use tidemark_types::meter::Operation;

    use super::*;
    use crate::fixtures::Network;

    #[test]
    fn a_signature_that_a_message_repeats_is_checked_once() {
        let (network, mut finality) = (Network::new(), Finality::default());
        let (cx, ledger) = (&mut network.context(), Ledger::new(&network.genesis));
        let batch = reduce::gap(Epoch(0), ledger.previous(), ledger.schedule().clone());
        let hash = batch.header.hash();
        finality.sign(cx, vec![batch]);

        let signature = network.validators[0].sign(&cx.genesis, Domain::Batch, &hash);
        let checked = || Operation::CheckAlone.take_count() + Operation::CheckInBatch.take_count();
        checked();
        let repeats = vec![(hash, signature); Message::MOST_SIGNATURES];
        finality.on_signatures(cx, ValidatorId(0), repeats.into());
        assert_eq!((checked(), finality.drafts[&hash].signatures.len()), (1, 2));
    }
}
