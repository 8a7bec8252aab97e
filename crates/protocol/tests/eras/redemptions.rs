//! Votes that a rescued mesh went on without are listed once, however late they turn up.

use std::sync::Arc;

use tidemark_protocol::{Input, Message, Packet, Petition, Remains, ShellInput};
use tidemark_types::api::RedeemRequest;
use tidemark_types::{Claim, Hash, Listing, Receipt, Rescue, Submission, ValidatorId};

use crate::world::{FOUNDERS, World};

const SIGNERS: [usize; 3] = [1, 2, 3];

/// Only machine 0 kept the receipt's parcel, and the others have gone on past its window.
fn rescued_without_the_parcel(keep_epochs: Option<u64>) -> (World, Receipt) {
    let mut world = World::new();
    world.run_for(3);
    let receipt = world.submit(0).unwrap();
    world.stop(&[0]);
    world.wipe(&SIGNERS);
    world.rescue(&SIGNERS);
    (world.hosts.iter_mut()).for_each(|it| it.keep_epochs = keep_epochs);
    world.start(&SIGNERS);
    world.run_for(20);
    assert_eq!(listings(&world, receipt.claim()), []);
    (world, receipt)
}

pub fn listings(world: &World, claim: &Claim) -> Vec<Listing> {
    let entries = world.log.archive.values().flat_map(|it| it.entries.iter());
    Vec::from_iter(entries.filter(|it| it.claim == *claim).map(|it| it.listing))
}

fn post(world: &mut World, hosts: &[usize], receipt: &Receipt) {
    for &host in hosts {
        let request = RedeemRequest::of(std::slice::from_ref(receipt));
        world.hosts[host].heard.push(ShellInput::Redeem(request));
    }
}

/// Has validator 0 send a petition for these submissions, as if the receipt's epoch had carried them.
fn petition(world: &mut World, host: usize, receipt: &Receipt, submissions: Vec<Submission>) {
    let petition = Petition {
        receipts: Vec::new(),
        bundles: vec![(receipt.deadline(), submissions)],
    };
    let packet = Packet {
        position: None,
        messages: vec![Message::Petition(Arc::new(petition))],
    };
    let input = Input::Packet(ValidatorId(0), packet);
    world.hosts[host].inbox.push((Rescue::STRIDE, input));
}

// A limit of the fault model: journal/redeeming.md
#[test]
#[should_panic(expected = "a receipted vote is never listed")]
fn a_vote_is_listed_although_neither_its_disk_nor_its_receipt_comes_back() {
    let mut world = World::new();
    world.run_for(3);
    let receipt = world.submit(0).unwrap();
    world.stop(&[0]);
    world.wipe(&SIGNERS);
    world.rescue(&SIGNERS);
    world.start(&SIGNERS);
    world.run_for(20);
    assert!(world.log.next() > *receipt.claim().window(&world.log.genesis).end());
    let is_listed = !listings(&world, receipt.claim()).is_empty();
    assert!(is_listed, "a receipted vote is never listed");
}

#[test]
fn a_posted_receipt_is_listed_once_although_everyone_deletes_old_batches_and_restarts() {
    let (mut world, receipt) = rescued_without_the_parcel(Some(1));
    post(&mut world, &[1], &receipt);
    world.run_for(3);
    assert_eq!(listings(&world, receipt.claim()), [Listing::Late]);
    world.run_for(12);
    let archive = &world.hosts[1].data.archive;
    assert!(!archive.values().any(|it| it.lists(receipt.claim())));
    world.start(&FOUNDERS);
    post(&mut world, &FOUNDERS, &receipt);
    world.run_for(8);
    assert_eq!(listings(&world, receipt.claim()), [Listing::Late]);
    // The disk that returned cannot read the deleted batches, and is told that it may stop asking.
    world.tamper = Box::new(|_, _, message| {
        assert!(!matches!(message, Message::Petition(_)));
        true
    });
    world.run_for(3);
    world.assert_resumes(&FOUNDERS);
}

#[test]
fn a_returning_disk_has_its_vote_listed_although_the_batches_since_the_rescue_are_deleted() {
    let (mut world, receipt) = rescued_without_the_parcel(Some(1));
    world.start(&[0]);
    world.run_for(8);
    assert_eq!(listings(&world, receipt.claim()), [Listing::Late]);
    world.assert_resumes(&FOUNDERS);
}

#[test]
fn validators_that_have_lost_their_listings_abstain_and_sign_the_same_batches() {
    let (mut world, receipt) = rescued_without_the_parcel(Some(1));
    for forgetful in [&[3][..], &SIGNERS] {
        for &host in forgetful {
            world.hosts[host].data.listings = Default::default();
        }
        world.start(forgetful);
        post(&mut world, &SIGNERS, &receipt);
        world.run_for(15);
        assert_eq!(listings(&world, receipt.claim()), [Listing::Late]);
        world.assert_resumes(&SIGNERS);
    }
}

#[test]
fn a_receipt_is_redeemed_by_a_later_committee_and_not_again_after_another_rescue() {
    const NEWCOMERS: [usize; 4] = [4, 5, 6, 7];
    let (mut world, receipt) = rescued_without_the_parcel(None);
    world.start(&NEWCOMERS);
    world.amend(&NEWCOMERS);
    world.run_for(15);
    assert_eq!(world.log.genesis.newest().number(), Rescue::STRIDE + 1);
    for _ in 0..2 {
        post(&mut world, &[5], &receipt);
        world.run_for(10);
        assert_eq!(listings(&world, receipt.claim()), [Listing::Late]);
        world.wipe(&NEWCOMERS[1..]);
        world.rescue(&NEWCOMERS);
        world.start(&NEWCOMERS);
    }
}

/// Nobody can search for the first rescue's vote any more, so its petition is never settled.
#[test]
fn a_receipt_that_cannot_be_redeemed_keeps_no_other_waiting() {
    let (mut world, stuck) = rescued_without_the_parcel(Some(1));
    let receipt = world.submit(1).unwrap();
    world.wipe(&SIGNERS);
    world.rescue(&SIGNERS);
    world.start(&SIGNERS);
    world.run_for(10);
    post(&mut world, &SIGNERS, &stuck);
    world.run_for(2);
    assert_eq!(listings(&world, receipt.claim()), []);
    post(&mut world, &SIGNERS, &receipt);
    world.run_for(7);
    assert_eq!(listings(&world, stuck.claim()), []);
    assert_eq!(listings(&world, receipt.claim()), [Listing::Late]);
}

/// The disk returns after its validator has left the committee, so its process has no peers.
#[test]
fn a_leavers_parcels_are_posted_and_listed() {
    let (mut world, receipt) = rescued_without_the_parcel(None);
    world.start(&[4]);
    world.amend(&[1, 2, 3, 4]);
    world.run_for(15);
    world.start(&[0]);
    world.run_for(5);
    assert_eq!(listings(&world, receipt.claim()), []);
    let request = RedeemRequest {
        receipts: Vec::new(),
        parcels: world.hosts[0].parcels_to_post(),
    };
    assert_eq!(request.verify(&world.log.genesis), Ok(()));
    world.hosts[1].heard.push(ShellInput::Redeem(request));
    world.run_for(3);
    assert_eq!(listings(&world, receipt.claim()), [Listing::Late]);
}

/// No reader can know that the replaced batches had opened its epoch, so it is not redeemable.
#[test]
fn a_vote_of_an_epoch_that_a_replaced_batch_opened_is_submitted_again_within_its_window() {
    let mut world = World::new();
    world.run_for(2);
    world.log_is_up = false;
    world.run_for(5);
    let receipt = world.submit(0).unwrap();
    world.stop(&[0]);
    world.wipe(&SIGNERS);
    world.rescue(&SIGNERS);
    world.log_is_up = true;
    world.start(&SIGNERS);
    world.run_until(|it| it.log.next() > receipt.deadline());
    world.start(&[0]);
    world.run_for(8);
    assert!(!world.log.genesis.is_redeemable(receipt.claim()));
    assert_eq!(listings(&world, receipt.claim()), [Listing::Late]);
}

#[test]
fn a_batch_that_redeemed_a_vote_is_computed_again_from_a_disk_that_signed_it() {
    let (mut world, receipt) = rescued_without_the_parcel(None);
    post(&mut world, &[1], &receipt);
    world.run_until(|it| it.log.last().unwrap().lists(receipt.claim()));
    let (log, anchored) = (&world.log, world.log.last().unwrap());
    let remains = &Remains::by_epoch(&world.hosts[1].data.wal)[&anchored.epoch()];
    let earlier = |epoch| log.archive.get(&epoch).cloned();
    let again = remains.salvage(
        (&log.genesis, &anchored.signed),
        &world.hosts[1].secrets.recipes,
        earlier,
    );
    assert_eq!(again.as_ref(), Some(&**anchored));
}

#[test]
fn a_liar_gets_nothing_forged_or_out_of_its_window_listed_and_only_so_many_of_its_own_votes() {
    let (mut world, receipt) = rescued_without_the_parcel(None);
    let vote = |epoch, number: u32| {
        let hash = Hash::of(&number.to_le_bytes());
        let claim = Claim {
            epoch,
            hash,
            ..*receipt.claim()
        };
        claim.sign(&world.log.genesis, &world.submitter)
    };
    let mut votes = Vec::from_iter((0..300).map(|it| vote(receipt.deadline(), it)));
    votes[0].claim.hash = Hash::ZERO;
    votes[1] = vote(receipt.deadline().plus(9), 1);
    for some in votes.chunks(200) {
        for host in SIGNERS {
            petition(&mut world, host, &receipt, some.into());
        }
        world.run_for(3);
    }
    let counts = Vec::from_iter(votes.iter().map(|it| listings(&world, &it.claim).len()));
    assert_eq!(
        (&counts[..2], counts.iter().sum()),
        (&[0, 0][..], 4 * 64usize)
    );
    post(&mut world, &[1], &receipt);
    world.run_for(3);
    assert_eq!(listings(&world, receipt.claim()), [Listing::Late]);
}
