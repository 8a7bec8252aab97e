//! The last resort loses batches, but contradicts none of them, and their receipts are redeemed.

use std::fs;
use std::process::Command;

use tidemark_client::{Fleet, Verdict, Vote};
use tidemark_lab::mesh::Node;
use tidemark_lab::workload::submitter_key;
use tidemark_types::{Fate, Hash, ValidatorId};

use crate::rig::{PROGRAM, Rig, SEED, VALIDATORS, assert_succeeds, until};

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_batchs_epoch_is_unknown_and_a_fleet_and_verify_have_its_votes_listed() {
    let rig = Rig::start_with(|it| (it.epoch_ms, it.limits.late_window) = (1000, 2)).await;
    rig.save().await;
    rig.mesh.kill(&[Node::Anchor]);
    // The rescue will reopen none of the epochs after this one.
    let (client, folder) = (&rig.client, rig.folder.path());
    let window = client.genesis().limits().window;
    rig.until_final(0, client.current_epoch().plus(window))
        .await;
    let open = async |store| {
        let keys = [1, 2].map(|it| submitter_key(SEED, it));
        (Fleet::open(client, &folder.join(store), keys)
            .await
            .unwrap())
        .0
    };
    let (epoch, mut receipts) = (client.current_epoch().next(), Vec::new());
    for (number, store) in [(1, "kept"), (2, "gone")] {
        let vote = Vote {
            key: submitter_key(SEED, number).public(),
            project: "0".into(),
            hash: Hash([7; 32]),
        };
        let fleet = open(store).await;
        let voting = fleet.vote_in(epoch, &[vote]).await.unwrap();
        receipts.push(voting.all().await.remove(0).receipt.unwrap());
    }
    let claims = Vec::from_iter(receipts.iter().map(|it| *it.claim()));
    rig.until_final(0, epoch.plus(3)).await;
    rig.wipe(&VALIDATORS);
    rig.resume_anchor().await;
    rig.rescue(&VALIDATORS);
    rig.launch_without_entries(&VALIDATORS);

    let fates = async || client.outcomes(&claims, ValidatorId(0)).await.ok();
    rig.save().await;
    assert_eq!(until("their fates", fates).await, [Fate::Redeemable; 2]);
    let verdict = client.check_promise(&receipts[0]).await.unwrap();
    assert!(matches!(verdict, Verdict::Redeemable { .. }), "{verdict:?}");
    let first = client.eras().last_restart().unwrap().epoch;
    for epoch in [first, epoch] {
        let batch = client.batch(epoch).await.unwrap().unwrap();
        assert!(batch.batch.header.is_given_up());
        let route = format!("/v1/batches/{epoch}/attestation");
        assert!(rig.mesh.get(VALIDATORS[0], &route).await.is_err());
    }

    let _fleet = open("kept").await;
    let receipt = serde_json::to_vec(&receipts[1]).unwrap();
    fs::write(folder.join("receipt"), receipt).unwrap();
    let mut verify = Command::new(PROGRAM);
    verify.args(["verify", "receipt", "--wait", "--mesh"]);
    verify.arg(rig.mesh.network.directory_file());
    assert_succeeds(verify.current_dir(folder).output().unwrap());
    let are_late = async || fates().await.filter(|it| *it == [Fate::Late; 2]);
    until("both to be listed", are_late).await;

    let keys = [1, 2].map(|it| submitter_key(SEED, it).public());
    let scores = client.scores(&keys, epoch..=epoch, |_, _| {}).await;
    assert!((scores.unwrap().iter()).all(|it| it.unwrap().late == 1));
}
