//! The ports on which a server accepts connections: one for plain HTTP, and perhaps one for TLS.

use std::collections::VecDeque;
use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::task::{Context, Poll, ready};

use anyhow::{Result, anyhow, ensure};
use socket2::{Domain, SockRef, Socket, Type};
use tidemark_admission::KERNEL_CALLERS;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::watch;
use tokio::task::{spawn_blocking, unconstrained};
use tokio::time::Instant;
use tracing::{error, info, warn};

use crate::{Certificate, TlsSettings};

/// How many calls the kernel holds for a plain port, which is all that Linux allows by default.
const PLAIN_CALLERS: u32 = 4096;

/// Listens with a backlog that is deep enough for many clients to connect at once, as they do after
/// a restart. A port for TLS shortens it.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    listen_on(address, false)
}

/// The same on a port that other processes of this user may share. The kernel spreads connections among them.
fn listen_with_others(address: SocketAddr) -> io::Result<TcpListener> {
    listen_on(address, true)
}

fn listen_on(address: SocketAddr, is_shared: bool) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() {
        TcpSocket::new_v4()
    } else {
        TcpSocket::new_v6()
    }?;
    socket.set_reuseaddr(true)?;
    socket.set_reuseport(is_shared)?;
    take_both_families(&SockRef::from(&socket), address);
    socket.bind(address)?;
    socket.listen(PLAIN_CALLERS)
}

/// Opens a UDP port.
pub fn bind_udp(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    take_both_families(&socket, address);
    socket.bind(&address.into())?;
    Ok(socket.into())
}

/// Has `[::]` mean IPv4 too, whatever the machine's default is.
fn take_both_families(socket: &Socket, address: SocketAddr) {
    if address.is_ipv6()
        && let Err(error) = socket.set_only_v6(false)
    {
        warn!(%address, %error, "this machine lets an IPv6 port take no IPv4");
    }
}

/// Opens a port with `bind`. If that fails, the error names the setting to change.
pub fn open_port<S>(
    bind: fn(SocketAddr) -> io::Result<S>,
    address: SocketAddr,
    setting: &str,
) -> Result<S> {
    bind(address).map_err(|error| {
        let remedy = match error.kind() {
            io::ErrorKind::PermissionDenied => "give the process CAP_NET_BIND_SERVICE, or ",
            io::ErrorKind::AddrInUse => "free that port, or ",
            io::ErrorKind::AddrNotAvailable => {
                "this machine has no such address, and 0.0.0.0 means all that it has, so "
            }
            _ if address.is_ipv6() => "check that this machine has IPv6, or ",
            _ => "",
        };
        anyhow!("cannot listen on {address} ({error}): {remedy}change `{setting}`")
    })
}

/// Whether a call could reach either of two listeners.
fn overlap(one: SocketAddr, other: SocketAddr) -> bool {
    let covers = |wide: IpAddr, narrow: IpAddr| {
        wide == narrow || wide.is_unspecified() && (wide.is_ipv6() || narrow.is_ipv4())
    };
    let hosts = [one, other].map(|it| it.ip().to_canonical());
    one.port() != 0
        && one.port() == other.port()
        && (covers(hosts[0], hosts[1]) || covers(hosts[1], hosts[0]))
}

/// A server's open ports. Their connections share all of its limits.
pub struct Ports(Vec<Port>);

struct Port {
    listener: TcpListener,
    /// The newest good certificate, if this port speaks TLS.
    tls: Option<watch::Receiver<Certificate>>,
    /// The time since which there has always been a connection waiting to be accepted, and how many
    /// have been accepted since.
    queued_since: Option<(Instant, u32)>,
    /// When the latest of those were accepted. It goes back only as far as the kernel's queue is long, so
    /// whoever is next has called since the earliest of these times.
    accepted_at: VecDeque<Instant>,
    /// Whether callers have had to wait for room meanwhile. Otherwise they were accepted as fast as they came.
    was_left_alone: bool,
}

/// A connection that has just been accepted.
pub(crate) struct Newcomer {
    pub socket: TcpStream,
    pub from: SocketAddr,
    pub tls: Option<Certificate>,
    /// How early it may have arrived. In an overload, connections wait for seconds to be accepted,
    /// and their requests with them.
    pub queued_at: Instant,
    /// Since when callers have been waiting, with no pause. One whose call was dropped may have waited so long.
    pub crowded_since: Instant,
    /// Whether the kernel's short queue for TLS may have been full since then, and so have dropped calls.
    pub has_displaced: bool,
}

impl From<TcpListener> for Ports {
    fn from(plain: TcpListener) -> Self {
        Self(vec![Port::new(plain, None)])
    }
}

impl Ports {
    /// Opens the `plain` port, which the named setting gave, and the one for TLS if there is one.
    /// From then on, SIGHUP has the certificate read again, and does not end the process. Call this
    /// within a runtime.
    pub fn open(plain: SocketAddr, setting: &str, tls: Option<&TlsSettings>) -> Result<Self> {
        Self::open_with(listen, plain, setting, tls)
    }

    /// The same, but other processes that do likewise may share both ports.
    pub fn open_shared(
        plain: SocketAddr,
        setting: &str,
        tls: Option<&TlsSettings>,
    ) -> Result<Self> {
        Self::open_with(listen_with_others, plain, setting, tls)
    }

    fn open_with(
        listen: fn(SocketAddr) -> io::Result<TcpListener>,
        plain: SocketAddr,
        setting: &str,
        tls: Option<&TlsSettings>,
    ) -> Result<Self> {
        let hangups = signal(SignalKind::hangup())?;
        let mut ports = Self::from(open_port(listen, plain, setting)?);
        if let Some(tls) = tls {
            // The kernel would let one process share a port with itself.
            ensure!(
                !overlap(plain, tls.listen),
                "`{setting}` and `tls.listen` both take {}: give `{setting}` a port of its own",
                tls.listen
            );
            let (renewed, newest) = watch::channel(tls.read()?);
            let listener = open_port(listen, tls.listen, "tls.listen")?;
            // Its connections inherit this. A hello or a first request is then acknowledged by its reply,
            // which saves a packet for each.
            SockRef::from(&listener).set_tcp_quickack(false)?;
            SockRef::from(&listener).listen(KERNEL_CALLERS as i32)?;
            info!(address = %tls.listen, "listening with TLS");
            ports.0.push(Port::new(listener, Some(newest)));
            tokio::spawn(renew(tls.clone(), hangups, renewed));
        }
        Ok(ports)
    }

    /// The addresses of the ports, with the plain one first.
    pub fn addresses(&self) -> io::Result<Vec<SocketAddr>> {
        self.0.iter().map(|it| it.listener.local_addr()).collect()
    }

    /// Accepts a connection. The ports take turns, so a flood on one does not shut the other.
    /// The one for TLS is left alone unless there is `room_for_a_handshake`.
    pub(crate) async fn accept(
        &mut self,
        room_for_a_handshake: impl Fn(&Context<'_>) -> bool,
    ) -> io::Result<Newcomer> {
        // Unconstrained, since the runtime could otherwise say `Pending` while some are waiting.
        unconstrained(std::future::poll_fn(|context| {
            for _ in 0..self.0.len() {
                self.0.rotate_left(1);
                let port = &mut self.0[0];
                if port.tls.is_some() && !room_for_a_handshake(context) {
                    port.was_left_alone = true;
                } else if let accepted @ Poll::Ready(_) = port.poll_accept(context) {
                    return accepted;
                }
            }
            Poll::Pending
        }))
        .await
    }
}

impl Port {
    fn new(listener: TcpListener, tls: Option<watch::Receiver<Certificate>>) -> Self {
        Self {
            listener,
            tls,
            queued_since: None,
            accepted_at: VecDeque::new(),
            was_left_alone: false,
        }
    }

    fn poll_accept(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Newcomer>> {
        let now = Instant::now();
        let (crowded_since, ahead) = self.queued_since.take().unwrap_or((now, 0));
        let was_left_alone = std::mem::take(&mut self.was_left_alone);
        let accepted = ready!(self.listener.poll_accept(context));
        self.was_left_alone = was_left_alone;
        self.queued_since = Some((crowded_since, ahead.saturating_add(1)));
        // Linux holds one more than it is asked to.
        let held = 1 + (self.tls.as_ref()).map_or(PLAIN_CALLERS, |_| KERNEL_CALLERS);
        self.accepted_at.push_front(now);
        self.accepted_at.truncate(1 + ahead.min(held) as usize);
        let queued_at = *self.accepted_at.back().expect("one was just added");
        Poll::Ready(accepted.map(|(socket, from)| Newcomer {
            socket,
            from,
            tls: self.tls.as_ref().map(|newest| newest.borrow().clone()),
            queued_at,
            crowded_since,
            has_displaced: was_left_alone && ahead >= KERNEL_CALLERS,
        }))
    }
}

/// Reads the certificate again at each SIGHUP. Open connections are not touched.
async fn renew(tls: TlsSettings, mut hangups: Signal, renewed: watch::Sender<Certificate>) {
    while hangups.recv().await.is_some() {
        let tls = tls.clone();
        match spawn_blocking(move || tls.read()).await {
            Ok(Ok(config)) => {
                renewed.send_replace(config);
                info!("reloaded the certificate");
            }
            Ok(Err(error)) => error!("the old certificate stays in use: {error:#}"),
            // The task is cancelled only when the process is stopping.
            Err(_) => return,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_process_does_not_share_a_port_with_itself() {
        let free = listen_with_others(([127, 0, 0, 1], 0).into()).unwrap();
        let plain = free.local_addr().unwrap();
        let why = |host: [u8; 4]| {
            let tls = TlsSettings {
                certificate: "missing.pem".into(),
                key: "missing.key".into(),
                listen: (host, plain.port()).into(),
            };
            let refusal = Ports::open_shared(plain, "listen", Some(&tls)).err();
            refusal.unwrap().to_string()
        };
        assert!(why([127, 0, 0, 1]).contains("give `listen` a port of its own"));
        assert!(why([0, 0, 0, 0]).contains("give `listen` a port of its own"));
        assert!(why([127, 0, 0, 2]).contains("missing"));
    }

    #[tokio::test]
    async fn calls_for_tls_go_unanswered_while_there_is_no_room_and_that_shows_afterwards() {
        rlimit::increase_nofile_limit(1 << 20).unwrap();
        let (folder, any) = (tempfile::tempdir().unwrap(), ([127, 0, 0, 1], 0).into());
        let made = rcgen::generate_simple_self_signed(["ash".into()]).unwrap();
        let file = folder.path().join("both.pem");
        std::fs::write(&file, made.cert.pem() + &made.signing_key.serialize_pem()).unwrap();
        let tls = TlsSettings {
            certificate: file.clone(),
            key: file,
            listen: any,
        };
        let mut ports = Ports::open(any, "listen", Some(&tls)).unwrap();
        let [plain, secure] = ports.addresses().unwrap()[..].try_into().unwrap();

        // Linux holds one more than it is asked to.
        let mut callers = Vec::new();
        for _ in 0..=KERNEL_CALLERS {
            callers.push(TcpStream::connect(secure).await.unwrap());
        }
        let unanswered = tokio::time::timeout(Duration::from_secs(2), TcpStream::connect(secure));
        assert!(unanswered.await.is_err());
        let _other = TcpStream::connect(plain).await.unwrap();
        assert!(ports.accept(|_| false).await.unwrap().tls.is_none());
        assert!(ports.accept(|_| false).now_or_never().is_none());

        for ahead in 0..=KERNEL_CALLERS {
            let newcomer = ports.accept(|_| true).await.unwrap();
            assert_eq!(newcomer.has_displaced, ahead == KERNEL_CALLERS);
        }
    }

    #[tokio::test]
    async fn in_a_lasting_storm_a_caller_is_dated_by_the_queues_length_and_not_by_the_storms() {
        let mut ports = Ports::from(listen(([127, 0, 0, 1], 0).into()).unwrap());
        let address = ports.addresses().unwrap()[0];
        let call = || std::net::TcpStream::connect(address).unwrap();
        let (mut _waiting, mut halfway) = (call(), None);
        for number in 0..=2 * PLAIN_CALLERS + 1 {
            _waiting = call();
            if number == PLAIN_CALLERS {
                halfway = Some(Instant::now());
            }
            let newcomer = ports.accept(|_| true).await.unwrap();
            SockRef::from(&newcomer.socket)
                .set_linger(Some(Duration::ZERO))
                .unwrap();
            let is_of_second_half = halfway.is_some_and(|it| newcomer.queued_at >= it);
            assert_eq!(is_of_second_half, number > 2 * PLAIN_CALLERS);
        }
    }

    #[test]
    fn only_a_port_that_is_in_use_is_to_be_freed() {
        let why = |address| {
            open_port(bind_udp, address, "listen")
                .unwrap_err()
                .to_string()
        };
        let taken = bind_udp(([127, 0, 0, 1], 0).into()).unwrap();
        assert!(why(taken.local_addr().unwrap()).contains("free that port"));
        let foreign = why(([192, 0, 2, 77], 0).into());
        assert!(foreign.contains("no such address") && !foreign.contains("free"));
    }
}
