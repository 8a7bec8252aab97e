//! Gives a validator's uplink one order: peers, receipts, handshakes, other answers, and last long reads.
//!
//! TCP does not pace thousands of connections that each send a first window, so they would fill the
//! queue in front of the link, and delay every vote. Peers' messages, receipts and handshakes are sent at
//! once. The rest waits here for what those leave of the [`Pace`].

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::clients::OpenConnection;
use crate::pace::Pace;
use crate::timers::{PACE_POLL, PACE_STEP, QUEUE_MEMORY, ROUND_TRIP_MEMORY, SHORT_QUEUE};
use crate::{Line, egress_bytes};

/// How many replies of one kind watch for room, while the others queue behind them.
const WATCHERS: u32 = 4;
/// Each kind gets at least one part in so many of the rate, however much goes ahead of it.
const LEAST_SHARE: u32 = 10;

/// What a paced reply is. The first goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    /// Outcomes, and any short reply.
    Answer,
    /// A stream, or a long reply to a `GET`.
    Read,
}

/// One machine's way out.
pub struct Uplink {
    peer_bytes: Box<dyn Fn() -> u64 + Send + Sync>,
    pace: Mutex<Pace>,
    /// By how much the round trip of each link to a peer has grown, and when that was seen.
    growths: Mutex<HashMap<u64, (Duration, Instant)>>,
    queue_micros: AtomicU64,
    /// When there was last a queue.
    was_full: Mutex<Option<Instant>>,
    /// For each kind, its queue, and how many are in it.
    lines: [(Line, AtomicUsize); 2],
}

impl Uplink {
    /// `peer_bytes` says how much this process has sent in all, other than to its clients.
    pub fn new(peer_bytes: impl Fn() -> u64 + Send + Sync + 'static) -> Arc<Self> {
        Arc::new(Self {
            pace: Pace::new(Instant::now(), egress_bytes() + peer_bytes()).into(),
            peer_bytes: Box::new(peer_bytes),
            growths: Mutex::default(),
            queue_micros: AtomicU64::new(0),
            was_full: Mutex::default(),
            lines: [(); 2].map(|()| (Line::new(WATCHERS), AtomicUsize::new(0))),
        })
    }

    /// Something to tell of one connection's round trips.
    pub fn probe(self: &Arc<Self>) -> Probe {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        Probe {
            uplink: self.clone(),
            id: NEXT_ID.fetch_add(1, Relaxed),
            shortest: [Duration::MAX; 2],
            since: Instant::now(),
        }
    }

    /// How long a packet now waits in front of the link.
    pub(crate) fn queue(&self) -> Duration {
        Duration::from_micros(self.queue_micros.load(Relaxed))
    }

    /// Our own queue lengthens every round trip. So we go by the one that a third of the peers are
    /// below, which the faulty ones can neither raise nor hide.
    fn note(&self, probe: u64, growth: Option<Duration>) {
        let (mut growths, now) = (self.growths.lock(), Instant::now());
        growths.retain(|id, (_, seen)| *id != probe && now - *seen < 3 * PACE_STEP);
        growths.extend(growth.map(|it| (probe, (it, now))));
        let mut sorted = Vec::from_iter(growths.values().map(|it| it.0));
        sorted.sort_unstable();
        let queue = sorted.get(sorted.len() / 3).copied().unwrap_or_default();
        self.queue_micros.store(queue.as_micros() as u64, Relaxed);
        if queue > SHORT_QUEUE {
            *self.was_full.lock() = Some(now);
        }
    }

    /// Lets so many bytes pass if they need not wait. Answers come in bursts that are too short to find
    /// a fast link's rate by, so they wait only on a link that has lately been full.
    pub(crate) fn try_pass(&self, kind: Kind, bytes: usize) -> bool {
        let was_full = || (self.was_full.lock()).is_some_and(|at| at.elapsed() < QUEUE_MEMORY);
        (kind == Kind::Answer && !was_full())
            || (self.waiting(kind) == 0 && self.take_room(kind, bytes))
    }

    /// Waits until so many bytes may pass. Addresses and connections take turns.
    pub(crate) async fn pass(&self, client: &OpenConnection, kind: Kind, bytes: usize) {
        let (line, waiting) = &self.lines[kind as usize];
        let _counted = Counted::among(waiting);
        let _turn = line.turn(client, 1).await;
        let latest = Instant::now() + self.pace.lock().time_for(bytes) * WATCHERS * LEAST_SHARE;
        while !self.take_room(kind, bytes) && Instant::now() < latest {
            sleep(PACE_POLL).await;
        }
    }

    fn waiting(&self, kind: Kind) -> usize {
        self.lines[kind as usize].1.load(Relaxed)
    }

    fn take_room(&self, kind: Kind, bytes: usize) -> bool {
        let mut pace = self.pace.lock();
        let sent = egress_bytes() + (self.peer_bytes)();
        let may_pass = pace.has_room(Instant::now(), sent, self.queue())
            && (kind == Kind::Answer || self.waiting(Kind::Answer) == 0);
        if may_pass {
            pace.let_pass(bytes);
        }
        may_pass
    }
}

/// One of a count, until it is dropped.
struct Counted<'a>(&'a AtomicUsize);

impl<'a> Counted<'a> {
    fn among(count: &'a AtomicUsize) -> Self {
        count.fetch_add(1, Relaxed);
        Self(count)
    }
}

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

/// Tells an [`Uplink`] of the round trips on one connection to a peer.
pub struct Probe {
    uplink: Arc<Uplink>,
    id: u64,
    /// The shortest round trip before `since`, and after it. Older ones are forgotten, since routes change.
    shortest: [Duration; 2],
    since: Instant,
}

impl Probe {
    /// Records the smoothed round trip. Call it two or three times a second, while the peer answers.
    pub fn observe(&mut self, round_trip: Duration) {
        if self.since.elapsed() >= ROUND_TRIP_MEMORY {
            (self.shortest, self.since) = ([self.shortest[1], round_trip], Instant::now());
        }
        let [before, after] = &mut self.shortest;
        *after = round_trip.min(*after);
        let growth = round_trip - (*before).min(*after);
        self.uplink.note(self.id, Some(growth));
    }
}

impl Drop for Probe {
    fn drop(&mut self) {
        self.uplink.note(self.id, None);
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use tokio::time::advance;

    use super::*;
    use crate::Account;

    const fn ms(ms: u64) -> Duration {
        Duration::from_millis(ms)
    }

    #[tokio::test(start_paused = true)]
    async fn a_third_of_the_peers_can_neither_feign_a_queue_nor_hide_one() {
        let uplink = Uplink::new(|| 0);
        let mut probes = Vec::from_iter((0..24).map(|_| uplink.probe()));
        let mut queue_if = |liars: u64, honest: u64| {
            for (peer, probe) in (0..).zip(&mut probes) {
                probe.observe(ms(10 * peer + if peer < 8 { liars } else { honest }));
            }
            uplink.queue()
        };
        assert_eq!(queue_if(0, 0), ms(0));
        assert_eq!(queue_if(900, 0), ms(0));
        assert_eq!(queue_if(0, 40), ms(40));

        // A route that has become longer for good is no queue.
        advance(ROUND_TRIP_MEMORY).await;
        assert_eq!(queue_if(40, 40), ms(40));
        advance(ROUND_TRIP_MEMORY).await;
        assert_eq!(queue_if(40, 40), ms(0));
    }

    /// The kinds of 100 reads and then 100 answers, as they pass while the peers get so many bytes a second.
    async fn order_beside(peers_rate: f64) -> (Vec<Kind>, Duration) {
        let (start, sent) = (Instant::now(), Arc::new(AtomicU64::new(0)));
        let count = sent.clone();
        let all = move || count.load(Relaxed) + (start.elapsed().as_secs_f64() * peers_rate) as u64;
        let (uplink, order) = (Uplink::new(all), Mutex::new(Vec::new()));
        sent.store(1 << 20, Relaxed);
        let send = async |host: u8| {
            let kind = [Kind::Read, Kind::Answer][usize::from(host / 100)];
            let client = Account::stranger([10, 0, 0, host].into()).client;
            uplink.pass(&client, kind, 16_000).await;
            sent.fetch_add(16_000, Relaxed);
            order.lock().push(kind);
        };
        join_all((0..200).map(send)).await;
        (order.into_inner(), start.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn answers_wait_only_on_a_link_that_has_lately_been_full() {
        let start = Instant::now();
        let uplink = Uplink::new(move || start.elapsed().as_nanos() as u64);
        let mut probe = uplink.probe();
        advance(PACE_STEP).await;
        probe.observe(ms(10));
        assert!(uplink.try_pass(Kind::Answer, 1000) && !uplink.try_pass(Kind::Read, 1000));
        probe.observe(ms(50));
        assert!(!uplink.try_pass(Kind::Answer, 1000));
        advance(QUEUE_MEMORY).await;
        assert!(uplink.try_pass(Kind::Answer, 1000));
    }

    #[tokio::test(start_paused = true)]
    async fn answers_go_ahead_of_reads_that_came_first() {
        let (order, _) = order_beside(0.0).await;
        let last_answer = order.iter().rposition(|it| *it == Kind::Answer);
        assert!(last_answer < Some(130), "{last_answer:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn neither_starves_while_peers_fill_the_link() {
        let (_, time) = order_beside(1e9).await;
        assert!((ms(500)..ms(1000)).contains(&time), "{time:?}");
    }
}
