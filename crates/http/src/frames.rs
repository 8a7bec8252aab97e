//! Limits the work that a client's HTTP/2 frames cause, apart from its requests.
//!
//! The library handles most frames without telling us, and some are costly. So their heads are read
//! here as they pass. That also shows which version of HTTP is spoken, and when headers come.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, ReadBuf};
use tokio::time::Instant;

use crate::clients::OpenConnection;
use crate::header_block::adds_nothing;
use crate::slots::{HTTP_BYTES, SMALL_HTTP_BYTES};
use crate::timers::SETTINGS_GAP;
use crate::turns::Backlog;

const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const HEAD_BYTES: usize = 9;
const DATA: u8 = 0;
const HEADERS: u8 = 1;
const SETTINGS: u8 = 4;
const GOAWAY: u8 = 7;
const CONTINUATION: u8 = 9;
const PUSH_PROMISE: u8 = 5;
/// Flags of a frame of headers.
const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;
/// A longer block of headers is taken to add to the cache, and is not looked into.
const LONGEST_READ_BLOCK: usize = 2 << 10;
/// The most that an HTTP/1 connection may send while it has a small slot.
const SMALL_INPUT_BYTES: usize = 2 << 10;
/// `SETTINGS` and `GOAWAY` make the library visit every request on the connection. A client may send
/// this many at once, and then one for each [`SETTINGS_GAP`]. One that tunes its window sends about ten.
const MOST_SETTINGS: u32 = 32;
/// Any frame is as much work as decoding this many bytes of headers.
const FRAME_WORK: usize = 64;

/// The reading half of a connection, whose frames are counted.
pub(crate) struct CountedFrames<R> {
    reader: R,
    client: Arc<OpenConnection>,
    backlog: Arc<Backlog>,
    next: Expected,
    /// As much of that block as has come.
    block: Vec<u8>,
    /// How much has come since the last headers that may have been cached, or in all if there have been none.
    since_headers: usize,
    /// When the client will again be allowed [`MOST_SETTINGS`] at once.
    rested_at: Instant,
}

enum Expected {
    Preface(&'static [u8]),
    /// A frame's head, and how much of it has come.
    Head([u8; HEAD_BYTES], usize),
    Payload(usize),
    /// So many more bytes of a block of headers.
    Block(usize),
    Http1,
}

impl<R> CountedFrames<R> {
    pub fn new(reader: R, client: Arc<OpenConnection>, backlog: Arc<Backlog>) -> Self {
        client.update_slot(|it| it.http_bytes = SMALL_HTTP_BYTES);
        Self {
            reader,
            client,
            backlog,
            since_headers: 0,
            block: Vec::new(),
            next: Expected::Preface(PREFACE),
            rested_at: Instant::now(),
        }
    }

    fn follow(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while let Some((&byte, rest)) = bytes.split_first() {
            (self.next, bytes) = match self.next {
                Expected::Preface([last]) if *last == byte => {
                    self.client.update_slot(|it| it.http_bytes = HTTP_BYTES);
                    (Expected::Payload(0), rest)
                }
                Expected::Preface([first, more @ ..]) if *first == byte => {
                    (Expected::Preface(more), rest)
                }
                Expected::Preface(_) => (Expected::Http1, bytes),
                Expected::Http1 => {
                    self.since_headers = self.since_headers.saturating_add(bytes.len());
                    if self.since_headers > SMALL_INPUT_BYTES {
                        self.client.update_slot(|it| it.http_bytes = HTTP_BYTES);
                    }
                    break;
                }
                Expected::Payload(0) => (Expected::Head([0; HEAD_BYTES], 0), bytes),
                Expected::Payload(left) => {
                    let (here, rest) = bytes.split_at(left.min(bytes.len()));
                    (Expected::Payload(left - here.len()), rest)
                }
                Expected::Head([a, b, c, kind, flags, ..], filled) if filled + 1 == HEAD_BYTES => {
                    let length = u32::from_be_bytes([0, a, b, c]) as usize;
                    self.count(kind, length)?;
                    let is_whole_block = kind == HEADERS && flags & !END_STREAM == END_HEADERS;
                    if is_whole_block && (1..=LONGEST_READ_BLOCK).contains(&length) {
                        (Expected::Block(length), rest)
                    } else {
                        if matches!(kind, HEADERS | CONTINUATION | PUSH_PROMISE) {
                            self.charge_for_headers();
                        }
                        (Expected::Payload(length), rest)
                    }
                }
                Expected::Block(left) => {
                    let (here, rest) = bytes.split_at(left.min(bytes.len()));
                    self.block.extend(here);
                    if here.len() < left {
                        (Expected::Block(left - here.len()), rest)
                    } else {
                        if !adds_nothing(&std::mem::take(&mut self.block)) {
                            self.charge_for_headers();
                        }
                        (Expected::Payload(0), rest)
                    }
                }
                Expected::Head(mut head, filled) => {
                    head[filled] = byte;
                    (Expected::Head(head, filled + 1), rest)
                }
            };
        }
        Ok(())
    }

    fn charge_for_headers(&mut self) {
        let bytes = std::mem::take(&mut self.since_headers);
        self.client.update_slot(|it| it.read_headers(bytes));
    }

    fn count(&mut self, kind: u8, length: usize) -> io::Result<()> {
        self.since_headers = self.since_headers.saturating_add(HEAD_BYTES + length);
        // A body is only copied.
        let decoded = if kind == DATA { 0 } else { length };
        self.backlog.add_work(FRAME_WORK + decoded);
        if matches!(kind, SETTINGS | GOAWAY) {
            let now = Instant::now();
            self.rested_at = self.rested_at.max(now) + SETTINGS_GAP;
            if self.rested_at > now + MOST_SETTINGS * SETTINGS_GAP {
                return Err(io::Error::other("it changes its settings too often"));
            }
        }
        Ok(())
    }
}

impl<R: AsyncRead + Unpin> AsyncRead for CountedFrames<R> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.reader).poll_read(context, buffer))?;
        self.backlog.delivered();
        Poll::Ready(self.follow(&buffer.filled()[before..]))
    }
}
