//! Epochs that an outage swallows, wholly or in part.

use tidemark_protocol::Record;
use tidemark_types::{Claim, Listing};

use crate::mesh::Mesh;

pub const EPOCH_MS: u32 = 12_000;

/// The mesh is split in halves from the middle of epoch 1 until the middle of epoch 7. Epochs 1
/// to 3 are open meanwhile, so their batches then open 4 to 6, which have ended. A client insists on
/// a vote for epoch 5 from the moment of the healing.
pub fn insist_after_an_outage(mesh: &mut Mesh) -> Claim {
    mesh.run_to(1, 50);
    mesh.network = Box::new(|now, (from, to), _| (from / 2 == to / 2).then_some(now));
    mesh.run_to(7, 50);
    mesh.network = Box::new(|now, _, _| Some(now));
    let vote = mesh.vote(0, 0, 5);
    for _ in 0..300 {
        mesh.tick();
        mesh.vote(0, 0, 5);
    }
    mesh.run_to(9, 0);
    assert!(!mesh.hosts[0].data.archive[&vote.epoch].header().is_gap());
    vote
}

#[test]
fn a_vote_that_comes_long_after_its_cutoff_is_not_packed_in_its_own_epoch() {
    let mut mesh = Mesh::new(4, EPOCH_MS);
    let vote = insist_after_an_outage(&mut mesh);
    assert!(mesh.has_receipt(vote));
    assert!(matches!(mesh.listing(vote), Some((6.., Listing::Late))));
}

/// Returns how a vote is listed that was sent as a quorum came back, so far into epoch 2.
fn listing_after_healing_at(percent: u64) -> Option<(u64, Listing)> {
    let mut mesh = Mesh::new(4, EPOCH_MS);
    mesh.run_to(1, 50);
    mesh.stop([2, 3]);
    mesh.run_to(2, percent);
    mesh.start([2, 3]);
    mesh.run_to(2, percent + 8);
    let vote = mesh.vote(0, 0, 2);
    mesh.run_to(4, 0);
    assert!(mesh.has_receipt(vote));
    mesh.listing(vote)
}

#[test]
fn an_epoch_has_results_only_if_it_took_votes_for_a_quarter_of_its_length() {
    assert_eq!(listing_after_healing_at(65), Some((2, Listing::Counted)));
    assert_eq!(listing_after_healing_at(80), Some((2, Listing::Late)));
}

/// Returns how a vote is listed that was sent early in epoch 1, if all lose power so far into it.
fn listing_after_a_power_cut_at(percent: u64) -> Option<(u64, Listing)> {
    let mut mesh = Mesh::new(4, EPOCH_MS);
    mesh.run_to(1, 5);
    let vote = mesh.vote(0, 0, 1);
    mesh.run_to(1, percent);
    assert!(mesh.has_receipt(vote));
    mesh.stop(0..4);
    mesh.run_to(5, 0);
    mesh.start(0..4);
    mesh.run_to(6, 0);
    mesh.listing(vote)
}

#[test]
fn a_power_cut_makes_nobody_forget_for_how_long_an_epoch_took_votes() {
    assert_eq!(
        listing_after_a_power_cut_at(30),
        Some((1, Listing::Counted))
    );
    assert_eq!(listing_after_a_power_cut_at(20), Some((1, Listing::Late)));
}

/// Validators 0 and 1 still hear the others, and learn only 1.5 s later that they are not heard.
#[test]
fn the_time_after_a_cut_in_one_direction_is_no_attendance() {
    let mut mesh = Mesh::new(4, 4_000);
    mesh.run_to(1, 5);
    let vote = mesh.vote(0, 0, 1);
    mesh.run_to(1, 15);
    mesh.network = Box::new(|now, (from, to), _| (from >= 2 || to < 2).then_some(now));
    mesh.run_to(3, 0);
    mesh.network = Box::new(|now, _, _| Some(now));
    mesh.run_to(5, 0);
    assert_eq!(mesh.listing(vote), Some((1, Listing::Late)));
}

/// Otherwise a power cut between the two would make the epoch look like an earlier release's.
#[test]
fn an_epochs_attendance_is_written_before_its_first_parcel() {
    let mut mesh = Mesh::new(4, EPOCH_MS);
    insist_after_an_outage(&mut mesh);
    for host in &mesh.hosts {
        let mut written = Vec::new();
        for record in &host.data.wal {
            match record {
                Record::Attendance(epoch, _) => written.push(*epoch),
                Record::Parcel(it) => assert!(written.contains(&it.header().epoch)),
                _ => {}
            }
        }
    }
}

fn suspend_for_ten_epochs(mesh: &mut Mesh) {
    mesh.suspended_ms = 10 * u64::from(EPOCH_MS);
    mesh.now_ms += mesh.suspended_ms;
}

#[test]
fn the_time_that_a_suspended_mesh_takes_to_set_its_clock_is_no_attendance() {
    let mut mesh = Mesh::new(4, EPOCH_MS);
    mesh.run_to(1, 5);
    let vote = mesh.vote(0, 0, 1);
    mesh.run_to(1, 15);
    suspend_for_ten_epochs(&mut mesh);
    mesh.run_to(13, 0);
    assert_eq!(mesh.listing(vote), Some((1, Listing::Late)));
}

#[test]
fn a_mesh_that_was_suspended_counts_no_overdue_vote_as_it_wakes() {
    let mut mesh = Mesh::new(4, EPOCH_MS);
    mesh.run_to(1, 5);
    let timely = mesh.vote(0, 0, 1);
    mesh.run_to(1, 50);
    suspend_for_ten_epochs(&mut mesh);
    let overdue = mesh.vote(0, 1, 1);
    mesh.run_to(13, 0);
    assert_eq!(mesh.listing(timely), Some((1, Listing::Counted)));
    assert_eq!(mesh.listing(overdue), None);
}
