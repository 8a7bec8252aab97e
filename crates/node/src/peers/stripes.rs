//! One stream of bytes over several TCP connections.
//!
//! CUBIC halves a connection's speed for every lost packet, so on a long, lossy path one connection
//! cannot carry a busy lane. We ask for BBR, which does not, and spread the bulk channel over
//! [`STRIPES`] connections in case the kernel says no. The bytes go in numbered chunks, each to the
//! first connection that has sent all that it was given, so a sound path uses only the first.

use std::io;
use std::time::Duration;

use futures_util::future::select_all;
use socket2::SockRef;
use tidemark_protocol::Channel;
use tokio::io::{
    AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream, ReadHalf, WriteHalf, split,
};
use tokio::net::TcpStream;
use tokio::sync::{Mutex, mpsc, watch};
use tokio::time::{Instant, MissedTickBehavior, interval_at, timeout};

use super::link::{SILENCE, State};
use super::pipe::Failure;
use super::tls::Stream;

const STRIPES: usize = 16;
/// About six packets, which fit in the window that CUBIC keeps at 2% loss.
const CHUNK: usize = 8 << 10;
/// An empty chunk goes out after a whole beat in which nothing else did.
const BEAT: Duration = Duration::from_millis(400);
/// How many silences in a row end a connection.
const SILENCES: u32 = 25;

pub type Stripes = Vec<Stream>;

/// How many connections a channel has.
pub fn count(channel: Channel) -> usize {
    match channel {
        Channel::Control => 1,
        Channel::Bulk => STRIPES,
    }
}

/// Makes a socket writable only while it has nothing unsent, and asks for BBR.
pub fn tune(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let socket = SockRef::from(socket);
    let _refused_by_most_kernels = socket.set_tcp_congestion(b"bbr");
    socket.set_tcp_notsent_lowat(1)
}

/// Carries `bytes` both ways until a connection fails.
pub async fn carry(
    stripes: Stripes,
    bytes: DuplexStream,
    state: &watch::Sender<State>,
    origin: Instant,
) -> Failure {
    let (readers, writers): (Vec<_>, Vec<_>) = stripes.into_iter().map(split).unzip();
    let (outgoing, incoming) = split(bytes);
    tokio::select! {
        failed = scatter(outgoing, writers, origin) => failed,
        failed = gather(readers, incoming, state) => failed,
    }
}

async fn scatter(
    mut source: impl AsyncRead + Unpin,
    mut writers: Vec<WriteHalf<Stream>>,
    origin: Instant,
) -> Failure {
    let mut beats = interval_at(origin, BEAT);
    beats.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let (mut chunk, mut quiet, mut number) = (vec![0; 12 + CHUNK], true, 0_u64);
    loop {
        // A flush ends when TLS has handed the kernel all that it holds.
        let length = tokio::select! {
            biased;
            length = source.read(&mut chunk[12..]) => length?,
            _ = beats.tick() => if std::mem::replace(&mut quiet, true) { 0 } else { continue },
            failed = flush_all(&mut writers) => return failed,
        };
        quiet = length == 0;
        chunk[..8].copy_from_slice(&number.to_le_bytes());
        chunk[8..12].copy_from_slice(&(length as u32).to_le_bytes());
        number += 1;
        let flushes = writers.iter_mut().map(AsyncWriteExt::flush).map(Box::pin).collect::<Vec<_>>();
        let (flushed, idle, _) = select_all(flushes).await;
        flushed?;
        writers[idle].write_all(&chunk[..12 + length]).await?;
    }
}

async fn flush_all(writers: &mut [WriteHalf<Stream>]) -> Failure {
    let flushes: Vec<_> = writers.iter_mut().map(AsyncWriteExt::flush).collect();
    futures_util::future::try_join_all(flushes).await?;
    std::future::pending().await
}

/// Each connection holds one chunk until its number comes up, and the kernel holds the rest.
async fn gather(
    readers: Vec<ReadHalf<Stream>>,
    sink: impl AsyncWrite + Unpin,
    state: &watch::Sender<State>,
) -> Failure {
    let (sink, due) = (Mutex::new(sink), watch::Sender::new(0));
    let (heard, mut hearing) = mpsc::channel(1);
    let (sink, due, heard) = (&sink, &due, &heard);
    let read = |mut reader: ReadHalf<Stream>| async move {
        let (mut chunk, mut turns) = (Vec::new(), due.subscribe());
        loop {
            let (number, length) = (reader.read_u64_le().await?, reader.read_u32_le().await?);
            chunk.resize(CHUNK.min(length as usize), 0);
            reader.read_exact(&mut chunk).await?;
            let _ = heard.try_send(());
            let _ = turns.wait_for(|&due| due == number).await;
            sink.lock().await.write_all(&chunk).await?;
            due.send_replace(number + 1);
        }
    };
    let listen = async {
        let mut silences = 0;
        while silences < SILENCES {
            let heard = timeout(SILENCE, hearing.recv()).await.is_ok();
            silences = if heard { 0 } else { silences + 1 };
            let now = if heard { State::Live } else { State::Silent };
            state.send_if_modified(|old| std::mem::replace(old, now) != now);
        }
        Err(io::ErrorKind::TimedOut.into())
    };
    let mut reads: futures_util::stream::FuturesUnordered<_> =
        readers.into_iter().map(read).collect();
    tokio::select! {
        Some(failed) = futures_util::StreamExt::next(&mut reads) => failed,
        failed = listen => failed,
    }
}
