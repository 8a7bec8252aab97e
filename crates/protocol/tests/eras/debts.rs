//! A submitter's debt belongs to the process, and not to one seat.

use tidemark_types::{Hash, RefusalCode};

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
