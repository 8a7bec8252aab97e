//! The peer port: a stranger's handshake, and the framing of what a validator sends after its own.

#![no_main]

use std::sync::LazyLock;

use libfuzzer_sys::fuzz_target;
use tidemark_fuzz::network::{GENESIS, KEYS};
use tidemark_fuzz::sow;
use tidemark_node::fuzzing::Port;
use tidemark_types::encode;
use tokio::runtime::{Builder, Runtime};

static RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| Builder::new_current_thread().enable_all().build().unwrap());
static PORT: LazyLock<Port> = LazyLock::new(|| Port::new(&GENESIS, &KEYS[0]));

fuzz_target!(init: sow("peer_port", seeds()), |bytes: &[u8]| {
    assert!(!RUNTIME.block_on(PORT.admits(bytes)));

    // A packet is framed as Borsh frames a list of bytes, and empty ones are skipped.
    let mut rest = bytes;
    let frames = std::iter::from_fn(|| borsh::BorshDeserialize::deserialize(&mut rest).ok());
    let packets: Vec<Vec<u8>> = frames.filter(|frame: &Vec<u8>| !frame.is_empty()).collect();
    assert_eq!(RUNTIME.block_on(PORT.packets(bytes)), packets);
});

fn seeds() -> [Vec<u8>; 2] {
    [RUNTIME.block_on(PORT.hello()), encode(&(&b"one"[..], &b""[..], &[2u8; 20_000][..]))]
}
