//! Validators that sleep, join or lose a disk around a change of committee.

use tidemark_protocol::{Message, Phase};
use tidemark_types::{Epoch, RefusalCode};

use crate::world::{FOUNDERS, MACHINES, World};

/// Validator 0 is down and 3 is a liar while the committee changes. Long afterwards validator 1 gets
/// a new disk, and is then the only fault in the second committee.
fn try_to_revive_the_first_era(next: &[usize]) {
    let (asleep, wiped, liar) = (0, 1, 3);
    let mut world = World::new();
    world.run_until(|it| it.agreements(asleep) == 2);
    world.stop(&[asleep]);
    world.run_until(|it| it.agreements(liar) == 7);
    let liars_copy = &world.hosts[liar];
    let liars_copy = (liars_copy.data.clone(), liars_copy.secrets.clone());

    world.start(&[4, 5]);
    world.amend(next);
    world.run_until(|it| it.agreements(wiped) == 20);
    assert!(world.log.genesis.newest().first_epoch < Epoch(15));

    // The second committee and the anchor log are out of reach for a few epochs.
    world.stop(&Vec::from_iter(0..MACHINES));
    world.http = false;
    world.wipe(&[wiped]);
    (world.hosts[liar].data, world.hosts[liar].secrets) = liars_copy;
    // The liar says that it has no batch, and starts whether or not its peers have forgotten. It
    // gives its batches only once the wiped validator has decided how long to sit out.
    world.start(&[asleep, wiped, liar]);
    for gives_batches in [false, true] {
        world.tamper = Box::new(move |from, to, message| {
            if let Message::Recalled(answer) = message {
                answer.latest.take_if(|_| from == liar);
                answer.forgotten &= to != liar;
            }
            gives_batches || !matches!(message, Message::Batches(_))
        });
        world.run_for(5);
    }
    world.assert_agrees_with_log(asleep);
}

#[test]
fn a_validator_with_a_new_disk_signs_nothing_more_in_an_era_that_is_over() {
    try_to_revive_the_first_era(&[1, 2, 4, 5]);
}

#[test]
fn an_era_stays_over_although_the_next_keeps_its_coin() {
    try_to_revive_the_first_era(&FOUNDERS);
}

#[test]
fn a_share_is_deleted_only_once_the_anchor_log_has_a_batch_of_a_later_era() {
    let mut world = World::new();
    world.start(&[4]);
    world.run_for(2);
    world.hosts.iter_mut().for_each(|it| it.anchors = false);
    world.amend(&[0, 1, 2, 4]);
    world.run_for(10);
    let shares = |world: &World| [0, 3, 4].map(|it| world.hosts[it].secrets.shares.len());
    assert_eq!(shares(&world), [2, 1, 1]);

    world.hosts[0].anchors = true;
    world.run_for(2);
    assert_eq!(shares(&world), [1, 0, 1]);
}

/// A validator counts as faulty only until it says that it votes again, so one disk at a time may
/// be replaced.
#[test]
fn a_validator_that_says_it_has_recovered_just_before_a_new_era_votes_in_that_era() {
    for handover_at in 2..7 {
        let mut world = World::new();
        world.run_until(|it| it.agreements(0) == 2);
        world.wipe(&[0]);
        world.start(&[0]);
        world.run_until(|it| it.agreements(1) == handover_at);
        world.amend(&FOUNDERS);
        world.run_until(|it| it.phase(0) == Some(Phase::Serving));
        world.wipe(&[1]);
        world.start(&[1]);
        world.run_for(10);
        world.assert_resumes(&FOUNDERS);
    }
}

#[test]
fn a_newcomer_takes_no_vote_and_reports_no_seat_before_its_era_begins() {
    let (mut world, newcomers) = (World::new(), [4, 5, 6, 7]);
    world.start(&newcomers);
    world.run_for(2);
    world.amend(&newcomers);
    world.run_until(|it| it.log.genesis.eras().len() == 2);
    let first_epoch = world.log.genesis.newest().first_epoch;
    world.run_until(|it| it.epoch().next() == first_epoch);
    assert_eq!(world.phase(4), None);
    assert_eq!(world.submit(4).unwrap_err().code, RefusalCode::Recovering);
    assert_eq!(world.submit(0).unwrap().deadline(), world.epoch());

    world.run_until(|it| it.epoch() == first_epoch);
    assert_eq!(world.phase(4), Some(Phase::Serving));
    assert_eq!(world.submit(4).unwrap().deadline(), first_epoch);
}

#[test]
fn a_validator_that_slept_through_a_handover_is_found_without_any_server() {
    let mut world = World::new();
    world.start(&[4, 5, 6]);
    world.run_for(2);
    world.stop(&[0]);
    world.amend(&[0, 4, 5, 6]);
    world.run_for(10);
    world.stop(&[1, 2, 3, 6]);
    world.http = false;
    world.start(&[0]);
    world.assert_resumes(&[0, 4, 5]);
}

/// Validator 2 is leaving, so its only peers are those of the old committee. It restarts one batch
/// behind them, and they cannot finish their era without it.
#[test]
fn a_leaver_that_restarts_during_the_handover_catches_up_without_any_server() {
    let (mut world, next) = (World::new(), [0, 1, 4, 5]);
    world.start(&[4, 5]);
    world.run_for(2);
    world.amend(&next);
    world.run_until(|it| it.hosts[2].data.genesis.eras().len() == 2);
    world.stop(&[2]);
    world.run_until(|it| it.hosts[0].data.next() > it.hosts[2].data.next());
    world.stop(&[3]);
    world.http = false;
    world.start(&[2]);
    world.assert_resumes(&next);
}

#[test]
#[should_panic(expected = "the mesh has stopped")]
fn the_mesh_outlasts_newcomers_who_lose_their_disks_and_shares_as_they_take_office() {
    let (mut world, lost) = (World::new(), [4, 5]);
    world.start(&lost);
    world.run_for(2);
    world.amend(&[0, 1, 4, 5]);
    world.run_until(|it| it.log.genesis.eras().len() == 2);
    world.wipe(&lost);
    for host in lost {
        world.hosts[host].secrets.shares.clear();
    }
    world.start(&lost);
    world.run_for(20);
    let first_epoch = world.log.genesis.newest().first_epoch;
    assert!(world.agreements(0) > first_epoch.0, "the mesh has stopped");
}
