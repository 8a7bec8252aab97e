//! What a client does besides voting costs its timely votes nothing.

use std::time::Duration;

use tempfile::tempdir;
use tidemark_client::{Failure, VoteError};
use tidemark_types::*;

use crate::fleet::{cast, honest, open, vote};
use crate::history::{batch, serve};
use crate::mesh::{Mesh, NOW, Network, Reply};

/// The clock says that it is epoch 105, but the batches end with epoch 8.
#[tokio::test]
async fn a_vote_is_neither_saved_nor_sent_once_a_header_shows_its_window_closed() {
    let network = Network::new(4, 300_000).later_by(100);
    let batches = Vec::from_iter((0..9).map(|it| batch(&network, it, vec![]).to_bytes()));
    let mesh = Mesh::start(network, &[], move |network, asked| match &*asked.route {
        "submissions" => honest(network, asked),
        "status" => Reply::Body(200, r#"{"next":9}"#.into()),
        _ => serve(&batches, asked),
    });
    let folder = tempdir().unwrap();
    let (fleet, _) = open(&mesh, &folder).await.unwrap();
    let dead = cast(&fleet, Epoch(4), vote(0, 1)).await;
    assert!(
        matches!(dead, Err(VoteError::NoReceipt(Failure::Refused(it))) if it.code == RefusalCode::TooLate)
    );
    assert_eq!(fleet.saved(Epoch(4)).await.unwrap(), []);
    assert!(mesh.log().iter().all(|it| it.route != "submissions"));
    cast(&fleet, NOW, vote(0, 1)).await.unwrap();
}

#[tokio::test]
async fn a_client_that_awaits_thousands_of_fates_can_still_vote() {
    let mesh = Mesh::start(
        Network::new(4, 10_000),
        &[],
        |network, asked| match &*asked.route {
            "submissions" => honest(network, asked),
            _ => Reply::Hang,
        },
    );
    let submitter = mesh.submitter();
    let submission = submitter.sign(ProjectId(0), NOW, Hash::ZERO).unwrap();
    for client in vec![mesh.client.clone(); 5000] {
        tokio::spawn(async move { client.outcomes(&[submission.claim], ValidatorId(0)).await });
    }
    while mesh.log().len() < 100 {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    submitter.submit(&[submission]).await.remove(0).unwrap();
}

#[tokio::test]
async fn votes_pass_over_the_lanes_that_their_keys_late_ones_have_filled() {
    let mesh = Mesh::start(
        Network::new(4, 300_000),
        &[3],
        |network, asked| match &asked.submit.submissions[..] {
            [it] if it.claim.project.0 as usize % 3 == asked.server => honest(network, asked),
            _ => Reply::answers([Err(RefusalCode::OverQuota.retry_after(300_000))]),
        },
    );
    let submitter = mesh.submitter();
    for project in (0..30).map(ProjectId) {
        let submission = submitter.sign(project, NOW, Hash::ZERO).unwrap();
        submitter.submit(&[submission]).await.remove(0).unwrap();
    }
}
