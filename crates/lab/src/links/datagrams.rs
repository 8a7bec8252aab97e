//! Relays the UDP packets of one link, delaying each. While the link is cut, it drops them.

use std::collections::VecDeque;
use std::io::{self, IoSliceMut};
use std::net::{Ipv4Addr, SocketAddr};

use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use tokio::io::Interest;
use tokio::net::UdpSocket;
use tokio::time::{Instant, sleep_until};

use super::relay::RelayLink;

/// The most bytes under way in one direction. Beyond it packets are lost, as in a full router.
const UNDER_WAY: usize = 16 << 20;
/// The most that one read gives: a run of packets that the kernel has kept together.
const READ_BYTES: usize = 64 << 10;

/// The one socket of a link, to which both of its ends send. It reads and writes runs of packets
/// whole, which saves most system calls.
pub(super) struct LinkSocket {
    socket: UdpSocket,
    state: UdpSocketState,
}

/// Packets of `size` bytes each, though the last may be shorter.
struct Run {
    bytes: Vec<u8>,
    size: usize,
}

impl LinkSocket {
    pub fn open(address: Ipv4Addr) -> io::Result<Self> {
        let socket = std::net::UdpSocket::bind((address, 0))?;
        let state = UdpSocketState::new((&socket).into())?;
        state.set_recv_buffer_size((&socket).into(), UNDER_WAY)?;
        Ok(Self {
            socket: UdpSocket::from_std(socket)?,
            state,
        })
    }

    pub fn address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    async fn receive(&self, buffer: &mut [u8]) -> io::Result<(Run, SocketAddr)> {
        let mut about = [RecvMeta::default()];
        let read = || {
            self.state.recv(
                (&self.socket).into(),
                &mut [IoSliceMut::new(buffer)],
                &mut about,
            )
        };
        self.socket.async_io(Interest::READABLE, read).await?;
        let [
            RecvMeta {
                addr, len, stride, ..
            },
        ] = about;
        let run = Run {
            bytes: buffer[..len].to_vec(),
            size: stride,
        };
        Ok((run, addr))
    }

    fn send(&self, Run { bytes, size }: &Run, destination: SocketAddr) {
        let segment_size = (*size < bytes.len()).then_some(*size);
        let run = Transmit {
            destination,
            ecn: None,
            contents: bytes,
            segment_size,
            src_ip: None,
        };
        let _lost = self.state.try_send((&self.socket).into(), &run);
    }
}

/// The packets that are under way in one direction.
struct Direction {
    link: RelayLink,
    destination: Option<SocketAddr>,
    under_way: VecDeque<(Instant, Run)>,
    bytes: usize,
}

impl Direction {
    fn new(link: RelayLink, destination: Option<SocketAddr>) -> Self {
        Self {
            link,
            destination,
            under_way: VecDeque::new(),
            bytes: 0,
        }
    }

    fn take(&mut self, run: Run) {
        if self.bytes < UNDER_WAY && !self.link.is_cut() {
            self.bytes += run.bytes.len();
            self.under_way
                .push_back((Instant::now() + self.link.delay(), run));
        }
    }

    /// Sends what is due, and returns when more will be.
    fn deliver(&mut self, socket: &LinkSocket, now: Instant) -> Option<Instant> {
        while let Some((_, run)) = self.under_way.pop_front_if(|(due, _)| *due <= now) {
            self.bytes -= run.bytes.len();
            if let Some(destination) = self.destination
                && !self.link.is_cut()
            {
                socket.send(&run, destination);
            }
        }
        self.under_way.front().map(|(due, _)| *due)
    }
}

/// Carries both directions for ever. `link` leads to `target`, whose packets go to whoever else
/// sent last.
pub(super) async fn serve(socket: LinkSocket, target: SocketAddr, link: RelayLink) {
    let mut back = Direction::new(link.reversed(), None);
    let mut out = Direction::new(link, Some(target));
    let mut buffer = vec![0; READ_BYTES];
    loop {
        let now = Instant::now();
        let next = [out.deliver(&socket, now), back.deliver(&socket, now)];
        let next = next.into_iter().flatten().min();
        tokio::select! {
            () = sleep_until(next.unwrap_or(now)), if next.is_some() => {}
            received = socket.receive(&mut buffer) => match received {
                Ok((run, sender)) if sender == target => back.take(run),
                Ok((run, sender)) => {
                    back.destination = Some(sender);
                    out.take(run);
                }
                Err(_lost) => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::timeout;

    use super::*;
    use crate::links::{Conditions, Links};

    const DELAY: Duration = Duration::from_millis(40);

    #[tokio::test]
    async fn packets_are_late_both_ways_and_a_cut_loses_them() {
        let bind = || UdpSocket::bind("127.0.0.1:0");
        let (caller, echo) = (bind().await.unwrap(), bind().await.unwrap());
        let links = Links::start(Conditions {
            stretch: DELAY,
            ..Default::default()
        })
        .unwrap();
        let address = links
            .route_peers(Ipv4Addr::LOCALHOST, 0, 1, echo.local_addr().unwrap())
            .unwrap();
        tokio::spawn(async move {
            let mut byte = [0];
            while let Ok((_, from)) = echo.recv_from(&mut byte).await {
                echo.send_to(&byte, from).await.unwrap();
            }
        });
        let ask = async |question, patience| {
            let (start, mut answer) = (Instant::now(), [0]);
            caller.send_to(&[question], address).await.unwrap();
            timeout(patience, caller.recv(&mut answer))
                .await
                .ok()?
                .unwrap();
            assert!(start.elapsed() >= 2 * DELAY);
            Some(answer[0])
        };

        assert_eq!(ask(1, 250 * DELAY).await, Some(1));
        links.change(|conditions| conditions.sides = vec![vec![0]]);
        assert_eq!(ask(2, 25 * DELAY).await, None);
        links.change(|conditions| conditions.sides.clear());
        assert_eq!(ask(3, 250 * DELAY).await, Some(3));
    }
}
