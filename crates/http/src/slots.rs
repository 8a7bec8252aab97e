//! The memory that is set aside for one connection, and what decides whether it may keep it.
//!
//! A connection has a *slot* of a fixed size, whatever its headers look like. The sum of the slots
//! bounds the memory of all connections.
//!
//! An HTTP/2 connection can outgrow its slot in two ways. The library's cache of headers may keep
//! alive the buffers that they came in, and its tables keep room for the most requests that were ever
//! open. So a long-lived or busy connection takes *extra slots*. When those are scarce, it is asked to
//! reconnect, which frees them. See journal/serving.md.

use std::time::Duration;

use tokio::time::Instant;

use crate::timers::{GRACE, SHORTEST_LIFE, SLOW_HANDSHAKE, SQUATTING};

/// The part of a slot for TLS: keys, a record that is being read, and what waits to be sent.
pub(crate) const TLS_BYTES: usize = 16 << 10;
/// The part for HTTP, and the size of an extra slot.
pub(crate) const HTTP_BYTES: usize = 32 << 10;
/// The same while an HTTP/1 connection has sent too little to enlarge a buffer, as a follower has.
pub(crate) const SMALL_HTTP_BYTES: usize = 20 << 10;
/// The part of a submitter's slot for its requests and their replies. Any more is charged.
pub(crate) const REQUESTS_BYTES: usize = 16 << 10;

/// The cache has room for about a hundred headers, so it can keep no more than this alive.
const MOST_KEPT_BYTES: usize = 2 << 20;
/// How many requests may be open at once for each slot.
const REQUESTS_A_SLOT: usize = 32;
/// A stranger is not asked to reconnect until it has had this many answers.
const FEWEST_REQUESTS: usize = 16;

pub(crate) struct Slot {
    /// The parts that it has taken so far. A silent connection has taken none.
    pub tls_bytes: usize,
    pub http_bytes: usize,
    /// The most that its cached headers can keep alive.
    kept_bytes: usize,
    open_requests: usize,
    ended_requests: usize,
    cut_off_requests: usize,
    most_requests: usize,
    /// Whether its last request was for a stream, and there was no place for that.
    pub found_no_place: bool,
    /// Whether any of its requests was a submission, whatever became of that.
    pub has_submitted: bool,
    /// Whether any was something else.
    pub has_read: bool,
    /// When it was accepted, or its handshake began.
    pub opened: Instant,
    progress: Option<Instant>,
    /// When it last brought a new and genuine submission.
    earned: Option<Instant>,
}

/// How much it would cost to close a connection. The first are closed first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Worth {
    /// It is idle and has brought no vote of its own, or it has brought none for a long time.
    Unused,
    /// It has just been accepted, and nothing has been spent on it.
    Calling,
    /// It is in its handshake, or has only just ended that or a request, and has brought no vote.
    Unproved,
    /// It awaits a reply and has sent no submission, as with a follower. That counts only when places are short.
    Reading,
    /// It is a submitter's, which can connect again before its next vote.
    Idle,
    /// It awaits a reply, or is a submitter's that has just had one.
    Busy,
    /// It is a validator's, at the anchor log.
    Validator,
}

impl Slot {
    pub fn new(opened: Instant) -> Self {
        Self {
            tls_bytes: 0,
            http_bytes: 0,
            kept_bytes: 0,
            open_requests: 0,
            ended_requests: 0,
            cut_off_requests: 0,
            most_requests: 0,
            found_no_place: false,
            has_submitted: false,
            has_read: false,
            opened,
            progress: None,
            earned: None,
        }
    }

    pub fn fixed_bytes(&self) -> usize {
        self.tls_bytes + self.http_bytes
    }

    pub fn extra_bytes(&self) -> usize {
        (self.kept_bytes / HTTP_BYTES + self.most_requests / REQUESTS_A_SLOT) * HTTP_BYTES
    }

    /// Each open request's part of the slots.
    pub fn bytes_a_request(&self) -> usize {
        (self.fixed_bytes() + self.extra_bytes()) / self.open_requests.max(1)
    }

    pub fn begin_handshake(&mut self) {
        (self.tls_bytes, self.opened) = (TLS_BYTES, Instant::now());
    }

    /// Records a frame of headers that may be cached, and how many bytes have come since the last one began.
    pub fn read_headers(&mut self, bytes: usize) {
        // It keeps one buffer alive at most, and buffers are about half full at least.
        let kept = 2 * bytes.min(HTTP_BYTES / 2);
        self.kept_bytes = MOST_KEPT_BYTES.min(self.kept_bytes + kept);
    }

    pub fn request_began(&mut self) {
        self.open_requests += 1;
        self.found_no_place = false;
        self.most_requests = (self.most_requests).max(self.open_requests + self.cut_off_requests);
        self.made_progress();
    }

    /// Records that a request is answered before its body has ended. The library remembers such a
    /// stream, so that it can ignore the rest.
    pub fn request_cut_off(&mut self) {
        self.cut_off_requests += 1;
    }

    pub fn request_ended(&mut self) {
        // Requests may outlive their connection, whose slot is then reset.
        self.open_requests = self.open_requests.saturating_sub(1);
        self.ended_requests += 1;
    }

    /// Whether it is too new to be asked to reconnect. A fleet takes its extra slots at once, even before its
    /// first receipt, and would otherwise do nothing but reconnect.
    pub fn is_young(&self) -> bool {
        match self.is_submitter() {
            true => self.opened.elapsed() < SHORTEST_LIFE,
            false => self.ended_requests < FEWEST_REQUESTS,
        }
    }

    pub fn has_requests(&self) -> bool {
        self.open_requests > 0
    }

    /// Records that a request or a mebibyte of its body arrived, or that the client took part of a response.
    /// Other bytes do not count, or a client could keep a connection open by sending one byte at a time.
    pub fn made_progress(&mut self) {
        self.progress = Some(Instant::now());
    }

    pub fn progress(&self) -> Option<Instant> {
        self.progress
    }

    pub fn earned(&mut self) {
        self.earned = Some(Instant::now());
    }

    pub fn is_submitter(&self) -> bool {
        self.earned.is_some()
    }

    /// Whether it has made requests, and none of them was a submission.
    pub fn only_reads(&self) -> bool {
        self.has_read && !self.has_submitted && !self.is_submitter()
    }

    /// Whether it has been told to follow elsewhere, and has no other business here.
    pub fn is_dismissed(&self) -> bool {
        self.found_no_place && !self.has_requests() && !self.is_submitter()
    }

    /// Whether it has brought a new and genuine submission in the last epoch or two.
    pub fn is_voting(&self, now: Instant) -> bool {
        self.earned.is_some_and(|it| now - it <= SQUATTING)
    }

    pub fn worth(&self, now: Instant) -> Worth {
        let is_in_handshake = self.tls_bytes > 0 && self.http_bytes == 0;
        let grace = if is_in_handshake {
            SLOW_HANDSHAKE
        } else {
            GRACE
        };
        let is_recent = self.idle(now) <= grace;
        match self.is_submitter() {
            true if !self.is_voting(now) => Worth::Unused,
            false if self.has_requests() && !self.has_submitted => Worth::Reading,
            _ if self.has_requests() => Worth::Busy,
            true if is_recent => Worth::Busy,
            true => Worth::Idle,
            false if !is_recent => Worth::Unused,
            false if self.fixed_bytes() == 0 => Worth::Calling,
            false => Worth::Unproved,
        }
    }

    /// Among connections of equal worth, a full server closes first the one for which this is greatest.
    ///
    /// Submitters vote in turn, once in each epoch. The one that has been idle longest is about to vote,
    /// so it would call again at once and evict the next. The one that voted last can wait longest.
    pub fn dispensability(&self, now: Instant) -> Duration {
        match (self.worth(now), self.earned) {
            (Worth::Idle, Some(earned)) => SQUATTING.saturating_sub(now - earned),
            _ => self.idle(now),
        }
    }

    pub fn idle(&self, now: Instant) -> Duration {
        now - self.progress.unwrap_or(self.opened)
    }
}
