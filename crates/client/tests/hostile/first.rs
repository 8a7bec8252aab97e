//! Whom a request asks first, and how its tries are counted.

use std::collections::BTreeSet;
use std::time::Duration;

use tidemark_client::{Answers, First, Suspects};
use tidemark_types::RefusalCode::Recovering;
use tidemark_types::{Hash, ProjectId, ValidatorId};
use tokio::time::timeout;

use crate::mesh::{ANCHOR, Mesh, NOW, Network, Reply};

/// Four validators, which give receipts unless they are dead.
fn mesh(dead: &[usize]) -> Mesh {
    Mesh::start(Network::new(4, 300_000), dead, |network, asked| {
        let receipts = network.receipts(&asked.submit.submissions, NOW);
        Reply::answers(receipts.into_iter().map(Ok))
    })
}

async fn submit(mesh: &Mesh, first: First, suspects: &Suspects) -> Answers {
    let signed = mesh
        .submitter()
        .sign(ProjectId(0), NOW, Hash::of(b"snapshot"));
    let ended = mesh
        .client
        .submit_to(None, &[signed.unwrap()], first, suspects)
        .await;
    assert!(ended.answers[0].is_ok(), "{ended:?}");
    ended
}

#[tokio::test]
async fn a_try_at_a_dead_validator_is_counted_too() {
    let dead = ValidatorId(2);
    let ended = submit(&mesh(&[2]), First::One(dead), &Suspects::default()).await;
    assert_eq!((ended.preferred, ended.asks), (Some(dead), 2));
}

#[tokio::test]
async fn an_unnamed_crowd_is_neither_named_nor_passed_off_as_one_validator() {
    let crowd = [0, 3].map(ValidatorId).into_iter().collect();
    for (first, is_named) in [(First::All(crowd), true), (First::AllUnnamed(crowd), false)] {
        let mesh = mesh(&[]);
        let ended = submit(&mesh, first, &Suspects::default()).await;
        assert_eq!((ended.preferred, ended.asks), (None, 2));
        let asked = &mesh.log()[0];
        assert_eq!(
            (asked.crowd.is_some(), asked.submit.sole),
            (is_named, false)
        );
    }
}

#[tokio::test]
async fn the_library_chooses_differently_for_different_submitters() {
    let (mesh, mut chosen) = (mesh(&[]), BTreeSet::new());
    for _ in 0..30 {
        let suspects = Suspects::default();
        let preferred = submit(&mesh, First::Any, &suspects).await.preferred;
        assert_eq!(
            submit(&mesh, First::Any, &suspects).await.preferred,
            preferred
        );
        chosen.insert(preferred.unwrap().index());
    }
    let asked = BTreeSet::from_iter(mesh.log().iter().map(|it| it.server));
    assert!(chosen.len() > 1 && chosen.is_subset(&asked));
}

#[tokio::test]
async fn submitters_that_know_their_distances_begin_at_the_nearest_nine() {
    let mesh = Mesh::start(Network::new(25, 300_000), &[], |_, _| Reply::Hang);
    let distance = |index: u8| {
        (
            ValidatorId(index),
            Duration::from_millis(100 - index as u64),
        )
    };
    let distances = Vec::from_iter((0..25).map(distance));
    let mut chosen = BTreeSet::new();
    for _ in 0..1_000 {
        let suspects = Suspects::knowing(0, &distances);
        let ended = mesh.client.submit_to(None, &[], First::Any, &suspects);
        chosen.insert(ended.await.preferred.unwrap().index());
    }
    assert!(chosen.iter().copied().eq(16..25), "{chosen:?}");
}

#[tokio::test]
async fn a_client_that_had_to_ask_nine_keeps_one_connection_and_asks_there_for_its_outcome() {
    let mesh = Mesh::start(Network::new(25, 400), &[], |network, asked| {
        match (asked.turn, &asked.submit.submissions[..]) {
            (_, []) => Reply::Hang,
            (0..8, all) => Reply::answers(all.iter().map(|_| Err(Recovering.retry_after(100)))),
            (_, all) => Reply::answers(network.receipts(all, NOW).into_iter().map(Ok)),
        }
    });
    let submitter = mesh.submitter();
    let signed = submitter.sign(ProjectId(0), NOW, Hash::ZERO).unwrap();
    assert!(submitter.submit(&[signed]).await[0].is_ok());
    assert_eq!(mesh.client.open_connections(), 1);

    _ = timeout(Duration::from_secs(1), submitter.outcomes(&[signed.claim])).await;
    let asked = mesh.log().into_iter().filter(|it| it.server != ANCHOR);
    let servers = Vec::from_iter(asked.map(|it| it.server));
    assert!(
        servers.len() == 10 && servers[8] == servers[9],
        "{servers:?}"
    );
    assert_eq!(mesh.client.open_connections(), 1);
}
