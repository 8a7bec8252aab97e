//! How a running network comes to have troubled epochs. A validator is on trial while its upgrade can be
//! taken back to a release that has void epochs in their place.

use tidemark_protocol::Record;
use tidemark_types::Cause::Stopped;
use tidemark_types::{Claim, Listing};

use crate::mesh::{GOOD, Mesh};
use crate::outages::{EPOCH_MS, insist_after_an_outage};

/// Whether a validator has stored anything that the earlier release cannot read.
fn has_used_new_rules(mesh: &Mesh, host: usize) -> bool {
    let mut records = mesh.hosts[host].data.wal.iter();
    records.any(|it| matches!(it, Record::Digest(it) if it.digest.cause.is_some()))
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

fn assert_withheld(mesh: &Mesh, vote: Claim) {
    assert_eq!(mesh.listing(vote), Some((vote.epoch.0, Listing::Counted)));
    assert_eq!(mesh.outcome(vote.epoch.0), (Some(Stopped), None));
}

#[test]
fn an_overdue_vote_is_late_on_trial_too_and_the_upgrade_can_still_be_taken_back() {
    let mut mesh = Mesh::on_trial(4, EPOCH_MS);
    let vote = insist_after_an_outage(&mut mesh);
    assert!(matches!(mesh.listing(vote), Some((6.., Listing::Late))));
    assert!((0..4).all(|it| !has_used_new_rules(&mesh, it)));
}

/// The earlier release would take an epoch that has parcels and no such record for attended.
#[test]
fn a_validator_on_trial_says_once_of_each_epoch_that_it_has_not_attended_it() {
    let mut mesh = Mesh::on_trial(4, EPOCH_MS);
    insist_after_an_outage(&mut mesh);
    mesh.start(0..4);
    mesh.run_to(10, 0);
    for host in &mesh.hosts {
        let written = Vec::from_iter(host.data.wal.iter().filter_map(|it| match it {
            Record::Attendance(epoch, false) => Some(*epoch),
            _ => None,
        }));
        assert!(written.is_sorted_by(|a, b| a < b));
        let mut lanes = host.data.wal.iter().filter_map(Record::lane);
        assert!(lanes.all(|(epoch, _)| written.contains(&epoch)));
    }
}

#[test]
fn an_outages_epoch_is_void_while_more_than_f_can_go_back() {
    for settled in [0..0, 0..1] {
        let mut mesh = Mesh::on_trial(4, EPOCH_MS);
        mesh.complete_upgrade(settled);
        let vote = vote_at_the_end_of_an_outage(&mut mesh);
        assert_eq!(mesh.listing(vote), Some((2, Listing::Late)));
        assert_eq!(mesh.outcome(2), (None, None));
        assert!((0..4).all(|it| !has_used_new_rules(&mesh, it)));
    }
}

// Open bug: journal/troubled-epochs.md#the-switch
#[test]
#[should_panic(expected = "a timely vote is late")]
fn a_timely_vote_at_the_end_of_an_outage_counts_on_trial_too() {
    let mut mesh = Mesh::on_trial(4, EPOCH_MS);
    let vote = vote_at_the_end_of_an_outage(&mut mesh);
    let (_, listing) = mesh.listing(vote).unwrap();
    assert!(listing == Listing::Counted, "a timely vote is late");
}

#[test]
fn a_trial_is_over_once_more_than_f_peers_have_ended_theirs() {
    let mut mesh = Mesh::on_trial(4, EPOCH_MS);
    for (settled, is_over) in [(0, false), (1, true)] {
        mesh.complete_upgrade([settled]);
        mesh.run_to(settled as u64, 50);
        assert_eq!(mesh.status(3).is_left_on_trial, is_over);
        assert!(!mesh.status(0).is_left_on_trial);
    }
}

#[test]
fn f_validators_that_stay_on_trial_store_no_cause_and_keep_no_epoch_from_having_one() {
    let mut mesh = Mesh::on_trial(4, EPOCH_MS);
    mesh.complete_upgrade(1..4);
    let vote = vote_at_the_end_of_an_outage(&mut mesh);
    assert_withheld(&mesh, vote);
    assert!(!has_used_new_rules(&mesh, 0));
}

/// Validator 1 is never heard. Validator 3 says that it is on trial, as a liar could, until the others
/// have sealed their digests.
#[test]
fn a_liar_in_a_bare_quorum_cannot_keep_the_earlier_rules_even_across_a_restart() {
    let mut mesh = Mesh::new(4, EPOCH_MS);
    mesh.stop([1]);
    mesh.put_on_trial(3);
    mesh.run_to(1, 5);
    let vote = mesh.vote(3, 0, 1);
    mesh.run_to(1, 10);
    mesh.stop(0..4);
    mesh.run_to(2, 50);
    mesh.start([0, 2, 3]);
    mesh.run_to(3, 0);
    mesh.complete_upgrade([3]);
    mesh.run_to(4, 0);
    assert_withheld(&mesh, vote);
}

/// Every upgrade begins with such a restart.
#[test]
fn votes_count_in_the_epoch_in_which_the_programs_change() {
    let mut mesh = Mesh::on_trial(4, EPOCH_MS);
    mesh.run_to(1, 5);
    let vote = mesh.vote(0, 0, 1);
    mesh.run_to(1, 10);
    mesh.start(0..4);
    mesh.run_to(3, 0);
    assert_eq!(mesh.listing(vote), Some((1, Listing::Counted)));
    assert_eq!(mesh.outcome(1), (None, Some(GOOD)));
}

#[test]
fn epochs_can_be_troubled_from_the_moment_that_a_running_network_completes_its_upgrade() {
    let mut mesh = Mesh::on_trial(4, EPOCH_MS);
    mesh.run_to(0, 50);
    let before = mesh.vote(0, 0, 0);
    mesh.run_to(0, 95);
    mesh.complete_upgrade(0..4);
    let after = vote_at_the_end_of_an_outage(&mut mesh);
    assert_eq!(mesh.listing(before), Some((0, Listing::Counted)));
    assert_withheld(&mesh, after);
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
    assert_withheld(&mesh, vote);
}

/// Validator 0 has a new disk, and so cannot go back.
/// Validator 3 lies: it tells only that one that it cannot either, and then leaves.
#[test]
fn a_liar_cannot_make_a_new_disk_name_a_cause_that_the_honest_rest_ignore() {
    let mut mesh = Mesh::on_trial(4, EPOCH_MS);
    mesh.network = Box::new(|now, (from, to), _| (from != 3 || to == 0).then_some(now));
    mesh.complete_upgrade([0, 3]);
    mesh.run_to(1, 0);
    mesh.stop([2]);
    mesh.run_to(1, 30);
    mesh.stop([3]);
    mesh.run_to(3, 0);
    mesh.start([2]);
    mesh.run_to(6, 0);
    let will_end = [1, 2].map(|it| mesh.status(it).is_left_on_trial) == [true; 2];
    assert!(
        will_end || mesh.has_results(3).is_some(),
        "the mesh has halted"
    );
}

/// Open bug: journal/troubled-epochs.md, "The switch".
#[test]
#[should_panic(expected = "the mesh has halted")]
fn nor_if_the_new_disk_has_never_heard_one_of_them() {
    let mut mesh = Mesh::on_trial(4, EPOCH_MS);
    mesh.network = Box::new(|now, (from, to), _| (from != 3 || to == 0).then_some(now));
    mesh.complete_upgrade([0, 3]);
    mesh.stop([2]);
    mesh.run_to(1, 0);
    mesh.run_to(1, 30);
    mesh.stop([3]);
    mesh.run_to(3, 0);
    mesh.start([2]);
    mesh.run_to(6, 0);
    let will_end = [1, 2].map(|it| mesh.status(it).is_left_on_trial) == [true; 2];
    assert!(
        will_end || mesh.has_results(3).is_some(),
        "the mesh has halted"
    );
}

/// Validator 3 links with validator 0 alone, as a liar could.
#[test]
fn a_validator_that_reaches_everyone_knows_whether_its_peers_do() {
    for lies in [false, true] {
        let mut mesh = Mesh::on_trial(4, EPOCH_MS);
        mesh.network =
            Box::new(move |now, (from, to), _| (!lies || from != 3 || to == 0).then_some(now));
        mesh.run_to(1, 0);
        let status = mesh.status(0);
        assert!(status.peers.iter().all(|it| it.reachable));
        assert_eq!(status.peers_reach_all, !lies);
    }
}
