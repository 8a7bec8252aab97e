//! A block of HTTP/2 headers. One that adds nothing to the cache ends where a field ends.

#![no_main]

#[path = "../../../crates/http/src/header_block.rs"]
mod header_block;

use header_block::adds_nothing;
use libfuzzer_sys::fuzz_target;
use tidemark_fuzz::sow;

const CACHED: &[u8] = b"\x41\x01v";
const UNCACHED: &[u8] = b"\x83\x0f\x0d\x03565\x10\x01a\x01b";

fuzz_target!(init: sow("header_block", [CACHED.to_vec(), UNCACHED.to_vec()]), |block: &[u8]| {
    if adds_nothing(block) {
        assert!(adds_nothing(&[block, UNCACHED].concat()));
        assert!(!adds_nothing(&[block, CACHED].concat()));
    }
});
