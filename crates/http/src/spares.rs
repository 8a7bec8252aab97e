//! Keeps long replies that are on their way, for as long as nothing else needs the memory.
//!
//! Each of them can be [written again](crate::rewritable), so dropping one costs only time.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use axum::body::Bytes;
use parking_lot::Mutex;
use tidemark_types::Hash;

/// One server's spare copies. They go by their hashes, so that readers of the same reply share one.
#[derive(Default)]
pub(crate) struct Spares {
    bytes: AtomicUsize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    claimed: HashMap<Hash, Claimed>,
    /// The copies, by when each was last read.
    copies: BTreeMap<u64, Bytes>,
    reads: u64,
}

#[derive(Default)]
struct Claimed {
    readers: usize,
    last_read: u64,
}

impl Spares {
    /// A claim on the reply with this hash.
    pub fn claim(self: &Arc<Self>, hash: Hash) -> Spare {
        self.state.lock().claimed.entry(hash).or_default().readers += 1;
        let spares = self.clone();
        Spare { spares, hash }
    }

    /// Drops the copies that have gone unread for longest, until the rest fit in so many bytes.
    pub fn trim_to(&self, room: usize) {
        while self.bytes.load(Relaxed) > room {
            let mut state = self.state.lock();
            if let Some((_, copy)) = state.copies.pop_first() {
                self.bytes.fetch_sub(copy.len(), Relaxed);
            }
        }
    }
}

/// One reader's claim on a reply. The copy goes with the last claim, if it has not gone before.
pub(crate) struct Spare {
    spares: Arc<Spares>,
    hash: Hash,
}

impl Spare {
    /// Copies out a part of the reply, if there is a copy. If not, `fresh` becomes the copy.
    pub fn read(&self, part: Range<usize>, fresh: Option<Bytes>) -> Option<Bytes> {
        let Spares { bytes, state } = &*self.spares;
        let state = &mut *state.lock();
        let claimed = state.claimed.get_mut(&self.hash)?;
        let keep = || fresh.inspect(|it| _ = bytes.fetch_add(it.len(), Relaxed));
        let copy = state.copies.remove(&claimed.last_read).or_else(keep)?;
        // A slice would keep the whole reply in memory.
        let part = Bytes::copy_from_slice(&copy[part]);
        state.reads += 1;
        claimed.last_read = state.reads;
        state.copies.insert(state.reads, copy);
        Some(part)
    }
}

impl Drop for Spare {
    fn drop(&mut self) {
        let state = &mut *self.spares.state.lock();
        let mut claimed = state.claimed.remove(&self.hash).expect("it is claimed");
        claimed.readers -= 1;
        if claimed.readers > 0 {
            state.claimed.insert(self.hash, claimed);
        } else if let Some(copy) = state.copies.remove(&claimed.last_read) {
            self.spares.bytes.fetch_sub(copy.len(), Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_counts_once_and_goes_when_it_is_the_least_read_or_its_last_reader_leaves() {
        let spares = Arc::<Spares>::default();
        let [first, other, twin] = [1, 2, 1].map(|content| {
            let spare = spares.claim(Hash([content; 32]));
            spare.read(0..1, Some(vec![content; 100].into()));
            spare
        });
        assert_eq!(spares.bytes.load(Relaxed), 200);
        spares.trim_to(199);
        drop(twin);
        assert_eq!(other.read(0..2, None), None);
        assert_eq!(first.read(0..2, None).unwrap(), [1, 1][..]);
        drop((first, other));
        assert!(spares.bytes.load(Relaxed) == 0 && spares.state.lock().claimed.is_empty());
    }
}
