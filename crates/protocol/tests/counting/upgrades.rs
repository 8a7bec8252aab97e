//! How a running network comes to have void epochs. A validator is on trial while its upgrade can be
//! taken back to a release that has none.

use tidemark_protocol::Record;
use tidemark_types::{Claim, Listing};

use crate::mesh::Mesh;
use crate::outages::{EPOCH_MS, insist_after_an_outage};

/// Whether a validator has stored anything of its own that the earlier release would not have.
fn has_used_new_rules(mesh: &Mesh, host: usize) -> bool {
    mesh.hosts[host].data.wal.iter().any(|it| match it {
        Record::Attendance(..) => true,
        Record::Digest(it) => it.digest.owner.index() == host && it.digest.is_missed(),
        _ => false,
    })
}

/// Has the mesh miss nearly all of epoch 2, and sends a vote in the rest.
fn vote_at_the_end_of_an_outage(mesh: &mut Mesh) -> Claim {
    mesh.run_to(1, 50);
    mesh.stop([2, 3]);
    mesh.run_to(2, 85);
    mesh.start([2, 3]);
    mesh.run_to(2, 95);
    let vote = mesh.vote(0, 0, 2);
    mesh.run_to(4, 0);
    vote
}

#[test]
fn an_overdue_vote_is_late_on_trial_too_and_the_upgrade_can_still_be_taken_back() {
    let mut mesh = Mesh::on_trial(4, EPOCH_MS);
    let vote = insist_after_an_outage(&mut mesh);
    assert!(matches!(mesh.listing(vote), Some((6.., Listing::Late))));
    assert!((0..4).all(|it| !has_used_new_rules(&mesh, it)));
}

/// The two on trial and a liar could be a quorum under the earlier release.
#[test]
fn nobody_says_that_it_missed_an_epoch_until_a_quorum_cannot_go_back() {
    let mut mesh = Mesh::on_trial(4, EPOCH_MS);
    mesh.complete_upgrade([0, 1]);
    let vote = vote_at_the_end_of_an_outage(&mut mesh);
    assert_eq!(mesh.listing(vote), Some((2, Listing::Counted)));
    assert!((0..4).all(|it| !has_used_new_rules(&mesh, it)));
}

#[test]
fn f_validators_that_stay_on_trial_keep_no_epoch_from_being_void() {
    let mut mesh = Mesh::on_trial(4, EPOCH_MS);
    mesh.complete_upgrade(1..4);
    let vote = vote_at_the_end_of_an_outage(&mut mesh);
    assert_eq!(mesh.listing(vote), Some((2, Listing::Late)));
    assert!(!has_used_new_rules(&mesh, 0));
}

/// Validator 0 says that it is on trial, as a liar could, and the others need it for their quorum.
#[test]
fn a_restart_does_not_bring_back_the_earlier_rules() {
    let mut mesh = Mesh::on_trial(4, EPOCH_MS);
    mesh.complete_upgrade(1..4);
    mesh.run_to(1, 50);
    mesh.stop(1..4);
    mesh.run_to(3, 50);
    mesh.start(1..3);
    mesh.run_to(6, 50);
    mesh.stop(1..3);
    mesh.run_to(7, 85);
    mesh.start(1..3);
    mesh.run_to(7, 95);
    let vote = mesh.vote(0, 0, 7);
    mesh.run_to(9, 0);
    assert_eq!(mesh.listing(vote), Some((7, Listing::Late)));
}

#[test]
fn votes_that_were_taken_before_an_upgrade_was_complete_count_after_a_power_cut() {
    let mut mesh = Mesh::on_trial(4, EPOCH_MS);
    mesh.run_to(1, 5);
    let vote = mesh.vote(0, 0, 1);
    mesh.run_to(1, 10);
    mesh.start(0..4);
    mesh.complete_upgrade(0..4);
    mesh.run_to(1, 20);
    mesh.stop(0..4);
    mesh.run_to(3, 0);
    mesh.start(0..4);
    mesh.run_to(4, 0);
    assert_eq!(mesh.listing(vote), Some((1, Listing::Counted)));
}

#[test]
fn epochs_can_be_void_from_the_moment_that_a_running_network_completes_its_upgrade() {
    let mut mesh = Mesh::on_trial(4, EPOCH_MS);
    mesh.run_to(0, 50);
    let before = mesh.vote(0, 0, 0);
    mesh.run_to(0, 95);
    mesh.complete_upgrade(0..4);
    let after = vote_at_the_end_of_an_outage(&mut mesh);
    assert_eq!(mesh.listing(before), Some((0, Listing::Counted)));
    assert_eq!(mesh.listing(after), Some((2, Listing::Late)));
}
