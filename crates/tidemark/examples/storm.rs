//! A crowd of impatient callers at validator 0 of a network on this machine. Each keeps its connection,
//! but hangs up and calls again whenever a receipt takes 2 s. `journal/storms.md` has the set-up.
//!
//! ```sh
//! cargo run --release --example storm MESH_JSON CLIENTS WAVE_MS EPOCHS ROUND_TRIP_MS
//! ```

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use axum::http::Request;
use bytes::Bytes;
use futures_util::FutureExt;
use h2::client::SendRequest;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::aws_lc_rs::{cipher_suite, default_provider, kx_group};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{ClientConfig, DigitallySignedStruct, SignatureScheme};
use tidemark_client::{Client, Directory, unix_ms};
use tidemark_lab::workload::{DEFAULT_SEED, content_hash, submitter_key};
use tidemark_types::api::{BINARY, CompactReply, SubmitRequest, key_protocol};
use tidemark_types::{Epoch, ProjectId, PublicKey, SubmitterId, ValidatorId, decode, encode};
use tokio::net::TcpSocket;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;

const PATIENCE: Duration = Duration::from_secs(2);
const PAUSE: Duration = Duration::from_millis(200);
/// How far into its epoch a wave begins.
const WAVE_AFTER_MS: u64 = 3000;
/// The callers share this many loopback addresses.
const ADDRESSES: u32 = 40;

#[derive(Clone)]
struct Caller {
    from: Ipv4Addr,
    to: SocketAddr,
    tls: TlsConnector,
    round_trip: Duration,
    open: Option<SendRequest<Bytes>>,
    tally: Tally,
}

/// What one caller did in one epoch.
#[derive(Clone, Copy, Default)]
struct Tally {
    calls: u64,
    handshakes: u64,
    receipt_ms: Option<u64>,
}

impl Caller {
    async fn call(&mut self) -> Result<SendRequest<Bytes>> {
        self.tally.calls += 1;
        let socket = TcpSocket::new_v4()?;
        socket.bind((self.from, 0).into())?;
        socket.set_nodelay(true)?;
        sleep(self.round_trip).await;
        let socket = socket.connect(self.to).await?;
        socket.writable().await?;
        let mut handshake = self.tls.connect("validator".try_into()?, socket);
        // This sends the hello.
        if (&mut handshake).now_or_never().is_some() {
            bail!("it was closed at once");
        }
        if let Some(socket) = handshake.get_ref() {
            socket.peek(&mut [0]).await?;
        }
        sleep(self.round_trip).await;
        let (sender, connection) = h2::client::handshake(handshake.await?).await?;
        self.tally.handshakes += 1;
        tokio::spawn(connection);
        Ok(sender)
    }

    async fn submit(&mut self, request: &SubmitRequest) -> Result<()> {
        let mut sender = match self.open.take() {
            Some(sender) => sender,
            None => self.call().await?,
        };
        let head = Request::post("https://validator/v1/submissions").header("content-type", BINARY);
        let (reply, mut body) = sender.send_request(head.body(())?, false)?;
        body.send_data(encode(request).into(), true)?;
        let (mut reply, mut bytes) = (reply.await?.into_body(), Vec::new());
        while let Some(piece) = reply.data().await.transpose()? {
            reply.flow_control().release_capacity(piece.len())?;
            bytes.extend(piece);
        }
        self.open = Some(sender);
        for receipt in decode::<CompactReply>(&bytes)?.into_answers(&request.submissions)? {
            receipt?.verify_inclusion()?;
        }
        Ok(())
    }

    async fn vote(&mut self, request: &SubmitRequest, due_ms: u64, cutoff_ms: u64) -> Tally {
        sleep(Duration::from_millis(due_ms.saturating_sub(unix_ms()))).await;
        while let left @ 1.. = cutoff_ms.saturating_sub(unix_ms()) {
            let patience = PATIENCE.min(Duration::from_millis(left));
            match timeout(patience, self.submit(request)).await {
                Ok(Ok(())) => {
                    self.tally.receipt_ms = Some(unix_ms().saturating_sub(due_ms));
                    break;
                }
                Ok(Err(_)) => sleep(PAUSE).await,
                Err(_) => {}
            }
        }
        std::mem::take(&mut self.tally)
    }
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let [_, mesh, numbers @ ..] = &Vec::from_iter(std::env::args())[..] else {
        bail!("give a mesh.json");
    };
    let numbers: Result<Vec<u64>, _> = numbers.iter().map(|it| it.parse()).collect();
    let [clients, wave_ms, epochs, round_trip_ms] = numbers?[..] else {
        bail!("give the clients, the wave's milliseconds, the epochs and the round trip's ms");
    };
    let directory = Directory::load(mesh.as_ref())?;
    let client = Client::open(&directory)?;
    let genesis = client.genesis();
    let tls = connector(
        *genesis
            .validator_key(ValidatorId(0))
            .expect("it is the first"),
    )?;
    let to = directory.validators[0].trim_start_matches("https://");
    let first = genesis.epoch_at(unix_ms()).next().0;

    let mut crowd = JoinSet::new();
    for index in 0..clients as u32 {
        let key = submitter_key(DEFAULT_SEED, index);
        let submitter = client.numbered_submitter(SubmitterId(index), key);
        let mut votes = Vec::new();
        for epoch in (first..first + epochs).map(Epoch) {
            let projects = (0..3).map(|it| ProjectId((3 * index + it) % 100));
            let claims = Vec::from_iter(projects.map(|it| (it, content_hash(it, epoch, 0))));
            let request = SubmitRequest {
                submissions: (submitter.sign_all(epoch, &claims).into_iter())
                    .collect::<Result<_, _>>()?,
                sole: true,
            };
            let due_ms = genesis.start_ms(epoch) + WAVE_AFTER_MS;
            let due_ms = due_ms + wave_ms * u64::from(index) / clients;
            votes.push((request, due_ms, genesis.cutoff_ms(epoch)));
        }
        let mut caller = Caller {
            from: Ipv4Addr::new(127, 1, 0, 1 + (index % ADDRESSES) as u8),
            to: to.parse()?,
            tls: tls.clone(),
            round_trip: Duration::from_millis(round_trip_ms),
            open: None,
            tally: Tally::default(),
        };
        crowd.spawn(async move {
            let mut tallies = Vec::new();
            for (request, due_ms, cutoff_ms) in votes {
                tallies.push(caller.vote(&request, due_ms, cutoff_ms).await);
            }
            (tallies, caller)
        });
    }
    let crowd = crowd.join_all().await;
    for epoch in 0..epochs as usize {
        let tallies = || crowd.iter().map(|it| it.0[epoch]);
        let mut waits = Vec::from_iter(tallies().filter_map(|it| it.receipt_ms));
        waits.sort_unstable();
        let wait = |share: usize| waits.get(waits.len() * share / 100).unwrap_or(&0);
        println!(
            "{} of {clients} receipted, p50 {} ms, p99 {} ms, {} calls, {} handshakes",
            waits.len(),
            wait(50),
            wait(99),
            tallies().map(|it| it.calls).sum::<u64>(),
            tallies().map(|it| it.handshakes).sum::<u64>(),
        );
    }
    Ok(())
}

/// Asks for what the client library asks for.
fn connector(key: PublicKey) -> Result<TlsConnector> {
    let mut provider = default_provider();
    provider.kx_groups = vec![kx_group::X25519];
    provider.cipher_suites = vec![cipher_suite::TLS13_AES_128_GCM_SHA256];
    let mut tls = ClientConfig::builder_with_provider(provider.into())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(Unchecked))
        .with_no_client_auth();
    tls.alpn_protocols = vec![b"h2".into(), key_protocol(&key)];
    Ok(Arc::new(tls).into())
}

/// Takes any certificate, so that a caller costs less than the server does.
#[derive(Debug)]
struct Unchecked;

impl ServerCertVerifier for Unchecked {
    fn verify_server_cert(
        &self,
        _: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn verify_tls13_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        let algorithms = default_provider().signature_verification_algorithms;
        algorithms.supported_schemes()
    }
}
