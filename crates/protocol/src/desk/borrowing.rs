//! Gets receipts for submissions that some parcel already holds, from that parcel's certificate.
//! Packing them again would let anyone fill our lane with replays.

use std::ops::Range;

use tidemark_types::{BusyReason, Epoch};

use super::{Desk, DeskInputs, Detour, ParcelWaiters, Placement, Waiter};
use crate::context::Context;
use crate::epoch::{OpenEpoch, SubmissionPlace};
use crate::event::Mark;

/// The most certificates of other lanes' old parcels that we ask for in one beat. Each must be
/// verified on the state machine's thread, and anyone can replay a submission from every parcel of
/// the epoch.
pub(super) const MOST_OLD_CERTIFICATES: usize = 32;

/// Copies of some of a bundle's submissions, side by side in a parcel.
pub(super) struct Copies {
    /// The submissions' indexes in the bundle.
    members: Range<usize>,
    epoch: Epoch,
    pub first: SubmissionPlace,
}

impl Desk {
    /// Has a bundle wait for the certificates of its copies. `old_certificates` is how many more of
    /// [those](MOST_OLD_CERTIFICATES) may be asked for in this beat.
    pub(super) fn borrow(
        &mut self,
        cx: &mut Context,
        space: &mut DeskInputs,
        copies: Vec<Copies>,
        waiter: &Waiter,
        old_certificates: &mut usize,
    ) {
        for copies in copies {
            let open = space.epochs.get_mut(&copies.epoch).expect("they are in it");
            let cost = usize::from(self.needs_old_certificate(cx, open, copies.first));
            if let Some(left) = old_certificates.checked_sub(cost) {
                *old_certificates = left;
                self.join(cx, open, copies, waiter);
            } else {
                let slots = (waiter.slot.plus(copies.members.start), copies.members.len());
                let refusal = BusyReason::OldReceipts.retry_after(self.retry_ms(cx));
                self.requests.refuse(cx, slots, refusal);
            }
        }
    }

    /// Whether a receipt from this place would need us to fetch one more certificate from another
    /// lane, for a parcel that is already sure to be in the batch. Refusing such a receipt cannot
    /// make the submission late.
    fn needs_old_certificate(
        &self,
        cx: &Context,
        open: &OpenEpoch,
        place: SubmissionPlace,
    ) -> bool {
        let SubmissionPlace { lane, height, .. } = place;
        lane != cx.me
            && height < open.lanes[lane].certified_height()
            && open.certified(lane, height).is_none()
            && !self.parties.contains_key(&(open.epoch, lane, height))
    }

    /// Finds a copy that `serves` for each of a bundle's unanswered submissions, in the first of
    /// these epochs that has one. Returns `None` if any has no such copy.
    pub(super) fn find_copies<'a>(
        &self,
        waiter: &Waiter,
        epochs: impl Iterator<Item = &'a OpenEpoch> + Clone,
        serves: impl Fn(&OpenEpoch, &SubmissionPlace) -> bool,
    ) -> Option<Vec<Copies>> {
        let mut found = Vec::<Copies>::new();
        for (member, (slot, submission)) in waiter.members().enumerate() {
            if !self.requests.awaits(slot) {
                continue;
            }
            let (epoch, first) = epochs.clone().find_map(|open| {
                let place = open.lanes.find(submission).filter(|it| serves(open, it))?;
                Some((open.epoch, place))
            })?;
            let is_just_before = |it: &&mut Copies| {
                (it.epoch, it.first.lane, it.first.height) == (epoch, first.lane, first.height)
                    && it.members.end == member
                    && it.first.index + it.members.len() as u32 == first.index
            };
            let members = member..member + 1;
            match found.last_mut().filter(is_just_before) {
                Some(last) => last.members.end = members.end,
                None => found.push(Copies {
                    members,
                    epoch,
                    first,
                }),
            }
        }
        Some(found)
    }

    /// Has submissions wait for the certificate of the parcel that holds their copies.
    pub(super) fn join(
        &mut self,
        cx: &mut Context,
        open: &mut OpenEpoch,
        copies: Copies,
        waiter: &Waiter,
    ) {
        let SubmissionPlace {
            lane,
            height,
            index,
        } = copies.first;
        if lane != cx.me {
            cx.mark(Mark::Borrowed);
        }
        let placement = Placement {
            waiter: waiter.clone(),
            members: copies.members,
            index,
        };
        if let Some(certified) = open.certified(lane, height) {
            return self.give_receipts(cx, certified, &[placement]);
        }
        open.seek_certificate(cx, lane, height);
        let new = ParcelWaiters {
            since: cx.now,
            waiters: Vec::new(),
            hedged: false,
        };
        let party = self
            .parties
            .entry((open.epoch, lane, height))
            .or_insert(new);
        party.waiters.push(placement);
        // The other submissions that wait on this parcel have already been routed a second time, so
        // this one is too.
        if party.hedged {
            let detour = match lane == cx.me {
                true => Detour::After(open.epoch),
                false => Detour::OwnLane(open.epoch),
            };
            let copy = waiter.on(detour, &mut self.requests);
            self.queue.extend(copy.map(|it| Waiter {
                own_lane_only: true,
                ..it
            }));
        }
    }
}
