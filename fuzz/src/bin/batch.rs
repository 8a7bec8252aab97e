//! A batch's compact form, from an archive or a peer. Only a real batch may pass as final.

#![no_main]

use libfuzzer_sys::fuzz_target;
use tidemark_fuzz::mesh::batches;
use tidemark_fuzz::network::GENESIS;
use tidemark_fuzz::sow;
use tidemark_types::FinalBatch;

fuzz_target!(init: sow("batch", batches().iter().map(|batch| batch.to_bytes())), |bytes: &[u8]| {
    let Ok(batch) = FinalBatch::from_bytes(bytes) else { return };
    assert_eq!(FinalBatch::from_bytes(&batch.to_bytes()).as_ref(), Ok(&batch));
    assert_eq!(&FinalBatch::outline(bytes).unwrap().0, &*batch.signed);

    if FinalBatch::from_untrusted(&GENESIS, bytes).is_ok() {
        let real = &batches()[batch.epoch().0 as usize];
        assert_eq!((batch.header(), &batch.results), (real.header(), &real.results));
        assert!(batch.is_hollow() || batch.entries == real.entries);
    }
});
