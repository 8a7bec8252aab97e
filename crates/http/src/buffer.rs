//! Holds a request's body, and keeps it charged to its connection for as long as it is in memory.

use std::io;

use memmap2::MmapMut;

use crate::clients::Charge;

/// A body that outgrows this gets pages of its own. The longest list of submissions does not.
const LONGEST_ON_HEAP: usize = 96 << 10;
/// The operating system may hand out those pages this much at a time.
const HUGE_PAGE: usize = 2 << 20;

/// A body, or as much of it as has arrived.
pub(crate) struct Buffer {
    room: Room,
    limit: usize,
    charge: Charge,
}

enum Room {
    Heap(Vec<u8>),
    /// Pages for the longest body that is allowed, and how many bytes are filled. The allocator
    /// would keep a long body's memory for a while after each move and at the end, and no budget
    /// counts that. These pages take memory only once they are written, and give it back at once.
    Pages(MmapMut, usize),
}

impl Buffer {
    /// An empty buffer for a body of at most `limit` bytes.
    pub fn new(limit: usize, charge: Charge) -> Self {
        Self {
            room: Room::Heap(Vec::new()),
            limit,
            charge,
        }
    }

    pub fn len(&self) -> usize {
        self.as_ref().len()
    }

    /// Adds bytes, which must not take the body past its limit.
    pub fn extend(&mut self, more: &[u8]) -> io::Result<()> {
        let before = self.memory();
        if let Room::Heap(bytes) = &self.room
            && bytes.len() + more.len() > LONGEST_ON_HEAP
        {
            let mut pages = MmapMut::map_anon(self.limit)?;
            pages[..bytes.len()].copy_from_slice(bytes);
            self.room = Room::Pages(pages, bytes.len());
        }
        match &mut self.room {
            Room::Heap(bytes) => bytes.extend_from_slice(more),
            Room::Pages(pages, filled) => {
                pages[*filled..][..more.len()].copy_from_slice(more);
                *filled += more.len();
            }
        }
        self.charge.add(self.memory().saturating_sub(before));
        Ok(())
    }

    fn memory(&self) -> usize {
        match &self.room {
            Room::Heap(bytes) => bytes.capacity(),
            Room::Pages(_, filled) => filled.next_multiple_of(HUGE_PAGE).min(self.limit),
        }
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        match &self.room {
            Room::Heap(bytes) => bytes,
            Room::Pages(pages, filled) => &pages[..*filled],
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Account;

    #[test]
    fn a_long_body_within_a_validators_limit_is_kept_whole_and_off_the_heap() {
        let client = Account::stranger([10, 0, 0, 1].into()).client;
        let mut buffer = Buffer::new(1 << 20, client.charge(0));
        let body = Vec::from_iter((0..200_000).map(|it| (it % 251) as u8));
        body.chunks(4096).for_each(|it| buffer.extend(it).unwrap());
        assert!(matches!(buffer.room, Room::Pages(..)) && buffer.as_ref() == body);
        assert_eq!(buffer.memory(), 1 << 20);
    }
}
