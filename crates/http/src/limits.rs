//! The limits on what a server's clients may use, and their defaults.

use std::time::Duration;

use crate::timers::USUAL_IDLE;

/// Requests at once on an HTTP/2 connection. Many submitters may share one.
pub(crate) const MAX_STREAMS: u32 = 4096;

/// The limits on the resources that clients may use.
#[derive(Clone, Copy, Debug)]
pub struct ServerLimits {
    /// The most open connections. It is lowered if the process's limit on open files requires that.
    pub connections: usize,
    /// The largest body of one request.
    pub body_bytes: usize,
    /// The memory for the connections that have brought no submission, and for requests not yet
    /// answered and answers not yet sent, together. The process may grow by up to twice this, since freed memory cannot always be
    /// reused at once.
    pub held_bytes: usize,
    /// How many bytes are read from one connection before the others get their turns.
    pub turn_bytes: usize,
    /// How long there may be connections waiting to be accepted. All that wait are then closed.
    /// So is one that has waited as long for its TLS handshake to begin.
    pub accept_timeout: Duration,
    /// The time allowed for a new connection's first headers, and also for any request's body.
    pub request_timeout: Duration,
    /// How long a connection may go without sending a request or reading a response.
    pub idle_timeout: Duration,
}

impl Default for ServerLimits {
    fn default() -> Self {
        Self {
            connections: 30_000,
            body_bytes: 1 << 20,
            held_bytes: 140 << 20,
            turn_bytes: 4096,
            accept_timeout: Duration::from_secs(5),
            request_timeout: Duration::from_secs(10),
            idle_timeout: USUAL_IDLE,
        }
    }
}
