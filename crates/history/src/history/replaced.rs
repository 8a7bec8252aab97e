//! Takes the batches and outlines that a rescue has replaced out of use.
//!
//! They were final once, and may be the last proof of what a receipt was worth. So they are moved to
//! files of their own, which nothing reads or deletes.

use std::num::NonZeroU64;

use tidemark_store::{Error, Folder, Volumes};
use tidemark_types::{BatchHeader, Genesis};
use tracing::warn;

/// How much is held in memory while it is set aside.
const COPIED_BYTES: usize = 8 << 20;

/// Moves the replaced records of these volumes to the store called `aside`. They leave a gap, which is
/// then filled with the true ones.
///
/// A backup that is copied over the folder can put them anywhere after the rescue, so every volume is
/// looked at. But no volume has a true record after a replaced one.
pub(super) fn set_replaced_aside(
    volumes: &Volumes,
    (folder, aside): (&Folder, &str),
    eras: &Genesis,
    read: impl Fn(u64) -> Option<Vec<u8>>,
    header_of: impl Fn(&[u8]) -> Option<BatchHeader>,
) -> Result<(), Error> {
    let aside = Volumes::open(folder, aside, NonZeroU64::MAX)?;
    for restart in eras.eras().iter().filter_map(|it| it.restart.as_ref()) {
        let mut end = restart.epoch.0;
        while let Some(from) = volumes.first_from(end) {
            end = volumes.next_volume(from).unwrap_or(volumes.end());
            let held = (from..end).take_while(|it| volumes.holds(*it));
            let first = held.clone().find_map(|it| header_of(&read(it)?));
            if first
                .and_then(|it| eras.replaced_from(&it))
                .is_none_or(|it| it.0 > from)
            {
                continue;
            }
            warn!(
                from,
                "dropping the batches that a rescue has replaced, and setting them aside"
            );
            let (mut records, mut bytes) = (Vec::new(), 0);
            for record in held.filter_map(&read) {
                bytes += record.len();
                records.push(record);
                if bytes >= COPIED_BYTES {
                    aside.write(aside.end(), &records)?;
                    (records, bytes) = (Vec::new(), 0);
                }
            }
            aside.write(aside.end(), &records)?;
            aside.seal()?;
            volumes.cut_volume(from)?;
            // The volume before may reach past this one's start.
            end = from;
        }
    }
    Ok(())
}
