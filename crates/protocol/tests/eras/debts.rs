//! A submitter's debt belongs to the process, and not to one seat.

use tidemark_types::{Epoch, Hash, RefusalCode};

use crate::world::{FOUNDERS, World};

#[test]
fn a_handover_forgives_no_debt() {
    let mut world = World::new();
    world.run_for(2);
    world.change_a_limit(&FOUNDERS);
    // Each of the old era's last two batches lists four allowances.
    world.run_until(|it| it.log.genesis.at(it.epoch().plus(2)).number() == 1);
    for epoch in [world.epoch(), world.epoch().next()] {
        for vote in 0..64u8 {
            for host in FOUNDERS {
                world.vote = Hash::tagged("vote", &(vote, host as u8));
                world.send(host, &[epoch]);
            }
            world.tick();
        }
    }
    world.run_until(|it| it.log.genesis.at(it.log.next()).number() == 1);
    world.run_for_ms(200);
    world.await_answer().unwrap();
    assert_eq!(world.submit(0).unwrap_err().code, RefusalCode::OverQuota);
    world.run_for(1);
    world.submit(0).unwrap();
}

/// Sends each of these hosts a whole allowance of different votes for an epoch.
fn spend_allowances(world: &mut World, hosts: &[usize], epoch: Epoch) {
    for vote in 0..64u8 {
        for &host in hosts {
            world.vote = Hash::tagged("vote", &(vote, host as u8));
            world.send(host, &[epoch]);
        }
    }
    world.run_for_ms(200);
    _ = world.await_answer();
    world.vote = Hash::ZERO;
}

// Open bug: journal/bugs/bounds/restart-forgives-debts.md
#[test]
#[should_panic(expected = "the debt was forgiven")]
fn nor_does_a_restart() {
    let mut world = World::new();
    world.run_for(2);
    for _ in 0..3 {
        let epoch = world.epoch().next();
        spend_allowances(&mut world, &FOUNDERS, epoch);
        world.run_until(|it| it.epoch() == epoch);
    }
    world.run_for(1);
    world.run_until(|it| it.log.next() == it.epoch());
    world.stop(&[0]);
    world.start(&[0]);
    world.run_for_ms(700);
    assert_eq!(world.submit(1).unwrap_err().code, RefusalCode::OverQuota);
    let refusal = world.submit(0).expect_err("the debt was forgiven");
    assert_eq!(refusal.code, RefusalCode::OverQuota);
}

#[test]
fn late_votes_that_go_to_every_live_validator_in_turn_leave_room_for_a_timely_one() {
    assert_room_is_left_after(&[&[0], &[1], &[2]]);
}

// Open bug: journal/bugs/load/late-votes-fill-every-lane.md
#[test]
#[should_panic(expected = "no room was left")]
fn so_do_those_that_go_to_them_all_at_once() {
    assert_room_is_left_after(&[&[0, 1, 2]]);
}

fn assert_room_is_left_after(turns: &[&[usize]]) {
    let mut world = World::new();
    world.run_for(2);
    world.stop(&[3]);
    world.run_for(3);
    let late = world.epoch();
    world.run_until(|it| it.epoch() > late);
    for hosts in turns {
        spend_allowances(&mut world, hosts, late);
    }
    assert_eq!(world.epoch(), late.next());
    assert_eq!(world.submit(0).unwrap_err().code, RefusalCode::OverQuota);
    assert_eq!(
        world.submit(2).expect("no room was left").deadline(),
        late.next()
    );
}
