//! Decides whether to read a packet that is larger than the usual limit. Only a batch can be that
//! large. The genesis may allow a batch of gigabytes, and a peer must not be able to make us buffer
//! that much just by claiming to have one.
//!
//! So the start of such a packet, within the usual limit, must hold a header that a quorum has
//! signed, and whose counts account for the rest of the length. Only f + 1 such packets are read at
//! a time. That bounds the memory, and still leaves one turn that liars cannot take.

use std::io;

use borsh::BorshDeserialize;
use tidemark_protocol::Message;
use tidemark_types::{Genesis, SignedHeader, encode};
use tokio::sync::{Semaphore, SemaphorePermit};

/// The limit on large packets, which all the links of one era share.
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

    /// Checks that a packet that begins with `start` may have this length, and waits for a turn to
    /// read the rest.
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

/// The offset and header of the last batch in a `Batches` message. The batches before it are small,
/// since an answer ends as soon as it is full.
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
