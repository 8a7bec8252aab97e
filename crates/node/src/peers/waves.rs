//! Tests of congestion control. One validator sends a wave to 24 peers around the world, through
//! one uplink with 1,500-byte packets. QUIC and the sockets are real, but time is simulated, so the
//! machine's speed does not matter.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::net::{SocketAddr, UdpSocket};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use quinn::Connection;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use tidemark_types::SecretKey;
use tokio::task::{JoinSet, yield_now};
use tokio::time::{Instant, advance, sleep_until};

use super::quic::{self, Session};
use super::tls::Tls;

const PEERS: u32 = 24;
const EPOCH_MS: u64 = 12_000;
const BEAT_MS: u64 = 40;
/// The headers of IP and UDP.
const HEADERS: usize = 28;

#[derive(Clone)]
struct Trial {
    mbit_per_s: u64,
    /// A packet is lost if it would wait longer than this for the uplink.
    buffer_ms: u64,
    loss: f64,
    /// The milliseconds in which a fifth of the packets are lost.
    storm: Range<u64>,
    /// The milliseconds in which the first wave is sent. Little is sent between waves.
    wave: Range<u64>,
    waves: u64,
    /// The wave's bytes a second, to each peer.
    rate: u64,
}

impl Trial {
    fn is_in_wave(&self, at: u64) -> bool {
        (0..self.waves).any(|wave| self.wave.contains(&at.saturating_sub(wave * EPOCH_MS)))
    }

    /// When each parcel is sent, and its size.
    fn parcels(&self) -> impl Iterator<Item = (u64, usize)> {
        let rate = |at| {
            if self.is_in_wave(at) {
                self.rate
            } else {
                50_000
            }
        };
        let beats = (2000..self.wave.end + (self.waves - 1) * EPOCH_MS).step_by(BEAT_MS as usize);
        beats.map(move |at| (at, (rate(at) * BEAT_MS / 1000) as usize))
    }

    /// How many milliseconds the wave's parcels take to arrive, at this percentile.
    async fn delay_ms(self, percentile: usize) -> u128 {
        let tls = Tls::new(&SecretKey::from_seed([1; 32]));
        let (trial, start) = (Arc::new(self), Instant::now());
        let (sender, client) = (
            quic::endpoint(socket()).unwrap(),
            quic::client(&tls, vec![1]),
        );
        let (mut paths, mut links) = (Vec::new(), JoinSet::new());
        for number in 1..=PEERS {
            let (peer, socket) = (quic::endpoint(socket()).unwrap(), socket());
            quic::answer_for(&peer, &tls, vec![vec![1]]);
            let entrance = socket.local_addr().unwrap();
            paths.push(Path {
                socket,
                ends: [&sender, &peer].map(|it| it.local_addr().unwrap()),
                delay: Duration::from_millis(6) * number,
            });
            let (sender, client, trial) = (sender.clone(), client.clone(), trial.clone());
            links.spawn(async move {
                let call =
                    async { Session::open(quic::call(&sender, &client, entrance).await?).await };
                let (near, far) = tokio::join!(call, async { peer.accept().await.unwrap().await });
                let (mut near, far) = (near.unwrap(), far.unwrap());
                tokio::join!(trial.send(&mut near, start), trial.receive(&far, start)).1
            });
        }
        let mut delays = tokio::select! {
            delays = links.join_all() => delays.concat(),
            never = trial.relay(paths, start) => match never {},
        };
        delays.sort();
        delays[delays.len() * percentile / 100]
    }

    async fn send(&self, session: &mut Session, start: Instant) {
        for (at, size) in self.parcels() {
            sleep_until(start + Duration::from_millis(at)).await;
            session.streams[0]
                .0
                .write_all(&vec![0; size])
                .await
                .unwrap();
        }
    }

    async fn receive(&self, connection: &Connection, start: Instant) -> Vec<u128> {
        connection.set_receive_window(quinn::VarInt::MAX);
        let (_writer, mut reader) = connection.accept_bi().await.unwrap();
        reader.read_exact(&mut [0]).await.unwrap();
        let mut delays = Vec::new();
        for (at, size) in self.parcels() {
            reader.read_exact(&mut vec![0; size]).await.unwrap();
            if self.is_in_wave(at) {
                delays.push(start.elapsed().as_millis() - u128::from(at));
            }
        }
        delays
    }

    /// Carries the packets of every path, and moves the clock on.
    async fn relay(&self, paths: Vec<Path>, start: Instant) -> Infallible {
        let (mut random, mut buffer) = (StdRng::seed_from_u64(1), [0; 1500]);
        let (mut under_way, mut count, mut uplink_free) = (BTreeMap::new(), 0, start);
        let mut order = Vec::from_iter(&paths);
        loop {
            order.shuffle(&mut random);
            let now = Instant::now();
            let is_stormy = self.storm.contains(&((now - start).as_millis() as u64));
            for Path {
                socket,
                ends: [sender, peer],
                delay,
            } in &order
            {
                while let Ok((length, from)) = socket.recv_from(&mut buffer) {
                    let (mut leaves, mut to) = (now, sender);
                    if from == *sender {
                        if uplink_free > now + Duration::from_millis(self.buffer_ms) {
                            continue;
                        }
                        let nanos = 8000 * (length + HEADERS) as u64 / self.mbit_per_s;
                        uplink_free = uplink_free.max(now) + Duration::from_nanos(nanos);
                        (leaves, to) = (uplink_free, peer);
                    }
                    if !random.random_bool(if is_stormy { 0.2 } else { self.loss }) {
                        count += 1;
                        let packet = buffer[..length].to_vec();
                        under_way.insert((leaves + *delay, count), (socket, packet, to));
                    }
                }
            }
            while let Some(due) = under_way.first_entry().filter(|it| it.key().0 <= now) {
                let (socket, packet, to) = due.remove();
                socket.send_to(&packet, to).unwrap();
            }
            // Each yield lets every task take a turn, and a packet passes through several.
            for _ in 0..8 {
                yield_now().await;
            }
            advance(Duration::from_millis(1)).await;
        }
    }
}

/// The way between the sender and one peer.
struct Path {
    socket: UdpSocket,
    ends: [SocketAddr; 2],
    delay: Duration,
}

fn socket() -> UdpSocket {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.set_nonblocking(true).unwrap();
    socket2::SockRef::from(&socket)
        .set_recv_buffer_size(4 << 20)
        .unwrap();
    socket
}

const WIDE: Trial = Trial {
    mbit_per_s: 1000,
    buffer_ms: 20,
    loss: 0.0,
    storm: 0..0,
    wave: 5000..6000,
    waves: 1,
    rate: 3_000_000,
};

const NARROW: Trial = Trial {
    mbit_per_s: 200,
    loss: 0.005,
    rate: 600_000,
    ..WIDE
};

/// The farthest peer is 144 ms away. With a window that waits for acknowledgements it takes 300.
#[tokio::test(start_paused = true)]
async fn a_wave_after_a_quiet_spell_does_not_wait_for_the_window_to_grow() {
    let delay = WIDE.delay_ms(99).await;
    assert!(delay < 240, "it took {delay} ms");
}

/// It takes about 350 ms, and 700 or more with a window that grows only by CUBIC's rule.
#[tokio::test(start_paused = true)]
async fn a_wave_that_comes_two_seconds_after_heavy_loss_is_not_slowed_by_it() {
    let trial = Trial {
        storm: 2000..10_000,
        wave: 12_000..13_000,
        ..NARROW
    };
    let delay = trial.delay_ms(90).await;
    assert!(delay < 500, "it took {delay} ms");
}

/// The uplink needs 1.4 s for each of these waves. The delay is about 850 ms.
#[tokio::test(start_paused = true)]
async fn waves_that_overflow_a_narrow_lossy_uplink_still_get_through() {
    let trial = Trial {
        rate: 1_400_000,
        waves: 2,
        ..NARROW
    };
    let delay = trial.delay_ms(90).await;
    assert!(delay < 1200, "it took {delay} ms");
}
