//! Validators whose stamps show that their folders are copies, and which were not moved.

use tidemark_protocol::{Message, Phase, Record};

use crate::backups::{assert_makes_no_batch, roll_back};
use crate::world::{FOUNDERS, World};

/// Does what a start does on a copy.
pub fn mark_as_copies(world: &mut World, hosts: &[usize]) {
    world.stop(hosts);
    for host in hosts {
        let wal = &mut world.hosts[*host].data.wal;
        wal.extend(Record::marks_of_forgetting(wal));
    }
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

/// They are level with the log, so only their stamps tell this from a power cut.
#[test]
fn nor_if_the_log_has_been_down_since_their_backups() {
    let mut world = World::new();
    world.log_is_up = false;
    let next = roll_back(&mut world, 3, true);
    mark_as_copies(&mut world, &FOUNDERS);
    world.log_is_up = true;
    assert_makes_no_batch(&mut world, next);
}

/// An observer, say, has given them the batches. But the receipts of the open epochs are on no disk.
#[test]
fn nor_do_they_vote_once_they_have_fetched_the_batches_that_they_lack() {
    let mut world = World::new();
    let next = roll_back(&mut world, 3, true);
    mark_as_copies(&mut world, &FOUNDERS);
    for host in FOUNDERS {
        world.hosts[host].data.archive = world.log.archive.clone();
    }
    assert!(world.log.next() > next);
    let next = world.log.next();
    assert_makes_no_batch(&mut world, next);
    assert!(world.submit(0).is_err());

    world.rescue(&FOUNDERS);
    world.start(&FOUNDERS);
    world.assert_resumes(&FOUNDERS);
}

#[test]
fn one_copy_recovers_without_the_log_and_is_then_as_good_as_any_in_a_power_cut() {
    let mut world = World::new();
    world.run_for(3);
    mark_as_copies(&mut world, &[0]);
    world.log_is_up = false;
    world.start(&[0]);
    world.run_for(1);
    assert_eq!(world.phase(0), Some(Phase::Recovering));
    world.run_for(6);
    world.stop(&FOUNDERS);
    world.start(&FOUNDERS[..3]);
    let epoch = world.epoch();
    world.run_for(2);
    assert!(world.hosts[0].data.next() > epoch);
}

/// Each validator in turn goes on from a copy, and then all the copies are lost. A founder who has left gives
/// the originals the later batches, but the receipts of the open epochs are on no disk.
#[test]
fn originals_that_were_left_behind_do_not_go_on_once_their_copies_have_voted() {
    const MEMBERS: [usize; 4] = [1, 2, 3, 4];
    // Each answers its peers before it learns that it is old itself, or has never heard their copies.
    for are_witnesses in [true, false] {
        let mut world = World::new();
        world.start(&[4]);
        world.run_for(2);
        world.amend(&MEMBERS);
        world.run_for(8);
        let originals = MEMBERS.map(|host| {
            let it = &world.hosts[host];
            let original = (it.data.clone(), it.secrets.clone());
            mark_as_copies(&mut world, &[host]);
            world.start(&[host]);
            world.run_for(7);
            original
        });
        world.submit(1).unwrap();
        world.run_until(|it| it.hosts[0].data.next() == it.log.next());
        world.stop(&MEMBERS);
        for (host, (mut data, secrets)) in MEMBERS.into_iter().zip(originals) {
            let is_witness =
                |it: &Record| matches!(it.clone().split_era().1, Record::Witnessed(..));
            data.wal.retain(|it| are_witnesses || !is_witness(it));
            (world.hosts[host].data, world.hosts[host].secrets) = (data, secrets);
        }
        world.tamper = Box::new(|_, _, message| {
            if let Message::Recalled(answer) = message {
                answer.forgotten = false;
            }
            true
        });
        let next = world.log.next();
        world.start(&MEMBERS);
        world.run_with_servers_giving(0, 1);
        world.run_for(12);
        let ends = MEMBERS.map(|it| world.hosts[it].data.next());
        assert_eq!(ends, [next; 4], "they went on, or fetched nothing");
        assert!(world.submit(1).is_err());
    }
}

#[test]
fn a_newcomer_that_loses_its_disk_before_its_era_recovers_by_itself() {
    let mut world = World::new();
    world.start(&[4]);
    world.run_for(2);
    assert!(!world.has_forgotten(4));
    world.wipe(&[4]);
    world.start(&[4]);
    world.run_for(20);
    assert!(!world.has_forgotten(4), "it is still recovering");
}

/// For how many agreements a validator sits out if its disk is replaced now.
fn sitting_out(mut world: World, meanwhile: impl FnOnce(&mut World)) -> u64 {
    world.wipe(&[3]);
    world.start(&[3]);
    let agreements = world.agreements(0);
    meanwhile(&mut world);
    world.run_until(|it| it.phase(3) == Some(Phase::Serving));
    world.agreements(0) - agreements
}

fn just_after_a_batch() -> World {
    let mut world = World::new();
    world.run_until(|it| FOUNDERS.iter().all(|host| it.agreements(*host) == 3));
    world
}

#[test]
fn a_disk_that_is_replaced_just_before_a_handover_sits_out_no_longer_for_that() {
    let took = sitting_out(just_after_a_batch(), |it| {
        it.amend(&FOUNDERS);
        it.run_until(|it| it.log.genesis.newest().number() == 1);
    });
    assert_eq!(took, sitting_out(just_after_a_batch(), |_| {}));
}

/// An open bug: see journal/bugs/disks/new-disk-sits-out-a-handover.md.
#[test]
#[should_panic(expected = "it sat out for longer")]
fn nor_does_one_that_is_replaced_during_it() {
    let mut world = just_after_a_batch();
    world.amend(&FOUNDERS);
    world.run_until(|it| it.log.genesis.newest().number() == 1);
    let usual = sitting_out(just_after_a_batch(), |_| {});
    assert!(sitting_out(world, |_| {}) <= usual, "it sat out for longer");
}
