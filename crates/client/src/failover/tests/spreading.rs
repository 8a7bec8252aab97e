//! Clients that know their distances, and leave the first validator to the library.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use rand::RngExt;
use tidemark_types::{ValidatorId, ValidatorSet};
use tokio::time::sleep;

use super::liars::{HOME, newcomer};
use super::mesh::{EPOCH, Figures, Mesh, Record, Response, committee, ms, round_trip};
use crate::experience::Experience;
use crate::timers::{PROMPT, REST};

/// The f + 1 validators that are nearest to [`HOME`].
const NEAR: [u8; 9] = [0, 1, 3, 8, 9, 11, 16, 17, 24];

fn located(seed: u64) -> Arc<Mutex<Experience>> {
    let mut nearest = Vec::from_iter(committee().members());
    nearest.sort_by_key(|&it| round_trip(HOME, it));
    let experience = newcomer(seed);
    for (rank, validator) in (0..).zip(nearest) {
        let distance = round_trip(HOME, validator) + Duration::from_micros(rank);
        experience.lock().note_distance(validator, distance);
    }
    experience
}

/// One client's thousand requests within a second.
async fn wave(mesh: &Mesh, fleet: &Arc<Mutex<Experience>>) -> Vec<Record> {
    let request = |at_ms| async move {
        sleep(ms(at_ms)).await;
        mesh.request_to(ValidatorSet::EMPTY, HOME, fleet).await
    };
    join_all((0..1_000).map(request)).await
}

fn assert_even_over_the_nearest(records: &[Record]) {
    let mut counts = BTreeMap::<u8, usize>::new();
    for validator in records.iter().flat_map(|it| &it.asked) {
        *counts.entry(validator.0).or_default() += 1;
    }
    assert!(counts.keys().eq(&NEAR), "{counts:?}");
    assert!(
        counts.values().all(|&it| it < records.len() / 6),
        "{counts:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn lone_clients_spread_over_their_nearest_validators_and_each_keeps_to_one() {
    let (mesh, mut records) = (Mesh::new(|visit| visit.receipt(0, ms(0))), Vec::new());
    for experience in (0..1_000).map(located) {
        let first = mesh
            .request_to(ValidatorSet::EMPTY, HOME, &experience)
            .await;
        let second = mesh
            .request_to(ValidatorSet::EMPTY, HOME, &experience)
            .await;
        assert_eq!(first.asked, second.asked);
        records.push(first);
    }
    assert_even_over_the_nearest(&records);
}

#[tokio::test(start_paused = true)]
async fn a_fleet_spreads_its_wave_over_its_nearest_validators_in_runs_that_can_be_merged() {
    let mesh = Mesh::new(|visit| visit.receipt(0, ms(0)));
    let records = wave(&mesh, &located(0)).await;
    assert_even_over_the_nearest(&records);
    let runs = records.chunk_by(|a, b| a.asked == b.asked).count();
    assert!(runs < records.len() / 16, "{runs}");
}

#[tokio::test(start_paused = true)]
async fn a_fleet_loses_time_to_a_frozen_validator_in_one_wave_only_and_returns_when_it_wakes() {
    let frozen = Mesh::new(|visit| match visit.validator {
        HOME => Response::Hang,
        _ => visit.receipt(1, ms(0)),
    });
    let fleet = located(0);
    let first = Figures::of(&wave(&frozen, &fleet).await);
    assert!(first.asked < 1.06, "its share is a ninth: {first:?}");
    for _ in 0..10 {
        sleep(EPOCH).await;
        let later = Figures::of(&wave(&frozen, &fleet).await);
        assert!(later.worst < PROMPT && later.asked < 1.06, "{later:?}");
    }
    sleep(6 * REST).await;
    let awake = Mesh::new(|visit| visit.receipt(0, ms(0)));
    wave(&awake, &fleet).await;
    assert_even_over_the_nearest(&wave(&awake, &fleet).await);
}

#[tokio::test(start_paused = true)]
async fn a_named_validator_is_asked_first_however_far_and_a_near_one_if_it_fails() {
    const FAR: ValidatorId = ValidatorId(5);
    let mesh = Mesh::new(|visit| match visit.validator {
        FAR => Response::Busy,
        _ => visit.receipt(0, ms(0)),
    });
    for experience in (0..50).map(located) {
        let record = mesh
            .request_to(ValidatorSet::of(FAR), HOME, &experience)
            .await;
        assert!(matches!(record.asked[..], [FAR, other] if NEAR.contains(&other.0)));
    }
}

/// Validators with a queue of this length, which refuse a request that will not wait for it.
fn queueing(queue: Duration) -> Mesh {
    Mesh::new(move |visit| match visit.wait < queue {
        true => Response::Queue(queue),
        false => visit.receipt(0, queue),
    })
}

#[tokio::test(start_paused = true)]
async fn no_copy_joins_a_queue_that_explains_the_wait() {
    for experience in (0..50).map(located) {
        let record = queueing(ms(1_500)).request(HOME, &experience).await;
        assert!(record.wait.is_some() && record.packed == 1, "{record:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_fleet_learns_from_its_first_tries_that_all_are_slow_and_sends_few_copies() {
    let figures = Figures::of(&wave(&queueing(ms(900)), &located(0)).await);
    assert!(
        figures.receipted == 1.0 && figures.asked < 1.2,
        "{figures:?}"
    );
}

/// Each validator serves in order, and some take twice as long as others.
#[tokio::test(start_paused = true)]
async fn a_fleet_sends_few_copies_of_requests_whose_queues_are_moving() {
    let mut free_at = [Duration::ZERO; 25];
    let mesh = Mesh::new(move |visit| {
        let (index, at) = (visit.validator.index(), visit.at);
        let queue = free_at[index].saturating_sub(at);
        if queue > visit.wait {
            return Response::Queue(queue);
        }
        free_at[index] = at + queue + ms(30 + 30 * (index as u64 % 2));
        visit.receipt(0, queue)
    });
    let figures = Figures::of(&wave(&mesh, &located(0)).await);
    assert!(
        figures.receipted == 1.0 && figures.asked < 1.2,
        "{figures:?}"
    );
}

/// The liars serve half of what they get, as slowly as the one honest validator that is near.
#[tokio::test(start_paused = true)]
async fn liars_whose_queues_seem_to_move_make_no_vote_late_beside_a_slow_honest_validator() {
    for left in [6_000, 9_000].map(ms) {
        let mesh = Mesh::new(
            |visit| match NEAR.iter().position(|it| *it == visit.validator.0) {
                Some(..8) if visit.rng.random() => Response::Hang,
                Some(_) => {
                    let queue = ms(visit.rng.random_range(500..4_000));
                    visit.receipt(0, queue)
                }
                None => visit.receipt(0, ms(0)),
            },
        );
        sleep(EPOCH - left).await;
        let figures = Figures::of(&wave(&mesh, &located(0)).await);
        assert!(figures.worst < left - ms(1_000), "{figures:?}");
    }
}

/// The liars are eight of its nearest nine. They serve some requests promptly, which is the best sign
/// of life that there is, and sit on the others or say `busy`.
#[tokio::test(start_paused = true)]
async fn liars_that_give_signs_of_life_hold_none_of_a_fleets_votes_for_two_seconds() {
    for (served, lie) in [0.0, 0.1, 0.5, 0.9]
        .into_iter()
        .flat_map(|it| [(it, Response::Hang), (it, Response::Busy)])
    {
        let mesh = Mesh::new(move |visit| {
            match NEAR[..8].contains(&visit.validator.0) && !visit.rng.random_bool(served) {
                true if visit.rng.random() => lie,
                true => Response::Hang,
                false => visit.receipt(8, ms(0)),
            }
        });
        for fleet in (0..5).map(located) {
            for _ in 0..6 {
                let figures = Figures::of(&wave(&mesh, &fleet).await);
                assert!(figures.worst <= ms(2_000), "{figures:?}");
                sleep(EPOCH).await;
            }
        }
    }
}

/// The first few validators to be asked never answer, and the others have queues of 2 s.
fn frozen_beside_queues(count: usize) -> Mesh {
    let mut frozen = ValidatorSet::EMPTY;
    Mesh::new(move |visit| {
        if frozen.len() < count {
            frozen.insert(visit.validator);
        }
        match visit.wait < ms(2_000) {
            _ if frozen.contains(visit.validator) => Response::Hang,
            true => Response::Queue(ms(2_000)),
            false => visit.receipt(0, ms(2_000)),
        }
    })
}

/// Its copies are all refused, and so no honest validator has the vote until it asks again.
#[tokio::test(start_paused = true)]
async fn a_vote_at_a_silent_validator_joins_a_long_queue_elsewhere_in_time_to_be_counted() {
    for experience in (0..50).map(located) {
        // Once it knows of the queues, it gives its first validator nearly twice their length.
        for left in [5_000, 7_000, 7_000].map(ms) {
            let mesh = frozen_beside_queues(1);
            sleep(EPOCH - left).await;
            let record = mesh.request(HOME, &experience).await;
            assert!(record.wait.is_some_and(|it| it < left), "{record:?}");
        }
    }
}

/// Seven of the 24 that may get its copies lie too.
#[tokio::test(start_paused = true)]
async fn liars_make_no_such_vote_late_by_naming_short_queues() {
    let mut counted = 0;
    for experience in (0..500).map(newcomer) {
        let mesh = Mesh::new(
            |visit| match (visit.validator.0 < 8, visit.wait < ms(2_000)) {
                (true, true) => Response::Queue(ms(0)),
                (true, false) => Response::Hang,
                (false, true) => Response::Queue(ms(2_000)),
                (false, false) => visit.receipt(8, ms(2_000)),
            },
        );
        sleep(EPOCH - ms(5_000)).await;
        let record = mesh.request(HOME, &experience).await;
        counted += usize::from(record.wait.is_some_and(|it| it < ms(5_000)));
    }
    assert!(counted == 500, "{counted} of 500");
}

#[test]
fn a_validator_is_chosen_while_tries_end_on_another_thread() {
    let experience = &mut Experience::with_seed(0);
    for _ in 0..20 {
        let validators = (0..100_000).map(|it| ValidatorId((it % 25) as u8));
        let tries = Vec::from_iter(validators.map(|it| experience.begin_try(it)));
        let ending = std::thread::spawn(|| drop(tries));
        while !ending.is_finished() {
            let chosen = experience.choose(committee(), committee().everyone(), true);
            assert!(chosen.is_some());
        }
    }
}

/// Has 200 clients each vote three times, 5 s before the cutoff.
async fn assert_none_is_late(mesh: impl Fn() -> Mesh) {
    let mut late = 0;
    for experience in (0..200).map(located) {
        for _ in 0..3 {
            let mesh = mesh();
            sleep(EPOCH - ms(5_000)).await;
            let record = mesh.request(HOME, &experience).await;
            late += usize::from(record.wait.is_none_or(|it| it >= ms(5_000)));
        }
    }
    assert!(late == 0, "{late} of 600 votes were late");
}

#[tokio::test(start_paused = true)]
async fn a_client_that_knows_of_long_queues_leaves_a_frozen_validator_in_time_for_the_cutoff() {
    assert_none_is_late(|| frozen_beside_queues(1)).await;
}

#[tokio::test(start_paused = true)]
async fn it_does_so_too_if_its_copy_goes_to_another_that_is_frozen() {
    assert_none_is_late(|| frozen_beside_queues(2)).await;
}

/// The links between validators are so slow that every receipt takes 3 s.
// Open bug: journal/bugs/clients/silent-validators-make-a-vote-late.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "votes were late")]
async fn and_so_does_one_whose_long_waits_are_due_to_slow_links() {
    let mut late = 0;
    for experience in (0..50).map(located) {
        for is_frozen in [false, false, false, true] {
            let mut places = 0..;
            let mesh = Mesh::new(move |visit| match places.next() {
                Some(0) if is_frozen => Response::Hang,
                _ => visit.receipt(0, ms(3_000)),
            });
            sleep(EPOCH - ms(5_000)).await;
            // A vote is packed as it arrives, which is 3 s before its receipt at the latest.
            let wait = mesh.request(HOME, &experience).await.wait.unwrap();
            let is_late = wait >= ms(5_000 + 3_000 + 500);
            assert!(is_frozen || !is_late);
            late += usize::from(is_late);
        }
    }
    assert!(late == 0, "{late} of 50 votes were late");
}
