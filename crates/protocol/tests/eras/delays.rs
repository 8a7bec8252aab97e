//! Times at which the mesh has a quorum, and yet gives no timely receipt.

use tidemark_protocol::Message;

use crate::world::{FOUNDERS, World};

#[test]
fn a_mesh_whose_machines_were_all_suspended_resumes_within_two_epochs() {
    let mut world = World::new();
    world.run_for(3);
    world.step_all_clocks(25);
    world.run_for(2);
    assert_eq!(world.submit(0).unwrap().deadline(), world.epoch());
}

/// Until the clocks are put right, this is the very same run.
// Open bug: journal/bugs/stalls/clocks-that-jump-together-stop-receipts.md
#[test]
#[should_panic(expected = "it gives no receipt")]
fn and_so_does_one_whose_clocks_were_all_ahead_once_they_are_put_right() {
    let mut world = World::new();
    world.run_for(3);
    world.step_all_clocks(25);
    world.run_for(2);
    world.step_all_clocks(-25);
    world.run_for(2);
    assert!(world.submit(0).is_ok(), "it gives no receipt");
}

// Open bug: journal/bugs/rescues/votes-for-reopened-epochs-are-late.md
#[test]
#[should_panic(expected = "a timely vote is late")]
fn a_vote_for_an_epoch_that_a_rescue_has_reopened_is_on_time() {
    let mut world = World::new();
    world.run_until(|it| it.agreements(0) == 3);
    world.rescue(&FOUNDERS);
    world.start(&FOUNDERS);
    world.run_until(|it| it.agreements(0) == 4);
    let receipt = world.submit(0).unwrap();
    assert!(
        receipt.deadline() == receipt.claim().epoch,
        "a timely vote is late"
    );
}

/// Signatures on the gaps are held up for five epochs, as the work on an outage of weeks would hold them up.
// Open bug: journal/bugs/stalls/long-outage-resumes-slowly.md
#[test]
#[should_panic(expected = "the open epochs have run out")]
fn receipts_go_on_for_as_long_as_the_gaps_take() {
    let mut world = World::new();
    world.run_for(3);
    world.stop(&FOUNDERS);
    world.run_for(50);
    world.tamper =
        Box::new(|_, _, it| !matches!(it, Message::BatchSignatures(run) if run.len() > 1));
    world.start(&FOUNDERS);
    world.run_for(1);
    world.submit(0).unwrap();
    world.run_for(4);
    assert!(world.submit(0).is_ok(), "the open epochs have run out");
}

#[test]
fn with_few_parcels_in_a_lane_a_second_client_waits_for_a_beat_even_on_a_sound_mesh() {
    let mut world = World::with_beats_in_an_epoch(2);
    world.run_for(3);
    world.submit(0).unwrap();
    world.vote.0[0] += 1;
    assert!((500..1100).contains(&world.ms_to_a_receipt(0)));
}
