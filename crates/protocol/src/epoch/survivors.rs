//! Gathers the parcels that survived a [rescue](tidemark_types::Rescue), in a reopened epoch.
//!
//! One disk may have the only copy of a parcel that has a receipt, and its owner's digest may be
//! left out of the common subset. So each validator tells the others how far its disk has *kept*
//! each lane, and they fetch that and list it in their own digests.
//!
//! A liar may have forked its lane, and nothing shows which branch has the receipt. So a digest
//! lists the other branches too, as *rivals*.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_types::{Epoch, ValidatorId, ValidatorSet};

use super::digests::Missing;
use super::lanes::Lanes;
use crate::context::Context;
use crate::digest::{Digest, Tip};
use crate::message::Message;

#[derive(Default)]
pub(super) struct Survivors {
    /// When we began to gather.
    since: Option<u64>,
    /// The last parcel of each lane on each validator's disk, as it first reported them.
    kept: BTreeMap<ValidatorId, Vec<Option<Tip>>>,
}

impl Survivors {
    /// Tells the peers what our disk has kept, once we know how much of it is valid. Returns whether
    /// we have. Nothing is pulled until then, so the report has no part of any other disk in it.
    pub fn report(&mut self, cx: &mut Context, epoch: Epoch, lanes: &Lanes) -> bool {
        let all = || cx.committee().members().map(|lane| &lanes[lane]);
        if all().all(|lane| lane.undecided().is_empty()) {
            let tips = all().map(|lane| lane.tip_below(lane.valid_height()));
            self.kept.entry(cx.me).or_insert_with(|| tips.collect());
        }
        let ours = self.kept.get(&cx.me);
        ours.inspect(|tips| cx.broadcast(Message::Kept(epoch, tips.to_vec())))
            .is_some()
    }

    /// Only a validator's first report counts. Returns whether this is that.
    pub fn on_kept(&mut self, from: ValidatorId, tips: &[Option<Tip>]) -> bool {
        let is_first = !self.kept.contains_key(&from);
        self.kept.entry(from).or_insert_with(|| tips.to_vec());
        is_first
    }

    /// Each reported tip, with its holder and its lane.
    fn tips(&self) -> impl Iterator<Item = (ValidatorId, ValidatorId, Tip)> {
        self.kept.iter().flat_map(|(holder, tips)| {
            let by_lane = (0..).map(ValidatorId).zip(tips);
            by_lane.filter_map(|(lane, tip)| Some((*holder, lane, (*tip)?)))
        })
    }

    /// The reported tips that we lack, and that following our own chain cannot bring.
    pub fn missing_rivals(&self, lanes: &Lanes, forked: ValidatorSet) -> Missing {
        let mut missing = Missing::new();
        for (holder, lane, tip) in self.tips() {
            let is_rival = forked.contains(lane) || tip.height < lanes[lane].next_height();
            if is_rival && !lanes[lane].has(&tip.hash) {
                let holders = missing.entry(lane).or_default().entry(tip).or_default();
                holders.insert(holder);
            }
        }
        missing
    }

    /// Whether we hold all that every validator has kept, and the batches that may list it already, or
    /// have waited long enough for them.
    pub fn has_gathered(
        &mut self,
        cx: &mut Context,
        lanes: &Lanes,
        keeps_old_batches: bool,
    ) -> bool {
        let since = *self.since.get_or_insert(cx.now);
        keeps_old_batches
            && self.kept.len() == cx.committee().size()
            && self.tips().all(|(_, lane, tip)| lanes[lane].holds(tip))
            || cx.due(since + cx.epoch_ms().max(2 * cx.tuning.silence_ms))
    }

    /// Adds the rivals that we hold to our digest. Those that only the owners of forked lanes have
    /// reported come last, so the f liars cannot crowd out an honest disk's with their own forks.
    pub fn list_rivals(&self, cx: &Context, lanes: &Lanes, digest: &mut Digest) {
        let mut rivals = Vec::from_iter(self.tips());
        rivals.retain(|(_, lane, tip)| lanes[*lane].holds(*tip) && !lanes[*lane].is_on_chain(*tip));
        let forkers: ValidatorSet = rivals.iter().map(|(_, lane, _)| *lane).collect();
        rivals.sort_by_key(|(holder, ..)| forkers.contains(*holder));
        let mut listed = BTreeSet::new();
        rivals.retain(|(_, lane, tip)| listed.insert((*lane, *tip)));
        rivals.truncate(Digest::most_rivals(cx.committee()));
        for (_, lane, tip) in rivals {
            digest.add_rival(cx.committee(), lane, tip);
        }
    }
}
