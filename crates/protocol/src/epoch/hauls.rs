//! *Hauls* a long stretch of a lane: fetches it one answer at a time, from one holder after another.
//!
//! An ordinary [pull](super::repair) asks f + 1 holders as soon as the first is slow. That suits a few
//! parcels. But a validator that was away may lack millions of submissions. Every answer is then slow
//! because its own link is full, and each copy would make the others slower. So in a haul:
//!
//! - each lane waits for one answer, and each holder owes at most one, over all the epochs;
//! - the timeout grows while the links are [full](Peers::queue_ms);
//! - the holders take turns. That spreads the work over their allowances, and gives liars only their
//!   share of the requests;
//! - each answer starts where the part of the lane that has certificates ends here, and is taken only
//!   as far as a certificate covers it. So its submitters' signatures need no check, and no liar can
//!   send the haul back, or down a fork.
//!
//! A lane's tail has no certificate. One holder is asked for it, and the haul then ends. Ordinary
//! pulls fetch whatever is still missing.
//!
//! Heartbeats tell how large the lanes are. It takes the word of f + 1 peers to start a haul. One that
//! brings nothing for two epochs gives way to ordinary pulls, so no haul can halt an agreement.

use std::collections::BTreeMap;

use tidemark_types::{Epoch, ValidatorId, ValidatorSet};

use crate::context::Context;
use crate::lane::Lane;
use crate::message::{Holding, Pull};
use crate::peers::Peers;

/// A haul starts when we lack more of a lane than this many submissions. Less can go missing in an
/// epoch's last moment, when a quick answer is worth some copies.
const LEAST_GAP: u32 = 4096;

/// The latest request to each holder. All the open epochs share these, as they share our link.
#[derive(Default)]
pub(crate) struct Haulers {
    latest: BTreeMap<ValidatorId, HaulRequest>,
}

struct HaulRequest {
    pull: Pull,
    stretch: Stretch,
    /// When it was made, or answered.
    at: u64,
    stage: HaulStage,
}

/// What a request is for.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Stretch {
    /// Only parcels that a certificate covers.
    Certified,
    /// The end of the lane, with its tail.
    Last,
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
    /// For each peer, how many submissions it last said that it can supply of each lane.
    sizes: BTreeMap<ValidatorId, Vec<u32>>,
    running: BTreeMap<ValidatorId, Haul>,
    /// The lanes whose last stretch has been asked for. They are hauled again only if we lack more than
    /// a lead, which a certificate must partly cover.
    ended: ValidatorSet,
}

struct Haul {
    /// How many submissions certificates cover here, and when that last grew. Time spent waiting for
    /// room on a full link is added to that.
    covered: u32,
    grew_at: u64,
    seen_at: u64,
    /// Whether the last stretch has been asked for.
    is_ending: bool,
}

impl HaulRequest {
    fn is_live(&self) -> bool {
        matches!(self.stage, HaulStage::Awaited | HaulStage::Checking)
    }
}

impl Haulers {
    /// Ends the waits that have timed out.
    fn expire(&mut self, cx: &mut Context, peers: &mut Peers) {
        let queue_ms = peers.queue_ms(cx);
        for (&holder, request) in &mut self.latest {
            let timeout_ms = peers.timeout_ms(cx, holder) + queue_ms;
            match request.stage {
                HaulStage::Awaited if cx.due(request.at + timeout_ms) => {
                    request.stage = HaulStage::Overdue;
                    peers.suspect(cx, holder);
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
        let is_live =
            |it: &HaulRequest| it.is_live() && (it.pull.epoch, it.pull.lane) == (epoch, lane);
        let found = self.latest.iter().find(|(_, it)| is_live(it));
        found.map(|(holder, _)| *holder)
    }

    /// Of the holders that owe no answer, the one that was asked longest ago.
    fn next(&self, cx: &Context, peers: &Peers, holders: ValidatorSet) -> Option<ValidatorId> {
        let latest = |holder: &ValidatorId| self.latest.get(holder);
        let is_idle = |it: &ValidatorId| latest(it).is_none_or(|it| !it.is_live());
        let suspects = peers.suspects();
        let turn = |it: &ValidatorId| (suspects.contains(*it), latest(it).map(|it| it.at));
        peers
            .free(cx, holders)
            .iter()
            .filter(is_idle)
            .min_by_key(turn)
    }

    fn ask(
        &mut self,
        cx: &mut Context,
        peers: &mut Peers,
        holder: ValidatorId,
        pull: Pull,
        stretch: Stretch,
    ) {
        let request = HaulRequest {
            pull,
            stretch,
            at: cx.now,
            stage: HaulStage::Awaited,
        };
        self.latest.insert(holder, request);
        peers.pull(cx, holder, pull, u32::MAX);
    }

    /// What we asked for, if this is the pull that a holder has yet to answer.
    pub(super) fn awaited(&self, holder: ValidatorId, pull: &Pull) -> Option<Stretch> {
        let request = self.latest.get(&holder).filter(|it| it.pull == *pull)?;
        matches!(request.stage, HaulStage::Awaited | HaulStage::Overdue).then_some(request.stretch)
    }

    /// Notes that the [awaited](Self::awaited) answer has come. No other is accepted.
    pub(super) fn on_answer(&mut self, cx: &Context, holder: ValidatorId) {
        let request = self.latest.entry(holder);
        request.and_modify(|it| (it.stage, it.at) = (HaulStage::Checking, cx.now));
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
        self.sizes.insert(from, holding.sizes.clone());
    }

    /// How many submissions of a lane a peer last said that it can supply.
    pub fn size(&self, holder: ValidatorId, lane: ValidatorId) -> u32 {
        let sizes = self.sizes.get(&holder);
        sizes
            .and_then(|it| it.get(lane.index()))
            .map_or(0, |it| *it)
    }

    /// Those of the `heard` peers that say they can supply more than `size` submissions of a lane.
    fn ahead(&self, heard: ValidatorSet, lane: ValidatorId, size: u32) -> ValidatorSet {
        heard
            .iter()
            .filter(|it| self.size(*it, lane) > size)
            .collect()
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
        let (limits, faults, heard) = (cx.limits(), cx.committee().faults(), peers.heard(cx));
        let ((from, covered), size) = (held.covered(), held.largest_branch());
        let exceeds = |size| self.ahead(heard, lane, size).len() > faults;
        let goes_on = match self.running.get(&lane) {
            Some(haul) if haul.is_ending => {
                haulers.expire(cx, peers);
                haulers.serving(epoch, lane).is_some()
            }
            Some(_) => exceeds(size),
            None => {
                let lead = limits.lead_submissions * u32::from(self.ended.contains(lane));
                !is_arriving && exceeds(size.saturating_add(lead.max(LEAST_GAP)))
            }
        };
        if !goes_on {
            self.running.remove(&lane);
            return false;
        }
        // Whoever has more than a lead beyond our last certificate has a later one.
        let lead_end = covered.saturating_add(limits.lead_submissions);
        let answer_end = covered.saturating_add(Pull::MOST_SUBMISSIONS as u32);
        let (stretch, holders) = match exceeds(lead_end.max(answer_end)) {
            true => (Stretch::Certified, self.ahead(heard, lane, lead_end)),
            false => (Stretch::Last, self.ahead(heard, lane, size)),
        };
        let haul = self.running.entry(lane).or_insert(Haul {
            covered,
            grew_at: cx.now,
            seen_at: cx.now,
            is_ending: false,
        });
        if covered > haul.covered {
            (haul.covered, haul.grew_at) = (covered, cx.now);
        }
        haulers.expire(cx, peers);
        if haulers.serving(epoch, lane).is_none()
            && let Some(holder) = haulers.next(cx, peers, holders - ValidatorSet::of(lane))
        {
            let pull = Pull {
                epoch,
                lane,
                tip: None,
                from,
            };
            haulers.ask(cx, peers, holder, pull, stretch);
            if stretch == Stretch::Last {
                haul.is_ending = true;
                self.ended.insert(lane);
            }
        }
        let (queue_ms, seen_at) = (
            peers.queue_ms(cx),
            std::mem::replace(&mut haul.seen_at, cx.now),
        );
        if queue_ms > 0 && haulers.serving(epoch, lane).is_none() {
            haul.grew_at += cx.now - seen_at;
        }
        cx.now < haul.grew_at + 2 * cx.epoch_ms() + queue_ms
    }
}
