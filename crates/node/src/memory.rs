//! Lets the threads that work on parcels keep the memory that they free.
//!
//! By default the allocator gives freed pages back at once, so that a flood of clients leaves
//! nothing behind. But each epoch needs as much memory as the last, and faulting that in again would
//! take a fifth of a validator's time. So these threads share an *arena* (a heap) that keeps its pages,
//! and the API's threads stay out of it. journal/page-faults.md has the figures.

use std::sync::LazyLock;

use tikv_jemalloc_ctl::{Access, AsName, Result};
use tracing::warn;

/// The arena gives unused pages back gradually, over this time. Nearly all outlast an epoch.
const DECAY_MS: usize = 60_000;

static ARENA: LazyLock<Result<u32>> = LazyLock::new(|| {
    let arena: u32 = b"arenas.create\0".name().read()?;
    let decay = format!("arena.{arena}.dirty_decay_ms\0");
    decay.name().write(DECAY_MS).and(Ok(arena))
});

/// Makes the calling thread allocate from that arena.
pub fn keep_freed_pages() {
    if let Err(error) = ARENA.and_then(|arena| b"thread.arena\0".name().write(arena)) {
        warn!(%error, "the allocator will not keep freed pages, which costs processor time");
    }
}

/// Has the threads that start from now on keep their pages as long, each in its own arena. This is for a
/// gateway, whose whole work is clients that come in waves.
pub fn keep_all_freed_pages() {
    if let Err(error) = b"arenas.dirty_decay_ms\0".name().write(DECAY_MS) {
        warn!(%error, "the allocator will not keep freed pages, which costs processor time");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn own_decay_ms() -> usize {
        let arena: u32 = b"thread.arena\0".name().read().unwrap();
        let decay = format!("arena.{arena}.dirty_decay_ms\0");
        decay.name().read().unwrap()
    }

    #[test]
    fn a_thread_that_asks_keeps_its_pages_and_one_that_starts_later_does_not() {
        let usual_ms = std::thread::spawn(own_decay_ms).join().unwrap();
        keep_freed_pages();
        assert!(own_decay_ms() == DECAY_MS && usual_ms < DECAY_MS);
        assert_eq!(std::thread::spawn(own_decay_ms).join().unwrap(), usual_ms);
    }
}
