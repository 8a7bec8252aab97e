//! Connections with much to say take turns to be read, and the rest go ahead of them.
//!
//! Left alone, HTTP/2 reads all that a connection has sent and starts a task for each request. When
//! requests come faster than they can even be refused, everyone then waits behind those tasks. Read
//! only as there is time, a flood waits in its own sockets, and is gone with its connections.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::{mpsc, oneshot};

use crate::clients::Client;

/// The line of connections that have used up a turn. Each stands in it at most once.
#[derive(Clone)]
pub(crate) struct Turns {
    line: mpsc::UnboundedSender<oneshot::Sender<()>>,
    bytes: usize,
}

impl Turns {
    /// Starts a task that calls one connection each time that all other tasks have run.
    pub fn start(bytes: usize) -> Self {
        let (line, mut waiting) = mpsc::unbounded_channel::<oneshot::Sender<()>>();
        tokio::spawn(async move {
            while let Some(next) = waiting.recv().await {
                if next.send(()).is_ok() {
                    tokio::task::yield_now().await;
                }
            }
        });
        Self { line, bytes }
    }

    pub fn pace(&self, socket: TcpStream, client: Arc<Client>) -> Paced {
        Paced { socket, client, turns: self.clone(), left: self.bytes, call: None, paused: false }
    }
}

/// A socket that is read in turns.
pub(crate) struct Paced {
    socket: TcpStream,
    client: Arc<Client>,
    turns: Turns,
    /// What remains of this turn.
    left: usize,
    /// Whether reading has paused since this turn was used up.
    paused: bool,
    /// The call for the next, while it stands in line.
    call: Option<oneshot::Receiver<()>>,
}

impl AsyncRead for Paced {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { socket, client, turns, left, call, paused } = self.get_mut();
        if *left == 0 {
            // Requests are what cost, so one long body need not stand in line again and again.
            if call.is_none() && client.take_asked() {
                let (send, called) = oneshot::channel();
                // The line ends only with the runtime.
                let _ = turns.line.send(send);
                *call = Some(called);
            }
            if let Some(called) = call {
                let _ = ready!(Pin::new(called).poll(context));
            } else if !std::mem::replace(paused, true) {
                // HTTP/2 starts the requests that it has read only once reading pauses.
                context.waker().wake_by_ref();
                return Poll::Pending;
            }
            (*left, *call, *paused) = (turns.bytes, None, false);
        }
        let room = buffer.remaining().min(*left);
        let mut part = ReadBuf::new(buffer.initialize_unfilled_to(room));
        let outcome = Pin::new(socket).poll_read(context, &mut part);
        let read = part.filled().len();
        buffer.advance(read);
        // A short read has emptied the socket, and a connection that keeps up needs no turn.
        *left = if read < room { turns.bytes } else { *left - read };
        client.set_backlogged(read == room);
        outcome
    }
}

impl AsyncWrite for Paced {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
