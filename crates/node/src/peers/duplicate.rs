//! Tells a validator that another process is using its key.
//!
//! A validator never calls itself, so only its peers can see such a duplicate. A peer sees a new
//! connection from another address replace the old one, and reports that in the reason with which
//! it closes the old one. If the validator has merely moved, nothing is left at the old address to
//! receive the report. So if a process does receive it, two processes hold the key.
//!
//! Where the duplicate only [knocks](super::dial), it replaces no connection. So a peer also echoes,
//! on its link, where each knock came from. A validator knows whether it has had cause to knock.

use std::convert::Infallible;
use std::net::SocketAddr;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use quinn::{Connection, ConnectionError, VarInt};
use tokio::time::Instant;
use tracing::warn;

use super::dial::Knocks;
use crate::metrics::{Metrics, labelled};
use crate::timers::BETWEEN_WARNINGS;

/// The code with which a connection is closed when one from another address replaces it. The
/// reason that goes with it is that address.
const REPLACED_FROM_ELSEWHERE: VarInt = VarInt::from_u32(1);

/// Closes a connection that `fresh` replaces, and says so if `fresh` comes from another address.
pub fn close_replaced(old: &Connection, fresh: &Connection) {
    let address = fresh.remote_address();
    if address != old.remote_address() {
        old.close(REPLACED_FROM_ELSEWHERE, address.to_string().as_bytes());
    }
}

/// Echoes the knocks that come from now on.
pub async fn echo(knocks: &Knocks, connection: &Connection) -> Infallible {
    let mut knocks = knocks.subscribe();
    loop {
        knocks.changed().await.expect("we hold the sender");
        let address = knocks.borrow_and_update().expect("it has knocked");
        let _may_be_lost = connection.send_datagram(address.to_string().into());
    }
}

/// What one peer has reported about duplicates of this validator.
pub struct DuplicateReports {
    peer: String,
    count: Counter,
    warned: Mutex<Option<Instant>>,
}

impl DuplicateReports {
    pub fn new(metrics: &Metrics, peer: &str) -> Self {
        let count = labelled(&metrics.duplicate_key_reports, "peer", peer);
        Self {
            peer: peer.to_owned(),
            count,
            warned: Mutex::default(),
        }
    }

    /// Counts and logs the peer's report, if it closed this connection with one.
    pub fn read(&self, lost: &Connection) {
        let Some(ConnectionError::ApplicationClosed(close)) = lost.close_reason() else {
            return;
        };
        if close.error_code != REPLACED_FROM_ELSEWHERE {
            return;
        }
        self.note(&close.reason);
    }

    /// Counts and logs a report, if it is one and not a keep-alive.
    pub fn note(&self, report: &[u8]) {
        // Only a valid address is logged, so a lying peer cannot write what it likes in the log.
        let Ok(address) = String::from_utf8_lossy(report).parse::<SocketAddr>() else {
            return;
        };
        self.count.inc();
        let mut warned = self.warned.lock();
        if warned.is_none_or(|at| at.elapsed() >= BETWEEN_WARNINGS) {
            *warned = Some(Instant::now());
            warn!(peer = self.peer, %address, "a peer says that another process is using our key");
        }
    }
}
