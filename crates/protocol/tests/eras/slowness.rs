//! Lost disks, amendments, handovers and rescues, while more than `window` epochs are open.

use tidemark_protocol::{Message, Phase};
use tidemark_types::{Epoch, Receipt};

use crate::world::{FOUNDERS, World};

/// Lets epochs pass in which no agreement can end until six more have.
fn run_slowly(world: &mut World, epochs: u64) {
    run_with_a_lag(world, epochs, 6);
}

fn run_with_a_lag(world: &mut World, epochs: u64, lag: u32) {
    for _ in 0..epochs {
        let held_from = world.epoch().minus(lag);
        world.tamper =
            Box::new(move |_, _, it| !matches!(it, Message::Ballot(at, _) if *at >= held_from));
        world.run_for(1);
    }
}

fn slow_world() -> World {
    let mut world = World::new();
    run_slowly(&mut world, 30);
    assert!(open(&world).len() > 9);
    world
}

fn open(world: &World) -> Vec<Epoch> {
    let open = &world.log.last().unwrap().header().schedule.open;
    open.iter().map(|it| it.epoch).collect()
}

/// A receipt from an epoch that is open only because the mesh is slow.
fn receipt_beyond_the_window(world: &mut World) -> Receipt {
    let receipt = world.submit(0).unwrap();
    assert_eq!(receipt.deadline(), receipt.claim().epoch);
    assert!(receipt.deadline() > open(world)[4]);
    receipt
}

fn quicken(world: &mut World) {
    world.tamper = Box::new(|_, _, _| true);
}

#[track_caller]
fn assert_honoured(world: &mut World, host: usize, receipt: &Receipt) {
    world.run_until(|it| it.hosts[host].data.next() > receipt.deadline());
    assert!(world.hosts[host].data.archive[&receipt.deadline()].lists(receipt.claim()));
}

#[test]
fn a_new_disk_sits_out_every_epoch_in_which_the_old_one_acted_and_hardly_more() {
    let mut world = slow_world();
    receipt_beyond_the_window(&mut world);
    let acted = world.hosts[0].data.wal.iter().filter_map(|it| it.epoch());
    let acted = acted.max().unwrap();
    world.wipe(&[0]);
    world.start(&[0]);
    while world.phase(0) != Some(Phase::Serving) {
        assert!(world.log.next() <= acted.plus(4));
        run_slowly(&mut world, 1);
    }
    assert!(world.hosts[0].data.next() > acted);
}

#[test]
fn nobody_acts_beyond_the_window_until_a_quorum_reports_that_reach() {
    let mut world = slow_world();
    world.tamper = Box::new(|from, _, message| {
        if let (Message::Heartbeat(heartbeat), 2..) = (&mut *message, from) {
            heartbeat.reach = 0;
        }
        !matches!(message, Message::Ballot(..))
    });
    let last = world.epoch().plus(2);
    world.run_for(6);
    assert!(open(&world).contains(&last.next()));
    let acted = world.hosts[0].data.wal.iter().filter_map(|it| it.epoch());
    assert!(acted.max() <= Some(last));
}

#[test]
fn no_more_epochs_open_beyond_the_window_while_those_that_wait_are_full() {
    let mut world = World::with_limits(|it| {
        (
            it.lane_submissions,
            it.lead_submissions,
            it.parcel_submissions,
        ) = (1, 1, 1)
    });
    run_with_a_lag(&mut world, 60, 16);
    let mut taken = Vec::new();
    for _ in 0..6 {
        let answers = FOUNDERS.map(|host| {
            world.vote.0[0] += 1;
            world.submit(host).is_ok()
        });
        taken.push(answers == [true; 4]);
        assert!(open(&world).contains(&world.epoch()));
        let epoch = world.epoch();
        world.run_until(|it| it.epoch() > epoch);
    }
    assert_eq!(taken, [true, true, true, true, false, false]);
    quicken(&mut world);
    world.run_for(2);
    assert_eq!(world.submit(0).unwrap().deadline(), world.epoch());
}

#[test]
fn a_slow_mesh_that_loses_power_honours_its_receipts_and_resumes_within_two_epochs() {
    let mut world = slow_world();
    let receipt = receipt_beyond_the_window(&mut world);
    world.stop(&FOUNDERS);
    world.run_for(40);
    quicken(&mut world);
    world.start(&FOUNDERS);
    world.run_for(2);
    assert_eq!(world.submit(0).unwrap().deadline(), world.epoch());
    assert_honoured(&mut world, 1, &receipt);
}

#[test]
fn a_rescue_honours_the_receipts_of_every_epoch_that_was_open() {
    let mut world = slow_world();
    let receipt = receipt_beyond_the_window(&mut world);
    world.wipe(&[1, 2]);
    world.try_rescue(&FOUNDERS, Epoch(0)).unwrap();
    quicken(&mut world);
    world.start(&FOUNDERS);
    assert_honoured(&mut world, 1, &receipt);
    world.assert_resumes(&FOUNDERS);
}

#[test]
fn a_slow_mesh_hands_over_and_then_takes_every_epochs_votes_again() {
    let (mut world, next) = (slow_world(), [0, 1, 4, 5]);
    world.start(&[4, 5]);
    world.amend(&next);
    let receipt = receipt_beyond_the_window(&mut world);
    run_slowly(&mut world, 60);
    assert_eq!(world.log.genesis.newest().number(), 1);
    assert_honoured(&mut world, 1, &receipt);
    let receipt = receipt_beyond_the_window(&mut world);
    quicken(&mut world);
    assert_honoured(&mut world, 4, &receipt);
    world.assert_resumes(&next);
}

/// A slow mesh that is about to hand over to machines 0, 1, 4 and 5, and their era's first epoch.
fn before_a_slow_handover() -> (World, Epoch) {
    let mut world = slow_world();
    world.start(&[4, 5]);
    world.amend(&[0, 1, 4, 5]);
    while world.log.genesis.newest().number() == 0 {
        run_slowly(&mut world, 1);
    }
    let first_epoch = world.log.genesis.newest().first_epoch;
    (world, first_epoch)
}

#[test]
fn a_handover_costs_a_slow_mesh_no_epoch() {
    let (mut world, first_epoch) = before_a_slow_handover();
    while world.epoch() < first_epoch.plus(30) {
        receipt_beyond_the_window(&mut world);
        run_slowly(&mut world, 1);
    }
}

#[test]
fn a_new_disk_sits_out_what_it_did_for_the_new_committee_while_the_old_one_was_at_work() {
    let (mut world, first_epoch) = before_a_slow_handover();
    while world.epoch() < first_epoch.plus(4) {
        run_slowly(&mut world, 1);
    }
    let acted = receipt_beyond_the_window(&mut world).deadline();
    assert!(world.log.next() < first_epoch);
    world.wipe(&[0]);
    world.start(&[0]);
    while world.hosts[0].data.next() <= acted {
        assert!(world.phase(0) != Some(Phase::Serving));
        assert!(world.epoch() < acted.plus(20));
        run_slowly(&mut world, 1);
    }
}

#[test]
fn an_amendment_of_the_registry_costs_a_slow_mesh_no_epoch() {
    let mut world = World::with_registrar();
    run_slowly(&mut world, 30);
    let old_key = world.submitter.clone();
    world.change_the_submitters_key(0);
    let new_key = std::mem::replace(&mut world.submitter, old_key);
    for _ in 0..30 {
        run_slowly(&mut world, 1);
        let latest = &world.log.last().unwrap().header().schedule;
        let terms = latest.open.iter().find(|it| it.epoch == world.epoch());
        if terms.unwrap().editions.registry.number > 0 {
            world.submitter = new_key.clone();
        }
        receipt_beyond_the_window(&mut world);
    }
    assert_eq!(world.submitter.public(), new_key.public());
}

/// Their signatures are held up for as long as a busy machine takes over them.
#[test]
fn receipts_go_on_while_a_hundred_thousand_gaps_are_signed() {
    let mut world = World::new();
    world.run_for(3);
    world.stop(&FOUNDERS);
    world.step_all_clocks(100_000);
    world.tamper =
        Box::new(|_, _, it| !matches!(it, Message::BatchSignatures(run) if run.len() > 1));
    world.start(&FOUNDERS);
    for _ in 0..8 {
        world.run_for(1);
        assert_eq!(world.submit(0).unwrap().deadline(), world.epoch());
    }
}
