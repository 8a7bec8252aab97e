//! Open bugs, in which nothing in reach shows what has happened. See `journal/what-cannot-be-known.md`.

use crate::backups::{assert_makes_no_batch, roll_back};
use crate::world::{FOUNDERS, World};

fn rescue_and_resume(world: &mut World, signers: &[usize]) {
    world.log_is_up = true;
    world.rescue(signers);
    world.start(signers);
    world.assert_resumes(signers);
}

/// A limit of the fault model. A block snapshot keeps its stamp, so this is what a power cut looks like.
#[test]
#[should_panic(expected = "it made a rival")]
fn block_snapshots_make_no_rival_although_the_log_is_down() {
    let mut world = World::new();
    let next = roll_back(&mut world, 3, true);
    world.log_is_up = false;
    assert_makes_no_batch(&mut world, next);
}

#[test]
#[should_panic(expected = "one rescue gave an epoch two batches")]
fn a_rescue_happens_once_although_the_log_and_every_machine_go_back_to_before_it() {
    let mut world = World::new();
    world.run_for(3);
    let machines = FOUNDERS.map(|it| {
        (
            world.hosts[it].data.clone(),
            world.hosts[it].secrets.clone(),
        )
    });
    let log = world.log.clone();
    rescue_and_resume(&mut world, &FOUNDERS);
    let epoch = world.submit(0).unwrap().claim().epoch;
    world.run_for(3);
    let first = world.log.archive[&epoch].signed.clone();

    world.stop(&FOUNDERS);
    for (host, backup) in world.hosts.iter_mut().zip(machines) {
        (host.data, host.secrets) = backup;
    }
    world.log = log;
    rescue_and_resume(&mut world, &FOUNDERS);
    let is_same = first.header == *world.log.archive[&epoch].header();
    let is_void = first.verify(&world.log.genesis).is_err();
    assert!(is_same || is_void, "one rescue gave an epoch two batches");
}

#[test]
#[should_panic(expected = "a forged batch verifies")]
fn retired_keys_cannot_forge_a_batch_of_their_own_era() {
    let mut world = World::new();
    world.run_for(1);
    let epoch = world.submit(0).unwrap().claim().epoch;
    world.run_for(2);
    world.start(&[4, 5, 6, 7]);
    world.amend(&[4, 5, 6, 7]);
    world.run_until(|it| it.agreements(4) == 20);
    let forged = &world.forged_from(epoch)[&epoch];
    assert_ne!(forged.header(), world.log.archive[&epoch].header());
    (forged.signed.verify(&world.log.genesis)).expect_err("a forged batch verifies");
}
