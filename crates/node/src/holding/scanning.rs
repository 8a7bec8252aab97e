//! Finds every sound frame in a key folder's file of batches, whatever lies between them.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use borsh::BorshDeserialize;
use tidemark_store::frame;
use tidemark_types::decode;

use super::items::{Index, Item};

/// How much is read at a time in the search for the next frame.
const SEARCHED_AT_ONCE: u64 = 1 << 16;
/// Among damage, a frame that claims to be larger is checked only if it looks like an item, since junk often
/// makes such claims, and checking means reading it all.
const LARGE: usize = 1 << 16;

/// The bytes of a file, or of a stand-in that fails reads.
pub trait Medium {
    fn read(&self, place: Range<u64>) -> io::Result<Vec<u8>>;
}

impl Medium for File {
    fn read(&self, place: Range<u64>) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; (place.end - place.start) as usize];
        self.read_exact_at(&mut bytes, place.start).map(|()| bytes)
    }
}

/// The index of a file of this length, and the stretches that hold no item. A read that fails says nothing
/// about the bytes, so it is an error.
pub fn scan(file: &impl Medium, length: u64) -> io::Result<(Index, Vec<Range<u64>>)> {
    let (mut index, mut damage) = (Index::default(), Vec::new());
    while let Some((item, place)) = next_item(file, index.end..length)? {
        damage.push(index.end..place.start);
        index.note(&item, place);
    }
    damage.push(index.end..length);
    damage.retain(|it| !it.is_empty());
    Ok((index, damage))
}

/// The first item that lies within these bytes. A frame's checksum covers its place, so no bytes inside a
/// damaged frame can pass for one.
fn next_item(file: &impl Medium, within: Range<u64>) -> io::Result<Option<(Item, Range<u64>)>> {
    let head = frame::HEADER + Item::HEAD;
    // Unless there is damage, it begins at the first byte.
    let mut starts = within.start..within.start + 1;
    while starts.start < within.end {
        let bytes = file.read(starts.start..within.end.min(starts.end - 1 + head as u64))?;
        for (start, head) in starts.clone().zip(bytes.windows(head)) {
            let size = frame::claimed_size(head).unwrap_or(usize::MAX);
            let place = start..start.saturating_add(size as u64);
            if size >= head.len()
                && place.end <= within.end
                && Item::may_begin_with(&head[frame::HEADER..])
                && (size <= LARGE || start == within.start || has_shape_of_item(file, &place)?)
                && let Some(item) = item_at(file, &place)?
            {
                return Ok(Some((item, place)));
            }
        }
        starts = starts.end..starts.end + SEARCHED_AT_ONCE;
    }
    Ok(None)
}

/// Whether a large frame's first bytes all decode as part of an item.
fn has_shape_of_item(file: &impl Medium, place: &Range<u64>) -> io::Result<bool> {
    let start = file.read(place.start + frame::HEADER as u64..place.start + LARGE as u64)?;
    let mut rest = &start[..];
    drop(Item::deserialize(&mut rest));
    Ok(rest.is_empty())
}

/// The item in the frame at this place, unless that is damaged.
pub fn item_at(file: &impl Medium, place: &Range<u64>) -> io::Result<Option<Item>> {
    let bytes = file.read(place.clone())?;
    Ok(frame::parse(&bytes, place.start).and_then(|it| decode(it).ok()))
}
