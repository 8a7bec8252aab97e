//! Gathers the parcels that survived a [rescue](tidemark_types::Rescue), in a reopened epoch.
//!
//! One disk may have the only copy of a parcel that has a receipt, and its owner's digest may be
//! left out of the common subset. So each validator tells the others how far its disk has *kept*
//! each lane, and they fetch that and list it in their own digests.
//!
//! A liar may have forked its lane, and nothing shows which branch has the receipt. So a digest
//! lists the other branches too, as *side branches*. A signer that is not running reports nothing, so what it
//! has *deposited* with the anchor log stands in for its report.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_types::{Epoch, Hash, Height, ValidatorId, ValidatorSet};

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
    /// The hashes of each side branch that was left with the anchor log, by its keeper and its lane.
    deposits: BTreeMap<(ValidatorId, ValidatorId), Vec<Hash>>,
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

    pub fn on_deposit(&mut self, keeper: ValidatorId, lane: ValidatorId, branch: Vec<Hash>) {
        self.deposits.insert((keeper, lane), branch);
    }

    /// The tip that we hold of what each validator kept of each lane. Nobody counts for two branches,
    /// or liars could put more side branches in our digest than peers will fetch.
    fn held_tips(&self, lanes: &Lanes) -> BTreeMap<(ValidatorId, ValidatorId), Tip> {
        let reported = self
            .tips()
            .filter(|(_, lane, tip)| lanes[*lane].holds(*tip));
        let mut held =
            BTreeMap::from_iter(reported.map(|(holder, lane, tip)| ((holder, lane), tip)));
        for (place @ (_, lane), branch) in &self.deposits {
            let tips = (0..).map(Height).zip(branch);
            let tips = tips.map(|(height, &hash)| Tip { height, hash });
            // An honest keeper may have stored a forged parcel after the one that has the receipt.
            let valid = tips.take_while(|tip| lanes[*lane].holds(*tip)).last();
            if held.get(place).is_none_or(|it| branch.contains(&it.hash)) {
                held.extend(valid.map(|tip| (*place, tip)));
            }
        }
        held
    }

    /// The reported tips that we lack, and that following our own chain cannot bring.
    pub fn missing_side_branches(&self, lanes: &Lanes, forked: ValidatorSet) -> Missing {
        let mut missing = Missing::new();
        for (holder, lane, tip) in self.tips() {
            let is_side_branch = forked.contains(lane) || tip.height < lanes[lane].next_height();
            if is_side_branch && !lanes[lane].has(&tip.hash) {
                let holders = missing.entry(lane).or_default().entry(tip).or_default();
                holders.insert(holder);
            }
        }
        missing
    }

    /// Whether we hold all that every validator has kept, and the batches that may list it already, or
    /// have waited long enough for them. A validator has an epoch in which to get in touch. If epochs
    /// are short, only one that `may_report` has longer, in which to finish its start.
    pub fn has_gathered(
        &mut self,
        cx: &mut Context,
        lanes: &Lanes,
        may_report: ValidatorSet,
        keeps_old_batches: bool,
    ) -> bool {
        let since = *self.since.get_or_insert(cx.now);
        let has_all_in_reach = keeps_old_batches
            && (may_report.iter().chain([cx.me])).all(|it| self.kept.contains_key(&it))
            && self.tips().all(|(_, lane, tip)| lanes[lane].holds(tip));
        let least_ms = match has_all_in_reach {
            true if self.kept.len() == cx.committee().size() => return true,
            true => cx.tuning.silence_ms + 2 * cx.tuning.heartbeat_ms,
            false => 2 * cx.tuning.silence_ms,
        };
        cx.due(since + cx.epoch_ms().max(least_ms))
    }

    /// Adds the side branches that we hold to our digest. Any honest disk's may have a receipt, so only those
    /// that the owners of forked lanes alone have reported are left out if there are many.
    pub fn list_side_branches(&self, cx: &Context, lanes: &Lanes, digest: &mut Digest) {
        let held = self.held_tips(lanes).into_iter();
        let mut side_branches =
            Vec::from_iter(held.map(|((holder, lane), tip)| (holder, lane, tip)));
        side_branches.retain(|(_, lane, tip)| !lanes[*lane].is_on_chain(*tip));
        let forkers: ValidatorSet = side_branches.iter().map(|(_, lane, _)| *lane).collect();
        side_branches.sort_by_key(|(holder, ..)| forkers.contains(*holder));
        let mut listed = BTreeSet::new();
        side_branches.retain(|(_, lane, tip)| listed.insert((*lane, *tip)));
        let needed = side_branches.partition_point(|(holder, ..)| !forkers.contains(*holder));
        let most = needed.max(Digest::most_liars_side_branches(cx.committee()));
        side_branches.truncate(most.min(Digest::most_side_branches(cx.committee())));
        for (_, lane, tip) in side_branches {
            digest.add_side_branch(cx.committee(), lane, tip);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidemark_types::Schedule;

    use super::*;
    use crate::check::Authentic;
    use crate::epoch::digests::Digests;
    use crate::fixtures::{Network, claim};
    use crate::subset::{CoinKey, Subset};

    const EPOCH: Epoch = Epoch(1);

    /// The last of 25 validators, in a reopened epoch. The first eight lie.
    struct Scene {
        network: Network,
        cx: Context,
        lanes: Lanes,
        survivors: Survivors,
    }

    impl Scene {
        fn new() -> Self {
            let network = Network::of(25);
            let mut cx = network.context();
            let rescued = network.rescued_after(network.batches(1)[0].header());
            cx.genesis = Arc::new(rescued.in_era(rescued.newest()));
            assert!(cx.is_reopened(EPOCH));
            let terms = Schedule::at_genesis(&network.genesis).open[1];
            let lanes = Lanes::new(&cx, terms, cx.genesis.registry().clone());
            Self {
                network,
                cx,
                lanes,
                survivors: Survivors::default(),
            }
        }

        /// A branch of one parcel. Each `content` gives another.
        fn branch(&self, lane: u8, content: u8) -> (Authentic, Tip) {
            let parcel = self.network.parcel(None, &[claim(0, 1, content)]);
            let parcel = self.network.edit(&parcel, |it| {
                (it.signed.header.epoch, it.signed.header.lane) = (EPOCH, ValidatorId(lane));
            });
            let (height, hash) = (Height(0), parcel.hash());
            (parcel, Tip { height, hash })
        }

        fn hold(&mut self, lane: u8, content: u8) -> Tip {
            let (parcel, tip) = self.branch(lane, content);
            self.lanes.hold(&mut self.cx, parcel, true).unwrap();
            self.lanes.accept(ValidatorId(lane), Height(0), u64::MAX);
            tip
        }

        /// Each of these holders reports a branch of its own in each of the first lanes, and we fetch
        /// them all. Returns the digest that we then sign.
        fn gather(&mut self, holders: impl Iterator<Item = u8>, forked: u8) -> Digest {
            (0..forked).for_each(|lane| _ = self.hold(lane, u8::MAX));
            for holder in holders {
                let tips = Vec::from_iter((0..forked).map(|lane| Some(self.hold(lane, holder))));
                self.survivors.on_kept(ValidatorId(holder), &tips);
            }
            let mut digest = self.blank(self.cx.me);
            self.survivors
                .list_side_branches(&self.cx, &self.lanes, &mut digest);
            assert!(self.is_genuine(&digest));
            digest
        }

        fn blank(&self, owner: ValidatorId) -> Digest {
            Digest {
                epoch: EPOCH,
                owner,
                tips: vec![None; 25],
                clock: EPOCH,
                hint: Default::default(),
                evidence: Vec::new(),
                proposal: None,
                handover: None,
                redeemed: Vec::new(),
                cause: None,
                width: None,
            }
        }

        fn is_genuine(&self, digest: &Digest) -> bool {
            let key = &self.network.validators[digest.owner.index()];
            let signed = digest.clone().sign(&self.cx.genesis, key);
            signed.is_genuine(&self.cx.genesis)
        }

        /// A liar's digest, with a tip of lane 0 and so many side branches, all of which we lack.
        fn with_side_branches(&self, count: u8) -> Digest {
            let mut digest = self.blank(ValidatorId(0));
            digest.tips[0] = Some(self.branch(0, u8::MAX).1);
            for it in 0..count {
                let tip = self.branch(it % 8, it).1;
                digest.add_side_branch(self.cx.committee(), ValidatorId(it % 8), tip);
            }
            digest
        }

        /// For how many of a digest's tips we would fetch forks, if its owner sent it.
        fn backed(&mut self, digest: Digest) -> usize {
            let (cx, owner, mut digests) = (&mut self.cx, digest.owner, Digests::default());
            let signed = digest.sign(&cx.genesis, &self.network.validators[owner.index()]);
            assert!(digests.on_digest(cx, owner, Arc::new(signed), None));
            let share = &self.network.coin_shares[cx.me.index()];
            let coin = Arc::new(CoinKey::new(&cx.genesis, cx.me, share).unwrap());
            let subset = Subset::new(cx.genesis.clone(), EPOCH, cx.key.clone(), coin);
            digests.backed(cx, &self.lanes, &subset).len()
        }
    }

    /// Before the rescue, the liars gave a branch of its own to each of the eight whose acks they did not
    /// need. Of those that did ack, only validator 23 still has its disk.
    #[test]
    fn the_branch_with_the_receipt_is_listed_however_many_forks_other_honest_disks_kept() {
        let mut scene = Scene::new();
        let digest = scene.gather((0..16).chain([23]), 8);
        let receipted = (ValidatorId(7), scene.branch(7, 23).1);
        let mut listed = digest.listed(scene.cx.committee());
        assert!(listed.any(|it| it == receipted), "the receipt is broken");
    }

    #[test]
    fn liars_reports_put_at_most_three_side_branches_for_each_of_them_in_our_digest() {
        for forked in 1..=8 {
            let mut scene = Scene::new();
            let digest = scene.gather(0..8, forked);
            let listed = digest.listed(scene.cx.committee()).count();
            assert_eq!(listed, 24.min(8 * usize::from(forked)));
        }
    }

    #[test]
    fn a_liar_gets_no_second_branch_listed_by_leaving_one_with_the_anchor_log() {
        for reporters in [0..0, 4..8] {
            let mut scene = Scene::new();
            scene.gather(reporters, 4);
            for (keeper, lane) in (4..8).flat_map(|it| (0..4).map(move |lane| (it, lane))) {
                let branch = vec![scene.hold(lane, 100 + keeper).hash];
                (scene.survivors).on_deposit(ValidatorId(keeper), ValidatorId(lane), branch);
            }
            let digest = scene.gather(0..0, 0);
            assert_eq!(digest.listed(scene.cx.committee()).count(), 16);
        }
    }

    #[test]
    fn a_digest_has_no_more_side_branches_fetched_on_its_owners_word_than_liars_could_have_shown_it()
     {
        let mut scene = Scene::new();
        assert_eq!(scene.backed(scene.with_side_branches(24)), 1 + 24);
        assert_eq!(scene.backed(scene.with_side_branches(25)), 1);
        // An honest disk's own digest brings us the branch that it kept.
        scene.hold(0, 24);
        assert_eq!(scene.backed(scene.with_side_branches(25)), 1 + 25);
    }

    #[test]
    fn a_digest_with_more_side_branches_than_all_the_disks_could_report_is_refused() {
        let scene = Scene::new();
        assert!(scene.is_genuine(&scene.with_side_branches(200)));
        assert!(!scene.is_genuine(&scene.with_side_branches(201)));
        let mut ordinary = scene.with_side_branches(1);
        ordinary.epoch = Epoch(9);
        assert!(!scene.is_genuine(&ordinary));
    }
}
