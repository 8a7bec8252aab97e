//! What the volumes of batches and those of outlines have in common.

use std::num::NonZeroU64;

use tidemark_store::{Error, Volumes};
use tidemark_types::{BatchHeader, Genesis};
use tracing::warn;

/// Drops the replaced batches that lie before later ones. A backup that is copied over the folder
/// can bring those back. They leave a gap, which is then filled with the true ones.
pub(super) fn drop_replaced(
    volumes: &Volumes,
    eras: &Genesis,
    header: impl Fn(u64) -> Option<BatchHeader>,
) -> Result<(), Error> {
    for restart in eras.eras().iter().filter_map(|it| it.restart.as_ref()) {
        while let Some(from) = volumes.first_from(restart.epoch.0)
            && header(from).is_some_and(|it| eras.replaced_from(&it).is_some())
        {
            warn!(from, "dropping the batches that a rescue has replaced");
            volumes.cut_volume(from)?;
        }
    }
    Ok(())
}

/// How many epochs a volume holds. Old batches are deleted a volume at a time, so if the operator
/// keeps only `keep_epochs`, a volume holds about an eighth of that.
pub(super) fn volume_epochs(keep_epochs: Option<u64>) -> NonZeroU64 {
    let eighth = keep_epochs.map_or(LARGEST_VOLUME, |keep| (keep / 8).clamp(1, LARGEST_VOLUME));
    NonZeroU64::new(1 << eighth.ilog2()).expect("it is a power of two")
}

/// The most epochs in one of the archive's volumes: 18 days of 12 s epochs.
const LARGEST_VOLUME: u64 = 1 << 17;
