//! Proofs of a submission's fate. They may stop short, but may never establish another fate.

#![no_main]

use libfuzzer_sys::fuzz_target;
use tidemark_fuzz::mesh::batches;
use tidemark_fuzz::network::{GENESIS, submission};
use tidemark_fuzz::{binary, sow};
use tidemark_types::{Claim, Epoch, Fate, FateProof, encode};

fuzz_target!(init: sow("fate", [0, 1, 9, 23, 32, 99, 200].map(seed)), |bytes: &[u8]| {
    let Some((claim, proofs)) = binary::<(Claim, Vec<FateProof>)>(bytes) else { return };
    if let Ok(fate) = Fate::verify(&GENESIS, &claim, &proofs) {
        let honest: Vec<_> = prove(&claim).take(proofs.len()).collect();
        assert_eq!(Fate::verify(&GENESIS, &claim, &honest), Ok(fate));
    }
});

fn prove(claim: &Claim) -> impl Iterator<Item = FateProof> {
    let since = batches()
        .iter()
        .filter(|batch| batch.epoch() >= claim.epoch);
    since.map(|batch| FateProof::new(batch, claim).unwrap())
}

fn seed(number: u8) -> Vec<u8> {
    let claim = submission(Epoch(0), number).claim;
    encode(&(claim, prove(&claim).collect::<Vec<_>>()))
}
