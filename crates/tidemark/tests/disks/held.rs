//! Tests of the key folder's copy of the batches that are not anchored.

use tidemark_lab::mesh::Node;

use crate::rig::{Rig, VALIDATORS, until};

#[tokio::test]
async fn one_key_folder_saves_every_batch_that_its_validator_has_shown() {
    let rig = Rig::start().await;
    rig.receipt().await;
    rig.mesh.kill(&[Node::Anchor]);
    let epoch = rig.receipt().await.deadline();
    let keeper = rig.client.validator(tidemark_types::ValidatorId(3));
    let shown = until("its batch", async || keeper.header(epoch).await.ok()?).await;
    rig.wipe_data_folders(&VALIDATORS);
    (VALIDATORS[..3].iter()).for_each(|it| rig.lose_held_batches(*it));

    rig.launch(&[Node::Anchor]);
    until("the log", async || {
        rig.client.anchor().anchor_status().await.ok()
    })
    .await;
    for node in VALIDATORS {
        rig.sign_rescue(node, &["--accept-the-risk", "--give-up-before=1000000"]);
    }
    rig.rescue(&VALIDATORS);
    assert_eq!(
        rig.anchored().await.get(epoch.0 as usize),
        Some(&shown.hash)
    );
}
