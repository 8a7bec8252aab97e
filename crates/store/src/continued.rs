//! An archive of records that a server can do without, and which no bad sector keeps from opening.
//!
//! If the end of `NAME` cannot be read, it is left as it is, and appends go to `NAME.2`, and so on. Each
//! opening tries every part again, so records come back once their reads work.

use crate::error::{Error, Result};
use crate::{Archive, Folder};

/// The parts of one name in a [`Folder`]. A record's number holds only until the next opening.
pub struct Continued {
    earlier: Vec<Archive>,
    newest: Archive,
}

impl Continued {
    /// Opens the parts called `name`, and begins another if the last one cannot be read.
    pub fn open(folder: &Folder, name: &str) -> Result<Self> {
        let (dir, mut part, mut earlier) = (folder.path(), name.to_owned(), Vec::new());
        loop {
            let next = format!("{name}.{}", earlier.len() + 2);
            let is_last = !dir.join(format!("{next}.records")).exists();
            match Archive::open(folder, &part) {
                Ok(newest) if is_last => return Ok(Self { earlier, newest }),
                Err(error) if error.is_unreadable() => {
                    earlier.push(Archive::readable_part(dir, &part)?)
                }
                opened => earlier.push(opened?),
            }
            part = next;
        }
    }

    /// The records since the last that may be missing.
    pub fn newest(&self) -> &Archive {
        &self.newest
    }

    /// Takes each record for the turn of a switch, and says whether that is on. It is on, too, when turns
    /// have just been lost.
    pub fn is_on(&self) -> bool {
        self.newest.count().is_multiple_of(2) != self.earlier.is_empty()
    }

    /// How many records are known, in all the parts.
    pub fn count(&self) -> u64 {
        self.earlier.iter().map(Archive::count).sum::<u64>() + self.newest.count()
    }

    /// Like [`Archive::read`].
    pub fn read(&self, mut number: u64) -> Result<Option<Vec<u8>>> {
        for part in &self.earlier {
            match number.checked_sub(part.count()) {
                Some(rest) => number = rest,
                None => return part.read(number),
            }
        }
        self.newest.read(number)
    }

    /// The records that are sound and can be read, with their numbers.
    pub fn sound_records(&self) -> impl Iterator<Item = Result<(u64, Vec<u8>)>> {
        let read = |number| match self.read(number).or_else(|_| self.read(number)) {
            Err(Error::Damaged { .. }) => None,
            Err(error) if error.is_unreadable() => None,
            record => Some(record.transpose()?.map(|it| (number, it))),
        };
        (0..self.count()).filter_map(read)
    }

    /// Like [`Archive::append`].
    pub fn append(&self, records: &[impl AsRef<[u8]>]) -> Result<()> {
        self.newest.append(records)
    }
}
