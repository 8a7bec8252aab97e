//! Tests of how much of a lane is acked without a certificate.

use super::*;

/// Whether a tail is acked just before the cutoff, if the first `holders` peers have stored it.
fn is_acked_near_the_cutoff(tail: u32, holders: u8) -> bool {
    let (mut scene, parcel) = Scene::with_a_long_tail(tail);
    scene.cx.unix_ms = 950;
    scene.push(&parcel, false);
    (0..holders).for_each(|peer| scene.hear_stored(ValidatorId(peer), 1));
    !scene.acks().is_empty()
}

#[test]
fn a_long_tail_that_every_peer_has_stored_is_acked_even_near_the_cutoff() {
    assert!(is_acked_near_the_cutoff(4000, 6));
    assert!(!is_acked_near_the_cutoff(4000, 5));
}

#[test]
fn the_more_peers_would_have_to_fetch_a_tail_near_the_cutoff_the_shorter_it_must_be() {
    assert!(is_acked_near_the_cutoff(3125, 5) && !is_acked_near_the_cutoff(3126, 5));
    assert!(is_acked_near_the_cutoff(2083, 4) && !is_acked_near_the_cutoff(2084, 4));
    assert!(!is_acked_near_the_cutoff(1563, 3));
}

#[test]
fn peers_are_told_early_only_of_a_parcel_that_is_held_back() {
    for (tail, is_held_back) in [(1562, false), (1563, true)] {
        let (mut scene, parcel) = Scene::with_a_long_tail(tail);
        scene.push(&parcel, false);
        let Scene { cx, shared, .. } = &mut scene;
        assert_eq!(shared.tails.is_report_due(cx), is_held_back);
        shared.tails.note_reported(cx);
        cx.now += 1000;
        assert!(!shared.tails.is_report_due(cx));
    }
}

#[test]
fn a_tail_of_bundles_may_have_more_claims_since_it_has_fewer_bytes() {
    let (mut scene, lone) = Scene::with_a_long_tail(2700);
    scene.push(&lone, false);
    assert_eq!(scene.acks(), []);

    let (mut scene, _) = Scene::with_a_long_tail(1);
    let bundles = (0..900).flat_map(|it| {
        let first = 3 * (it / 20) as u8;
        scene.bundle(it % 20, &[first, first + 1, first + 2])
    });
    let bundled = scene.network.parcel_of(None, bundles.collect());
    scene.push(&bundled, false);
    assert_eq!(scene.acks(), [(0, false)]);
}

#[test]
fn a_lane_has_only_its_own_portion_while_another_has_the_spare_ones() {
    for (tail, is_acked) in [(520, true), (521, false)] {
        let (mut scene, parcel) = Scene::with_a_long_tail(tail);
        scene.pack(&[Scene::with_a_long_tail(1600).1]);
        scene.push(&parcel, false);
        assert_eq!(!scene.acks().is_empty(), is_acked);
    }
}

/// The cutoff has passed, and every lane has closed. Lane 0 has a tail that is held back.
fn closed_with_a_long_tail() -> Scene {
    let (mut scene, long) = Scene::with_a_long_tail(2000);
    scene.cx.unix_ms = 1000;
    for lane in scene.cx.peers().iter() {
        let mut parcel = Parcel::clone(&long);
        parcel.submissions.retain(|_| lane == LANE);
        let header = ParcelHeader {
            lane,
            count: parcel.submissions.len() as u32,
            root: merkle::Tree::new(&parcel.submissions).root(),
            closes: true,
            ..*long.header()
        };
        parcel.signed = header.sign(&scene.cx.genesis, &scene.network.validators[lane.index()]);
        scene.hear(lane, Message::Parcel(Arc::new(parcel), Push::default()));
    }
    scene.run(0);
    scene
}

#[test]
fn the_digest_waits_a_round_trip_for_word_that_the_peers_have_a_long_tail_too() {
    for (holders, listed) in [(6, Height(1)), (3, Height(0))] {
        let mut scene = closed_with_a_long_tail();
        scene.run(40);
        assert!(!scene.open().is_sealed());
        (0..holders).for_each(|peer| scene.hear_stored(ValidatorId(peer), 1));
        scene.run(40);
        let sealed = scene.open().acker.sealed().unwrap();
        assert_eq!(sealed.digest.height(LANE), listed);
    }
}
