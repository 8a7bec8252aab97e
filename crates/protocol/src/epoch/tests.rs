//! One validator's open epoch, among peers that lie.

use tidemark_types::{Domain, Signature};

use super::*;
use crate::desk::{Desk, Floor};
use crate::evidence::Dossier;
use crate::fixtures::{Network, claim};
use crate::job::Finding;
use crate::lane::inbox;
use crate::ledger::Ledger;
use crate::{Digest, Event, Fault, Mark, Pull, Request, Ticket, Tip};

const LANE: ValidatorId = ValidatorId(0);
const LIAR: ValidatorId = ValidatorId(1);
const HONEST: ValidatorId = ValidatorId(2);

struct Scene {
    network: Network,
    cx: Context,
    open: OpenEpoch,
}

impl Scene {
    fn new(size: u8) -> Self {
        let network = Network::of(size);
        let cx = network.context();
        let coin = CoinKey::new(&cx.genesis, cx.me, &network.coin_shares[cx.me.index()]).unwrap();
        let terms = Terms { epoch: Epoch(0), barred: ValidatorSet::EMPTY };
        Self { open: OpenEpoch::new(&cx, terms, Arc::new(coin)), network, cx }
    }

    /// Three parcels of lane 0. Each `content` gives another fork.
    fn chain(&self, content: u8) -> [Verified; 3] {
        let mut last = None;
        [0, 1, 2].map(|submitter| {
            let parcel = self.network.parcel(last.as_ref(), &[claim(submitter, 0, content)]);
            last.insert(parcel).clone()
        })
    }

    /// A peer's digest, which lists a parcel of lane 0 as being at this height.
    fn digest(&self, owner: ValidatorId, height: u32, parcel: &Verified) -> Arc<SignedDigest> {
        let mut tips = vec![None; self.cx.committee().size()];
        tips[LANE.index()] = Some(Tip { height: Height(height), hash: parcel.hash() });
        let (epoch, hint) = (Epoch(0), Default::default());
        let digest = Digest { epoch, owner, tips, clock: epoch, hint, evidence: Vec::new() };
        Arc::new(digest.sign(&self.cx.genesis, &self.network.validators[owner.index()]))
    }

    fn hear_digest(&mut self, owner: ValidatorId, height: u32, parcel: &Verified) {
        let signed = self.digest(owner, height, parcel);
        self.open.on_digest(&mut self.cx, owner, signed);
    }

    /// Steps, and steps again after one patience. Gives the pull that went to each peer.
    fn pulls_within_patience(&mut self) -> BTreeMap<ValidatorId, Pull> {
        self.open.agree(&mut self.cx, ValidatorSet::EMPTY);
        self.cx.now += self.cx.tuning.patience_ms;
        self.open.agree(&mut self.cx, ValidatorSet::EMPTY);
        self.pulls()
    }

    fn pulls(&mut self) -> BTreeMap<ValidatorId, Pull> {
        let mut pulls = BTreeMap::new();
        for (to, message) in self.cx.out.messages.drain(..) {
            if let Message::Pull(pull) = message {
                pulls.extend(to.iter().map(|peer| (peer, *pull)));
            }
        }
        pulls
    }

    /// Answers a pull with one parcel, as if no more would fit.
    fn answer(&mut self, holder: ValidatorId, pull: Pull, parcel: &Verified) {
        let pull = Pull { from: parcel.header().height, ..pull };
        let delivery = self.open.on_pulled(&self.cx, holder, pull, vec![parcel.shared()]);
        for checked in inbox::check(&self.cx.genesis, delivery.into_iter().collect()) {
            self.open.on_checked(&mut self.cx, &mut Dossier::default(), checked);
        }
    }
}

#[test]
fn a_digest_that_lists_a_tip_at_a_false_height_does_not_keep_us_from_asking_its_real_holder() {
    let mut scene = Scene::new(4);
    let [.., tip] = scene.chain(0);
    scene.hear_digest(LIAR, 0, &tip);
    scene.hear_digest(HONEST, 2, &tip);
    assert!(scene.pulls_within_patience().contains_key(&HONEST));
}

#[test]
fn a_digest_that_a_liar_relayed_first_does_not_keep_us_from_asking_its_owner() {
    let mut scene = Scene::new(4);
    let [first, _, tip] = scene.chain(0);
    scene.hear_digest(LANE, 0, &first);
    scene.open.list(&scene.cx, LIAR, scene.digest(HONEST, 2, &tip));
    scene.hear_digest(HONEST, 2, &tip);
    assert!(scene.pulls_within_patience().contains_key(&HONEST));
}

#[test]
fn nothing_is_fetched_for_a_digest_until_someone_honest_has_ended_the_epoch() {
    let mut scene = Scene::new(4);
    let [.., tip] = scene.chain(0);
    scene.hear_digest(LIAR, 2, &tip);
    assert!(scene.pulls_within_patience().is_empty());
}

#[test]
fn a_long_fork_is_fetched_in_full_although_another_holder_supplied_its_middle() {
    let mut scene = Scene::new(4);
    let ([ours, ..], [first, middle, last]) = (scene.chain(0), scene.chain(1));
    scene.open.restore_parcel(&scene.cx, ours);
    scene.hear_digest(LIAR, 2, &last);
    scene.hear_digest(HONEST, 2, &last);
    let pulls = scene.pulls_within_patience();

    scene.answer(HONEST, pulls[&HONEST], &first);
    scene.answer(LIAR, pulls[&LIAR], &middle);
    for parcel in [&middle, &last] {
        let pull = scene.pulls()[&HONEST];
        assert_eq!(pull.from, parcel.header().height);
        scene.answer(HONEST, pull, parcel);
    }
    assert!(scene.open.lane(LANE).has(&last.hash()));
}

#[test]
fn liars_that_list_a_parcel_and_withhold_it_cost_one_patience_between_them() {
    let mut scene = Scene::new(10);
    let [.., tip] = scene.chain(0);
    (0..9).for_each(|owner| scene.hear_digest(ValidatorId(owner), 2, &tip));
    assert_eq!(scene.pulls_within_patience().len(), scene.cx.committee().faults() + 1);
}

/// Has these owners say that they have packed far more than we hold, at so many heartbeats.
fn fall_behind(scene: &mut Scene, owners: &[ValidatorId], heartbeats: usize) {
    for peer in scene.cx.peers().iter() {
        let packed = if owners.contains(&peer) { 100 } else { 0 };
        scene.open.progress.report(peer, vec![packed; 4]);
    }
    (0..heartbeats)
        .for_each(|_| scene.open.progress.tick(&scene.cx, &scene.open.lanes, scene.cx.peers()));
}

#[test]
fn a_validator_that_is_far_behind_does_not_fetch_the_same_gap_for_every_digest() {
    let mut scene = Scene::new(4);
    let [_, lower, higher] = scene.chain(0);
    scene.hear_digest(LIAR, 1, &lower);
    scene.hear_digest(HONEST, 2, &higher);
    fall_behind(&mut scene, &[LANE, HONEST], 3);
    assert!(scene.pulls_within_patience().is_empty());

    // One owner alone may be lying, so its word holds only for as long again.
    fall_behind(&mut scene, &[LANE], 2);
    assert!(scene.pulls_within_patience().is_empty());
    fall_behind(&mut scene, &[LANE], 1);
    assert!(scene.pulls_within_patience().contains_key(&HONEST));
}

/// When lane 0 is pulled, and from whom, over some seconds in which these peers are reachable.
fn pulls_of_lane(scene: &mut Scene, reachable: ValidatorSet, seconds: u64) -> Vec<(u64, u8)> {
    let (start, others) = (scene.cx.now, scene.cx.peers() - ValidatorSet::of(LANE));
    let mut pulls = Vec::new();
    while scene.cx.now < start + 1000 * seconds {
        scene.open.pull_overdue(&mut scene.cx, &Dossier::default(), reachable, others);
        pulls.extend(scene.pulls().into_keys().map(|peer| (scene.cx.now - start, peer.0)));
        scene.cx.now += scene.cx.tuning.heartbeat_ms;
    }
    pulls
}

#[test]
fn a_congested_lane_that_stands_still_is_pulled_seldom_and_from_its_owner_before_any_liar() {
    let mut scene = Scene::new(4);
    (0..2).for_each(|_| fall_behind(&mut scene, &[LANE, LIAR], 0));
    let everyone = scene.cx.peers();
    assert_eq!(pulls_of_lane(&mut scene, everyone, 6), [(500, 0), (1500, 0), (3250, 0), (5000, 0)]);
}

#[test]
fn an_outage_that_began_in_congestion_does_not_put_off_the_first_pull_after_it() {
    let mut scene = Scene::new(4);
    (0..2).for_each(|_| fall_behind(&mut scene, &[LANE, LIAR], 0));
    let everyone = scene.cx.peers();
    pulls_of_lane(&mut scene, everyone, 5);
    assert_eq!(pulls_of_lane(&mut scene, ValidatorSet::EMPTY, 3600), []);
    assert_eq!(pulls_of_lane(&mut scene, everyone, 1), [(500, 0)]);
}

#[test]
fn a_peer_that_forged_one_ack_cannot_spoil_the_next_quorum() {
    let scene = Scene::new(4);
    let parcels = scene.chain(0);
    let Scene { network, mut cx, mut open } = scene;
    for parcel in parcels {
        let height = open.pack(&mut cx, parcel.submissions.clone(), false);
        let hash = open.lane(cx.me).previous();
        open.on_ack(&mut cx, LIAR, height, Signature([1; 64]));
        let ack = network.validators[HONEST.index()].sign(&cx.genesis, Domain::Ack, &hash);
        open.on_ack(&mut cx, HONEST, height, ack);
    }
    assert_eq!(cx.out.events, [Event::Fault(LIAR, Fault::BadAck)]);
}

#[test]
fn a_digest_sent_before_the_cutoff_does_not_make_us_give_up_on_slow_acks() {
    let mut scene = Scene::new(4);
    let [parcel, ..] = scene.chain(0);
    scene.hear_digest(LIAR, 0, &parcel);
    let Scene { mut cx, open, .. } = scene;
    let (mut epochs, ledger) = (BTreeMap::from([(Epoch(0), open)]), &Ledger::new(&cx.genesis));
    let (reachable, tardy, silent_before) = (cx.peers(), ValidatorSet::EMPTY, Epoch(0));
    let mut floor =
        Floor { epochs: &mut epochs, ledger, reachable, distance_ms: 0, tardy, silent_before };

    let (mut desk, submissions) = (Desk::default(), parcel.submissions.clone());
    desk.admit(&mut cx, Request { ticket: Ticket(0), submissions, sole: true }, None);
    cx.unix_ms = 500;
    desk.advance(&mut cx, &mut floor);
    if let Finding::Submissions { genuine, forged } = cx.out.jobs.remove(0).run().0 {
        desk.on_checked(&mut cx, genuine, forged);
    }
    desk.advance(&mut cx, &mut floor);
    cx.now += 10 * cx.tuning.patience_ms;
    desk.advance(&mut cx, &mut floor);
    assert!(!cx.out.events.contains(&Event::Mark(Mark::Repacked)));
}

#[test]
fn a_lane_that_pushes_one_orphan_for_ever_costs_no_more_checks_than_a_full_lane() {
    let mut scene = Scene::new(4);
    let [.., orphan] = scene.chain(0);
    let mut push = || scene.open.on_push(&scene.cx, &Dossier::default(), LANE, orphan.shared());
    assert!((0..1000).filter_map(|_| push()).count() < 20);
}
