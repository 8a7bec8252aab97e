//! Packs a beat's submissions into our lane, and chooses which must wait for a later beat.
//!
//! A parcel is acked only after those before it, so a vote that is packed behind a flood waits for the
//! whole flood. A flood is therefore better kept at the desk, where later votes can pass it. So a
//! submitter's submissions beyond its [first few](FIRST_FEW) wait while our tail is long, and near the
//! cutoff everything is held to a [pace]. Otherwise a wave is packed at once, as far as the lead allows.

use foldhash::{HashMap, HashSet};
use tidemark_types::{BusyReason, RefusalCode, Signature, Submission, SubmitterId, ValidatorSet};

use super::{Desk, ParcelWaiters, Placement, Waiter};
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
    bytes: u64,
    /// The index at which each bundle begins. A genuine bundle is identified by its signature.
    places: HashMap<Signature, u32>,
    usage: HashMap<SubmitterId, u32>,
    waiters: Vec<Placement>,
}

impl Desk {
    /// Packs as many of the waiters as our lane should take in a beat. The rest go back in the queue,
    /// unless they must be refused. `allowance` is the tail that our peers accept, in bytes.
    pub(super) fn fill_lane(
        &mut self,
        cx: &mut Context,
        open: &mut OpenEpoch,
        (mut going, mut greedy): (Vec<Waiter>, Vec<Waiter>),
        (allowance, beat_ms): (u64, u64),
        closes: bool,
    ) {
        // Until the lane closes, half of its allowance is kept for the votes that may come later.
        let limit = match closes {
            true => closing_tail(cx, allowance),
            false => allowance / 2,
        };
        let spare = open.spare_room(cx, limit);
        let spare = spare.saturating_sub(going.iter().map(bytes).sum());
        self.queue.extend(take_turns(cx, &mut greedy, spare));
        if !closes {
            going.append(&mut greedy);
        }
        let later = match is_near_cutoff(cx, open.epoch) {
            true => take_turns(cx, &mut going, pace(cx, allowance, beat_ms)),
            false => Vec::new(),
        };
        if closes {
            // No later vote can pass them now. They get parcels of their own, since peers may accept
            // only the first.
            for next in [later, greedy].into_iter().filter(|it| !it.is_empty()) {
                self.pack(
                    cx,
                    open,
                    std::mem::replace(&mut going, next),
                    u64::MAX,
                    false,
                );
            }
            self.pack(cx, open, going, u64::MAX, true);
        } else {
            self.queue.extend(later);
            let most_bytes = largest_parcel(cx, open.epoch, allowance);
            self.pack(cx, open, going, most_bytes, false);
            open.release_tail(cx);
        }
    }

    /// Splits the waiters into those within their submitters' [first few](FIRST_FEW), and the rest.
    /// Those beyond a submitter's quota are refused, which bounds how many can wait.
    ///
    /// Half a quota is enough for a submitter's timely votes. So late ones do not get that half, if none
    /// of the `living` peers' lanes has it left. Those that may have receipts already are exempt.
    pub(super) fn set_aside_the_greedy(
        &mut self,
        cx: &mut Context,
        open: &OpenEpoch,
        living: ValidatorSet,
        waiters: Vec<Waiter>,
    ) -> (Vec<Waiter>, Vec<Waiter>) {
        let lane = &open.lanes[cx.me];
        let (mut modest, mut greedy) = (Vec::with_capacity(waiters.len()), Vec::new());
        let (mut usage, mut seen) = (HashMap::default(), HashSet::default());
        for waiter in waiters {
            let (submitter, signature) = (waiter.bundle.submitter(), *waiter.bundle.signature());
            let packed = || lane.usage(submitter);
            let used = usage.entry(submitter).or_insert_with(packed);
            let with_it = *used + waiter.size();
            let is_late = waiter.bundle.epoch() < open.epoch && waiter.waits_until.is_some();
            let takes_the_last_half = || {
                let half = lane.quota(submitter).div_ceil(2);
                with_it > half
                    && living
                        .iter()
                        .all(|it| open.lanes[it].usage(submitter) > half)
            };
            // A bundle that several requests have brought is packed once, and so counts once.
            if seen.contains(&signature) {
                greedy.push(waiter);
            } else if with_it > FIRST_FEW && with_it > lane.quota(submitter)
                || is_late && takes_the_last_half()
            {
                let refusal = RefusalCode::OverQuota.retry_after(until_cutoff_ms(cx, open));
                self.requests.refuse(cx, waiter.slots(), refusal);
            } else {
                *used = with_it;
                seen.insert(signature);
                match with_it <= FIRST_FEW {
                    true => modest.push(waiter),
                    false => greedy.push(waiter),
                }
            }
        }
        (modest, greedy)
    }

    /// Packs the submissions into as many parcels of `most_bytes` as the lane has room for. The rest go
    /// back in the queue, unless they must be refused.
    fn pack(
        &mut self,
        cx: &mut Context,
        open: &mut OpenEpoch,
        waiters: Vec<Waiter>,
        most_bytes: u64,
        close: bool,
    ) {
        let next_epoch_ms = until_cutoff_ms(cx, open);
        let mut draft = NextParcel::default();
        let mut room = if waiters.is_empty() { 0 } else { open.room(cx) };
        for waiter in waiters {
            let (submitter, size) = (waiter.bundle.submitter(), waiter.size());
            // Where the lead is all that a bundle would overrun, a new parcel would not help it.
            let overflows = draft.size() + size > cx.limits().parcel_submissions
                || draft.bytes + bytes(&waiter) > most_bytes;
            if overflows || room > 0 && draft.size() == room {
                self.finish(cx, open, std::mem::take(&mut draft), false);
                room = open.room(cx);
            }
            let lane = &open.lanes[cx.me];
            let ours = self.find_copies(&waiter, [&*open].into_iter(), |_, it| it.lane == cx.me);
            let used = draft.usage.get(&submitter).copied().unwrap_or(0);
            let has_its_share = draft.has_its_share(lane, submitter, size);
            if let Some(&index) = draft.places.get(waiter.bundle.signature()) {
                draft.waiters.push(Placement::whole(waiter, index));
            } else if let Some(ours) = ours {
                for copies in ours {
                    self.join(cx, open, copies, &waiter);
                }
            } else if used + size > lane.quota_left(submitter) {
                let refusal = RefusalCode::OverQuota.retry_after(next_epoch_ms);
                self.requests.refuse(cx, waiter.slots(), refusal);
            } else if draft.size() + size <= room && !has_its_share {
                self.requests.note_packed(cx, waiter.slots());
                draft.add(waiter);
            } else if (has_its_share || lane.is_too_full_for(size)) && !close {
                let refusal = BusyReason::LaneFull.retry_after(next_epoch_ms);
                self.requests.refuse(cx, waiter.slots(), refusal);
            } else {
                self.queue.push(waiter);
            }
        }
        if close || !draft.submissions.is_empty() {
            self.finish(cx, open, draft, close);
        }
    }

    fn finish(&mut self, cx: &mut Context, open: &mut OpenEpoch, draft: NextParcel, closes: bool) {
        let height = open.pack(cx, draft.submissions, closes);
        if !draft.waiters.is_empty() {
            let party = ParcelWaiters {
                since: cx.now,
                waiters: draft.waiters,
                hedged: false,
            };
            self.parties.insert((open.epoch, cx.me, height), party);
        }
    }
}

fn until_cutoff_ms(cx: &Context, open: &OpenEpoch) -> u64 {
    cx.genesis.cutoff_ms(open.epoch).saturating_sub(cx.unix_ms)
}

fn bytes(waiter: &Waiter) -> u64 {
    bundle_bytes(waiter.bundle.len())
}

/// How many of the first waiters have at most `most` bytes between them.
fn how_many_fit_in(waiters: &[Waiter], most: u64) -> usize {
    let mut total = 0;
    let fits = |waiter: &&Waiter| {
        total += bytes(waiter);
        total <= most
    };
    waiters.iter().take_while(fits).count()
}

/// Leaves at most `most` bytes to be packed now, and returns the rest.
///
/// Those that arrived in the same beat form a group, and the groups take turns. So a vote neither waits
/// for a flood that came before it, nor is overtaken by all that come after it. Those that another
/// lane holds already go last.
///
/// Within a group, each lane begins at another submitter. If all the lanes are sent the same flood, each
/// thus packs another part of it, and soon holds the other lanes' copies of the rest.
fn take_turns(cx: &Context, waiters: &mut Vec<Waiter>, most: u64) -> Vec<Waiter> {
    if how_many_fit_in(waiters, most) == waiters.len() {
        return Vec::new();
    }
    let start = u32::MAX / cx.committee().size() as u32 * u32::from(cx.me.0);
    let mixed = |it: &Waiter| it.bundle.submitter().0.wrapping_mul(0x9e37_79b9);
    waiters.sort_by_key(|it| mixed(it).wrapping_sub(start));
    let mut turns = HashMap::<u64, u32>::default();
    let with_turn = |waiter: Waiter| {
        let group = waiter.since / cx.tuning.fill_ms.max(1);
        let turn = turns.entry(group).or_default();
        *turn += waiter.size();
        ((waiter.own_lane_only, *turn), waiter)
    };
    let mut in_turn = Vec::from_iter(waiters.drain(..).map(with_turn));
    in_turn.sort_by_key(|(turn, _)| *turn);
    waiters.extend(in_turn.into_iter().map(|(_, waiter)| waiter));
    waiters.split_off(how_many_fit_in(waiters, most))
}

impl NextParcel {
    fn size(&self) -> u32 {
        self.submissions.len() as u32
    }

    /// Whether a submitter that has places in our lane would, with `more`, have more than are now
    /// left. It then gets none, so that no submitter can fill the lane alone, however large its
    /// quota is.
    fn has_its_share(&self, lane: &Lane, submitter: SubmitterId, more: u32) -> bool {
        let taken = lane.usage(submitter) + self.usage.get(&submitter).copied().unwrap_or(0);
        taken > 0 && taken + more > lane.places_left(self.size())
    }

    fn add(&mut self, waiter: Waiter) {
        let (bundle, index) = (&waiter.bundle, self.size());
        self.submissions.extend_from_slice(bundle);
        self.bytes += bytes(&waiter);
        self.places.insert(*bundle.signature(), index);
        *self.usage.entry(bundle.submitter()).or_default() += waiter.size();
        self.waiters.push(Placement::whole(waiter, index));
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
        assert!(!NextParcel::default().has_its_share(&lane, submitter, 1));
    }
}
