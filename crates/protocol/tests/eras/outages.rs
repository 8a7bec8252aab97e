//! Long outages that span a handover, after which the mesh needs every sound validator.

use tidemark_protocol::{Message, Phase};
use tidemark_types::Epoch;

use crate::world::{FOUNDERS, World};

const LIAR: usize = 3;
const SOUND: [usize; 3] = [0, 1, 2];

/// The liar helps machines 1 and 2 to leave machine 0 behind. It tells machine 0 that it has every
/// batch, and never gives it one.
fn lure_machine_0(from: usize, to: usize, message: &mut Message) -> bool {
    match message {
        _ if (from, to) != (LIAR, 0) => true,
        Message::Heartbeat(heartbeat) => {
            heartbeat.next_epoch = Epoch(u64::MAX);
            true
        }
        _ => false,
    }
}

/// Stops machine 0 once `first` batches are agreed, and the others once `rest` are. After the outage
/// the others start an epoch before it, and no server ever answers.
fn assert_votes_within_an_epoch(first: u64, rest: u64, outage: u64) {
    let mut world = World::new();
    world.run_until(|it| it.agreements(1) >= 1);
    world.amend(&FOUNDERS);
    world.run_until(|it| it.agreements(1) >= first);
    world.stop(&[0]);
    world.run_until(|it| it.agreements(1) >= rest);
    world.stop(&FOUNDERS);
    world.run_for(outage);

    (world.tamper, world.http) = (Box::new(lure_machine_0), false);
    world.start(&FOUNDERS[1..]);
    world.run_for(1);
    world.start(&[0]);
    world.run_for(1);
    let stops = (first, rest, outage);
    assert_eq!(world.phase(0), Some(Phase::Serving), "with {stops:?}");
    world.stop(&[LIAR]);
    world.assert_resumes(&SOUND);
}

#[test]
fn wherever_a_long_outage_cuts_a_handover_the_last_sound_validator_votes_within_an_epoch() {
    for rest in 2..=6 {
        for (first, outage) in [(1, 7), (1, 150), (rest - 1, 150), (rest, 7)] {
            assert_votes_within_an_epoch(first, rest, outage);
        }
    }
}
