//! Tests of proofs that are made from a stored batch's index.

use super::*;

const ENTRIES: u32 = 10_000;

fn claim(epoch: u64, submitter: u32) -> Claim {
    Claim {
        project: ProjectId(submitter / 100),
        epoch: Epoch(epoch),
        submitter: SubmitterId(submitter),
        hash: Hash([1; 32]),
    }
}

/// A chain of batches that are large enough to have an index.
fn large(length: u64) -> Shelf {
    let mut shelf = Shelf::with_chain_of(length);
    let mut previous = shelf.genesis.hash();
    for batch in &mut shelf.chain {
        let (batch, listing) = (Arc::make_mut(batch), Listing::Late);
        let claims = (0..ENTRIES).map(|it| claim(batch.epoch().0, it));
        batch.entries = claims.map(|claim| Entry { claim, listing }).collect();
        let header = &mut Arc::make_mut(&mut batch.signed).header;
        (header.previous, header.entries) = (previous, batch.entries.commitment());
        previous = header.hash();
    }
    shelf
}

/// Whether the index proves a listed claim and an absent one. The batch must be read whole either way.
fn proves(shelf: &Shelf, history: &History, epoch: u64) -> bool {
    let batch = &shelf.chain[epoch as usize];
    assert_eq!(history.bytes(Epoch(epoch)), Some(batch.to_bytes()));
    [claim(epoch, 5000), claim(epoch, ENTRIES)]
        .iter()
        .all(|claim| {
            let proof = history.prove_from_index(Epoch(epoch), claim);
            assert!(proof.is_none() || proof == FateProof::new(batch, claim));
            proof.is_some()
        })
}

#[test]
fn batches_that_were_appended_or_fetched_later_have_an_index() {
    let shelf = large(20);
    let history = shelf.open(None);
    history.append(&shelf.chain[..17]).unwrap();
    history.append(&shelf.chain[19..]).unwrap();
    assert_eq!(history.prove_from_index(Epoch(18), &claim(18, 0)), None);
    history.restore(&shelf.copies(17..19)).unwrap();
    drop(history);
    let history = shelf.open(None);
    assert!((0..20).all(|epoch| proves(&shelf, &history, epoch)));
}

#[test]
fn a_batch_that_an_earlier_format_stored_without_an_index_is_read_whole() {
    let shelf = large(2);
    let history = shelf.open(None);
    (history.archive)
        .write(0, &[shelf.chain[0].to_bytes()])
        .unwrap();
    history.archive.seal().unwrap();
    drop(history);
    let history = shelf.open(None);
    history.append(&shelf.chain[1..]).unwrap();
    assert_eq!(
        [0, 1].map(|epoch| proves(&shelf, &history, epoch)),
        [false, true]
    );
}

#[test]
fn a_batch_whose_index_is_damaged_is_fetched_again() {
    let shelf = large(5);
    let history = shelf.open(None);
    history.append(&shelf.chain).unwrap();
    shelf.damage(0);
    assert_eq!(history.prove_from_index(Epoch(0), &claim(0, 0)), None);
    assert_eq!(
        (history.batch(Epoch(0)), history.status().missing),
        (None, 1)
    );
    history.restore(&shelf.copies(0..1)).unwrap();
    assert_eq!(history.batch(Epoch(0)).as_ref(), Some(&shelf.chain[0]));
}
