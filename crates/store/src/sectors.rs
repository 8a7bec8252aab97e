//! Reads around the sectors that a disk can no longer read.
//!
//! Such a sector is given as zeros, so it fails its frame's checksum and is mended like any other damage.
//! That overwrites it, so it must not be mistaken for a disk that is away for a while. It
//! must fail for a second, and then twice more while the file around it is read.
//!
//! Archives and the write-ahead log are never given such zeros, since damage can make them cut off sound records.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use parking_lot::Mutex;

use crate::error::EIO;
use crate::file::PIECE;

pub(crate) const SECTOR_BYTES: u64 = 512;
/// If more of a file's sectors than this fail, it is the disk that has failed, and it may come back.
const MOST_BAD: usize = 16;
/// How much must be readable on each side of a sector that is given up, where the file has that much.
const AROUND_BYTES: u64 = 64 << 10;
const PAUSES_MS: [u64; 4] = [0, 50, 250, 750];

/// The sectors of one file that have been given up.
#[derive(Default)]
pub struct BadSectors(Mutex<BTreeSet<u64>>);

impl BadSectors {
    /// Reads a stretch of that file, with zeros for any bad sectors.
    pub fn read(&self, file: &File, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let (size, end) = (|| Ok(file.metadata()?.len()), offset + length as u64);
        self.read_with(|bytes, at| file.read_exact_at(bytes, at), size, offset..end)
    }

    /// Whether a few sectors of a file keep failing, while any around them are read.
    pub fn are_in(path: &Path) -> bool {
        let look = || {
            let (file, bad) = (File::open(path)?, Self::default());
            let size = file.metadata()?.len();
            for at in (0..size).step_by(PIECE as usize) {
                if !works(bad.read(&file, at, PIECE.min(size - at) as usize).map(drop))? {
                    return Ok(size <= 2 * SECTOR_BYTES * MOST_BAD as u64);
                }
            }
            io::Result::Ok(!bad.0.lock().is_empty())
        };
        look().unwrap_or(false)
    }

    fn read_with(
        &self,
        mut read: impl FnMut(&mut [u8], u64) -> io::Result<()>,
        size: impl FnOnce() -> io::Result<u64>,
        stretch: Range<u64>,
    ) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; (stretch.end - stretch.start) as usize];
        if works(read(&mut bytes, stretch.start))? {
            return Ok(bytes);
        }
        for pause in PAUSES_MS {
            sleep(Duration::from_millis(pause));
            let (bytes, bad) = scan(&mut read, stretch.clone())?;
            if bad.is_subset(&self.0.lock()) {
                return Ok(bytes);
            }
        }
        let end = (stretch.end + AROUND_BYTES).min(size()?).max(stretch.end);
        let around = stretch.start.saturating_sub(AROUND_BYTES)..end;
        let (_, earlier) = scan(&mut read, around.clone())?;
        let (all, bad) = scan(&mut read, around.clone())?;
        let mut known = self.0.lock();
        let are_few = known.union(&bad).count() <= MOST_BAD
            && 2 * SECTOR_BYTES as usize * bad.len() < all.len();
        if bad != earlier || !are_few {
            return Err(io::Error::from_raw_os_error(EIO));
        }
        known.extend(bad);
        Ok(all[(stretch.start - around.start) as usize..][..bytes.len()].into())
    }
}

fn works(read: io::Result<()>) -> io::Result<bool> {
    match read {
        Err(error) if error.raw_os_error() == Some(EIO) => Ok(false),
        read => read.map(|()| true),
    }
}

/// Reads a stretch a sector at a time, and lists those that fail. It stops once they are too many.
fn scan(
    mut read: impl FnMut(&mut [u8], u64) -> io::Result<()>,
    Range { start, end }: Range<u64>,
) -> io::Result<(Vec<u8>, BTreeSet<u64>)> {
    let (mut bytes, mut bad) = (vec![0; (end - start) as usize], BTreeSet::new());
    for sector in start / SECTOR_BYTES..end.div_ceil(SECTOR_BYTES) {
        let [from, to] = [sector, sector + 1].map(|it| (it * SECTOR_BYTES).clamp(start, end));
        let part = &mut bytes[(from - start) as usize..(to - start) as usize];
        if !works(read(part, from))? {
            part.fill(0);
            bad.insert(sector);
        }
        if bad.len() > MOST_BAD {
            break;
        }
    }
    Ok((bytes, bad))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Reads from a file of this size that is full of ones, and fails as it is told.
    fn read(
        size: u64,
        stretch: Range<u64>,
        mut fails: impl FnMut(u64, u64) -> bool,
    ) -> io::Result<Vec<u8>> {
        let disk = |bytes: &mut [u8], at| {
            bytes.fill(1);
            match fails(at, at + bytes.len() as u64) {
                true => Err(io::Error::from_raw_os_error(EIO)),
                false => Ok(()),
            }
        };
        BadSectors::default().read_with(disk, || Ok(size), stretch)
    }

    #[test]
    fn only_the_sector_that_keeps_failing_is_given_up() {
        let bytes = read(9000, 100..2100, |from, to| from < 1024 && to > 512).unwrap();
        assert_eq!(bytes, [&[1; 412][..], &[0; 512], &[1; 1076]].concat());
    }

    #[test]
    fn an_outage_gives_no_sector_up_however_small_the_read_and_whenever_it_ends() {
        std::thread::scope(|scope| {
            for size in [20, 3000, 1 << 20] {
                for lasts in (0..45).chain([u32::MAX]) {
                    scope.spawn(move || {
                        let mut failures = 0..lasts;
                        let bytes = read(size, 0..12, |_, _| failures.next().is_some());
                        assert!(lasts > 4 || bytes.is_ok(), "a brief one is waited out");
                        assert!(bytes.ok().is_none_or(|it| it == [1; 12]));
                    });
                }
            }
        });
        assert!(read(1 << 21, 100..1 << 20, |_, _| true).is_err());
    }

    /// The kernel still has the file's end in its cache.
    #[test]
    fn nor_does_one_that_spares_part_of_the_file() {
        assert!(read(1 << 20, 0..12, |from, _| from < 16_384).is_err());
    }
}
