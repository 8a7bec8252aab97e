//! Receipts: one round trip, and a deadline.
//!
//! A receipt is a parcel's header, a Merkle path and a quorum of acks. The ackers and the owners of
//! the agreed digests are both quorums, so they share an honest validator, whose digest lists the
//! parcel. The batch is the union of the agreed digests, so it has the submission.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_types::merkle::Tree;
use tidemark_types::{
    AckedParcel, Certificate, Checks, Domain, Height, Quorum, Receipt, Signature, ValidatorId,
    ValidatorSet,
};

use super::OpenEpoch;
use super::parcels::Place;
use crate::context::Context;
use crate::desk::Waiter;
use crate::lane::inbox::Verified;
use crate::{Fault, Message};

/// One parcel's acks, and those who wait for them.
pub(super) struct Watch {
    parcel: Verified,
    state: State,
    /// Clients' submissions, each with its place in the parcel.
    waiters: Vec<(Waiter, u32)>,
    /// Peers that hold a copy for a client of their own.
    askers: ValidatorSet,
    since: u64,
}

enum State {
    /// Our own parcel. Acks are checked only once there are enough, as one batch.
    Gathering {
        acks: BTreeMap<ValidatorId, Signature>,
        asked: u32,
    },
    /// Another lane's parcel, whose owner has been asked for its acks.
    Borrowing,
    /// The owner sent acks that fail.
    Withheld,
    Acked {
        parcel: Arc<AckedParcel>,
        tree: Tree,
    },
}

/// What becomes of a submission that waited on a parcel.
pub(crate) enum Verdict {
    Receipt(Receipt),
    /// Another lane's owner did not give up the acks.
    Withheld,
    /// Too many validators sealed their digests without the parcel.
    Missed,
}

impl Watch {
    fn certify(&mut self, cx: &mut Context, acks: Quorum) {
        let header = *self.parcel.header();
        cx.multicast(self.askers, Message::Quorum(header.epoch, header.height, acks.clone()));
        self.state = State::Acked {
            parcel: Arc::new(AckedParcel { header, acks }),
            tree: self.parcel.tree(),
        };
    }

    /// Whether there is no more to wait for, given how many digests fall `short` of the parcel.
    fn is_over(&self, cx: &mut Context, short: usize, sealed: bool) -> bool {
        let patience = cx.patience_ms();
        match self.state {
            State::Acked { .. } | State::Withheld => true,
            State::Borrowing => cx.due(self.since + patience),
            // Liars may neither ack nor say so. One digest that falls short and one patience must
            // do, but only once we have sealed too: a liar can send its digest at any time.
            State::Gathering { .. } => {
                short > cx.committee().faults()
                    || (short > 0 && sealed && cx.due(self.since + patience))
            }
        }
    }

    fn verdict(&self, index: u32) -> Verdict {
        match &self.state {
            State::Acked { parcel, tree } => Verdict::Receipt(Receipt::Acked {
                submission: self.parcel.submissions[index as usize],
                index,
                path: tree.path(index as usize),
                parcel: parcel.clone(),
            }),
            State::Borrowing | State::Withheld => Verdict::Withheld,
            State::Gathering { .. } => Verdict::Missed,
        }
    }

    /// Asks again for the acks that have not come, less and less often.
    fn chase(&mut self, cx: &mut Context) {
        if let State::Gathering { acks, asked } = &mut self.state
            && cx.due(self.since + (cx.patience_ms() << (*asked).min(2)) * u64::from(*asked + 1))
        {
            *asked += 1;
            let missing = cx.peers() - acks.keys().copied().collect();
            cx.multicast(
                missing,
                Message::AskAck(self.parcel.header().epoch, self.parcel.header().height),
            );
        }
    }
}

impl OpenEpoch {
    /// Has a submission wait for the acks of the parcel that holds it.
    pub fn wait_at(&mut self, cx: &mut Context, place: Place, waiter: Waiter) {
        let watch = self.watch(cx, place.lane, place.height).expect("a place is in a held parcel");
        watch.waiters.push((waiter, place.index));
        self.awaited.insert((place.lane, place.height));
    }

    fn watch(&mut self, cx: &mut Context, lane: ValidatorId, height: Height) -> Option<&mut Watch> {
        let parcel = self.lanes[lane.index()].at(height)?;
        Some(self.watches.entry((lane, height)).or_insert_with(|| {
            let state = if lane == cx.me {
                let acks = BTreeMap::from([(lane, parcel.signed.signature)]);
                State::Gathering { acks, asked: 0 }
            } else {
                cx.send(lane, Message::AskQuorum(self.epoch, height));
                State::Borrowing
            };
            Watch {
                parcel: parcel.clone(),
                state,
                waiters: Vec::new(),
                askers: ValidatorSet::EMPTY,
                since: cx.now,
            }
        }))
    }

    pub fn on_ack(
        &mut self,
        cx: &mut Context,
        from: ValidatorId,
        height: Height,
        signature: Signature,
    ) {
        let muted = self.muted.contains(from);
        let Some(watch) = self.watch(cx, cx.me, height) else { return };
        let State::Gathering { acks, .. } = &mut watch.state else { return };
        if muted || acks.insert(from, signature).is_some() {
            return;
        }
        let Some(quorum) = Quorum::gather(&cx.genesis, acks) else { return };
        let mut checks = Checks::new(&cx.genesis);
        quorum
            .check(&cx.genesis, Domain::Ack, watch.parcel.hash(), &mut checks)
            .expect("it is a quorum of members");
        let forgers: ValidatorSet = quorum
            .signers
            .iter()
            .zip(checks.verdicts())
            .filter(|(_, valid)| !valid)
            .map(|(signer, _)| signer)
            .collect();
        if forgers.is_empty() {
            cx.round_trip_ms = cx.round_trip_ms.max(cx.now - watch.since);
            return watch.certify(cx, quorum);
        }
        acks.retain(|signer, _| !forgers.contains(*signer));
        self.muted = self.muted | forgers;
        forgers.iter().for_each(|forger| cx.blame(forger, Fault::BadAck));
    }

    pub fn on_ask_quorum(&mut self, cx: &mut Context, from: ValidatorId, height: Height) {
        let epoch = self.epoch;
        let Some(watch) = self.watch(cx, cx.me, height) else { return };
        match &watch.state {
            State::Acked { parcel, .. } => {
                cx.send(from, Message::Quorum(epoch, height, parcel.acks.clone()))
            }
            _ => _ = watch.askers.insert(from),
        }
    }

    pub fn on_quorum(&mut self, cx: &mut Context, from: ValidatorId, height: Height, acks: Quorum) {
        let Some(watch @ Watch { state: State::Borrowing, .. }) =
            self.watches.get_mut(&(from, height))
        else {
            return;
        };
        if acks.verify(&cx.genesis, Domain::Ack, watch.parcel.hash()).is_ok() {
            watch.certify(cx, acks);
        } else {
            watch.state = State::Withheld;
            cx.blame(from, Fault::BadAck);
        }
    }

    /// The acks of the highest parcel of our lane that has a quorum of them.
    pub(super) fn last_certificate(&self, me: ValidatorId) -> Option<Certificate> {
        self.watches.range((me, Height(0))..=(me, Height(u32::MAX))).rev().find_map(|(_, watch)| {
            match &watch.state {
                State::Acked { parcel, .. } => {
                    Some(Certificate { parcel: watch.parcel.hash(), acks: parcel.acks.clone() })
                }
                _ => None,
            }
        })
    }

    /// Keeps acks coming for the end of our lane, without which it would run out of lead.
    pub fn chase_tip(&mut self, cx: &mut Context) {
        if let Some(tip) = self.lane(cx.me).tip().filter(|_| !self.lane(cx.me).is_closed())
            && let Some(watch) = self.watch(cx, cx.me, tip.height)
        {
            watch.chase(cx);
        }
    }

    /// Releases the submissions whose wait is over, one way or another.
    pub fn settle(&mut self, cx: &mut Context) -> Vec<(Waiter, Verdict)> {
        let mut settled = Vec::new();
        self.awaited.retain(|&(lane, height)| {
            let watch =
                self.watches.get_mut(&(lane, height)).expect("only watched parcels are awaited");
            let short = self.heard.values().filter(|signed| !signed.digest.reaches(lane, height));
            if watch.is_over(cx, short.count(), self.sealed.is_some()) {
                let waiters = std::mem::take(&mut watch.waiters).into_iter();
                settled.extend(waiters.map(|(waiter, index)| (waiter, watch.verdict(index))));
            } else {
                watch.chase(cx);
            }
            !watch.waiters.is_empty()
        });
        settled
    }

    /// Releases every waiting submission.
    pub fn dismiss(&mut self) -> impl Iterator<Item = Waiter> {
        self.watches
            .values_mut()
            .flat_map(|watch| watch.waiters.drain(..).map(|(waiter, _)| waiter))
    }
}
