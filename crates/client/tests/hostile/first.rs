//! Whom a request asks first, and how its tries are counted.

use std::collections::BTreeSet;

use tidemark_client::{Answers, First, Suspects};
use tidemark_types::{Hash, ProjectId, ValidatorId};

use crate::mesh::{Mesh, NOW, Network, Reply};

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
async fn after_a_survey_submitters_begin_at_nine_of_the_validators_that_answered_it() {
    let dead = Vec::from_iter(0..8);
    let mesh = Mesh::start(Network::new(25, 300_000), &dead, |_, asked| {
        assert_eq!(asked.route, "/livez");
        Reply::Body(200, "live".into())
    });
    mesh.client.survey().await;
    let mut chosen = BTreeSet::new();
    for _ in 0..1_000 {
        let suspects = Suspects::default();
        let ended = mesh
            .client
            .submit_to(None, &[], First::Any, &suspects)
            .await;
        chosen.insert(ended.preferred.unwrap().index());
    }
    assert_eq!((chosen.len(), mesh.log().len()), (9, 17));
    assert!(chosen.iter().all(|it| !dead.contains(it)), "{chosen:?}");
}
