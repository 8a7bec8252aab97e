//! A validator does not miss the batches that its operator does not want, or that nobody has.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;

use tidemark_lab::mesh::Node;
use tidemark_types::Epoch;

use crate::pruning::{launch_keeping_less, pruned};
use crate::rig::{PROGRAM, Rig, VALIDATORS, until};

#[tokio::test]
async fn a_pruning_validator_that_restarts_without_the_log_is_ready() {
    let ((rig, _), node) = (pruned().await, VALIDATORS[3]);
    rig.mesh.kill(&[Node::Anchor, node]);
    launch_keeping_less(&rig, node);
    rig.until_ready(node).await;
    let succeeds = async || {
        let mut status = Command::new(PROGRAM);
        status.args(["status", "--mesh"]);
        let status = status.arg(rig.mesh.network.directory_file()).output();
        status.unwrap().status.success().then_some(())
    };
    until("`status` to succeed", succeeds).await;
}

fn spoil_the_first_record(file: &Path) {
    let byte = !fs::read(file).unwrap()[60];
    let file = fs::File::options().write(true).open(file).unwrap();
    file.write_all_at(&[byte], 60).unwrap();
}

#[tokio::test]
async fn an_outline_that_the_log_and_every_validator_have_lost_keeps_nobody_from_being_ready() {
    let (rig, _) = pruned().await;
    rig.mesh.kill(&VALIDATORS);
    rig.mesh.kill(&[Node::Anchor]);
    spoil_the_first_record(&rig.mesh.network.disk(Node::Anchor).join("batches.records"));
    for node in VALIDATORS {
        spoil_the_first_record(&rig.mesh.network.disk(node).join("outlines.records"));
        launch_keeping_less(&rig, node);
    }
    rig.resume_anchor().await;
    for node in VALIDATORS {
        let does_without = async || {
            // This read is what finds the damage.
            rig.mesh.get(node, "/v1/outlines/0").await.err()?;
            rig.status(node)
                .await
                .filter(|it| it.history.complete && it.history.missing == 1)
        };
        until("it to do without", does_without).await;
    }
}

#[tokio::test]
async fn after_a_rescue_a_batch_that_the_log_has_lost_holds_back_neither_the_later_ones_nor_readiness()
 {
    let (rig, present) = (Rig::start().await, &VALIDATORS[..3]);
    rig.until_final(0, Epoch(1)).await;
    let listed = rig.listing(&rig.save().await).await;
    let has_a_mark = async || (rig.anchored().await.len() as u64 > listed.0 + 20).then_some(());
    until("some batches", has_a_mark).await;
    rig.wipe(&VALIDATORS);
    let file = rig.mesh.network.disk(Node::Anchor).join("batches.records");
    spoil_the_first_record(&file);
    rig.rescue(present);
    rig.launch_without_entries(present);
    for route in ["/readyz".into(), format!("/v1/batches/{listed}")] {
        until(&route, async || rig.mesh.get(present[0], &route).await.ok()).await;
    }
}

#[tokio::test]
async fn a_new_disk_gets_the_outlines_after_one_that_its_holders_have_lost() {
    let ((rig, _), node) = (pruned().await, VALIDATORS[0]);
    rig.wipe(&[Node::Anchor, node]);
    for &holder in &VALIDATORS[1..] {
        spoil_the_first_record(&rig.mesh.network.disk(holder).join("outlines.records"));
    }
    launch_keeping_less(&rig, node);
    let has_it = async || rig.mesh.get(node, "/v1/outlines/1").await.ok();
    until("the second outline", has_it).await;
}
