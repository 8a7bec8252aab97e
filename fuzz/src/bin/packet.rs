//! What a peer sends.

#![no_main]

use libfuzzer_sys::fuzz_target;
use tidemark_fuzz::mesh::SAMPLE;
use tidemark_fuzz::{sow, survives};
use tidemark_protocol::Packet;
use tidemark_types::encode;

fuzz_target!(init: sow("packet", SAMPLE.packets.iter().map(encode)), |bytes: &[u8]| {
    survives::<Packet>(bytes);
});
