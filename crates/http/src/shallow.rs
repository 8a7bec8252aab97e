//! Keeps small what the kernel holds for a client that does not take its replies.
//!
//! Left alone, the kernel takes megabytes for each socket, and keeps them after we close it. No budget
//! of ours would count those. So a reply waits in our own memory, where it is charged, and where
//! many readers can share one copy.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::ioctl_fionread;
use rustix::net::{SendFlags, sendmsg};
use socket2::SockRef;
use tokio::io::{AsyncWrite, Interest};
use tokio::net::TcpStream;
use tokio::time::{Sleep, sleep};

use crate::clients::{Charge, OpenConnection};
use crate::timers::BLOCKED_CHECK;

/// The kernel begins no new record while this much is unsent, and we end a record after this much. So
/// it holds less than twice this, apart from what is on its way to the client.
const RECORD_BYTES: usize = 16 << 10;

/// A socket that takes little more than it can send.
pub(crate) struct Shallow {
    pub stream: TcpStream,
    client: Arc<OpenConnection>,
    /// How many more bytes the present record takes.
    room: usize,
    blocked: Option<Blocked>,
}

/// While a client takes nothing, it is not read either. So it is charged for what it has sent meanwhile.
struct Blocked {
    next_check: Pin<Box<Sleep>>,
    unread: Charge,
}

impl Shallow {
    pub fn new(stream: TcpStream, client: Arc<OpenConnection>) -> Self {
        // This fails only for a socket that is not TCP's.
        _ = SockRef::from(&stream).set_tcp_notsent_lowat(RECORD_BYTES as u32);
        Self {
            stream,
            client,
            room: RECORD_BYTES,
            blocked: None,
        }
    }

    /// Whether the last write had to wait for the client.
    pub fn is_blocked(&self) -> bool {
        self.blocked.is_some()
    }

    pub fn poll_write(
        &mut self,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let mut room = self.room;
        let slices = Vec::from_iter(slices.iter().map(|slice| {
            let length = slice.len().min(room);
            room -= length;
            IoSlice::new(&slice[..length])
        }));
        let mut flags = SendFlags::NOSIGNAL;
        flags.set(SendFlags::EOR, room == 0);
        let send = |it: &TcpStream| Ok(sendmsg(it, &slices, &mut Default::default(), flags)?);
        let sent = ready!(self.poll_writing(context, send))?;
        // The client's next packet is then acknowledged by our answer to it, if that is prompt. The kernel forgets
        // this whenever an answer is not. Failing only costs a packet.
        if sent < RECORD_BYTES / 4 {
            _ = self.stream.set_quickack(false);
        }
        self.room -= sent;
        if self.room == 0 {
            self.room = RECORD_BYTES;
        }
        Poll::Ready(Ok(sent))
    }

    /// Waits until all is sent, so that the connection counts for as long as the kernel holds any of it.
    pub fn poll_shutdown(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_writing(context, finish_sending))?;
        Pin::new(&mut self.stream).poll_shutdown(context)
    }

    /// Repeats `attempt` whenever the socket may have room, until it does not say `WouldBlock`.
    fn poll_writing<T>(
        &mut self,
        context: &mut Context<'_>,
        attempt: impl Fn(&TcpStream) -> io::Result<T>,
    ) -> Poll<io::Result<T>> {
        let stream = &self.stream;
        while stream.poll_write_ready(context)?.is_ready() {
            match stream.try_io(Interest::WRITABLE, || attempt(stream)) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                outcome => {
                    self.blocked = None;
                    return Poll::Ready(outcome);
                }
            }
        }
        let blocked = self.blocked.get_or_insert_with(|| Blocked {
            next_check: Box::pin(sleep(BLOCKED_CHECK)),
            unread: self.client.charge(0),
        });
        while blocked.next_check.as_mut().poll(context).is_ready() {
            blocked.next_check.set(sleep(BLOCKED_CHECK));
            blocked.unread.raise_to(ioctl_fionread(stream)? as usize);
        }
        Poll::Pending
    }
}

/// Says `WouldBlock` while the kernel has anything unsent.
fn finish_sending(stream: &TcpStream) -> io::Result<()> {
    SockRef::from(stream).set_tcp_notsent_lowat(1)?;
    let at_once = Timespec::default();
    match poll(&mut [PollFd::new(stream, PollFlags::OUT)], Some(&at_once))? {
        0 => Err(io::ErrorKind::WouldBlock.into()),
        _ => Ok(()),
    }
}

impl Drop for Shallow {
    /// Resets a connection whose client has left something untaken, which frees that.
    fn drop(&mut self) {
        if finish_sending(&self.stream).is_err() {
            _ = SockRef::from(&self.stream).set_linger(Some(Duration::ZERO));
        }
    }
}
