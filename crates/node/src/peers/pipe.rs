//! One channel to one peer. A [`Pipe`] writes its queue of messages to a QUIC stream, and reads the
//! peer's messages from that stream.
//!
//! Peers share their threads. Reading and writing each yield after every [`TURN`] bytes of
//! work, which includes decoding what was read. So a busy peer delays the others by no more than
//! that.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::{Buf, BytesMut};
use parking_lot::Mutex;
use tidemark_protocol::Channel;
use tidemark_protocol::wire::{
    CHANGES, Decoder, Encoder, HEAD, MAX_PACKET, Malformed, PACKED, PLAIN, POSITION,
};
use tidemark_types::ValidatorId;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::Semaphore;
use tokio::task::yield_now;
use tokio::time::Instant;

use super::arrival::{Arrival, Deliver};
use super::oversize::Oversize;
use super::queue::Queue;
use super::quic::STREAM_WINDOW;
use crate::metrics::ChannelCounters;

/// The bytes that are read or written in one turn on the thread.
const TURN: usize = 64 << 10;
/// The extra bytes of work that each frame counts as, on top of its length.
const FRAME_WORK: usize = 1 << 10;
/// The least free space that the buffer has for each read.
const READ: usize = 16 << 10;
/// A buffer that has grown past this gives the memory back.
const KEPT: usize = 2 * TURN;
/// The most messages that may be delivered and not yet handled, however small they are.
const MESSAGES: usize = 512;

/// The result of reading or writing, which only ever ends with an error.
pub type PipeError = io::Result<Infallible>;

pub struct Pipe {
    pub queue: Queue,
    /// Until this time the peer may start a packet larger than `MAX_PACKET`, because we have asked
    /// it for batches.
    pub batches_until: Mutex<Instant>,
    peer: ValidatorId,
    traffic: ChannelCounters,
    written: AtomicU64,
    oversize: Arc<Oversize>,
    /// Flow control: how many more bytes may be delivered before the validator has handled earlier
    /// ones.
    credit: Arc<Semaphore>,
    full_credit: usize,
}

impl Pipe {
    pub fn new(
        peer: ValidatorId,
        channel: Channel,
        oversize: Arc<Oversize>,
        traffic: ChannelCounters,
    ) -> Self {
        let (queue, full_credit) = match channel {
            Channel::Control => (Queue::new(4 << 20), 256 << 10),
            Channel::Bulk => (Queue::new(64 << 20), 2 << 20),
        };
        let (credit, batches_until) =
            (Arc::new(Semaphore::new(full_credit)), Instant::now().into());
        Self {
            queue,
            traffic,
            written: 0.into(),
            batches_until,
            peer,
            oversize,
            credit,
            full_credit,
        }
    }

    /// How many bytes have left the queue since this was last asked.
    pub fn take_written(&self) -> u64 {
        self.written.swap(0, Ordering::Relaxed)
    }

    /// Writes the queued messages, until the stream fails. Up to a turn's worth are written at
    /// once, so that they share UDP packets.
    pub async fn write(&self, mut writer: impl AsyncWrite + Unpin) -> PipeError {
        let (mut encoder, mut bytes) = (Encoder::default(), Vec::new());
        loop {
            self.queue.filled().await;
            while bytes.len() < TURN
                && let Some((position, message, shared)) = self.queue.pop()
            {
                encoder.push(&position, &message, shared.as_ref(), &mut bytes);
            }
            self.written
                .fetch_add(bytes.len() as u64, Ordering::Relaxed);
            writer.write_all(&bytes).await?;
            self.traffic.sent.inc_by(bytes.len() as u64);
            if bytes.len() >= TURN {
                yield_now().await;
            }
            bytes.clear();
            bytes.shrink_to(KEPT);
        }
    }

    /// Reads and delivers the peer's messages, no faster than the validator handles them, until the
    /// stream fails. While they wait, up to a window's worth are read ahead: here they cost only their
    /// bytes, but in the QUIC library many small ones are [clutter](super::clutter).
    pub async fn read(&self, mut reader: impl AsyncRead + Unpin, deliver: &Deliver) -> PipeError {
        let (mut decoder, mut buffer, mut work) = (Decoder::default(), BytesMut::new(), 0);
        let mut has_grown = false;
        loop {
            fill(&mut reader, &mut buffer, HEAD).await?;
            let (length, kind) = (buffer.get_u32_le() as usize, buffer.get_u8());
            let mut _oversize_turn = None;
            if length > MAX_PACKET {
                // A fuzzer learns from what is compared, so comparing instants would make it drift.
                let time_left = self.batches_until.lock().duration_since(Instant::now());
                if kind != PLAIN || time_left.is_zero() {
                    return Err(io::Error::other("it sent too large a packet"));
                }
                fill(&mut reader, &mut buffer, MAX_PACKET).await?;
                _oversize_turn = Some(self.oversize.admit(&buffer, length).await?);
            }
            fill(&mut reader, &mut buffer, length).await?;
            self.traffic.received.inc_by((HEAD + length) as u64);

            let body = &buffer[..length];
            let usual = match kind {
                POSITION => decoder.set_position(body).map(|()| None)?,
                PLAIN => None,
                CHANGES => Some(decoder.apply(body)?),
                PACKED => Some(decoder.unpack(body)?),
                _ => return Err(Malformed.into()),
            };
            if kind != POSITION {
                let size = usual.as_ref().map_or(length, Vec::len);
                let cost = size.clamp(self.full_credit / MESSAGES, self.full_credit) as u32;
                let ahead = fill(&mut reader, &mut buffer, length + STREAM_WINDOW as usize);
                let credit = tokio::select! {
                    biased;
                    credit = self.credit.clone().acquire_many_owned(cost) => credit,
                    Err(error) = ahead => return Err(error),
                };
                deliver(Arrival::Packet {
                    from: self.peer,
                    position: decoder.position(),
                    bytes: usual.as_deref().unwrap_or(&buffer[..length]),
                    credit: credit.expect("credit is never closed"),
                });
            }
            buffer.advance(length);
            has_grown |= length + buffer.len() > KEPT;
            if has_grown && buffer.len() <= TURN {
                (buffer, has_grown) = (BytesMut::from(&buffer[..]), false);
            }
            work += FRAME_WORK + length + usual.map_or(0, |it| it.len());
            if work >= TURN {
                work = 0;
                yield_now().await;
            }
        }
    }
}

/// Reads until `buffer` holds `length` bytes. The buffer grows only as bytes arrive, so a false
/// length allocates nothing.
async fn fill(
    reader: &mut (impl AsyncRead + Unpin),
    buffer: &mut BytesMut,
    length: usize,
) -> io::Result<()> {
    while buffer.len() < length {
        buffer.reserve(READ);
        if reader.read_buf(buffer).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(())
}
