//! Packs our lane from its queue.
//!
//! A parcel is acked only after those before it, so a vote that is packed behind a flood waits for the
//! whole flood. A flood is therefore better kept in the queue, where later votes can pass it. So a
//! submitter's submissions beyond its [first few](FIRST_FEW) wait while our tail is long, and near the
//! cutoff everything is held to a [pace]. Otherwise a wave is packed at once, as far as the window and
//! the lead allow.

use foldhash::HashMap;
use tidemark_admission::{Budget, Class, Entry, LONG_WAIT_MS, Queue};
use tidemark_types::{
    BusyReason, Epoch, Refusal, RefusalCode, Signature, Submission, SubmitterId, ValidatorSet,
};

use super::route::RoutingFacts;
use super::{Desk, DeskInputs, ParcelWaiters, Placement, Waiter, ring};
use crate::beat::beat_ms;
use crate::context::Context;
use crate::epoch::{OpenEpoch, closing_tail, is_near_cutoff, largest_parcel, pace};
use crate::lane::{Lane, bundle_bytes};

/// A submitter's submissions beyond this many in an epoch go behind everyone else's. Otherwise a few
/// keys could delay all receipts.
const FIRST_FEW: u32 = 5;

/// The next parcel of our lane while it is being filled, with the submissions that will wait for
/// its certificate.
#[derive(Default)]
struct NextParcel {
    submissions: Vec<Submission>,
    /// How many submissions the lane has room for in it, once that has been needed.
    room: Option<u32>,
    bytes: u64,
    /// The index at which each bundle begins. A genuine bundle is identified by its signature.
    places: HashMap<Signature, u32>,
    usage: HashMap<SubmitterId, u32>,
    waiters: Vec<Placement>,
}

impl Desk {
    /// Queues a bundle for our lane in this epoch, unless it is beyond its submitter's quota. That bounds
    /// how many can wait. A [late](tidemark_admission::Late) one first waits for its turn.
    pub(super) fn enqueue(
        &mut self,
        cx: &mut Context,
        open: &OpenEpoch,
        living: ValidatorSet,
        mut waiter: Waiter,
    ) {
        let (submitter, is_late) = (
            waiter.bundle.submitter(),
            waiter.bundle.epoch() < open.epoch,
        );
        let awaits_turn = is_late && !waiter.has_turn && waiter.class != Class::Promised;
        let queue = match awaits_turn {
            true => Some(&self.late.queue),
            false => self.queues.get(&open.epoch),
        };
        let packed = open.lanes[cx.me].usage(submitter);
        let queued = queue.map_or(0, |it| it.size_of(submitter));
        // What is queued may be this very bundle, which will be packed only once.
        let is_queued = queued > 0 && self.sightings.has(&waiter.bundle[0].claim);
        let used = packed + if is_queued { 0 } else { queued };
        if let Err(refusal) = check_quota(cx, open, living, &waiter, used) {
            return waiter.refuse(cx, &mut self.answers, refusal);
        }
        self.note_sighting(cx, &mut waiter);
        // A submitter's late votes must not put its timely ones behind everyone else's.
        let earlier = match is_late {
            true => packed + queued,
            false => packed + queued - self.late.packed(open.epoch, submitter).min(packed),
        };
        waiter.is_first = earlier == 0;
        let waits_until = waiter.waits_until.unwrap_or(u64::MAX);
        let queue = match awaits_turn {
            true => &mut self.late.queue,
            false => self.queues.entry(open.epoch).or_default(),
        };
        queue.push(Entry {
            class: waiter.class,
            submitter,
            size: waiter.size(),
            bytes: bundle_bytes(waiter.bundle.len()),
            deadline: waits_until.min(waiter.since + cx.tuning.request_ms),
            group: waiter.since / cx.tuning.fill_ms.max(1),
            is_extra: waiter.class != Class::Promised && earlier + waiter.size() > FIRST_FEW,
            is_repeat: waiter.is_repeat || waiter.own_lane_only,
            item: waiter,
        });
    }

    /// Moves to the lane's queue the late bundles for which this beat has room, and refuses those whose waits
    /// are over.
    pub(super) fn release_late(
        &mut self,
        cx: &mut Context,
        space: &mut DeskInputs,
        beat: &mut RoutingFacts,
    ) {
        self.late.keep_counts_of(&beat.packing);
        let queued: u64 = self.queues.values().map(Queue::total).sum();
        let is_strained = self.was_strained_within(cx, LONG_WAIT_MS);
        let spare = (self.window).late_places(self.in_flight + queued, is_strained);
        let mut budget = Budget {
            places: spare.min(beat.places),
            bytes: u64::MAX,
            spare_bytes: u64::MAX,
        };
        let (mut late, living) = (
            std::mem::take(&mut self.late.queue),
            space.peers.reachable(cx),
        );
        while let Some(mut entry) = late.pop(&budget) {
            if !self.serve_without_packing(cx, space, beat, &mut entry.item)
                && let Some(epoch) = self.epoch_or_refusal(cx, space, beat, &entry.item)
            {
                budget.spend(&entry);
                entry.item.has_turn = true;
                self.enqueue(cx, &space.epochs[&epoch], living, entry.item);
            }
        }
        self.expire(cx, space, beat, &mut late, false);
        self.late.queue = late;
    }

    /// Packs as much of an epoch's queue as our lane should take in a beat, and refuses what can wait no
    /// longer. `has_backlog` says that some have waited since an earlier beat, and may have copies by now.
    pub(super) fn fill_lane(
        &mut self,
        cx: &mut Context,
        space: &mut DeskInputs,
        beat: &mut RoutingFacts,
        (epoch, closes): (Epoch, bool),
        has_backlog: bool,
    ) {
        let mut queue = self.queues.remove(&epoch).unwrap_or_default();
        let allowance = (space.tails).allowance(cx, epoch, cx.me, space.peers.distance_ms());
        // Until the lane closes, half of the tail that our peers accept is kept for later votes.
        let (tail, most_bytes) = match closes {
            true => (closing_tail(cx, allowance), u64::MAX),
            false => (allowance / 2, largest_parcel(cx, epoch, allowance)),
        };
        let mut budget = Budget {
            places: beat.places,
            bytes: match is_near_cutoff(cx, epoch) {
                true => pace(cx, allowance, beat_ms(cx, space.peers)),
                false => u64::MAX,
            },
            spare_bytes: space.epochs[&epoch].spare_room(cx, tail),
        };
        // No later vote can pass a closing lane, so it goes on beyond its pace, and ends with the extra
        // bundles. Each round begins a parcel of its own, since peers may accept only the first.
        let rounds: &[_] = match closes {
            true => &[(true, false), (false, false), (false, true)],
            false => &[(true, true)],
        };
        let (living, mut draft) = (space.peers.reachable(cx), NextParcel::default());
        for &(is_paced, takes_extra) in rounds {
            let allowed = |budget: Budget| Budget {
                bytes: if is_paced { budget.bytes } else { u64::MAX },
                spare_bytes: if takes_extra { budget.spare_bytes } else { 0 },
                ..budget
            };
            queue.take_turns(&allowed(budget), ring(cx));
            let mut begins_round = true;
            while let Some(mut entry) = queue.pop(&allowed(budget)) {
                if (has_backlog || entry.is_repeat)
                    && self.serve_without_packing(cx, space, beat, &mut entry.item)
                {
                    continue;
                }
                if let Some(&index) = draft.places.get(entry.item.bundle.signature()) {
                    draft.waiters.push(Placement::whole(entry.item, index));
                    continue;
                }
                let open = space.epochs.get_mut(&epoch).expect("it is being packed");
                // Where the lead is all that a bundle would overrun, a new parcel would not help it.
                let is_full = draft.size() + entry.size > cx.limits().parcel_submissions
                    || draft.bytes + entry.bytes > most_bytes
                    || draft.room == Some(draft.size());
                if (std::mem::take(&mut begins_round) || is_full) && draft.size() > 0 {
                    self.finish(cx, open, std::mem::take(&mut draft), false);
                }
                match draft.has_room_for(cx, open, living, &entry.item, closes) {
                    Ok(true) => {
                        budget.spend(&entry);
                        draft.add(entry);
                    }
                    Ok(false) if closes => {
                        budget.spend(&entry);
                        self.checked.push(entry.item);
                    }
                    Ok(false) => {
                        queue.put_back(entry);
                        break;
                    }
                    Err(refusal) => self.turn_out(cx, &entry, refusal),
                }
            }
        }
        let open = space.epochs.get_mut(&epoch).expect("it is being packed");
        if closes || draft.size() > 0 {
            self.finish(cx, open, draft, closes);
        }
        if !closes {
            open.release_tail(cx);
        }
        beat.places = budget.places;
        self.expire(cx, space, beat, &mut queue, closes);
        if !queue.is_empty() {
            self.queues.insert(epoch, queue);
        }
    }

    /// Refuses the bundles whose deadlines have passed. A closed lane ends every wait, since those votes
    /// would take the places of the next epoch's. They may try there only if the window was not what
    /// kept them out, or if they may have receipts already.
    fn expire(
        &mut self,
        cx: &mut Context,
        space: &mut DeskInputs,
        beat: &mut RoutingFacts,
        queue: &mut Queue<Waiter>,
        is_closed: bool,
    ) {
        let refusal = BusyReason::WaitedTooLong.retry_after(self.retry_ms(cx));
        for class in Class::ALL {
            for mut entry in queue.extract(class, |it| is_closed || it.deadline < cx.now) {
                if is_closed && (beat.places > 0 || class == Class::Promised) {
                    self.checked.push(entry.item);
                } else if !self.serve_without_packing(cx, space, beat, &mut entry.item) {
                    self.turn_out(cx, &entry, refusal);
                }
            }
        }
    }

    /// Refuses a bundle that has queued. If its client sends it again, that is no replay.
    fn turn_out(&mut self, cx: &mut Context, entry: &Entry<Waiter>, refusal: Refusal) {
        self.note_turned_out(cx, entry, refusal);
        let waiter = &entry.item;
        if !waiter.is_repeat {
            self.sightings.forget(&waiter.bundle[0].claim);
        }
        waiter.refuse(cx, &mut self.answers, refusal);
    }

    fn finish(&mut self, cx: &mut Context, open: &mut OpenEpoch, draft: NextParcel, closes: bool) {
        let size = u64::from(draft.size());
        self.late.note_parcel(open.epoch, &draft.submissions);
        let height = open.pack(cx, draft.submissions, closes);
        self.in_flight += size;
        if size > 0 {
            let party = ParcelWaiters {
                since: cx.now,
                waiters: draft.waiters,
                hedged: false,
                size,
                in_flight: self.in_flight,
            };
            self.parties.insert((open.epoch, cx.me, height), party);
        }
    }
}

/// Refuses a bundle whose submitter has `used` too much of our lane.
///
/// Half a quota is enough for a submitter's timely votes. So late ones do not get that half, if none
/// of the `living` peers' lanes has it left. Those that may have receipts already are exempt.
fn check_quota(
    cx: &Context,
    open: &OpenEpoch,
    living: ValidatorSet,
    waiter: &Waiter,
    used: u32,
) -> Result<(), Refusal> {
    let (submitter, with_it) = (waiter.bundle.submitter(), used + waiter.size());
    let quota = open.lanes[cx.me].quota(submitter);
    let is_late = waiter.bundle.epoch() < open.epoch && waiter.waits_until.is_some();
    let half = quota.div_ceil(2);
    let is_last_half = || (living.iter()).all(|it| open.lanes[it].usage(submitter) > half);
    match with_it > quota || is_late && with_it > half && is_last_half() {
        true => Err(RefusalCode::OverQuota.retry_after(until_cutoff_ms(cx, open))),
        false => Ok(()),
    }
}

fn until_cutoff_ms(cx: &Context, open: &OpenEpoch) -> u64 {
    cx.genesis.cutoff_ms(open.epoch).saturating_sub(cx.unix_ms)
}

impl NextParcel {
    fn size(&self) -> u32 {
        self.submissions.len() as u32
    }

    /// Whether a bundle can go in now. If it never can in this epoch, it is refused, unless the lane `closes`.
    fn has_room_for(
        &mut self,
        cx: &Context,
        open: &OpenEpoch,
        living: ValidatorSet,
        waiter: &Waiter,
        closes: bool,
    ) -> Result<bool, Refusal> {
        let (lane, submitter, size) =
            (&open.lanes[cx.me], waiter.bundle.submitter(), waiter.size());
        let used = lane.usage(submitter) + self.usage.get(&submitter).unwrap_or(&0);
        check_quota(cx, open, living, waiter, used)?;
        let has_its_share = self.has_its_share(lane, used, size);
        let fits =
            !has_its_share && self.size() + size <= *self.room.get_or_insert_with(|| open.room(cx));
        match !fits && !closes && (has_its_share || lane.is_too_full_for(size)) {
            true => Err(BusyReason::LaneFull.retry_after(until_cutoff_ms(cx, open))),
            false => Ok(fits),
        }
    }

    /// Whether a submitter that has `taken` places in our lane would, with `more`, have more than are now
    /// left. It then gets none, so that no submitter can fill the lane alone, however large its
    /// quota is.
    fn has_its_share(&self, lane: &Lane, taken: u32, more: u32) -> bool {
        taken > 0 && taken + more > lane.places_left(self.size())
    }

    fn add(&mut self, entry: Entry<Waiter>) {
        let (bundle, index) = (&entry.item.bundle, self.size());
        self.submissions.extend_from_slice(bundle);
        self.bytes += entry.bytes;
        self.places.insert(*bundle.signature(), index);
        *self.usage.entry(entry.submitter).or_default() += entry.size;
        self.waiters.push(Placement::whole(entry.item, index));
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidemark_types::{Limits, ProjectId, Registration, Registry};

    use super::*;
    use crate::fixtures::{LIMITS, Network};

    #[test]
    fn a_small_allowance_is_not_taken_for_a_large_quota_that_is_nearly_spent() {
        let (submitter, projects) = (SubmitterId(0), [ProjectId(0)].into());
        let mut registry = Registry::clone(Network::new().genesis.registry());
        registry
            .put_submitter(Registration {
                submitter,
                key: None,
                projects,
            })
            .unwrap();
        let lane = Lane::new(
            Limits {
                submitter_quota: 64,
                ..LIMITS
            },
            false,
            Arc::new(registry),
        );
        assert!(!NextParcel::default().has_its_share(&lane, lane.usage(submitter), 1));
    }
}
