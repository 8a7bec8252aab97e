//! The front desk: from a client's request to its receipts.
//!
//! A submission is screened, passes the [gate], waits for the next beat, and has its signature
//! checked with all the others of that beat. It is then [routed](route): to a receipt that exists
//! already, to a parcel that holds a copy, or into a new parcel. There it waits for the parcel's
//! certificate. If that fails to come, it is routed again at a later beat.
//!
//! Our lane is packed once a beat and at the cutoff, and at no other time. So nothing that a peer or a
//! client does can use up the lane's parcels.

mod crowds;
mod debts;
mod gate;
mod jams;
mod requests;
mod route;

use std::collections::BTreeMap;

use tidemark_types::{
    BusyReason, Claim, Epoch, Height, PublicKey, Refusal, RefusalCode, Submission, ValidatorId,
    ValidatorSet,
};

use self::crowds::Crowds;
use self::debts::Debts;
use self::gate::{Gate, Sample};
use self::jams::Jams;
use self::requests::{Requests, Slot};
use crate::context::{Context, PeriodicTimer};
use crate::epoch::{Certified, OpenEpoch, Tails};
use crate::event::Mark;
use crate::job::Work;
use crate::ledger::Ledger;
use crate::machine::Request;
use crate::peers::Peers;

/// The most submissions in one job, so that a burst is shared among the workers.
const JOB_SUBMISSIONS: usize = 1024;

/// A client's submission that has no answer yet.
#[derive(Clone, Copy)]
struct Waiter {
    slot: Slot,
    submission: Submission,
    /// The key that its signature is checked against.
    key: PublicKey,
    /// The steady time at which it came.
    since: u64,
    /// How many were waiting then, itself included.
    waiting: u64,
    /// Its client sent it to this validator only.
    sole: bool,
    /// It has waited for nothing but its turn, so its wait shows how long the queues are.
    undelayed: bool,
    /// It has been waiting for its crowd's first lane to pack it.
    deferred: bool,
    /// Another lane has failed it once, so it will rely on no lane but ours.
    own_lane_only: bool,
    /// It missed its quorum in the epochs before this.
    not_before: Epoch,
}

/// The submissions that wait for one parcel's certificate.
struct ParcelWaiters {
    since: u64,
    /// Each with its place in the parcel.
    waiters: Vec<(Waiter, u32)>,
    /// They have been routed again too, and will take whichever receipt comes first.
    hedged: bool,
}

/// What the desk works with.
pub(crate) struct DeskInputs<'a> {
    pub epochs: &'a mut BTreeMap<Epoch, OpenEpoch>,
    pub ledger: &'a Ledger,
    pub peers: &'a mut Peers,
    pub tails: &'a Tails,
    /// The lanes that closed late in the last epoch.
    pub closed_late: ValidatorSet,
    /// Our lane must stay empty in the open epochs before this one.
    pub silent_before: Epoch,
}

#[derive(Default)]
pub(crate) struct Desk {
    pub debts: Debts,
    gate: Gate,
    pub jams: Jams,
    requests: Requests,
    unchecked: Vec<Waiter>,
    /// By the number of the job that is checking them.
    checking: BTreeMap<u64, Vec<Waiter>>,
    jobs: u64,
    /// Checked, and in no parcel yet.
    queue: Vec<Waiter>,
    parties: BTreeMap<(Epoch, ValidatorId, Height), ParcelWaiters>,
    crowds: Crowds,
    metronome: PeriodicTimer,
    /// Whether the queue has yet to be routed for the last beat.
    beat_pending: bool,
    /// When somebody last waited here.
    busy_at: Option<u64>,
    /// When a submission last came for the epoch that is the next to close.
    admitted_at: u64,
    /// The last epoch that has ended with our lane open, and when we began to close it.
    closing: Option<(Epoch, u64)>,
}

impl Desk {
    pub fn waiting(&self) -> usize {
        self.requests.unanswered()
    }

    /// Takes a request, or answers all of it with `refusal`.
    pub fn admit(
        &mut self,
        cx: &mut Context,
        epochs: &BTreeMap<Epoch, OpenEpoch>,
        request: Request,
        refusal: Option<Refusal>,
    ) {
        // A validator that is not serving may have an old registry, and must not refuse anyone for good by it.
        let unsure = refusal;
        let full = refusal.is_none() && !self.gate.admits(cx, self.requests.unanswered());
        let refusal =
            refusal.or(full.then(|| BusyReason::TooManyWaiting.retry_after(self.retry_ms(cx))));
        let slots = self
            .requests
            .open(cx, request.ticket, request.submissions.len());
        let closing_next = cx
            .genesis
            .epoch_at(cx.unix_ms.saturating_sub(closing_ms(cx)));
        if refusal.is_none()
            && request
                .submissions
                .iter()
                .any(|it| it.claim.epoch == closing_next)
        {
            self.admitted_at = cx.now;
        }
        for (slot, submission) in slots.zip(request.submissions) {
            let screened = unsure.map_or_else(|| self.screen(cx, epochs, &submission.claim), Err);
            match screened.and_then(|key| refusal.map_or(Ok(key), Err)) {
                Err(refusal) => self.requests.answer(cx, slot, Err(refusal)),
                Ok(key) => self.unchecked.push(Waiter {
                    key,
                    slot,
                    submission,
                    since: cx.now,
                    waiting: self.requests.unanswered() as u64,
                    sole: request.sole,
                    undelayed: true,
                    deferred: false,
                    own_lane_only: false,
                    not_before: Epoch(0),
                }),
            }
        }
    }

    /// The key that should have signed a claim, or the refusal that it earns whoever has. This goes by
    /// the epoch that will most likely carry it.
    fn screen(
        &self,
        cx: &mut Context,
        epochs: &BTreeMap<Epoch, OpenEpoch>,
        claim: &Claim,
    ) -> Result<PublicKey, Refusal> {
        let now = cx.genesis.epoch_at(cx.unix_ms);
        let likely = epochs
            .range(claim.epoch.max(now)..)
            .next()
            .or(epochs.last_key_value());
        let (_, open) = likely.ok_or(RefusalCode::NoQuorum.retry_after(cx.tuning.silence_ms))?;
        let key = *open.lanes.registry.signer(claim)?;
        let until = |cx: &Context, epoch| cx.genesis.start_ms(epoch).saturating_sub(cx.unix_ms);
        let early_ms = until(cx, claim.epoch);
        if early_ms > cx.tuning.skew_ms.min(cx.epoch_ms()) {
            return Err(RefusalCode::TooEarly.retry_after(early_ms));
        }
        if let Some(paid) = self.debts.refused_until(claim.submitter, now, &cx.limits()) {
            cx.mark(Mark::InDebt);
            return Err(RefusalCode::OverQuota.retry_after(until(cx, paid)));
        }
        Ok(key)
    }

    pub fn on_checked(&mut self, cx: &mut Context, job: u64, genuine: Vec<bool>) {
        for (waiter, genuine) in self
            .checking
            .remove(&job)
            .into_iter()
            .flatten()
            .zip(genuine)
        {
            if genuine {
                self.crowds.earn(1);
                self.queue.push(waiter);
            } else {
                self.requests
                    .answer(cx, waiter.slot, Err(RefusalCode::BadSignature.into()));
            }
        }
    }

    /// Refuses everything that is waiting. A refusal means "not promised", never "not included".
    pub fn refuse_all(&mut self, cx: &mut Context, refusal: Refusal) {
        self.requests.refuse_all(cx, refusal);
        self.unchecked.clear();
        self.queue.clear();
        self.parties.clear();
    }

    /// Answers what can be answered, packs on the beat, and closes our lane at each cutoff.
    pub fn advance(&mut self, cx: &mut Context, space: &mut DeskInputs) {
        for open in space.epochs.values_mut() {
            let overlaps = open.lanes.take_overlaps();
            // At the cutoff every lane packs all that it is given, so replays look like a crowd.
            if cx.unix_ms < cx.genesis.cutoff_ms(open.epoch) {
                self.crowds.observe(open.epoch, overlaps);
            }
        }
        self.settle(cx, space);
        self.requests.expire(cx, self.retry_ms(cx));
        if self.gate.has_long_been_jammed(cx) {
            self.jams.announce(cx);
        }

        if let Some(ended) = space.ended(cx).filter(|it| !self.is_rushed(cx, space, *it)) {
            if self.closing.is_none_or(|(noticed, _)| noticed != ended) {
                self.closing = Some((ended, cx.now));
                self.check(cx);
            }
            // What came before the cutoff gets into the closing parcel, unless checking it takes too long.
            let give_up_at = self.closing.map_or(0, |(_, since)| since + closing_ms(cx));
            if self.checking.is_empty() || cx.due(give_up_at) {
                self.stop_borrowing(cx, space, ended);
                self.route(cx, space, Some(ended));
            } else {
                return;
            }
        }

        // An idle desk lets the first request through at once, and a busy one keeps to the beat.
        self.busy_at = (self.waiting() > 0).then_some(cx.now).or(self.busy_at);
        let beat_ms = beat_ms(cx, space.peers);
        if self.busy_at.is_some_and(|at| cx.now < at + 8 * beat_ms)
            && self.metronome.beats(cx, beat_ms)
        {
            if std::mem::replace(&mut self.beat_pending, true) {
                self.route(cx, space, None);
            }
            self.check(cx);
        }
        if self.checking.is_empty() && std::mem::take(&mut self.beat_pending) {
            self.route(cx, space, None);
        }
    }

    /// Whether our lane should stay open a little past its cutoff, because a rush is still coming in.
    ///
    /// In a rush, much that reached this machine in time is still in its sockets at the cutoff. So the
    /// lane closes at the first pause in arrivals. The pause is a small part of the round trip to a
    /// quorum, and next to nothing at a desk where few are waiting.
    fn is_rushed(&self, cx: &mut Context, space: &DeskInputs, ended: Epoch) -> bool {
        let cutoff_ms = cx.genesis.cutoff_ms(ended);
        let pause_ms = (space.peers.distance_ms() / 6).min(self.waiting() as u64);
        // Anyone can keep a rush going, and liars that withhold their lanes leave less lag to spare.
        let longest_ms = if space.closed_late.is_empty() {
            closing_ms(cx)
        } else {
            closing_ms(cx) / 2
        };
        self.closing.is_none_or(|(noticed, _)| noticed != ended)
            && cx.unix_ms >= cutoff_ms
            && !cx.due_by_clock(cutoff_ms + longest_ms)
            && !cx.due(self.admitted_at + pause_ms)
    }

    fn check(&mut self, cx: &mut Context) {
        for waiters in std::mem::take(&mut self.unchecked).chunks(JOB_SUBMISSIONS) {
            self.jobs += 1;
            let submissions = waiters
                .iter()
                .map(|waiter| (waiter.submission, waiter.key))
                .collect();
            cx.start(Work::CheckSubmissions(self.jobs, submissions));
            self.checking.insert(self.jobs, waiters.to_vec());
        }
    }

    /// Gives the receipts of the parcels that have their certificates, and routes again the
    /// submissions whose parcels may never have one.
    fn settle(&mut self, cx: &mut Context, space: &mut DeskInputs) {
        let patience_ms = self.patience_ms(cx, space.peers);
        let mut parties = std::mem::take(&mut self.parties);
        parties.retain(|&(epoch, lane, height), party| {
            let open = space.epochs.get(&epoch);
            if let Some(certified) = open.and_then(|open| open.certified(lane, height)) {
                if lane == cx.me {
                    self.measure(cx, &party.waiters, space.peers.distance_ms());
                }
                self.give_receipts(cx, certified, &party.waiters);
                return false;
            }
            let Some(open) = open else {
                self.hedge(party, |waiter| waiter);
                return false;
            };
            if party.hedged {
                return true;
            }
            if lane != cx.me {
                if space.peers.is_muted(cx, lane) || cx.due(party.since + patience_ms) {
                    // After the cutoff, an honest owner may have no certificate to give.
                    if !open.has_ended(cx) {
                        space.peers.suspect(cx, lane);
                    }
                    self.hedge(party, |waiter| Waiter {
                        own_lane_only: true,
                        ..waiter
                    });
                }
            } else if is_doubtful(cx, space.peers, open, height, party.since) {
                cx.mark(Mark::Repacked);
                self.hedge(party, |waiter| Waiter {
                    not_before: epoch.next(),
                    ..waiter
                });
            }
            true
        });
        self.parties = parties;
    }

    /// Tells the gate how long these have waited for a parcel of our own.
    fn measure(&mut self, cx: &Context, waiters: &[(Waiter, u32)], distance_ms: u64) {
        for (waiter, _) in waiters {
            if waiter.undelayed && self.requests.awaits(waiter.slot) {
                let sample = Sample {
                    waiting: waiter.waiting,
                    wait_ms: cx.now - waiter.since,
                };
                self.gate
                    .on_receipt(cx, sample, self.waiting() as u64, distance_ms);
            }
        }
    }

    fn give_receipts(
        &mut self,
        cx: &mut Context,
        certified: &Certified,
        waiters: &[(Waiter, u32)],
    ) {
        for (waiter, index) in waiters {
            if self.requests.awaits(waiter.slot) {
                self.requests
                    .answer(cx, waiter.slot, Ok(certified.receipt(*index)));
            }
        }
    }

    /// Has a party routed again, once, while it goes on waiting where it is.
    fn hedge(&mut self, party: &mut ParcelWaiters, change: impl Fn(Waiter) -> Waiter) {
        if !std::mem::replace(&mut party.hedged, true) {
            let waiters = party.waiters.iter().map(|(waiter, _)| change(*waiter));
            self.queue.extend(waiters.map(|waiter| Waiter {
                undelayed: false,
                ..waiter
            }));
        }
    }

    /// A liar may have shown its copy of a submission to us alone. So at the cutoff, a submission that
    /// no other validator was sent relies on another lane only if that copy is known to be certified.
    fn stop_borrowing(&mut self, cx: &Context, space: &DeskInputs, ended: Epoch) {
        for (&(epoch, lane, height), party) in &mut self.parties {
            let Some(open) = space.epochs.get(&epoch).filter(|_| epoch <= ended) else {
                continue;
            };
            if lane != cx.me && !party.hedged && height >= open.lanes[lane].certified_height() {
                let sole = party.waiters.iter().filter(|(it, _)| it.sole);
                self.queue.extend(sole.map(|(it, _)| Waiter {
                    own_lane_only: true,
                    ..*it
                }));
            }
        }
    }

    /// How long to wait for another lane. Under load its receipts are as slow as ours.
    fn patience_ms(&self, cx: &Context, peers: &Peers) -> u64 {
        peers.patience_ms(cx).max(2 * self.gate.wait_ms())
    }

    /// How soon a client that is told `busy` may come back.
    fn retry_ms(&self, cx: &Context) -> u64 {
        self.gate.wait_ms().max(2 * cx.tuning.slack_ms)
    }
}

/// Whether one of our parcels may have missed its quorum, because peers sealed their digests without it.
///
/// Liars may neither ack nor say so. So it is enough that one digest lacks the parcel and its acks
/// are overdue. That counts only once we have sealed too, since a liar can send its digest at any time.
fn is_doubtful(
    cx: &mut Context,
    peers: &Peers,
    open: &OpenEpoch,
    height: Height,
    since: u64,
) -> bool {
    let lacking = open.digests.lacking(cx.me, height);
    let overdue_at = since + peers.distance_ms() + cx.tuning.grace_ms;
    lacking > cx.committee().faults() || lacking > 0 && open.is_sealed() && cx.due(overdue_at)
}

impl DeskInputs<'_> {
    /// The open epochs in which our lane can take more.
    fn packing(&self, cx: &Context) -> impl DoubleEndedIterator<Item = &OpenEpoch> {
        self.epochs
            .range(self.silent_before..)
            .map(|(_, open)| open)
            .filter(|it| it.is_packing(cx))
    }

    /// The last epoch that has ended with our lane still open.
    fn ended(&self, cx: &mut Context) -> Option<Epoch> {
        let open = self
            .epochs
            .range(self.silent_before..)
            .map(|(_, open)| open);
        open.rev()
            .find(|open| open.is_packing(cx) && open.has_ended(cx))
            .map(|open| open.epoch)
    }
}

/// How long our closing parcel waits for a rush to end, and then again for the last checks.
fn closing_ms(cx: &Context) -> u64 {
    2 * cx.tuning.grace_ms
}

/// The time between parcels. However long an epoch is, beats use only half of a lane's parcels. And
/// however slow the links are, those of one round trip use only half of its lead.
fn beat_ms(cx: &Context, peers: &Peers) -> u64 {
    let limits = cx.limits();
    let usual = cx
        .tuning
        .fill_ms
        .max(2 * cx.epoch_ms() / u64::from(limits.lane_parcels));
    let needed = 2 * peers.distance_ms() / u64::from(limits.lead_parcels);
    usual * needed.div_ceil(usual).next_power_of_two()
}
