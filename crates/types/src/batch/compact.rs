//! The compact encoding of a batch's entries, at about three bytes each. It is used in the archive
//! and when a batch is sent whole.
//!
//! Entries that share a project and an epoch form a group. Within a group each hash is written out
//! only once, and each submitter's number is written as the difference from the previous one. All
//! numbers are LEB128. This encoding is never hashed or signed.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Entries, EntriesBuilder, Entry, EntryRow, Listing};
use crate::{Claim, Epoch, Hash, ProjectId, SubmitterId};

const LISTINGS: u64 = Listing::ALL.len() as u64;

/// The most bytes that one entry can take: it has a group to itself, the largest numbers, and a new
/// hash.
pub(crate) const MOST_ENTRY_BYTES: usize = (5 + 10 + 1) + 5 + 1 + 32;

/// How many entries there are between the places from which decoding can begin.
pub(super) const ENTRY_STRETCH: usize = 2048;

/// What a decoder must know to begin within a group. The default is for the start of one.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Place {
    project: u32,
    epoch: u64,
    /// How many of the group's entries are still to come.
    left: u64,
    /// The submitter of the entry before.
    submitter: u32,
    /// How many hashes the group has had so far, and those of them that the stretch names again.
    hashes: u64,
    needed: BTreeMap<u64, Hash>,
}

/// Encodes entries, and returns for each stretch its first claim, its offset in `out`, and its place.
///
/// The batch waits for this, so it looks up a snapshot's hash only once in each group and stretch.
pub(super) fn write(entries: &Entries, out: &mut Vec<u8>) -> Vec<(Claim, usize, Place)> {
    let snapshot = |row: &EntryRow| &entries.snapshots[row.snapshot()];
    let key = |row: &EntryRow| (snapshot(row).project, snapshot(row).epoch);
    // For each snapshot, its hash's index in its group, and the `since` at which that was looked up.
    let mut indexes = vec![(0, usize::MAX); entries.snapshots.len()];
    let (mut starts, mut written) = (Vec::<(_, _, Place)>::new(), 0usize);
    out.reserve(4 * entries.len());
    for group in entries.rows.chunk_by(|a, b| key(a) == key(b)) {
        let (ProjectId(project), Epoch(epoch)) = key(&group[0]);
        let (mut hashes, mut submitter, first) = (BTreeMap::new(), 0, written);
        for row in group {
            let fresh = hashes.len() as u64;
            if written.is_multiple_of(ENTRY_STRETCH) {
                let left = if written == first {
                    0
                } else {
                    first + group.len() - written
                };
                let place = Place {
                    project,
                    epoch,
                    left: left as u64,
                    submitter,
                    hashes: fresh,
                    needed: BTreeMap::new(),
                };
                starts.push((row.entry(&entries.snapshots).claim, out.len(), place));
            }
            if written == first {
                write_number(project.into(), out);
                write_number(epoch, out);
                write_number(group.len() as u64, out);
            }
            let (stretch, hash) = (written / ENTRY_STRETCH, &snapshot(row).hash);
            // This changes whenever a group or a stretch begins.
            let since = first.max(stretch * ENTRY_STRETCH);
            let (index, known_since) = &mut indexes[row.snapshot()];
            if std::mem::replace(known_since, since) != since {
                *index = *hashes.entry(*hash).or_insert(fresh);
                let place = &mut starts[stretch].2;
                if since > first && *index < place.hashes {
                    place.needed.insert(*index, *hash);
                }
            }
            write_number((row.submitter().0 - submitter).into(), out);
            write_number(*index * LISTINGS + row.listing() as u64, out);
            if *index == fresh {
                out.extend(hash.0);
            }
            (submitter, written) = (row.submitter().0, written + 1);
        }
    }
    starts
}

/// Decodes entries. Returns `None` if the bytes are malformed or hold more than `limit`.
pub(super) fn read(bytes: &[u8], limit: usize) -> Option<Entries> {
    let mut entries = EntriesBuilder::with_capacity(limit.min(bytes.len() / 2));
    let left = read_from(Place::default(), bytes, limit, |it| entries.push(it))?;
    (left == 0).then(|| entries.finish())
}

/// The same for bytes that may begin and end within a group. Returns how many entries the last one lacks.
pub(super) fn read_from(
    mut at: Place,
    mut bytes: &[u8],
    mut limit: usize,
    mut push: impl FnMut(Entry),
) -> Option<u64> {
    let (bytes, mut new_hashes) = (&mut bytes, Vec::new());
    while !bytes.is_empty() {
        if at.left == 0 {
            at = Place {
                project: read_number(bytes)?.try_into().ok()?,
                epoch: read_number(bytes)?,
                left: read_number(bytes)?,
                ..Place::default()
            };
            new_hashes.clear();
            continue;
        }
        (limit, at.left) = (limit.checked_sub(1)?, at.left - 1);
        at.submitter = (at.submitter).checked_add(read_number(bytes)?.try_into().ok()?)?;
        let code = read_number(bytes)?;
        let (index, listing) = (code / LISTINGS, Listing::ALL[(code % LISTINGS) as usize]);
        let hash = match index.checked_sub(at.hashes) {
            None => at.needed.get(&index)?,
            Some(new) => {
                if new == new_hashes.len() as u64 {
                    new_hashes.push(Hash(bytes.split_off(..32)?.try_into().ok()?));
                }
                new_hashes.get(usize::try_from(new).ok()?)?
            }
        };
        let claim = Claim {
            project: ProjectId(at.project),
            epoch: Epoch(at.epoch),
            submitter: SubmitterId(at.submitter),
            hash: *hash,
        };
        push(Entry { claim, listing });
    }
    Some(at.left)
}

fn write_number(mut number: u64, out: &mut Vec<u8>) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

fn read_number(bytes: &mut &[u8]) -> Option<u64> {
    let mut number = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = *bytes.split_off_first()?;
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_survive_the_trip_in_a_few_bytes_each() {
        let entry = |i: u32| Entry {
            claim: Claim {
                project: ProjectId(i / 100),
                epoch: Epoch(u64::MAX - 1 + u64::from(i % 100 / 90)),
                submitter: SubmitterId(i * 37),
                hash: Hash([(i % 3) as u8; 32]),
            },
            listing: Listing::ALL[i as usize % 3],
        };
        let entries: Entries = (0..1000).map(entry).collect();
        let mut bytes = Vec::new();
        write(&entries, &mut bytes);
        assert!(bytes.len() < 5 * entries.len());
        assert_eq!(read(&bytes, 1000), Some(entries));
        assert_eq!(read(&bytes, 999), None);
    }

    #[test]
    fn the_costliest_entry_takes_just_what_is_allowed_for() {
        let (project, submitter) = (ProjectId(u32::MAX), SubmitterId(u32::MAX));
        let claim = Claim {
            project,
            epoch: Epoch(u64::MAX),
            submitter,
            hash: Hash::ZERO,
        };
        let mut bytes = Vec::new();
        write(
            &Entries::from_iter([Entry {
                claim,
                listing: Listing::Conflict,
            }]),
            &mut bytes,
        );
        assert_eq!(bytes.len(), MOST_ENTRY_BYTES);
    }
}
