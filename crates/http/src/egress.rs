//! Counts what this process's servers send, as whoever bills for traffic would.
//!
//! The kernel makes the packets, so their number is an estimate. It takes them to have 1,500 bytes at
//! most, and takes none to be lost. journal/crowd-benchmark.md compares it with the kernel's count.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// The headers of IPv4 and of TCP, with its timestamps.
const HEADER_BYTES: usize = 52;
const SEGMENT_BYTES: usize = 1500 - HEADER_BYTES;

static SENT: AtomicU64 = AtomicU64::new(0);

/// The bytes that have been sent to clients, with those of TLS and of packets' headers.
pub fn egress_bytes() -> u64 {
    SENT.load(Relaxed)
}

/// One packet accepts a connection, and another closes it.
pub(crate) fn count_connection() {
    count(0, 2);
}

pub(crate) fn count_write(bytes: usize) {
    count(bytes, bytes.div_ceil(SEGMENT_BYTES));
}

/// TCP acknowledges every second packet, and the last.
pub(crate) fn count_read(bytes: usize) {
    count(0, bytes.div_ceil(2 * SEGMENT_BYTES));
}

fn count(bytes: usize, packets: usize) {
    SENT.fetch_add((bytes + packets * HEADER_BYTES) as u64, Relaxed);
}
