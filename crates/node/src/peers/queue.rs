//! What waits to be written to one peer on one channel.

use parking_lot::Mutex;
use tokio::sync::Notify;

/// Framed packets, end to end. It is bounded in bytes, and never makes its sender wait.
pub struct Queue {
    limit: usize,
    bytes: Mutex<Vec<u8>>,
    filled: Notify,
}

impl Queue {
    /// A queue that is full at `limit` bytes. As many again may be in the hands of its writer.
    pub fn new(limit: usize) -> Self {
        Self { limit, bytes: Mutex::default(), filled: Notify::new() }
    }

    pub fn has_room(&self) -> bool {
        self.bytes.lock().len() < self.limit
    }

    /// Adds the packet that `write` appends, of any size, to a queue that [has room](Self::has_room).
    pub fn push(&self, write: impl FnOnce(&mut Vec<u8>)) {
        let mut bytes = self.bytes.lock();
        let start = bytes.len();
        bytes.extend(0u32.to_le_bytes());
        write(&mut bytes);
        let (length, packet) = bytes[start..].split_first_chunk_mut().expect("it was just added");
        *length = u32::try_from(packet.len()).expect("no batch comes near 4 GiB").to_le_bytes();
        self.filled.notify_one();
    }

    /// Waits for packets, and exchanges them all for an empty buffer, which is used for the next.
    pub async fn swap(&self, empty: &mut Vec<u8>) {
        while empty.is_empty() {
            self.filled.notified().await;
            std::mem::swap(&mut *self.bytes.lock(), empty);
        }
    }

    pub fn clear(&self) {
        *self.bytes.lock() = Vec::new();
    }
}
