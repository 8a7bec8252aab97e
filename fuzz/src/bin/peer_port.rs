//! The peer port: a stranger's handshake, and the frames that a validator sends after its own, with
//! their packed submissions.

#![no_main]

use std::sync::LazyLock;

use futures_executor::block_on;
use libfuzzer_sys::fuzz_target;
use tidemark_fuzz::mesh::SAMPLE;
use tidemark_fuzz::network::{GENESIS, KEYS};
use tidemark_fuzz::sow;
use tidemark_node::fuzzing::{FuzzedPort, Handshake, Reached, Side};
use tidemark_protocol::Message;
use tidemark_protocol::wire::MOST_EXPANSION;
use tidemark_types::{decode, encode};

static PORT: LazyLock<FuzzedPort> = LazyLock::new(|| FuzzedPort::new(&GENESIS));
static HANDSHAKE: LazyLock<Handshake> = LazyLock::new(|| Handshake::new(&GENESIS, &KEYS[0]));

fuzz_target!(init: sow("peer_port", seeds()), |bytes: &[u8]| {
    for side in [Side::Called, Side::Caller] {
        assert_ne!(HANDSHAKE.meet(side, bytes), Reached::Admission);
    }

    let delivered = block_on(PORT.messages(bytes));
    assert!(delivered.iter().map(Vec::len).sum::<usize>() <= MOST_EXPANSION * bytes.len());
    let plain = Vec::from_iter(leading_plain_frames(bytes));
    assert!(delivered.iter().take(plain.len()).eq(plain));

    // Whatever messages those were, they cross again unchanged.
    let messages: Vec<Message> = delivered.iter().filter_map(|bytes| decode(bytes).ok()).collect();
    let again = block_on(PORT.messages(&FuzzedPort::frames(&messages)));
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
    // Making the port reads the clock, which the first input must not see.
    LazyLock::force(&PORT);
    // A replay gets as far as a stranger can, so the search starts from there.
    let [call, answer] = HANDSHAKE.transcripts().map(|it| without_chance(&it));
    assert_eq!(HANDSHAKE.meet(Side::Called, &call), Reached::Proof);
    assert_eq!(HANDSHAKE.meet(Side::Caller, &answer), Reached::Proof);
    SAMPLE
        .packets
        .iter()
        .map(|packet| FuzzedPort::frames(&packet.messages))
        .chain([call, answer])
}

/// TLS messages with a constant in place of all that was drawn at random, so that a run repeats.
/// RFC 8446, section 4, has their layout.
fn without_chance(mut rest: &[u8]) -> Vec<u8> {
    let mut messages = Vec::new();
    while let [kind, _, high, low, ..] = *rest {
        let mut message = cut(&mut rest, [high, low]);
        match kind {
            1 | 2 => settle_hello(&mut message),
            15 => message[8..].fill(FILLER),
            20 => message[4..].fill(FILLER),
            _ => {}
        }
        messages.extend(message);
    }
    messages
}

/// A string of these is a valid key share.
const FILLER: u8 = 9;

/// A hello has a random number, random key shares, and its extensions in a random order.
fn settle_hello(hello: &mut Vec<u8>) {
    let is_callers = hello[0] == 1;
    hello[6..38].fill(FILLER);
    let suites = if is_callers { 1 + hello[40] } else { 0 };
    let listed = hello.split_off(44 + usize::from(suites));
    let (mut rest, mut extensions) = (&listed[..], Vec::new());
    while let [_, _, high, low, ..] = *rest {
        let mut extension = cut(&mut rest, [high, low]);
        if extension.starts_with(&[0, 51]) {
            let shares = extension.split_off(if is_callers { 6 } else { 4 });
            let mut shares = &shares[..];
            while let [_, _, high, low, ..] = *shares {
                let mut share = cut(&mut shares, [high, low]);
                share[4..].fill(FILLER);
                extension.extend(share);
            }
        }
        extensions.push(extension);
    }
    extensions.sort();
    hello.extend(extensions.concat());
}

/// Takes a header of four bytes, and a body of this length.
fn cut(rest: &mut &[u8], length: [u8; 2]) -> Vec<u8> {
    let length = 4 + usize::from(u16::from_be_bytes(length));
    rest.split_off(..length).unwrap().to_vec()
}
