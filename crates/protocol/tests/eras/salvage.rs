//! Computing an anchored batch again from its parcels alone, when its digests are lost.

use std::sync::Arc;

use tidemark_protocol::{Record, Remains};
use tidemark_types::{Hash, Parcel};

use crate::world::World;

/// If `has_extra`, the disks also hold a parcel that no agreed digest listed.
fn assert_is_computed_again(has_extra: bool) {
    let mut world = World::new();
    world.run_for(3);
    let epoch = world.submit(0).unwrap().deadline();
    world.run_until(|it| it.log.next() > epoch);
    let mut records = world.hosts[0].data.wal.clone();
    records.retain(|it| it.lane().is_some_and(|it| it.0 == epoch));
    let mut extra = Parcel::clone(&records[0].parcels()[0]);
    extra.submissions[0].claim.hash = Hash::ZERO;
    extra.signed.header.root = extra.tree().root();
    records.extend(has_extra.then(|| Record::Parcel(Arc::new(extra))));

    let (log, remains) = (&world.log, &Remains::by_epoch(&records)[&epoch]);
    let anchored = &log.archive[&epoch];
    let again = remains.salvage(&log.genesis, &anchored.signed, |it| {
        log.archive.get(&it).cloned()
    });
    assert!(again.as_ref() == Some(anchored), "its entries are lost");
}

#[test]
fn a_batch_is_computed_again_from_its_parcels() {
    assert_is_computed_again(false);
}

// Open bug: journal/bugs/rescues/entries-survive-only-in-pieces.md
#[test]
#[should_panic(expected = "its entries are lost")]
fn a_batch_is_computed_again_from_its_parcels_and_one_that_it_left_out() {
    assert_is_computed_again(true);
}
