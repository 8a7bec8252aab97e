//! Sends the end of a TLS handshake in one packet with the first request.
//!
//! Left alone, TLS's last message, HTTP/2's preface and the request each take a packet, and a validator in
//! a wave of newcomers runs out of packets first. See journal/storms.md.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use hyper::rt::{Read, ReadBufCursor, Write};
use hyper_util::client::legacy::connect::{Connected, Connection};

/// The most that is gathered.
const MOST_BYTES: usize = 4 << 10;

/// A socket below TLS, which gathers what follows the server's first words until a reply is awaited.
pub struct Opening<S> {
    socket: S,
    stage: Stage,
    gathered: Vec<u8>,
    /// Has the socket end with a reset.
    abort: fn(&S),
}

/// A call that is left unanswered ends with a reset. Otherwise our kernel would go on repeating the hello to a
/// server that has no room for it, which would in the end accept it for nothing. See journal/short-queue.md.
impl<S> Drop for Opening<S> {
    fn drop(&mut self) {
        if self.stage == Stage::Calling {
            (self.abort)(&self.socket);
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Calling,
    Gathering,
    /// A read has been put off once, since HTTP looks for replies before it writes its requests.
    LastCall,
    Open,
}

impl<S: Write + Unpin> Opening<S> {
    pub fn new(socket: S, is_for_tls: bool, abort: fn(&S)) -> Self {
        Self {
            socket,
            abort,
            stage: if is_for_tls {
                Stage::Calling
            } else {
                Stage::Open
            },
            gathered: Vec::new(),
        }
    }

    fn poll_send(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.gathered.is_empty() {
            match ready!(Pin::new(&mut self.socket).poll_write(context, &self.gathered))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                sent if sent < self.gathered.len() => drop(self.gathered.drain(..sent)),
                _ => (self.gathered, self.stage) = (Vec::new(), Stage::Open),
            }
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: Read + Write + Unpin> Read for Opening<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: ReadBufCursor<'_>,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        if this.stage == Stage::Gathering && !this.gathered.is_empty() {
            this.stage = Stage::LastCall;
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        ready!(this.poll_send(context))?;
        ready!(Pin::new(&mut this.socket).poll_read(context, buffer))?;
        if this.stage == Stage::Calling {
            this.stage = Stage::Gathering;
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: Write + Unpin> Write for Opening<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let (this, offered) = (self.get_mut(), slices.iter().map(|it| it.len()).sum());
        if matches!(this.stage, Stage::Gathering | Stage::LastCall)
            && this.gathered.len() + offered <= MOST_BYTES
        {
            slices.iter().for_each(|it| this.gathered.extend(&**it));
            return Poll::Ready(Ok(offered));
        }
        ready!(this.poll_send(context))?;
        Pin::new(&mut this.socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    /// What has been gathered stays, since each of its writers flushes.
    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_send(context))?;
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

impl<S: Connection> Connection for Opening<S> {
    fn connected(&self) -> Connected {
        self.socket.connected()
    }
}
