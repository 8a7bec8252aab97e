//! Counts the costly operations that a thread performs, so that the simulator can charge simulated
//! processor time for them.
//!
//! The counts are taken where the work is done. So they include any work that the protocol forgot
//! to charge to a peer, which is exactly the work that an attacker would ask for. A real validator
//! never reads them, and keeping them costs one addition for each operation.

use std::any::Any;
use std::cell::{Cell, RefCell};
use std::collections::{HashMap, HashSet};

use borsh::BorshSerialize;
use sha2::{Digest, Sha256};

/// Something that takes a known amount of processor time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    /// Making one signature.
    Sign,
    /// Checking one signature by itself.
    CheckAlone,
    /// Setting up the check of a batch of signatures.
    StartBatch,
    /// Checking one signature as part of a batch.
    CheckInBatch,
    /// Hashing one block of 64 bytes.
    HashBlock,
    /// Making one share of a coin, or adding one into a combination.
    CoinShare,
    /// Checking one share of a coin, or one combination of shares.
    CoinCheck,
}

impl Operation {
    /// Every operation.
    pub const ALL: [Self; 7] = [
        Self::Sign,
        Self::CheckAlone,
        Self::StartBatch,
        Self::CheckInBatch,
        Self::HashBlock,
        Self::CoinShare,
        Self::CoinCheck,
    ];

    /// Notes that this thread has performed the operation so many more times.
    pub fn count(self, times: usize) {
        COUNTS.with(|counts| counts[self as usize].update(|sum| sum.wrapping_add(times as u64)));
    }

    /// How many times this thread has performed the operation since this was last called.
    pub fn take_count(self) -> u64 {
        COUNTS.with(|counts| counts[self as usize].take())
    }
}

type Results = HashMap<Vec<u8>, Box<dyn Any>>;

thread_local! {
    static COUNTS: [Cell<u64>; Operation::ALL.len()] =
        const { [const { Cell::new(0) }; Operation::ALL.len()] };
    /// The fingerprints of signatures that have passed, if this thread remembers them.
    static PASSED: RefCell<Option<HashSet<[u8; 32]>>> = const { RefCell::new(None) };
    /// What [`once`] has computed, by its input, if this thread remembers that.
    static COMPUTED: RefCell<Option<Results>> = const { RefCell::new(None) };
}

/// Makes this thread cache the signatures that it has verified, and skip the arithmetic when it
/// meets one again. Neither the verdicts nor the counts change. This is for the simulator, in which
/// one thread runs every validator and would otherwise verify each signature once for each.
pub fn remember_valid_signatures() {
    PASSED.set(Some(HashSet::new()));
    COMPUTED.with_borrow_mut(|computed| _ = computed.get_or_insert_default());
}

/// Computes something costly that depends only on `input`. A thread that remembers valid signatures
/// remembers this too, for good, so there must be few different inputs.
pub fn once<T: Clone + 'static>(input: &impl BorshSerialize, compute: impl FnOnce() -> T) -> T {
    COMPUTED.with_borrow_mut(|computed| {
        let Some(computed) = computed else {
            return compute();
        };
        let entry = computed.entry(crate::encode(&(std::any::type_name::<T>(), input)));
        let result = entry.or_insert_with(|| Box::new(compute()));
        result
            .downcast_ref::<T>()
            .expect("its type is part of its key")
            .clone()
    })
}

/// Whether all of `checks` pass. It calls `verify`, unless every check is in the cache. Each check
/// is given as bytes that hold its key, its signature and its message.
pub(crate) fn unless_remembered<'a>(
    checks: impl Iterator<Item = &'a [u8]>,
    verify: impl FnOnce() -> bool,
) -> bool {
    const MOST_REMEMBERED: usize = 1 << 18;
    PASSED.with_borrow_mut(|passed| {
        let Some(passed) = passed else {
            return verify();
        };
        let fingerprints: Vec<[u8; 32]> = checks.map(|it| Sha256::digest(it).into()).collect();
        if fingerprints
            .iter()
            .all(|fingerprint| passed.contains(fingerprint))
        {
            return true;
        }
        let valid = verify();
        if passed.len() > MOST_REMEMBERED {
            passed.clear();
        }
        passed.extend(fingerprints.into_iter().filter(|_| valid));
        valid
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_checks_that_have_all_passed_before_are_skipped() {
        let passes = |checks: &[&str], verdict| {
            unless_remembered(checks.iter().map(|check| check.as_bytes()), || verdict)
        };
        assert!(passes(&["a"], true) && !passes(&["a"], false));
        remember_valid_signatures();
        assert!(passes(&["a", "b"], true) && passes(&["b"], false));
        assert!(!passes(&["a", "c"], false) && !passes(&["c"], false));
    }
}
