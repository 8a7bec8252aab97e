//! How far each peer says that it holds each lane of one epoch, and so whether a parcel that we lack
//! was lost, or is only queued behind others. Pulling one that is queued lengthens the queue.

use std::collections::BTreeMap;

use tidemark_types::{Height, ValidatorId, ValidatorSet};

use super::Lane;
use crate::context::Context;

/// More parcels than a heartbeat overtakes on a sound link.
const FAR: u32 = 8;

#[derive(Default)]
pub(crate) struct Progress {
    /// Each peer's last report, and the one before.
    reports: BTreeMap<ValidatorId, [Vec<u32>; 2]>,
    /// The lanes in which peers are ahead.
    behind: BTreeMap<ValidatorId, Behind>,
    /// As of the last heartbeat.
    unreachable: ValidatorSet,
    /// Goes up while we lag, to an epoch at most, and down while we don't.
    lagged_ms: u64,
}

#[derive(Clone, Copy)]
struct Behind {
    since: u64,
    /// Our height at the last heartbeat.
    height: Height,
    /// When the lane last moved, or was pulled although congested; and how long to leave it after that.
    stirred_at: u64,
    patiences: u64,
}

impl Progress {
    pub fn report(&mut self, peer: ValidatorId, lanes: Vec<u32>) {
        let [last, before] = self.reports.entry(peer).or_default();
        *before = std::mem::replace(last, lanes);
    }

    /// Once a heartbeat.
    pub fn tick(&mut self, cx: &Context, lanes: &[Lane], reachable: ValidatorSet) {
        self.unreachable = cx.peers() - reachable;
        self.lagged_ms = if self.far(lanes).len() > cx.committee().faults() {
            (self.lagged_ms + cx.tuning.heartbeat_ms).min(cx.genesis.charter().epoch_ms.into())
        } else {
            self.lagged_ms.saturating_sub(cx.tuning.heartbeat_ms)
        };
    }

    /// The lanes that are held up by our own links or processor.
    ///
    /// That is all of them while we are far behind more owners than can be lying. The last few get as
    /// long again, and no longer, since a liar may claim to be far ahead for ever.
    pub fn congested(&self, cx: &Context, lanes: &[Lane]) -> ValidatorSet {
        match self.far(lanes) {
            far if far.len() > cx.committee().faults() => cx.peers(),
            far if self.lagged_ms > 0 => far,
            _ => ValidatorSet::EMPTY,
        }
    }

    /// Once a heartbeat: the peers to pull a lane from. While it is still growing the rest is most
    /// likely on its way, and if it is `congested` even a standstill means little.
    pub fn overdue(
        &mut self,
        cx: &Context,
        lane: ValidatorId,
        height: Height,
        congested: bool,
    ) -> ValidatorSet {
        let holders = self.holders(lane, height) - self.unreachable;
        if holders.is_empty() {
            self.behind.remove(&lane);
            return holders;
        }
        let new = Behind { since: cx.now, height, stirred_at: cx.now, patiences: 1 };
        let behind = self.behind.entry(lane).or_insert(new);
        if behind.height != height {
            *behind = Behind { since: behind.since, ..new };
        }
        let (still_ms, patience) = (cx.now - behind.stirred_at, cx.patience_ms());
        if congested && still_ms >= behind.patiences * patience {
            (behind.stirred_at, behind.patiences) = (cx.now, (2 * behind.patiences).min(4));
            // An honest owner's answer is what ends congestion, so liars get no turn before it.
            if holders.contains(lane) { ValidatorSet::of(lane) } else { holders }
        } else if !congested && (still_ms > 0 || cx.now >= behind.since + 2 * patience) {
            holders
        } else {
            ValidatorSet::EMPTY
        }
    }

    /// The lanes whose owners can be asked, and say that they have packed much more than we hold.
    fn far(&self, lanes: &[Lane]) -> ValidatorSet {
        let is_far = |owner: &ValidatorId| {
            let packed = self.reports[owner][0].get(owner.index());
            packed.is_some_and(|&packed| packed > lanes[owner.index()].next_height().0 + FAR)
        };
        self.reports.keys().copied().filter(is_far).collect::<ValidatorSet>() - self.unreachable
    }

    /// The peers that held this parcel a heartbeat ago. Anything newer may still be on its way.
    fn holders(&self, lane: ValidatorId, height: Height) -> ValidatorSet {
        let held =
            |before: &Vec<u32>| before.get(lane.index()).is_some_and(|&parcels| parcels > height.0);
        self.reports.iter().filter(|(_, [_, before])| held(before)).map(|(peer, _)| *peer).collect()
    }
}
