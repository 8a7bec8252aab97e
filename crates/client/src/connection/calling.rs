//! Calls a server at whichever of its name's addresses answers first.
//!
//! A machine that is off drops calls in silence, and a vote cannot wait for that call to time out. So the next
//! address is called as soon as an answer is overdue, while the earlier calls go on. RFC 8305 describes this.

use std::io;
use std::net::{IpAddr, SocketAddr};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hyper::Uri;
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::{sleep, timeout};

use super::progress;
use crate::names::NAMES;
use crate::timers::{PROMPT, TIMEOUT};

/// A URL's port, or else its scheme's.
pub(crate) fn port_of(server: &Uri) -> u16 {
    let is_secure = server.scheme_str() == Some("https");
    (server.port_u16()).unwrap_or(if is_secure { 443 } else { 80 })
}

pub(super) async fn call(server: &Uri) -> io::Result<TcpStream> {
    let host = server.host().unwrap_or_default().trim_matches(['[', ']']);
    let mut hosts = match host.parse::<IpAddr>() {
        Ok(address) => vec![address],
        Err(_) => NAMES.find(host).await?,
    };
    progress::sort(server, &mut hosts);
    // This machine may reach none of a whole family's addresses.
    if let Some(other) = (hosts.iter()).position(|it| it.is_ipv4() != hosts[0].is_ipv4()) {
        hosts[1..=other].rotate_right(1);
    }
    let port = port_of(server);
    let addresses = Vec::from_iter(hosts.into_iter().map(|it| SocketAddr::new(it, port)));
    let socket = timeout(TIMEOUT, first_to_answer(&addresses)).await;
    let socket = socket.map_err(|late| io::Error::new(io::ErrorKind::TimedOut, late))??;
    socket.set_nodelay(true)?;
    Ok(socket)
}

/// If none answers, the error is the first that came.
async fn first_to_answer(mut addresses: &[SocketAddr]) -> io::Result<TcpStream> {
    let (mut calls, mut failure) = (FuturesUnordered::new(), None);
    loop {
        calls.extend(addresses.split_off_first().copied().map(connect));
        tokio::select! {
            biased;
            outcome = calls.next() => match outcome {
                Some(Ok(socket)) => return Ok(socket),
                Some(Err(error)) => _ = failure.get_or_insert(error),
                None => return Err(failure.unwrap_or(io::ErrorKind::NotConnected.into())),
            },
            // That is one round trip across the world.
            () = sleep(PROMPT / 2), if !addresses.is_empty() => {}
        }
    }
}

async fn connect(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = match address {
        SocketAddr::V4(_) => TcpSocket::new_v4()?,
        SocketAddr::V6(_) => TcpSocket::new_v6()?,
    };
    // Our first words then end TCP's handshake, which saves the server a packet. Failing only costs that.
    #[cfg(target_os = "linux")]
    let _ = socket2::SockRef::from(&socket).set_tcp_quickack(false);
    socket.connect(address).await
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;
    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_address_that_drops_every_call_costs_one_round_trip() {
        // A listener whose queue is full drops calls in silence.
        let dead = TcpSocket::new_v4().unwrap();
        dead.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let dead = dead.listen(0).unwrap();
        let alive = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let addresses = [&dead, &alive].map(|it| it.local_addr().unwrap());
        let _queued = TcpStream::connect(addresses[0]).await.unwrap();

        let began = Instant::now();
        let socket = first_to_answer(&addresses).await.unwrap();
        assert_eq!(socket.peer_addr().unwrap(), addresses[1]);
        assert!(began.elapsed() < PROMPT);
    }
}
