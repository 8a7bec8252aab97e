//! The compact encoding of a batch's entries, at about three bytes each. It is used in the archive
//! and when a batch is sent whole.
//!
//! Entries that share a project and an epoch form a group. Within a group each hash is written out
//! only once, and each submitter's number is written as the difference from the previous one. All
//! numbers are LEB128. This encoding is never hashed or signed.

use std::collections::BTreeMap;

use super::{Entries, EntriesBuilder, Entry, EntryRow, Listing};
use crate::{Claim, Epoch, Hash, ProjectId, SubmitterId};

const LISTINGS: u64 = Listing::ALL.len() as u64;

/// The most bytes that one entry can take: it has a group to itself, the largest numbers, and a new
/// hash.
pub(crate) const MOST_ENTRY_BYTES: usize = (5 + 10 + 1) + 5 + 1 + 32;

/// Encodes entries. The batch waits for this, so it looks up each snapshot's hash only once in a group.
pub(super) fn write(entries: &Entries, out: &mut Vec<u8>) {
    let snapshot = |row: &EntryRow| &entries.snapshots[row.snapshot()];
    let key = |row: &EntryRow| (snapshot(row).project, snapshot(row).epoch);
    // For each snapshot, its hash's index, and the number of the group in which it has that index.
    let mut indexes = vec![(0, usize::MAX); entries.snapshots.len()];
    out.reserve(4 * entries.len());
    for (number, group) in entries.rows.chunk_by(|a, b| key(a) == key(b)).enumerate() {
        let (project, epoch) = key(&group[0]);
        write_number(project.0.into(), out);
        write_number(epoch.0, out);
        write_number(group.len() as u64, out);
        let (mut hashes, mut last) = (BTreeMap::new(), 0);
        for row in group {
            write_number((row.submitter().0 - last).into(), out);
            last = row.submitter().0;
            let ((index, known_in), fresh) = (&mut indexes[row.snapshot()], hashes.len() as u64);
            if std::mem::replace(known_in, number) != number {
                *index = *hashes.entry(snapshot(row).hash).or_insert(fresh);
            }
            write_number(*index * LISTINGS + row.listing() as u64, out);
            if *index == fresh {
                out.extend(snapshot(row).hash.0);
            }
        }
    }
}

/// Decodes entries. Returns `None` if the bytes are malformed or hold more than `limit`.
pub(super) fn read(mut bytes: &[u8], mut limit: usize) -> Option<Entries> {
    let bytes = &mut bytes;
    let mut entries = EntriesBuilder::with_capacity(limit.min(bytes.len() / 2));
    while !bytes.is_empty() {
        let project = ProjectId(read_number(bytes)?.try_into().ok()?);
        let epoch = Epoch(read_number(bytes)?);
        let size = read_number(bytes)?.try_into().ok()?;
        limit = limit.checked_sub(size)?;
        let mut hashes = Vec::new();
        let mut submitter = 0u32;
        for _ in 0..size {
            submitter = submitter.checked_add(read_number(bytes)?.try_into().ok()?)?;
            let code = read_number(bytes)?;
            let index = usize::try_from(code / LISTINGS).ok()?;
            let listing = Listing::ALL[(code % LISTINGS) as usize];
            if index == hashes.len() {
                hashes.push(Hash(bytes.split_off(..32)?.try_into().ok()?));
            }
            let claim = Claim {
                project,
                epoch,
                submitter: SubmitterId(submitter),
                hash: *hashes.get(index)?,
            };
            entries.push(Entry { claim, listing });
        }
    }
    Some(entries.finish())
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
