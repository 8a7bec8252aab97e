//! One channel to one peer, through whatever connections come and go.
//!
//! On the wire each packet follows its length, a little-endian `u32`. An empty one is a heartbeat.
//! A connection that falls silent is kept while a new one is sought, and whichever speaks first
//! wins: so a dead one is replaced as soon as the network heals, and a slow one is never given up.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BytesMut};
use parking_lot::Mutex;
use tidemark_types::ValidatorId;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::time::{Instant, MissedTickBehavior, interval_at, sleep_until, timeout};
use tracing::debug;

use super::dial::Dialer;
use super::oversize::Oversize;
use super::queue::Queue;
use super::tls::Stream;
use super::{Arrival, Bounds, Deliver, MAX_PACKET, RETRY};
use crate::metrics::Traffic;

pub const HEARTBEAT: [u8; 4] = [0; 4];

/// A heartbeat goes out after a whole beat in which nothing else did.
const BEAT: Duration = Duration::from_millis(400);
/// Three beats: more than a sound connection is ever quiet for.
const SILENCE: Duration = Duration::from_millis(1200);
/// How many such silences in a row end a connection.
const SILENCES: u32 = 25;
/// The most plaintext in a TLS record, and so in a read.
const RECORD: usize = 16 << 10;
/// A buffer that has grown past this gives the memory back.
const KEPT: usize = 128 << 10;
/// The most packets that one link's credit covers, however small they are.
const PACKETS: usize = 512;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum State {
    Down,
    Silent,
    Live,
}

pub struct Link {
    pub peer: ValidatorId,
    pub queue: Queue,
    pub state: watch::Sender<State>,
    pub traffic: Traffic,
    pub batches_until: Mutex<Instant>,
    bounds: Bounds,
    oversize: Arc<Oversize>,
    /// The bytes that may yet be delivered before the validator has handled earlier ones.
    credit: Arc<Semaphore>,
}

/// Where a link's connections come from. Of two validators, the lower calls the higher.
pub enum Source {
    Dial(Dialer),
    Accept(mpsc::Receiver<Stream>),
}

impl Link {
    pub fn new(
        peer: ValidatorId,
        bounds: Bounds,
        oversize: Arc<Oversize>,
        traffic: Traffic,
    ) -> Self {
        let (queue, state) = (Queue::new(bounds.queue), watch::Sender::new(State::Down));
        let credit = Arc::new(Semaphore::new(bounds.credit));
        let batches_until = Instant::now().into();
        Self { peer, queue, state, traffic, batches_until, bounds, oversize, credit }
    }

    /// Keeps the link up for ever. All links beat together from `origin`, to share their wake-ups.
    pub async fn run(self: Arc<Self>, mut source: Source, deliver: Deliver, origin: Instant) {
        let mut stream = self.next(&mut source).await;
        loop {
            // A peer that reconnects is sent everything again, so it may not do so at will.
            let earliest = Instant::now() + RETRY;
            self.queue.clear();
            self.state.send_replace(State::Live);
            deliver(Arrival::Connected(self.peer));

            let (reader, writer) = tokio::io::split(stream);
            let carry = async {
                let Err(error) = tokio::select! {
                    failed = self.read(reader, &deliver) => failed,
                    failed = self.write(writer, origin) => failed,
                };
                debug!(peer = %self.peer, %error, "lost a connection");
                self.state.send_replace(State::Down);
                self.queue.clear();
                std::future::pending().await
            };
            stream = tokio::select! {
                never = carry => never,
                fresh = async { sleep_until(earliest).await; self.next(&mut source).await } => fresh,
            };
        }
    }

    async fn next(&self, source: &mut Source) -> Stream {
        let dialer = match source {
            Source::Dial(dialer) => dialer,
            Source::Accept(calls) => match calls.recv().await {
                Some(stream) => return stream,
                None => std::future::pending().await,
            },
        };
        let mut state = self.state.subscribe();
        loop {
            let _ = state.wait_for(|&state| state != State::Live).await;
            tokio::select! {
                stream = dialer.dial() => return stream,
                _ = state.wait_for(|&state| state == State::Live) => {}
            }
        }
    }

    pub async fn read(&self, mut reader: impl AsyncRead + Unpin, deliver: &Deliver) -> Failure {
        let mut buffer = BytesMut::new();
        loop {
            self.fill(&mut reader, &mut buffer, HEARTBEAT.len()).await?;
            let length = buffer.get_u32_le() as usize;
            if length == 0 {
                continue;
            }
            let mut _turn = None;
            if length > MAX_PACKET {
                if Instant::now() >= *self.batches_until.lock() {
                    return Err(io::Error::other("it sent too large a packet"));
                }
                self.fill(&mut reader, &mut buffer, MAX_PACKET).await?;
                _turn = Some(self.oversize.admit(&buffer, length).await?);
            }
            self.fill(&mut reader, &mut buffer, length).await?;
            self.traffic.received.inc_by((HEARTBEAT.len() + length) as u64);

            let cost = length.clamp(self.bounds.credit / PACKETS, self.bounds.credit) as u32;
            let credit = self.credit.clone().acquire_many_owned(cost).await;
            let credit = credit.expect("credit is never closed");
            deliver(Arrival::Packet { from: self.peer, bytes: &buffer[..length], credit });
            buffer.advance(length);
            if length > KEPT {
                buffer = BytesMut::from(&buffer[..]);
            }
        }
    }

    /// Reads until `buffer` holds `length` bytes. It grows with what arrives, not with what is claimed.
    async fn fill(
        &self,
        reader: &mut (impl AsyncRead + Unpin),
        buffer: &mut BytesMut,
        length: usize,
    ) -> io::Result<()> {
        let mut silences = 0;
        while buffer.len() < length {
            buffer.reserve(RECORD);
            let state = match timeout(SILENCE, reader.read_buf(buffer)).await {
                Ok(Ok(0)) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Ok(read) => read.map(|_| State::Live)?,
                Err(elapsed) if silences == SILENCES => return Err(elapsed.into()),
                Err(_) => State::Silent,
            };
            silences = if state == State::Silent { silences + 1 } else { 0 };
            self.state.send_if_modified(|old| std::mem::replace(old, state) != state);
        }
        Ok(())
    }

    /// Writes all that is queued at once, so that a step's packets share a system call.
    async fn write(&self, mut writer: impl AsyncWrite + Unpin, origin: Instant) -> Failure {
        let mut beats = interval_at(origin, BEAT);
        beats.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let (mut bytes, mut quiet) = (Vec::new(), true);
        loop {
            tokio::select! {
                biased;
                () = self.queue.swap(&mut bytes) => quiet = false,
                _ = beats.tick() => {
                    if std::mem::replace(&mut quiet, true) {
                        bytes.extend(HEARTBEAT);
                    }
                }
            }
            writer.write_all(&bytes).await?;
            writer.flush().await?;
            self.traffic.sent.inc_by(bytes.len() as u64);
            bytes.clear();
            bytes.shrink_to(KEPT);
        }
    }
}

/// The only way that reading or writing ends.
type Failure = io::Result<std::convert::Infallible>;
