//! Relays the TCP connections of one link, delaying every byte.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::time::{Instant, sleep, sleep_until};

use super::{Conditions, LinkEnd};

/// The most bytes under way in one direction, about the widest window that Linux gives TCP. Past
/// it the sender feels the backpressure.
const WINDOW_BYTES: usize = 8 << 20;
/// The same limit for tiny messages.
const WINDOW_READS: usize = 16 << 10;
const READ_BYTES: usize = 64 << 10;

/// One direction between two places.
#[derive(Clone)]
pub(super) struct RelayLink {
    pub from: LinkEnd,
    pub to: LinkEnd,
    pub conditions: watch::Receiver<Conditions>,
}

impl RelayLink {
    pub fn reversed(&self) -> Self {
        Self {
            from: self.to,
            to: self.from,
            conditions: self.conditions.clone(),
        }
    }

    pub fn delay(&self) -> Duration {
        self.conditions.borrow().delay(self.from, self.to)
    }

    pub fn is_cut(&self) -> bool {
        self.conditions.borrow().is_cut(self.from, self.to)
    }
}

pub(super) async fn serve(listener: TcpListener, target: SocketAddr, link: RelayLink) {
    loop {
        match listener.accept().await {
            Ok((dialer, _)) => drop(tokio::spawn(connect(dialer, target, link.clone()))),
            Err(error) => {
                eprintln!("a link cannot accept connections: {error}");
                sleep(Duration::from_secs(1)).await;
            }
        }
    }
}

/// Runs one connection. An error is an end's doing, and the other end learns of it by the close.
async fn connect(mut dialer: TcpStream, target: SocketAddr, out: RelayLink) -> io::Result<()> {
    let back = out.reversed();
    // The dialer's `connect` has already returned, so the round trip of TCP's handshake is
    // simulated here. Reading meanwhile detects a dialer that gives up.
    let handshake = async {
        sleep(out.delay() + back.delay()).await;
        TcpStream::connect(target).await
    };
    let mut early = Vec::new();
    let mut listener = tokio::select! {
        listener = handshake => listener?,
        gave_up = read_until_closed(&mut dialer, &mut early) => return gave_up,
    };
    dialer.set_nodelay(true)?;
    listener.set_nodelay(true)?;
    let (from_dialer, to_dialer) = dialer.split();
    let (from_listener, to_listener) = listener.split();
    let (there, back) = tokio::join!(
        carry(early.as_slice().chain(from_dialer), to_listener, &out),
        carry(from_listener, to_dialer, &back),
    );
    there.and(back)
}

async fn read_until_closed(stream: &mut TcpStream, bytes: &mut Vec<u8>) -> io::Result<()> {
    while bytes.len() < READ_BYTES {
        if stream.read_buf(bytes).await? == 0 {
            return Ok(());
        }
    }
    std::future::pending().await
}

/// Carries one direction until it ends. The end travels as an empty read, as late as any other.
async fn carry(
    mut source: impl AsyncRead + Unpin,
    mut sink: impl AsyncWrite + Unpin,
    link: &RelayLink,
) -> io::Result<()> {
    let window = Semaphore::new(WINDOW_BYTES);
    let (departures, mut arrivals) = mpsc::channel(WINDOW_READS);
    let send = async {
        let mut buffer = Vec::with_capacity(READ_BYTES);
        loop {
            buffer.clear();
            let count = source.read_buf(&mut buffer).await.unwrap_or(0);
            let room = window
                .acquire_many(count as u32)
                .await
                .map_err(io::Error::other)?;
            let under_way = (Instant::now() + link.delay(), buffer.clone(), room);
            if departures.send(under_way).await.is_err() || count == 0 {
                return Ok(());
            }
        }
    };
    let deliver = async {
        while let Some((due, bytes, _room)) = arrivals.recv().await {
            if due > Instant::now() {
                sleep_until(due).await;
            }
            if bytes.is_empty() {
                break;
            }
            sink.write_all(&bytes).await?;
        }
        sink.shutdown().await
    };
    tokio::try_join!(send, deliver).map(drop)
}

#[cfg(test)]
mod tests {
    use tokio::io::{DuplexStream, duplex};
    use tokio::time::timeout;

    use super::*;
    use crate::links::Links;

    const DELAY: Duration = Duration::from_millis(40);
    const AGES: Duration = Duration::from_secs(3600);

    fn distant() -> Conditions {
        Conditions {
            stretch: DELAY,
            ..Default::default()
        }
    }

    /// The two ends of one direction, in memory so that tests can run on a paused clock.
    fn one_way() -> (DuplexStream, DuplexStream, watch::Sender<Conditions>) {
        let (control, conditions) = watch::channel(distant());
        let link = RelayLink {
            from: LinkEnd::Validator(0),
            to: LinkEnd::Validator(1),
            conditions,
        };
        let ((near, source), (sink, far)) = (duplex(READ_BYTES), duplex(READ_BYTES));
        tokio::spawn(async move { carry(source, sink, &link).await });
        (near, far, control)
    }

    #[tokio::test(start_paused = true)]
    async fn bytes_sent_apart_are_each_late_by_the_delay_alone() {
        let (mut near, mut far, _control) = one_way();
        let (start, apart) = (Instant::now(), DELAY / 4);
        near.write_u8(1).await.unwrap();
        sleep(apart).await;
        near.write_u8(2).await.unwrap();
        assert_eq!((far.read_u8().await.unwrap(), start.elapsed()), (1, DELAY));
        assert_eq!(
            (far.read_u8().await.unwrap(), start.elapsed()),
            (2, apart + DELAY)
        );
    }

    #[tokio::test(start_paused = true)]
    async fn a_reader_that_stalls_holds_the_sender_back() {
        let (mut near, _far, _control) = one_way();
        assert!(
            timeout(AGES, near.write_all(&vec![0; WINDOW_BYTES]))
                .await
                .is_ok()
        );
        assert!(
            timeout(AGES, near.write_all(&vec![0; WINDOW_BYTES / 8]))
                .await
                .is_err()
        );
    }

    #[tokio::test]
    async fn a_stream_longer_than_the_window_comes_back_intact_over_real_sockets() {
        let echo = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let links = Links::start(distant()).unwrap();
        let (from, to) = (LinkEnd::Validator(0), LinkEnd::Validator(1));
        let address = links
            .route(
                ([127, 0, 0, 1], 0).into(),
                from,
                to,
                echo.local_addr().unwrap(),
            )
            .unwrap();
        tokio::spawn(async move {
            let (mut from, mut to) = echo.accept().await?.0.into_split();
            tokio::io::copy(&mut from, &mut to).await
        });

        let sent: Vec<u8> = (0..3 * WINDOW_BYTES).map(|i| (i % 251) as u8).collect();
        let mut received = vec![0; sent.len()];
        let start = Instant::now();
        let (mut from, mut to) = TcpStream::connect(address).await.unwrap().into_split();
        tokio::try_join!(to.write_all(&sent), from.read_exact(&mut received)).unwrap();
        assert!(sent == received);
        assert!(
            start.elapsed() >= 4 * DELAY,
            "a round trip to connect and one for the echo"
        );
        drop(to);
        assert_eq!(from.read(&mut [0]).await.unwrap(), 0);
    }
}
