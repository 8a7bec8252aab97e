use std::cell::Cell;
use std::collections::BTreeSet;
use std::sync::Arc;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::{
    BatchHeader, Entries, Epoch, FateProof, Listing, Quorum, Schedule, SubmitterId, Totals,
    ValidatorSet,
};

/// Project 2 has half of the entries and hundreds of hashes, so stretches begin within its group and
/// name hashes from far back. Projects and submitters have even numbers.
fn batch(count: usize, with_results: bool) -> FinalBatch {
    let (mut rng, mut claims) = (ChaCha8Rng::seed_from_u64(count as u64), BTreeSet::new());
    while claims.len() < count {
        let project = rng.random_range(0..2000u32).saturating_sub(1000) + 1;
        claims.insert(Claim {
            project: ProjectId(2 * project),
            epoch: Epoch(7 - u64::from(rng.random_bool(0.05))),
            submitter: SubmitterId(2 * rng.random_range(1..100_000)),
            hash: Hash([rng.random_range(0..if project == 1 { 250 } else { 2 }); 32]),
        });
    }
    let projects = BTreeSet::from_iter(claims.iter().map(|it| it.project));
    let result = |project: ProjectId| ProjectResult {
        hash: (!project.0.is_multiple_of(3)).then_some(Hash([1; 32])),
        ..ProjectResult::unsubmitted(project)
    };
    let results = projects.into_iter().filter(|_| with_results).map(result);
    let results = Paged::new(results.collect());
    let entries = Entries::from_iter(claims.into_iter().map(|claim| Entry {
        claim,
        listing: Listing::ALL[rng.random_range(0..3)],
    }));
    let schedule = Schedule {
        agreements: 0,
        floor: Epoch(0),
        open: Vec::new(),
        order: Vec::new(),
        handicaps_ms: Vec::new(),
        bars: Vec::new(),
    };
    let header = BatchHeader {
        epoch: Epoch(7),
        previous: Hash::ZERO,
        results: results.commitment(),
        entries: entries.commitment(),
        totals: Totals::default(),
        digests: ValidatorSet::EMPTY,
        schedule,
        handover: None,
    };
    let signatures = Quorum {
        signers: ValidatorSet::EMPTY,
        signatures: Vec::new(),
    };
    FinalBatch {
        signed: Arc::new(SignedHeader { header, signatures }),
        results,
        entries,
    }
}

fn record_of(batch: &FinalBatch) -> Vec<u8> {
    <[_; 2]>::from(batch.to_indexed_bytes()).concat()
}

/// The proof, and how many bytes were read for it.
fn prove(record: &[u8], claim: &Claim) -> (Option<FateProof>, usize) {
    let total = Cell::new(0);
    let read = |range: Range<usize>| {
        total.update(|it| it + range.len());
        record.get(range).map(<[u8]>::to_vec)
    };
    (FateProof::from_record(&read, claim), total.get())
}

#[test]
fn a_proof_from_a_few_bytes_of_the_record_is_the_one_from_the_whole_batch() {
    let sizes = [
        MOST_UNINDEXED + 1,
        8 * ENTRY_STRETCH,
        21 * ENTRY_STRETCH + 40,
    ];
    for (count, with_results) in sizes.into_iter().zip([false, true, true]) {
        let batch = batch(count, with_results);
        let record = record_of(&batch);
        let whole = FinalBatch::from_bytes(&FinalBatch::without_index(record.clone()));
        assert_eq!(whole.as_ref(), Ok(&batch));

        let is_at_an_edge = |index: usize| (index + 1) % ENTRY_STRETCH < 2 || index + 1 == count;
        let entries = batch.entries.iter().enumerate();
        let entries = entries.filter(|(index, _)| is_at_an_edge(*index) || index % 997 == 0);
        let mut claims = Vec::from_iter(entries.map(|(_, it)| it.claim));
        for stretch in batch.results.chunks(PAGE << RESULT_HEIGHT) {
            let project = stretch[0].project;
            claims.push(Claim {
                project,
                ..claims[0]
            });
        }
        for claim in claims {
            for (project, submitter) in [(0, 0), (0, -1), (0, 1), (-1, 0), (1, 0)] {
                let claim = Claim {
                    project: ProjectId(claim.project.0.strict_add_signed(project)),
                    submitter: SubmitterId(claim.submitter.0.strict_add_signed(submitter)),
                    ..claim
                };
                let (proof, bytes) = prove(&record, &claim);
                assert_eq!(proof, FateProof::new(&batch, &claim));
                assert!(count < 20 * ENTRY_STRETCH || bytes < record.len() / 3);
            }
        }
    }
}

#[test]
fn a_small_batch_is_stored_as_its_compact_form_alone() {
    let batch = batch(MOST_UNINDEXED, true);
    let record = record_of(&batch);
    assert_eq!(FinalBatch::from_bytes(&record).as_ref(), Ok(&batch));
    assert_eq!(FinalBatch::without_index(record.clone()), record);
    assert_eq!(prove(&record, &batch.entries.to_vec()[0].claim).0, None);
}

#[test]
fn damage_anywhere_gives_the_right_proof_or_none() {
    let (batch, rng) = (
        batch(3 * ENTRY_STRETCH, true),
        &mut ChaCha8Rng::seed_from_u64(1),
    );
    let claim = batch.entries.to_vec()[ENTRY_STRETCH].claim;
    let (sound, right) = (record_of(&batch), FateProof::new(&batch, &claim));
    let (notes, mut refused) = (head_of(&sound).unwrap().0, 0);
    let elsewhere = Vec::from_iter((0..1000).map(|_| rng.random_range(notes.start..sound.len())));
    for place in (0..notes.start).chain(elsewhere) {
        let mut record = sound.clone();
        record[place] ^= rng.random_range(1..=u8::MAX);
        let (proof, _) = prove(&record, &claim);
        assert!(proof.is_none() || proof == right, "byte {place}");
        refused += usize::from(proof.is_none());
    }
    assert!(refused > 300, "{refused}");
}
