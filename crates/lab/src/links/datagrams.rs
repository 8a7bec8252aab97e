//! Relays the UDP packets of one link, delaying each. While the link is cut, it drops them.

use std::collections::VecDeque;
use std::io::{self, IoSliceMut};
use std::net::{Ipv4Addr, SocketAddr};

use parking_lot::Mutex;
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use tokio::io::Interest;
use tokio::net::UdpSocket;
use tokio::time::{Instant, sleep_until};

use super::relay::RelayLink;

/// The most bytes under way in one direction. Beyond it packets are lost, as in a full router.
const UNDER_WAY: usize = 16 << 20;
/// The most that one read gives: a run of packets that the kernel has kept together.
const READ_BYTES: usize = 64 << 10;

/// One end of a link. It reads and writes runs of packets whole, which saves most system calls.
pub(super) struct End {
    socket: UdpSocket,
    state: UdpSocketState,
    /// Who last sent to this end, or is expected to. What leaves this end goes there.
    neighbour: Mutex<Option<SocketAddr>>,
}

/// Packets of `size` bytes each, though the last may be shorter.
struct Run {
    bytes: Vec<u8>,
    size: usize,
}

impl End {
    pub fn open(neighbour: Option<SocketAddr>) -> io::Result<Self> {
        let socket = std::net::UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?;
        let state = UdpSocketState::new((&socket).into())?;
        state.set_recv_buffer_size((&socket).into(), UNDER_WAY)?;
        Ok(Self {
            socket: UdpSocket::from_std(socket)?,
            state,
            neighbour: neighbour.into(),
        })
    }

    pub fn address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    async fn receive(&self, buffer: &mut [u8]) -> io::Result<Run> {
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
        *self.neighbour.lock() = Some(addr);
        Ok(Run {
            bytes: buffer[..len].to_vec(),
            size: stride,
        })
    }

    fn send(&self, Run { bytes, size }: &Run) {
        let Some(destination) = *self.neighbour.lock() else {
            return;
        };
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

/// Carries both directions for ever. `link` leads from the near end to the far one.
pub(super) async fn serve(near: End, far: End, link: RelayLink) {
    let back = link.reversed();
    tokio::join!(carry(&near, &far, &link), carry(&far, &near, &back));
}

async fn carry(source: &End, sink: &End, link: &RelayLink) {
    let (mut buffer, mut bytes) = (vec![0; READ_BYTES], 0);
    let mut under_way = VecDeque::<(Instant, Run)>::new();
    loop {
        let now = Instant::now();
        while let Some((_, run)) = under_way.pop_front_if(|(due, _)| *due <= now) {
            bytes -= run.bytes.len();
            if !link.is_cut() {
                sink.send(&run);
            }
        }
        let next = under_way.front().map(|(due, _)| *due);
        tokio::select! {
            () = sleep_until(next.unwrap_or(now)), if next.is_some() => {}
            run = source.receive(&mut buffer) => {
                if let Ok(run) = run && bytes < UNDER_WAY && !link.is_cut() {
                    bytes += run.bytes.len();
                    under_way.push_back((Instant::now() + link.delay(), run));
                }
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
        let address = links.route_peers(0, 1, echo.local_addr().unwrap()).unwrap();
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
