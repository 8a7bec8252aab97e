//! A large batch's record in the archive, with some bytes changed. Only the true proof may be made from it.

#![no_main]

use std::ops::Range;
use std::sync::{Arc, LazyLock};

use libfuzzer_sys::fuzz_target;
use tidemark_fuzz::mesh::batches;
use tidemark_types::{
    Claim, Entry, Epoch, FateProof, FinalBatch, Hash, Listing, ProjectId, SubmitterId,
};

const ENTRIES: u32 = 4200;

static STORED: LazyLock<(FinalBatch, Vec<u8>)> = LazyLock::new(|| {
    let (mut batch, listing) = (FinalBatch::clone(&batches()[0]), Listing::Counted);
    let claims = (0..ENTRIES).map(claim);
    batch.entries = claims.map(|claim| Entry { claim, listing }).collect();
    Arc::make_mut(&mut batch.signed).header.entries = batch.entries.commitment();
    let (index, compact) = batch.to_indexed_bytes();
    (batch, [index, compact].concat())
});

fn claim(number: u32) -> Claim {
    Claim {
        project: ProjectId(number / 1500),
        epoch: Epoch(0),
        submitter: SubmitterId(number),
        hash: Hash([(number % 3) as u8; 32]),
    }
}

fuzz_target!(|input: (u16, Vec<(u16, u8)>)| {
    let ((batch, sound), (number, changes)) = (&*STORED, input);
    let (mut record, claim) = (sound.clone(), claim(u32::from(number) % (ENTRIES + 9)));
    for (place, byte) in changes {
        record[usize::from(place) % sound.len()] = byte;
    }
    let read = |part: Range<usize>| record.get(part).map(<[u8]>::to_vec);
    let proof = FateProof::from_record(&read, &claim);
    assert!(proof == FateProof::new(batch, &claim) || proof.is_none() && record != *sound);
    FinalBatch::without_index(record);
});
