//! Lone clients in a large crowd, which vote in waves and pay a handshake for each validator that they
//! ask. A few thousand stand for the whole crowd. Add `--nocapture` to see each epoch's figures.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tidemark_types::{ValidatorId, ValidatorSet};
use tokio::time::{Instant, sleep, sleep_until};

use super::liars::{HOME, newcomer};
use super::mesh::{EPOCH, Figures, Mesh, Record, Response, VALIDATORS, Visit, ms, round_trip};

const CLIENTS: u64 = 5_000;
const LARGE: u32 = 400_000;
const SMALL: u32 = 40_000;
/// The latest of the benchmark's waves, in milliseconds from its epoch's start.
const LATE_WAVE: Range<u64> = 5_000..6_500;
const EARLY_WAVE: Range<u64> = 500..2_000;

/// What one epoch's clients got, and what they cost.
#[derive(Debug)]
struct Wave {
    figures: Figures,
    /// The share that had a receipt by the cutoff.
    counted: f64,
    /// For each client.
    handshakes: f64,
    /// How many clients each validator served.
    served: [u64; VALIDATORS as usize],
    /// The mean round trip from a client to the validator that served it.
    distance: Duration,
}

/// Each client votes once in each epoch. It keeps only the connection that last served it.
async fn waves(mesh: Mesh, voters: u32, wave: Range<u64>, epochs: u32) -> Vec<Wave> {
    waves_of(CLIENTS, mesh, voters, wave, epochs).await
}

async fn waves_of(
    clients: u64,
    mesh: Mesh,
    voters: u32,
    wave: Range<u64>,
    epochs: u32,
) -> Vec<Wave> {
    let began_at = Instant::now();
    let client = |seed: u64| {
        let (mesh, wave, experience) = (mesh.clone(), wave.clone(), newcomer(seed));
        let (mesh, mut rng) = (mesh.with_handshakes(), SmallRng::seed_from_u64(!seed));
        let beside = ValidatorId((seed % 8) as u8);
        experience.lock().enter(0, voters);
        let vote = move |epoch: u32| {
            let (mesh, experience) = (mesh.clone(), Arc::clone(&experience));
            let into_epoch = ms(rng.random_range(wave.clone()));
            tokio::spawn(async move {
                sleep_until(began_at + epoch * EPOCH + into_epoch).await;
                let record = mesh.request_to(ValidatorSet::EMPTY, beside, &experience);
                (record.await, EPOCH - into_epoch)
            })
        };
        join_all((0..epochs).map(vote))
    };
    let by_client = join_all((0..clients).map(client)).await;
    let summary = |epoch: usize| {
        let votes = Vec::from_iter(by_client.iter().map(|it| it[epoch].as_ref().unwrap()));
        let mean = |of: &dyn Fn(&(Record, Duration)) -> f64| {
            votes.iter().map(|it| of(it)).sum::<f64>() / clients as f64
        };
        let distance = |it: &Record| Some(round_trip(it.home, it.served_by?).as_secs_f64());
        let count = |id| votes.iter().filter(|it| it.0.served_by == Some(id)).count() as u64;
        let wave = Wave {
            figures: Figures::of(votes.iter().map(|it| &it.0)),
            counted: mean(&|(it, left)| it.wait.is_some_and(|wait| wait < *left).into()),
            handshakes: mean(&|(it, _)| it.handshakes as f64),
            served: std::array::from_fn(|index| count(ValidatorId(index as u8))),
            distance: Duration::from_secs_f64(mean(&|(it, _)| distance(it).unwrap_or(0.0))),
        };
        let (counted, handshakes, Figures { asked, p99, .. }) =
            (wave.counted, wave.handshakes, &wave.figures);
        let (p99, distance) = (p99.min(&EPOCH), wave.distance);
        println!(
            "{epoch:2} counted {counted:.4}, {asked:.2} asks, {handshakes:.2} handshakes, \
             p99 {p99:.2?}, {distance:.0?} away"
        );
        wave
    };
    (0..epochs as usize).map(summary).collect()
}

/// An honest answer at a crest, when each request finds a queue of up to a second.
fn at_a_crest(visit: &mut Visit, down: u8) -> Response {
    match ms(visit.rng.random_range(0..1_000)) {
        queue if queue > visit.wait => Response::Queue(queue),
        queue => visit.receipt(down, queue),
    }
}

/// Checks that the validators from `first` on each served within a fifth of an equal share.
fn assert_even(wave: &Wave, first: usize) {
    let (served, share) = (&wave.served[first..], CLIENTS / (25 - first as u64));
    let is_even = served.iter().all(|it| it.abs_diff(share) <= share / 5);
    assert!(is_even, "{served:?}");
}

#[tokio::test(start_paused = true)]
async fn a_large_crowd_spreads_over_all_validators_and_each_client_stays_with_one() {
    let waves = waves(Mesh::new(|it| at_a_crest(it, 0)), LARGE, LATE_WAVE, 12).await;
    assert!(waves[0].handshakes < 1.1, "{:?}", waves[0]);
    assert!(waves[1..].iter().all(|it| it.handshakes < 0.01));
    for wave in &waves {
        assert!(wave.counted == 1.0 && wave.figures.asked < 1.1, "{wave:?}");
        assert_even(wave, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn when_eight_fail_the_rest_share_their_clients_evenly_and_give_them_back_afterwards() {
    const FAILED: Range<usize> = 1..4;
    let failures = [
        Response::Hang,
        Response::Failure(ms(0)),
        Response::Refusal(ms(500)),
    ];
    for (failure, wave) in failures
        .into_iter()
        .flat_map(|it| [(it, EARLY_WAVE), (it, LATE_WAVE)])
    {
        let mesh = Mesh::new(
            move |it| match (FAILED.contains(&it.epoch()), it.validator.0) {
                (true, ..8) => failure,
                (true, _) => at_a_crest(it, 8),
                (false, _) => at_a_crest(it, 0),
            },
        );
        let waves = waves(mesh, LARGE, wave, 12).await;
        for wave in &waves[FAILED] {
            assert!(wave.counted >= 0.998 && wave.handshakes < 0.8, "{wave:?}");
            assert_even(wave, 8);
        }
        assert!(waves[FAILED.start].figures.p99 < ms(6_000));
        assert!(waves[FAILED.start + 1].figures.p99 < ms(2_000));
        assert_even(&waves[11], 0);
    }
}

/// The first eight that it asks all lie, which is the worst that can befall a client.
#[tokio::test(start_paused = true)]
async fn whatever_eight_liars_do_a_client_in_a_crowd_asks_a_ninth_a_second_before_the_cutoff() {
    let lies = [
        Response::Hang,
        Response::Receipt(100 * EPOCH),
        Response::Queue(EPOCH),
        Response::Queue(ms(0)),
        Response::Refusal(EPOCH),
        Response::Failure(ms(1_900)),
    ];
    for (lie, left, is_direct) in lies
        .into_iter()
        .flat_map(|it| [2_400, 5_000, 11_900].map(|ms| (it, ms)))
        .flat_map(|(lie, left)| [false, true].map(|it| (lie, left, it)))
    {
        let mut liars = ValidatorSet::EMPTY;
        let mesh = Mesh::new(move |visit| {
            if liars.len() < 8 {
                liars.insert(visit.validator);
            }
            match liars.contains(visit.validator) {
                true => lie,
                false => Response::Receipt(ms(0)),
            }
        });
        let mesh = if is_direct { mesh.direct() } else { mesh };
        let experience = newcomer(left);
        experience.lock().enter(0, LARGE);
        sleep(EPOCH - ms(left)).await;
        let record = mesh
            .request_to(ValidatorSet::EMPTY, HOME, &experience)
            .await;
        let limit = ms(6_000.min(left - 1_000) + 230);
        assert!(record.wait.is_some_and(|it| it <= limit), "{record:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_brief_loss_of_quorum_costs_a_crowd_two_handshakes_each_and_no_vote() {
    let stall = EPOCH + ms(LATE_WAVE.start)..EPOCH + ms(LATE_WAVE.start + 2_500);
    let mesh = Mesh::new(move |it| match (stall.contains(&it.at), it.validator.0) {
        (true, ..9) => Response::Receipt(stall.end - it.at + ms(300)),
        (true, _) => Response::Refusal(ms(500)),
        (false, _) => at_a_crest(it, 0),
    });
    let waves = waves(mesh, LARGE, LATE_WAVE, 4).await;
    assert!(waves.iter().all(|it| it.counted == 1.0));
    assert!(waves[1..].iter().map(|it| it.handshakes).sum::<f64>() < 2.0);
}

/// While there is no quorum, eight are dead, frozen or refuse, and the rest refuse or are dead too.
#[tokio::test(start_paused = true)]
async fn votes_count_if_a_quorum_returns_in_their_epoch_however_long_the_outage_was() {
    let (dead, refusal) = (Response::Failure(ms(0)), Response::Refusal(ms(1_000)));
    let outages = [
        (dead, dead),
        (dead, refusal),
        (Response::Hang, refusal),
        (refusal, refusal),
    ];
    for (voters, epochs) in [(SMALL, 1), (SMALL, 5), (LARGE, 1), (LARGE, 5)] {
        for ((eight, rest), (away, left)) in outages
            .into_iter()
            .flat_map(|it| [(it, (8, 9_000)), (it, (0, 6_000))])
        {
            let back_at = (epochs + 1) * EPOCH - ms(left);
            let mesh =
                Mesh::new(
                    move |it| match (it.epoch() > 0 && it.at < back_at, it.validator.0) {
                        (true, ..8) => eight,
                        (true, _) => rest,
                        (false, index) if index < away && it.epoch() > 0 => eight,
                        (false, _) => at_a_crest(it, away),
                    },
                );
            let waves = waves_of(500, mesh, voters, EARLY_WAVE, epochs + 2).await;
            for wave in &waves[epochs as usize..] {
                assert!(wave.counted >= 0.99, "{voters} {epochs} {left}: {wave:?}");
            }
        }
    }
}

/// Validators take 400 votes a second between them, and refuse what they cannot take by the cutoff.
#[tokio::test(start_paused = true)]
async fn an_overload_ends_when_it_ends_and_does_not_come_back() {
    for (voters, times) in [(SMALL, 3), (SMALL, 10), (LARGE, 3), (LARGE, 10)] {
        let mut free_at = [Duration::ZERO; VALIDATORS as usize];
        let mesh = Mesh::new(move |it| {
            let (free_at, cutoff) = (
                &mut free_at[it.validator.index()],
                EPOCH * (it.epoch() as u32 + 1),
            );
            let queue = free_at.saturating_sub(it.at);
            if queue > it.wait || it.at + queue + ms(1_000) > cutoff {
                return Response::Queue(queue);
            }
            // All 200 clients of a validator can be served in 10 s at 50 ms each.
            let cost = if (1..4).contains(&it.epoch()) {
                50 * times
            } else {
                10
            };
            *free_at = it.at + queue + ms(cost);
            it.receipt(0, queue)
        });
        let waves = waves(mesh, voters, EARLY_WAVE, 20).await;
        assert!(
            waves[1..4]
                .iter()
                .all(|it| it.counted * times as f64 >= 0.85)
        );
        assert!(waves[5..].iter().all(|it| it.counted >= 0.99));
    }
}

#[tokio::test(start_paused = true)]
async fn a_small_crowd_comes_to_be_near_its_validators_without_waiting_for_far_ones() {
    let waves = waves_of(
        1_000,
        Mesh::new(|it| it.receipt(0, ms(0))),
        SMALL,
        LATE_WAVE,
        80,
    )
    .await;
    let (first, last) = (&waves[0], &waves[79]);
    assert!(last.distance < first.distance / 2, "{first:?} {last:?}");
    assert!(last.figures.asked < 1.01 && last.handshakes < 0.01);
    assert!(waves[1..].iter().all(|it| it.figures.p99 < ms(700)));
}

#[tokio::test(start_paused = true)]
async fn after_a_handover_a_client_in_a_crowd_asks_one_validator() {
    let mesh = Mesh::new(|it| it.receipt(0, ms(0)));
    for experience in (0..20).map(newcomer) {
        for era in 0..3 {
            experience.lock().enter(era, LARGE);
            let record = mesh.request_to(ValidatorSet::EMPTY, HOME, &experience);
            assert_eq!(record.await.asked.len(), 1);
            sleep(100 * EPOCH).await;
        }
    }
}

/// Each try waits for a handshake, of which a validator finishes 40 a second, for 200 clients. One that
/// would wait 8 s times out, but has taken its turn all the same.
#[tokio::test(start_paused = true)]
async fn a_storm_of_handshakes_ends_by_itself() {
    let mut free_at = [Duration::ZERO; VALIDATORS as usize];
    let mesh = Mesh::new(move |it| {
        let free_at = &mut free_at[it.validator.index()];
        let queue = free_at.saturating_sub(it.at).min(ms(8_000)) * it.is_cold.into();
        if it.is_cold {
            *free_at = it.at + queue + ms(if it.epoch() == 0 { 100 } else { 25 });
        }
        it.before_handshake = queue;
        match queue < ms(8_000) {
            true => it.receipt(0, queue),
            false => Response::Failure(queue),
        }
    });
    let waves = waves(mesh, LARGE, EARLY_WAVE, 10).await;
    assert!(waves[0].counted < 0.6, "there was no storm");
    assert!(
        waves[6..]
            .iter()
            .all(|it| it.counted >= 0.99 && it.handshakes < 0.5)
    );
}

#[tokio::test(start_paused = true)]
async fn slow_links_get_no_early_copies_although_validators_were_busy_when_they_began() {
    let experience = newcomer(0);
    let slow = |is_busy: bool| {
        Mesh::new(move |it| match is_busy && it.wait < EPOCH {
            true => Response::Queue(ms(6_000)),
            false => it.receipt(0, ms(6_000)),
        })
    };
    slow(true).request(HOME, &experience).await;
    for left in [11_000, 8_000, 4_000, 2_000] {
        let mesh = slow(false);
        sleep(EPOCH - ms(left)).await;
        assert_eq!(mesh.request(HOME, &experience).await.asked.len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn once_f_plus_one_have_been_silent_a_client_in_a_crowd_asks_only_two() {
    for experience in (0..20).map(newcomer) {
        experience.lock().enter(0, LARGE);
        for asked in [9, 2, 2] {
            let mesh = Mesh::new(|_| Response::Hang);
            let record = mesh.request_to(ValidatorSet::EMPTY, HOME, &experience);
            assert_eq!(record.await.asked.len(), asked);
        }
    }
}
