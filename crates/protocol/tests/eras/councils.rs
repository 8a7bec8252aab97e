//! Amendments to the council that are legal, but unusual.

use tidemark_types::{Epoch, Limits};

use crate::world::{FOUNDERS, World};

const NEVER: Epoch = Epoch(1000);

fn has_a_second_era(world: &World) -> bool {
    world.log.genesis.eras().len() == 2
}

#[test]
fn the_largest_limits_that_are_allowed_stop_nobody() {
    let mut world = World::new();
    let largest = world.draft(NEVER, |council| {
        council.limits = Limits {
            parcel_submissions: Limits::LARGEST_PARCEL,
            lane_parcels: u32::MAX,
            lane_submissions: 9_000_000,
            submitter_quota: u32::MAX,
            lead_parcels: u32::MAX,
            lead_submissions: 9_000_000,
            bar_epochs: u32::MAX,
            ..council.limits
        }
    });
    world.hand_in(&[0], &largest);
    world.run_until(has_a_second_era);
    world.run_for(5);
    for host in FOUNDERS {
        world.submit(host).unwrap();
        world.run_for(1);
    }
    world.assert_resumes(&FOUNDERS);
}

#[test]
fn of_two_amendments_that_each_reach_half_the_validators_one_is_applied() {
    for restarts in [false, true] {
        let mut world = World::new();
        world.run_for(2);
        for (half, bar_epochs) in [([0, 1], 100), ([2, 3], 101)] {
            let signed = world.draft(NEVER, |council| council.limits.bar_epochs = bar_epochs);
            world.hand_in(&half, &signed);
        }
        if restarts {
            world.run_cut(1, |_, _| false);
            world.start(&FOUNDERS);
        }
        world.run_for(4);
        assert!(has_a_second_era(&world), "neither was applied");
        world.assert_resumes(&FOUNDERS);
    }
}

#[test]
fn an_amendment_that_gave_way_to_a_rival_is_applied_if_that_rival_expires() {
    let mut world = World::new();
    world.run_for(2);
    let lasting = world.draft(NEVER, |council| council.limits.bar_epochs = 0);
    let brief = |bar_epochs| world.draft(world.epoch(), |it| it.limits.bar_epochs = bar_epochs);
    let mut drafts = (1..).map(brief);
    let brief = drafts.find(|it| it.amendment.hash() < lasting.amendment.hash());

    // Each validator takes the one, and then the other, before any hears from the rest.
    world.hand_in(&FOUNDERS, &lasting);
    world.hand_in(&FOUNDERS, &brief.unwrap());
    world.run_cut(2, |_, _| false);
    world.run_for(8);
    assert!(has_a_second_era(&world), "neither was applied");
}

#[test]
fn a_benched_validator_that_knows_no_urls_follows_the_chain_through_its_peers() {
    let mut world = World::new();
    world.forget_the_urls(3);
    let (coin, shares) = world.new_coin();
    let amendment = world.draft(NEVER, |council| council.coin = coin);
    (0..3).for_each(|host| world.give_share(host, &shares[host]));
    world.hand_in(&[0], &amendment);
    world.run_until(has_a_second_era);
    world.run_for(10);
    assert_eq!(world.phase(3), None);
    world.assert_resumes(&FOUNDERS);

    world.give_share(3, &shares[3]);
    world.stop(&[0]);
    world.assert_resumes(&[1, 2, 3]);
}
