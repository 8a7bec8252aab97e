//! Gives a machine's uplink one order: peers, handshakes and pongs, then receipts, other answers, and last long reads.
//!
//! TCP does not pace thousands of connections that each send a first window, so they would fill the
//! queue in front of the link, and delay every vote. Peers' messages, handshakes and pongs are sent at
//! once. Replies wait here for what those leave of the [`Pace`]. See journal/uplink.md.

use std::collections::{HashMap, VecDeque};
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

use crate::clients::OpenConnection;
use crate::egress_bytes;
use crate::pace::{LEAST_RATE, Pace, RATED};
use crate::rotation::{Queue, Rotation};
use crate::timers::{PACE_POLL, PACE_STEP, QUEUE_MEMORY, ROUND_TRIP_MEMORY, SHORT_QUEUE};

/// Responses are sent in pieces of this size. Each counts as progress, and takes a turn on the uplink.
pub(crate) const PIECE_BYTES: usize = 16 << 10;

/// What a paced reply is. The first goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    /// The reply to a lone client's votes.
    Receipt,
    /// Outcomes, and any short reply.
    Answer,
    /// A stream, or a long reply to a `GET`.
    Read,
}

impl Kind {
    const ALL: [Self; 3] = [Self::Receipt, Self::Answer, Self::Read];

    /// The part of the rate that it gets, however much goes ahead of it.
    fn least_share(self) -> f64 {
        match self {
            Self::Receipt | Self::Answer => 1.0 / 3.0,
            Self::Read => 0.1,
        }
    }
}

/// One process's view of its machine's way out.
pub struct Uplink {
    client_bytes: fn() -> u64,
    peer_bytes: Box<dyn Fn() -> u64 + Send + Sync>,
    traffic: Mutex<Traffic>,
    /// By how much the round trip of each link to a peer has grown, and when that was seen.
    growths: Mutex<HashMap<u64, (Duration, Instant)>>,
    queue_micros: AtomicU64,
    /// When there was last a queue.
    was_full: Mutex<Option<Instant>>,
}

/// What has been sent, and what waits.
struct Traffic {
    /// How many processes on this machine serve clients. Each is taken to send as much as we do.
    servers: u64,
    /// The bytes to our clients and to the peers, when they were last counted.
    counted: [u64; 2],
    /// What the whole machine has sent.
    sent: u64,
    /// For receipts and answers, and for reads.
    paces: [Pace; 2],
    lines: [Line; 3],
    is_releasing: bool,
}

/// A waiting reply's length, and what releases it.
type Reply = (usize, oneshot::Sender<()>);

/// The replies of one kind that wait. Addresses take turns, and so do their connections.
#[derive(Default)]
struct Line {
    waiting: Rotation<IpAddr, Rotation<u64, VecDeque<Reply>>>,
    /// How many bytes of its least share it has yet to be given.
    owed: f64,
}

impl Traffic {
    fn pace(&mut self, kind: Kind) -> &mut Pace {
        &mut self.paces[usize::from(kind == Kind::Read)]
    }
}

impl Uplink {
    /// `peer_bytes` says how much the machine's validator has sent to its peers.
    pub fn new(peer_bytes: impl Fn() -> u64 + Send + Sync + 'static) -> Arc<Self> {
        Self::counting(egress_bytes, peer_bytes)
    }

    fn counting(
        client_bytes: fn() -> u64,
        peer_bytes: impl Fn() -> u64 + Send + Sync + 'static,
    ) -> Arc<Self> {
        let traffic = Traffic {
            servers: 1,
            counted: [client_bytes(), peer_bytes()],
            sent: 0,
            paces: [RATED, LEAST_RATE].map(|least| Pace::new(Instant::now(), least)),
            lines: Default::default(),
            is_releasing: false,
        };
        Arc::new(Self {
            traffic: traffic.into(),
            client_bytes,
            peer_bytes: Box::new(peer_bytes),
            growths: Mutex::default(),
            queue_micros: AtomicU64::new(0),
            was_full: Mutex::default(),
        })
    }

    /// Leaves this process only its share of the link, as one of so many gateways on the machine.
    pub fn share_among(&self, gateways: u64) {
        self.traffic.lock().servers = gateways.max(1);
    }

    pub(crate) fn peer_bytes(&self) -> u64 {
        (self.peer_bytes)()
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

    /// Asks to send so many bytes. If they must wait, the result resolves once they may pass.
    ///
    /// Receipts and answers come in bursts that are too short to find a fast link's rate by, so they wait only
    /// on a link that has lately been full.
    pub(crate) fn ask(
        self: &Arc<Self>,
        client: &OpenConnection,
        kind: Kind,
        bytes: usize,
    ) -> Option<oneshot::Receiver<()>> {
        let was_full = (self.was_full.lock()).is_some_and(|at| at.elapsed() < QUEUE_MEMORY);
        if kind != Kind::Read && !was_full {
            return None;
        }
        let traffic = &mut *self.traffic.lock();
        let is_first = (traffic.lines[..=kind as usize].iter()).all(|it| it.waiting.is_empty());
        if is_first && self.room(traffic, kind) > 0.0 {
            let servers = traffic.servers;
            traffic.pace(kind).let_pass(servers * bytes as u64);
            return None;
        }
        let (release, released) = oneshot::channel();
        let of_address = traffic.lines[kind as usize].waiting.of(client.address);
        of_address.of(client.id).push_back((bytes, release));
        if !std::mem::replace(&mut traffic.is_releasing, true) {
            tokio::spawn(self.clone().release_all());
        }
        Some(released)
    }

    /// Releases the waiting replies as the link has room for them, until there are none.
    async fn release_all(self: Arc<Self>) {
        let mut last = Instant::now();
        loop {
            sleep(PACE_POLL).await;
            let passed = std::mem::replace(&mut last, Instant::now()).elapsed();
            let traffic = &mut *self.traffic.lock();
            // What is released is counted as sent only once it has been written.
            let mut released = 0.0;
            for kind in Kind::ALL {
                if traffic.lines[kind as usize].waiting.is_empty() {
                    continue;
                }
                let room = self.room(traffic, kind);
                let share = kind.least_share() * traffic.pace(kind).bytes_in(passed);
                let (servers, line) = (traffic.servers, &mut traffic.lines[kind as usize]);
                let mut bytes = 0.0;
                line.owed += share;
                while bytes < line.owed.max(room - released)
                    && let Some((length, release)) = line.waiting.pop()
                {
                    if release.send(()).is_ok() {
                        bytes += (servers * length as u64) as f64;
                    }
                }
                // It may be ahead by what the last reply overshot, and no more.
                line.owed = (line.owed - bytes).max(-(PIECE_BYTES as f64)).min(0.0);
                released += bytes;
                traffic.pace(kind).let_pass(bytes as u64);
            }
            if traffic.lines.iter().all(|it| it.waiting.is_empty()) {
                traffic.is_releasing = false;
                return;
            }
        }
    }

    /// How many bytes the machine may send now.
    fn room(&self, traffic: &mut Traffic, kind: Kind) -> f64 {
        let now = [(self.client_bytes)(), self.peer_bytes()];
        let before = std::mem::replace(&mut traffic.counted, now);
        // A gateway sees the peers' count begin again when its validator restarts.
        traffic.sent += traffic.servers * (now[0] - before[0]) + now[1].saturating_sub(before[1]);
        let sent = traffic.sent;
        traffic.pace(kind).room(Instant::now(), sent, self.queue())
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
    use futures_util::future::{OptionFuture, join_all};
    use tokio::task::unconstrained;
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
        let (uplink, order) = (Uplink::counting(|| 0, all), Mutex::new(Vec::new()));
        sent.store(1 << 20, Relaxed);
        *uplink.was_full.lock() = Some(start);
        let send = async |host: u8| {
            let kind = [Kind::Read, Kind::Answer][usize::from(host / 100)];
            let client = Account::stranger([10, 0, 0, host].into()).client;
            OptionFuture::from(uplink.ask(&client, kind, 16_000)).await;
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
        let (mut probe, client) = (
            uplink.probe(),
            Account::stranger([10, 0, 0, 1].into()).client,
        );
        let passes = |kind| uplink.ask(&client, kind, 1000).is_none();
        advance(PACE_STEP).await;
        probe.observe(ms(10));
        assert_eq!(Kind::ALL.map(passes), [true, true, false]);
        probe.observe(ms(50));
        assert_eq!(Kind::ALL.map(passes), [false; 3]);
        advance(QUEUE_MEMORY).await;
        assert_eq!(Kind::ALL.map(passes), [true, true, false]);
    }

    #[tokio::test(start_paused = true)]
    async fn answers_go_ahead_of_reads_that_came_first() {
        let (order, _) = order_beside(0.0).await;
        let last_answer = order.iter().rposition(|it| *it == Kind::Answer);
        assert!(last_answer < Some(130), "{last_answer:?}");
    }

    /// Queues these replies of 2 kB, on a full link. Returns their indexes in
    /// the order in which they pass, and the time that takes.
    async fn release(gateways: u64, replies: &[(Kind, &Account)]) -> (Vec<usize>, Duration) {
        let sent = Arc::new(AtomicU64::new(0));
        let (count, start) = (sent.clone(), Instant::now());
        let (uplink, order) = (
            Uplink::counting(|| 0, move || count.load(Relaxed)),
            Mutex::new(Vec::new()),
        );
        uplink.share_among(gateways);
        *uplink.was_full.lock() = Some(start);
        sent.store(400_000, Relaxed);
        let send = async |(index, (kind, account)): (usize, &(Kind, &Account))| {
            OptionFuture::from(uplink.ask(&account.client, *kind, 2000)).await;
            sent.fetch_add(2000 * gateways, Relaxed);
            order.lock().push(index);
        };
        // Each has a task's whole budget, as a connection does.
        unconstrained(join_all(replies.iter().enumerate().map(send))).await;
        (order.into_inner(), start.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn receipts_get_twice_the_share_of_answers_that_came_first_and_the_link_stays_full() {
        let client = Account::stranger([10, 0, 0, 1].into());
        let replies = [
            [(Kind::Answer, &client); 6000],
            [(Kind::Receipt, &client); 6000],
        ];
        let (order, time) = release(1, replies.as_flattened()).await;
        let last_receipt = order.iter().rposition(|it| *it >= 6000).unwrap();
        assert!((8500..9500).contains(&last_receipt), "{last_receipt}");
        // At 200 Mbit/s they would take 960 ms.
        assert!((ms(960)..ms(1040)).contains(&time), "{time:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn one_of_two_gateways_takes_half_of_the_link() {
        let client = Account::stranger([10, 0, 0, 1].into());
        let (_, time) = release(2, &[(Kind::Answer, &client); 6000]).await;
        assert!((ms(960)..ms(1040)).contains(&time), "{time:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn an_address_with_many_replies_delays_another_by_one() {
        let [greedy, quiet] = [1, 2].map(|host| Account::stranger([10, 0, 0, host].into()));
        let mut replies = vec![(Kind::Answer, &greedy); 1000];
        replies.push((Kind::Answer, &quiet));
        assert_eq!(release(1, &replies).await.0[..3], [0, 1000, 1]);
    }

    #[tokio::test(start_paused = true)]
    async fn neither_starves_while_peers_fill_the_link() {
        let (_, time) = order_beside(1e9).await;
        assert!((ms(500)..ms(1000)).contains(&time), "{time:?}");
    }
}
