//! Touches the memory for a large crowd's connections, before the gateway takes any.
//!
//! A connection needs about ten pages. On a virtual machine, their first use can cost as much as its TLS
//! handshake, and a crowd needs them all in its busiest seconds. See journal/page-faults.md.

use std::hint::black_box;

use tidemark_http::spare_memory;
use tidemark_types::api::LARGE_CROWD;

/// What a connection allocates, with the unused ends of its buffers.
const CONNECTION_BYTES: usize = 56 << 10;
/// A validator with more clients than this for each gateway needs more gateways.
const MOST_CONNECTIONS: usize = 15_000;
/// The allocator would give much larger pieces back at once.
const PIECE_BYTES: usize = 1 << 20;

/// The pages stay with the calling thread's heap, which gives them back slowly if nothing uses them.
pub fn for_a_crowd(submitters: usize, quorum: usize) {
    let pieces = bytes_for(submitters, quorum, spare_memory().unwrap_or(0)) / PIECE_BYTES;
    black_box(vec![vec![1_u8; PIECE_BYTES]; pieces]);
}

/// Enough for one of two gateways, while a bare quorum serves everyone. It may have less memory than that.
fn bytes_for(submitters: usize, quorum: usize, available: usize) -> usize {
    // The waves of a smaller registry leave time to spare.
    let connections = match submitters < LARGE_CROWD as usize {
        true => 0,
        false => (submitters / quorum / 2).min(MOST_CONNECTIONS),
    };
    (connections * CONNECTION_BYTES).min(available / 4)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_large_crowd_gets_a_reserve_and_never_over_a_quarter_of_the_spare_memory() {
        assert_eq!(bytes_for(40_000, 3, 16 << 30), 0);
        assert_eq!(bytes_for(400_000, 17, 16 << 30) >> 20, 643);
        assert_eq!(bytes_for(400_000, 17, 1 << 30) >> 20, 256);
        assert!(spare_memory() > Some(0));
    }
}
