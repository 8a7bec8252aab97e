//! A socket that gathers what is written to it, until it is uncorked.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::task::unconstrained;

use crate::clients::{Charge, OpenConnection};

/// The most that is gathered for one write.
const MOST_BYTES: usize = 32 << 10;
/// Room for a usual reply and its head, so that the buffer need not grow between them.
const FIRST_BYTES: usize = 2 << 10;
/// A longer write than this is not gathered. Otherwise each of a batch's readers would hold a copy of
/// a part of it, whenever its link is slower than the server.
pub(crate) const LONGEST_GATHERED: usize = 4 << 10;

/// A socket that ignores flushes, since HTTP/2 flushes after each reply. Its clones share it.
pub(crate) struct Corked<S>(Arc<Mutex<State<S>>>);

struct State<S> {
    socket: S,
    unsent: Vec<u8>,
    client: Arc<OpenConnection>,
    /// The charge for `unsent`, while the client has no room for it.
    charge: Option<Charge>,
}

impl<S> Clone for Corked<S> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<S: AsyncWrite + Unpin> Corked<S> {
    pub fn new(socket: S, client: Arc<OpenConnection>) -> Self {
        Self(Arc::new(Mutex::new(State {
            socket,
            unsent: Vec::new(),
            client,
            charge: None,
        })))
    }

    /// Sends what has been gathered, even if the task has used up its share of the runtime's time.
    pub fn poll_uncork(&self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let sending = poll_fn(|context| self.0.lock().poll_send(context));
        pin!(unconstrained(sending)).poll(context)
    }
}

impl<S: AsyncWrite + Unpin> State<S> {
    fn poll_send(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.unsent.is_empty() {
            match Pin::new(&mut self.socket).poll_write(context, &self.unsent)? {
                Poll::Ready(0) => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                Poll::Ready(sent) => drop(self.unsent.drain(..sent)),
                Poll::Pending => {
                    let charge = self.charge.get_or_insert_with(|| self.client.charge(0));
                    charge.raise_to(self.unsent.capacity());
                    return Poll::Pending;
                }
            }
        }
        // A connection with nothing to send holds no buffer.
        (self.unsent, self.charge) = (Vec::new(), None);
        Pin::new(&mut self.socket).poll_flush(context)
    }

    /// Sends what has been gathered, and in the same write some of `more`. Returns how much of that.
    fn poll_send_with(
        &mut self,
        context: &mut Context<'_>,
        more: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        loop {
            let slices = [&[IoSlice::new(&self.unsent)], more].concat();
            let sent = ready!(Pin::new(&mut self.socket).poll_write_vectored(context, &slices))?;
            let gathered = self.unsent.drain(..sent.min(self.unsent.len())).len();
            if sent == 0 || sent > gathered {
                return Poll::Ready(Ok(sent - gathered));
            }
        }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Corked<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().socket).poll_read(context, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Corked<S> {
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
        let mut state = self.0.lock();
        let offered: usize = slices.iter().map(|it| it.len()).sum();
        if offered > LONGEST_GATHERED {
            return state.poll_send_with(context, slices);
        }
        if state.unsent.len() == MOST_BYTES {
            ready!(state.poll_send(context))?;
        }
        let (before, unsent) = (state.unsent.len(), &mut state.unsent);
        let after = (before + offered).min(MOST_BYTES);
        unsent.reserve_exact(after.next_power_of_two().max(FIRST_BYTES) - before);
        for slice in slices {
            unsent.extend_from_slice(&slice[..slice.len().min(after - unsent.len())]);
        }
        Poll::Ready(Ok(after - before))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut state = self.0.lock();
        ready!(state.poll_send(context))?;
        Pin::new(&mut state.socket).poll_shutdown(context)
    }
}
