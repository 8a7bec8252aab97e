//! Tests of the desk's queue, behind a window that a slow parcel has narrowed.

use tidemark_types::BusyReason::{self, TooManyWaiting, WaitedTooLong};
use tidemark_types::{Claim, RefusalCode};

use super::*;

/// The narrowest window's width. As many are answered each second.
pub(super) const WINDOW: usize = 256;
pub(super) const PATIENT: Option<u64> = Some(60_000);

impl Scene {
    /// It is the start of an epoch of 12 s, in a mesh of four.
    pub(super) fn idle(limits: Limits) -> Self {
        let mut network = Network::of(4);
        let charter = Charter {
            limits,
            epoch_ms: 12_000,
            ..network.genesis.charter().clone()
        };
        network.genesis = Genesis::new(charter).unwrap();
        let mut scene = Self::of(network);
        scene.cx.unix_ms = scene.cx.genesis.start_ms(Epoch(0));
        // The scripted peers send no more heartbeats, which must not pass for slower links.
        scene.cx.tuning.heartbeat_ms = scene.cx.tuning.silence_ms;
        scene
    }

    /// The same, but the window is full.
    pub(super) fn overloaded() -> Self {
        let mut scene = Self::idle(Limits {
            submitter_quota: 10_000,
            ..Limits::for_submitters(400_000)
        });
        for submitter in [0, 1] {
            assert_eq!(scene.offer(submitter, WINDOW, None), None);
            scene.pass(200);
        }
        scene.cx.now += 800;
        scene.land(0);
        scene
    }

    pub(super) fn pass(&mut self, ms: u64) {
        self.cx.unix_ms += ms;
        self.run(ms);
    }

    /// Sends new submissions. Returns why they were refused at once, if they were.
    pub(super) fn offer(
        &mut self,
        submitter: u32,
        count: usize,
        wait_ms: Option<u64>,
    ) -> Option<BusyReason> {
        let request = self.votes(submitter, count, wait_ms);
        self.offer_request(request)
    }

    pub(super) fn votes(&self, submitter: u32, count: usize, wait_ms: Option<u64>) -> Request {
        let vote = |number: usize| {
            let hash = Hash::tagged("vote", &(number as u64));
            self.network.bundle(&[Claim {
                hash,
                ..claim(submitter, 0, 0)
            }])
        };
        Request {
            ticket: Ticket(submitter.into()),
            submissions: (0..count).flat_map(vote).collect(),
            sole: true,
            crowd: ValidatorSet::EMPTY,
            wait_ms,
            keeps_first: false,
        }
    }

    pub(super) fn offer_request(&mut self, request: Request) -> Option<BusyReason> {
        self.cx.out.replies.clear();
        self.desk.admit(
            &mut self.cx,
            (&self.epochs, &self.ledger),
            request,
            None,
            true,
        );
        self.cx.out.replies.pop()?.answers[0].as_ref().err()?.busy
    }

    pub(super) fn fill_with_forgeries(&mut self, wait_ms: Option<u64>) {
        self.flood(4 * WINDOW, wait_ms);
    }

    pub(super) fn flood(&mut self, forgeries: usize, wait_ms: Option<u64>) {
        let mut flood = self.votes(2, forgeries, wait_ms);
        flood
            .submissions
            .iter_mut()
            .for_each(|it| it.claim.hash.0[0] ^= 1);
        assert_eq!(self.offer_request(flood), None);
    }

    /// Certifies one of our parcels. Returns whose submissions are packed next.
    pub(super) fn land(&mut self, height: u32) -> Vec<Ticket> {
        self.newly_packed();
        self.ack(LANE, height, true);
        self.ack(HONEST, height, true);
        self.run(0);
        self.pass(80);
        self.newly_packed()
    }
}

#[test]
fn a_request_is_admitted_if_the_queue_clears_within_its_wait_and_before_its_cutoff() {
    let mut scene = Scene::overloaded();
    assert_eq!(scene.offer(2, 3 * WINDOW, PATIENT), None);
    scene.pass(80);
    assert_eq!(scene.offer(3, 1, Some(2_900)), Some(TooManyWaiting));
    assert_eq!(scene.offer(3, 1, Some(3_100)), None);
    scene.cx.unix_ms = 8_900;
    assert_eq!(scene.offer(4, 1, PATIENT), None);
    scene.cx.unix_ms += 200;
    assert_eq!(scene.offer(5, 1, PATIENT), Some(TooManyWaiting));

    let mut with_a_later_cutoff = scene.votes(5, 2, PATIENT);
    with_a_later_cutoff.submissions[1].claim.epoch = Epoch(100);
    assert_eq!(
        scene.offer_request(with_a_later_cutoff),
        Some(TooManyWaiting)
    );
}

#[test]
fn patient_keys_that_fill_the_room_leave_half_the_window_to_clients_that_state_no_wait() {
    let mut scene = Scene::overloaded();
    for submitter in 2..12 {
        assert_eq!(scene.offer(submitter, WINDOW, PATIENT), None);
    }
    assert_eq!(scene.offer(12, WINDOW, None), None);
    let packed = scene.land(1);
    let theirs = packed.iter().filter(|it| **it == Ticket(12)).count();
    // So long a queue widens the window a little.
    assert_eq!((packed.len(), theirs), (278, 278 / 2));
}

#[test]
fn in_an_overload_one_more_window_is_packed_at_the_cutoff_and_the_room_is_emptied() {
    let mut scene = Scene::overloaded();
    assert_eq!(scene.offer(2, WINDOW, PATIENT), None);
    assert_eq!(scene.offer(3, WINDOW, PATIENT), None);
    scene.newly_packed();
    scene.cx.unix_ms = scene.cx.genesis.cutoff_ms(Epoch(0));
    scene.pass(200);
    // Each submitter's first few go before the rest.
    let packed = scene.newly_packed();
    assert_eq!(packed.len(), WINDOW);
    assert_eq!(packed[..10], [[Ticket(2); 5], [Ticket(3); 5]].concat());
    scene.cx.out.replies.clear();
    (2..4).for_each(|height| _ = scene.land(height));
    let answers = scene.cx.out.replies.iter().flat_map(|it| &it.answers);
    let refusals = Vec::from_iter(answers.filter_map(|it| it.as_ref().err()?.busy));
    assert_eq!(refusals, [WaitedTooLong; WINDOW]);
}

#[test]
fn forgeries_that_fill_the_room_are_gone_in_a_few_beats() {
    let mut scene = Scene::overloaded();
    scene.fill_with_forgeries(PATIENT);
    scene.land(1);
    (0..4).for_each(|_| scene.pass(80));
    assert_eq!(scene.offer(3, 1, Some(0)), None);
}

#[test]
fn nor_do_they_keep_out_a_request_meanwhile() {
    let mut scene = Scene::overloaded();
    scene.fill_with_forgeries(None);
    let refusal = scene.offer(3, 1, None);
    assert_eq!(refusal, None, "it was refused for a queue of forgeries");
}

#[test]
fn forgeries_are_gone_after_one_beat_although_the_window_is_full() {
    let mut scene = Scene::overloaded();
    scene.fill_with_forgeries(None);
    scene.pass(80);
    assert_eq!(scene.offer(3, 1, Some(0)), None);
}

#[test]
fn a_vote_is_reported_as_useful_before_it_queues_and_again_if_it_comes_back_after_a_refusal() {
    let mut scene = Scene::overloaded();
    for (wait_ms, is_useful) in [(Some(0), true), (PATIENT, true), (PATIENT, false)] {
        scene.cx.out.useful.clear();
        assert_eq!(scene.offer(2, 1, wait_ms), None);
        scene.pass(80);
        assert_eq!(scene.cx.out.useful == [(Ticket(2), 1)], is_useful);
    }
    assert!(!scene.newly_packed().contains(&Ticket(2)));
}

#[test]
fn votes_that_are_refused_without_a_quorum_are_packed_if_one_returns_before_their_cutoff() {
    let mut scene = Scene::overloaded();
    assert_eq!(scene.offer(2, 1, PATIENT), None);
    scene.pass(80);
    let (refusal, request) = (
        RefusalCode::NoQuorum.retry_after(1),
        scene.votes(3, 1, None),
    );
    scene.desk.note_outage(&scene.cx);
    scene.desk.refuse_all(&mut scene.cx, refusal);
    let inputs = (&scene.epochs, &scene.ledger);
    (scene.desk).admit(&mut scene.cx, inputs, request, Some(refusal), true);
    let refused = scene.cx.out.replies.drain(..).map(|it| it.ticket.0);
    assert_eq!(Vec::from_iter(refused), [1, 2, 3]);

    scene.newly_packed();
    (0..12).for_each(|_| scene.pass(40));
    let mut packed = scene.newly_packed();
    packed.sort();
    assert_eq!(packed, [Ticket(2), Ticket(3)]);
    scene.land(2);
    assert!(scene.cx.out.replies.is_empty());
}

#[test]
fn a_parcel_that_was_in_flight_during_a_pause_makes_no_queue_of_what_came_meanwhile() {
    let mut scene = Scene::overloaded();
    scene.cx.now += 4_000;
    scene.desk.note_outage(&scene.cx);
    assert_eq!(scene.offer(2, 4 * WINDOW, PATIENT), None);
    assert_eq!(scene.land(1).len(), 4 * WINDOW);
    assert_eq!(scene.offer(3, 1, Some(0)), None);
}

#[test]
fn a_deadline_that_passed_in_a_pause_is_no_sign_of_load() {
    for (late_ms, code) in [(0, RefusalCode::Busy), (1_000, RefusalCode::Recovering)] {
        let mut scene = Scene::idle(Limits::for_submitters(20));
        let deadline = scene.cx.now + scene.cx.tuning.request_ms;
        assert_eq!(scene.offer(0, 1, None), None);
        scene.pass(80);
        scene.cx.now = deadline + late_ms;
        scene.run(0);
        let answer = scene.cx.out.replies.remove(0).answers.remove(0);
        assert_eq!(answer.unwrap_err().code, code);
    }
}

#[test]
fn under_load_a_trickle_of_stragglers_does_not_keep_the_lane_open() {
    let mut scene = Scene::idle(Limits {
        submitter_quota: 10_000,
        ..Limits::for_submitters(400_000)
    });
    exchange_heartbeats(&mut scene.cx, &mut scene.shared.peers, &[150; 3], 40);
    let (me, cutoff_ms) = (scene.cx.me, scene.cx.genesis.cutoff_ms(Epoch(0)));
    scene.cx.unix_ms = cutoff_ms - 10;
    assert_eq!(scene.offer(0, 1500, None), None);
    while !scene.open().lanes[me].is_closed() {
        scene.offer(1, 1, None);
        scene.pass(10);
    }
    assert!(scene.cx.unix_ms <= cutoff_ms + 20, "{}", scene.cx.unix_ms);
}

#[test]
fn requests_that_have_timed_out_are_no_queue_and_are_not_packed() {
    let mut scene = Scene::overloaded();
    assert_eq!(scene.offer(2, 2 * WINDOW, PATIENT), None);
    scene.run(scene.cx.tuning.request_ms);
    assert_eq!(scene.offer(3, 1, Some(0)), None);
    assert_eq!(scene.land(1), [Ticket(3)]);
}

#[test]
fn orphans_pass_a_full_room() {
    let mut scene = Scene::overloaded();
    assert_eq!(scene.offer(2, 3 * WINDOW, None), None);
    scene.pass(80);
    let (ticket, request) = (Ticket::ORPHANS, scene.votes(3, 1, None));
    assert_eq!(scene.offer_request(request.clone()), Some(TooManyWaiting));
    assert_eq!(scene.offer_request(Request { ticket, ..request }), None);
    scene.newly_packed();
    scene.pass(80);
    assert_eq!(scene.newly_packed(), [Ticket(3)]);
}

#[test]
fn a_request_leaves_the_room_when_its_stated_wait_is_over_although_a_shorter_queue_was_foretold() {
    let mut scene = Scene::overloaded();
    for (submitter, wait_ms) in [(2, Some(1_000)), (3, PATIENT), (4, None)] {
        assert_eq!(scene.offer(submitter, 1, wait_ms), None);
    }
    scene.pass(1_000);
    assert!(scene.cx.out.replies.is_empty());
    scene.pass(500);
    let [reply] = &scene.cx.out.replies[..] else {
        panic!("exactly one should have left");
    };
    assert_eq!(reply.ticket, Ticket(2));
    assert_eq!(
        reply.answers[0].as_ref().unwrap_err().busy,
        Some(WaitedTooLong)
    );
}

#[test]
fn an_open_window_takes_no_more_of_a_wave_while_a_parcel_is_overdue() {
    let mut scene = Scene::overloaded();
    scene.land(1);
    assert_eq!(scene.offer(2, 5 * WINDOW, PATIENT), None);
    scene.pass(80);
    assert_eq!(scene.offer(3, 1, Some(0)), None);
    scene.pass(80);
    assert!(scene.newly_packed().contains(&Ticket(3)));
    scene.pass(500);
    assert_eq!(scene.offer(4, 1, Some(0)), None);
    scene.pass(500);
    assert_eq!(
        scene.cx.out.replies.pop().map(|it| it.ticket),
        Some(Ticket(4))
    );
}

#[test]
fn what_waits_for_that_parcel_is_a_queue_which_no_late_vote_joins() {
    let mut scene = Scene::overloaded();
    scene.land(1);
    assert_eq!(scene.offer(2, 2 * WINDOW, PATIENT), None);
    scene.pass(80);
    scene.pass(500);
    assert_eq!(scene.offer(3, 1, PATIENT), None);
    scene.pass(80);
    assert!(!scene.newly_packed().contains(&Ticket(3)));
    scene.cx.unix_ms = scene.cx.genesis.cutoff_ms(Epoch(0)) + 1_000;
    assert_eq!(scene.offer(4, 1, PATIENT), Some(TooManyWaiting));
}

#[test]
fn a_request_that_states_no_wait_leaves_the_room_when_the_default_is_over() {
    let mut scene = Scene::overloaded();
    assert_eq!(scene.offer(2, 1, None), None);
    scene.pass(2_400);
    assert_eq!(scene.overdue(), []);
    scene.pass(40);
    assert_eq!(scene.overdue(), [Ticket(2)]);
}

#[test]
fn a_late_vote_passes_a_queue_neither_in_the_other_line_nor_beside_a_timely_one() {
    let mut scene = Scene::overloaded();
    assert_eq!(scene.offer(2, WINDOW, None), None);
    scene.pass(80);
    scene.cx.unix_ms = scene.cx.genesis.cutoff_ms(Epoch(0)) + 1_000;
    assert_eq!(scene.offer(3, 1, PATIENT), Some(TooManyWaiting));

    let (before, mut mixed) = (scene.desk.waiting(), scene.votes(3, 5, None));
    mixed.submissions[4].claim.epoch = Epoch(1);
    scene.offer_request(mixed);
    assert_eq!(scene.desk.waiting(), before + 1);
}

#[test]
fn a_request_leaves_the_room_at_the_first_beat_after_its_wait() {
    let mut scene = Scene::overloaded();
    assert_eq!(scene.offer(2, 1, Some(1_000)), None);
    scene.pass(1_200);
    assert_eq!(scene.overdue(), [Ticket(2)], "it is still queueing");
}
