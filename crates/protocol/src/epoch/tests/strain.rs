//! Tests of what the desk takes for a sign of strain, and what it does not.

use tidemark_admission::{MOST_LENT, Sign};
use tidemark_types::BusyReason::TooManyWaiting;

use super::room::{PATIENT, WINDOW};
use super::*;
use crate::Event;

impl Scene {
    /// Whether a vote has been turned away, and whether one has been kept waiting.
    fn strain(&self) -> (bool, bool) {
        let desk = &self.desk;
        (
            desk.turned_away_at().is_some(),
            desk.kept_waiting_at().is_some(),
        )
    }
}

#[test]
fn a_parcel_that_waits_long_for_its_acks_is_a_sign_until_it_has_them() {
    let mut scene = Scene::idle(Limits::for_submitters(20));
    scene.offer(0, 1, None);
    scene.pass(80);
    scene.pass(1_300);
    assert_eq!(scene.strain(), (false, false));
    scene.pass(700);
    let overdue_at = scene.cx.now;
    scene.land(0);
    scene.pass(1_000);
    assert_eq!(scene.desk.kept_waiting_at(), Some(overdue_at));
    assert_eq!(scene.desk.turned_away_at(), None);
}

#[test]
fn a_vote_that_waits_in_vain_is_turned_away_unless_its_client_was_impatient() {
    for (wait_ms, is_sign) in [(Some(0), false), (Some(1_000), false), (None, true)] {
        let mut scene = Scene::out_of_lead();
        assert_eq!(scene.offer(2, 1, wait_ms), None);
        (0..40).for_each(|_| scene.pass(80));
        assert_eq!(scene.overdue(), [Ticket(2)]);
        assert_eq!(scene.strain().0, is_sign, "{wait_ms:?}");
    }
}

#[test]
fn a_submitters_votes_beyond_its_first_few_are_no_sign() {
    let mut scene = Scene::idle(Limits {
        parcel_submissions: 5,
        lead_submissions: 5,
        ..Limits::for_submitters(20)
    });
    assert_eq!(scene.offer(0, 8, None), None);
    (0..40).for_each(|_| scene.pass(80));
    assert_eq!(scene.desk.waiting(), 5);
    assert!(!scene.strain().0);
}

#[test]
fn two_submitters_votes_beyond_their_first_few_are_a_sign() {
    for (wait_ms, signs) in [(None, (true, true)), (PATIENT, (false, true))] {
        let mut scene = Scene::idle(Limits {
            parcel_submissions: 10,
            lead_submissions: 10,
            ..Limits::for_submitters(20)
        });
        for submitter in [0, 1] {
            assert_eq!(scene.offer(submitter, 8, wait_ms), None);
        }
        scene.pass(80);
        (0..40).for_each(|_| scene.pass(80));
        assert_eq!(scene.strain(), signs);
        let is_queue = |it: &Event| matches!(it, Event::Strained(Sign::Queue));
        assert!(scene.cx.out.events.iter().any(is_queue));
    }
}

#[test]
fn a_submitters_first_bundle_is_a_sign_although_it_has_more_than_a_few_votes() {
    let mut scene = Scene::idle(Limits {
        parcel_submissions: 12,
        lead_submissions: 12,
        ..Limits::for_submitters(20)
    });
    for submitter in [0, 1, 3] {
        scene.offer(submitter, 4, None);
    }
    scene.pass(80);
    let claims = Vec::from_iter((0..6).map(|hash| claim(2, 0, hash)));
    scene.offer_request(Request {
        submissions: scene.network.bundle(&claims),
        ..scene.votes(2, 0, None)
    });
    (0..40).for_each(|_| scene.pass(80));
    assert_eq!(scene.overdue(), [Ticket(2)]);
    assert!(scene.strain().0);
}

#[test]
fn a_refusal_on_arrival_is_a_sign_only_if_real_votes_fill_the_queue_and_the_client_would_wait() {
    let mut scene = Scene::overloaded();
    scene.flood(MOST_LENT as usize + 4 * WINDOW, PATIENT);
    assert_eq!(scene.offer(3, 1, Some(2_000)), Some(TooManyWaiting));
    assert!(!scene.strain().0, "forgeries");

    for (queued, wait_ms, is_sign) in [(WINDOW, 0, false), (3 * WINDOW, 2_000, true)] {
        let mut scene = Scene::overloaded();
        assert_eq!(scene.offer(2, queued, PATIENT), None);
        scene.pass(80);
        assert_eq!(scene.offer(3, 1, Some(wait_ms)), Some(TooManyWaiting));
        assert_eq!(scene.strain().0, is_sign, "{wait_ms} ms");
    }
}

#[test]
fn a_refusal_as_an_epoch_begins_is_still_a_sign_once_the_last_ones_rush_is_over() {
    let mut scene = Scene::out_of_lead();
    scene.cx.unix_ms = scene.cx.genesis.start_ms(Epoch(0));
    assert_eq!(scene.offer(2, 1, PATIENT), None);
    scene.pass(80);
    let refused_at = scene.cx.now;
    (scene.desk).note_strain(&mut scene.cx, Sign::Full, refused_at);
    (0..20).for_each(|_| scene.pass(80));
    assert_eq!(scene.desk.turned_away_at(), Some(refused_at + 880));
}

#[test]
fn the_rush_of_an_epochs_last_moments_is_no_sign() {
    let mut scene = Scene::overloaded();
    assert_eq!(scene.offer(2, WINDOW, PATIENT), None);
    scene.pass(80);
    scene.cx.unix_ms = scene.cx.genesis.cutoff_ms(Epoch(0)) - 200;
    assert_eq!(scene.offer(3, 1, PATIENT), Some(TooManyWaiting));
    assert!(!scene.strain().0);
}
