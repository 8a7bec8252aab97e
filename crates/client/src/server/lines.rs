//! Chooses the connection for a request, so that reads never leave a client's submissions without room.
//!
//! A wait for a fate stays open until its batch is final, and a server or its proxy allows a connection
//! only so many open requests. So a few reads go beside the submissions, and the rest on connections of
//! their own, which most clients never open.

use std::num::NonZeroUsize;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, select_all};
use hyper::Uri;
use tidemark_types::PublicKey;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::connection::{Connection, FIRST_STREAMS, MAX_UNANSWERED};

/// How many reads may share a connection with submissions.
const READS_BESIDE: usize = FIRST_STREAMS / 4;
/// How many waits for fates may be open on a connection. More wait for their turn.
const OPEN_WAITS: usize = MAX_UNANSWERED * 3 / 4;

pub(super) struct Lines {
    main: Vec<Connection>,
    for_reads: Vec<Connection>,
    turn: AtomicUsize,
    reads_beside: Semaphore,
    pub waits: Semaphore,
}

impl Lines {
    pub fn new(count: NonZeroUsize, probes: bool) -> Self {
        let connections = || {
            (0..count.get())
                .map(|_| Connection::probing(probes))
                .collect()
        };
        Self {
            main: connections(),
            for_reads: connections(),
            turn: AtomicUsize::new(0),
            reads_beside: Semaphore::new(count.get() * READS_BESIDE),
            waits: Semaphore::new(count.get() * OPEN_WAITS),
        }
    }

    pub fn main(&self) -> &Connection {
        &self.main[self.next()]
    }

    /// The caller holds the permit until it has its reply.
    pub fn for_a_read(&self) -> (&Connection, Option<SemaphorePermit<'_>>) {
        match self.reads_beside.try_acquire() {
            Ok(permit) => (self.main(), Some(permit)),
            Err(_) => (&self.for_reads[self.next()], None),
        }
    }

    pub fn renew(&self) {
        self.main
            .iter()
            .chain(&self.for_reads)
            .for_each(Connection::renew);
    }

    pub fn expect_key(&self, key: PublicKey) {
        let all = self.main.iter().chain(&self.for_reads);
        all.for_each(|it| _ = it.key.set(key));
    }

    pub fn needs_handshake(&self, uri: &Uri) -> bool {
        self.main.iter().all(|it| it.needs_handshake(uri))
    }

    pub fn is_direct(&self) -> bool {
        self.main.iter().any(Connection::is_direct)
    }

    pub fn round_trip(&self) -> Option<std::time::Duration> {
        self.main.iter().filter_map(Connection::round_trip).min()
    }

    pub fn ping(&self) -> BoxFuture<'static, ()> {
        let pings = self.main.iter().map(|it| Box::pin(it.ping()));
        Box::pin(select_all(pings).map(drop))
    }

    pub fn open(&self) -> usize {
        let all = self.main.iter().chain(&self.for_reads);
        all.filter(|it| it.is_open()).count()
    }

    fn next(&self) -> usize {
        self.turn.fetch_add(1, Relaxed) % self.main.len()
    }
}
