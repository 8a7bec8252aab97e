//! Opens an archive although the disk fails some reads. They may work tomorrow, so no record is cut off.

use std::fs;
use std::io::{ErrorKind, Read};
use std::path::Path;

use super::{Archive, Index, STRIDE};
use crate::error::{EIO, Result, failed};
use crate::file::{self, File};
use crate::frame;
use crate::sectors::SECTOR_BYTES;

impl Archive {
    /// The records in a small archive's file, up to the first that is not sound or cannot be read. This
    /// writes nothing, so another process may have the folder open.
    pub fn peek(path: &Path) -> Result<Vec<Vec<u8>>> {
        let mut bytes = Vec::new();
        let read = fs::File::open(path).and_then(|file| {
            while (&file).take(SECTOR_BYTES).read_to_end(&mut bytes)? > 0 {}
            Ok(())
        });
        if let Err(cause) = read
            && cause.kind() != ErrorKind::NotFound
            && cause.raw_os_error() != Some(EIO)
        {
            return Err(failed("read", path)(cause));
        }
        let (mut rest, mut records) = (&bytes[..], Vec::new());
        while let Some(record) = frame::parse(rest, records.len() as u64) {
            rest = &rest[frame::HEADER + record.len()..];
            records.push(record.to_vec());
        }
        Ok(records)
    }

    /// The same for each file that has been [set aside](crate::set_aside) from this path.
    pub fn peek_aside(path: &Path) -> impl Iterator<Item = Result<Vec<Vec<u8>>>> {
        let asides = file::asides(path, "unreadable").take_while(|it| it.exists());
        asides.map(|it| Self::peek(&it))
    }

    /// The records before the first that cannot be read. It must never be written.
    pub(crate) fn readable_part(dir: &Path, name: &str) -> Result<Self> {
        let mut archive = Self::unindexed(dir, name, None, false)?;
        let (mut index, size) = (Index::default(), archive.records.size()?);
        while let Ok(Some(record)) = archive.record(index.count, index.end, size) {
            index.push(frame::HEADER + record.len());
        }
        *archive.index.get_mut() = index;
        Ok(archive)
    }

    /// Replaces a file of marks that cannot be read whole, and returns whether it could.
    ///
    /// A lost mark may have been the only way past a damaged record, or the proof that it was synced. So
    /// each damaged record that those marks covered must lead to a sound one.
    pub(super) fn index_anew(&mut self, size: u64) -> Result<bool> {
        let (stored, mut index) = (self.readable_marks(size)?, Index::default());
        let mut is_sound = true;
        while index.end < size {
            match stored.get(index.marks.len() + 1) {
                Some(&Some(next)) if is_sound && index.count.is_multiple_of(STRIDE) => {
                    index.marks.push(index.end);
                    (index.count, index.end) = (index.count + STRIDE, next);
                }
                _ => {
                    let Some(frame_size) = self.claimed_size(index.end, size)? else {
                        return Ok(false);
                    };
                    is_sound = self.record(index.count, index.end, size)?.is_some();
                    index.push(frame_size);
                }
            }
        }
        if !is_sound {
            return Ok(false);
        }
        // The records after the last mark that was read may never have been synced.
        let synced = stored.into_iter().flatten().next_back();
        self.records.write_again(synced.unwrap_or(0)..size)?;
        self.records.cut(size)?;

        // A disk may refuse to change part of a page that it cannot read, so this is a new file.
        let path = self.marks.path.clone();
        self.marks = File::open(path.with_extension("new-marks"))?;
        self.marks.cut(0)?;
        self.write_marks(&index.marks, 0)?;
        // Without a seal, the next opening would take a damaged record for a torn append.
        let end = (index.marks.len() * super::MARK_BYTES) as u64;
        self.marks.append(end, &index.seal())?;
        file::rename(&self.marks.path, &path)?;
        self.marks = File::open(path)?;
        self.write_tally(&index)?;
        *self.index.get_mut() = index;
        Ok(true)
    }

    fn readable_marks(&self, size: u64) -> Result<Vec<Option<u64>>> {
        let (end, mut bytes) = (self.marks.size()?, Vec::new());
        for offset in (0..end).step_by(SECTOR_BYTES as usize) {
            let length = SECTOR_BYTES.min(end - offset) as usize;
            bytes.extend(match self.marks.read(offset, length) {
                Err(error) if error.is_unreadable() => vec![0; length],
                sector => sector?,
            });
        }
        Ok(super::parse_marks(&bytes, size))
    }
}
