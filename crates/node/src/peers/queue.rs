//! The queue of messages that are waiting to be written to one peer on one channel.
//!
//! A message is framed only when the connection has room for it. Until then it shares its parcels
//! with the other peers' queues, so a parcel is in memory only once.

use std::collections::VecDeque;

use parking_lot::Mutex;
use tidemark_protocol::wire::{MAX_PACKET, SUBMISSION, SharedList};
use tidemark_protocol::{Message, SignedPosition};
use tokio::sync::Notify;

/// Roughly the memory that a queued message or a parcel takes, not counting its contents.
const OVERHEAD: usize = 256;

/// The position that our write-ahead log had reached, a message, and its parcel's short list.
pub type QueuedMessage = (Option<SignedPosition>, Message, Option<SharedList>);

/// A bounded queue that never blocks its sender, and never drops one message while keeping later
/// ones. When it is full it [overflows](Self::has_overflowed), and takes nothing more until it is
/// cleared.
pub struct Queue {
    limit: usize,
    state: Mutex<QueueState>,
    filled: Notify,
}

#[derive(Default)]
struct QueueState {
    entries: VecDeque<(QueuedMessage, usize)>,
    bytes: usize,
    overflowed: bool,
}

impl Queue {
    /// A queue that is full at `limit` bytes.
    pub fn new(limit: usize) -> Self {
        Self {
            limit,
            state: Mutex::default(),
            filled: Notify::new(),
        }
    }

    /// Roughly how many bytes are waiting.
    pub fn bytes(&self) -> usize {
        self.state.lock().bytes
    }

    /// Adds a message if there is room, and returns roughly how many bytes it has.
    pub fn push(&self, entry: QueuedMessage) -> usize {
        let weight = weight(&entry.1);
        let mut state = self.state.lock();
        if state.overflowed || state.bytes >= self.limit {
            state.overflowed = true;
        } else {
            state.bytes += weight;
            state.entries.push_back((entry, weight));
            self.filled.notify_one();
        }
        weight
    }

    pub fn pop(&self) -> Option<QueuedMessage> {
        let mut state = self.state.lock();
        let (entry, weight) = state.entries.pop_front()?;
        state.bytes -= weight;
        Some(entry)
    }

    /// Resolves once something is waiting.
    pub async fn filled(&self) {
        while self.state.lock().entries.is_empty() {
            self.filled.notified().await;
        }
    }

    /// Whether a message has found the queue full. The connection must then end.
    pub fn has_overflowed(&self) -> bool {
        self.state.lock().overflowed
    }

    pub fn clear(&self) {
        *self.state.lock() = QueueState::default();
    }
}

/// The bytes that a message counts as in a queue. A huge batch counts as only `MAX_PACKET`, so that
/// it cannot overflow a queue by itself.
fn weight(message: &Message) -> usize {
    let bytes = match message.parcels() {
        [] => borsh::object_length(message).expect("no message comes near the largest number"),
        parcels => parcels
            .iter()
            .map(|it| OVERHEAD + it.submissions.len() * SUBMISSION)
            .sum(),
    };
    OVERHEAD + bytes.min(MAX_PACKET)
}
