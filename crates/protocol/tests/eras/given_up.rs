//! A rescue contradicts no batch that it loses, and lists the votes of those. See `journal/given-up-epochs.md`.

use std::sync::Arc;

use tidemark_protocol::{Input, Listings, Message, Packet, Petition, ShellInput};
use tidemark_types::api::RedeemRequest;
use tidemark_types::*;

use crate::redemptions::listings;
use crate::world::{FOUNDERS, World};

/// One vote in each of six epochs that the log misses, and their batches. The last resort then gives those up.
fn after_the_last_resort() -> (World, Vec<Receipt>, Vec<Arc<FinalBatch>>) {
    let mut world = World::new();
    world.run_for(3);
    world.log_is_up = false;
    let receipts = Vec::from_iter((0..6).map(|_| {
        let receipt = world.submit(0).unwrap();
        world.run_until(|it| it.hosts[0].data.next() > receipt.deadline());
        receipt
    }));
    let batch = |it: &Receipt| world.hosts[0].data.archive[&it.deadline()].clone();
    let lost = Vec::from_iter(receipts.iter().map(batch));
    world.wipe(&FOUNDERS);
    world.run_for(2);
    world.rescue(&FOUNDERS);
    world.log_is_up = true;
    world.start(&FOUNDERS);
    world.run_for(12);
    (world, receipts, lost)
}

fn post(world: &mut World, receipts: &[Receipt]) {
    let request = RedeemRequest::of(receipts);
    assert_eq!(request.verify(&world.log.genesis), Ok(()));
    world.hosts[1].heard.push(ShellInput::Redeem(request));
    world.run_for(4);
}

#[test]
fn what_stands_in_for_a_lost_batch_says_so_and_proves_no_vote_absent() {
    let (world, receipts, lost) = after_the_last_resort();
    let log = &world.log;
    for (receipt, lost) in receipts.iter().zip(lost) {
        assert!(lost.results[0].hash.is_some());
        let (claim, header) = (receipt.claim(), log.archive[&lost.epoch()].header());
        assert!(header.is_given_up() && !header.is_attested());
        let batches = log.archive.range(claim.window(&log.genesis));
        let proofs = Vec::from_iter(batches.filter_map(|it| FateProof::new(it.1, claim)));
        assert_eq!(
            Fate::verify(&log.genesis, claim, &proofs),
            Ok(Fate::Redeemable)
        );
    }
    assert!(log.last().unwrap().header().is_attested());
}

/// The only submitter is a majority of all the keys, which is enough in any other troubled epoch.
#[test]
fn a_reopened_epoch_publishes_no_hash() {
    let mut world = World::new();
    world.run_for(3);
    let epoch = world.submit(0).unwrap().deadline();
    world.rescue(&FOUNDERS);
    world.start(&FOUNDERS);
    world.assert_resumes(&FOUNDERS);
    let result = world.log.archive[&epoch].results[0];
    assert_eq!((result.backers, result.hash), (1, None));
}

#[test]
fn the_receipts_of_lost_batches_are_redeemed_once_although_everyone_deletes_old_batches() {
    let (mut world, receipts, lost) = after_the_last_resort();
    let (claim, batch) = (*receipts[5].claim(), &lost[5]);
    let listed = Receipt::Listed {
        claim,
        proof: batch.prove_entry(&claim).unwrap(),
        batch: batch.signed.clone(),
    };
    (world.hosts.iter_mut()).for_each(|it| it.keep_epochs = Some(1));
    for posted in [&receipts[..5], &[listed], &receipts] {
        world.run_for(8);
        for host in &mut world.hosts {
            host.data.listings = decode(&encode(&host.data.listings)).unwrap();
        }
        world.start(&FOUNDERS);
        post(&mut world, posted);
        for receipt in posted {
            assert_eq!(listings(&world, receipt.claim()), [Listing::Late]);
        }
    }
}

#[test]
fn a_vote_that_was_sent_again_in_time_is_not_redeemed_as_well() {
    let mut world = World::new();
    world.run_for(2);
    world.log_is_up = false;
    world.run_for(5);
    let receipt = world.submit(0).unwrap();
    world.wipe(&FOUNDERS);
    world.run_for(1);
    world.rescue(&FOUNDERS);
    world.log_is_up = true;
    world.start(&FOUNDERS);
    world.run_until(|it| it.log.next() > receipt.deadline());
    world.submit_for(0, receipt.claim().epoch).unwrap();
    world.run_for(12);
    post(&mut world, std::slice::from_ref(&receipt));
    assert!(
        world.log.archive[&receipt.deadline()]
            .header()
            .is_given_up()
    );
    assert_eq!(listings(&world, receipt.claim()), [Listing::Late]);
}

#[test]
fn nothing_that_the_rescued_mesh_signed_is_redeemable() {
    let (mut world, receipts, _) = after_the_last_resort();
    let receipt = world.submit(0).unwrap();
    world.run_for(8);
    let (genesis, listings) = (&world.log.genesis, &world.hosts[1].data.listings);
    let [mut old, mut new] = [&receipts[5], &receipt].map(|it| *it.claim());
    (old.hash, new.hash) = (Hash::ZERO, Hash::ZERO);
    assert!(listings.may_redeem(genesis, &old) && !listings.may_redeem(genesis, &new));
    assert!(RedeemRequest::of(&[receipt]).verify(genesis).is_err());
}

#[test]
fn the_last_releases_listings_keep_their_bytes() {
    let stored = encode(&(7u64, 0u32));
    assert_eq!(encode(&decode::<Listings>(&stored).unwrap()), stored);
    assert!(decode::<Listings>(&[&stored[..], &[0]].concat()).is_err());
}

/// The rescue undoes the bundle's second project, and the disk that kept it returns much later.
#[test]
fn a_disks_vote_is_redeemed_although_a_lost_amendment_allowed_the_rest_of_its_bundle() {
    let mut world = World::with_registrar();
    world.run_for(2);
    world.log_is_up = false;
    world.add_a_project();
    let receipt = world.submit_bundle(0).unwrap();
    world.stop(&[0]);
    world.wipe(&[1, 2, 3]);
    world.run_for(1);
    world.rescue(&[1, 2, 3]);
    world.log_is_up = true;
    world.start(&[1, 2, 3]);
    world.run_for(12);
    world.start(&[0]);
    world.run_for(8);
    assert_eq!(listings(&world, receipt.claim()), [Listing::Late]);
    let entries = world.log.archive.values().flat_map(|it| it.entries.iter());
    assert_eq!(entries.count(), 1);
}

/// The contract could not follow a handover that has no attestation.
#[test]
fn a_change_of_committee_waits_for_a_batch_that_is_attested() {
    let mut world = World::new();
    world.start(&[4]);
    world.run_for(3);
    world.rescue(&FOUNDERS);
    world.tamper = Box::new(|_, _, it| !matches!(it, Message::BatchSignatures(_)));
    world.start(&FOUNDERS);
    world.run_for(1);
    world.amend(&[0, 1, 2, 4]);
    world.run_for_ms(300);
    world.tamper = Box::new(|_, _, _| true);
    world.run_for(10);
    let mut headers = world.log.archive.values().map(|it| it.header());
    assert!(
        headers
            .find(|it| it.handover.is_some())
            .unwrap()
            .is_attested()
    );
}

/// The vote's window reaches the second rescue, but the epoch that is said to carry it was never given up.
#[test]
fn a_key_that_was_revoked_between_two_rescues_gets_nothing_redeemed() {
    let mut world = World::with_registrar();
    let rescue = |world: &mut World| {
        world.rescue(&FOUNDERS);
        world.start(&FOUNDERS);
        world.run_for(10);
    };
    world.run_for(3);
    let mut claim = *world.submit(0).unwrap().claim();
    rescue(&mut world);
    let change = Change::Registry(RegistryChange {
        projects: Vec::new(),
        submitters: vec![Registration {
            submitter: claim.submitter,
            key: None,
            projects: Arc::default(),
        }],
    });
    let eras = world.log.genesis.in_era(world.log.genesis.newest());
    let amendment = eras.draft(change, world.epoch().plus(5));
    world.hand_in(&FOUNDERS, &amendment.sign(&eras, [&world.submitter]).into());
    world.run_for(12);
    world.submit(0).expect_err("the key was never revoked");
    claim.epoch = world.log.next().minus(1);
    rescue(&mut world);

    let vote = claim.sign(&world.log.genesis, &world.submitter);
    assert!(world.log.genesis.is_redeemable(&claim));
    let petition = Arc::new(Petition {
        receipts: Vec::new(),
        bundles: vec![(claim.epoch, vec![vote])],
    });
    for host in &mut world.hosts[1..4] {
        let packet = Packet {
            position: None,
            messages: vec![Message::Petition(petition.clone())],
        };
        (host.inbox).push((2 * Rescue::STRIDE, Input::Packet(ValidatorId(0), packet)));
    }
    world.run_for(4);
    assert_eq!(listings(&world, &claim), []);
}
