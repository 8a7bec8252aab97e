//! Real validators sign statements of their batches, from which clients get their outcomes.

use tidemark_client::Error;
use tidemark_lab::mesh::Node;
use tidemark_types::api::{RequestCode, StatementRequest};
use tidemark_types::{Fate, SubmitterId, ValidatorId, encode};

use crate::rig::{PATIENCE, Rig, VALIDATORS, until};

/// Without the log, any other proof would have to wait for the next batch.
#[tokio::test(flavor = "multi_thread")]
async fn an_outcome_needs_neither_the_log_nor_the_next_batch_and_outlives_its_statement() {
    let rig = Rig::start_with(|it| it.epoch_ms = 4000).await;
    rig.save().await;
    rig.mesh.kill(&[Node::Anchor, VALIDATORS[3]]);
    let receipt = rig.receipt().await;
    let (claims, epoch) = ([*receipt.claim()], receipt.deadline());
    let fates = rig.client.outcomes(&claims, ValidatorId(0)).await.unwrap();
    assert!(matches!(
        fates[0],
        Fate::Backed | Fate::Conflict | Fate::Late
    ));
    assert!(!rig.client.has_seen_final(epoch.next()));

    // Nobody has asked this one before.
    let submitters = vec![SubmitterId(0)];
    let request = StatementRequest { epoch, submitters };
    let proof = rig.server(1).statement(&request, PATIENCE).await.unwrap();
    proof.statement.verify(rig.client.genesis()).unwrap();
    assert!(encode(&proof).len() < 1000);

    rig.until_final(1, epoch.plus(2)).await;
    let refusal = rig.server(1).statement(&request, PATIENCE).await;
    assert!(matches!(refusal, Err(Error::Problem(it)) if it.is(RequestCode::NoStatement)));
    let later = rig.client.outcomes(&claims, ValidatorId(1)).await;
    assert_eq!(later.unwrap(), fates);
}

#[tokio::test(flavor = "multi_thread")]
async fn without_the_log_a_reader_believes_each_batch_before_the_next_is_final() {
    let rig = Rig::start_with(|it| it.epoch_ms = 4000).await;
    rig.save().await;
    rig.mesh.kill(&[Node::Anchor, VALIDATORS[3]]);
    let first = rig.client.current_epoch();
    for epoch in [first, first.next()] {
        until("a settled batch", async || {
            rig.client.batch(epoch).await.ok()?
        })
        .await;
        assert!(!rig.client.has_seen_final(epoch.next()));
    }
}
