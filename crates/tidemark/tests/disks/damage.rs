//! Tests in which a few validators' disks are full, damaged or wiped.

use std::fs;
use std::os::unix::fs::FileExt;
use std::process::Command;

use tidemark_lab::mesh::Node;
use tidemark_types::{Epoch, FinalBatch};
use tokio::time::sleep;

use crate::rig::{EPOCH, PROGRAM, Rig, VALIDATORS, assert_fails_saying, until};

#[tokio::test]
async fn a_sound_mesh_logs_no_warning() {
    let rig = Rig::start().await;
    for _ in 0..5 {
        rig.save().await;
    }
    for log in rig.mesh.network.nodes().map(|node| rig.log(node)) {
        assert!(
            log.contains("INFO") && !log.contains("WARN") && !log.contains("ERROR"),
            "{log}"
        );
    }
}

#[tokio::test]
async fn the_metric_behind_the_quorum_alerts_counts_nobody_who_is_recovering() {
    let rig = Rig::start().await;
    let all_say = async |voting: usize| {
        let lines = [
            "tidemark_peers_reachable 3".into(),
            format!("tidemark_validators_voting {voting}"),
        ];
        for node in VALIDATORS {
            until("the count to be right", async || {
                let page = rig.mesh.get(node, "/metrics").await.ok()?;
                let has = |line: &String| page.lines().any(|it| it == line);
                lines.iter().all(has).then_some(())
            })
            .await;
        }
    };
    all_say(4).await;
    // With two disks lost there is no quorum, so both stay recovering.
    rig.wipe(&VALIDATORS[..2]);
    rig.launch(&VALIDATORS[..2]);
    all_say(2).await;
}

#[tokio::test]
async fn a_full_disk_stops_a_validator_with_a_sentence_and_it_goes_on_once_there_is_room() {
    let rig = Rig::start().await;
    let receipt = rig.save().await;
    let node = VALIDATORS[0];
    rig.mesh.kill(&[node]);

    // A limit on the size of files needs no root, and fails a write halfway, as a full disk does.
    let blocks = rig.mesh.disk(node).bytes() / 512 + 40;
    let script = format!("trap '' XFSZ; ulimit -f {blocks}; exec \"$0\" validator --config \"$1\"");
    let mut cramped = Command::new("sh");
    cramped
        .args(["-c", &script, PROGRAM])
        .arg(rig.mesh.network.config(node));
    assert_fails_saying(
        cramped.output().unwrap(),
        "is full: make room and start again",
    );

    rig.resume(&[node]).await;
    assert!(
        !rig.log(node).contains("recovering"),
        "it should have forgotten nothing"
    );
    rig.mesh.kill(&[VALIDATORS[1]]);
    rig.save().await;
    rig.expect_kept(&receipt).await;
}

#[tokio::test]
async fn a_batch_found_damaged_is_never_served_and_is_refilled_from_peers() {
    let rig = Rig::start().await;
    // Far enough on that opening the archive no longer reads its first batch.
    until("20 epochs", async || {
        rig.server(0).header(Epoch(20)).await.ok()?
    })
    .await;
    let node = VALIDATORS[0];
    let archive = rig.mesh.network.disk(node).join("batches.records");
    fs::File::options()
        .write(true)
        .open(archive)
        .unwrap()
        .write_all_at(&[0xff; 8], 60)
        .unwrap();

    assert!(rig.server(0).batch_bytes(Epoch(0)).await.is_err());
    let bytes = until("a refill", async || {
        rig.server(0).batch_bytes(Epoch(0)).await.ok()
    })
    .await;
    let batch = FinalBatch::from_untrusted(rig.client.genesis(), &bytes).unwrap();
    assert_eq!(batch.header().hash(), rig.anchored().await[0]);
    assert!(rig.log(node).contains("the archive is damaged"));

    rig.resume(&[]).await;
    rig.mesh.kill(&[VALIDATORS[1]]);
    rig.save().await;
}

#[tokio::test]
async fn damage_to_the_last_batches_is_noticed_although_the_wal_is_sound() {
    let rig = Rig::start().await;
    let receipt = rig.save().await;
    let last = Epoch(receipt.deadline().0 + 10);
    until("ten more epochs", async || {
        rig.server(0).header(last).await.ok()?
    })
    .await;
    let node = VALIDATORS[0];
    rig.mesh.kill(&[node]);
    let archive = rig.mesh.network.disk(node).join("batches.records");
    let archive = fs::File::options().write(true).open(archive).unwrap();
    archive
        .write_all_at(&[0xff; 512], archive.metadata().unwrap().len() - 1024)
        .unwrap();

    rig.resume(&[node]).await;
    assert!(
        rig.log(node).contains("recovering"),
        "it should have noticed"
    );
    for (epoch, hash) in (0..=last.0).map(Epoch).zip(rig.anchored().await) {
        assert_eq!(
            rig.server(0).header(epoch).await.unwrap().unwrap().hash,
            hash
        );
    }
    rig.mesh.kill(&[VALIDATORS[1]]);
    rig.save().await;
    rig.expect_kept(&receipt).await;
}

#[tokio::test]
async fn rot_in_old_batches_on_every_disk_stops_nobody_and_is_mended_for_good() {
    let rig = Rig::start().await;
    for index in 0..4 {
        until("100 epochs", async || {
            rig.server(index).header(Epoch(100)).await.ok()?
        })
        .await;
    }
    for (fifth, node) in (1..).zip(VALIDATORS) {
        let archive = rig.mesh.network.disk(node).join("batches.records");
        let archive = fs::File::options().write(true).open(archive).unwrap();
        let offset = archive.metadata().unwrap().len() * fifth / 5;
        archive.write_all_at(&[0xff; 512], offset).unwrap();
    }
    let anchored = rig.anchored().await;
    let unreadable = async || {
        let mut count = 0;
        // Ask for the latest damage first. A peer that is asked for a batch reads on from
        // there, and would otherwise find and repair its own damage before the test reached it.
        for index in (0..4).rev() {
            for (epoch, &hash) in (0..100).map(Epoch).zip(&anchored) {
                match rig.server(index).header(epoch).await {
                    Ok(batch) => assert_eq!(batch.unwrap().hash, hash),
                    Err(_) => count += 1,
                }
            }
        }
        count
    };

    assert!(unreadable().await >= 4);
    rig.save().await;
    until("the mending", async || {
        (unreadable().await == 0).then_some(())
    })
    .await;
    rig.mesh.kill(&VALIDATORS);
    rig.resume(&VALIDATORS).await;
    assert_eq!(unreadable().await, 0);
    assert!(
        VALIDATORS
            .iter()
            .all(|&node| !rig.log(node).contains("recovering"))
    );
}

#[tokio::test]
async fn rot_in_the_anchor_logs_old_batches_is_mended_for_good() {
    let (rig, log) = (Rig::start_after_gaps(100).await, Node::Anchor);
    rig.save().await;
    let anchored = rig.anchored().await;
    let archive = rig.mesh.network.disk(log).join("batches.records");
    let archive = fs::File::options().write(true).open(archive).unwrap();
    let middle = archive.metadata().unwrap().len() / 2;
    archive.write_all_at(&[0xff; 512], middle).unwrap();
    let unreadable = async || {
        let mut count = 0;
        for (epoch, &hash) in (0..).map(Epoch).zip(&anchored) {
            match rig.client.anchor().header(epoch).await {
                Ok(batch) => assert_eq!(batch.unwrap().hash, hash),
                Err(_) => count += 1,
            }
        }
        count
    };

    assert!(unreadable().await > 0);
    let is_mended = async || (unreadable().await == 0).then_some(());
    until("the mending", is_mended).await;
    rig.mesh.kill(&VALIDATORS);
    rig.mesh.kill(&[log]);
    rig.resume_anchor().await;
    assert_eq!(unreadable().await, 0);
}

#[tokio::test]
async fn one_validator_refills_a_wiped_anchor_log_although_no_new_batch_comes() {
    let rig = Rig::start().await;
    rig.save().await;
    let before = rig.anchored().await;
    until("it to hold them all", async || {
        rig.server(0)
            .header(Epoch(before.len() as u64 - 1))
            .await
            .ok()?
    })
    .await;
    let handovers = rig.mesh.get(VALIDATORS[0], "/v1/handovers").await.unwrap();
    rig.mesh.kill(&VALIDATORS[1..]);
    sleep(2 * EPOCH).await;

    rig.mesh.kill(&[Node::Anchor]);
    rig.mesh.disk(Node::Anchor).wipe().unwrap();
    // The log cannot tell one validator from one that slept through a rescue, so its operator does.
    let saved = rig.folder.path().join("saved.json");
    std::fs::write(&saved, handovers).unwrap();
    let settings = [("TIDEMARK_HANDOVERS", saved.as_ref())];
    rig.mesh.launch_with(Node::Anchor, &settings).unwrap();
    rig.until_anchor_has_started().await;
    rig.vouch_unless_ready().await;
    until("a refill", async || {
        rig.anchored().await.starts_with(&before).then_some(())
    })
    .await;
}
