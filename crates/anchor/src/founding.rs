//! Tells a new network's first log from one that has lost all its files.
//!
//! Both hold only the genesis, but only the first may believe the founders' keys. Whoever founds a network
//! says so, in a file beside the genesis, which the log empties once it has begun. If only the genesis was
//! handed over, its start time says the same, for a short while.

use std::ops::Range;
use std::path::{Path, PathBuf};

use tidemark_types::files::{is_written, new_network_file, write_whole};

/// How long before the network's start its log may be set up. A clock that is further back has more
/// likely not been set.
const EARLY_MS: u64 = 7 * 24 * 3_600_000;
/// For so long after the start, the founders cannot well have retired and lost their keys.
const LATE_MS: u64 = 5 * 60_000;

pub struct Founding {
    file: PathBuf,
    time_ms: Range<u64>,
}

impl Founding {
    pub fn new(genesis: &Path, start_ms: u64) -> Self {
        Self {
            file: new_network_file(genesis),
            time_ms: start_ms.saturating_sub(EARLY_MS)..start_ms.saturating_add(LATE_MS),
        }
    }

    pub fn is_new(&self, now_ms: u64) -> bool {
        match self.file.exists() {
            true => is_written(&self.file),
            false => self.time_ms.contains(&now_ms),
        }
    }

    /// Uses up the founders' word. The genesis's folder may be read-only.
    pub fn spend(&self) {
        if is_written(&self.file)
            && let Err(error) = write_whole(&self.file, &[])
        {
            tracing::warn!(%error, "delete `new-network`, which is for the first start only");
        }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_types::files::write_new_network;

    use super::*;

    #[test]
    fn the_file_decides_and_without_it_only_a_clock_near_the_start_calls_a_network_new() {
        let (folder, start) = (tempfile::TempDir::new().unwrap(), 1_800_000_000_000);
        let genesis = folder.path().join("genesis.json");
        let founding = Founding::new(&genesis, start);
        let times = [0, start - 3_600_000, start + 60_000, start + 3_600_000];
        let verdicts = || times.map(|it| founding.is_new(it));
        assert_eq!(verdicts(), [false, true, true, false]);
        write_new_network(&genesis).unwrap();
        assert_eq!(verdicts(), [true; 4]);
        founding.spend();
        assert_eq!(verdicts(), [false; 4]);
    }
}
