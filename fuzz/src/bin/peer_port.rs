//! The frames that a peer sends on a channel, with their packed submissions.

#![no_main]

use std::sync::LazyLock;

use libfuzzer_sys::fuzz_target;
use tidemark_fuzz::mesh::SAMPLE;
use tidemark_fuzz::network::GENESIS;
use tidemark_fuzz::sow;
use tidemark_node::fuzzing::Port;
use tidemark_protocol::Message;
use tidemark_types::{decode, encode};
use tokio::runtime::{Builder, Runtime};

static RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| Builder::new_current_thread().enable_all().build().unwrap());
static PORT: LazyLock<Port> = LazyLock::new(|| Port::new(&GENESIS));

fuzz_target!(init: sow("peer_port", seeds()), |bytes: &[u8]| {
    let delivered = RUNTIME.block_on(PORT.messages(bytes));
    assert!(delivered.iter().map(Vec::len).sum::<usize>() <= 2 * bytes.len());

    // Whatever messages those were, they cross again unchanged.
    let messages: Vec<Message> = delivered.iter().filter_map(|bytes| decode(bytes).ok()).collect();
    let again = RUNTIME.block_on(PORT.messages(&Port::frames(&messages)));
    assert_eq!(again, messages.iter().map(encode).collect::<Vec<_>>());
});

fn seeds() -> impl Iterator<Item = Vec<u8>> {
    SAMPLE.packets.iter().map(|packet| Port::frames(&packet.messages))
}
