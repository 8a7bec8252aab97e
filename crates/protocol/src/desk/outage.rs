//! Puts the votes that an outage turns away on [standby](tidemark_admission::Standby), and admits them when it ends.
//!
//! The first few are kept as they come. Any more must prove their signatures, or a stranger's forgeries would
//! take the places of honest votes. Their refusal waits for that check, so that a forger's deposit is not returned.

use std::collections::BTreeMap;
use std::iter::zip;

use tidemark_admission::{Reply, Ticket};
use tidemark_types::{BusyReason, Epoch, ValidatorSet, bundles};

use super::arrivals::JOB_SUBMISSIONS;
use super::proofs::{Refused, Unproved};
use super::screening::{early_ms, likely_registry};
use super::{Desk, DeskInputs, ring};
use crate::context::Context;
use crate::epoch::OpenEpoch;
use crate::job::Work;
use crate::ledger::Ledger;
use crate::machine::Request;
use crate::verdicts::Verdict;

impl Desk {
    /// Gives a reply that refuses all of a request. In an outage, its votes go on standby first.
    pub(super) fn refuse_and_keep(
        &mut self,
        cx: &mut Context,
        (epochs, ledger): (&BTreeMap<Epoch, OpenEpoch>, &Ledger),
        request: &Request,
        reply: Reply,
    ) {
        let (now, keeps_first) = (cx.genesis.epoch_at(cx.unix_ms), request.keeps_first);
        let keeps = self.is_in_outage(ledger) && request.ticket != Ticket::ORPHANS;
        let (mut unproved, mut end) = (Vec::new(), 0);
        self.standby.is_empty_in(now);
        for bundle in bundles(&request.submissions).filter(|_| keeps) {
            end += bundle.len();
            if bundle.epoch() < now || early_ms(cx, bundle.epoch()).is_some() {
                continue;
            }
            if !self.standby.needs_proof(ring(cx), &bundle) {
                self.standby.keep(now, ring(cx), &bundle, keeps_first);
            } else if let Ok(registry) = likely_registry(cx, epochs, bundle.epoch())
                && let Ok(key) = registry.signer(&bundle[0].claim)
            {
                unproved.push(Unproved {
                    index: end - bundle.len(),
                    bundle: bundle.shared(),
                    key: *key,
                    allowance: registry.allowance(bundle.submitter(), &cx.limits()),
                });
            }
        }
        if unproved.is_empty() {
            return cx.out.replies.push(reply);
        }
        self.proofs.size += end;
        self.proofs.arrived_size += end;
        self.proofs.arrived.push(Refused {
            reply,
            keeps_first,
            unproved,
        });
        self.start_proofs(cx);
    }

    /// Starts a job at once if none is under way, and otherwise when it is full.
    fn start_proofs(&mut self, cx: &mut Context) {
        let proofs = &mut self.proofs;
        let least = JOB_SUBMISSIONS as usize * usize::from(!proofs.checking.is_empty());
        if proofs.arrived_size > least {
            (self.jobs, proofs.arrived_size) = (self.jobs + 1, 0);
            let refused = std::mem::take(&mut proofs.arrived);
            let unproved = refused.iter().flat_map(|it| &it.unproved);
            let bundles = unproved.map(|it| (it.bundle.clone(), it.key)).collect();
            cx.start(Work::CheckSubmissions(self.jobs, bundles, self.sieve));
            proofs.checking.insert(self.jobs, refused);
        }
    }

    pub(super) fn on_proofs(
        &mut self,
        cx: &mut Context,
        refused: Vec<Refused>,
        verdicts: Vec<Verdict>,
    ) {
        let (now, ring) = (cx.genesis.epoch_at(cx.unix_ms), ring(cx));
        let mut verdicts = verdicts.into_iter();
        for mut request in refused {
            for (it, verdict) in zip(request.unproved, &mut verdicts) {
                if matches!(verdict, Verdict::Genuine)
                    && self.standby.prove(ring, &it.bundle, it.allowance)
                {
                    (self.standby).keep(now, ring, &it.bundle, request.keeps_first);
                    continue;
                }
                let answers = request.reply.answers[it.index..][..it.bundle.len()].iter_mut();
                let refusals = answers.filter_map(|it| it.as_mut().err());
                refusals.for_each(|it| it.busy = Some(BusyReason::WastedWork));
            }
            self.proofs.size -= request.reply.answers.len();
            cx.out.replies.push(request.reply);
        }
        self.start_proofs(cx);
    }

    /// Notes that we have no working quorum, or have just been paused.
    pub fn note_outage(&mut self, cx: &Context) {
        self.outage_in = Some(cx.genesis.epoch_at(cx.unix_ms));
        self.settles_at = cx.now + cx.tuning.silence_ms;
    }

    /// Whether the epoch of our last outage has no batch yet. Until it has, the votes that we cannot take go
    /// on standby. A validator that is only behind keeps none. The others are serving its clients, and it
    /// would pack their votes again before it had seen the copies.
    pub fn is_in_outage(&self, ledger: &Ledger) -> bool {
        self.outage_in >= Some(ledger.first_open())
    }

    /// Admits the bundles on standby whose turn has come, unless some lane has them by now. They take only
    /// what no waiting client needs, and one worker at most, since they may all be forged.
    pub(super) fn recall(&mut self, cx: &mut Context, space: &DeskInputs, beat_ms: u64) {
        let open = space.epochs.get(&cx.genesis.epoch_at(cx.unix_ms));
        let Some(open) = open.filter(|it| it.is_packing(cx)) else {
            return self.standby.pause();
        };
        let (lap_ms, mut due) = (space.peers.distance_ms() + 2 * beat_ms, [vec![], vec![]]);
        while self.checking.is_empty()
            && self.queues.is_empty()
            && due[0].len() + due[1].len() < JOB_SUBMISSIONS as usize / 2
            && let Some((bundle, keeps_first)) = self.standby.next_due(cx.now, ring(cx), lap_ms)
        {
            if bundle.iter().any(|it| open.lanes.find(it).is_none()) {
                due[usize::from(keeps_first)].extend_from_slice(&bundle);
            }
        }
        for (submissions, keeps_first) in due.into_iter().zip([false, true]) {
            let request = Request {
                ticket: Ticket::UNATTENDED,
                submissions,
                sole: true,
                crowd: ValidatorSet::EMPTY,
                wait_ms: None,
                keeps_first,
            };
            if !request.submissions.is_empty() {
                self.admit(cx, (space.epochs, space.ledger), request, None, true);
            }
        }
    }
}
