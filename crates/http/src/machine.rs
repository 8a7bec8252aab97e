//! Finds out how many clients this machine has room for.

use std::fs::read_to_string;

/// A server takes one connection for so much of its machine's memory. A crafted one with TLS can really use
/// about half of that, besides its extra slots. See journal/bugs/bounds/crafted-submitters-fill-memory.md.
const MEMORY_A_CONNECTION: usize = 200 << 10;
/// The most for submitters' extra slots. A lone client needs one for about thirty epochs.
const MOST_EXTRA_BYTES: usize = 1 << 30;

/// What a machine can give to clients.
pub(crate) struct Capacity {
    pub connections: usize,
    /// The budget for submitters' extra slots.
    pub extra_bytes: usize,
}

/// So many connections, on a machine with memory to spare.
impl From<usize> for Capacity {
    fn from(connections: usize) -> Self {
        Self {
            connections,
            extra_bytes: MOST_EXTRA_BYTES,
        }
    }
}

impl Capacity {
    /// This also raises the limit on open files as far as is allowed.
    pub fn here() -> Self {
        const USUAL_FILES: u64 = 1024;
        let files = rlimit::increase_nofile_limit(1 << 20).unwrap_or(USUAL_FILES);
        Self::with(files as usize, memory("MemTotal:").unwrap_or(usize::MAX))
    }

    fn with(files: usize, memory: usize) -> Self {
        /// These are left for the disk, and for our own calls. A validator may have several connections to each
        /// of a hundred others.
        const OWN_FILES: usize = 512;
        let sockets = files - (files / 4).clamp(OWN_FILES, 2 * OWN_FILES).min(files / 2);
        Self {
            connections: sockets.min(memory / MEMORY_A_CONNECTION),
            extra_bytes: MOST_EXTRA_BYTES.min(memory / 8),
        }
    }
}

/// The bytes that the machine has to spare, or the limit of our container if that is less.
pub fn spare_memory() -> Option<usize> {
    memory("MemAvailable:")
}

fn memory(heading: &str) -> Option<usize> {
    let machine = read_to_string("/proc/meminfo").ok()?;
    let mut kilobytes = machine.split_once(heading)?.1.split_whitespace();
    let bytes = kilobytes.next()?.parse::<usize>().ok()? << 10;
    let limit = |file| read_to_string(file).ok()?.trim().parse().ok();
    let files = [
        "/sys/fs/cgroup/memory.max",
        "/sys/fs/cgroup/memory/memory.limit_in_bytes",
    ];
    files.into_iter().filter_map(limit).chain([bytes]).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn crafted_submitters_fit_in_each_machine_of_the_sizing_guide_and_so_does_its_crowd() {
        /// What one was measured to take without extra slots, and the parts for TLS and for requests.
        const CRAFTED_BYTES: usize = (68 + 16 + 16) << 10;
        const STRANGERS_BYTES: usize = 300 << 20;
        for (memory, crowd) in [(2 << 30, 40_000), (4 << 30, 250_000)] {
            let room = Capacity::with(1 << 20, memory);
            let most = room.connections * CRAFTED_BYTES + room.extra_bytes + STRANGERS_BYTES;
            assert!(most < memory / 5 * 4 && room.connections > crowd / 17);
        }
        assert!(memory("MemTotal:") >= spare_memory());
    }
}
