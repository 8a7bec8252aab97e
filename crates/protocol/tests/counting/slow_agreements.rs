//! Agreements that take longer than an epoch, or than all the open epochs together.

use std::ops::Range;

use tidemark_protocol::Message;
use tidemark_types::{Epoch, Listing};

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
    assert!(counted.len() >= 12);
}

#[test]
fn votes_count_with_epochs_of_200_ms_and_two_of_seven_validators_down() {
    let mut mesh = Mesh::new(7, 200);
    mesh.network = Box::new(|now, _, _| Some(now + 100));
    mesh.run_to(20, 0);
    mesh.stop([5, 6]);
    let counted = vote_in(&mut mesh, 100..300);
    assert!(counted.len() >= 80);
}

/// See journal/bugs/stalls/gaps-outlast-a-slow-spell.md.
#[test]
#[should_panic(expected = "votes count within two epochs of the spell's end")]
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
