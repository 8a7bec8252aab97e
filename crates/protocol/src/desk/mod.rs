//! The front desk: from a client's request to its receipts.
//!
//! A submission is screened, passes the [gate], waits for the next beat, has its signature checked with
//! all the others of that beat, and is then [routed](route): to a receipt that exists already, to a parcel
//! that holds a copy, or into a new parcel. If the parcel that it waits on fails it, it is routed again.

mod crowds;
mod gate;
mod requests;
mod route;

use std::collections::BTreeMap;

use tidemark_types::{
    BusyReason, Checks, Epoch, Genesis, Refusal, RefusalCode, Submission, ValidatorSet,
};

use self::crowds::Crowds;
use self::gate::Gate;
use self::requests::{Requests, Slot};
use crate::context::{Context, Metronome};
use crate::epoch::OpenEpoch;
use crate::epoch::acks::Verdict;
use crate::job::Work;
use crate::ledger::Ledger;
use crate::{Mark, Request};

/// The most submissions in one job, so that a burst is shared among the workers.
const JOB_SUBMISSIONS: usize = 2048;

/// A client's submission that has no answer yet.
pub(crate) struct Waiter {
    slot: Slot,
    submission: Submission,
    /// The steady time at which it came.
    since: u64,
    /// When it came, or last stopped waiting for something other than its turn.
    in_line_since: u64,
    /// A parcel of ours was packed for it.
    packed: bool,
    /// Its client sent it to this validator only.
    sole: bool,
    /// Another lane has failed it once, so it will rely on no lane but ours.
    wary: bool,
    /// It missed its quorum in the epochs before this.
    not_before: Epoch,
}

/// What the desk works with.
pub(crate) struct Floor<'a> {
    pub epochs: &'a mut BTreeMap<Epoch, OpenEpoch>,
    pub ledger: &'a Ledger,
    pub reachable: ValidatorSet,
    /// The round trip to a quorum, when nothing queues.
    pub distance_ms: u64,
    /// The lanes that closed late in the last epoch.
    pub tardy: ValidatorSet,
    /// Our lane must stay empty in the open epochs before this one.
    pub silent_before: Epoch,
}

#[derive(Default)]
pub(crate) struct Desk {
    gate: Gate,
    requests: Requests,
    unchecked: Vec<Waiter>,
    /// How many jobs are checking signatures.
    checking: usize,
    /// Checked, and in no parcel yet.
    queue: Vec<Waiter>,
    /// Whether to route the queue in this step.
    stirred: bool,
    metronome: Metronome,
    lively_until: u64,
    /// The last epoch that has ended with our lane open, and when it did.
    closing: Option<(Epoch, u64)>,
    crowds: Crowds,
}

impl Desk {
    pub fn waiting(&self) -> usize {
        self.requests.unanswered()
    }

    /// Takes a request, or answers all of it with `refusal`.
    pub fn admit(&mut self, cx: &mut Context, request: Request, refusal: Option<Refusal>) {
        let full = !self.gate.admits(cx, self.waiting());
        let refusal =
            refusal.or(full.then(|| BusyReason::TooManyWaiting.retry_after(cx.patience_ms())));
        let slots = self.requests.open(cx, request.ticket, request.submissions.len());
        for (slot, submission) in slots.zip(request.submissions) {
            match screen(cx, &submission).or(refusal) {
                Some(refusal) => self.requests.answer(cx, slot, Err(refusal)),
                None => self.unchecked.push(Waiter {
                    slot,
                    submission,
                    since: cx.now,
                    in_line_since: cx.now,
                    packed: false,
                    sole: request.sole,
                    wary: false,
                    not_before: Epoch(0),
                }),
            }
        }
    }

    pub fn on_checked(&mut self, cx: &mut Context, genuine: Vec<Waiter>, forged: Vec<Waiter>) {
        self.checking -= 1;
        forged.into_iter().for_each(|waiter| {
            self.requests.answer(cx, waiter.slot, Err(RefusalCode::BadSignature.into()))
        });
        self.queue.extend(genuine);
        self.stirred = true;
    }

    /// Has submissions routed again in this step.
    pub fn requeue(&mut self, cx: &Context, waiters: impl IntoIterator<Item = Waiter>) {
        let again = |waiter| Waiter { in_line_since: cx.now, packed: false, ..waiter };
        self.queue.extend(waiters.into_iter().map(again));
        self.stirred = true;
    }

    /// Refuses everything that is waiting. A refusal means "not promised", never "not included".
    pub fn refuse_all(
        &mut self,
        cx: &mut Context,
        epochs: &mut BTreeMap<Epoch, OpenEpoch>,
        refusal: Refusal,
    ) {
        if self.waiting() > 0 {
            self.requests.refuse_all(cx, refusal);
            self.unchecked.clear();
            self.queue.clear();
            epochs.values_mut().for_each(|open| open.dismiss().for_each(drop));
        }
    }

    /// Answers what can be answered, packs on the beat, and closes our lane at each cutoff.
    pub fn advance(&mut self, cx: &mut Context, floor: &mut Floor) {
        for open in floor.epochs.values_mut() {
            self.crowds.observe(open.epoch, open.take_overlaps());
            for (waiter, verdict) in open.settle(cx) {
                match verdict {
                    Verdict::Receipt(receipt) => {
                        if waiter.packed {
                            self.gate.on_acked(waiter.in_line_since);
                        }
                        self.requests.answer(cx, waiter.slot, Ok(receipt));
                    }
                    Verdict::Withheld => self.requeue(cx, [Waiter { wary: true, ..waiter }]),
                    Verdict::Missed => {
                        cx.mark(Mark::Repacked);
                        self.requeue(cx, [Waiter { not_before: open.epoch.next(), ..waiter }]);
                    }
                }
            }
        }
        self.requests.expire(cx);
        self.gate.adjust(cx, self.waiting(), floor.distance_ms);

        // An idle desk lets the first request through at once; a busy one keeps to the beat.
        if self.waiting() > 0 {
            self.lively_until = cx.now + cx.patience_ms();
        }
        let (ended, lively) = (floor.ended(cx), cx.now < self.lively_until);
        if let Some(epoch) =
            ended.filter(|&epoch| self.closing.is_none_or(|(noticed, _)| noticed != epoch))
        {
            self.closing = Some((epoch, cx.now));
            self.check(cx);
        } else if ended.is_none() && lively && self.metronome.beats(cx, fill_ms(cx)) {
            self.check(cx);
        }

        // What came before the cutoff gets into the closing parcel, unless checking it takes too long.
        let close = ended.filter(|_| {
            self.checking == 0
                || self.closing.is_some_and(|(_, since)| cx.due(since + 2 * cx.tuning.grace_ms))
        });
        if std::mem::take(&mut self.stirred) && ended.is_none() || close.is_some() {
            self.route(cx, floor, close);
        }
    }

    fn check(&mut self, cx: &mut Context) {
        self.stirred |= self.unchecked.is_empty();
        let mut unchecked = std::mem::take(&mut self.unchecked).into_iter().peekable();
        while unchecked.peek().is_some() {
            self.checking += 1;
            cx.start(Work::CheckSubmissions(unchecked.by_ref().take(JOB_SUBMISSIONS).collect()));
        }
    }
}

impl Floor<'_> {
    /// The open epochs in which our lane can take more.
    fn packing(&self, cx: &Context) -> Vec<Epoch> {
        self.epochs
            .range(self.silent_before..)
            .filter(|(_, open)| open.is_packing(cx))
            .map(|(epoch, _)| *epoch)
            .collect()
    }

    /// The last epoch that has ended with our lane still open.
    fn ended(&self, cx: &mut Context) -> Option<Epoch> {
        self.packing(cx).into_iter().rfind(|epoch| self.epochs[epoch].has_ended(cx))
    }
}

/// However long an epoch is, beats use only half of a lane's parcels.
fn fill_ms(cx: &Context) -> u64 {
    cx.tuning
        .fill_ms
        .max(2 * u64::from(cx.genesis.charter().epoch_ms) / u64::from(cx.limits().lane_parcels))
}

/// The refusal that a submission earns before its signature is looked at.
fn screen(cx: &Context, Submission { claim, .. }: &Submission) -> Option<Refusal> {
    let genesis = &cx.genesis;
    let early_ms = genesis.start_ms(claim.epoch).saturating_sub(cx.unix_ms);
    if genesis.submitter_key(claim.submitter).is_none() {
        Some(RefusalCode::UnknownSubmitter.into())
    } else if !genesis.has_project(claim.project) {
        Some(RefusalCode::UnknownProject.into())
    } else if early_ms > cx.tuning.skew_ms.min(genesis.charter().epoch_ms.into()) {
        Some(RefusalCode::TooEarly.retry_after(early_ms))
    } else {
        None
    }
}

/// Parts the genuine from the forged.
pub(crate) fn sift(genesis: &Genesis, waiters: Vec<Waiter>) -> (Vec<Waiter>, Vec<Waiter>) {
    let mut checks = Checks::new(genesis);
    for waiter in &waiters {
        waiter
            .submission
            .check(genesis, &mut checks)
            .expect("unknown submitters were screened out");
    }
    let mut verdicts = checks.verdicts().into_iter();
    waiters.into_iter().partition(|_| verdicts.next() == Some(true))
}
