//! A refusal's code is true, and so is a validator's word that it can give receipts.

use std::mem;

use tidemark_protocol::Message;
use tidemark_types::{Hash, RefusalCode, SecretKey};

use crate::world::World;

#[test]
fn a_vote_that_the_mesh_has_gets_its_receipt_again_after_its_key_is_replaced() {
    for is_final in [false, true] {
        let mut world = World::with_registrar();
        world.run_for(2);
        let old_key = world.submitter.clone();
        world.change_the_submitters_key(1);
        world.submitter = old_key;
        let newest = |it: &World| *it.log.last().unwrap().header().schedule.newest();
        world.run_until(|it| newest(it).editions.registry.number == 1);
        let last = newest(&world).epoch.minus(1);
        world.run_until(|it| it.epoch() == last && it.log.next() == last);
        world.submit(0).unwrap();
        world.tamper = Box::new(move |_, _, it| is_final || !matches!(it, Message::Ballot(..)));
        world.run_until(|it| it.epoch() > last && (!is_final || it.hosts[2].data.next() > last));

        let answer = |it: &mut World| it.submit_for(2, last).map(drop).map_err(|it| it.code);
        assert_eq!(answer(&mut world), Ok(()), "if it is final: {is_final}");
        let old_key = mem::replace(&mut world.submitter, SecretKey::from_seed([7; 32]));
        assert_eq!(answer(&mut world), Err(RefusalCode::BadSignature));
        (world.submitter, world.vote) = (old_key, Hash([2; 32]));
        assert_eq!(answer(&mut world), Err(RefusalCode::BadSignature));
    }
}
