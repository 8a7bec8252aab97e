//! Names what is wrong with a link that no [remedy](super::remedy) has healed, for the log, the
//! metrics and the status.

use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use tokio::time::Instant;
use tracing::warn;

use crate::metrics::{Metrics, labelled};
use crate::timers::BETWEEN_WARNINGS;

/// The numbers are the values of the metric `peer_trouble`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trouble {
    NoAddress = 1,
    NoAnswer = 2,
    NoHandshake = 3,
    Refused = 4,
    Lossy = 5,
    Slow = 6,
}

/// What each trouble is called, in the order of their numbers.
const WORDS: [&str; 6] = [
    "its name gives no address that we can call: check the name servers, and that `peer_listen` is [::] if it has only IPv6",
    "nothing answers at its address, even to a new port of ours: it is down, or UDP is blocked in one direction or both",
    "it answers small packets but no handshake: the path's MTU is too small for 1,200 bytes of UDP, or a firewall filters QUIC",
    "what answers at its address has another key, genesis or version, or has yet to take its seat",
    "the path to it loses many of our packets",
    "the path to it is too slow for what we send",
];

/// What is wrong with the link to the peer of this name, if anything is known to be.
pub fn trouble_with(metrics: &Metrics, peer: &str) -> Option<&'static str> {
    let number = labelled(&metrics.peer_trouble, "peer", peer).get();
    WORDS.get(usize::try_from(number - 1).ok()?).copied()
}

/// Where one link reports its trouble.
pub struct Report {
    pub peer: String,
    gauge: Gauge,
    warned: Mutex<[Option<Instant>; WORDS.len()]>,
}

impl Report {
    pub fn new(metrics: &Metrics, peer: &str) -> Self {
        Self {
            peer: peer.to_owned(),
            gauge: labelled(&metrics.peer_trouble, "peer", peer),
            warned: Mutex::default(),
        }
    }

    pub fn set(&self, trouble: Option<Trouble>) {
        self.gauge.set(trouble.map_or(0, |it| it as i64));
        let Some(index) = trouble.map(|it| it as usize - 1) else {
            return;
        };
        let warned = &mut self.warned.lock()[index];
        if warned.is_none_or(|at| at.elapsed() >= BETWEEN_WARNINGS) {
            *warned = Some(Instant::now());
            warn!(
                peer = self.peer,
                "the link to a peer is in trouble: {}", WORDS[index]
            );
        }
    }
}

impl Drop for Report {
    fn drop(&mut self) {
        self.set(None);
    }
}
