//! Bounds the memory that one server's unfinished replies take together.
//!
//! Each reply has a limit of its own, but a client may await thousands. A liar could fill them all, and
//! end none.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tokio::sync::{Mutex, MutexGuard};

use super::MAX_REPLY_BYTES;

/// What they may take together.
const SHARED_BYTES: usize = 4 * MAX_REPLY_BYTES;
/// So much of a reply is not counted, so that long replies never keep out a short one.
const FREE_BYTES: usize = 16 << 10;

#[derive(Default)]
pub(super) struct Unfinished {
    bytes: AtomicUsize,
    /// Reads that found no room are made again one at a time, so an honest server's all arrive.
    turn: Mutex<()>,
}

/// One reply's part of the memory.
pub(super) struct Share<'a> {
    of: &'a Unfinished,
    bytes: usize,
    turn: Option<MutexGuard<'a, ()>>,
    pub found_no_room: bool,
}

impl Unfinished {
    pub fn share(&self) -> Share<'_> {
        Share {
            of: self,
            bytes: 0,
            turn: None,
            found_no_room: false,
        }
    }
}

impl Share<'_> {
    /// Whether the reply may take this much memory. What passes the usual limit is not counted, since
    /// only its caller or a final header can allow that.
    pub fn grow_to(&mut self, bytes: usize) -> bool {
        let more = (bytes.min(MAX_REPLY_BYTES)).saturating_sub(FREE_BYTES + self.bytes);
        if more == 0 || self.turn.is_some() {
            return true;
        }
        let add = |held| Some(held + more).filter(|&it| it <= SHARED_BYTES);
        match self.of.bytes.fetch_update(Relaxed, Relaxed, add) {
            Ok(_) => self.bytes += more,
            Err(_) => self.found_no_room = true,
        }
        !self.found_no_room
    }

    /// Gives its memory back, and waits until it can be sure of room.
    pub async fn wait_for_turn(&mut self) {
        *self = self.of.share();
        self.turn = Some(self.of.turn.lock().await);
    }
}

impl Drop for Share<'_> {
    fn drop(&mut self) {
        self.of.bytes.fetch_sub(self.bytes, Relaxed);
    }
}
