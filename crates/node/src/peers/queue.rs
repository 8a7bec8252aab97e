//! What waits to be written to one peer on one channel.
//!
//! A message waits as it is, sharing its parcels with the other peers' queues, and is encoded only
//! when the connection has room for it.

use std::collections::VecDeque;

use parking_lot::Mutex;
use tidemark_protocol::{Message, SignedPosition};
use tokio::sync::Notify;

use super::MAX_PACKET;
use super::wire::SUBMISSION;

/// About what a waiting message, or a parcel apart from its submissions, takes in memory.
const OVERHEAD: usize = 256;

/// A message, and the position that its sender's write-ahead log had reached.
pub type QueuedMessage = (Option<SignedPosition>, Message);

/// It never makes its sender wait, and never loses one message while keeping later ones: when it
/// is full it [overflows](Self::has_overflowed), and takes nothing more until it is cleared.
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

    /// About how much is waiting.
    pub fn bytes(&self) -> usize {
        self.state.lock().bytes
    }

    pub fn push(&self, entry: QueuedMessage) {
        let weight = weight(&entry.1);
        let mut state = self.state.lock();
        if state.overflowed || state.bytes >= self.limit {
            state.overflowed = true;
        } else {
            state.bytes += weight;
            state.entries.push_back((entry, weight));
            self.filled.notify_one();
        }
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

/// One huge batch must not overflow a queue by itself, so it counts only as the largest usual packet.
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
