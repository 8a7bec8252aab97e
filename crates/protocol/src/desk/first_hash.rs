//! Keeps a client that has forgotten what it signed from cancelling its own vote.
//!
//! Two hashes for one project and epoch cancel each other. So if a request [asks](crate::Request::keeps_first),
//! a hash is not packed while a lane holds another. The client gets the receipt of that other hash, which is
//! proof, so that it need not ask a validator that might lack the parcel. See journal/first-hash.md.

use tidemark_types::{Epoch, RefusalCode};

use super::borrowing::Copies;
use super::{Desk, DeskInputs, Waiter, least_retry_ms};
use crate::context::Context;

impl Desk {
    /// Serves a bundle that would cancel a vote if it were packed in this epoch, and returns whether it would.
    /// That epoch's registry must allow its key, since the answer tells how the submitter has voted.
    pub(super) fn answer_with_first_hashes(
        &mut self,
        cx: &mut Context,
        space: &mut DeskInputs,
        waiter: &Waiter,
        epoch: Epoch,
        old_certificates: &mut usize,
    ) -> bool {
        // A late hash cancels nothing.
        if !waiter.keeps_first || epoch != waiter.bundle.epoch() {
            return false;
        }
        let lanes = &space.epochs[&epoch].lanes;
        let rival = |member: usize| {
            let first = lanes.rival_of(&waiter.bundle[member].claim, &cx.genesis)?;
            let members = member..member + 1;
            Some(Copies {
                members,
                epoch,
                first,
            })
        };
        let mut rivals = Vec::from_iter((0..waiter.bundle.len()).filter_map(rival));
        if rivals.is_empty() {
            return false;
        }
        for (member, (slot, _)) in waiter.members().enumerate() {
            let refusal = match rivals.iter().any(|it| it.members.start == member) {
                false => RefusalCode::Unbundle.into(),
                // The first hash's certificate has not come, but the batch may count that hash all the same.
                true if waiter.own_lane_only => {
                    RefusalCode::Recovering.retry_after(least_retry_ms(cx))
                }
                true => continue,
            };
            (cx.out.replies).extend(self.answers.give(slot, || Err(refusal)));
        }
        rivals.retain(|it| self.answers.awaits(waiter.slot.plus(it.members.start)));
        self.borrow(cx, space, rivals, waiter, old_certificates);
        true
    }
}
