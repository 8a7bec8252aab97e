//! Packets beyond the usual limit. Only a batch is that large, and the genesis allows one of
//! gigabytes, which no peer may make us hold on its word alone.
//!
//! So such a packet must show, within the usual limit, a header that a quorum has signed and that
//! accounts for the rest of its length. And only f + 1 are read at a time: liars can't take every turn.

use std::io;

use borsh::BorshDeserialize;
use tidemark_protocol::Message;
use tidemark_types::{Genesis, SignedHeader, encode};
use tokio::sync::{Semaphore, SemaphorePermit};

/// What all of a validator's links share.
pub struct Oversize {
    genesis: Genesis,
    turns: Semaphore,
}

impl Oversize {
    pub fn new(genesis: &Genesis) -> Self {
        Self {
            genesis: genesis.clone(),
            turns: Semaphore::new(genesis.committee().faults() + 1),
        }
    }

    /// Waits for a turn to read the rest of a packet that begins with `start`, if it may be so long.
    pub async fn admit(&self, start: &[u8], length: usize) -> io::Result<SemaphorePermit<'_>> {
        let vouched = last_batch(start).is_some_and(|(offset, signed)| {
            signed.verify(&self.genesis).is_ok() && length <= offset + signed.most_bytes()
        });
        if !vouched {
            return Err(io::Error::other(
                "it sent a larger packet than its batch can fill",
            ));
        }
        self.turns.acquire().await.map_err(io::Error::other)
    }
}

/// Where an answer's last batch begins, and its header. All before it are small.
fn last_batch(start: &[u8]) -> Option<(usize, SignedHeader)> {
    let empty = encode(&Message::Batches(Vec::new()));
    let rest = &mut start.strip_prefix(&empty[..empty.len() - size_of::<u32>()])?;
    let number = |rest: &mut &[u8]| u32::deserialize(rest).ok().map(|number| number as usize);
    for _ in 1..number(rest)? {
        let length = number(rest)?;
        rest.split_off(..length)?;
    }
    number(rest)?;
    Some((
        start.len() - rest.len(),
        SignedHeader::deserialize(rest).ok()?,
    ))
}
