//! No validator may get past a batch that its peers need and that it cannot serve.

use tidemark_protocol::Message;

use crate::world::{FOUNDERS, World};

const LIAR: usize = 3;

/// The liar keeps its signatures on a run of gaps to itself, so it alone holds them as final. The
/// last of them has a quorum's signatures, but no honest validator has the batches just before it.
#[test]
fn gaps_that_only_a_liar_holds_do_not_strand_a_validator_that_is_far_behind() {
    let mut world = World::new();
    world.hosts[LIAR].anchors = false;
    world.run_for(2);
    world.stop(&[0]);
    world.amend(&FOUNDERS);
    world.run_for(110);
    world.stop(&[1, 2, LIAR]);
    world.run_for(20);
    world.tamper = Box::new(|from, _, message| match message {
        Message::BatchSignatures(run) => from != LIAR || run.len() == 1,
        Message::Batches(_) => from != LIAR,
        _ => true,
    });
    world.start(&[1, 2, LIAR]);
    world.run_until(|it| it.hosts[LIAR].data.next() > it.hosts[1].data.next().plus(10));

    // Validator 0 wakes while it can reach only the liar and the anchor log. The liar shows its last
    // gap, and gives only the first of the four that voting would need after that.
    let end = world.hosts[LIAR].data.next();
    let is_given = |epoch: &_, _: &mut _| [end.minus(4), end.minus(1)].contains(epoch);
    world.hosts[LIAR].data.archive.retain(is_given);
    world.stop(&[1, 2]);
    world.start(&[0]);
    world.run_for(5);
    world.stop(&[LIAR]);
    world.start(&[1, 2]);
    world.assert_resumes(&[0, 1, 2]);
}

/// After an outage, validator 0 alone is shown the liar's signatures on the gaps. It keeps only three
/// batches, and the last three are then all gaps.
#[test]
fn a_validator_that_keeps_little_keeps_the_gaps_that_its_peers_still_need() {
    let mut world = World::new();
    world.hosts[0].keep_epochs = Some(3);
    world.run_for(8);
    world.stop(&FOUNDERS);
    world.run_for(20);
    // Validator 2 is down. Validator 1 gets no signature on the gaps and, for now, no batch.
    world.tamper = Box::new(|_, to, message| match message {
        Message::BatchSignatures(run) => to != 1 || run.len() == 1,
        Message::Batches(_) => false,
        _ => true,
    });
    world.start(&[0, 1, LIAR]);
    world.run_until(|it| it.hosts[0].data.next() > it.hosts[1].data.next().plus(10));
    world.run_for(2);
    assert!(world.hosts[0].data.archive.len() < world.log.archive.len());

    world.stop(&[LIAR]);
    world.tamper = Box::new(|_, _, _| true);
    world.start(&[2]);
    world.assert_resumes(&[0, 1, 2]);
}

#[test]
fn a_validator_that_restarts_while_the_anchor_log_is_down_does_not_fetch_what_it_had_deleted() {
    let mut world = World::new();
    world.hosts[0].keep_epochs = Some(5);
    world.start(&[0]);
    world.run_for(30);
    let oldest = |world: &World| world.hosts[0].data.archive.keys().next().copied();
    let before = oldest(&world);
    world.http = false;
    world.start(&[0]);
    world.run_for(3);
    assert_eq!(oldest(&world), before);
}
