//! Peers' parcels, from their arrival until it is known whether they are valid.
//!
//! A pushed parcel is taken only in its turn. Its submitters' signatures are checked on arrival if
//! the owner asks us to. Otherwise the parcel is held unchecked, and usually a certificate soon shows
//! it to be valid. If none comes, or the lane closes first, it is *audited*: its signatures are
//! checked after all.

use std::sync::Arc;

use tidemark_types::{Epoch, Height, Parcel, ValidatorId, ValidatorSet};

use super::lanes::Lanes;
use crate::check::{Authentic, Purpose, Task, Unchecked};
use crate::check_queue::CheckQueue;
use crate::context::Context;
use crate::event::Fault;
use crate::evidence::EvidencePool;
use crate::lane::Fit;
use crate::message::{Cursor, Message, Push};

pub(super) struct Intake {
    epoch: Epoch,
    /// By lane.
    inflows: Vec<Inflow>,
    /// The lanes whose closing parcel has come, though it may still wait for its checks.
    closing: ValidatorSet,
    /// When each lane's height was last noted, to find the parcels that have waited long.
    noted_at: u64,
}

#[derive(Clone, Copy, Default)]
struct Inflow {
    /// Pushed parcels up to here are in the queue, or held.
    queued: Height,
    /// Held parcels up to here have had their audit queued, or need none.
    audited: Height,
    /// Held parcels up to here are to be audited.
    to_audit: Height,
    noted: Height,
}

impl Intake {
    pub fn new(cx: &Context, epoch: Epoch) -> Self {
        let inflows = vec![Inflow::default(); cx.committee().size()];
        Self {
            epoch,
            inflows,
            closing: ValidatorSet::EMPTY,
            noted_at: 0,
        }
    }

    /// The height of the first parcel of a lane that has not come.
    pub fn received(&self, lanes: &Lanes, lane: ValidatorId) -> Height {
        self.inflows[lane.index()]
            .queued
            .max(lanes[lane].next_height())
    }

    /// The lanes whose closing parcel has come.
    pub fn closing(&self, lanes: &Lanes) -> ValidatorSet {
        self.closing | lanes.closed()
    }

    /// Queues a parcel that its owner pushed, if it is the next. `tail` is the lane's allowance.
    pub fn on_push(
        &mut self,
        cx: &mut Context,
        lanes: &Lanes,
        queue: &mut CheckQueue,
        parcel: Arc<Parcel>,
        Push { rewinds, check }: Push,
        tail: u64,
    ) {
        let header = *parcel.header();
        let (from, expected) = (header.lane, self.received(lanes, header.lane));
        if header.height > expected {
            let cursor = Cursor {
                epoch: self.epoch,
                rewinds,
                height: header.height,
            };
            return self.on_pushed(cx, lanes, from, cursor);
        }
        // Another parcel for a place that is taken is evidence, once its signature is checked.
        let is_rival = lanes[from]
            .at(header.height)
            .is_some_and(|held| *held.header() != header);
        if header.height < expected && !is_rival || !queue.has_room(cx, from) {
            return;
        }
        // A checker vouches for a parcel and for all before it. But the work is done only for what is
        // accepted, so a parcel that may not be is first held, and then audited.
        let in_full = check
            && expected == lanes[from].next_height()
            && lanes[from].tail() + u64::from(header.count) <= tail;
        if !is_rival {
            if check {
                self.audit_below(from, Height(expected.0 + 1));
            }
            self.inflows[from.index()].queued = Height(expected.0 + 1);
            self.closing = self.closing | header.closes.then_some(from).into_iter().collect();
        }
        let parcel = if in_full {
            lanes.to_check(parcel)
        } else {
            Unchecked {
                parcel,
                signatures: Vec::new(),
                registry: lanes.registry.clone(),
            }
        };
        let purpose = Purpose::Push { in_full };
        queue.push(
            cx,
            Task {
                from,
                epoch: self.epoch,
                purpose,
                parcels: vec![parcel],
            },
        );
    }

    /// Has the owner's stream rewound if it has got further than what has come.
    pub fn on_pushed(&self, cx: &mut Context, lanes: &Lanes, from: ValidatorId, cursor: Cursor) {
        let height = self.received(lanes, from);
        if cursor.height > height {
            cx.send(from, Message::Rewind(Cursor { height, ..cursor }));
        }
    }

    /// Adds a pushed parcel that has been found authentic.
    pub fn on_checked(
        &self,
        cx: &mut Context,
        lanes: &mut Lanes,
        evidence: &mut EvidencePool,
        parcel: Authentic,
        in_full: bool,
    ) -> Result<(), Fault> {
        let (lane, height) = (parcel.header().lane, parcel.header().height);
        match lanes.examine(cx, evidence, &parcel) {
            Fit::Held => Ok(()),
            Fit::Extends => lanes
                .hold(cx, parcel, in_full)
                .map_err(|_| Fault::InvalidParcel),
            // Those before it were dropped from the queue, and will be pushed again.
            Fit::Orphan if height > lanes[lane].next_height() => Ok(()),
            // Its owner has signed two different chains.
            Fit::Forks | Fit::Orphan => Err(Fault::InvalidParcel),
        }
    }

    /// Notes that whatever a lane had in the queue is gone.
    pub fn forget_queued(&mut self, lane: ValidatorId) {
        let inflow = &mut self.inflows[lane.index()];
        (inflow.queued, inflow.audited) = (Height(0), Height(0));
        self.closing.remove(lane);
    }

    /// Has a lane audited below a height.
    pub fn audit_below(&mut self, lane: ValidatorId, height: Height) {
        let inflow = &mut self.inflows[lane.index()];
        inflow.to_audit = inflow.to_audit.max(height);
    }

    /// Whether a lane's first undecided parcel is to be audited, so that an ack of it can wait.
    pub fn is_auditing(&self, lanes: &Lanes, lane: ValidatorId) -> bool {
        lanes[lane].undecided().start < self.inflows[lane.index()].to_audit.0
    }

    /// Has the parcels audited that have waited `wait_ms` or more for a certificate.
    pub fn audit_overdue(&mut self, cx: &Context, lanes: &Lanes, wait_ms: u64) {
        if cx.now >= self.noted_at + wait_ms {
            self.noted_at = cx.now;
            for lane in cx.peers().iter() {
                let noted = &mut self.inflows[lane.index()].noted;
                let overdue = std::mem::replace(noted, lanes[lane].next_height());
                self.audit_below(lane, overdue);
            }
        }
    }

    /// Queues the audits that have been called for, and those of all that is held of the `urgent` lanes.
    pub fn queue_audits(
        &mut self,
        cx: &Context,
        lanes: &Lanes,
        queue: &mut CheckQueue,
        urgent: ValidatorSet,
    ) {
        for from in cx.peers().iter() {
            let (inflow, undecided) = (&mut self.inflows[from.index()], lanes[from].undecided());
            let end = if urgent.contains(from) {
                u32::MAX
            } else {
                inflow.to_audit.0
            };
            for height in undecided.start.max(inflow.audited.0)..undecided.end.min(end) {
                inflow.audited = Height(height + 1);
                // Each has a task of its own, so that a failure names the first forged parcel.
                if let Some(parcel) = lanes[from].unchecked_at(Height(height)) {
                    let parcels = vec![lanes.to_check(parcel.shared())];
                    queue.push(
                        cx,
                        Task {
                            from,
                            epoch: self.epoch,
                            purpose: Purpose::Audit,
                            parcels,
                        },
                    );
                }
            }
        }
    }
}
