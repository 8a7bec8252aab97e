//! Gets receipts for submissions that some parcel already holds, from that parcel's certificate.
//! Packing them again would let anyone fill our lane with replays.

use std::collections::BTreeMap;
use std::ops::Range;

use tidemark_types::{BusyReason, Epoch};

use super::{Desk, DeskInputs, Detour, ParcelWaiters, Placement, Waiter};
use crate::context::Context;
use crate::epoch::{OpenEpoch, SubmissionPlace, closing_tail};
use crate::event::Mark;
use crate::lane::bundle_bytes;

/// The most certificates of other lanes' old parcels that we ask for in one beat. Each must be
/// verified on the state machine's thread, and anyone can replay a submission from every parcel of
/// the epoch.
pub(super) const MOST_OLD_CERTIFICATES: usize = 32;

/// Copies of some of a bundle's submissions, side by side in a parcel.
pub(super) struct Copies {
    /// The submissions' indexes in the bundle.
    pub members: Range<usize>,
    pub epoch: Epoch,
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
                let refusal = BusyReason::OldReceipts.retry_after(self.retry_ms(cx));
                for slot in copies.members.map(|it| waiter.slot.plus(it)) {
                    (cx.out.replies).extend(self.answers.give(slot, || Err(refusal)));
                }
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

    /// At the cutoff, queues for our own lane the bundles that depend on us and are waiting on another
    /// lane's copy, unless that copy is known to have a certificate. A liar may have shown it only to us.
    ///
    /// But anyone can replay what every lane has just carried, and the batch would wait while all the lanes
    /// sent it round again. So we take only as much as peers accept of any lane. The lanes take turns
    /// at that, so that replays of honest lanes cannot hide the votes that a liar holds.
    pub(super) fn stop_borrowing(&mut self, cx: &Context, space: &DeskInputs, ended: Epoch) {
        let patience_ms = self.patience_ms(cx, space.peers);
        let (mut turns, mut doubtful) = (BTreeMap::<_, u32>::new(), Vec::new());
        for (&(epoch, lane, height), party) in &self.parties {
            let Some(open) = space.epochs.get(&epoch).filter(|_| epoch <= ended) else {
                continue;
            };
            if lane == cx.me || party.hedged || height < open.lanes[lane].certified_height() {
                continue;
            }
            let waiters = party.waiters.iter().map(|it| &it.waiter);
            for waiter in waiters.filter(|it| it.depends_on_us(cx, patience_ms)) {
                let turn = turns.entry((lane, waiter.since)).or_default();
                *turn += waiter.size();
                doubtful.push((*turn, epoch, waiter));
            }
        }
        doubtful.sort_by_key(|(turn, ..)| *turn);
        let mut left = closing_tail(cx, 0);
        let fits = |(.., waiter): &(_, _, &Waiter)| {
            let rest = left.checked_sub(bundle_bytes(waiter.bundle.len()));
            rest.map(|it| left = it).is_some()
        };
        let chosen = doubtful.into_iter().take_while(fits);
        for (epoch, waiter) in Vec::from_iter(chosen.map(|(_, epoch, it)| (epoch, it.clone()))) {
            self.divert(waiter, Detour::OwnLane(epoch));
        }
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
            if !self.answers.awaits(slot) {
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
    fn join(&mut self, cx: &mut Context, open: &mut OpenEpoch, copies: Copies, waiter: &Waiter) {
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
            ..ParcelWaiters::default()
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
            let mut copy = waiter.clone();
            copy.own_lane_only = true;
            self.divert(copy, detour);
        }
    }
}
