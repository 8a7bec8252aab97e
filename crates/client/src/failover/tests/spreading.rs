//! Clients that know their distances, and leave the first validator to the library.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures_util::future::join_all;
use parking_lot::Mutex;
use tidemark_types::{ValidatorId, ValidatorSet};
use tokio::time::sleep;

use super::liars::{HOME, newcomer};
use super::mesh::{EPOCH, Figures, Mesh, Record, Response, committee, ms, round_trip};
use crate::experience::Experience;
use crate::failover::timers::REST;

/// The f + 1 validators that are nearest to [`HOME`].
const NEAR: [u8; 9] = [0, 1, 3, 8, 9, 11, 16, 17, 24];

fn located(seed: u64) -> Arc<Mutex<Experience>> {
    let mut nearest = Vec::from_iter(committee().members());
    nearest.sort_by_key(|&it| round_trip(HOME, it));
    let experience = newcomer(seed);
    experience.lock().locate(0, nearest.into());
    experience
}

/// One client's thousand requests within a second.
async fn wave(mesh: &Mesh, fleet: &Arc<Mutex<Experience>>) -> Vec<Record> {
    let request = |at_ms| async move {
        sleep(ms(at_ms)).await;
        mesh.request_at(HOME, ValidatorSet::EMPTY, fleet).await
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
        counts.values().all(|&it| it < records.len() / 7),
        "{counts:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn lone_clients_spread_over_their_nearest_validators_and_each_keeps_to_one() {
    let (mesh, mut records) = (Mesh::new(|visit| visit.receipt(0, ms(0))), Vec::new());
    for experience in (0..1_000).map(located) {
        let first = mesh
            .request_at(HOME, ValidatorSet::EMPTY, &experience)
            .await;
        let second = mesh
            .request_at(HOME, ValidatorSet::EMPTY, &experience)
            .await;
        assert_eq!(first.asked, second.asked);
        records.push(first);
    }
    assert_even_over_the_nearest(&records);
}

#[tokio::test(start_paused = true)]
async fn a_fleet_spreads_its_wave_over_its_nearest_validators() {
    let mesh = Mesh::new(|visit| visit.receipt(0, ms(0)));
    assert_even_over_the_nearest(&wave(&mesh, &located(0)).await);
}

#[tokio::test(start_paused = true)]
async fn a_fleet_loses_time_to_a_frozen_validator_in_one_wave_only_and_returns_when_it_wakes() {
    let frozen = Mesh::new(|visit| match visit.validator {
        HOME => Response::Hang,
        _ => visit.receipt(1, ms(0)),
    });
    let (frozen, fleet) = (frozen.mute(|it, _| it == HOME), located(0));
    let first = Figures::of(&wave(&frozen, &fleet).await);
    assert!(first.asked < 1.06, "its share is a ninth: {first:?}");
    for _ in 0..10 {
        sleep(EPOCH).await;
        assert_eq!(Figures::of(&wave(&frozen, &fleet).await).asked, 1.0);
    }
    sleep(REST).await;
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
            .request_at(HOME, ValidatorSet::of(FAR), &experience)
            .await;
        assert!(matches!(record.asked[..], [FAR, other] if NEAR.contains(&other.0)));
    }
}

#[tokio::test(start_paused = true)]
async fn clients_that_met_a_slow_validator_nearby_spread_over_all() {
    let mesh = Mesh::new(|_| Response::Receipt(ms(1_000)));
    let mut asked = ValidatorSet::EMPTY;
    for experience in (0..500).map(located) {
        for _ in 0..2 {
            asked.insert(
                mesh.request_at(HOME, ValidatorSet::EMPTY, &experience)
                    .await
                    .asked[0],
            );
        }
    }
    assert_eq!(asked, committee().everyone());
}
