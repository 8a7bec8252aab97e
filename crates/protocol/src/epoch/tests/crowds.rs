//! Tests of when the desk packs a bundle that other validators may have been sent too.

use super::*;
use crate::Notice;

/// Our lane is packed once in this long.
const BEAT_MS: u64 = 40;

/// The epoch lasts a second, and the patience is a little over 200 ms.
fn scene() -> Scene {
    Scene::with_limits(4, Limits::for_submitters(20))
}

impl Scene {
    /// Hears from a peer the notice that `author` would give.
    fn hear_notice(&mut self, from: ValidatorId, author: ValidatorId, parcel: &Authentic) {
        let notice = Notice::new(author, &parcel.submissions.at(0).signature);
        (self.desk.crowds).on_notices(&self.cx, from, self.cx.unix_ms, vec![notice]);
        self.let_pass(BEAT_MS);
    }

    fn let_pass(&mut self, ms: u64) {
        for _ in 0..ms {
            self.cx.unix_ms += 1;
            self.run(1);
        }
    }

    /// How long it takes until our lane has this parcel's submissions, if it ever does.
    fn time_to_pack(&mut self, parcel: &Authentic) -> Option<u64> {
        let (me, start) = (self.cx.me, self.cx.now);
        while !self.open().lanes[me].is_closed() {
            self.let_pass(1);
            let place = self.open().lanes.find(&parcel.submissions.at(0));
            if place.is_some_and(|it| it.lane == me) {
                return Some(self.cx.now - start);
            }
        }
        None
    }

    fn wait_for(&mut self, parcel: &Authentic, sole: bool) -> u64 {
        self.submit(parcel, sole);
        self.time_to_pack(parcel).expect("it is packed")
    }
}

#[test]
fn a_lone_client_that_does_not_say_so_waits_only_while_crowds_are_common() {
    let mut scene = scene();
    let [first, second, third] = scene.chain(0);
    assert!(scene.wait_for(&first, false) <= BEAT_MS);
    let notices = scene.sent(|it| matches!(it, Message::Asked(..)).then_some(()));
    assert!(notices.len() == 3 && !scene.has_marked(Mark::Deferred));
    scene.hear_notice(HONEST, HONEST, &first);
    assert_eq!(scene.wait_for(&second, false), 2 * BEAT_MS);
    assert_eq!(scene.wait_for(&third, true), BEAT_MS);
}

#[test]
fn validators_that_give_notice_and_pack_nothing_cost_a_short_wait() {
    for (ahead, expected_ms) in [(&[LIAR][..], 200..300), (&[LIAR, LANE], 300..400)] {
        let mut scene = scene();
        let [parcel, ..] = scene.chain(0);
        for &peer in ahead {
            scene.hear_notice(peer, peer, &parcel);
        }
        let wait_ms = scene.wait_for(&parcel, false);
        assert!(expected_ms.contains(&wait_ms), "{wait_ms}");
    }
}

#[test]
fn a_liar_cannot_join_a_crowd_by_repeating_a_notice() {
    let mut scene = scene();
    let [parcel, ..] = scene.chain(0);
    scene.hear_notice(LIAR, scene.cx.me, &parcel);
    assert!(scene.wait_for(&parcel, false) <= BEAT_MS);
}

#[test]
fn nobody_waits_for_a_crowd_past_the_cutoff() {
    let mut scene = scene();
    let [parcel, ..] = scene.chain(0);
    scene.let_pass(900);
    scene.hear_notice(LIAR, LIAR, &parcel);
    assert_eq!(scene.wait_for(&parcel, false), 60);
}

#[test]
fn a_liar_that_has_kept_a_vote_waiting_cannot_lose_it_with_a_copy_just_before_the_cutoff() {
    let mut scene = scene();
    let [parcel, ..] = scene.chain(0);
    scene.let_pass(680);
    scene.hear_notice(LANE, LANE, &parcel);
    scene.submit(&parcel, false);
    scene.let_pass(140);
    scene.push(&parcel, true);
    assert!(scene.time_to_pack(&parcel).is_some() && scene.has_marked(Mark::Borrowed));
}

#[test]
fn a_flood_of_notices_displaces_only_its_senders_own() {
    for (flooder, is_awaited) in [(LIAR, true), (HONEST, false)] {
        let mut scene = scene();
        let [parcel, ..] = scene.chain(0);
        scene.hear_notice(HONEST, HONEST, &parcel);
        let flood = (0..30_000).map(u16::to_le_bytes).map(|[a, b]| Notice {
            fingerprint: [a, b, 0],
            proof: [0; 2],
        });
        (scene.desk.crowds).on_notices(&scene.cx, flooder, u64::MAX, flood.collect());
        assert_eq!(scene.wait_for(&parcel, false) > BEAT_MS, is_awaited);
    }
}

/// The liar has each bundle from our parcel, so even the proofs in its notices are good.
#[test]
fn few_submissions_wait_for_a_crowd_that_liars_could_have_made_up() {
    let mut network = Network::of(4);
    let charter = Charter {
        epoch_ms: 120_000,
        limits: Limits {
            submitter_quota: 1000,
            lane_parcels: 8192,
            lead_parcels: 1024,
            ..Limits::for_submitters(400_000)
        },
        ..network.genesis.charter().clone()
    };
    network.genesis = Genesis::new(charter).unwrap();
    let mut scene = Scene::of(network);
    let waits = (0..1000).filter(|it| {
        let parcel = (scene.network).parcel(None, &[claim(it % 4, 0, (it / 4) as u8)]);
        let wait_ms = scene.wait_for(&parcel, false);
        scene.hear_notice(LIAR, LIAR, &parcel);
        wait_ms > BEAT_MS
    });
    assert_eq!(waits.count(), 3);
}
