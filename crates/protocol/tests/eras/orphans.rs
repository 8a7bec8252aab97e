//! Votes that a rescued mesh cannot judge as the mesh before it would have.

use std::sync::Arc;

use tidemark_protocol::Record;
use tidemark_types::api::Offer;
use tidemark_types::{Epoch, FinalBatch};

use crate::world::{FOUNDERS, World};

/// A bundle has votes for a founding project and for a new one. The disk that kept it misses the rescue,
/// and returns within the late window. Unless `is_anchored`, the new project's batch is then in no signer's
/// data folder. Only if their key folders have lost it too does the rescue undo that project.
fn assert_the_founding_projects_vote_is_listed(is_anchored: bool, has_copies: bool) {
    let mut world = World::with_registrar();
    world.run_for(2);
    world.log_is_up = is_anchored;
    world.add_a_project();
    let receipt = world.submit_bundle(0).unwrap();
    world.stop(&[0]);
    for host in [1, 2, 3] {
        // The real log would give an anchored amendment back.
        let mut amendments = world.hosts[host].data.wal.clone();
        amendments.retain(|it| is_anchored && matches!(it, Record::Amendment(_)));
        world.wipe(&[host]);
        world.hosts[host].data.wal = amendments;
    }
    if has_copies {
        world.try_rescue(&[1, 2, 3], Epoch(u64::MAX)).unwrap();
    } else {
        world.rescue(&[1, 2, 3]);
    }
    world.log_is_up = true;
    world.start(&[1, 2, 3]);
    world.run_until(|it| it.log.next() > receipt.deadline());
    world.start(&[0]);
    world.run_for(8);
    assert!(world.log.next() > *receipt.claim().window(&world.log.genesis).end());
    let batches = world.log.archive.values();
    let listings = batches.filter(|it| it.lists(receipt.claim())).count();
    assert!(listings == 1, "the vote is listed {listings} times");
}

#[test]
fn an_orphaned_bundle_is_listed() {
    assert_the_founding_projects_vote_is_listed(true, false);
}

#[test]
fn and_so_is_one_whose_other_project_was_added_while_the_log_was_down() {
    assert_the_founding_projects_vote_is_listed(false, true);
}

#[test]
fn an_orphan_is_listed_although_the_rescue_undid_another_project_of_its_bundle() {
    assert_the_founding_projects_vote_is_listed(false, false);
}

/// Every disk is lost just after a vote is listed, and its submitter sends it again.
// Open bug: journal/bugs/rescues/lost-entries-are-listed-again.md
#[test]
#[should_panic(expected = "it is listed again")]
fn a_vote_is_not_listed_again_although_every_copy_of_its_batchs_entries_is_lost() {
    let mut world = World::new();
    world.run_for(3);
    let receipt = world.submit(0).unwrap();
    world.run_until(|it| it.log.next() > receipt.deadline());
    world.wipe(&FOUNDERS);
    world.rescue(&FOUNDERS);
    let anchored = world.log.archive.get_mut(&receipt.deadline()).unwrap();
    let Offer { batch, results } = Offer::from(&**anchored);
    *anchored = Arc::new(FinalBatch::hollow(batch, results));
    // The operators agree to do without the entries.
    for host in FOUNDERS {
        world.hosts[host].data.archive = world.log.archive.clone();
    }
    world.start(&FOUNDERS);
    world.run_until(|it| it.log.next() > receipt.deadline().next());
    world.submit_for(0, receipt.claim().epoch).unwrap();
    world.run_for(6);
    let is_listed = (world.log.archive.values()).any(|it| it.lists(receipt.claim()));
    assert!(!is_listed, "it is listed again");
}
