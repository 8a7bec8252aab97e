//! Counts the work that a client's HTTP/2 frames cause, apart from its requests, and tells its
//! [footprint](crate::footprint) which of them are only signals, and which may cache a header.
//!
//! The library handles most frames without telling us, and some are costly. So their heads are read
//! here as they pass.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, ReadBuf};
use tokio::time::Instant;

use crate::clients::OpenConnection;
use crate::footprint::Footprint;
use crate::header_cache::Fields;
use crate::timers::SETTINGS_GAP;
use crate::turns::Backlog;

const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const HEAD_BYTES: usize = 9;
const DATA: u8 = 0;
const HEADERS: u8 = 1;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const GOAWAY: u8 = 7;
const WINDOW_UPDATE: u8 = 8;
const CONTINUATION: u8 = 9;
/// The longest payload of a signal: a ping, an acknowledgement of data, or one setting.
const SIGNAL_BYTES: usize = 8;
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
    /// Whether the last head was that of a signal.
    is_signal: bool,
    /// Present while a `HEADERS` frame is being read.
    fields: Option<Fields>,
    /// When the client will again be allowed [`MOST_SETTINGS`] at once.
    rested_at: Instant,
}

enum Expected {
    Preface(&'static [u8]),
    /// A frame's head, and how much of it has come.
    Head([u8; HEAD_BYTES], usize),
    Payload(usize),
    Http1,
}

impl<R> CountedFrames<R> {
    pub fn new(reader: R, client: Arc<OpenConnection>, backlog: Arc<Backlog>) -> Self {
        Self {
            reader,
            client,
            backlog,
            is_signal: false,
            fields: None,
            next: Expected::Preface(PREFACE),
            rested_at: Instant::now(),
        }
    }

    fn follow(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        let (read, mut are_signals) = (bytes.len(), true);
        while let Some((&byte, rest)) = bytes.split_first() {
            let is_in_head = matches!(self.next, Expected::Head(..) | Expected::Payload(0));
            are_signals &= is_in_head || self.is_signal;
            (self.next, bytes) = match self.next {
                Expected::Http1 => break,
                Expected::Preface([]) | Expected::Payload(0) => {
                    (Expected::Head([0; HEAD_BYTES], 0), bytes)
                }
                Expected::Preface([first, more @ ..]) if *first == byte => {
                    (Expected::Preface(more), rest)
                }
                Expected::Preface(_) => (Expected::Http1, rest),
                Expected::Payload(left) => {
                    let (here, rest) = bytes.split_at(left.min(bytes.len()));
                    self.fields = self.fields.map(|it| it.after(here));
                    let ended = self.fields.take_if(|_| here.len() == left);
                    if ended.is_some_and(|it| !it.cache_nothing()) {
                        self.client.update_footprint(Footprint::may_have_cached);
                    }
                    (Expected::Payload(left - here.len()), rest)
                }
                Expected::Head([a, b, c, kind, flags, ..], filled) if filled + 1 == HEAD_BYTES => {
                    let length = u32::from_be_bytes([0, a, b, c]) as usize;
                    self.count(kind, length)?;
                    self.fields = (kind == HEADERS).then(|| Fields::new(flags));
                    if kind == CONTINUATION {
                        self.client.update_footprint(Footprint::may_have_cached);
                    }
                    are_signals &= self.is_signal;
                    (Expected::Payload(length), rest)
                }
                Expected::Head(mut head, filled) => {
                    head[filled] = byte;
                    (Expected::Head(head, filled + 1), rest)
                }
            };
        }
        self.client.update_footprint(|it| match are_signals {
            true => it.read_signals(read),
            false => it.read_more_than_signals(),
        });
        Ok(())
    }

    fn count(&mut self, kind: u8, length: usize) -> io::Result<()> {
        self.is_signal = matches!(kind, SETTINGS | PING | WINDOW_UPDATE) && length <= SIGNAL_BYTES;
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
        Poll::Ready(self.follow(&buffer.filled()[before..]))
    }
}
