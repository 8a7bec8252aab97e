//! Tests of votes that the window has room for, and that our lane cannot carry at once.

use tidemark_types::BusyReason::{LaneFull, WaitedTooLong};
use tidemark_types::{Claim, Submission};

use super::*;
use crate::Reply;
use crate::fixtures::submitter_key;
use crate::lane::Lane;

impl Scene {
    /// The requests that have been refused for waiting too long.
    pub(super) fn overdue(&self) -> Vec<Ticket> {
        let is_overdue =
            |it: &&Reply| matches!(it.answers[0], Err(it) if it.busy == Some(WaitedTooLong));
        (self
            .cx
            .out
            .replies
            .iter()
            .filter(is_overdue)
            .map(|it| it.ticket))
        .collect()
    }

    /// Our lane has a lead of four, which submitters 0 and 1 have used up.
    pub(super) fn out_of_lead() -> Self {
        let mut scene = Self::idle(Limits {
            parcel_submissions: 4,
            lead_submissions: 4,
            ..Limits::for_submitters(20)
        });
        scene.offer(0, 1, None);
        scene.offer(1, 3, None);
        scene.pass(80);
        scene
    }

    /// A wave of different votes.
    fn wave(&self, numbers: std::ops::Range<u32>) -> Vec<Submission> {
        let vote = |number: u32| Claim {
            hash: Hash::tagged("vote", &number),
            ..claim(number % 16, 0, 0)
        };
        numbers
            .flat_map(|it| self.network.bundle(&[vote(it)]))
            .collect()
    }

    /// Lets about a second pass, in which the honest peers ack as much of our lane as they would accept
    /// while the liar denies having stored it. Returns how many parcels are left without a certificate.
    fn unacked_after_a_while(&mut self) -> u32 {
        let (me, mut acked) = (self.cx.me, 0);
        let mut theirs = Lane::new(self.cx.limits(), false, self.cx.genesis.registry().clone());
        for _ in 0..6 {
            while let Some(parcel) = self.open().lanes[me].at(theirs.next_height()) {
                theirs.add(parcel.clone(), true).unwrap();
            }
            for (_, message) in self.sent(Some) {
                if let Message::Quorum(_, height, _) = message {
                    theirs.release(height);
                }
            }
            let mut delivery = LaneDelivery::default();
            for holder in [me, HONEST] {
                delivery.on_report(holder, vec![theirs.next_height(); 4]);
            }
            let reachable = [me, HONEST, LIAR].into_iter().collect();
            let accepted = delivery.confirmed(&self.cx, reachable, (Epoch(0), me), &theirs);
            while acked < accepted.0 {
                self.land(acked);
                acked += 1;
            }
            self.pass(80);
        }
        self.open().lanes[me].next_height().0 - acked
    }

    /// It is 1.9 s before the cutoff, in a mesh with so many keys and the default limits.
    fn near_the_cutoff(size: u8, keys: u32) -> Self {
        let mut network = Network::of(size);
        let charter = Charter {
            limits: Limits::for_submitters(20),
            epoch_ms: 12_000,
            submitters: (0..keys).map(|it| submitter_key(it).public()).collect(),
            ..network.genesis.charter().clone()
        };
        network.genesis = Genesis::new(charter).unwrap();
        let mut scene = Scene::of(network);
        scene.cx.unix_ms = 10_100;
        scene
    }

    /// As many votes of each of these submitters as its quota allows.
    fn whole_quotas(&self, submitters: std::ops::Range<u32>) -> Vec<Submission> {
        let quota = self.cx.limits().submitter_quota as usize;
        let votes = submitters.flat_map(|it| self.votes(it, quota, None).submissions);
        votes.collect()
    }
}

#[test]
fn a_second_vote_is_not_overtaken_by_later_first_ones() {
    let mut scene = Scene::out_of_lead();
    for submitter in [0, 2, 3, 4, 5] {
        let mut request = scene.votes(submitter, 2, None);
        request.submissions.remove(0);
        scene.offer_request(request);
    }
    assert_eq!(scene.land(0), [0, 2, 3, 4].map(Ticket));
}

#[test]
fn a_vote_that_the_lane_has_no_room_for_is_refused_soon_after_its_wait_or_its_cutoff() {
    let mut scene = Scene::out_of_lead();
    for (submitter, wait_ms) in [(2, Some(0)), (3, None), (4, Some(60_000))] {
        assert_eq!(scene.offer(submitter, 1, wait_ms), None);
    }
    for (ms, overdue) in [(40, 1), (2_360, 1), (40, 2), (9_440, 2)] {
        scene.pass(ms);
        assert_eq!(scene.overdue(), [2, 3].map(Ticket)[..overdue]);
    }
    assert_eq!(scene.cx.out.replies.len(), 2);
    scene.pass(40);
    assert_eq!(scene.cx.unix_ms, scene.cx.genesis.cutoff_ms(Epoch(0)));
    let reply = &scene.cx.out.replies[2];
    // No later epoch is open here, so the closed lane is the reason.
    let reason = reply.answers[0].as_ref().unwrap_err().busy;
    assert_eq!((reply.ticket, reason), (Ticket(4), Some(LaneFull)));
}

#[test]
fn an_orphan_waits_for_room_in_the_lane_beyond_the_default() {
    let (mut scene, ticket) = (Scene::out_of_lead(), Ticket::ORPHANS);
    scene.offer_request(Request {
        ticket,
        ..scene.votes(2, 1, None)
    });
    scene.pass(5_000);
    assert_eq!(scene.land(0), [Ticket(2)]);
}

#[test]
fn a_lane_that_falls_quiet_near_the_cutoff_still_shows_the_certificates_that_its_tail_needs() {
    for sizes in [&[3_000, 3_000, 3_000][..], &[200, 3_000]] {
        let mut scene = Scene::idle(Limits {
            submitter_quota: 10_000,
            ..Limits::for_submitters(20)
        });
        scene.cx.unix_ms += 10_100;
        let mut packed = 0;
        for size in sizes {
            let wave = scene.wave(packed..packed + size);
            (scene.epochs.get_mut(&Epoch(0)).unwrap()).pack(&mut scene.cx, wave, false);
            packed += size;
        }
        scene.offer(17, 1, None);
        scene.pass(40);
        assert_eq!(scene.unacked_after_a_while(), 0, "{sizes:?}");
    }
}

#[test]
fn so_does_one_whose_submitters_have_all_used_their_quotas() {
    let mut scene = Scene::near_the_cutoff(4, 81);
    for submitters in [0..40, 40..80] {
        let wave = scene.whole_quotas(submitters);
        (scene.epochs.get_mut(&Epoch(0)).unwrap()).pack(&mut scene.cx, wave, false);
    }
    scene.offer(80, 1, None);
    scene.pass(40);
    assert_eq!(scene.unacked_after_a_while(), 0);
}

#[test]
fn a_tail_that_we_hold_back_is_acked_once_a_genuine_certificate_comes_by_itself() {
    let mut scene = Scene::near_the_cutoff(4, 15);
    let mut parcels = Vec::new();
    for submitters in [0..5, 5..10, 10..15] {
        let votes = scene.whole_quotas(submitters);
        parcels.push(scene.network.parcel_of(parcels.last(), votes));
        scene.push(parcels.last().unwrap(), true);
    }
    assert_eq!(scene.acks(), [(0, true)]);
    for (signed, acked) in [(1, vec![]), (0, vec![(1, true)]), (0, vec![])] {
        let (genesis, keys) = (&scene.network.genesis, &scene.network.validators);
        let ack = |key| Ack::sign(genesis, key, parcels[signed].hash(), true);
        let acks = genesis.committee().members().zip(keys.iter().map(ack));
        let acks = Acks::gather(genesis, &acks.collect()).unwrap();
        scene.hear(LANE, Message::Quorum(Epoch(0), Height(0), acks));
        scene.run(200);
        assert_eq!(scene.acks(), acked);
    }
}

#[test]
fn a_small_mesh_packs_a_late_burst_of_large_bundles_by_the_cutoff_although_no_certificate_comes() {
    assert_packs_a_late_burst(4);
}

// Open bug: journal/bugs/load/slow-syncs-refuse-a-burst.md
#[test]
#[should_panic(expected = "some were not packed")]
fn so_does_a_mesh_of_twenty_five() {
    assert_packs_a_late_burst(25);
}

fn assert_packs_a_late_burst(size: u8) {
    let mut scene = Scene::near_the_cutoff(size, 160);
    scene.cx.unix_ms = 11_100;
    for submitter in 0..160 {
        let claims = Vec::from_iter((0..16).map(|hash| claim(submitter, 0, hash)));
        let request = Request {
            submissions: scene.network.bundle(&claims),
            ..scene.votes(submitter, 0, None)
        };
        assert_eq!(scene.offer_request(request), None);
    }
    (0..25).for_each(|_| scene.pass(40));
    assert_eq!(scene.newly_packed().len(), 2560, "some were not packed");
}

#[test]
fn no_parcel_near_the_cutoff_is_more_than_peers_accept_while_a_liar_denies_having_it() {
    const KEYS: u32 = 760;
    let mut scene = Scene::near_the_cutoff(4, KEYS);
    (0..KEYS).for_each(|submitter| assert_eq!(scene.offer(submitter, 5, None), None));
    scene.pass(40);
    assert_eq!(scene.newly_packed().len(), 5 * KEYS as usize);
    assert_eq!(scene.unacked_after_a_while(), 0);
}

#[test]
fn a_bundle_whose_copies_are_scattered_is_routed_again_only_once() {
    let mut scene = Scene::out_of_lead();
    let claims = [claim(2, 0, 1), claim(2, 0, 2)];
    let first = scene.network.parcel(None, &claims[..1]);
    let second = scene.network.parcel(Some(&first), &claims[1..]);
    scene.push(&first, true);
    scene.push(&second, true);
    let submissions = scene.network.bundle(&claims);
    scene.offer_request(Request {
        submissions,
        ..scene.votes(2, 0, None)
    });
    (0..20).for_each(|_| scene.pass(80));
    assert_eq!(scene.desk.wanting(), 4 + 2);
}

#[test]
fn replays_at_the_cutoff_are_packed_only_in_part_and_hide_no_vote_that_a_liar_holds() {
    let mut scene = Scene::near_the_cutoff(25, 1001);
    let votes = (0..1001).map(|it| scene.network.bundle(&[claim(it, 0, 0)])[0]);
    let mut votes = Vec::from_iter(votes);
    let held = scene.network.parcel_of(None, vec![votes.pop().unwrap()]);
    let held = (scene.network).edit(&held, |it| it.signed.header.lane = LIAR);
    let honest = scene.network.parcel_of(None, votes);
    scene.cx.unix_ms = scene.cx.genesis.cutoff_ms(Epoch(0));
    for parcel in [&honest, &held] {
        let lanes = &mut scene.epochs.get_mut(&Epoch(0)).unwrap().lanes;
        lanes.hold(&mut scene.cx, parcel.clone(), true).unwrap();
    }
    scene.cx.unix_ms -= 1;
    [honest, held].iter().for_each(|it| scene.submit(it, true));
    scene.pass(200);
    let packed = scene.newly_packed();
    assert!(packed.len() < 700 && packed.contains(&Ticket(1000)));
}

#[test]
fn a_lane_that_kept_us_waiting_long_ago_is_relied_on_again() {
    for (epochs, packed) in [(1, 1), (10, 0)] {
        let mut scene = Scene::new(4);
        scene.shared.peers.suspect(&scene.cx, LANE);
        scene.run(epochs * scene.cx.epoch_ms());
        let [parcel, ..] = scene.chain(1);
        scene.push(&parcel, true);
        scene.submit(&parcel, true);
        scene.pass(400);
        assert_eq!(scene.newly_packed().len(), packed, "after {epochs} epochs");
    }
}
