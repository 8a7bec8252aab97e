//! The whole committee goes back to backups of one moment, so no peer can tell that a disk is old.

use tidemark_protocol::Phase;
use tidemark_types::{Epoch, Hash};

use crate::world::{FOUNDERS, World};

/// Runs on for some agreements after the backups, and then puts them back, with the key folders or
/// without. Returns the first epoch that the backups lack.
fn roll_back(world: &mut World, agreements: u64, with_keys: bool) -> Epoch {
    world.run_for(3);
    let until = world.agreements(0) + 1;
    world.run_until(|it| FOUNDERS.iter().all(|host| it.agreements(*host) == until));
    let back_up = |it: usize| {
        (
            world.hosts[it].data.clone(),
            world.hosts[it].secrets.clone(),
        )
    };
    let backups = FOUNDERS.map(back_up);
    world.submit(0).unwrap();
    let until = until + agreements;
    world.run_until(|it| FOUNDERS.iter().all(|host| it.agreements(*host) == until));
    world.stop(&FOUNDERS);
    for (host, (data, secrets)) in world.hosts.iter_mut().zip(backups) {
        host.data = data;
        if with_keys {
            host.secrets = secrets;
        }
    }
    world.hosts[0].data.next()
}

#[track_caller]
fn assert_makes_no_batch(world: &mut World, next: Epoch) {
    world.start(&FOUNDERS);
    world.run_for(6);
    for host in FOUNDERS {
        assert_eq!(world.hosts[host].data.next(), next, "it made a rival");
    }
}

#[test]
fn they_make_no_rival_of_an_anchored_batch_although_their_key_folders_are_old_too() {
    for agreements in [1, 2, 5] {
        let mut world = World::new();
        let next = roll_back(&mut world, agreements, true);
        assert_makes_no_batch(&mut world, next);
    }
}

#[test]
fn they_wait_for_a_log_that_starts_a_moment_after_them() {
    let mut world = World::new();
    let next = roll_back(&mut world, 3, true);
    world.log_is_up = false;
    world.start(&FOUNDERS);
    world.run_for_ms(600);
    world.log_is_up = true;
    world.run_for(6);
    assert_eq!(world.hosts[0].data.next(), next, "it made a rival");
}

#[test]
fn their_key_folders_stop_them_while_the_log_is_down_and_a_rescue_then_works() {
    let mut world = World::new();
    let next = roll_back(&mut world, 1, false);
    world.log_is_up = false;
    assert_makes_no_batch(&mut world, next);
    assert_eq!(world.phase(0), Some(Phase::CatchingUp));
    assert!(world.submit(0).is_err());

    world.log_is_up = true;
    world.rescue(&FOUNDERS);
    world.start(&FOUNDERS);
    world.assert_resumes(&FOUNDERS);
}

#[test]
fn the_signers_of_a_rescue_do_not_begin_its_era_a_second_time() {
    let mut world = World::new();
    world.run_for(3);
    world.wipe(&FOUNDERS[..2]);
    world.rescue(&FOUNDERS);
    let backups = FOUNDERS.map(|it| world.hosts[it].data.clone());
    world.hosts.iter_mut().for_each(|it| it.anchors = false);
    world.start(&FOUNDERS);
    world.assert_resumes(&FOUNDERS);

    world.stop(&FOUNDERS);
    for (host, data) in world.hosts.iter_mut().zip(backups) {
        host.data = data;
    }
    world.start(&FOUNDERS);
    world.run_for(8);
    let next = world.hosts[3].data.next();
    assert!(next <= world.log.next(), "it made a rival");
}

#[test]
fn a_log_that_is_down_does_not_keep_a_restarted_mesh_waiting() {
    let mut world = World::new();
    world.run_for(3);
    world.log_is_up = false;
    world.start(&FOUNDERS);
    let epoch = world.epoch();
    world.run_for(2);
    assert!(world.hosts[0].data.next() > epoch);
}

#[test]
fn nothing_is_deleted_for_a_header_of_the_log_that_does_not_verify() {
    let mut world = World::new();
    world.run_for(30);
    let (epoch, last) = world.log.archive.pop_last().unwrap();
    let mut forged = tidemark_types::FinalBatch::clone(&last);
    std::sync::Arc::make_mut(&mut forged.signed).header.previous = Hash([7; 32]);
    world.log.archive.insert(epoch, forged.into());
    world.hosts.iter_mut().for_each(|it| it.anchors = false);
    world.hosts[0].keep_epochs = Some(20);
    world.start(&[0]);
    world.run_for(3);
    assert!(world.hosts[0].data.archive.contains_key(&Epoch(0)));
}
