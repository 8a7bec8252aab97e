//! What one validator of 25 sends to its peers in a crowd's wave, beside what its uplink carries.

use tidemark_types::{Claim, ProjectId};

use super::*;
use crate::fixtures::submitter_key;

const BEAT_MS: u64 = 40;
/// An uplink of 200 Mbit/s, with a queue of 100 ms in front of it.
const BYTES_A_MS: u64 = 25_000;
const QUEUE_BYTES: u64 = 100 * BYTES_A_MS;
/// So many clients in each beat, with three votes each, take about two thirds of it.
const CLIENTS_A_BEAT: u32 = 150;
const BEATS: u32 = 60;

/// Plays an even wave early in an epoch. Acks take 200 ms, but none comes before `acks_from_ms`.
/// Returns how many bytes find the uplink's queue full.
fn bytes_dropped(acks_from_ms: u64) -> u64 {
    let mut network = Network::of(25);
    let keys = (0..CLIENTS_A_BEAT * BEATS).map(|it| submitter_key(it).public());
    let charter = Charter {
        limits: Limits::for_submitters(300_000),
        epoch_ms: 12_000,
        projects: 3,
        submitters: keys.collect(),
        ..network.genesis.charter().clone()
    };
    network.genesis = Genesis::trusted(charter).unwrap();
    let mut scene = Scene::of(network);
    scene.cx.unix_ms = 0;
    scene.cx.tuning.heartbeat_ms = scene.cx.tuning.silence_ms;

    let (mut packed_at, mut acked) = (Vec::new(), 0);
    let (mut sent, mut queued, mut dropped) = (0, 0, 0);
    for beat in 0..2 * BEATS {
        let clients = beat * CLIENTS_A_BEAT..(beat + 1) * CLIENTS_A_BEAT;
        for submitter in clients.filter(|_| beat < BEATS) {
            let claims = [0, 1, 2].map(|project| Claim {
                project: ProjectId(project),
                ..claim(submitter, 0, 0)
            });
            let request = Request {
                submissions: scene.network.bundle(&claims),
                ..scene.votes(submitter, 0, room::PATIENT)
            };
            assert_eq!(scene.offer_request(request), None);
        }
        let now = scene.cx.unix_ms;
        let is_held = |height| height > 0 && now < acks_from_ms;
        while !is_held(acked) && packed_at.get(acked).is_some_and(|at| at + 200 <= now) {
            (0..24).for_each(|peer| scene.ack(ValidatorId(peer), acked as u32, true));
            acked += 1;
        }
        scene.pass(BEAT_MS);
        let me = scene.cx.me;
        packed_at.resize(scene.open().lanes[me].next_height().0 as usize, now);

        let pushed = scene.sent(|it| Some(it.parcels().first()?.submissions.len() as u64));
        let bundles = pushed.iter().map(|it| it.1 / 3).sum::<u64>();
        sent += bundles;
        queued += bundles * crate::lane::bundle_bytes(3);
        dropped += queued.saturating_sub(QUEUE_BYTES);
        queued = queued.min(QUEUE_BYTES).saturating_sub(BEAT_MS * BYTES_A_MS);
    }
    assert_eq!(sent, u64::from(24 * CLIENTS_A_BEAT * BEATS));
    dropped
}

#[test]
fn an_even_wave_fits_the_uplink() {
    assert_eq!(bytes_dropped(0), 0);
}

/// All that has waited for those acks is then sent with no regard to the link.
// Open bug: journal/uplink.md#what-it-does-not-do
#[test]
#[should_panic(expected = "a burst overflowed the uplink")]
fn so_it_does_after_acks_have_been_slow_for_a_moment() {
    let dropped = bytes_dropped(1_200);
    assert!(dropped == 0, "a burst overflowed the uplink: {dropped}");
}
