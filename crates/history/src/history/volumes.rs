//! What the volumes of batches and those of outlines have in common.

use std::num::NonZeroU64;

/// How many epochs a volume holds. Old batches are deleted a volume at a time, so if the operator
/// keeps only `keep_epochs`, a volume holds about an eighth of that.
pub(super) fn volume_epochs(keep_epochs: Option<u64>) -> NonZeroU64 {
    let eighth = keep_epochs.map_or(LARGEST_VOLUME, |keep| (keep / 8).clamp(1, LARGEST_VOLUME));
    NonZeroU64::new(1 << eighth.ilog2()).expect("it is a power of two")
}

/// The most epochs in one of the archive's volumes: 18 days of 12 s epochs.
const LARGEST_VOLUME: u64 = 1 << 17;
