//! What hostile clients do. Each goes as fast as it is answered, from the honest clients' own
//! address.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tidemark_lab::mesh::SPARE_SUBMITTERS;
use tidemark_lab::workload::{DEFAULT_SEED, content_hash, submitter_key};
use tidemark_node::PeerPort;
use tidemark_types::api::{MAX_SUBMISSIONS, SubmitRequest};
use tidemark_types::{
    Claim, Epoch, Genesis, Hash, ProjectId, SecretKey, Submission, SubmitterId, ValidatorId,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::task::JoinSet;
use tokio::time::sleep;

const CONNECTIONS: usize = 8;
/// Together, more full requests than a validator's desk has room for.
const REQUESTS: usize = 256;
/// The attackers hold the first so many of the spare keys.
const HOSTILE_KEYS: u32 = 5;
pub const MANY_CONNECTIONS: usize = 10_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Attack {
    None,
    /// Megabytes of JSON that go wrong only at the end.
    Malformed,
    /// Bodies announced as a terabyte.
    Huge,
    /// Full requests of genuine submissions, over and over.
    Replays,
    /// One registered key, far beyond its quota.
    FloodingKey,
    /// Full requests of nothing but forgeries.
    DenseForgeries,
    /// The same, with more of them at once than a validator has memory for.
    Deluge,
    /// A forgery every few milliseconds, so that no batch check passes.
    SparseForgeries,
    /// Full requests of forgeries, each on a new connection.
    FreshForgers,
    /// One forgery on each new connection.
    PettyForgers,
    /// Whole handshakes at the peer port without a validator's key, each after a packet of junk.
    Strangers,
    /// A crowd of connections that ask once and then say nothing.
    Idle,
    /// A crowd of connections that send part of a body.
    Slow,
}

#[derive(Clone, Copy)]
pub struct Target {
    pub api: SocketAddr,
    pub peer: SocketAddr,
    pub validator: ValidatorId,
}

/// How many requests got each answer: a refusal's code, `accepted` or `closed`. Connections that
/// were opened for one request are counted too, as `connected`.
#[derive(Clone, Default)]
pub struct Answers(Arc<Mutex<BTreeMap<String, u64>>>);

impl Answers {
    pub fn counts(&self) -> BTreeMap<String, u64> {
        self.0.lock().unwrap().clone()
    }

    fn note(&self, reply: &[u8]) {
        let tail = String::from_utf8_lossy(&reply[reply.len().saturating_sub(400)..]);
        let code = tail
            .rsplit_once(r#""code":""#)
            .and_then(|(_, rest)| rest.split('"').next());
        // A TLS alert takes seven bytes, and tells nothing.
        self.count(code.unwrap_or(if reply.len() <= 7 {
            "closed"
        } else {
            "accepted"
        }));
    }

    fn count(&self, answer: &str) {
        *self.0.lock().unwrap().entry(answer.to_owned()).or_default() += 1;
    }
}

impl Attack {
    /// Those that take most memory come last, since a validator is slow to give it back.
    pub const ALL: [Self; 13] = [
        Self::None,
        Self::SparseForgeries,
        Self::Strangers,
        Self::Huge,
        Self::Replays,
        Self::FloodingKey,
        Self::DenseForgeries,
        Self::FreshForgers,
        Self::PettyForgers,
        Self::Malformed,
        Self::Idle,
        Self::Deluge,
        Self::Slow,
    ];

    /// What it sends in `epoch`: bodies, or for some attacks the bytes of whole connections.
    pub fn prepare(self, genesis: &Genesis, epoch: Epoch) -> Vec<Vec<u8>> {
        let spare = genesis.charter().submitters.len() as u32 - SPARE_SUBMITTERS;
        let keys: Vec<_> = (0..HOSTILE_KEYS)
            .map(|key| submitter_key(DEFAULT_SEED, spare + key))
            .collect();
        let sign = |key: usize, nth: usize, forged: bool| {
            let (project, submitter) = (ProjectId(0), SubmitterId(spare + key as u32));
            let hash = content_hash(project, epoch, nth as u64);
            let claim = Claim {
                project,
                epoch,
                submitter,
                hash,
            };
            let signed = if forged {
                Claim {
                    hash: Hash::ZERO,
                    ..claim
                }
            } else {
                claim
            };
            Submission {
                claim,
                signature: signed.sign(genesis, &keys[key]).signature,
            }
        };
        let body = |size: usize, item: &dyn Fn(usize) -> Submission| {
            let submissions = (0..size).map(item).collect();
            serde_json::to_vec(&SubmitRequest {
                submissions,
                sole: true,
            })
            .unwrap()
        };
        let forgeries = |size| body(size, &|nth| sign(4, nth, true));
        let post = |length: usize, body: &[u8]| {
            let head = "POST /v1/submissions HTTP/1.1\r\nconnection: close\r\ncontent-length";
            [format!("{head}: {length}\r\n\r\n").as_bytes(), body].concat()
        };
        let whole = |body: Vec<u8>| post(body.len(), &body);
        match self {
            Self::None => Vec::new(),
            Self::Malformed => vec![format!(r#"{{"submissions":[{}"#, "0,".repeat(500_000)).into()],
            Self::Huge => vec![post(1 << 40, &[b' '; 4096])],
            Self::Replays => vec![body(MAX_SUBMISSIONS, &|nth| sign(nth % 4, nth, false))],
            Self::FloodingKey => (0..4)
                .map(|part| body(MAX_SUBMISSIONS, &|nth| sign(4, 4 * nth + part, false)))
                .collect(),
            Self::DenseForgeries | Self::Deluge => vec![forgeries(MAX_SUBMISSIONS)],
            Self::SparseForgeries => vec![forgeries(1)],
            Self::FreshForgers => vec![whole(forgeries(MAX_SUBMISSIONS))],
            Self::PettyForgers => vec![whole(forgeries(1))],
            Self::Strangers => {
                vec![
                    whole(forgeries(1)),
                    [&b"\xc0\0\0\0\x01\x08"[..], &[1; 1200]].concat(),
                ]
            }
            Self::Idle => vec![b"GET /livez HTTP/1.1\r\n\r\n".to_vec()],
            Self::Slow => vec![post(1_000_000, &[b' '; 60_000])],
        }
    }

    /// Attacks until the result is dropped. A crowd is shared out among the targets.
    pub fn launch(
        self,
        genesis: &Genesis,
        payloads: Vec<Vec<u8>>,
        targets: &[Target],
        seen: &Answers,
    ) -> JoinSet<()> {
        let payloads: Vec<_> = payloads.into_iter().map(bytes::Bytes::from).collect();
        let (width, pause_ms) = match self {
            Self::None => (0, 0),
            Self::Malformed => (64, 0),
            Self::Huge => (64, 20),
            Self::SparseForgeries => (16, 10),
            Self::Deluge => (MANY_CONNECTIONS / 2, 0),
            Self::PettyForgers => (2000, 0),
            Self::Strangers => (1200, 200),
            Self::Idle | Self::Slow => (MANY_CONNECTIONS / targets.len(), 1000),
            _ => (REQUESTS, 0),
        };
        let mut attackers = JoinSet::new();
        for &target in targets {
            let api = target.api;
            let http = || {
                reqwest::Client::builder()
                    .no_proxy()
                    .http2_prior_knowledge()
                    .build()
            };
            let connections: Vec<_> = (0..CONNECTIONS).map(|_| http().unwrap()).collect();
            let (key, socket) = (
                SecretKey::from_seed([9; 32]),
                UdpSocket::bind("127.0.0.1:0").unwrap(),
            );
            let junk = Arc::new(socket.try_clone().unwrap());
            let stranger = Arc::new(PeerPort::new(genesis, &key, socket).unwrap());
            for nth in 0..width {
                let (junk, stranger) = (junk.clone(), stranger.clone());
                let (payload, seen) = (payloads[nth % payloads.len()].clone(), seen.clone());
                let http = connections[nth % CONNECTIONS].clone();
                attackers.spawn(async move {
                    loop {
                        let reply = match self {
                            Self::Strangers => {
                                let _lost = junk.send_to(&payload, target.peer);
                                intrude(&stranger, target, &seen).await
                            }
                            Self::Huge
                            | Self::FreshForgers
                            | Self::PettyForgers
                            | Self::Idle
                            | Self::Slow => call(api, &payload, &seen).await,
                            _ => post(&http, api, payload.clone()).await.unwrap_or_default(),
                        };
                        seen.note(&reply);
                        sleep(Duration::from_millis(pause_ms)).await;
                    }
                });
            }
        }
        attackers
    }
}

async fn post(
    http: &reqwest::Client,
    to: SocketAddr,
    body: bytes::Bytes,
) -> reqwest::Result<Vec<u8>> {
    let reply = http
        .post(format!("http://{to}/v1/submissions"))
        .body(body)
        .send()
        .await?;
    Ok(reply.bytes().await?.into())
}

/// Sends bytes on a new connection, and gives all that comes back before it closes.
async fn call(to: SocketAddr, bytes: &[u8], seen: &Answers) -> Vec<u8> {
    let mut reply = Vec::new();
    if let Ok(mut socket) = connect(to).await {
        seen.count("connected");
        let _closed = socket.write_all(bytes).await;
        let _reset = socket.read_to_end(&mut reply).await;
    }
    reply
}

/// Shakes hands at the peer port, and gives something back only if it is taken for a peer.
async fn intrude(stranger: &PeerPort, target: Target, seen: &Answers) -> Vec<u8> {
    let Ok(connection) = stranger.call(target.peer, target.validator).await else {
        return Vec::new();
    };
    seen.count("connected");
    if let Ok((mut control, _)) = connection.open_bi().await
        && let Ok((mut bulk, _)) = connection.open_bi().await
    {
        let _closed = tokio::join!(control.write_u8(0), bulk.write_u8(0));
    }
    connection
        .read_datagram()
        .await
        .map_or(Vec::new(), |_| b"a heartbeat came".to_vec())
}

async fn connect(to: SocketAddr) -> io::Result<TcpStream> {
    let socket = TcpSocket::new_v4()?;
    // Closed connections would otherwise use up the machine's ports.
    socket.set_zero_linger()?;
    socket.connect(to).await
}
