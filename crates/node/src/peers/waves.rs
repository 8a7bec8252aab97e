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

    /// How many milliseconds the wave's parcels take to arrive, at the 90th percentile.
    async fn p90_ms(self) -> u128 {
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
        eprint!(
            " [{} {} {}]",
            delays[delays.len() / 2],
            delays[delays.len() * 9 / 10],
            delays[delays.len() * 99 / 100]
        ); // TRIAL
        delays[delays.len() * 9 / 10]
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
        let (mut random, mut buffer) = (
            StdRng::seed_from_u64(super::congestion::knob("SEED", 1)),
            [0; 1500],
        );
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
    rate: 4_500_000,
};

const NARROW: Trial = Trial {
    mbit_per_s: 200,
    loss: 0.005,
    ..WIDE
};

// TRIALS
#[tokio::test(start_paused = true)]
async fn trials() {
    let all = [
        (
            "wide 3.0",
            Trial {
                rate: 3_000_000,
                ..WIDE
            },
        ),
        ("wide 4.5", WIDE),
        (
            "wide 7.5",
            Trial {
                rate: 7_500_000,
                ..WIDE
            },
        ),
        (
            "wide 7.5 b100",
            Trial {
                rate: 7_500_000,
                buffer_ms: 100,
                ..WIDE
            },
        ),
        (
            "narrow 0.25",
            Trial {
                rate: 250_000,
                ..NARROW
            },
        ),
        (
            "narrow 0.6",
            Trial {
                rate: 600_000,
                ..NARROW
            },
        ),
        (
            "narrow 0.6 b5",
            Trial {
                rate: 600_000,
                buffer_ms: 5,
                ..NARROW
            },
        ),
        (
            "narrow 1.4",
            Trial {
                rate: 1_400_000,
                ..NARROW
            },
        ),
        (
            "narrow 1.4 b100",
            Trial {
                rate: 1_400_000,
                buffer_ms: 100,
                ..NARROW
            },
        ),
        (
            "narrow 4.0",
            Trial {
                rate: 4_000_000,
                ..NARROW
            },
        ),
        (
            "narrow 0.9 for 10s",
            Trial {
                rate: 900_000,
                wave: 3000..13000,
                ..NARROW
            },
        ),
        (
            "50M 0.3 for 10s",
            Trial {
                mbit_per_s: 50,
                rate: 300_000,
                wave: 3000..13000,
                ..NARROW
            },
        ),
        (
            "storm +2s",
            Trial {
                rate: 600_000,
                storm: 2000..10000,
                wave: 12000..13000,
                ..NARROW
            },
        ),
        (
            "storm +6s",
            Trial {
                rate: 600_000,
                storm: 2000..10000,
                wave: 16000..17000,
                ..NARROW
            },
        ),
    ];
    for (name, trial) in all {
        if trial.wave.end == 6000 && trial.rate < 7_000_000 && trial.rate != 4_000_000 {
            eprint!("\n{name:17} x3");
            Trial {
                waves: 3,
                ..trial.clone()
            }
            .p90_ms()
            .await;
        }
        eprint!("\n{name:20}");
        trial.p90_ms().await;
    }
}
