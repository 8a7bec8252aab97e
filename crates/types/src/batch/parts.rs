//! A batch's entries in parts, each of which can be checked against the header by itself.
//!
//! That lets the anchor log take a batch of any size from anyone, in bounded memory. A part is a
//! subtree of the entries' Merkle tree, so a few hashes prove it.

use borsh::BorshDeserialize;

use super::{BatchHeader, Entries, MOST_ENTRY_BYTES, PAGE, compact};
use crate::{Hash, Invalid, encode, merkle};

/// The height of a part's subtree.
const HEIGHT: usize = 13;

const _: () = assert!(Entries::PART * MOST_ENTRY_BYTES + 1024 <= Entries::MOST_PART_BYTES);

impl Entries {
    /// How many entries a part has. The last may have fewer.
    pub const PART: usize = PAGE << HEIGHT;

    /// No part is longer than this, with its proof.
    pub const MOST_PART_BYTES: usize = 8 << 20;

    /// Each part in order, as its Merkle path and then its [compact form](Self::to_bytes).
    pub fn proved_parts(&self) -> impl Iterator<Item = Vec<u8>> {
        (0..self.len().div_ceil(Self::PART)).map(|part| {
            let start = part * Self::PART;
            let mut bytes = encode(&self.tree.path_above(HEIGHT, part));
            compact::write(&self.range(start..start + Self::PART).collect(), &mut bytes);
            bytes
        })
    }

    /// Decodes a part that comes without its proof. Only the whole list can then be checked.
    pub fn read_unproved_part(bytes: &[u8]) -> Result<Self, Invalid> {
        compact::read(bytes, Self::PART).ok_or(Invalid::Encoding)
    }
}

impl BatchHeader {
    /// How many parts this batch's entries have.
    pub fn entry_parts(&self) -> u32 {
        self.entries.count.div_ceil(Entries::PART as u32)
    }

    /// Decodes one of the [proved parts](Entries::proved_parts) of this batch's entries, and checks it.
    pub fn read_part(&self, part: u32, mut bytes: &[u8]) -> Result<Entries, Invalid> {
        let path = Vec::<Hash>::deserialize(&mut bytes).map_err(|_| Invalid::Encoding)?;
        let entries = Entries::read_unproved_part(bytes)?;
        let root = merkle::root_above(entries.tree.root(), part, self.entry_parts(), &path);
        (root == Some(self.entries.root))
            .then_some(entries)
            .ok_or(Invalid::Contents)
    }
}
