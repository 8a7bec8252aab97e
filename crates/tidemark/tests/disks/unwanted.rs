//! A validator does not miss the batches that its operator does not want, whatever the anchor log does.

use std::process::Command;

use tidemark_lab::mesh::Node;

use crate::pruning::{launch_keeping_less, pruned};
use crate::rig::{PROGRAM, VALIDATORS, until};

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
