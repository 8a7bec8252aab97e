//! The whole committee goes back to backups of one moment, so no peer can tell that a disk is old.

use tidemark_protocol::Phase;
use tidemark_types::{Epoch, Hash};

use crate::world::{FOUNDERS, World};

/// Runs on for some agreements after the backups, and then puts them back, with the key folders or
/// without. Returns the first epoch that the backups lack.
pub fn roll_back(world: &mut World, agreements: u64, with_keys: bool) -> Epoch {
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
pub fn assert_makes_no_batch(world: &mut World, next: Epoch) {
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
    assert_eq!(world.phase(0), Some(Phase::Recovering));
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

/// Validator 2 was down when the backups of 0 and 1 were made, so it knows no later position of theirs.
/// It has since caught up from 3, which has the parcel and is now down.
#[test]
fn two_that_go_back_to_backups_do_not_vote_again_although_they_can_fetch_the_batches_they_lack() {
    let (mut world, restored) = (World::new(), [0, 1]);
    world.run_for(3);
    world.stop(&[2]);
    world.run_for(1);
    let backups = restored.map(|it| world.hosts[it].data.clone());
    let until = world.agreements(0) + 4;
    world.run_until(|it| it.agreements(0) == until);
    let receipt = world.submit(0).unwrap();
    world.stop(&restored);
    world.start(&[2]);
    world.run_until(|it| it.agreements(2) == until);
    world.stop(&[3]);
    for (host, data) in restored.into_iter().zip(backups) {
        world.hosts[host].data = data;
    }
    // The second start finds the batches on their disks.
    for _ in 0..2 {
        world.start(&restored);
        world.run_for(4);
        assert_eq!(world.agreements(0), until, "it voted again");
    }

    world.rescue(&FOUNDERS);
    world.start(&FOUNDERS);
    world.assert_resumes(&FOUNDERS);
    assert!(world.log.archive[&receipt.deadline()].lists(receipt.claim()));
}

/// Validator 2 missed some batches, and fetches them while it runs without its volume.
#[test]
fn batches_that_were_fetched_without_the_real_disk_do_not_make_that_seem_old() {
    let (mut world, absent) = (World::new(), [2, 3]);
    world.run_for(3);
    world.stop(&[2]);
    world.run_for(3);
    let disks = absent.map(|it| world.hosts[it].data.clone());
    world.wipe(&absent);
    for _ in 0..2 {
        world.start(&absent);
        world.run_for(3);
    }
    assert!(world.hosts[2].data.next() > disks[0].next());
    for (host, disk) in absent.into_iter().zip(disks) {
        world.hosts[host].data = disk;
    }
    world.stop(&[0]);
    world.start(&absent);
    world.assert_resumes(&[1, 2, 3]);
}

#[test]
fn a_retired_validator_that_goes_back_to_a_backup_observes_as_before() {
    let (mut world, next) = (World::new(), [1, 2, 3, 4]);
    world.start(&[4]);
    world.run_for(3);
    world.amend(&next);
    world.run_for(12);
    let backup = world.hosts[0].data.clone();
    world.run_for(3);
    world.hosts[0].data = backup;
    world.start(&[0]);
    world.run_for(3);
    assert!(world.is_up_to_date(0));
}
