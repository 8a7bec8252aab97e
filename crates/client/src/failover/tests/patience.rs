//! Validators that are slow but give signs of life, honestly or not.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::RngExt;
use tokio::time::sleep;

use super::liars::{HOME, newcomer, requests};
use super::mesh::{EPOCH, Figures, Mesh, Response, ms};
use crate::failover::timers::{GRACE, PROMPT};

#[tokio::test(start_paused = true)]
async fn a_slow_validator_is_asked_for_one_sign_of_life_and_a_quick_one_for_none() {
    for (work, probes) in [(ms(300), 0), (ms(1_900), 1)] {
        let mesh = Mesh::new(move |_| Response::Receipt(work));
        let record = mesh.request(HOME, &newcomer(0)).await;
        assert_eq!((record.asked, record.probes), (vec![HOME], probes));
    }
}

#[tokio::test(start_paused = true)]
async fn signs_of_life_space_the_hedges_and_put_off_the_last_call_only_while_there_is_time() {
    for (sent_ms, expected) in [
        (5_000, [5_000, 7_000, 9_000, 10_000]),
        (8_000, [8_000, 9_400, 10_000, 10_000]),
        (10_000, [10_000, 10_700, 11_300, 11_300]),
    ] {
        let times = Arc::new(Mutex::new(Vec::new()));
        let noted = times.clone();
        let mesh = Mesh::new(move |visit| {
            noted.lock().push(visit.at.as_millis() / 10 * 10);
            Response::Hang
        });
        sleep(ms(sent_ms)).await;
        mesh.request(HOME, &newcomer(0)).await;
        assert_eq!(*times.lock(), [&expected[..], &[expected[3]; 5]].concat());
    }
}

/// The liars are whichever eight are asked first. They sit on the vote, or refuse it after a while.
#[tokio::test(start_paused = true)]
async fn eight_liars_that_give_signs_of_life_cannot_keep_a_vote_from_its_cutoff() {
    for seed in 0..1_000 {
        let (sent, mut asked) = (ms(seed * 10), 0);
        let mesh = Mesh::new(move |visit| {
            asked += 1;
            match visit.rng.random_range(0..=seed % 4) {
                _ if asked > 8 => visit.receipt(8, ms(0)),
                0 => Response::Hang,
                _ => Response::Failure(ms(visit.rng.random_range(0..2_500))),
            }
        });
        sleep(sent).await;
        let record = mesh.request(HOME, &newcomer(seed)).await;
        let is_in_time = record.wait.is_some_and(|wait| sent + wait <= EPOCH);
        assert!(is_in_time, "sent at {sent:?}: {record:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_liar_that_sits_on_votes_or_dribbles_receipts_is_seldom_asked_even_if_it_is_named() {
    for lie in [Response::Hang, Response::Receipt(GRACE - ms(10))] {
        let mesh = Mesh::new(move |visit| match visit.validator {
            HOME => lie,
            _ => visit.receipt(1, ms(0)),
        });
        let records = requests(&mesh, &newcomer(0), 100).await;
        let waits = records.iter().map(|it| it.wait.unwrap_or(Duration::MAX));
        assert!(waits.filter(|&wait| wait > PROMPT).count() <= 12);
        assert!(Figures::of(&records).worst <= GRACE + PROMPT);
    }
}
