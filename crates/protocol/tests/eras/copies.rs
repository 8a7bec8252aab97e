//! Validators whose stamps show that their key folders are copies: restored backups, or honest moves.

use tidemark_protocol::{Message, Phase};

use crate::backups::{assert_makes_no_batch, roll_back};
use crate::world::{FOUNDERS, World};

pub fn mark_as_copies(world: &mut World, hosts: &[usize]) {
    world.stop(hosts);
    (hosts.iter()).for_each(|it| world.hosts[*it].secrets.is_copy = true);
}

#[test]
fn restored_machines_make_no_rival_although_the_log_is_down() {
    let mut world = World::new();
    let next = roll_back(&mut world, 3, true);
    mark_as_copies(&mut world, &FOUNDERS);
    world.log_is_up = false;
    assert_makes_no_batch(&mut world, next);
    assert!(world.submit(0).is_err());
}

/// The others are block snapshots, which notice nothing. They might as well have slept, or lie.
#[test]
fn nor_do_they_if_only_f_plus_one_of_them_can_tell() {
    let mut world = World::new();
    let next = roll_back(&mut world, 3, true);
    mark_as_copies(&mut world, &[0, 1]);
    world.log_is_up = false;
    world.tamper = Box::new(|_, to, message| {
        if let Message::Recalled(answer) = message {
            answer.forgotten &= to < 2;
        }
        true
    });
    assert_makes_no_batch(&mut world, next);
    // So f + 1 peers that serve are not enough to reassure a copy.
    assert_eq!([2, 3].map(|it| world.phase(it)), [Some(Phase::Serving); 2]);
}

#[test]
fn nor_with_a_log_from_the_same_backup() {
    let mut world = World::new();
    let next = roll_back(&mut world, 3, true);
    mark_as_copies(&mut world, &FOUNDERS);
    world.log.archive.split_off(&next);
    world.log_is_copy = true;
    assert_makes_no_batch(&mut world, next);
}

#[test]
fn nor_after_a_restart_without_the_log_that_has_shown_them_to_be_old() {
    for agreements in [1, 3] {
        let mut world = World::new();
        let next = roll_back(&mut world, agreements, true);
        mark_as_copies(&mut world, &FOUNDERS);
        assert_makes_no_batch(&mut world, next);
        world.log_is_up = false;
        assert_makes_no_batch(&mut world, next);
    }
}

/// A limit of the fault model. They are level with the log, so this is what a move looks like.
#[test]
#[should_panic(expected = "it made a rival")]
fn nor_if_the_log_has_been_down_since_their_backups() {
    let mut world = World::new();
    world.log_is_up = false;
    let next = roll_back(&mut world, 3, true);
    mark_as_copies(&mut world, &FOUNDERS);
    world.log_is_up = true;
    assert_makes_no_batch(&mut world, next);
}

/// Moves these machines, and checks that they are afterwards as good as any in a power cut.
fn assert_moves(hosts: &[usize], running: &[usize], log_is_up: bool) {
    let mut world = World::new();
    world.run_for(3);
    world.stop(&FOUNDERS);
    mark_as_copies(&mut world, hosts);
    for log_is_up in [log_is_up, false] {
        world.log_is_up = log_is_up;
        world.start(running);
        let epoch = world.epoch();
        world.run_for(2);
        for host in running {
            assert!(world.hosts[*host].data.next() > epoch);
            assert!(!world.hosts[*host].secrets.is_copy);
        }
    }
}

#[test]
fn a_moved_validator_needs_no_log_if_a_quorum_of_others_is_there() {
    assert_moves(&[0], &FOUNDERS, false);
}

#[test]
fn a_moved_validator_completes_a_bare_quorum_if_it_hears_the_log() {
    assert_moves(&[0], &FOUNDERS[..3], true);
}

#[test]
fn every_validator_can_move_at_once_if_the_log_stays() {
    assert_moves(&FOUNDERS, &FOUNDERS, true);
}

#[test]
fn moved_validators_resume_within_two_epochs_of_the_logs_return() {
    let mut world = World::new();
    world.run_for(3);
    mark_as_copies(&mut world, &FOUNDERS);
    world.log_is_up = false;
    world.start(&FOUNDERS);
    world.run_for(4);
    assert_eq!(world.phase(0), Some(Phase::Starting));
    world.log_is_up = true;
    let epoch = world.epoch();
    world.run_for(2);
    assert!(world.hosts[0].data.next() > epoch);
}

/// Moves a machine while the mesh goes on, and brings it back once another has stopped.
fn assert_completes_a_bare_quorum_after_a_slow_move(log_is_up: bool) {
    let mut world = World::new();
    world.run_for(3);
    mark_as_copies(&mut world, &[0]);
    world.run_for(12);
    world.stop(&[3]);
    world.run_for(2);
    world.log_is_up = log_is_up;
    world.start(&[0]);
    let epoch = world.epoch();
    world.run_for(2);
    assert!(world.hosts[0].data.next() > epoch, "the mesh still waits");
}

#[test]
fn a_validator_that_fell_behind_while_it_was_moved_completes_a_bare_quorum() {
    assert_completes_a_bare_quorum_after_a_slow_move(true);
}

/// A limit of the fault model. It sees what the copies in `nor_do_they_if_only_f_plus_one_of_them_can_tell` do.
#[test]
#[should_panic(expected = "the mesh still waits")]
fn a_moved_validator_completes_a_bare_quorum_without_the_log() {
    assert_completes_a_bare_quorum_after_a_slow_move(false);
}
