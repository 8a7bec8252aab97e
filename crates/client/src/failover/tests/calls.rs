//! One member of a large crowd, and the handshakes that it makes.

use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_types::ValidatorSet;
use tokio::time::{Instant, sleep, sleep_until};

use super::liars::{HOME, newcomer};
use super::mesh::{EPOCH, Figures, Mesh, Record, Response, Visit, committee, ms};
use crate::experience::Experience;

pub fn member(seed: u64) -> Arc<Mutex<Experience>> {
    let experience = newcomer(seed);
    experience.lock().enter(0, 400_000);
    experience
}

/// A vote that is sent `left_ms` before its cutoff. The script is also told how many were asked before.
async fn vote(
    experience: &Arc<Mutex<Experience>>,
    left_ms: u64,
    script: impl Fn(usize, &mut Visit) -> Response + Send + 'static,
) -> Record {
    let mut places = 0..;
    let mesh = Mesh::new(move |visit| script(places.next().unwrap(), visit)).with_handshakes();
    sleep(EPOCH - ms(left_ms)).await;
    mesh.request_to(ValidatorSet::EMPTY, HOME, experience).await
}

#[tokio::test(start_paused = true)]
async fn a_client_whose_validator_has_frozen_bears_with_the_first_that_makes_a_handshake() {
    for experience in (0..50).map(member) {
        let record = vote(&experience, 11_000, |place, _| match place {
            0 => Response::Hang,
            _ => Response::Receipt(ms(2_200)),
        });
        assert_eq!(record.await.handshakes, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_vote_of_the_last_moment_causes_no_handshakes_after_its_cutoff() {
    for experience in (0..50).map(member) {
        let record = vote(&experience, 100, |_, _| Response::Receipt(ms(2_000)));
        assert_eq!(record.await.asked.len(), 1);
    }
}

/// The first eight validators that it asks lie. They take their time over a handshake, so that one of
/// them ends the calls to honest ones, and then they do nothing.
#[tokio::test(start_paused = true)]
async fn liars_that_make_handshakes_cannot_keep_a_client_from_a_ninth_validator() {
    for left_ms in [2_400, 5_000, 11_900] {
        for (seed, stall_ms) in (0..).zip((0..6_500).step_by(100)) {
            let liars = Mutex::new(ValidatorSet::EMPTY);
            let (experience, lie) = (member(seed), Response::Receipt(100 * EPOCH));
            let record = vote(&experience, left_ms, move |_, visit| {
                let mut liars = liars.lock();
                if liars.len() < 8 {
                    liars.insert(visit.validator);
                }
                if !liars.contains(visit.validator) {
                    return Response::Receipt(ms(0));
                }
                visit.before_handshake = ms(stall_ms);
                lie
            });
            // A new connection takes three round trips.
            let (record, limit) = (record.await, ms(6_000.min(left_ms - 1_000) + 3 * 230));
            assert!(record.wait.is_some_and(|it| it <= limit), "{record:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn two_silent_validators_make_no_vote_late_although_many_have_been_slow() {
    for experience in (0..50).map(member) {
        for validator in committee().members() {
            (experience.lock()).note_strain(committee(), validator, ms(2_000), false);
        }
        let record = vote(&experience, 9_000, |place, _| match place {
            ..2 => Response::Hang,
            _ => Response::Receipt(ms(2_000)),
        });
        let record = record.await;
        assert!(record.wait.is_some_and(|it| it < ms(9_000)), "{record:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_that_was_served_late_in_a_jam_mostly_stays_where_it_is() {
    let mut moved = 0;
    for experience in (0..200).map(member) {
        let slow = |_, _: &mut Visit| Response::Receipt(ms(9_000));
        let served_by = vote(&experience, 8_000, slow).await.served_by.unwrap();
        moved += usize::from(vote(&experience, 8_000, slow).await.asked[0] != served_by);
    }
    assert!(moved < 200 / 5, "{moved}");
}

/// The second votes of clients whose first receipts took `first_ms`.
async fn second_votes(first_ms: u64, second: fn(usize) -> Response) -> Vec<Record> {
    let mut records = Vec::new();
    for experience in (0..50).map(member) {
        let mut places = 0..;
        let mesh = Mesh::new(move |visit| match visit.epoch() {
            0 => Response::Receipt(ms(first_ms)),
            _ => second(places.next().unwrap()),
        });
        let (mesh, next_at) = (mesh.with_handshakes(), Instant::now() + EPOCH);
        let vote = || mesh.request_to(ValidatorSet::EMPTY, HOME, &experience);
        vote().await;
        sleep_until(next_at).await;
        records.push(vote().await);
    }
    records
}

#[tokio::test(start_paused = true)]
async fn after_a_slow_receipt_a_client_waits_longer_but_only_for_a_validator_that_answers_pings() {
    let slow = second_votes(3_000, |_| Response::Receipt(ms(5_500))).await;
    assert!(slow.iter().all(|it| it.asked.len() == 1));
    let frozen = second_votes(3_000, |place| match place {
        0 => Response::Hang,
        _ => Response::Receipt(ms(0)),
    });
    assert!(Figures::of(&frozen.await).worst < ms(4_000));
}

#[tokio::test(start_paused = true)]
async fn after_a_quick_receipt_a_proxy_that_answers_pings_hides_no_frozen_validator() {
    let records = second_votes(300, |place| match place {
        0 => Response::Receipt(100 * EPOCH),
        _ => Response::Receipt(ms(0)),
    });
    assert!(Figures::of(&records.await).worst < ms(4_000));
}

#[tokio::test(start_paused = true)]
async fn liars_that_earn_time_with_a_slow_receipt_and_with_pings_cannot_lengthen_the_round() {
    let records = second_votes(5_000, |place| match place {
        ..8 => Response::Receipt(100 * EPOCH),
        _ => Response::Receipt(ms(0)),
    });
    assert!(Figures::of(&records.await).worst <= ms(6_000 + 3 * 230));
}

#[tokio::test(start_paused = true)]
async fn receipts_that_are_merely_slow_move_nobody() {
    for experience in (0..200).map(member) {
        let mut firsts = Vec::new();
        for _ in 0..20 {
            let record = vote(&experience, 11_000, |_, _| Response::Receipt(ms(2_100)));
            firsts.push(record.await.asked[0]);
        }
        assert_eq!(firsts, [firsts[0]; 20]);
    }
}
