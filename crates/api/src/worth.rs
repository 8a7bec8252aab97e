//! Classifies each submission as useful or wasted work. The [`Ration`](tidemark_http::Ration) uses
//! this to tell honest connections from those that send forgeries or replays.

use std::hash::{BuildHasher, RandomState};
use std::sync::atomic::{AtomicU16, Ordering};

use tidemark_types::{Claim, Receipt, Refusal, RefusalCode};

/// The size of the table of fingerprints. It is several times the number of claims in the open
/// epochs.
const SLOTS: usize = 1 << 20;

/// What the work on a submission was worth.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Usefulness {
    /// It got its first receipt here.
    Useful,
    /// A replay, or a refusal that the client brought on itself.
    Wasted,
    /// The validator could not serve it.
    Neither,
}

/// A lossy table of the claims that have recently had a receipt here. A mistake only misclassifies
/// one submission.
pub struct RecentReceipts {
    hasher: RandomState,
    slots: Box<[AtomicU16]>,
}

impl Default for RecentReceipts {
    fn default() -> Self {
        Self {
            hasher: RandomState::new(),
            slots: (0..SLOTS).map(|_| 0.into()).collect(),
        }
    }
}

impl RecentReceipts {
    /// Classifies a submission by its answer, and remembers it if that is a receipt.
    pub fn judge(&self, answer: &Result<Receipt, Refusal>) -> Usefulness {
        use RefusalCode::{Busy, NoQuorum, Recovering};
        match answer {
            Ok(receipt @ Receipt::Acked { .. }) if self.is_new(receipt.claim()) => {
                Usefulness::Useful
            }
            Err(Refusal {
                code: Busy | NoQuorum | Recovering,
                ..
            }) => Usefulness::Neither,
            Ok(_) | Err(_) => Usefulness::Wasted,
        }
    }

    fn is_new(&self, claim: &Claim) -> bool {
        let hash = self.hasher.hash_one(claim);
        let fingerprint = (hash >> 48) as u16 | 1;
        // An atomic swap would wait for each cache miss before the next could begin.
        let slot = &self.slots[hash as usize % SLOTS];
        let is_new = slot.load(Ordering::Relaxed) != fingerprint;
        slot.store(fingerprint, Ordering::Relaxed);
        is_new
    }
}
