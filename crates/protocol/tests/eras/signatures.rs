//! An emptied anchor log takes an amendment only with its signature, which the amendment's hash does
//! not cover. So nobody may keep an unsigned copy.

use std::sync::Arc;

use tidemark_protocol::{Message, Record};
use tidemark_types::SignedAmendment;

use crate::world::World;

const OBSERVER: usize = 4;

/// Whether the last copy of an amendment on a machine's disk is signed, if it has any.
fn is_signed(world: &World, host: usize, real: &SignedAmendment) -> Option<bool> {
    let records = world.hosts[host].data.wal.iter().rev();
    let mut kept = records.filter_map(Record::amendment);
    Some(*kept.find(|it| it.amendment == real.amendment)? == *real)
}

fn stripped(real: &Arc<SignedAmendment>) -> Arc<SignedAmendment> {
    let mut copy = real.clone();
    Arc::make_mut(&mut copy).signatures.clear();
    copy
}

/// Has servers give the observer this copy for up to so many ticks, until its disk has the same.
fn is_taken(world: &mut World, copy: &Arc<SignedAmendment>, ticks: u32) -> bool {
    (0..ticks).any(|_| {
        world.serve_amendment(OBSERVER, copy);
        world.tick();
        is_signed(world, OBSERVER, copy) == Some(true)
    })
}

#[test]
fn the_wait_for_one_amendment_does_not_count_as_a_search_for_the_next() {
    let mut world = World::with_registrar();
    world.run_for(2);
    let amendments = world.amend_the_registry(2);
    world.start(&[OBSERVER]);
    world.run_for(10);
    assert!(is_taken(&mut world, &amendments[1], 1));
    assert!(!is_taken(&mut world, &stripped(&amendments[0]), 1));
}

#[test]
fn an_observer_waits_for_a_signed_copy_and_keeps_to_it() {
    let mut world = World::with_registrar();
    world.run_for(2);
    let real = world.amend_the_registry(1).remove(0);
    world.start(&[OBSERVER]);
    world.run_for(10);
    assert!(!is_taken(&mut world, &stripped(&real), 1));
    let mut forged = real.clone();
    Arc::make_mut(&mut forged).signatures[0].signature.0[0] ^= 1;
    assert!(!is_taken(&mut world, &forged, 1));
    assert!(is_taken(&mut world, &real, 1));
    assert!(!is_taken(&mut world, &stripped(&real), 1));
}

/// No server gives amendments in this world, and at first only the liar's answers arrive.
#[test]
fn a_validator_that_is_given_an_unsigned_copy_goes_on_asking_its_peers() {
    for restarts in [false, true] {
        let (mut world, liar) = (World::with_registrar(), 1);
        world.run_for(2);
        let real = world.amend_the_registry(1).remove(0);
        world.wipe(&[0]);
        for others_answer in [false, true] {
            world.tamper = Box::new(move |from, _, message| match message {
                Message::Amendments(_, answer) if from == liar => {
                    answer[0] = stripped(&answer[0]);
                    true
                }
                Message::Amendments(..) => others_answer,
                _ => true,
            });
            if restarts || !others_answer {
                world.start(&[0]);
            }
            world.run_for(40);
            assert_eq!(is_signed(&world, 0, &real), others_answer.then_some(true));
        }
    }
}
