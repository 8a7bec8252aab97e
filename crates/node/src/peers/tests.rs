//! The links over real sockets.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering};

use tidemark_protocol::{Message, SignedPosition};
use tidemark_types::{
    BatchHeader, Charter, Commitment, Domain, Epoch, Hash, Limits, Member, Quorum, Schedule,
    SignedHeader, Totals, ValidatorSet, encode,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::link::HEARTBEAT;
use super::*;

const PATIENCE: Duration = Duration::from_secs(20);
const IDS: [ValidatorId; 3] = [ValidatorId(0), ValidatorId(1), ValidatorId(2)];

fn keys() -> Vec<SecretKey> {
    let mut keys: Vec<_> = (1..=4).map(|seed| SecretKey::from_seed([seed; 32])).collect();
    keys.sort_by_key(SecretKey::public);
    keys
}

fn genesis(start_ms: u64) -> Genesis {
    let member = |key: &SecretKey| Member { name: key.public().to_string(), key: key.public() };
    let charter = Charter {
        start_ms,
        epoch_ms: 1000,
        limits: Limits::for_submitters(0),
        validators: keys().iter().map(member).collect(),
        coin: Vec::new(),
        projects: 1,
        submitters: Vec::new(),
    };
    Genesis::new(charter).unwrap()
}

struct Node {
    peers: Peers,
    address: SocketAddr,
    metrics: Metrics,
    packets: mpsc::Receiver<(ValidatorId, Vec<u8>, OwnedSemaphorePermit)>,
    connections: Arc<AtomicU64>,
}

impl Node {
    /// A validator that calls the higher ones at these addresses, in order.
    async fn start(me: ValidatorId, higher: &[SocketAddr]) -> Self {
        let listener = tidemark_http::listen(([127, 0, 0, 1], 0).into()).unwrap();
        let address = listener.local_addr().unwrap();
        let higher = higher.iter().map(|address| format!("localhost:{}", address.port()));
        let lower = (0..me.0).map(|peer| (ValidatorId(peer), String::new()));
        let addresses = lower.chain((me.0 + 1..).map(ValidatorId).zip(higher)).collect();
        let (sender, packets) = mpsc::channel(10_000);
        let (connections, metrics) = (Arc::new(AtomicU64::new(0)), Metrics::default());
        let count = connections.clone();
        let deliver: Deliver = Arc::new(move |arrival| match arrival {
            Arrival::Connected(_) => _ = count.fetch_add(1, Ordering::Relaxed),
            Arrival::Packet { from, bytes, credit } => {
                _ = sender.try_send((from, bytes.to_vec(), credit));
            }
        });
        let key = &keys()[me.index()];
        let peers = Peers::start(&genesis(0), key, &addresses, listener, deliver, &metrics);
        Self { peers, address, metrics, packets, connections }
    }

    fn connections(&self) -> u64 {
        self.connections.load(Ordering::Relaxed)
    }

    async fn connected(&self, times: u64) {
        let wait = async {
            while self.connections() < times {
                sleep(Duration::from_millis(5)).await;
            }
        };
        timeout(PATIENCE, wait).await.expect("the links should come up");
    }

    async fn receive(&mut self) -> (ValidatorId, Vec<u8>) {
        let (from, bytes, _) = timeout(PATIENCE, self.packets.recv()).await.unwrap().unwrap();
        (from, bytes)
    }
}

/// A final header, of a batch with this many entries.
fn header(entries: u32) -> SignedHeader {
    let genesis = genesis(0);
    let header = BatchHeader {
        epoch: Epoch(0),
        previous: genesis.hash(),
        results: Commitment { count: 0, root: Hash::ZERO },
        entries: Commitment { count: entries, root: Hash::ZERO },
        totals: Totals::default(),
        digests: ValidatorSet::EMPTY,
        schedule: Schedule::at_genesis(&genesis),
    };
    let sign = |(id, key): (_, SecretKey)| (id, key.sign(&genesis, Domain::Batch, &header.hash()));
    let signatures = IDS.into_iter().zip(keys()).map(sign).collect();
    SignedHeader { header, signatures: Quorum::gather(&genesis, &signatures).unwrap() }
}

/// An answer with a small batch, and then one that has this header and this size.
fn answer(header: &SignedHeader, size: usize) -> Vec<u8> {
    let mut batch = encode(header);
    batch.resize(size, 0);
    encode(&(None::<SignedPosition>, Message::Batches(vec![vec![1; 100], batch])))
}

/// Calls as `key` would, and says whether anything at all comes back.
async fn is_heard(address: SocketAddr, genesis: &Genesis, key: &SecretKey) -> bool {
    let call = async {
        let mut stream = call(address, genesis, key).await?;
        stream.read_u8().await
    };
    timeout(PATIENCE, call).await.unwrap().is_ok()
}

async fn call(to: SocketAddr, genesis: &Genesis, key: &SecretKey) -> std::io::Result<tls::Stream> {
    let socket = TcpStream::connect(to).await?;
    let mut stream = Tls::new(genesis, key).connect(socket, IDS[2], Channel::Bulk).await?;
    stream.write_all(&HEARTBEAT).await?;
    Ok(stream)
}

/// Forwards to `to`. Connections made before the last change of `era`, or in an odd one, stay open
/// and carry nothing: a partition after which the old paths never come back.
async fn black_hole(to: SocketAddr, era: watch::Receiver<u32>) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let mut era = era.clone();
            tokio::spawn(async move {
                let mut far = TcpStream::connect(to).await.unwrap();
                if era.borrow_and_update().is_multiple_of(2) {
                    tokio::select! {
                        _ = copy_bidirectional(&mut near, &mut far) => return,
                        _ = era.changed() => {}
                    }
                }
                std::future::pending().await
            });
        }
    });
    address
}

#[tokio::test]
async fn packets_of_any_size_cross_both_ways_in_order() {
    let mut high = Node::start(IDS[1], &[]).await;
    let mut low = Node::start(IDS[0], &[high.address]).await;
    tokio::join!(low.connected(2), high.connected(2));
    high.peers.expect_batches(IDS[0]);
    let mut packets = Vec::from([1, 16_380, 3, 16_385, 5].map(|size| vec![size as u8; size]));
    packets.push(answer(&header(1 << 20), 20 << 20));
    for packet in &packets {
        low.peers.send(IDS[1], Channel::Bulk, |out| out.extend(packet));
    }
    high.peers.send(IDS[0], Channel::Control, |out| out.extend(b"back"));
    for packet in packets {
        assert!(high.receive().await == (IDS[0], packet));
    }
    assert_eq!(low.receive().await, (IDS[1], b"back".to_vec()));
}

#[tokio::test]
async fn only_a_validator_of_the_same_genesis_is_heard() {
    let node = Node::start(IDS[2], &[]).await;
    assert!(!is_heard(node.address, &genesis(0), &SecretKey::from_seed([9; 32])).await);
    assert!(!is_heard(node.address, &genesis(1), &keys()[0]).await);
    assert_eq!(node.connections(), 0);
    assert!(is_heard(node.address, &genesis(0), &keys()[0]).await);
}

#[tokio::test]
async fn a_call_answered_by_another_validator_is_dropped() {
    let other = Node::start(IDS[1], &[]).await;
    assert!(call(other.address, &genesis(0), &keys()[0]).await.is_err());
}

#[tokio::test]
async fn strangers_that_hold_every_slot_do_not_keep_a_peer_out() {
    rlimit::increase_nofile_limit(4096).unwrap();
    let high = Node::start(IDS[1], &[]).await;
    let mut strangers = Vec::new();
    for _ in 0..600 {
        strangers.push(TcpStream::connect(high.address).await.unwrap());
    }
    let _low = Node::start(IDS[0], &[high.address]).await;
    high.connected(2).await;
    let evicted = timeout(Duration::from_secs(1), strangers[0].read(&mut [0])).await;
    assert_eq!(evicted.unwrap().unwrap_or(0), 0);
}

#[tokio::test]
async fn a_packet_as_large_as_a_batch_that_nobody_asked_for_ends_the_connection() {
    let node = Node::start(IDS[2], &[]).await;
    let mut stream = call(node.address, &genesis(0), &keys()[0]).await.unwrap();
    stream.write_u32_le(MAX_PACKET as u32 + 1).await.unwrap();
    let _ = timeout(PATIENCE, stream.read_to_end(&mut Vec::new())).await.unwrap();
}

#[tokio::test]
async fn a_peer_that_was_asked_may_send_no_more_than_a_signed_header_accounts_for() {
    let (real, mut forged) = (header(200_000), header(200_000));
    forged.header.entries.count = u32::MAX;
    let size = real.most_bytes();
    for packet in [vec![0; size], answer(&forged, size), answer(&real, size + 1)] {
        let node = Node::start(IDS[2], &[]).await;
        node.peers.expect_batches(IDS[0]);
        let mut stream = call(node.address, &genesis(0), &keys()[0]).await.unwrap();
        stream.write_u32_le(packet.len() as u32).await.unwrap();
        let _ = stream.write_all(&packet[..MAX_PACKET]).await;
        let _ = stream.flush().await;
        let _ = timeout(PATIENCE, stream.read_to_end(&mut Vec::new())).await.unwrap();
    }
}

#[tokio::test]
async fn only_one_more_huge_packet_is_read_at_once_than_there_can_be_liars() {
    let (oversize, packet) = (Oversize::new(&genesis(0)), answer(&header(1 << 20), 1000));
    let admit = || timeout(Duration::from_millis(100), oversize.admit(&packet, 20 << 20));
    let turns = [admit().await.unwrap().unwrap(), admit().await.unwrap().unwrap()];
    assert!(admit().await.is_err());
    drop(turns);
    assert!(admit().await.unwrap().is_ok());
}

#[tokio::test]
async fn a_peer_that_never_reads_loses_only_its_own_packets() {
    let mut node = Node::start(IDS[2], &[]).await;
    let _deaf = call(node.address, &genesis(0), &keys()[0]).await.unwrap();
    let mut sound = Node::start(IDS[1], &[node.address]).await;
    tokio::join!(node.connected(3), sound.connected(2));
    for _ in 0..100 {
        for peer in [IDS[0], IDS[1]] {
            node.peers.send(peer, Channel::Bulk, |out| out.extend(vec![7; 1 << 20]));
        }
        assert_eq!(sound.receive().await.1.len(), 1 << 20);
    }
    assert!(node.metrics.traffic("bulk").dropped.get() > 70);
    sound.peers.send(IDS[2], Channel::Bulk, |out| out.push(1));
    assert_eq!(node.receive().await, (IDS[1], vec![1]));
}

#[tokio::test]
async fn a_flood_waits_for_its_own_credit_while_other_peers_get_through() {
    let mut node = Node::start(IDS[2], &[]).await;
    let quiet = Node::start(IDS[1], &[node.address]).await;
    let flooder = Node::start(IDS[0], &[quiet.address, node.address]).await;
    tokio::join!(quiet.connected(4), flooder.connected(4));
    (0..1000).for_each(|_| flooder.peers.send(IDS[2], Channel::Control, |out| out.push(0)));
    let mut unhandled = Vec::new();
    while unhandled.len() < 512 {
        unhandled.push(node.packets.recv().await);
    }
    quiet.peers.send(IDS[2], Channel::Control, |out| out.push(1));
    assert_eq!(node.receive().await, (IDS[1], vec![1]));
    assert!(node.packets.is_empty());
    drop(unhandled);
    for _ in 512..1000 {
        assert_eq!(node.receive().await, (IDS[0], vec![0]));
    }
}

#[tokio::test]
async fn an_idle_link_stays_and_a_silently_dead_one_is_replaced_at_the_heal() {
    let (era, eras) = watch::channel(0);
    let mut high = Node::start(IDS[1], &[]).await;
    let low = Node::start(IDS[0], &[black_hole(high.address, eras).await]).await;
    low.connected(2).await;
    sleep(Duration::from_secs(3)).await;
    assert_eq!((low.connections(), high.connections()), (2, 2));

    era.send_replace(1);
    sleep(Duration::from_secs(3)).await;
    era.send_replace(2);
    let healed = Instant::now();
    low.connected(4).await;
    assert!(healed.elapsed() < Duration::from_secs(1));
    low.peers.send(IDS[1], Channel::Control, |out| out.push(1));
    assert_eq!(high.receive().await, (IDS[0], vec![1]));
}
