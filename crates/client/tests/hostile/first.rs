//! Whom a request asks first, and how its tries are counted.

use std::collections::BTreeSet;

use tidemark_client::{Answers, First, Suspects};
use tidemark_types::{Hash, ProjectId, ValidatorId};

use crate::mesh::{Mesh, NOW, Network, Reply};
use crate::submitting::sound;

/// Four validators, which give receipts unless they are dead.
fn mesh(dead: &[usize]) -> Mesh {
    Mesh::start(Network::new(4, 300_000), dead, sound)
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
async fn a_slow_validator_that_answers_livez_is_the_only_one_asked() {
    let mesh = Mesh::start(Network::new(4, 300_000), &[], |network, asked| {
        Reply::After(800, sound(network, asked).into())
    });
    let ended = submit(&mesh, First::Any, &Suspects::default()).await;
    assert_eq!((ended.asks, mesh.probes()), (1, 1));
}

#[tokio::test]
async fn after_a_survey_submitters_begin_at_nine_of_the_validators_that_answered_it() {
    let dead = Vec::from_iter(0..8);
    let mesh = Mesh::start(Network::new(25, 300_000), &dead, sound);
    mesh.client.survey().await;
    assert_eq!(mesh.probes(), 17);
    let mut chosen = BTreeSet::new();
    for _ in 0..200 {
        let ended = submit(&mesh, First::Any, &Suspects::default()).await;
        chosen.insert(ended.preferred.unwrap().index());
    }
    assert!(
        chosen.len() == 9 && chosen.iter().all(|it| !dead.contains(it)),
        "{chosen:?}"
    );
}
