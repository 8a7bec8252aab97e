//! The peer port: a stranger's handshake, and the frames that a validator sends after its own, with
//! their packed submissions.

#![no_main]

use std::sync::LazyLock;

use libfuzzer_sys::fuzz_target;
use tidemark_fuzz::mesh::SAMPLE;
use tidemark_fuzz::network::{GENESIS, KEYS};
use tidemark_fuzz::sow;
use tidemark_node::fuzzing::{FuzzedPort, Handshake, Reached, Side};
use tidemark_protocol::Message;
use tidemark_protocol::wire::MOST_EXPANSION;
use tidemark_types::{decode, encode};
use tokio::runtime::{Builder, Runtime};

static RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| Builder::new_current_thread().enable_all().build().unwrap());
static PORT: LazyLock<FuzzedPort> = LazyLock::new(|| FuzzedPort::new(&GENESIS));
static HANDSHAKE: LazyLock<Handshake> = LazyLock::new(|| Handshake::new(&GENESIS, &KEYS[0]));

fuzz_target!(init: sow("peer_port", seeds()), |bytes: &[u8]| {
    for side in [Side::Called, Side::Caller] {
        assert_ne!(HANDSHAKE.meet(side, bytes), Reached::Admission);
    }

    let delivered = RUNTIME.block_on(PORT.messages(bytes));
    assert!(delivered.iter().map(Vec::len).sum::<usize>() <= MOST_EXPANSION * bytes.len());
    let plain = Vec::from_iter(leading_plain_frames(bytes));
    assert!(delivered.iter().take(plain.len()).eq(plain));

    // Whatever messages those were, they cross again unchanged.
    let messages: Vec<Message> = delivered.iter().filter_map(|bytes| decode(bytes).ok()).collect();
    let again = RUNTIME.block_on(PORT.messages(&FuzzedPort::frames(&messages)));
    assert_eq!(again, messages.iter().map(encode).collect::<Vec<_>>());
});

/// A second reading of the simplest frames: a length, the kind 1, and the message as it is.
fn leading_plain_frames(mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let [a, b, c, d, 1] = *bytes.split_off(..5)? else {
            return None;
        };
        bytes.split_off(..u32::from_le_bytes([a, b, c, d]) as usize)
    })
}

fn seeds() -> impl Iterator<Item = Vec<u8>> {
    // A replay gets as far as a stranger can, so the search starts from there.
    let [call, answer] = HANDSHAKE.transcripts();
    assert_eq!(HANDSHAKE.meet(Side::Called, &call), Reached::Proof);
    assert_eq!(HANDSHAKE.meet(Side::Caller, &answer), Reached::Proof);
    SAMPLE
        .packets
        .iter()
        .map(|packet| FuzzedPort::frames(&packet.messages))
        .chain([call, answer])
}
