//! One step's records, as a validator reads them from its write-ahead log.

#![no_main]

use libfuzzer_sys::fuzz_target;
use tidemark_fuzz::mesh::SAMPLE;
use tidemark_fuzz::{sow, survives};
use tidemark_protocol::Record;
use tidemark_types::encode;

fuzz_target!(init: sow("records", SAMPLE.stores[0].wal.iter().map(encode)), |bytes: &[u8]| {
    survives::<Vec<Record>>(bytes);
});
