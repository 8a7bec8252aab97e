//! Receipts, in both encodings. One that verifies must be for a submission that is listed in time.

#![no_main]

use libfuzzer_sys::fuzz_target;
use tidemark_fuzz::mesh::{SAMPLE, batches};
use tidemark_fuzz::network::GENESIS;
use tidemark_fuzz::{binary, json, sow, to_json};
use tidemark_types::{Receipt, encode};

fuzz_target!(init: sow("receipt", seeds()), |bytes: &[u8]| check(bytes));

fn seeds() -> impl Iterator<Item = Vec<u8>> {
    SAMPLE
        .receipts
        .iter()
        .flat_map(|receipt| [encode(receipt), to_json(receipt)])
}

fn check(bytes: &[u8]) {
    let Some(receipt) = binary::<Receipt>(bytes).or_else(|| json(bytes)) else {
        return;
    };
    if receipt.verify(&GENESIS).is_ok() {
        let in_time = &batches()[..=receipt.deadline().0 as usize];
        assert!(in_time.iter().any(|batch| batch.lists(receipt.claim())));
    }
}
