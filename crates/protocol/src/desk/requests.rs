//! Tracks the clients' open requests. A request holds several submissions, which are answered one
//! by one. This module collects those answers, and makes sure that each request gets exactly one
//! reply, by its deadline.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_types::{BusyReason, Epoch, Receipt, Refusal};

use crate::context::Context;
use crate::{Reply, Ticket};

/// Identifies one submission of one request, so that its answer can be put in the right place.
#[derive(Clone, Copy)]
pub(super) struct Slot {
    request: u64,
    index: usize,
}

impl Slot {
    /// The slot that is `places` later in the same request.
    pub fn plus(self, places: usize) -> Self {
        Self {
            index: self.index + places,
            ..self
        }
    }
}

/// Where a bundle is routed next, when a parcel of this epoch that holds it may never get a certificate.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Detour {
    OwnLane(Epoch),
    After(Epoch),
}

#[derive(Default)]
pub(super) struct Requests {
    /// The requests that have no reply yet, in order of arrival. That is also the order of their
    /// deadlines.
    open: BTreeMap<u64, PendingRequest>,
    arrivals: u64,
    unanswered: usize,
}

struct PendingRequest {
    ticket: Ticket,
    answers: Vec<Option<Result<Receipt, Refusal>>>,
    /// Which of the submissions have been put in our lane.
    packed: Vec<bool>,
    /// The detours that its bundles have taken, each with the index at which the bundle begins.
    detours: BTreeSet<(usize, Detour)>,
    unanswered: usize,
    deadline: u64,
}

impl Requests {
    pub fn unanswered(&self) -> usize {
        self.unanswered
    }

    /// Whether a request is waiting that is not the process's own.
    pub fn has_client(&self) -> bool {
        self.open.values().any(|it| it.ticket != Ticket::ORPHANS)
    }

    /// Opens a request, and returns the slot of its first submission.
    pub fn open(&mut self, cx: &mut Context, ticket: Ticket, size: usize) -> Slot {
        let request = self.arrivals;
        self.arrivals += 1;
        self.unanswered += size;
        if size == 0 {
            cx.out.replies.push(Reply {
                ticket,
                answers: Vec::new(),
            });
        } else {
            let deadline = cx.now + cx.tuning.request_ms;
            self.open.insert(
                request,
                PendingRequest {
                    ticket,
                    answers: vec![None; size],
                    packed: vec![false; size],
                    detours: BTreeSet::new(),
                    unanswered: size,
                    deadline,
                },
            );
        }
        Slot { request, index: 0 }
    }

    /// Whether this submission is still waiting for its answer.
    pub fn awaits(&self, slot: Slot) -> bool {
        self.open
            .get(&slot.request)
            .is_some_and(|pending| pending.answers[slot.index].is_none())
    }

    /// Gives a submission its answer, unless it has one.
    pub fn answer(&mut self, cx: &mut Context, slot: Slot, answer: Result<Receipt, Refusal>) {
        let Some(pending) = self.open.get_mut(&slot.request) else {
            return;
        };
        let place @ None = &mut pending.answers[slot.index] else {
            return;
        };
        *place = Some(answer);
        pending.unanswered -= 1;
        self.unanswered -= 1;
        if pending.unanswered == 0 {
            let PendingRequest {
                ticket, answers, ..
            } = self.open.remove(&slot.request).expect("it was just there");
            assert!(
                answers.iter().all(Option::is_some),
                "a gap would give answers to the wrong submissions"
            );
            cx.out.replies.push(Reply {
                ticket,
                answers: answers.into_iter().flatten().collect(),
            });
        }
    }

    /// Tells the shell that a bundle is in our lane, unless it has been packed before.
    pub fn note_packed(&mut self, cx: &mut Context, (first, count): (Slot, usize)) {
        let Some(pending) = self.open.get_mut(&first.request) else {
            return;
        };
        let packed = &mut pending.packed[first.index..][..count];
        if !packed.contains(&true) {
            packed.fill(true);
            cx.out.packed.push((pending.ticket, packed.len()));
        }
    }

    /// Notes that a bundle takes a detour. Returns false if it is known to have taken it before.
    pub fn note_detour(&mut self, first: Slot, detour: Detour) -> bool {
        (self.open.get_mut(&first.request))
            .is_none_or(|it| it.detours.insert((first.index, detour)))
    }

    /// Refuses each submission of a bundle that has no answer yet.
    pub fn refuse(&mut self, cx: &mut Context, (first, count): (Slot, usize), refusal: Refusal) {
        for member in 0..count {
            self.answer(cx, first.plus(member), Err(refusal));
        }
    }

    pub fn expire(&mut self, cx: &mut Context, retry_ms: u64) {
        while self
            .open
            .first_key_value()
            .is_some_and(|(_, oldest)| cx.due(oldest.deadline))
        {
            self.refuse_oldest(cx, BusyReason::WaitedTooLong.retry_after(retry_ms));
        }
    }

    pub fn refuse_all(&mut self, cx: &mut Context, refusal: Refusal) {
        while !self.open.is_empty() {
            self.refuse_oldest(cx, refusal);
        }
    }

    fn refuse_oldest(&mut self, cx: &mut Context, refusal: Refusal) {
        if let Some((
            _,
            PendingRequest {
                ticket,
                answers,
                unanswered,
                ..
            },
        )) = self.open.pop_first()
        {
            self.unanswered -= unanswered;
            let answers = answers
                .into_iter()
                .map(|answer| answer.unwrap_or(Err(refusal)))
                .collect();
            cx.out.replies.push(Reply { ticket, answers });
        }
    }
}
