//! Every validator keeps only the last few batches whole. They are still the anchor log's backup.

use std::fs;

use tidemark_lab::mesh::Node;
use tidemark_types::api::{State, Status};
use tidemark_types::{Epoch, Hash};

use crate::rig::{Rig, VALIDATORS, until};

pub fn launch_keeping_less(rig: &Rig, node: Node) {
    let settings = [("TIDEMARK_KEEP_EPOCHS", "20".as_ref())];
    rig.mesh.launch_with(node, &settings).unwrap();
}

/// A mesh in which nobody keeps the first batches, and the hashes of all that are anchored.
pub async fn pruned() -> (Rig, Vec<Hash>) {
    let rig = Rig::start_with(|charter| charter.epoch_ms = 200).await;
    rig.save().await;
    for node in VALIDATORS {
        rig.mesh.kill(&[node]);
        launch_keeping_less(&rig, node);
    }
    for node in VALIDATORS {
        let first = rig.mesh.network.disk(node).join("batches.records");
        until("old batches to go", async || {
            (!first.exists()).then_some(())
        })
        .await;
    }
    let anchored = rig.anchored().await;
    (rig, anchored)
}

async fn until_the_log_serves(rig: &Rig, hashes: &[Hash]) {
    for (epoch, hash) in (0..).map(Epoch).zip(hashes) {
        let served = async || rig.client.anchor().batch(epoch).await.ok();
        assert_eq!(until("the log's batch", served).await.hash, *hash);
    }
}

#[tokio::test]
async fn an_emptied_log_regains_every_batch_although_all_keep_less_and_each_disk_was_replaced() {
    let (rig, anchored) = pruned().await;
    for node in VALIDATORS {
        rig.wipe(&[node]);
        launch_keeping_less(&rig, node);
        rig.resume(&[]).await;
    }
    rig.wipe(&[Node::Anchor]);
    rig.resume_anchor().await;
    until_the_log_serves(&rig, &anchored).await;
    rig.save().await;
}

#[tokio::test]
async fn a_batch_that_rots_in_the_log_is_mended_although_nobody_keeps_it_whole() {
    let (rig, anchored) = pruned().await;
    rig.mesh.kill(&[Node::Anchor]);
    let file = rig.mesh.network.disk(Node::Anchor).join("batches.records");
    let mut bytes = fs::read(&file).unwrap();
    bytes[60] ^= 1;
    fs::write(file, bytes).unwrap();
    rig.resume_anchor().await;
    until_the_log_serves(&rig, &anchored).await;
}

#[tokio::test]
async fn new_disks_get_the_outlines_from_each_other_while_the_log_is_lost() {
    let (rig, anchored) = pruned().await;
    rig.wipe(&[Node::Anchor]);
    for node in VALIDATORS {
        rig.wipe(&[node]);
        launch_keeping_less(&rig, node);
        let has_all = async || rig.mesh.get(node, "/v1/outlines/0").await.ok();
        until("the first outline", has_all).await;
        until("it to vote", async || {
            rig.mesh.get(node, "/readyz").await.ok()
        })
        .await;
    }
    rig.resume_anchor().await;
    until_the_log_serves(&rig, &anchored).await;
}

#[tokio::test]
async fn a_new_disk_that_reaches_no_copy_of_the_outlines_counts_as_faulty_until_it_does() {
    let ((rig, _), node) = (pruned().await, VALIDATORS[0]);
    rig.wipe(&[Node::Anchor, node]);
    // Every URL leads to itself.
    let file = rig.mesh.network.directory_file();
    let mut directory = fs::read_to_string(&file).unwrap();
    for index in 1..4 {
        directory = directory.replace(
            rig.server(index).url(),
            &format!("{}/{index}", rig.server(0).url()),
        );
    }
    let file = file.with_file_name("lonely.json");
    fs::write(&file, directory).unwrap();
    let settings = [
        ("TIDEMARK_KEEP_EPOCHS", "20".as_ref()),
        ("TIDEMARK_DIRECTORY", file.as_ref()),
    ];
    for _start in 0..2 {
        rig.mesh.kill(&[node]);
        rig.mesh.launch_with(node, &settings).unwrap();
        // With such short epochs, any validator is `behind` now and then.
        let is_abreast = |it: &Status| it.confirmed && it.state != State::Behind;
        let votes = async || rig.status(node).await.filter(is_abreast);
        let next = until("it to vote", votes).await.next;
        rig.until_final(0, next.plus(10)).await;
        assert_eq!(until("it to vote", votes).await.state, State::Recovering);
    }
    rig.resume_anchor().await;
    rig.until_ready(node).await;
}

#[tokio::test]
async fn but_not_for_outlines_that_nobody_has() {
    let ((rig, _), node) = (pruned().await, VALIDATORS[0]);
    rig.mesh.kill(&VALIDATORS);
    rig.wipe(&[Node::Anchor, node]);
    for &other in &VALIDATORS[1..] {
        fs::remove_file(rig.mesh.network.disk(other).join("outlines.records")).unwrap();
    }
    VALIDATORS
        .into_iter()
        .for_each(|it| launch_keeping_less(&rig, it));
    let votes = async || rig.state(0).await.filter(|it| *it == State::Voting);
    until("it to say that it votes", votes).await;
}

#[tokio::test]
async fn outlines_that_are_fetched_share_a_few_files() {
    let ((rig, _), node) = (pruned().await, VALIDATORS[0]);
    rig.until_final(0, Epoch(100)).await;
    rig.wipe(&[node]);
    launch_keeping_less(&rig, node);
    rig.until_ready(node).await;
    let files = fs::read_dir(rig.mesh.network.disk(node)).unwrap();
    let names = files.map(|it| it.unwrap().file_name().into_string().unwrap());
    let volumes =
        Vec::from_iter(names.filter(|it| it.starts_with("outlines") && it.ends_with(".records")));
    assert!((1..=3).contains(&volumes.len()), "{volumes:?}");
}
