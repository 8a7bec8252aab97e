//! The rule for a connection that works but leads nowhere, as to a proxy whose server has moved: once
//! its requests have all failed for a while, the name is looked up again and another address is tried.
//!
//! An overloaded server must not also get a flood of new connections. So unless the replies are a
//! proxy's own, the connection is kept if the name leads nowhere else. See journal/paths.md.

use std::collections::BTreeMap;
use std::net::IpAddr;

use hyper::Uri;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::names::NAMES;
use crate::timers::{FRUITLESS, LONGEST_FRUITLESS};

const MOST_SERVERS: usize = 512;
const MOST_FAILED: usize = 16;

/// Whether the requests to a server are getting anywhere. It outlasts connections.
#[derive(Default)]
pub(super) struct Progress {
    /// When to change something, unless a request succeeds first.
    due: Option<Instant>,
    changes: u32,
    /// Whether the last reply was a proxy's own.
    pub is_foreign: bool,
}

impl Progress {
    /// Notes a request that has failed, and says whether to change something. `chance` is between 0
    /// and 1, and keeps a server's clients from all doing so at once.
    pub fn on_failure(&mut self, now: Instant, chance: f64) -> bool {
        let is_due = self.due.take_if(|due| *due <= now).is_some();
        self.changes = self.changes.saturating_add(is_due.into());
        let pause = LONGEST_FRUITLESS.min(FRUITLESS * 2_u32.saturating_pow(self.changes));
        self.due
            .get_or_insert(now + pause.mul_f64(0.75 + chance / 2.0));
        is_due
    }
}

/// What this process has found at the addresses of one `host:port`.
#[derive(Default)]
struct Tried {
    /// Where the last connection led, unless that has failed since.
    reached: Option<IpAddr>,
    /// The latest failure is last.
    failed: Vec<IpAddr>,
}

fn with_tried<T>(server: &Uri, act: impl FnOnce(&mut Tried) -> T) -> T {
    static TRIED: Mutex<BTreeMap<String, Tried>> = Mutex::new(BTreeMap::new());
    let (mut all, key) = (
        TRIED.lock(),
        server.authority().map_or("", |it| it.as_str()),
    );
    if all.len() >= MOST_SERVERS && !all.contains_key(key) {
        all.pop_last();
    }
    act(all.entry(key.into()).or_default())
}

/// Puts first the address that last worked, and last those that failed.
pub(super) fn sort(server: &Uri, addresses: &mut [IpAddr]) {
    with_tried(server, |Tried { reached, failed }| {
        addresses.sort_by_key(|it| {
            (
                *reached != Some(*it),
                failed.iter().rposition(|bad| bad == it),
            )
        });
    });
}

pub(super) fn note_reached(server: &Uri, address: IpAddr) {
    with_tried(server, |it| it.reached = Some(address));
}

/// Has the next connection to this server try its other addresses before the one that the last took.
pub fn try_elsewhere(server: &Uri) {
    with_tried(server, |it| it.reached).inspect(|it| note_failed(server, *it));
}

pub(super) fn note_failed(server: &Uri, address: IpAddr) {
    with_tried(server, |Tried { reached, failed }| {
        reached.take_if(|it| *it == address);
        failed.retain(|it| *it != address);
        failed.drain(..failed.len().saturating_sub(MOST_FAILED));
        failed.push(address);
    });
}

/// Whether the server's name now leads to another machine. An address of the other family is taken
/// for the same one, as long as the name still has this one.
pub(super) async fn leads_elsewhere(server: &Uri, present: IpAddr) -> bool {
    let host = server.host().unwrap_or_default().trim_matches(['[', ']']);
    if host.parse::<IpAddr>().is_ok() {
        return false;
    }
    let is_another = |it: &IpAddr| *it != present && it.is_ipv4() == present.is_ipv4();
    (NAMES.find(host).await).is_ok_and(|it| !it.contains(&present) || it.iter().any(is_another))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use bytes::Bytes;
    use hyper::{Request, Response};
    use tokio::net::TcpListener;
    use tokio::time::sleep;

    use super::super::Connection;
    use super::*;

    /// Gives every request this status, or no reply. Returns its port, and its count of connections.
    async fn server(host: u8, port: u16, status: Option<u16>) -> (u16, Arc<AtomicUsize>) {
        let listener = TcpListener::bind((at(host), port)).await.unwrap();
        let (port, count) = (
            listener.local_addr().unwrap().port(),
            Arc::<AtomicUsize>::default(),
        );
        let counter = count.clone();
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                counter.fetch_add(1, Relaxed);
                tokio::spawn(async move {
                    let (mut server, mut held) =
                        (h2::server::handshake(stream).await.unwrap(), vec![]);
                    while let Some(Ok((_, mut reply))) = server.accept().await {
                        let head = Response::builder().header("content-type", "application/json");
                        match status {
                            Some(it) => {
                                _ = reply.send_response(head.status(it).body(()).unwrap(), true)
                            }
                            None => held.push(reply),
                        }
                    }
                });
            }
        });
        (port, count)
    }

    fn at(host: u8) -> IpAddr {
        [127, 0, 0, host].into()
    }

    /// Asks a server that gives this status, whose name then leads to these hosts. The second host
    /// works. Returns whether it was reached, and how many connections the first had.
    async fn play(name: &str, status: Option<u16>, then: &[u8]) -> (bool, usize) {
        // Such a name is sent to no resolver, so it leads where it is remembered to.
        let name = format!("{name}..invalid");
        let (port, connections) = server(1, 0, status).await;
        server(2, port, Some(200)).await;
        NAMES.remember(name.clone(), vec![at(1)]);
        let request = Request::get(format!("http://{name}:{port}/"));
        let (request, connection) = (
            request.body(Bytes::new()).unwrap(),
            Connection::probing(true),
        );
        for _ in 0..50 {
            let reply = tokio::time::timeout(FRUITLESS / 8, connection.request(&request)).await;
            if reply.is_ok_and(|it| it.is_ok_and(|it| it.status() == 200)) {
                return (true, connections.load(Relaxed));
            }
            if connections.load(Relaxed) > 0 {
                NAMES.remember(name.clone(), then.iter().copied().map(at).collect());
            }
            sleep(FRUITLESS / 25).await;
        }
        (false, connections.load(Relaxed))
    }

    #[tokio::test]
    async fn a_server_is_found_at_another_address_whatever_is_left_at_the_old_one() {
        let outcomes = tokio::join!(
            play("proxy", Some(502), &[2]),
            play("refusing", Some(503), &[2]),
            play("hung", None, &[2]),
            play("one-of-two-fails", Some(502), &[1, 2]),
            play("one-of-two-hangs", None, &[1, 2]),
        );
        assert_eq!(<[_; 5]>::from(outcomes), [(true, 1); 5]);
    }

    #[tokio::test]
    async fn a_busy_server_gets_no_new_connection_and_a_failing_proxy_few() {
        let (busy, proxy) =
            tokio::join!(play("busy", Some(503), &[1]), play("gone", Some(502), &[1]));
        assert_eq!(busy, (false, 1));
        assert!(matches!(proxy, (false, 2..=3)), "{proxy:?}");
    }
}
