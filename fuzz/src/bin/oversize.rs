//! The start of a packet beyond the usual limit. It may vouch for no more than a real batch can fill.

#![no_main]

use std::sync::LazyLock;

use futures_executor::block_on;
use libfuzzer_sys::fuzz_target;
use tidemark_fuzz::mesh::batches;
use tidemark_fuzz::network::GENESIS;
use tidemark_fuzz::sow;
use tidemark_node::fuzzing::FuzzedPort;
use tidemark_protocol::Message;
use tidemark_types::encode;

static PORT: LazyLock<FuzzedPort> = LazyLock::new(|| FuzzedPort::new(&GENESIS));

fuzz_target!(init: sow("oversize", seeds()), |bytes: &[u8]| {
    let most = batches().iter().map(|batch| batch.signed.most_bytes()).max().unwrap();
    assert!(!block_on(PORT.vouches_for(bytes, bytes.len() + most)));
});

fn seeds() -> impl Iterator<Item = Vec<u8>> {
    (1..=batches().len()).map(|count| {
        let answer = batches()[..count]
            .iter()
            .map(|batch| batch.to_bytes())
            .collect();
        let seed = encode(&Message::Batches(answer));
        assert!(block_on(PORT.vouches_for(&seed, seed.len())));
        seed
    })
}
