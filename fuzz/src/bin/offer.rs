//! What anyone may offer the anchor log. Only a real batch may pass its checks.

#![no_main]

use libfuzzer_sys::fuzz_target;
use tidemark_fuzz::mesh::batches;
use tidemark_fuzz::network::GENESIS;
use tidemark_fuzz::{binary, sow};
use tidemark_types::api::Offer;
use tidemark_types::encode;

fuzz_target!(init: sow("offer", [encode(&real())]), |bytes: &[u8]| {
    for Offer { batch, results } in binary::<Vec<Offer>>(bytes).unwrap_or_default() {
        if batch.header.verify_results(&results).is_ok() && batch.verify(&GENESIS).is_ok() {
            let real = &batches()[batch.header.epoch.0 as usize];
            assert_eq!((&batch.header, &*results), (real.header(), &*real.results));
        }
    }
});

fn real() -> Vec<Offer> {
    batches()
        .iter()
        .map(|batch| Offer::from(&**batch))
        .collect()
}
