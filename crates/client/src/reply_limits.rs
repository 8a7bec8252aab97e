//! How long a server's reply may be, and how much time it may take.

use std::time::Duration;

use tidemark_types::api::MAX_HANDOVERS_BYTES;

use crate::timers::TIMEOUT;

/// The largest reply that is read, which bounds the memory that a hostile server can make us use. A
/// batch may be larger, if its header [makes room](crate::room).
pub(crate) const MAX_REPLY_BYTES: usize = 8 << 20;
/// The limit on a reply with a status, one header or a list of handovers, as JSON. It is kept low
/// because a validator parses these on the thread that serves its peers.
pub(crate) const MAX_HEADERS_BYTES: usize = 8 * MAX_HANDOVERS_BYTES;
/// The rate that is expected of a link between servers.
const USUAL_BYTES_A_SECOND: usize = 2 << 20;

/// The time for a reply of up to this many bytes, on a link between servers.
pub(crate) fn usual_time(bytes: usize) -> Duration {
    TIMEOUT + Duration::from_secs((bytes / USUAL_BYTES_A_SECOND) as u64)
}
