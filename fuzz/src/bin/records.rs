//! One step's records, as a validator reads them from its write-ahead log.

#![no_main]

use libfuzzer_sys::fuzz_target;
use tidemark_fuzz::mesh::SAMPLE;
use tidemark_fuzz::{sow, survives};
use tidemark_protocol::Record;
use tidemark_protocol::wire::{LogEncoder, read_log};
use tidemark_types::encode;

fn both_forms(records: &Vec<Record>) -> [Vec<u8>; 2] {
    [encode(records), LogEncoder::default().group(records)]
}

fuzz_target!(init: sow("records", SAMPLE.stores[0].wal.iter().flat_map(both_forms)), |bytes: &[u8]| {
    survives::<Vec<Record>>(bytes);
    if let Ok(records) = read_log([bytes]) {
        assert_eq!(read_log([LogEncoder::default().group(&records)]), Ok(records));
    }
});
