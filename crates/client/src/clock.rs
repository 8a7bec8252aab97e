//! The wall clock.

use std::time::SystemTime;

/// This machine's wall clock, in milliseconds since the Unix epoch.
pub fn unix_ms() -> u64 {
    ms_since_1970(SystemTime::now())
}

pub(crate) fn ms_since_1970(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH)
        .map_or(0, |elapsed| elapsed.as_millis() as u64)
}
