use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::attestation::ShortSignature;
use crate::*;

/// A batch with about so many entries, from submitters whose numbers are among these.
fn batch(rng: &mut StdRng, entries: usize, submitters: &[u32]) -> FinalBatch {
    let listings = [Listing::Counted, Listing::Late, Listing::Conflict];
    let mut entries = Vec::from_iter((0..entries).map(|_| Entry {
        claim: Claim {
            project: ProjectId(rng.random_range(0..6)),
            epoch: Epoch(rng.random_range(0..2)),
            submitter: SubmitterId(submitters[rng.random_range(0..submitters.len())]),
            hash: Hash([rng.random_range(0..2); 32]),
        },
        listing: listings[rng.random_range(0..3)],
    }));
    entries.sort_by_key(|it| it.claim);
    entries.dedup_by_key(|it| it.claim);
    with_entries(entries)
}

fn with_entries(entries: Vec<Entry>) -> FinalBatch {
    let result = |project| ProjectResult {
        hash: (project != 3).then_some(Hash::ZERO),
        ..ProjectResult::unsubmitted(ProjectId(project))
    };
    let (results, entries) = (
        Paged::new([1, 3, 4].map(result).into()),
        Entries::from_iter(entries),
    );
    let header = BatchHeader {
        epoch: Epoch(1),
        previous: Hash::ZERO,
        results: results.commitment(),
        entries: entries.commitment(),
        totals: Totals::default(),
        digests: ValidatorSet::EMPTY,
        schedule: decode(&[0; 32]).unwrap(),
        handover: None,
    };
    let batch = Batch {
        header,
        results,
        entries,
    };
    batch.with_signatures(Quorum {
        signers: ValidatorSet::EMPTY,
        signatures: Vec::new(),
    })
}

fn outcomes(batch: &FinalBatch) -> Outcomes {
    let tree = Arc::new(OutcomeTree::new(batch.clone().into()));
    let statement = SignedStatement {
        statement: tree.statement(),
        signature: ShortSignature([0; 48]),
    };
    Outcomes { statement, tree }
}

fn some_of(rng: &mut StdRng, numbers: &[u32]) -> Vec<SubmitterId> {
    let count = rng.random_range(1..8);
    Vec::from_iter((0..count).map(|_| SubmitterId(numbers[rng.random_range(0..numbers.len())])))
}

const NUMBERS: [u32; 14] = [0, 1, 2, 3, 5, 8, 9, 20, 21, 22, 40, 99, !1, !0];

#[test]
fn a_leaf_gives_every_claim_the_fate_that_the_batchs_own_proof_does() {
    for seed in 0..200 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let batch = batch(rng, seed as usize % 50, &NUMBERS);
        let asked = some_of(rng, &NUMBERS);
        let proof = outcomes(&batch).prove(&asked, usize::MAX).unwrap();
        let excerpt = decode::<OutcomeProof>(&encode(&proof)).unwrap().unfold();
        let excerpt = excerpt.unwrap();
        for (&submitter, variant) in asked.iter().flat_map(|it| (0..24).map(move |at| (it, at))) {
            let claim = Claim {
                project: ProjectId(variant / 4),
                epoch: Epoch((variant % 2).into()),
                submitter,
                hash: Hash([(variant / 2 % 2) as u8; 32]),
            };
            let expected = FateProof::new(&batch, &claim).unwrap().read(&claim);
            assert_eq!(excerpt.read(&claim), expected, "seed {seed}");
        }
    }
}

#[test]
fn no_other_leaf_shows_a_listed_claim_to_be_absent() {
    let batch = batch(&mut StdRng::seed_from_u64(1), 30, &NUMBERS);
    let outcomes = outcomes(&batch);
    for Entry { claim, .. } in batch.entries.iter() {
        let others = (0..100).chain([!2, !1, !0]).map(SubmitterId);
        let others = Vec::from_iter(others.filter(|it| *it != claim.submitter));
        let excerpt = outcomes.prove(&others, usize::MAX).unwrap().unfold();
        assert_eq!(excerpt.unwrap().read(&claim), Err(Invalid::Coverage));
    }
}

#[test]
fn a_proof_with_any_changed_byte_or_stray_part_is_refused() {
    for seed in 0..20 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let outcomes = outcomes(&batch(rng, 12, &NUMBERS));
        let proof = outcomes.prove(&some_of(rng, &NUMBERS), 99).unwrap();
        let bytes = encode(&proof);
        for at in encode(&proof.statement).len()..bytes.len() {
            let mut bytes = bytes.clone();
            bytes[at] ^= 1 << rng.random_range(0..8);
            let read = decode(&bytes).and_then(OutcomeProof::unfold);
            assert!(read.is_err(), "seed {seed}, byte {at}");
        }
        let changes: [fn(&mut OutcomeProof); 3] = [
            |it| it.siblings.push(Hash::ZERO),
            |it| it.leaves.clear(),
            |it| it.leaves.push(it.leaves[0].clone()),
        ];
        for change in changes {
            let mut changed = proof.clone();
            change(&mut changed);
            assert!(changed.unfold().is_err(), "seed {seed}");
        }
    }
}

#[test]
fn an_excerpt_gives_the_proofs_that_the_tree_would_for_its_own_submitters_only() {
    for seed in 0..100 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let outcomes = outcomes(&batch(rng, 300, &NUMBERS));
        let asked = some_of(rng, &NUMBERS);
        let excerpt = outcomes.prove(&asked, 300).unwrap().unfold().unwrap();
        for some in (1..=asked.len()).flat_map(|size| asked.chunks(size)) {
            assert_eq!(excerpt.prove(some), outcomes.prove(some, 300));
        }
        assert_eq!(excerpt.prove(&[SubmitterId(7)]), None);
    }
}

#[test]
fn three_votes_or_none_are_proved_in_under_a_kilobyte_beside_a_busy_neighbour() {
    let entry = |project, submitter| Entry {
        claim: Claim {
            project: ProjectId(project),
            epoch: Epoch(1),
            submitter: SubmitterId(submitter),
            hash: Hash::ZERO,
        },
        listing: Listing::Counted,
    };
    let crowd = (0..3).flat_map(|project| (0..400_000).map(move |it| entry(project, 2 * it)));
    let busy = (3..1600).map(|project| entry(project, 0));
    let outcomes = outcomes(&with_entries(crowd.chain(busy).collect()));
    assert_eq!(outcomes.statement.statement.voters, 400_000);
    for submitter in [1, 2, 399_999, 400_000, 900_000].map(SubmitterId) {
        assert!(encode(&outcomes.prove(&[submitter], 3).unwrap()).len() < 1000);
    }
    assert_eq!(outcomes.prove(&[SubmitterId(0)], 1599), None);
}
