//! Lone clients in a mesh that is strained by a wave, while eight validators are down or silent.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::time::sleep;

use super::liars::{HOME, newcomer, requests};
use super::mesh::{EPOCH, Figures, Mesh, Response, committee, ms};
use crate::experience::Experience;
use crate::timers::PROMPT;

/// The validators from 8 on give slow receipts, and the others answer like this.
fn slow_beside(others: Response) -> Mesh {
    Mesh::new(move |visit| match visit.validator.0 {
        ..8 => others,
        _ => visit.receipt(8, ms(1_200)),
    })
}

/// A client that has learned from one wave that all validators are slow.
async fn strained(seed: u64, others: Response) -> Arc<Mutex<Experience>> {
    let experience = newcomer(seed);
    requests(&slow_beside(others), &experience, 1).await;
    experience
}

#[tokio::test(start_paused = true)]
async fn a_vote_is_counted_if_the_queues_clear_before_its_cutoff_although_eight_are_down() {
    for down in [Response::Failure(ms(0)), Response::Refusal(ms(500))] {
        let (mut lost, mut refused) = (0, 0);
        for seed in 0..500 {
            let experience = strained(seed, down).await;
            let mesh = Mesh::new(move |visit| match visit.validator.0 {
                ..8 => down,
                _ if visit.at < EPOCH - ms(2_000) => Response::Queue(EPOCH - visit.at),
                _ => visit.receipt(8, ms(0)),
            });
            sleep(EPOCH - ms(5_000)).await;
            let record = mesh.request(HOME, &experience).await;
            lost += usize::from(record.wait.is_none_or(|it| it >= ms(5_000)));
            refused += record.asked.iter().filter(|it| it.0 >= 8).count() - record.packed;
        }
        println!("{lost} lost, {refused} refusals");
        assert!(lost == 0 && refused < 500 * 6);
    }
}

#[tokio::test(start_paused = true)]
async fn clients_of_a_slow_mesh_seldom_stray_to_a_silent_validator_and_never_to_two_in_a_row() {
    let mut records = Vec::new();
    for seed in 0..500 {
        let experience = strained(seed, Response::Hang).await;
        records.extend(requests(&slow_beside(Response::Hang), &experience, 3).await);
    }
    let strays = records.iter().filter(|it| it.asked[0].0 < 8);
    let (once, twice) = (strays.clone(), strays.filter(|it| it.asked[1].0 < 8));
    let (once, twice) = (once.count(), twice.count());
    println!("{once} strayed, {twice} twice: {:?}", Figures::of(&records));
    assert!(once < records.len() / 10 && twice == 0);
}

#[tokio::test(start_paused = true)]
async fn liars_cannot_keep_such_clients_by_staying_as_slow_as_the_mesh_was() {
    let healed = Mesh::new(|visit| match visit.validator.0 {
        ..8 => Response::Receipt(ms(1_000)),
        _ => visit.receipt(8, ms(0)),
    });
    let mut records = Vec::new();
    for seed in 0..100 {
        let experience = strained(seed, Response::Receipt(ms(1_500))).await;
        records.extend(requests(&healed, &experience, 60).await.split_off(50));
    }
    let is_slow = |wait: Option<_>| wait.is_none_or(|it| it >= PROMPT);
    let slow = records.iter().filter(|it| is_slow(it.wait)).count();
    println!("{slow} of {} were slow", records.len());
    // Its home is a liar, which it tries again after each rest.
    assert!(slow < records.len() / 5);
}

#[tokio::test(start_paused = true)]
async fn those_that_are_down_are_not_asked_without_pause_once_everyone_has_been_asked() {
    let mesh = Mesh::new(|visit| match visit.validator.0 {
        ..8 => Response::Failure(ms(1)),
        _ => Response::Queue(EPOCH),
    });
    let everyone = committee().everyone();
    for seed in 0..20 {
        let record = mesh.request_to(everyone, HOME, &newcomer(seed)).await;
        // It has credit for five retries, and time to come back ten times.
        let again = record.asked.len() - everyone.len();
        assert!(again <= 5 + 10, "it asked again {again} times");
    }
}
