//! Proofs from a statement, binary and JSON. Whatever passes under a real root must say what the batch does.

#![no_main]

use std::sync::{Arc, LazyLock};

use libfuzzer_sys::fuzz_target;
use tidemark_fuzz::mesh::batches;
use tidemark_fuzz::{binary, json, sow, to_json};
use tidemark_types::attestation::ShortSignature;
use tidemark_types::outcome::{OutcomeProof, OutcomeTree, Outcomes, SignedStatement};
use tidemark_types::{FinalBatch, SubmitterId, encode};

static REAL: LazyLock<Vec<Outcomes>> = LazyLock::new(|| {
    let of = |batch: &FinalBatch| {
        let tree = Arc::new(OutcomeTree::new(batch.clone().into()));
        let statement = SignedStatement {
            statement: tree.statement(),
            signature: ShortSignature([0; 48]),
        };
        Outcomes { statement, tree }
    };
    batches().iter().map(|it| of(it)).collect()
});

fn seeds() -> Vec<Vec<u8>> {
    let asked: [&[u32]; 4] = [&[0], &[99], &[1, 2, 6], &[0, 1, 2, 3, 4, 5, 6, 7]];
    let asked = asked.map(|it| Vec::from_iter(it.iter().copied().map(SubmitterId)));
    let proofs = (REAL.iter()).flat_map(|real| asked.iter().flat_map(|it| real.prove(it, 999)));
    proofs.flat_map(|it| [encode(&it), to_json(&it)]).collect()
}

fuzz_target!(init: sow("outcomes", seeds()), |bytes: &[u8]| {
    let Some(proof) = binary::<OutcomeProof>(bytes).or_else(|| json(bytes)) else { return };
    let Ok(excerpt) = proof.clone().unfold() else { return };
    let firsts = Vec::from_iter(excerpt.leaves().map(|it| it.first));
    let again = excerpt.prove(&firsts);
    let is_real = |it: &&Outcomes| it.statement.statement == proof.statement.statement;
    if let Some(real) = REAL.iter().find(is_real) {
        let expected = real.prove(&firsts, 999).unwrap();
        assert_eq!((&proof.leaves, &proof.siblings), (&expected.leaves, &expected.siblings));
        assert_eq!(again, Some(proof));
    }
});
