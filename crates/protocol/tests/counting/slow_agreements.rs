//! Agreements that take longer than an epoch, or than all the open epochs together.

use std::ops::Range;

use tidemark_protocol::Message;
use tidemark_types::{Epoch, Listing, Schedule};

use crate::mesh::Mesh;

/// Sends a vote in the middle of each of these epochs, and returns the epochs in which it counted.
/// Every receipt must be honoured.
fn vote_in(mesh: &mut Mesh, epochs: Range<u64>) -> Vec<u64> {
    let vote = |epoch| {
        mesh.run_to(epoch, 50);
        mesh.vote(0, 0, epoch)
    };
    let votes = Vec::from_iter(epochs.clone().map(vote));
    while mesh.status(0).next_epoch < Epoch(epochs.end + 4) {
        assert!(mesh.genesis.epoch_at(mesh.now_ms).0 < epochs.end + 100);
        mesh.tick();
    }
    let mut counted = Vec::new();
    for vote in votes {
        let listing = mesh.listing(vote);
        assert!(listing.is_some() || !mesh.has_receipt(vote));
        if mesh.has_receipt(vote) && listing == Some((vote.epoch.0, Listing::Counted)) {
            counted.push(vote.epoch.0);
        }
    }
    println!("{} of {epochs:?} counted: {counted:?}", counted.len());
    counted
}

/// Holds back the ballots of each epoch until `until_ms` says, given that epoch.
fn hold_ballots(mesh: &mut Mesh, until_ms: impl Fn(u64) -> u64 + 'static) {
    mesh.network = Box::new(move |now, _, message| match message {
        Message::Ballot(epoch, _) => Some(now.max(until_ms(epoch.0))),
        _ => Some(now),
    });
}

#[test]
fn every_timely_vote_counts_although_each_agreement_takes_15_s() {
    let mut mesh = Mesh::new(4, 12_000);
    hold_ballots(&mut mesh, |epoch| (epoch + 1) * 12_000 + 15_000);
    mesh.run_to(2, 20);
    assert_eq!(mesh.has_results(0), None);
    assert_eq!(vote_in(&mut mesh, 3..20), Vec::from_iter(3..20));
}

#[test]
fn one_agreement_that_stalls_for_a_minute_costs_no_later_epoch() {
    let mut mesh = Mesh::new(4, 12_000);
    hold_ballots(&mut mesh, |epoch| if epoch == 1 { 84_000 } else { 0 });
    let counted = vote_in(&mut mesh, 1..16);
    assert_eq!(counted, Vec::from_iter((1..4).chain(7..16)));
}

#[test]
fn votes_count_again_although_each_agreement_outlasts_all_the_open_epochs() {
    let mut mesh = Mesh::new(4, 12_000);
    hold_ballots(&mut mesh, |epoch| (epoch + 1) * 12_000 + 45_000);
    let counted = vote_in(&mut mesh, 20..50);
    assert_eq!(counted, Vec::from_iter(20..50));
}

#[test]
fn votes_count_with_epochs_of_200_ms_and_two_of_seven_validators_down() {
    let mut mesh = Mesh::new(7, 200);
    mesh.network = Box::new(|now, _, _| Some(now + 100));
    mesh.run_to(20, 0);
    mesh.stop([5, 6]);
    let counted = vote_in(&mut mesh, 100..300);
    assert_eq!(counted, Vec::from_iter(100..300));
}

#[test]
fn votes_count_soon_after_a_long_spell_of_slow_agreements_has_ended() {
    let mut mesh = Mesh::new(4, 12_000);
    hold_ballots(&mut mesh, |epoch| {
        ((epoch + 1) * 12_000 + 45_000).min(40 * 12_000)
    });
    let counted = vote_in(&mut mesh, 42..64);
    assert!(counted.ends_with(&[61, 62, 63]));
    assert_eq!(
        counted,
        Vec::from_iter(42..64),
        "votes count within two epochs of the spell's end"
    );
}

/// How many epochs each of validator 0's batches leaves open.
fn widths(mesh: &Mesh) -> Vec<usize> {
    let batches = mesh.hosts[0].data.archive.values();
    batches.map(|it| it.header().schedule.open.len()).collect()
}

#[test]
fn every_timely_vote_counts_although_each_agreement_takes_twenty_epochs() {
    let mut mesh = Mesh::new(4, 2_000);
    hold_ballots(&mut mesh, |epoch| (epoch + 21) * 2_000);
    assert_eq!(vote_in(&mut mesh, 70..130), Vec::from_iter(70..130));
    assert!(mesh.status(0).next_epoch.0 + 22 > mesh.now_ms / 2_000);
}

#[test]
fn and_although_every_message_takes_most_of_an_epoch() {
    let mut mesh = Mesh::new(4, 2_000);
    mesh.run_to(3, 0);
    mesh.network = Box::new(|now, _, _| Some(now + 1_500));
    assert_eq!(vote_in(&mut mesh, 14..70), Vec::from_iter(14..70));
}

#[test]
fn agreements_that_outlast_the_most_open_epochs_still_leave_votes_that_count() {
    let mut mesh = Mesh::new(4, 1_000);
    hold_ballots(&mut mesh, |epoch| (epoch + 51) * 1_000);
    assert!(vote_in(&mut mesh, 300..500).len() >= 50);
    assert_eq!(widths(&mesh).into_iter().max(), Some(Schedule::MOST_OPEN));
}

#[test]
fn and_so_do_batches_that_are_signed_more_slowly_than_epochs_pass() {
    let mut mesh = Mesh::new(4, 1_000);
    mesh.network = Box::new(|now, _, message| match message {
        Message::BatchSignatures(_) => Some(now + 1_200),
        _ => Some(now),
    });
    assert!(vote_in(&mut mesh, 10..600).len() >= 300);
}

#[test]
fn the_open_epochs_are_as_few_as_before_once_agreements_are_quick_again() {
    let mut mesh = Mesh::new(4, 2_000);
    hold_ballots(&mut mesh, |epoch| (epoch + 5).min(20) * 2_000);
    mesh.run_to(34, 50);
    let widths = widths(&mesh);
    assert!(widths[15] > 5 && widths.ends_with(&[3; 3]), "{widths:?}");
}

#[test]
fn one_agreement_that_stalls_for_long_opens_only_a_few_more() {
    let mut mesh = Mesh::new(4, 2_000);
    hold_ballots(&mut mesh, |epoch| if epoch == 1 { 100_000 } else { 0 });
    assert_eq!(vote_in(&mut mesh, 51..60), Vec::from_iter(51..60));
    assert!(widths(&mesh).into_iter().max() <= Some(7));
}

#[test]
fn an_outage_opens_no_more_epochs_than_usual() {
    let mut mesh = Mesh::new(4, 4_000);
    mesh.network = Box::new(|now, _, _| (!(9_000..60_000).contains(&now)).then_some(now));
    assert_eq!(vote_in(&mut mesh, 17..20), [17, 18, 19]);
    assert_eq!(widths(&mesh).into_iter().max(), Some(3));
}

/// The last release would make other batches from such digests, if it could read them.
#[test]
fn no_more_epochs_are_opened_while_the_mesh_can_go_back_to_the_last_release() {
    let mut mesh = Mesh::on_trial(4, 2_000);
    mesh.complete_upgrade([3]);
    hold_ballots(&mut mesh, |epoch| (epoch + 5) * 2_000);
    assert!(vote_in(&mut mesh, 20..50).len() >= 9);
    assert_eq!(widths(&mesh).into_iter().max(), Some(3));
    mesh.complete_upgrade(0..3);
    assert_eq!(vote_in(&mut mesh, 90..110), Vec::from_iter(90..110));
}

// Open bug: journal/bugs/load/epoch-opens-too-late.md
#[test]
#[should_panic(expected = "the open epochs ran out")]
fn every_timely_vote_counts_although_one_agreement_stalls_for_a_minute() {
    let mut mesh = Mesh::new(4, 12_000);
    hold_ballots(&mut mesh, |epoch| if epoch == 1 { 84_000 } else { 0 });
    let counted = vote_in(&mut mesh, 1..9);
    assert_eq!(counted, Vec::from_iter(1..9), "the open epochs ran out");
}
