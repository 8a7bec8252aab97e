//! *Hauls* a long stretch of a lane: fetches it one answer at a time, from one holder after another.
//!
//! An ordinary [pull](super::repair) asks f + 1 holders as soon as the first is slow. That suits a few
//! parcels. But a validator that was away may lack millions of submissions. Every answer is then slow
//! because its own link is full, and each copy would make the others slower. So in a haul:
//!
//! - each lane waits for one answer, and each holder owes at most one, over all the epochs;
//! - the timeout allows for the answers that share our link;
//! - the holders take turns. That spreads the work over their allowances, and gives liars only their
//!   share of the requests.
//!
//! Heartbeats tell how large the lanes are. It takes the word of f + 1 peers to start a haul. One that
//! brings nothing for two epochs gives way to ordinary pulls, so no haul can halt an agreement.

use std::collections::BTreeMap;

use tidemark_types::{Epoch, Height, ValidatorId, ValidatorSet};

use crate::context::Context;
use crate::lane::Lane;
use crate::message::{Holding, Message, Pull};
use crate::peers::Peers;

/// How long a full answer takes on a link of half the speed that operators are told to provide.
const ANSWER_MS: u64 = 100;
/// A haul starts when we lack more of a lane than this many submissions, and more than a lead. Less
/// can go missing in an epoch's last moment, when a quick answer is worth some copies.
const LEAST_GAP: u32 = 4096;

/// The latest request to each holder. All the open epochs share these, as they share our link.
#[derive(Default)]
pub(crate) struct Haulers {
    latest: BTreeMap<ValidatorId, HaulRequest>,
}

struct HaulRequest {
    pull: Pull,
    at: u64,
    /// The most answers that have been on their way at once since then.
    sharing: u64,
    stage: HaulStage,
}

#[derive(Clone, Copy, PartialEq)]
enum HaulStage {
    Awaited,
    /// It has timed out, so another holder may be asked. Its answer is still welcome.
    Overdue,
    Checking,
    Done,
}

/// One epoch's hauls.
#[derive(Default)]
pub(super) struct Hauls {
    /// For each peer, how many parcels and submissions it last said that it can supply of each lane.
    reports: BTreeMap<ValidatorId, Vec<(Height, u32)>>,
    running: BTreeMap<ValidatorId, Haul>,
}

struct Haul {
    /// Where the next answer should start, if that is not at the end of our chain.
    from: Option<Height>,
    /// The size of the lane's largest branch, and when that last grew.
    size: u32,
    grew_at: u64,
}

impl Haulers {
    /// Ends the waits that have timed out.
    fn expire(&mut self, cx: &mut Context, peers: &mut Peers) {
        let is_awaited = |it: &&HaulRequest| it.stage == HaulStage::Awaited;
        let sharing = self.latest.values().filter(is_awaited).count() as u64;
        for (&holder, request) in &mut self.latest {
            request.sharing = request.sharing.max(sharing);
            let timeout_ms = peers.timeout_ms(cx, holder) + request.sharing * ANSWER_MS;
            match request.stage {
                HaulStage::Awaited if cx.due(request.at + timeout_ms) => {
                    request.stage = HaulStage::Overdue;
                    peers.suspect(cx, holder);
                }
                // The request was ignored or lost.
                HaulStage::Overdue if cx.due(request.at + 2 * timeout_ms) => {
                    request.stage = HaulStage::Done;
                }
                // Its epoch became final during the check.
                HaulStage::Checking if cx.due(request.at + cx.epoch_ms()) => {
                    request.stage = HaulStage::Done;
                }
                _ => {}
            }
        }
    }

    /// The holder whose answer a lane is waiting for.
    pub(super) fn serving(&self, epoch: Epoch, lane: ValidatorId) -> Option<ValidatorId> {
        let is_live = |it: &HaulRequest| {
            matches!(it.stage, HaulStage::Awaited | HaulStage::Checking)
                && (it.pull.epoch, it.pull.lane) == (epoch, lane)
        };
        let found = self.latest.iter().find(|(_, it)| is_live(it));
        found.map(|(holder, _)| *holder)
    }

    /// Of the holders that owe no answer, the one that was asked longest ago.
    fn next(&self, peers: &Peers, holders: ValidatorSet) -> Option<ValidatorId> {
        let latest = |holder: &ValidatorId| self.latest.get(holder);
        let is_idle = |it: &ValidatorId| latest(it).is_none_or(|it| it.stage == HaulStage::Done);
        let suspects = peers.suspects();
        let turn = |it: &ValidatorId| (suspects.contains(*it), latest(it).map(|it| it.at));
        holders.iter().filter(is_idle).min_by_key(turn)
    }

    fn ask(&mut self, cx: &mut Context, holder: ValidatorId, pull: Pull) {
        let request = HaulRequest {
            pull,
            at: cx.now,
            sharing: 1,
            stage: HaulStage::Awaited,
        };
        self.latest.insert(holder, request);
        cx.send(holder, Message::Pull(Box::new(pull)));
    }

    /// Whether this is the answer that a holder owes us. Only one is accepted.
    pub(super) fn admit(&mut self, holder: ValidatorId, pull: &Pull) -> bool {
        let request = self.latest.get_mut(&holder).filter(|it| {
            matches!(it.stage, HaulStage::Awaited | HaulStage::Overdue) && it.pull == *pull
        });
        request.map(|it| it.stage = HaulStage::Checking).is_some()
    }

    /// Notes that the answer which a holder owed has been checked, or dropped from the check queue.
    pub fn finish(&mut self, holder: ValidatorId) {
        let request = self.latest.get_mut(&holder);
        if let Some(request) = request.filter(|it| it.stage == HaulStage::Checking) {
            request.stage = HaulStage::Done;
        }
    }
}

impl Hauls {
    pub fn on_report(&mut self, from: ValidatorId, holding: &Holding) {
        let lanes = std::iter::zip(&holding.valid, &holding.sizes);
        let report = lanes.map(|(height, size)| (*height, *size)).collect();
        self.reports.insert(from, report);
    }

    /// The peers that say they can supply more than `size` submissions of a lane.
    fn ahead(&self, lane: ValidatorId, size: u32) -> ValidatorSet {
        let is_ahead = |it: &[(Height, u32)]| it.get(lane.index()).is_some_and(|it| it.1 > size);
        let ahead = self.reports.iter().filter(|(_, it)| is_ahead(it));
        ahead.map(|(peer, _)| *peer).collect()
    }

    /// Whether a lane that we need more of is to be hauled, and not pulled. If so, this asks for its
    /// next stretch when that is due. `is_arriving` says whether its owner's parcels await a worker.
    pub fn haul(
        &mut self,
        cx: &mut Context,
        (peers, haulers): (&mut Peers, &mut Haulers),
        (epoch, lane): (Epoch, ValidatorId),
        (held, is_arriving): (&Lane, bool),
    ) -> bool {
        let (size, heard) = (held.largest_branch(), peers.heard(cx));
        let is_behind_by = |gap: u32| {
            (self.ahead(lane, size.saturating_add(gap)) & heard).len() > cx.committee().faults()
        };
        let goes_on = if self.running.contains_key(&lane) {
            is_behind_by(0)
        } else {
            !is_arriving && is_behind_by(cx.limits().lead_submissions.max(LEAST_GAP))
        };
        if !goes_on {
            self.running.remove(&lane);
            return false;
        }
        let holders = (self.ahead(lane, size) & heard) - ValidatorSet::of(lane);
        let haul = self.running.entry(lane).or_insert(Haul {
            from: None,
            size,
            grew_at: cx.now,
        });
        if size > haul.size {
            (haul.size, haul.grew_at) = (size, cx.now);
        }
        haulers.expire(cx, peers);
        if haulers.serving(epoch, lane).is_none()
            && let Some(holder) = haulers.next(peers, holders)
        {
            // A holder's chain may have fewer parcels than ours, if it is on another branch.
            let (end, _) = self.reports[&holder][lane.index()];
            let from = haul.from.unwrap_or(held.first_to_fetch());
            let (tip, from) = (None, from.min(Height(end.0.saturating_sub(1))));
            let pull = Pull {
                epoch,
                lane,
                tip,
                from,
            };
            haulers.ask(cx, holder, pull);
        }
        cx.now < haul.grew_at + 2 * cx.epoch_ms()
    }

    /// Notes that an answer has been added to a lane, up to the height `end`.
    pub fn on_added(&mut self, lane: ValidatorId, end: Height, is_on_chain: bool) {
        let from = (!is_on_chain).then_some(end);
        self.running.entry(lane).and_modify(|it| it.from = from);
    }

    /// Notes that an answer began at a parcel whose parent we lack. All long branches share what has a
    /// certificate, so the haul goes back to there. A holder that differs even there has only a short
    /// fork, so the haul then ends, unless we are still far behind.
    pub fn on_orphan(&mut self, lane: ValidatorId, held: &Lane, height: Height) {
        let shared = held.most_certified();
        if height > shared {
            self.on_added(lane, shared, false);
        } else {
            self.running.remove(&lane);
        }
    }
}
