//! Tests of whom a lane asks to check its parcels, among 25 validators.

use tidemark_types::Parcel;

use super::*;
use crate::fixtures::{Network, claim, exchange_heartbeats};

struct Owner {
    network: Network,
    cx: Context,
    peers: Peers,
    certifier: Certifier,
    parcel: Authentic,
    /// The peers that give no acks, though they still count as reachable.
    frozen: ValidatorSet,
}

impl Owner {
    /// A validator that has just packed so many submissions. It hears its first `reachable` peers,
    /// which have all checked for it before. Those with lower numbers are nearer.
    fn new(submissions: u32, reachable: u64) -> Self {
        Self::seated(ValidatorId(24), Epoch(0), submissions, reachable)
    }

    fn seated(me: ValidatorId, epoch: Epoch, submissions: u32, reachable: u64) -> Self {
        let network = Network::of(25);
        let (mut cx, mut certifier) = (network.context(), Certifier::new(epoch));
        (cx.me, cx.key) = (me, network.validators[me.index()].clone());
        cx.tuning.silence_ms = u32::MAX.into();
        let mut peers = Peers::new(&cx, 0);
        exchange_heartbeats(&mut cx, &mut peers, &Vec::from_iter(10..10 + reachable), 20);
        let lone = network.bundle(&[claim(0, 0, 0)]);
        let parcel = network.parcel_of(None, lone.repeat(submissions as usize));
        let mut parcel = Parcel::clone(&parcel);
        parcel.signed.header.lane = cx.me;
        parcel.signed = parcel.signed.header.sign(&cx.genesis, &cx.key);
        let parcel = Authentic::own(Arc::new(parcel));
        for peer in cx.peers().iter() {
            let key = &network.validators[peer.index()];
            let ack = Ack::sign(&cx.genesis, key, parcel.hash(), true);
            peers.on_ack(&cx, peer, parcel.hash(), ack);
        }
        certifier.seek(&mut cx, &parcel);
        certifier.choose_checkers(&cx, &peers);
        Self {
            network,
            cx,
            peers,
            certifier,
            parcel,
            frozen: ValidatorSet::EMPTY,
        }
    }

    /// Has every peer ack the parcel, and every checker but the `idle` call it valid. Returns who
    /// else is asked to check it, once the owner's patience has run out.
    fn round(&mut self, idle: ValidatorSet) -> ValidatorSet {
        let (cx, working) = (&mut self.cx, self.certifier.checkers() - idle);
        for (peer, key) in cx.peers().iter().zip(&self.network.validators) {
            let ack = Ack::sign(&cx.genesis, key, self.parcel.hash(), working.contains(peer));
            if !self.frozen.contains(peer) {
                self.certifier.on_ack(cx, peer, &self.parcel, ack);
            }
        }
        cx.now += self.peers.patience_ms(cx);
        // The second call must give any new checkers their time.
        (0..2).for_each(|_| self.certifier.replace_slow_checkers(cx, &mut self.peers));
        let sent = cx.out.messages.drain(..);
        let asks = sent.filter(|(_, it)| matches!(it, Message::AskAck(..)));
        asks.flat_map(|(to, _)| to.iter()).collect()
    }

    fn is_certified(&self) -> bool {
        self.certifier.certified(self.cx.me, Height(0)).is_some()
    }

    fn first_checkers(&self, count: usize) -> ValidatorSet {
        self.certifier.checkers().iter().take(count).collect()
    }
}

#[test]
fn three_slow_checkers_cost_a_loaded_lane_three_more_checks_and_a_light_one_asks_everyone() {
    for (submissions, asked) in [(LOADED, 3), (LOADED - 1, 17)] {
        let mut owner = Owner::new(submissions, 24);
        let slow = owner.first_checkers(3);
        assert_eq!(owner.round(slow).len(), asked);
        assert!(owner.round(slow).is_empty() && owner.is_certified());
    }
}

#[test]
fn a_light_lane_whose_owner_has_a_backlog_replaces_only_its_slow_checkers() {
    let mut owner = Owner::new(LOADED - 1, 24);
    owner.peers.tick(&owner.cx, owner.cx.tuning.fill_ms);
    let slow = owner.first_checkers(3);
    assert_eq!(owner.round(slow).len(), 3);
    assert!(owner.round(slow).is_empty() && owner.is_certified());
}

#[test]
fn a_loaded_lane_asks_everyone_once_replacements_have_failed_it_twice() {
    let mut owner = Owner::new(LOADED, 24);
    let mut idle = owner.first_checkers(3);
    for _ in 0..2 {
        idle = idle | owner.round(idle);
    }
    assert_eq!((idle.len(), owner.round(idle).len()), (9, 17));
    assert!(owner.round(idle).is_empty() && owner.is_certified());
}

#[test]
fn a_loaded_lanes_checkers_rotate_through_all_its_peers_and_a_light_ones_through_the_nearest() {
    for (submissions, drawn) in [(LOADED, 24), (LOADED - 1, 16)] {
        let mut owner = Owner::new(submissions, 24);
        let checkers_in = |epoch| {
            let mut certifier = Certifier::new(Epoch(epoch));
            certifier.seek(&mut owner.cx, &owner.parcel);
            certifier.choose_checkers(&owner.cx, &owner.peers);
            assert_eq!(certifier.checkers().len(), 10);
            certifier.checkers().iter()
        };
        let all: ValidatorSet = (0..25).flat_map(checkers_in).collect();
        assert_eq!(all, (0..drawn).map(ValidatorId).collect());
    }
}

#[test]
fn a_loaded_lane_has_no_more_spare_checkers_than_it_has_spare_peers() {
    let checkers = |reachable| Owner::new(LOADED, reachable).certifier.checkers().len();
    assert_eq!([16, 17, 18].map(checkers), [8, 9, 10]);
}

#[test]
fn with_eight_neighbours_down_each_of_the_rest_checks_eight_loaded_lanes() {
    let mut lanes = [0; 17];
    for me in (0..17).map(ValidatorId) {
        let checkers = Owner::seated(me, Epoch(10), LOADED, 16)
            .certifier
            .checkers();
        checkers.iter().for_each(|it| lanes[it.index()] += 1);
    }
    assert_eq!(lanes, [8; 17]);
}

#[test]
fn checkers_that_have_just_frozen_are_not_replaced_by_their_frozen_neighbours() {
    let mut owner = Owner::new(LOADED, 24);
    owner.frozen = (6..14).map(ValidatorId).collect();
    let asked = owner.round(ValidatorSet::EMPTY);
    assert_eq!((asked.len(), (asked & owner.frozen).len()), (4, 0));
    assert!(owner.round(ValidatorSet::EMPTY).is_empty() && owner.is_certified());
}
