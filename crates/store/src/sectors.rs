//! Reads around the sectors that a disk can no longer read.
//!
//! Such a sector is given as zeros, so it fails its frame's checksum and is mended like any other damage.
//! That may overwrite it or cut it off, so a read is first given a second in which to work after all.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::thread::sleep;
use std::time::Duration;

use parking_lot::Mutex;

const SECTOR_BYTES: u64 = 512;
/// If one read finds more bad sectors than this, it is the whole disk that has failed.
const MOST_BAD: usize = 128;
const PAUSES_MS: [u64; 4] = [1, 50, 250, 750];
const EIO: i32 = 5;

/// The sectors of one file that have been given up.
#[derive(Default)]
pub struct BadSectors(Mutex<BTreeSet<u64>>);

impl BadSectors {
    /// Reads a stretch of that file, with zeros for any bad sectors.
    pub fn read(&self, file: &File, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        self.read_with(|bytes, at| file.read_exact_at(bytes, at), offset, length)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }

    fn read_with(
        &self,
        mut read: impl FnMut(&mut [u8], u64) -> io::Result<()>,
        offset: u64,
        length: usize,
    ) -> io::Result<Vec<u8>> {
        let mut works = |bytes: &mut [u8], at| match read(bytes, at) {
            Err(error) if error.raw_os_error() == Some(EIO) => Ok(false),
            outcome => outcome.map(|()| true),
        };
        let (mut bytes, end) = (vec![0; length], offset + length as u64);
        if works(&mut bytes, offset)? {
            return Ok(bytes);
        }
        let sectors = offset / SECTOR_BYTES..end.div_ceil(SECTOR_BYTES);
        let is_new = self.0.lock().range(sectors.clone()).next().is_none();
        for pause in PAUSES_MS.into_iter().filter(|_| is_new) {
            sleep(Duration::from_millis(pause));
            if works(&mut bytes, offset)? {
                return Ok(bytes);
            }
        }
        let mut bad = Vec::new();
        for sector in sectors {
            let [from, to] = [sector, sector + 1].map(|it| (it * SECTOR_BYTES).clamp(offset, end));
            let part = &mut bytes[(from - offset) as usize..(to - offset) as usize];
            if !works(part, from)? {
                part.fill(0);
                bad.push(sector);
            }
            if bad.len() > MOST_BAD {
                return Err(io::Error::from_raw_os_error(EIO));
            }
        }
        self.0.lock().extend(bad);
        Ok(bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Reads from byte 100 of a disk that is full of ones, and fails as it is told.
    fn read(length: usize, mut fails: impl FnMut(u64, u64) -> bool) -> io::Result<Vec<u8>> {
        let disk = |bytes: &mut [u8], at| {
            bytes.fill(1);
            match fails(at, at + bytes.len() as u64) {
                true => Err(io::Error::from_raw_os_error(EIO)),
                false => Ok(()),
            }
        };
        BadSectors::default().read_with(disk, 100, length)
    }

    #[test]
    fn only_the_sector_that_keeps_failing_is_given_up() {
        let bytes = read(2000, |from, to| from < 1024 && to > 512).unwrap();
        assert_eq!(bytes, [&[1; 412][..], &[0; 512], &[1; 1076]].concat());
    }

    #[test]
    fn nothing_is_given_up_for_a_passing_failure_or_a_dead_disk() {
        let mut failures = 0..4;
        assert_eq!(read(9, |_, _| failures.next().is_some()).unwrap(), [1; 9]);
        assert!(read(1 << 20, |_, _| true).is_err());
    }
}
