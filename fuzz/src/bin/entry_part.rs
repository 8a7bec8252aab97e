//! A part of a batch's entries, as anyone may offer it to the anchor log. Only a true part may pass.

#![no_main]

use libfuzzer_sys::fuzz_target;
use tidemark_fuzz::mesh::batches;
use tidemark_fuzz::sow;

fuzz_target!(
    init: sow("entry_part", batches().iter().flat_map(|batch| batch.entries.proved_parts())),
    |bytes: &[u8]| {
        for batch in batches() {
            if let Ok(entries) = batch.header().read_part(0, bytes) {
                assert_eq!(entries, batch.entries);
            }
            assert!(batch.header().read_part(1, bytes).is_err());
        }
    }
);
