//! A member of a large crowd that has voted before: what signs, proofs of an outage and late votes make it do.

use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_types::{ValidatorId, ValidatorSet};
use tokio::time::{Instant, sleep_until};

use super::calls::member;
use super::liars::HOME;
use super::mesh::{EPOCH, Mesh, Record, Response, Visit, committee, ms, round_trip};
use crate::experience::Experience;

/// A client that is connected to its home, where it has had a prompt receipt in epoch 0.
struct Regular {
    experience: Arc<Mutex<Experience>>,
    mesh: Mesh,
    home: ValidatorId,
    began_at: Instant,
}

impl Regular {
    /// The script has the later epochs. It is also told the client's home.
    async fn new(
        seed: u64,
        mut script: impl FnMut(ValidatorId, &mut Visit) -> Response + Send + 'static,
    ) -> Self {
        let experience = member(seed);
        let home = experience.lock().current(committee());
        let mesh = Mesh::new(move |visit| match visit.epoch() {
            0 => Response::Receipt(ms(0)),
            _ => script(home, visit),
        });
        let regular = Self {
            experience,
            mesh: mesh.with_handshakes().direct(),
            home,
            began_at: Instant::now(),
        };
        regular.vote(0).await;
        regular
    }

    /// Votes a second into this epoch.
    async fn vote(&self, epoch: u32) -> Record {
        sleep_until(self.began_at + epoch * EPOCH + ms(1_000)).await;
        (self
            .mesh
            .request_to(ValidatorSet::EMPTY, HOME, &self.experience))
        .await
    }

    async fn send_a_late_vote(&self) -> Record {
        let mesh = self.mesh.clone().past_cutoff();
        (mesh.request_to(ValidatorSet::EMPTY, HOME, &self.experience)).await
    }
}

/// So many validators, from this one on.
fn from(first: ValidatorId, count: u8) -> ValidatorSet {
    (0..count)
        .map(|it| ValidatorId((first.0 + it) % 25))
        .collect()
}

/// The second votes of clients whose homes answer like this, in a mesh that is otherwise sound.
async fn when_home(answer: fn(&mut Visit) -> Response) -> Vec<Record> {
    let mut records = Vec::new();
    for seed in 0..50 {
        let client = Regular::new(seed, move |home, visit| match visit.validator == home {
            true => answer(visit),
            false => Response::Receipt(ms(0)),
        });
        records.push(client.await.vote(1).await);
    }
    records
}

#[tokio::test(start_paused = true)]
async fn a_frozen_validator_costs_one_step_and_one_call() {
    for record in when_home(|_| Response::Hang).await {
        assert!(record.asked.len() == 2 && record.wait.unwrap() <= ms(1_500 + 3 * 230));
    }
}

#[tokio::test(start_paused = true)]
async fn one_that_freezes_after_its_sign_is_left_before_the_rounds_end() {
    for record in when_home(|_| Response::Freeze).await {
        assert!(record.asked.len() == 2 && record.wait.unwrap() < ms(6_000));
    }
}

#[tokio::test(start_paused = true)]
async fn one_that_is_slow_but_answers_pings_keeps_the_vote() {
    for record in when_home(|_| Response::Receipt(ms(5_700))).await {
        assert_eq!(record.asked.len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_sign_closes_the_call_that_its_absence_began() {
    for seed in 0..50 {
        let client = Regular::new(seed, |home, visit| {
            let is_home = visit.validator == home;
            visit.before_handshake = ms(if is_home { 2_000 } else { 1_200 });
            Response::Receipt(ms(if is_home { 5_000 } else { 1_200 }))
        });
        let client = client.await;
        let record = client.vote(1).await;
        assert!(record.asked.len() == 2 && record.served_by == Some(client.home));
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_whose_handshakes_are_all_slow_still_leaves_a_validator_that_only_gives_signs() {
    for seed in 0..50 {
        let client = Regular::new(seed, |home, visit| {
            if visit.validator == home {
                return Response::Receipt(100 * EPOCH);
            }
            visit.before_handshake = ms(1_500);
            Response::Receipt(ms(2_000))
        });
        let record = client.await.vote(1).await;
        assert!(record.wait.is_some_and(|it| it < ms(9_000)), "{record:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_far_client_leaves_liars_in_time_for_its_vote_to_reach_an_honest_validator() {
    for (seed, own_link) in (0..60).zip([200, 350, 450].map(ms).into_iter().cycle()) {
        for (left_ms, is_new) in (9..22).flat_map(|it| [(500 * it, false), (500 * it, true)]) {
            let experience = member(seed);
            let liars = from(experience.lock().current(committee()), 8);
            let mesh = Mesh::new(move |visit| match liars.contains(visit.validator) {
                true if visit.epoch() > 0 => Response::Receipt(100 * EPOCH),
                _ => Response::Receipt(ms(0)),
            });
            let mesh = mesh.with_handshakes().direct().behind(own_link);
            let vote = || mesh.request_to(ValidatorSet::EMPTY, HOME, &experience);
            let cutoff_at = Instant::now() + 2 * EPOCH;
            if !is_new {
                // It stays at the liar that serves it now.
                assert!(liars.contains(vote().await.served_by.unwrap()));
            }
            sleep_until(cutoff_at - ms(left_ms)).await;
            let record = vote().await;
            let way_back = |it| (own_link + round_trip(HOME, it)) / 2;
            let arrived_after = (record.wait.zip(record.served_by)).map(|it| it.0 - way_back(it.1));
            let is_timely = arrived_after.is_some_and(|it| it <= ms(left_ms));
            assert!(is_timely, "{own_link:?} {left_ms} {is_new} {record:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_proxy_holds_a_vote_for_three_times_the_last_receipts_wait_at_most() {
    for experience in (0..50).map(member) {
        let home = experience.lock().current(committee());
        let mesh = Mesh::new(move |visit| match visit.epoch() {
            0 => Response::Receipt(ms(1_100)),
            _ if visit.validator == home => Response::Receipt(100 * EPOCH),
            _ => Response::Receipt(ms(0)),
        });
        let next_at = Instant::now() + EPOCH;
        let vote = || mesh.request_to(ValidatorSet::EMPTY, HOME, &experience);
        let first = vote().await.wait.unwrap();
        sleep_until(next_at).await;
        assert!(vote().await.wait.unwrap() <= 3 * first + ms(230));
    }
}

/// How many of 50 members' votes, sent `left_ms` before the cutoff, reach nobody in time if their homes answer so.
async fn lost_when_home(answer: Response, own_link_ms: u64, left_ms: u64) -> usize {
    let (own_link, mut lost) = (ms(own_link_ms), 0);
    for experience in (0..50).map(member) {
        let home = experience.lock().current(committee());
        let mesh = Mesh::new(move |visit| match visit.validator == home {
            true if visit.epoch() > 0 => answer,
            _ => Response::Receipt(ms(0)),
        });
        let mesh = mesh.with_handshakes().behind(own_link);
        let vote = || mesh.request_to(ValidatorSet::EMPTY, HOME, &experience);
        let cutoff_at = Instant::now() + 2 * EPOCH;
        assert_eq!(vote().await.served_by, Some(home));
        sleep_until(cutoff_at - ms(left_ms)).await;
        let record = vote().await;
        let way_back = |it| (own_link + round_trip(HOME, it)) / 2;
        let arrived_after = (record.wait.zip(record.served_by)).map(|it| it.0 - way_back(it.1));
        lost += usize::from(arrived_after.is_none_or(|it| it > ms(left_ms)));
    }
    lost
}

/// The gateway answers pings for it. Without one, no vote is lost. Round trips take 900 ms and more.
// Open bug: journal/bugs/counting/far-member-cannot-leave-a-holder.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "votes were lost behind a gateway")]
async fn a_validator_that_freezes_behind_its_gateway_costs_a_far_member_no_vote() {
    assert_eq!(lost_when_home(Response::Hang, 900, 6_000).await, 0);
    let lost = lost_when_home(Response::Receipt(100 * EPOCH), 900, 6_000).await;
    assert!(lost == 0, "votes were lost behind a gateway: {lost} of 50");
}

// Open bug: journal/one-handshake.md#two-silent-validators
#[tokio::test(start_paused = true)]
#[should_panic(expected = "its next vote is late too")]
async fn after_all_were_silent_two_that_still_are_make_no_vote_late() {
    for seed in 0..50 {
        let mut silent = ValidatorSet::EMPTY;
        let client = Regular::new(seed, move |_, visit| {
            if visit.epoch() == 3 && silent.len() < 2 {
                silent.insert(visit.validator);
            }
            match visit.epoch() < 3 || silent.contains(visit.validator) {
                true => Response::Hang,
                false => Response::Receipt(ms(0)),
            }
        });
        let client = client.await;
        client.vote(1).await;
        let record = client.vote(3).await;
        let is_timely = record.wait.is_some_and(|it| it < ms(11_000));
        assert!(is_timely, "its next vote is late too: {record:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_vote_that_all_must_refuse_does_not_move_its_client() {
    let client = Regular::new(0, |_, _| Response::Rejection).await;
    for epoch in 1..3 {
        assert_eq!(client.vote(epoch).await.asked, [client.home]);
    }
}

#[tokio::test(start_paused = true)]
async fn in_a_proved_outage_a_vote_makes_one_call_and_that_to_a_validator_that_is_down() {
    for seed in 0..50 {
        let client = Regular::new(seed, |home, visit| {
            match from(home, 16).contains(visit.validator) {
                true => Response::Outage(from(home, 16)),
                false => Response::Failure(ms(0)),
            }
        });
        let client = client.await;
        for (epoch, most_at_home) in [(1, 5), (3, 2), (5, 2)] {
            let record = client.vote(epoch).await;
            let at_home = record.asked.iter().filter(|it| **it == client.home).count();
            assert!(
                record.handshakes == 0 && at_home <= most_at_home,
                "{record:?}"
            );
            assert_eq!(record.asked.len(), at_home + 1);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn after_a_proof_the_rounds_end_calls_those_that_were_down() {
    for seed in 0..50 {
        let client = Regular::new(seed, |home, visit| {
            match from(home, 16).contains(visit.validator) {
                false => Response::Hang,
                true if visit.at < EPOCH + ms(2_000) => Response::Outage(from(home, 16)),
                true => Response::Receipt(ms(9_000)),
            }
        });
        let record = client.await.vote(1).await;
        let asked: ValidatorSet = record.asked.iter().copied().collect();
        assert!(asked.len() == 9 && record.handshakes <= 1, "{record:?}");
    }
}

/// Only the second that it asks ever answers, and its refusal proves nothing, as in the last release.
#[tokio::test(start_paused = true)]
async fn those_that_refused_earlier_in_a_round_are_asked_again_by_its_end() {
    for seed in 0..50 {
        let mut first_at = std::collections::BTreeMap::new();
        let client = Regular::new(seed, move |home, visit| {
            let is_early = *first_at.entry(visit.validator).or_insert(visit.at) < EPOCH + ms(3_000);
            match (
                visit.validator != home && is_early,
                visit.at < EPOCH + ms(3_000),
            ) {
                (false, _) => Response::Hang,
                (true, true) => Response::Refusal(ms(500)),
                (true, false) => Response::Receipt(ms(0)),
            }
        });
        let record = client.await.vote(1).await;
        assert!(record.wait.is_some_and(|it| it < ms(6_000)), "{record:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn after_all_were_silent_eight_that_only_give_signs_make_no_vote_late() {
    for seed in 0..50 {
        let mut holders = ValidatorSet::EMPTY;
        let client = Regular::new(seed, move |_, visit| {
            if visit.epoch() == 3 && holders.len() < 8 {
                holders.insert(visit.validator);
            }
            match (visit.epoch(), holders.contains(visit.validator)) {
                (..3, _) => Response::Hang,
                (_, true) => Response::Receipt(100 * EPOCH),
                (_, false) => Response::Receipt(ms(0)),
            }
        });
        let client = client.await;
        client.vote(1).await;
        assert!(client.vote(3).await.wait.is_some_and(|it| it < ms(11_000)));
    }
}

/// Otherwise it would thaw to find a ninth of the crowd calling.
#[tokio::test(start_paused = true)]
async fn such_a_call_is_ended_unless_it_is_taken_at_once() {
    let client = Regular::new(0, |home, visit| {
        visit.before_handshake = ms(1_000);
        match from(home, 16).contains(visit.validator) {
            true => Response::Outage(from(home, 16)),
            false => Response::Receipt(ms(1_000)),
        }
    });
    assert_eq!(client.await.vote(1).await.served_by, None);
}

/// The first eight that it asks lie. They show the proof for as long as it is fresh, and then only give signs.
#[tokio::test(start_paused = true)]
async fn liars_cannot_use_the_proof_of_an_outage_to_make_a_vote_late_after_the_quorum_is_back() {
    let back_at = 4 * EPOCH - ms(6_600);
    for seed in 0..200 {
        let mut liars = ValidatorSet::EMPTY;
        let client = Regular::new(seed, move |home, visit| {
            if liars.len() < 8 {
                liars.insert(visit.validator);
            }
            match liars.contains(visit.validator) {
                _ if visit.at < back_at => Response::Outage(from(home, 17)),
                true if visit.at < back_at + ms(2_000) => Response::Outage(from(home, 17)),
                true => Response::Receipt(100 * EPOCH),
                false => Response::Receipt(ms(0)),
            }
        });
        let client = client.await;
        client.vote(1).await;
        assert!(client.vote(3).await.wait.is_some_and(|it| it < ms(11_000)));
    }
}

/// Eight liars sign, and so do five who are cut off. Three more are silent.
#[tokio::test(start_paused = true)]
async fn a_quorum_that_works_is_found_although_most_validators_sign_that_there_is_none() {
    for seed in 0..200 {
        let client = Regular::new(seed, |home, visit| match visit.validator {
            id if from(home, 13).contains(id) => Response::Outage(from(home, 13)),
            id if from(home, 16).contains(id) => Response::Hang,
            _ => Response::Receipt(ms(0)),
        });
        let record = client.await.vote(1).await;
        assert!(record.wait.is_some_and(|it| it < ms(11_000)), "{record:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_vote_waits_on_the_open_connection_while_that_is_busy() {
    for seed in 0..50 {
        let client = Regular::new(seed, |_, visit| match visit.at < EPOCH + ms(7_000) {
            true => Response::Queue(ms(2_400)),
            false => Response::Receipt(ms(0)),
        });
        let client = client.await;
        sleep_until(client.began_at + EPOCH).await;
        let record = client.send_a_late_vote().await;
        assert!(record.served_by == Some(client.home) && record.handshakes == 0);
    }
}

#[tokio::test(start_paused = true)]
async fn liars_that_serve_only_timely_votes_cannot_refuse_a_late_one_for_ever() {
    for seed in 0..50 {
        let is_late = Arc::new(Mutex::new(false));
        let lies = is_late.clone();
        let client = Regular::new(seed, move |home, visit| {
            match *lies.lock() && from(home, 8).contains(visit.validator) {
                true => Response::Busy,
                false => Response::Receipt(ms(0)),
            }
        });
        let (client, mut is_served) = (client.await, false);
        for epoch in (1..40).step_by(2) {
            *is_late.lock() = false;
            client.vote(epoch).await;
            *is_late.lock() = true;
            is_served |= client.send_a_late_vote().await.wait.is_some();
        }
        assert!(is_served);
    }
}

#[tokio::test(start_paused = true)]
async fn clients_that_left_together_all_come_home_but_few_in_any_epoch() {
    let mut returns = [0; 12];
    for seed in 0..600 {
        let client = Regular::new(seed, |home, visit| match (visit.validator, visit.epoch()) {
            (id, 1) if id == home => Response::Hang,
            _ => Response::Receipt(ms(0)),
        });
        let client = client.await;
        client.vote(1).await;
        for (epoch, count) in (0..).zip(&mut returns).skip(2) {
            let record = client.vote(epoch).await;
            assert_eq!(record.asked.len(), 1);
            *count += record.handshakes;
        }
        assert_eq!(client.vote(12).await.served_by, Some(client.home));
    }
    assert!(returns.iter().all(|it| *it < 600 / 4), "{returns:?}");
}
