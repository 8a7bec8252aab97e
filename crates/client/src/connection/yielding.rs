//! Keeps one connection from taking a whole thread.
//!
//! `h2` reads megabytes before it lets another task run, and a frame of 15 bytes can make it visit every
//! open request. So a liar could hold up for seconds the very tasks that would ask another server.

use std::io;
use std::pin::{Pin, pin};
use std::task::{Context, Poll};
use std::time::Instant;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf, join, split};
use tokio::task::yield_now;

use crate::timers::READING_TURN;

/// The same socket, whose reader lets other tasks run after each [`READING_TURN`].
pub fn yielding(socket: impl AsyncRead + AsyncWrite) -> impl AsyncRead + AsyncWrite + Unpin {
    let (reader, writer) = split(socket);
    let busy_since = None;
    join(Yielding { reader, busy_since }, writer)
}

struct Yielding<R> {
    reader: R,
    busy_since: Option<Instant>,
}

impl<R: AsyncRead + Unpin> AsyncRead for Yielding<R> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let since = self.busy_since.take();
        if since.is_some_and(|it| it.elapsed() > READING_TURN) {
            // Unlike a plain wake, this has the runtime look at its sockets and timers first.
            _ = pin!(yield_now()).poll(context);
            return Poll::Pending;
        }
        let outcome = Pin::new(&mut self.reader).poll_read(context, buffer);
        self.busy_since = outcome
            .is_ready()
            .then(|| since.unwrap_or_else(Instant::now));
        outcome
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tokio::io::{AsyncReadExt, repeat, sink};

    use super::*;

    #[tokio::test]
    async fn a_reader_whose_frames_took_long_lets_others_run_and_then_goes_on() {
        let mut socket = yielding(join(repeat(7), sink()));
        socket.read_u8().await.unwrap();
        std::thread::sleep(2 * READING_TURN);
        assert!(socket.read_u8().now_or_never().is_none());
        assert_eq!(socket.read_u8().await.unwrap(), 7);
    }
}
