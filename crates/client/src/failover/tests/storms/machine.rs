//! One validator's machine: its links, its processors, and the real rules by which it admits callers and votes.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use rand::RngExt;
use rand::rngs::SmallRng;
use tidemark_admission::{
    Callers, Conditions, HANDSHAKE_GAP, KERNEL_CALLERS, LONG_WAIT_MS, Landing, MOST_CALLERS,
    Patience, Queues, SHORT_BACKLOG, Window,
};
use tidemark_types::api::DEFAULT_WAIT_MS;
use tidemark_types::{BusyReason, Refusal, RefusalCode, ValidatorId};
use tokio::sync::{Notify, SetOnce, oneshot, watch};
use tokio::time::{Instant, sleep, sleep_until};

use super::super::mesh::{EPOCH, committee, ms, round_trip};
use super::world::{Scene, World};

/// 200 Mbit/s.
const UPLINK_BYTES: f64 = 25e6;
/// Its two gateways have this many connections, threads and waiting callers between them.
const PLACES: u32 = 2 * 18_976;
const THREADS: u32 = 4;
const CALLERS: u32 = 2 * (KERNEL_CALLERS + MOST_CALLERS as u32);
/// How many late submissions may wait.
const MOST_LATE: u64 = 16_384;
/// The uplink takes replies while its queue is this short, and the tunnel drops packets once its own is that long.
const SHORT_QUEUE: Duration = Duration::from_millis(15);
const TUNNEL_QUEUE: Duration = Duration::from_millis(600);

/// Processor time in microseconds. A vote is one client's three submissions.
const PACKET_US: f64 = 10.0;
const ACCEPT_US: f64 = 50.0;
const HANDSHAKE_US: f64 = 200.0;
pub const REQUEST_US: f64 = 130.0;
pub const REPLY_US: f64 = 100.0;
const PEERS_VOTE_US: f64 = 7.0;
/// What a vote adds to a parcel for one peer, and what a packet carries on average.
const PARCEL_BYTES: f64 = 135.0;
const PACKET_BYTES: f64 = 800.0;

const BEAT: Duration = Duration::from_millis(40);
/// The time for two syncs, and for threads to get a processor.
const SYNCS: Duration = Duration::from_millis(60);
/// On a busy machine, a peer's parcel waits this long at most.
const LONGEST_HOLDUP: Duration = Duration::from_millis(200);
/// A thread's own queue of tasks overflows at about this length.
const FULL_THREAD: Duration = Duration::from_millis(30);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum State {
    Running,
    /// Its kernel still takes calls and acknowledges data.
    Frozen,
    /// Its kernel refuses every call.
    Dead,
}

/// Something that serves in order, and queues without limit.
struct Line {
    /// The seconds that it takes over one unit for each client that is played.
    unit: f64,
    free_at: Mutex<Instant>,
}

impl Line {
    fn new(scene: &Scene, units_a_second: f64) -> Self {
        Self {
            unit: f64::from(scene.weight()) / units_a_second,
            free_at: Instant::now().into(),
        }
    }

    /// Says when these will have been served. They cost as much if their sender leaves.
    fn add(&self, units: f64) -> Instant {
        let free_at = &mut *self.free_at.lock();
        let begins_at = Instant::now().max(*free_at);
        *free_at = begins_at + Duration::from_secs_f64(units * self.unit);
        // A client stands for many, who do not wait for each other.
        begins_at
    }

    fn queue(&self) -> Duration {
        *self.free_at.lock() - Instant::now()
    }
}

/// A connection, as both ends know it.
#[derive(Default)]
pub struct Link {
    pub is_closed: SetOnce<()>,
    /// Whether its handshake is done, and whether it has brought a vote that was packed.
    pub is_up: AtomicBool,
    pub is_voters: AtomicBool,
    pub requests: AtomicU32,
}

/// One client's vote of one epoch, of which validators may get many copies.
#[derive(Default)]
pub struct Ballot {
    is_packed: AtomicBool,
    is_certified: SetOnce<()>,
}

struct Queued {
    ballot: Arc<Ballot>,
    epoch: usize,
    until: Instant,
    verdict: oneshot::Sender<()>,
}

#[derive(Default)]
struct Lane {
    window: Window,
    queue: VecDeque<Queued>,
    late: VecDeque<Queued>,
    /// When each parcel in flight set out, and its submissions.
    flying: Vec<(Instant, u64)>,
}

pub struct Machine {
    id: ValidatorId,
    state: watch::Sender<State>,
    way_in: Line,
    way_out: Line,
    uplink: Line,
    processor: Line,
    links: Mutex<Vec<Arc<Link>>>,
    unaccepted: AtomicU32,
    callers: Mutex<Callers<oneshot::Sender<()>>>,
    has_callers: Notify,
    lane: Mutex<Lane>,
    replies: tokio::sync::Mutex<()>,
}

impl Machine {
    /// One machine in six loses much more than the others to its neighbours.
    pub fn new(id: ValidatorId, scene: &Scene, rng: &mut SmallRng) -> Self {
        let speeds = if id.0 % 6 == 5 { 0.6..0.8 } else { 0.9..1.2 };
        let (speed, hardware) = (rng.random_range(speeds), scene.hardware);
        Self {
            id,
            state: watch::Sender::new(State::Running),
            way_in: Line::new(scene, hardware.packets * speed),
            way_out: Line::new(scene, hardware.packets * speed),
            uplink: Line::new(scene, UPLINK_BYTES),
            processor: Line::new(scene, hardware.cores * speed * 1e6),
            links: Mutex::default(),
            unaccepted: 0.into(),
            callers: Callers::new(HANDSHAKE_GAP / THREADS * scene.weight()).into(),
            has_callers: Notify::new(),
            lane: Mutex::default(),
            replies: Default::default(),
        }
    }

    pub fn state(&self) -> State {
        *self.state.borrow()
    }

    pub fn set(&self, state: State) {
        self.state.send_replace(state);
        if state == State::Dead {
            (self.links.lock().drain(..)).for_each(|it| _ = it.is_closed.set(()));
        }
    }

    pub fn voters(&self) -> usize {
        let is_open = |it: &&Arc<Link>| it.is_voters.load(Relaxed) && !it.is_closed.initialized();
        self.links.lock().iter().filter(is_open).count()
    }

    /// Queues packets in the tunnel, and says when they will be in.
    pub fn receive(&self, world: &World, packets: f64) -> Instant {
        self.count(world, packets);
        self.way_in.add(packets)
    }

    /// The same for the way out.
    pub fn send(&self, world: &World, packets: f64, bytes: f64) -> Instant {
        self.count(world, packets);
        self.way_out.add(packets).max(self.uplink.add(bytes))
    }

    fn count(&self, world: &World, packets: f64) {
        if self.state() == State::Running {
            self.processor.add(packets * PACKET_US);
            world.count(packets, |it| &mut it.packets);
        }
    }

    /// Has the API's threads do some work. The kernel's and the protocol's go first, and only delay it.
    pub async fn work(&self, micros: f64) {
        self.until_running().await;
        sleep_until(self.processor.add(micros)).await;
        self.until_running().await;
    }

    async fn until_running(&self) {
        if self.state() != State::Running {
            _ = self
                .state
                .subscribe()
                .wait_for(|it| *it == State::Running)
                .await;
        }
    }

    /// Whether the tunnel is so far behind that it drops packets.
    pub fn is_dropping(&self) -> bool {
        self.way_in.queue().max(self.way_out.queue()) > TUNNEL_QUEUE
    }

    /// Whether the kernel answers a call.
    pub fn picks_up(&self, world: &World) -> bool {
        let waiting = self.unaccepted.load(Relaxed) + self.callers.lock().count() as u32;
        self.state() == State::Dead || waiting * world.scene.weight() < CALLERS
    }

    /// Takes a connection, and evicts those that are worth least if there is no place for it.
    pub async fn accept(&self, world: &World, link: &Arc<Link>) {
        self.unaccepted.fetch_add(1, Relaxed);
        self.work(ACCEPT_US).await;
        self.unaccepted.fetch_sub(1, Relaxed);
        let (links, places) = (
            &mut *self.links.lock(),
            (PLACES / world.scene.weight()) as usize,
        );
        if links.len() >= places {
            links.retain(|it| !it.is_closed.initialized());
        }
        if links.len() >= places {
            let is_needed = |it: &Link| it.requests.load(Relaxed) > 0 || !it.is_up.load(Relaxed);
            links.sort_by_key(|it| (it.is_voters.load(Relaxed), is_needed(it)));
            for evicted in links.drain(..places.div_ceil(64)) {
                _ = evicted.is_closed.set(());
                world.count(1.0, |it| &mut it.evictions);
                self.receive(world, 2.0);
                self.send(world, 2.0, 140.0);
            }
        }
        links.push(link.clone());
    }

    /// Waits for a turn at a handshake, unless the caller hangs up.
    pub async fn turn(&self, world: &World, link: &Link) -> Option<()> {
        let (give, turn) = oneshot::channel();
        let place = self.callers.lock().join(world.age(), give);
        self.has_callers.notify_one();
        tokio::select! {
            biased;
            _ = link.is_closed.wait() => {}
            _ = turn => return Some(()),
        }
        self.callers.lock().leave(place);
        None
    }

    /// Admits a vote that may `wait` so long, and ends when it has a receipt.
    pub async fn submit(
        &self,
        world: &World,
        ballot: &Arc<Ballot>,
        epoch: usize,
        wait: Duration,
    ) -> Result<(), Refusal> {
        if !world.has_quorum() {
            return Err(RefusalCode::NoQuorum.retry_after(1_000));
        }
        // A copy needs no place in a parcel.
        if !ballot.is_packed.load(Relaxed) {
            let (verdict, packed) = oneshot::channel();
            let vote = Queued {
                ballot: ballot.clone(),
                epoch,
                until: Instant::now() + wait,
                verdict,
            };
            self.enqueue(world, vote)?;
            (packed.await).map_err(|_| BusyReason::TooManyWaiting.retry_after(1_000))?;
            if !ballot.is_packed.load(Relaxed) {
                return Err(RefusalCode::NoQuorum.retry_after(1_000));
            }
        }
        ballot.is_certified.wait().await;
        Ok(())
    }

    fn enqueue(&self, world: &World, mut vote: Queued) -> Result<(), Refusal> {
        let (queues, lane) = (self.queues(world), &mut *self.lane.lock());
        if vote.epoch == world.epoch() {
            let ms_until = |at: Instant| Some((at - Instant::now()).as_millis() as u64);
            let patience = Patience {
                stated_ms: ms_until(vote.until),
                to_cutoff_ms: ms_until(world.cutoff(vote.epoch)),
                ..Patience::default()
            };
            queues.admit(patience, 100)?;
            vote.until = vote.until.min(world.cutoff(vote.epoch));
            lane.queue.push_back(vote);
        } else if lane.late.len() as u64 * submissions(world) < MOST_LATE {
            lane.late.push_back(vote);
        } else {
            return Err(BusyReason::TooManyWaiting.retry_after(DEFAULT_WAIT_MS));
        }
        Ok(())
    }

    /// Waits until the uplink has room for a reply, and keeps that for as long as the turn is held.
    pub async fn uplinks_turn(&self) -> impl Drop {
        let turn = self.replies.lock().await;
        while self.uplink.queue().max(self.way_out.queue()) > SHORT_QUEUE {
            sleep(ms(2)).await;
        }
        turn
    }

    fn queues(&self, world: &World) -> Queues {
        let lane = self.lane.lock();
        let (in_flight, queued) = (
            lane.in_flight(),
            lane.queue.len() as u64 * submissions(world),
        );
        (lane.window).queues(
            &conditions(world),
            in_flight,
            [0, queued],
            in_flight + queued,
        )
    }

    pub async fn run(&self, world: &World) {
        tokio::join!(self.give_turns(world), self.pack(world));
    }

    async fn give_turns(&self, world: &World) {
        loop {
            while self.callers.lock().longest_wait(world.age()).is_none() {
                self.has_callers.notified().await;
            }
            self.until_running().await;
            let is_behind =
                self.processor.queue() > FULL_THREAD || self.uplink.queue() > SHORT_BACKLOG;
            let next = self.callers.lock().next(world.age(), is_behind);
            match next {
                Some(turn) => {
                    _ = turn.send(());
                    self.processor.add(HANDSHAKE_US);
                }
                None => sleep(HANDSHAKE_GAP).await,
            }
        }
    }

    /// Packs what the window allows in each beat.
    async fn pack(&self, world: &World) {
        let mut flights = FuturesUnordered::new();
        let mut beat_at = Instant::now() + ms(self.id.0.into());
        loop {
            tokio::select! {
                biased;
                Some(()) = flights.next() => continue,
                () = sleep_until(beat_at) => beat_at += BEAT,
            }
            if self.state() != State::Running {
                continue;
            }
            let (lane, now) = (&mut *self.lane.lock(), conditions(world));
            let (each, at) = (submissions(world), Instant::now());
            let oldest = lane
                .flying
                .first()
                .map(|it| it.0.elapsed())
                .unwrap_or_default();
            let wanting = lane.in_flight() + lane.queue.len() as u64 * each;
            let is_strained = self.processor.queue() > ms(LONG_WAIT_MS);
            if lane.window.late_places(wanting, is_strained) > 0 || !world.has_quorum() {
                lane.queue.extend(lane.late.pop_front());
            }
            lane.late.retain(|it| beat_at < it.until);
            let is_last = world.cutoff(world.epoch()) <= beat_at;
            let places = match lane.queue.len() as u64 * each {
                _ if is_last => lane.window.last_places(&now, lane.in_flight()),
                queued => {
                    (lane.window).places(&now, lane.in_flight(), queued, oldest.as_millis() as u64)
                }
            };
            let mut parcel = Vec::new();
            while (parcel.len() as u64 * each < places || !world.has_quorum())
                && let Some(vote) = lane.queue.pop_front()
            {
                if world.has_quorum() && !vote.ballot.is_packed.swap(true, Relaxed) {
                    if vote.epoch == world.epoch() {
                        world.count(1.0, |it| &mut it.counted);
                    }
                    parcel.push(vote.ballot);
                }
                _ = vote.verdict.send(());
            }
            lane.queue.retain(|it| beat_at < it.until);
            if !parcel.is_empty() {
                lane.flying.push((at, parcel.len() as u64 * each));
                flights.push(self.fly(world, parcel, lane.in_flight()));
            }
        }
    }

    /// Sends a parcel to every peer that runs, and waits for the acks of a quorum.
    async fn fly(&self, world: &World, parcel: Vec<Arc<Ballot>>, in_flight: u64) {
        let (began_at, votes) = (Instant::now(), parcel.len() as f64);
        let bytes = votes * PARCEL_BYTES * heaviness(world);
        let ack = async |peer: &Machine| {
            let (trip, packets) = (round_trip(self.id, peer.id), bytes / PACKET_BYTES);
            sleep_until(self.send(world, packets, bytes) + trip / 2).await;
            peer.processor.add(votes * PEERS_VOTE_US);
            sleep_until(peer.receive(world, packets) + SYNCS).await;
            sleep(peer.processor.queue().min(LONGEST_HOLDUP)).await;
            sleep_until(peer.send(world, 0.0, 0.0) + trip / 2).await;
            sleep_until(self.receive(world, 0.0)).await;
            trip
        };
        let peers = world.running().filter(|it| it.id != self.id);
        let mut acks = FuturesUnordered::from_iter(peers.map(ack));
        let trips: Vec<_> = acks.by_ref().take(2 * committee().faults()).collect().await;
        {
            let lane = &mut *self.lane.lock();
            lane.flying.retain(|it| it.0 != began_at);
            let landing = Landing {
                in_flight,
                following: lane.in_flight(),
                flight_ms: began_at.elapsed().as_millis() as u64,
                round_trip_ms: trips.iter().max().map_or(0, |it| it.as_millis() as u64),
                backlog_ms: 0,
                holdup_ms: 0,
            };
            let wanting = lane.in_flight() + lane.queue.len() as u64 * submissions(world);
            lane.window
                .on_landing(&conditions(world), &landing, wanting);
        }
        parcel.iter().for_each(|it| _ = it.is_certified.set(()));
        acks.count().await;
    }
}

impl Lane {
    fn in_flight(&self) -> u64 {
        self.flying.iter().map(|it| it.1).sum()
    }
}

/// Every fifth epoch has more submissions.
fn heaviness(world: &World) -> f64 {
    if world.epoch() % 5 == 4 { 1.25 } else { 1.0 }
}

/// How many submissions one played vote stands for.
fn submissions(world: &World) -> u64 {
    3 * u64::from(world.scene.weight())
}

fn conditions(world: &World) -> Conditions {
    Conditions {
        lead: u64::from(world.scene.crowd) * 5 / 16,
        beat_ms: BEAT.as_millis() as u64,
        slack_ms: 200,
        overtime_ms: 500,
        epoch_ms: EPOCH.as_millis() as u64,
        age_ms: world.age().as_millis() as u64,
    }
}
