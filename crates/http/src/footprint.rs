//! Estimates the memory that a connection itself uses, apart from its requests and replies.
//!
//! That memory is inside the HTTP library, where we cannot count it. It starts small, but a client
//! can make it grow for as long as the connection lasts:
//!
//! - buffers grow to fit the largest frame;
//! - a few bytes of compressed headers expand into many;
//! - cached headers keep alive the buffers that they arrived in;
//! - tables keep room for the most requests that were ever open at once, and for those that we cut off.
//!
//! So a connection is charged the most that its received bytes could have cost. Each new and genuine
//! submission *excuses* as many bytes as an honest submitter sends for one, so submitters are charged
//! little, even while they wait for their first receipts.
//!
//! Between requests, only cached headers keep anything alive. So a connection that caches no more of
//! them is charged no more, however many requests it makes.
//!
//! HTTP/2's *signals*, such as pings and acknowledgements, leave nothing behind. But they can pad the
//! buffer that the next header keeps alive. So the last of them are charged once something else follows.

use hyper::Version;
use tokio::time::Instant;

use crate::limits::MAX_STREAMS;

/// Roughly what a request costs besides its head and its body: its task, and its stream's state.
pub(crate) const OVERHEAD_BYTES: usize = 2048;

/// What an HTTP/2 connection allocates after a few small requests. It touches only two thirds of
/// that, but when connections come and go, an earlier one has touched the rest.
const BASE_BYTES: usize = 30 << 10;
/// How much less an HTTP/1 connection allocates.
const HTTP1_SAVING_BYTES: usize = 10 << 10;
/// A signal takes up to this many times its length, if it has a TLS record to itself.
const SIGNAL_WRAPPING: usize = 5;
/// How much of a run of signals can share a buffer with the headers before it or after it.
const MOST_PADDING_BYTES: usize = 32 << 10;
/// The most encrypted bytes that may wait for a client to take them.
pub(crate) const TLS_UNSENT_BYTES: usize = 8 << 10;
/// What TLS adds to the base: those bytes, its keys, and its buffer for reading.
const TLS_BYTES: usize = TLS_UNSENT_BYTES + (8 << 10);
/// The most that an honest client sends to begin a handshake, with a post-quantum key.
const HELLO_BYTES: i64 = 2560;
/// How many bytes of memory one received byte can expand into. The next constant caps the total
/// growth of the buffers.
const UNFOLDING: usize = 64;
const MOST_STRETCH_BYTES: usize = 64 << 10;
/// The most memory that cached headers can keep alive: 128 buffers of 16 KiB.
const MOST_KEPT_BYTES: usize = 2 << 20;
/// The memory that the library's tables keep for each request, at the peak number of concurrent
/// requests.
const SLOT_BYTES: usize = 1 << 10;
/// How many concurrent requests the base charge covers.
const BASE_SLOTS: usize = 4;
/// What an honest submitter sends for one receipt, including its later question about the outcome.
const EXCUSED_BYTES: i64 = 1 << 10;
/// How many excused bytes a connection can save up for later.
const MOST_EXCUSED_BYTES: i64 = 2 << 10;

/// How long a connection has in which to begin a request, before it counts as unused.
const GRACE_MICROS: u128 = 500_000;

pub(crate) struct Footprint {
    /// Whether the client has sent anything. Until then it has no HTTP state.
    has_spoken: bool,
    base_bytes: usize,
    /// Bytes received, less those excused.
    unexcused: i64,
    /// How many of those have turned out not to expand: requests' bodies, and signals.
    bodies: usize,
    /// How many have yet to be told apart, as signals or not.
    unsorted: usize,
    /// The bytes of the signals since anything else was read, which are not charged yet.
    padding: usize,
    /// How many of its frames may have put a header in the cache.
    caching_frames: i64,
    /// Whether it has asked for a stream in HTTP/1, which compresses no headers.
    follows_in_http1: bool,
    /// Whether its last request was for a stream, and there was no place for that.
    pub found_no_place: bool,
    open_requests: usize,
    most_requests: usize,
    cut_off_requests: usize,
    progress: Option<Instant>,
    /// When the connection last earned a receipt, or else when it was opened.
    useful: Instant,
}

impl Footprint {
    pub fn new(connected: Instant) -> Self {
        Self {
            has_spoken: false,
            base_bytes: BASE_BYTES,
            unexcused: 0,
            bodies: 0,
            unsorted: 0,
            padding: 0,
            caching_frames: 0,
            follows_in_http1: false,
            found_no_place: false,
            open_requests: 0,
            most_requests: 0,
            cut_off_requests: 0,
            progress: None,
            useful: connected,
        }
    }

    pub fn received(&mut self, bytes: usize) {
        self.has_spoken = true;
        self.unsorted += bytes;
        self.unexcused = (self.unexcused + bytes as i64).min(MOST_KEPT_BYTES as i64);
    }

    pub fn read_body(&mut self, bytes: usize) {
        self.bodies = (self.bodies + bytes).min(self.unexcused.max(0) as usize);
    }

    pub fn asked_for_stream(&mut self, version: Version) {
        self.follows_in_http1 = version < Version::HTTP_2;
    }

    /// Records that what was last received has turned out to be so many bytes of signals.
    pub fn read_signals(&mut self, bytes: usize) {
        let received = self.unsorted.min(bytes * SIGNAL_WRAPPING);
        self.unsorted -= received;
        self.unexcused -= received as i64;
        self.padding = (self.padding + received).min(MOST_PADDING_BYTES);
    }

    /// Records that it has turned out to hold something else.
    pub fn read_more_than_signals(&mut self) {
        let padding = std::mem::take(&mut self.padding);
        self.received(padding);
        self.read_body(padding);
        self.unsorted = 0;
    }

    pub fn may_have_cached(&mut self) {
        self.caching_frames += 1;
    }

    /// Records that the first message of a TLS handshake has been read. The HTTP library never sees
    /// it, so it is excused. Otherwise it would use up what a submitter's first receipts excuse.
    pub fn said_hello(&mut self) {
        self.base_bytes = BASE_BYTES + TLS_BYTES;
        self.unexcused = (self.unexcused - HELLO_BYTES).max(0);
    }

    pub fn earned(&mut self, receipts: usize) {
        let excused = receipts as i64 * EXCUSED_BYTES;
        self.unexcused = (self.unexcused - excused).max(-MOST_EXCUSED_BYTES);
        self.bodies = self.bodies.saturating_sub(excused as usize);
        self.useful = Instant::now();
    }

    pub fn request_began(&mut self) {
        self.open_requests += 1;
        self.found_no_place = false;
        self.most_requests = self.most_requests.max(self.open_requests);
        self.made_progress();
    }

    /// Records that a request is answered before its body has ended. The library remembers such a
    /// stream, so that it can ignore the rest.
    pub fn request_cut_off(&mut self) {
        self.cut_off_requests = (self.cut_off_requests + 1).min(MAX_STREAMS as usize);
    }

    pub fn request_ended(&mut self) {
        // Requests may outlive their connection, whose footprint is then reset.
        self.open_requests = self.open_requests.saturating_sub(1);
        // Each such frame may keep a buffer alive, and one more is being read into.
        let most_kept =
            (self.caching_frames + 1) * MOST_PADDING_BYTES as i64 + self.unsorted as i64;
        if self.open_requests == 0 && self.unexcused > most_kept {
            self.unexcused = most_kept;
            self.bodies = self.bodies.min(most_kept as usize);
        }
    }

    /// Records that a request or a mebibyte of its body arrived, or that the client took part of a response.
    /// Other bytes do not count, or a client could keep a connection open by sending one byte at a time.
    pub fn made_progress(&mut self) {
        self.progress = Some(Instant::now());
    }

    pub fn progress(&self) -> Option<Instant> {
        self.progress
    }

    /// Whether the connection's receipts excuse all the bytes that it has sent.
    pub fn is_submitter(&self) -> bool {
        self.unexcused < 0
    }

    /// Whether closing the connection would interrupt nothing, and cost no submitter its credit. A
    /// client that waits for a batch has been idle for longer than a flood's connections, but is not
    /// unused.
    pub fn is_unused(&self, now: Instant) -> bool {
        self.open_requests == 0 && !self.is_submitter() && self.idle_micros(now) > GRACE_MICROS
    }

    /// Whether it has been told to follow elsewhere, and has no other business here.
    pub fn is_dismissed(&self) -> bool {
        self.found_no_place && self.open_requests == 0 && !self.is_submitter()
    }

    /// Each open request's part of [`bytes`](Self::bytes).
    pub fn bytes_a_request(&self) -> usize {
        self.bytes() / self.open_requests.max(1)
    }

    pub fn bytes(&self) -> usize {
        if self.has_spoken {
            self.base() + self.growth()
        } else {
            0
        }
    }

    /// The footprint's part of the rank for eviction, in bytes times microseconds. The base cost
    /// counts from the last progress of any kind. The growth counts from the last receipt.
    pub fn burden(&self, now: Instant) -> u128 {
        self.base() as u128 * self.idle_micros(now)
            + self.growth() as u128 * (now - self.useful).as_micros()
    }

    pub fn idle_micros(&self, now: Instant) -> u128 {
        (now - self.progress.unwrap_or(self.useful)).as_micros()
    }

    /// A submitter's connection is not charged for existing. Each one takes a new submission from a
    /// registered key, and the limit on open connections bounds them all. If they shared the
    /// readers' budget, a busy validator's own submitters would fill it and evict each other.
    fn base(&self) -> usize {
        if self.is_submitter() {
            0
        } else if self.follows_in_http1 {
            self.base_bytes - HTTP1_SAVING_BYTES
        } else {
            self.base_bytes
        }
    }

    fn growth(&self) -> usize {
        let sent = self.unexcused.max(0) as usize;
        let slots = self.most_requests.saturating_sub(BASE_SLOTS) + self.cut_off_requests;
        // A buffer that grows to fit a body may double.
        let unfolding = if self.follows_in_http1 { 2 } else { UNFOLDING };
        let stretch = sent.saturating_sub(self.bodies) * unfolding + 2 * self.bodies;
        stretch.min(MOST_STRETCH_BYTES) + sent + slots * SLOT_BYTES
    }
}
