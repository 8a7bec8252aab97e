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
    /// Goes up with each heartbeat at which we lag, and down with each other one.
    lagged: u32,
}

#[derive(Clone, Copy)]
struct Behind {
    since: u64,
    /// Our height at the last heartbeat, when we reached it, and how often it has been overdue since.
    height: Height,
    moved_at: u64,
    pulls: u32,
}

impl Progress {
    pub fn report(&mut self, peer: ValidatorId, lanes: Vec<u32>) {
        let [last, before] = self.reports.entry(peer).or_default();
        *before = std::mem::replace(last, lanes);
    }

    /// Once a heartbeat.
    pub fn tick(&mut self, cx: &Context, lanes: &[Lane]) {
        let lags = self.far(lanes).len() > cx.committee().faults();
        self.lagged = if lags { self.lagged + 1 } else { self.lagged.saturating_sub(1) };
    }

    /// The lanes that are held up by our own links or processor.
    ///
    /// That is all of them while we are far behind more owners than can be lying. The last few get as
    /// long again, and no longer, since a liar may claim to be far ahead for ever.
    pub fn congested(&self, cx: &Context, lanes: &[Lane]) -> ValidatorSet {
        match self.far(lanes) {
            far if far.len() > cx.committee().faults() => cx.peers(),
            far if self.lagged > 0 => far,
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
        let holders = self.holders(lane, height);
        if holders.is_empty() {
            self.behind.remove(&lane);
            return holders;
        }
        let new = Behind { since: cx.now, height, moved_at: cx.now, pulls: 0 };
        let behind = self.behind.entry(lane).or_insert(new);
        if behind.height != height {
            *behind = Behind { since: behind.since, ..new };
        }
        let (still_ms, patience) = (cx.now - behind.moved_at, cx.patience_ms());
        let overdue = if congested {
            still_ms >= patience * u64::from(behind.pulls + 1).pow(2)
        } else {
            still_ms > 0 || cx.now >= behind.since + 2 * patience
        };
        behind.pulls += u32::from(overdue && congested);
        if overdue { holders } else { ValidatorSet::EMPTY }
    }

    /// The lanes whose owners say that they have packed much more than we hold.
    fn far(&self, lanes: &[Lane]) -> ValidatorSet {
        let is_far = |owner: &ValidatorId| {
            let packed = self.reports[owner][0].get(owner.index());
            packed.is_some_and(|&packed| packed > lanes[owner.index()].next_height().0 + FAR)
        };
        self.reports.keys().copied().filter(is_far).collect()
    }

    /// The peers that held this parcel a heartbeat ago. Anything newer may still be on its way.
    fn holders(&self, lane: ValidatorId, height: Height) -> ValidatorSet {
        let held =
            |before: &Vec<u32>| before.get(lane.index()).is_some_and(|&parcels| parcels > height.0);
        self.reports.iter().filter(|(_, [_, before])| held(before)).map(|(peer, _)| *peer).collect()
    }
}
