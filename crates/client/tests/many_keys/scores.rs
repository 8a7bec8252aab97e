//! Counting what became of many keys' votes.

use std::time::Duration;

use tidemark_client::{Error, Score};
use tidemark_types::Listing::{Conflict, Counted, Late};
use tidemark_types::*;

use crate::history::{batch, entry, network, serve};
use crate::mesh::{Mesh, NOW, Reply};

const AGE: u64 = 40;

/// Submitter 0's score for epochs 2 to 5.
const MIXED: Score = Score {
    backed: 2,
    outvoted: 1,
    no_consensus: 1,
    withheld: 0,
    conflict: 2,
    late: 1,
    missed: 1,
    counted_with: None,
};

/// A mesh in which the first so many validators spoil the batches that have entries.
fn mesh(liars: usize, spoil: fn(FinalBatch) -> Option<FinalBatch>) -> Mesh {
    let network = network(4, 3, AGE);
    let entries = |epoch| match epoch {
        1 => vec![entry(0, 1, 1, 0, Counted)],
        2 => vec![
            entry(0, 0, 2, 0, Counted),
            entry(0, 1, 2, 0, Counted),
            entry(0, 2, 2, 0, Counted),
            entry(0, 3, 2, 9, Counted),
            entry(0, 4, 1, 0, Late),
            entry(1, 1, 2, 0, Counted),
        ],
        3 => vec![entry(0, 1, 3, 1, Conflict), entry(0, 1, 3, 2, Conflict)],
        9 => vec![
            entry(0, 1, 5, 0, Late),
            entry(0, 1, 6, 0, Late),
            entry(2, 1, 9, 0, Counted),
        ],
        _ => vec![],
    };
    let batches = Vec::from_iter((0..NOW.0 + AGE).map(|it| batch(&network, it, entries(it))));
    let real = Vec::from_iter(batches.iter().map(FinalBatch::to_bytes));
    let spoiled = batches.into_iter().map(|it| Some(spoil(it)?.to_bytes()));
    let spoiled: Option<Vec<_>> = spoiled.collect();
    Mesh::start(network, &[], move |_, asked| match &spoiled {
        _ if asked.server >= liars => serve(&real, asked),
        Some(spoiled) => serve(spoiled, asked),
        None => Reply::Hang,
    })
}

async fn scores(mesh: &Mesh, first: u64, last: u64) -> Result<Vec<Option<Score>>, Error> {
    let client = mesh.client.with_patience(Duration::from_secs(1));
    let keys = &client.genesis().charter().submitters[..1];
    client
        .scores(keys, Epoch(first)..=Epoch(last), |_, _| {})
        .await
}

fn without_one_entry(batch: FinalBatch) -> Option<FinalBatch> {
    let entries = batch.entries.iter().skip(1).collect();
    Some(FinalBatch { entries, ..batch })
}

#[tokio::test]
async fn a_vote_counts_for_its_own_epoch_whichever_batch_lists_it() {
    let (mesh, mut progress) = (mesh(0, Some), Vec::new());
    let keys = &mesh.client.genesis().charter().submitters;
    let keys = [
        keys[2],
        keys[0],
        SecretKey::from_seed([7; 32]).public(),
        keys[0],
    ];
    let tell = |read, total| progress.push((read, total));
    let scores = mesh.client.scores(&keys, Epoch(2)..=Epoch(5), tell).await;
    let idle = Score {
        missed: 4,
        ..Score::default()
    };
    let repeated = Score {
        counted_with: Some(1),
        ..Score::default()
    };
    assert_eq!(
        scores.unwrap(),
        [Some(idle), Some(MIXED), None, Some(repeated)]
    );
    assert_eq!(progress, Vec::from_iter((1..=8).map(|read| (read, 8))));
}

#[tokio::test]
async fn a_claim_that_is_listed_again_after_a_rescue_counts_once() {
    let network = network(4, 3, AGE);
    let entries = |epoch| match epoch {
        2 => vec![entry(0, 0, 2, 0, Counted)],
        3 => vec![entry(0, 1, 2, 0, Late)],
        5 => vec![entry(0, 0, 2, 0, Late), entry(0, 1, 2, 0, Late)],
        _ => vec![],
    };
    let batches = (0..NOW.0 + AGE).map(|it| batch(&network, it, entries(it)).to_bytes());
    let batches = Vec::from_iter(batches);
    let mesh = Mesh::start(network, &[], move |_, asked| serve(&batches, asked));
    let score = scores(&mesh, 2, 2).await.unwrap()[0].unwrap();
    assert_eq!((score.backed + score.no_consensus, score.late), (1, 1));
}

#[tokio::test]
async fn one_honest_validator_is_enough_for_the_right_score() {
    let with_its_own_header = |batch| {
        let mut batch = without_one_entry(batch)?;
        std::sync::Arc::make_mut(&mut batch.signed).header.entries = batch.entries.commitment();
        Some(batch)
    };
    for spoil in [without_one_entry, with_its_own_header] {
        assert_eq!(scores(&mesh(3, spoil), 2, 5).await.unwrap(), [Some(MIXED)]);
    }
}

#[tokio::test]
async fn a_validator_that_hangs_is_passed_over_and_no_batch_is_fetched_twice() {
    let mesh = mesh(1, |_| None);
    assert_eq!(scores(&mesh, 0, AGE).await.unwrap()[0].unwrap().backed, 3);
    let wholes = mesh
        .log()
        .into_iter()
        .filter(|it| it.route.ends_with("binary"));
    assert_eq!(wholes.count() as u64, AGE + 5);
    assert!(mesh.log().iter().filter(|it| it.server == 0).count() <= 1);
}

#[tokio::test]
async fn there_is_no_score_without_every_batch_or_for_an_impossible_range() {
    let mesh = mesh(4, without_one_entry);
    let withheld = scores(&mesh, 5, 5).await;
    assert!(
        matches!(withheld, Err(Error::Unread(Epoch(9), _))),
        "{withheld:?}"
    );
    for (first, last) in [(3, 2), (0, u64::MAX)] {
        assert!(matches!(
            scores(&mesh, first, last).await,
            Err(Error::Range(_))
        ));
    }
}
