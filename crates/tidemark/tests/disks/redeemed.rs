//! Every disk is lost with some receipted votes on it, and their submitters hand in the receipts.

use std::fs;
use std::process::Command;

use tidemark_client::{Client, Directory, Error, Fleet, Verdict, Vote};
use tidemark_lab::mesh::Node;
use tidemark_lab::workload::submitter_key;
use tidemark_types::api::RedeemRequest;
use tidemark_types::{Epoch, Fate, Hash, Receipt, RefusalCode};

use crate::pruning::launch_keeping_less;
use crate::rig::{PROGRAM, Rig, SEED, VALIDATORS, assert_succeeds, until};

/// A mesh, and the receipts of two fleets whose stores are `kept` and `gone`. It is about to lose their votes.
async fn with_two_receipts() -> (Rig, Vec<Receipt>) {
    let rig = Rig::start_with(|it| (it.epoch_ms, it.limits.late_window) = (1000, 2)).await;
    rig.save().await;
    let (keys, folder) = ([1, 2].map(|it| submitter_key(SEED, it)), rig.folder.path());
    let public = Vec::from_iter(keys.iter().map(|it| it.public()));
    // The votes are for the next epoch, so that the disks are lost well before its cutoff.
    let (epoch, mut receipts) = (rig.client.current_epoch().next(), Vec::new());
    for (key, store) in public.iter().zip(["kept", "gone"]) {
        let (store, keys) = (folder.join(store), [1, 2].map(|it| submitter_key(SEED, it)));
        let (fleet, _) = Fleet::open(&rig.client, &store, keys).await.unwrap();
        let vote = Vote {
            key: *key,
            project: "0".into(),
            hash: Hash([7; 32]),
        };
        let voting = fleet.vote_in(epoch, &[vote]).await.unwrap();
        receipts.push(voting.all().await.remove(0).receipt.unwrap());
    }
    (rig, receipts)
}

async fn until_it_is(rig: &Rig, receipt: &Receipt, fate: Fate) {
    let proved = async || rig.client.fate(receipt.claim()).await.ok();
    until("its fate", async || {
        proved().await.filter(|it| it.fate == fate)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fleet_and_verify_have_their_lost_votes_listed_once() {
    let (rig, receipts) = with_two_receipts().await;
    let (keys, folder) = ([1, 2].map(|it| submitter_key(SEED, it)), rig.folder.path());
    let epoch = receipts[0].claim().epoch;
    let directory = Directory::load(&rig.mesh.network.directory_file()).unwrap();
    let unaware = Client::open(&directory).unwrap();
    rig.wipe(&VALIDATORS);
    rig.rescue(&VALIDATORS);
    rig.launch_without_entries(&VALIDATORS);
    for receipt in &receipts {
        until_it_is(&rig, receipt, Fate::Redeemable).await;
        let verdict = rig.client.check_promise(receipt).await.unwrap();
        assert!(matches!(
            verdict,
            Verdict::Redeemable { .. } | Verdict::Pending
        ));
    }

    let mut forged = receipts[0].clone();
    if let Receipt::Acked { submission, .. } = &mut forged {
        submission.claim.hash = Hash::ZERO;
    }
    let post =
        async |receipts: &[Receipt]| rig.server(0).redeem(&RedeemRequest::of(receipts)).await;
    for (refused, code) in [
        (vec![forged], RefusalCode::BadSignature),
        (vec![rig.receipt().await], RefusalCode::Malformed),
        (vec![receipts[0].clone(); 257], RefusalCode::TooLarge),
    ] {
        let reply = post(&refused).await;
        assert!(
            matches!(&reply, Err(Error::Problem(it)) if it.is(code)),
            "{reply:?}"
        );
    }

    // Its client has not heard of the rescue, and it has no new vote whose receipt would tell.
    let _fleet = Fleet::open(&unaware, &folder.join("kept"), keys)
        .await
        .unwrap();
    fs::write(
        folder.join("receipt"),
        serde_json::to_vec(&receipts[1]).unwrap(),
    )
    .unwrap();
    let mut verify = Command::new(PROGRAM);
    verify
        .args(["verify", "receipt", "--wait", "--mesh"])
        .arg(rig.mesh.network.directory_file());
    assert_succeeds(verify.current_dir(folder).output().unwrap());
    until_it_is(&rig, &receipts[0], Fate::Late).await;

    // Each validator's record of those listings is damaged, so it is made again from the batches.
    rig.mesh.kill(&VALIDATORS);
    for node in VALIDATORS {
        let file = rig.mesh.network.disk(node).join("listings");
        let mut bytes = fs::read(&file).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        fs::write(file, bytes).unwrap();
    }
    rig.launch_without_entries(&VALIDATORS);
    let is_listed = async || post(&receipts).await.ok().filter(|it| it.unlisted == 0);
    until("the listings to be read again", is_listed).await;
    rig.until_final(0, rig.client.current_epoch().plus(2)).await;
    let mut listings = 0;
    for batch in (epoch.0..rig.client.current_epoch().0 - 1).map(Epoch) {
        let entries = until("a batch", async || rig.client.entries(batch).await.ok()?).await;
        listings += receipts
            .iter()
            .filter(|it| entries.position(it.claim()).is_ok())
            .count();
    }
    assert_eq!(listings, 2);
}

/// One vote is redeemed after a rescue. Once its batch is older than these validators keep, each gets a new
/// disk. They must then know that this vote is listed, and list the other.
async fn redeem_after_new_disks_for(pruners: &[Node]) {
    let (rig, receipts) = with_two_receipts().await;
    rig.wipe(&VALIDATORS);
    rig.rescue(&VALIDATORS);
    rig.launch_without_entries(&VALIDATORS);
    // How many of these receipts each validator takes for unlisted.
    let post = async |receipts: &[Receipt]| {
        let mut unlisted = Vec::new();
        for index in 0..4 {
            let reply = rig.server(index).redeem(&RedeemRequest::of(receipts)).await;
            unlisted.push(reply.ok().map(|it| it.unlisted));
        }
        unlisted
    };
    let is_listed = async |receipts| (post(receipts).await == [Some(0); 4]).then_some(());
    until("the first vote's listing", async || {
        is_listed(&receipts[..1]).await
    })
    .await;
    let first = rig.listing(&receipts[0]).await;
    for &node in pruners {
        rig.mesh.kill(&[node]);
        launch_keeping_less(&rig, node);
    }
    for &node in pruners {
        let route = format!("/v1/batches/{first}/binary");
        let is_gone = async || {
            rig.status(node).await?;
            rig.mesh.get(node, &route).await.err()?;
            rig.status(node)
                .await
                .filter(|it| it.history.kept_from > first)
        };
        until("that batch to go", is_gone).await;
    }
    for &node in pruners {
        rig.wipe(&[node]);
        launch_keeping_less(&rig, node);
        rig.resume(&[]).await;
    }

    let mut is_redeemed = false;
    for _ in 0..15 {
        is_redeemed = is_listed(&receipts).await.is_some();
        if is_redeemed {
            break;
        }
        let next = until("its status", async || rig.status(VALIDATORS[0]).await)
            .await
            .next;
        rig.until_final(0, next).await;
    }
    assert!(is_redeemed, "a posted receipt is never listed");
    for epoch in (first.0 + 1..rig.client.current_epoch().0 - 1).map(Epoch) {
        let entries = until("a batch", async || rig.client.entries(epoch).await.ok()?).await;
        assert!(entries.position(receipts[0].claim()).is_err());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn new_disks_that_keep_little_redeem_a_receipt_while_one_validator_keeps_everything() {
    redeem_after_new_disks_for(&VALIDATORS[1..]).await;
}

/// An open bug: see journal/bugs/rescues/new-disks-never-redeem.md.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "a posted receipt is never listed")]
async fn and_even_if_none_does() {
    redeem_after_new_disks_for(&VALIDATORS).await;
}
