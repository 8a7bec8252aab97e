//! Tests of what late votes get, and what they leave to timely ones.

use tidemark_admission::Sign;
use tidemark_types::BusyReason::TooManyWaiting;
use tidemark_types::Claim;

use super::room::{PATIENT, WINDOW};
use super::*;

/// It is two seconds into an epoch, and the window is open. [`Scene::offer`] sends votes for the epoch before.
fn scene() -> Scene {
    let mut scene = Scene::idle(Limits {
        submitter_quota: 100_000,
        ..Limits::for_submitters(400_000)
    });
    let Scene { cx, network, .. } = &scene;
    let coin = CoinKey::new(&cx.genesis, cx.me, &network.coin_shares[cx.me.index()]).unwrap();
    let terms = scene.ledger.schedule().open[1];
    let open = OpenEpoch::new(cx, terms, cx.genesis.registry().clone(), Arc::new(coin));
    scene.epochs = BTreeMap::from([(Epoch(1), open)]);
    scene.cx.unix_ms = scene.cx.genesis.start_ms(Epoch(1)) + 2_000;
    scene
}

fn timely(scene: &Scene, submitter: u32, count: usize) -> Request {
    let vote = |number: usize| Claim {
        epoch: Epoch(1),
        hash: Hash::tagged("vote", &(number as u64)),
        ..claim(submitter, 0, 0)
    };
    let votes = (0..count).flat_map(|it| scene.network.bundle(&[vote(it)]));
    Request {
        submissions: votes.collect(),
        ..scene.votes(submitter, 0, PATIENT)
    }
}

#[test]
fn late_votes_wait_for_a_wave_that_comes_after_them_and_it_finds_no_queue() {
    let mut scene = scene();
    assert_eq!(scene.offer(0, 4 * WINDOW, PATIENT), None);
    scene.pass(80);
    assert_eq!(scene.newly_packed(), [Ticket(0); WINDOW]);
    let wave = Request {
        wait_ms: Some(0),
        ..timely(&scene, 1, 2 * WINDOW)
    };
    assert_eq!(scene.offer_request(wave), None);
    scene.pass(40);
    assert_eq!(scene.newly_packed(), [Ticket(1); 2 * WINDOW]);
    scene.pass(80);
    assert_eq!(scene.land(0), []);
    assert_eq!(scene.land(1), [Ticket(0); WINDOW]);
}

#[test]
fn while_callers_wait_for_handshakes_late_votes_get_only_the_narrowest_window() {
    let packed = |is_strained| {
        let mut scene = scene();
        scene.offer(0, 4 * WINDOW, PATIENT);
        scene.pass(80);
        if is_strained {
            let now = scene.cx.now;
            scene.desk.note_strain(&mut scene.cx, Sign::Handshake, now);
        }
        let first = scene.land(0).len();
        scene.pass(40);
        first + scene.newly_packed().len()
    };
    assert_eq!([true, false].map(packed), [WINDOW, 2 * WINDOW]);
}

#[test]
fn only_so_many_late_votes_wait_and_they_keep_no_timely_one_out() {
    let mut scene = scene();
    let mut flood = scene.votes(0, 1, PATIENT);
    flood.submissions = flood.submissions.repeat(16_384);
    assert_eq!(scene.offer_request(flood), None);
    assert_eq!(scene.offer(1, 1, PATIENT), Some(TooManyWaiting));
    assert_eq!(scene.offer_request(timely(&scene, 1, 1)), None);
}

#[test]
fn a_late_vote_is_refused_when_its_wait_is_over_and_that_is_no_sign_of_strain() {
    let mut scene = scene();
    scene.offer_request(timely(&scene, 0, WINDOW));
    assert_eq!(scene.offer(1, 1, None), None);
    (0..32).for_each(|_| scene.pass(80));
    assert_eq!(scene.overdue(), [Ticket(1)]);
    assert_eq!(scene.desk.turned_away_at(), None);
}

// Open bug: journal/late-votes.md
#[test]
#[should_panic(expected = "no late vote was packed")]
fn a_validator_that_is_always_slow_and_never_idle_packs_some_late_votes() {
    let mut scene = scene();
    let mut packed = Vec::new();
    for height in 0..8 {
        scene.offer_request(timely(&scene, 1 + height, WINDOW));
        scene.pass(80);
        if height == 2 {
            scene.offer(0, 1, PATIENT);
        }
        scene.pass(900);
        packed.extend(scene.newly_packed());
        if height > 0 {
            packed.extend(scene.land(height - 1));
        }
    }
    assert!(packed.contains(&Ticket(1)));
    assert!(packed.contains(&Ticket(0)), "no late vote was packed");
}

#[test]
fn late_votes_hold_up_no_reply_to_timely_ones() {
    let mut scene = scene();
    let mut mixed = timely(&scene, 0, WINDOW);
    (mixed.submissions).extend(scene.votes(1, 1, None).submissions);
    scene.offer_request(mixed);
    scene.pass(80);
    assert_eq!(scene.newly_packed().len(), WINDOW + 1);
}

/// If it were taken for the submitter's excess, it would go last, and its loss would be no sign.
#[test]
fn a_timely_vote_is_ordinary_however_many_late_ones_its_submitter_has_had() {
    let mut scene = scene();
    scene.offer(0, 9, PATIENT);
    scene.pass(80);
    scene.land(0);
    scene.offer_request(timely(&scene, 1, 5 * WINDOW));
    (0..8).for_each(|_| scene.pass(80));
    let vote = Request {
        wait_ms: None,
        ..timely(&scene, 0, 1)
    };
    assert_eq!(scene.offer_request(vote), None);
    (0..32).for_each(|_| scene.pass(80));
    assert_eq!(scene.overdue(), [Ticket(0)]);
    assert!(scene.desk.turned_away_at().is_some());
}
