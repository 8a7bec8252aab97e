//! What waits to be written to one peer on one channel.

use std::collections::VecDeque;

use parking_lot::Mutex;
use tokio::sync::Notify;

/// A queue of packets that is bounded in bytes, and never makes its sender wait.
pub struct Queue {
    limit: usize,
    state: Mutex<State>,
    filled: Notify,
}

#[derive(Default)]
struct State {
    packets: VecDeque<Vec<u8>>,
    bytes: usize,
}

impl Queue {
    pub fn new(limit: usize) -> Self {
        Self { limit, state: Mutex::default(), filled: Notify::new() }
    }

    /// Adds a packet, of any size, to a queue that [has room](Self::has_room).
    pub fn push(&self, packet: Vec<u8>) {
        let mut state = self.state.lock();
        state.bytes += packet.len();
        state.packets.push_back(packet);
        self.filled.notify_one();
    }

    pub fn pop(&self) -> Option<Vec<u8>> {
        let mut state = self.state.lock();
        let packet = state.packets.pop_front()?;
        state.bytes -= packet.len();
        Some(packet)
    }

    pub fn has_room(&self) -> bool {
        self.state.lock().bytes < self.limit
    }

    pub fn clear(&self) {
        *self.state.lock() = State::default();
    }

    /// Returns once a packet has been added since it last returned.
    pub async fn filled(&self) {
        self.filled.notified().await;
    }
}
