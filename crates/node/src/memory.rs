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
/// A gateway's also outlast a lull in its crowd, or the wait for one.
const GATEWAY_DECAY_MS: usize = 3_600_000;

/// Makes the calling thread allocate from that arena.
pub fn keep_freed_pages() {
    static ARENA: LazyLock<Result<u32>> = LazyLock::new(|| new_arena(DECAY_MS));
    enter(*ARENA);
}

/// The same for a gateway's thread, whose whole work is clients that come in waves.
pub fn keep_a_gateways_pages() {
    static ARENA: LazyLock<Result<u32>> = LazyLock::new(|| new_arena(GATEWAY_DECAY_MS));
    enter(*ARENA);
}

fn new_arena(decay_ms: usize) -> Result<u32> {
    let arena: u32 = b"arenas.create\0".name().read()?;
    let decay = format!("arena.{arena}.dirty_decay_ms\0");
    decay.name().write(decay_ms).and(Ok(arena))
}

fn enter(arena: Result<u32>) {
    if let Err(error) = arena.and_then(|arena| b"thread.arena\0".name().write(arena)) {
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
