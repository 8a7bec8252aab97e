//! One submitter, which must return to its usual habits once trouble has passed.

use tidemark_types::ValidatorId;
use tokio::time::Instant;

use super::liars::{HOME, newcomer, requests};
use super::mesh::{EPOCH, Mesh, Record, Response, committee, ms, round_trip};
use crate::timers::PROMPT;

fn sound() -> Mesh {
    Mesh::new(|_| Response::Receipt(ms(300)))
}

fn counts(records: &[Record]) -> Vec<usize> {
    records.iter().map(|record| record.asked.len()).collect()
}

#[tokio::test(start_paused = true)]
async fn a_sound_validator_is_the_only_one_asked() {
    for record in requests(&sound(), &newcomer(0), 3).await {
        assert_eq!(record.asked, [HOME]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_failing_home_is_left_at_once_for_one_that_works_and_tried_again_later() {
    for failure in [Response::Busy, Response::Refusal(ms(0))] {
        let mesh = Mesh::new(move |visit| match visit.validator {
            HOME => failure,
            _ => Response::Receipt(ms(300)),
        });
        let experience = newcomer(0);
        let records = requests(&mesh, &experience, 2).await;
        let other = records[0].asked[1];
        assert!(records[0].wait.unwrap() < round_trip(HOME, other) + ms(400));
        assert_eq!(records[1].asked, records[0].asked[1..]);
        assert_eq!(requests(&sound(), &experience, 2).await[1].asked, [HOME]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_silent_home_keeps_its_client_waiting_once_and_has_it_back_when_it_wakes() {
    let mesh = |home| {
        Mesh::new(move |visit| match visit.validator {
            HOME => home,
            _ => Response::Receipt(ms(300)),
        })
    };
    let experience = newcomer(0);
    let records = requests(&mesh(Response::Hang), &experience, 30).await;
    assert!(records[1..].iter().all(|it| it.wait.unwrap() < PROMPT));
    let a_little_slower = mesh(Response::Receipt(ms(600)));
    let records = requests(&a_little_slower, &experience, 20).await;
    assert_eq!(records[19].asked, [HOME]);
}

#[tokio::test(start_paused = true)]
async fn a_slow_mesh_gets_copies_only_once_and_is_soon_forgotten() {
    let slow = Mesh::new(|_| Response::Receipt(ms(6_500)));
    for seed in 0..30 {
        let experience = newcomer(seed);
        let records = requests(&slow, &experience, 5).await;
        assert_eq!(counts(&records), [9, 1, 1, 1, 1]);
        assert_eq!(requests(&sound(), &experience, 5).await[1].asked, [HOME]);
        assert_eq!(experience.lock().hedge(committee()), PROMPT);
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_outage_gets_one_round_of_each_vote_and_leaves_no_retry_for_the_next_epoch() {
    let (outage, experience) = (Mesh::new(|_| Response::Refusal(ms(1_000))), newcomer(0));
    let asked = counts(&requests(&outage, &experience, 5).await);
    // The first vote cannot know that the outage will last, and has six rounds at most.
    let is_first = |asks| (10..=6 * 9).contains(&asks);
    assert!(is_first(asked[0]) && asked[1..] == [9; 4], "{asked:?}");
    let (outage, began_at) = (Mesh::new(|_| Response::Refusal(ms(1_000))), Instant::now());
    assert_eq!(outage.request(HOME, &experience).await.asked.len(), 9);
    assert!(began_at.elapsed() < EPOCH);

    requests(&sound(), &experience, 10).await;
    let asked = counts(&requests(&outage, &experience, 2).await);
    assert!(is_first(asked[0]) && asked[1] == 9, "{asked:?}");
}

/// As in an upgrade: 17 validators restart together, and 8 stay behind without a quorum.
#[tokio::test(start_paused = true)]
async fn after_a_brief_outage_eight_that_stay_away_cost_no_vote_its_epoch() {
    let mut lost = Vec::new();
    for back_ms in [2_000, 5_000, 9_000] {
        for away in [Response::Refusal(ms(1_500)), Response::Failure(ms(0))] {
            let (mut late, mut asked) = (0, 0);
            for seed in 0..200 {
                let mesh = Mesh::new(move |visit| match visit.validator.0 {
                    ..8 => away,
                    _ if visit.at < ms(back_ms) => Response::Refusal(ms(200)),
                    _ => visit.receipt(8, ms(0)),
                });
                let record = mesh.request(HOME, &newcomer(seed)).await;
                late += usize::from(record.wait.is_none_or(|it| it >= EPOCH));
                asked += record.asked.len();
            }
            println!(
                "back after {back_ms} ms: {late} late, {} asked",
                asked / 200
            );
            lost.push(late);
        }
    }
    assert_eq!(lost, [0; 6]);
}

#[tokio::test(start_paused = true)]
async fn a_key_that_is_over_its_quota_everywhere_does_not_make_its_client_wait_longer() {
    let experience = newcomer(0);
    requests(&Mesh::new(|_| Response::OverQuota), &experience, 1).await;
    assert_eq!(experience.lock().hedge(committee()), PROMPT);
}

#[tokio::test(start_paused = true)]
async fn three_rounds_reach_the_only_validator_that_takes_calls() {
    let last = ValidatorId(24);
    let mesh = Mesh::new(move |visit| match visit.validator == last {
        true => Response::Receipt(ms(300)),
        false => Response::Failure(ms(0)),
    });
    for seed in 0..200 {
        let record = mesh.request(HOME, &newcomer(seed)).await;
        assert!(record.served_by == Some(last) && record.asked.len() <= 3 * 9);
    }
}
