//! Computing an anchored batch again from its parcels and a key folder's recipe.

use std::sync::Arc;

use tidemark_protocol::{Record, Remains};
use tidemark_types::{Hash, Parcel};

use crate::world::World;

/// The disks also hold this many parcels that no agreed digest listed.
fn assert_is_computed_again(extras: u8, has_recipe: bool) {
    let mut world = World::new();
    world.run_for(3);
    let epoch = world.submit(0).unwrap().deadline();
    world.run_until(|it| it.log.next() > epoch);
    let mut records = world.hosts[0].data.wal.clone();
    records.retain(|it| it.lane().is_some_and(|it| it.0 == epoch));
    for content in 0..extras {
        let mut extra = Parcel::clone(&records[0].parcels()[0]);
        extra
            .submissions
            .edit(|it| it[0].claim.hash = Hash::of(&[content]));
        extra.signed.header.root = extra.tree().root();
        records.push(Record::Parcel(Arc::new(extra)));
    }

    let (log, remains) = (&world.log, &Remains::by_epoch(&records)[&epoch]);
    let anchored = &log.archive[&epoch];
    let recipes = match has_recipe {
        true => &world.hosts[1].secrets.recipes[..],
        false => &[],
    };
    let again = remains.salvage((&log.genesis, &anchored.signed), recipes, |it| {
        log.archive.get(&it).cloned()
    });
    assert!(again.as_ref() == Some(anchored), "its entries are lost");
}

#[test]
fn a_batch_is_computed_again_from_its_parcels() {
    assert_is_computed_again(0, false);
}

#[test]
fn and_from_those_and_a_few_that_it_left_out() {
    (1..=3).for_each(|it| assert_is_computed_again(it, true));
}

#[test]
fn a_batch_is_computed_again_from_its_parcels_and_many_that_it_left_out() {
    assert_is_computed_again(20, true);
}

#[test]
fn and_from_those_and_a_few_although_every_recipe_is_lost() {
    (1..=3).for_each(|it| assert_is_computed_again(it, false));
}
