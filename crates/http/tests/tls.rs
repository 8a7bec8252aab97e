//! The port for TLS serves what the plain one does, under the same limits.

use std::fs;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::{Body, Bytes};
use axum::routing::{get, post};
use http_body_util::BodyExt;
use hyper::Request;
use hyper_util::rt::{TokioExecutor, TokioIo};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::version::{TLS12, TLS13};
use rustls::{ClientConfig, RootCertStore, SupportedProtocolVersion};
use rustls::{DigitallySignedStruct, SignatureScheme};
use tempfile::TempDir;
use tidemark_admission::Sign;
use tidemark_http::{Ports, ServerLimits, Strain, TlsSettings, serve};
use tidemark_types::api::key_protocol;
use tidemark_types::{PublicKey, SecretKey};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

/// Far longer than anything here should take, and far shorter than [`patient`] waits.
const SOON: Duration = Duration::from_secs(60);
/// The head of a handshake's record of 16,000 bytes.
const RECORD_HEAD: [u8; 5] = [22, 3, 1, 0x3e, 0x80];

fn patient() -> ServerLimits {
    let hour = Duration::from_secs(3600);
    ServerLimits {
        request_timeout: hour,
        idle_timeout: hour,
        ..ServerLimits::default()
    }
}

struct Site {
    settings: TlsSettings,
    roots: RootCertStore,
    _folder: TempDir,
}

impl Site {
    fn new() -> Self {
        let folder = TempDir::new().unwrap();
        let settings = TlsSettings {
            listen: ([127, 0, 0, 1], 0).into(),
            certificate: folder.path().join("chain.pem"),
            key: folder.path().join("key.pem"),
        };
        let made = rcgen::generate_simple_self_signed(["ash".into()]).unwrap();
        fs::write(&settings.certificate, made.cert.pem()).unwrap();
        fs::write(&settings.key, made.signing_key.serialize_pem()).unwrap();
        let mut roots = RootCertStore::empty();
        roots.add(made.cert.der().clone()).unwrap();
        Self {
            settings,
            roots,
            _folder: folder,
        }
    }

    fn open(&self) -> anyhow::Result<Ports> {
        Ports::open(self.settings.listen, "listen", Some(&self.settings))
    }

    fn refusal(&self) -> String {
        format!("{:#}", self.open().err().unwrap())
    }

    /// Returns the plain address, and the one for TLS.
    fn start(&self, limits: ServerLimits) -> [SocketAddr; 2] {
        let router = Router::new()
            .route("/echo", post(|body: Bytes| async { body }))
            .route("/large", get(|| async { vec![b'x'; 32 << 20] }))
            .route("/metrics", get(|| async { "figures" }));
        let ports = self.open().unwrap();
        let addresses = ports.addresses().unwrap();
        tokio::spawn(serve(ports, router, limits, drop, std::future::pending()));
        addresses.try_into().unwrap()
    }

    async fn connect(
        &self,
        address: SocketAddr,
        version: &'static SupportedProtocolVersion,
        protocol: &str,
    ) -> TlsStream<TcpStream> {
        let socket = TcpStream::connect(address).await.unwrap();
        self.shake_hands(socket, version, protocol).await.unwrap()
    }

    async fn shake_hands(
        &self,
        socket: TcpStream,
        version: &'static SupportedProtocolVersion,
        protocol: &str,
    ) -> std::io::Result<TlsStream<TcpStream>> {
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let mut config = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[version])
            .unwrap()
            .with_root_certificates(self.roots.clone())
            .with_no_client_auth();
        // The other names make the hello as long as a browser's.
        config.alpn_protocols = [vec![vec![b'x'; 250]; 4], vec![protocol.into()]].concat();
        let connecting =
            TlsConnector::from(Arc::new(config)).connect("ash".try_into().unwrap(), socket);
        let stream = timeout(SOON, connecting).await.unwrap()?;
        assert_eq!(
            stream.get_ref().1.alpn_protocol(),
            Some(protocol.as_bytes())
        );
        Ok(stream)
    }
}

async fn until_closed(mut stream: impl AsyncRead + Unpin) -> String {
    let mut said = Vec::new();
    let _reset = timeout(SOON, stream.read_to_end(&mut said))
        .await
        .expect("still open");
    String::from_utf8_lossy(&said).into()
}

async fn fetch(mut stream: impl AsyncRead + AsyncWriteExt + Unpin, route: &str) -> String {
    let request = format!("GET {route} HTTP/1.1\r\nconnection: close\r\n\r\n");
    stream.write_all(request.as_bytes()).await.unwrap();
    until_closed(stream).await
}

async fn begin_handshake(address: SocketAddr, bytes: usize) -> TcpStream {
    let mut socket = TcpStream::connect(address).await.unwrap();
    let part = [&RECORD_HEAD[..], &vec![0; bytes]].concat();
    socket.write_all(&part).await.unwrap();
    socket
}

#[tokio::test]
async fn both_versions_of_http_carry_large_bodies_over_both_versions_of_tls() {
    let site = Site::new();
    let [_, address] = site.start(patient());
    for version in [&TLS12, &TLS13] {
        let reply = fetch(site.connect(address, version, "http/1.1").await, "/large").await;
        assert_eq!(reply.split_once("\r\n\r\n").unwrap().1.len(), 32 << 20);

        let stream = TokioIo::new(site.connect(address, version, "h2").await);
        let opening = hyper::client::conn::http2::handshake(TokioExecutor::new(), stream);
        let (mut sender, connection) = opening.await.unwrap();
        tokio::spawn(connection);
        let sent = Bytes::from_iter((0..1_000_000).map(|it| (it % 251) as u8));
        let request = Request::post("https://ash/echo").body(Body::from(sent.clone()));
        let reply = sender.send_request(request.unwrap()).await.unwrap();
        assert!(reply.collect().await.unwrap().to_bytes() == sent);
    }
}

#[tokio::test]
async fn the_metrics_are_served_on_the_plain_port_only() {
    let site = Site::new();
    let [plain, public] = site.start(patient());
    let reply = fetch(TcpStream::connect(plain).await.unwrap(), "/metrics").await;
    assert!(reply.ends_with("figures"), "{reply}");
    for route in [
        "/metrics",
        "/metrics?a",
        "/%6detrics",
        "https://ash/metrics",
    ] {
        let reply = fetch(site.connect(public, &TLS13, "http/1.1").await, route).await;
        assert!(reply.starts_with("HTTP/1.1 404"), "{reply}");
    }
}

#[tokio::test]
async fn a_handshake_that_is_not_finished_in_time_is_closed() {
    let [_, address] = Site::new().start(ServerLimits {
        request_timeout: Duration::from_millis(300),
        ..patient()
    });
    until_closed(begin_handshake(address, 1).await).await;
}

#[tokio::test]
async fn no_work_is_spent_on_a_handshake_that_has_waited_too_long_to_begin() {
    let site = Site::new();
    let [_, address] = site.start(patient());
    let old = TcpStream::connect(address).await.unwrap();
    // This shows that the one before it has been accepted.
    site.connect(address, &TLS13, "h2").await;
    tokio::time::pause();
    tokio::time::advance(2 * patient().accept_timeout).await;
    tokio::time::resume();
    assert!(site.shake_hands(old, &TLS13, "h2").await.is_err());
}

#[tokio::test]
async fn unfinished_handshakes_are_charged_for_their_memory_and_lock_nobody_out() {
    let site = Site::new();
    let [_, address] = site.start(ServerLimits {
        held_bytes: 1 << 20,
        ..patient()
    });
    let mut unfinished = Vec::new();
    for _ in 0..64 {
        unfinished.push(Box::pin(until_closed(
            begin_handshake(address, 15_000).await,
        )));
    }
    while unfinished.len() > 10 {
        unfinished = futures_util::future::select_all(unfinished).await.2;
    }
    let reply = fetch(site.connect(address, &TLS13, "http/1.1").await, "/echo").await;
    assert!(reply.starts_with("HTTP/1.1 405"), "{reply}");
}

#[tokio::test]
async fn a_hello_is_not_charged_for_once_it_has_been_read() {
    let site = Site::new();
    let [_, address] = site.start(ServerLimits {
        held_bytes: 1 << 20,
        ..patient()
    });
    let mut clients = Vec::new();
    for _ in 0..14 {
        clients.push(site.connect(address, &TLS13, "http/1.1").await);
    }
    for client in clients {
        assert!(fetch(client, "/echo").await.starts_with("HTTP/1.1 405"));
    }
}

#[tokio::test]
async fn files_that_windows_saved_are_read_and_one_file_may_hold_both() {
    let mut site = Site::new();
    let TlsSettings {
        certificate, key, ..
    } = &mut site.settings;
    let saved = |path| {
        format!(
            "\u{feff}{}",
            fs::read_to_string(path).unwrap().replace('\n', "\r\n")
        )
    };
    fs::write(&*key, saved(&*key) + &saved(&*certificate)).unwrap();
    certificate.clone_from(key);
    site.connect(site.start(patient())[1], &TLS13, "h2").await;
}

#[tokio::test]
async fn a_wrong_file_is_named_with_its_fault_and_the_key_is_never_quoted() {
    let (mut site, other) = (Site::new(), Site::new());
    let key = fs::read_to_string(&other.settings.key).unwrap();
    fs::write(&site.settings.key, &key).unwrap();
    assert!(
        site.refusal()
            .contains("key.pem is not that of the first certificate")
    );

    fs::write(&site.settings.key, key.replace('\n', " ")).unwrap();
    assert!(
        site.refusal()
            .ends_with("key.pem does not hold a private key in PEM, without a passphrase")
    );

    let chain = fs::read_to_string(&site.settings.certificate).unwrap();
    for broken in ["", &(chain.clone() + &chain[..100])] {
        fs::write(&site.settings.certificate, broken).unwrap();
        assert!(
            site.refusal()
                .ends_with("chain.pem does not hold whole certificates in PEM")
        );
    }

    site.settings.key = key.into();
    assert!(
        site.refusal()
            .starts_with("that looks like a secret itself")
    );
}

/// Notes the certificate that a server shows, and refuses it.
#[derive(Debug, Default)]
struct Noting(std::sync::OnceLock<Vec<u8>>);

impl ServerCertVerifier for Noting {
    fn verify_server_cert(
        &self,
        shown: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        self.0.set(shown.to_vec()).unwrap();
        Err(rustls::Error::NoCertificatesPresented)
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        unreachable!("the certificate was refused")
    }

    fn verify_tls13_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        unreachable!("the certificate was refused")
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![
            SignatureScheme::ED25519,
            SignatureScheme::ECDSA_NISTP384_SHA384,
        ]
    }
}

#[tokio::test]
async fn a_validators_key_signs_only_for_whoever_asks_for_it_and_never_in_tls_1_2() {
    let [ours, other] = [1, 2].map(|it| SecretKey::from_seed([it; 32]));
    let ports = Site::new().open().unwrap();
    let address = ports.addresses().unwrap()[1];
    let site = tidemark_http::Site::from(Router::new()).proving(Some(&ours));
    tokio::spawn(serve(ports, site, patient(), drop, std::future::pending()));

    let key_shown = async |version, asked: &SecretKey| {
        let (provider, noting) = (
            rustls::crypto::aws_lc_rs::default_provider(),
            Arc::<Noting>::default(),
        );
        let mut config = ClientConfig::builder_with_provider(provider.into())
            .with_protocol_versions(&[version])
            .unwrap()
            .dangerous()
            .with_custom_certificate_verifier(noting.clone())
            .with_no_client_auth();
        config.alpn_protocols = vec![b"h2".into(), key_protocol(&asked.public())];
        let socket = TcpStream::connect(address).await.unwrap();
        let connecting =
            TlsConnector::from(Arc::new(config)).connect("ash".try_into().unwrap(), socket);
        connecting.await.unwrap_err();
        noting.0.get().map(|shown| PublicKey::from_der(shown))
    };
    assert_eq!(key_shown(&TLS13, &ours).await, Some(Some(ours.public())));
    assert_eq!(key_shown(&TLS13, &other).await, Some(None));
    assert_eq!(key_shown(&TLS12, &ours).await, None);
}

#[tokio::test]
async fn no_client_is_made_to_begin_again_for_a_slower_key_exchange() {
    use rustls::crypto::aws_lc_rs::kx_group::{SECP256R1, SECP384R1, X25519};
    let site = Site::new();
    let [_, address] = site.start(patient());
    for groups in [
        vec![X25519, SECP256R1, SECP384R1],
        vec![SECP256R1, SECP384R1],
        vec![SECP384R1],
    ] {
        let mut provider = rustls::crypto::aws_lc_rs::default_provider();
        provider.kx_groups = groups;
        let config = ClientConfig::builder_with_provider(provider.into())
            .with_protocol_versions(&[&TLS13])
            .unwrap()
            .with_root_certificates(site.roots.clone())
            .with_no_client_auth();
        let socket = TcpStream::connect(address).await.unwrap();
        let connecting =
            TlsConnector::from(Arc::new(config)).connect("ash".try_into().unwrap(), socket);
        let kind = connecting.await.unwrap().get_ref().1.handshake_kind();
        assert_eq!(kind, Some(rustls::HandshakeKind::Full));
    }
}

/// A server that notes its strain.
fn start_noting(site: &Site) -> (SocketAddr, Arc<Strain>) {
    let (ports, strain) = (site.open().unwrap(), Arc::<Strain>::default());
    let address = ports.addresses().unwrap()[1];
    let served = tidemark_http::Site::from(Router::new()).noting(strain.clone());
    let never = std::future::pending();
    tokio::spawn(serve(ports, served, patient(), drop, never));
    (address, strain)
}

/// The signs of strain, but for the one that a busy machine gives by itself.
fn signs_of(strain: &Strain) -> Vec<Sign> {
    let signs = strain.last().into_iter().flatten().map(|(_, it)| it);
    signs.filter(|it| *it != Sign::Threads).collect()
}

#[tokio::test]
async fn a_caller_that_is_silent_until_it_is_stale_is_no_sign_of_strain() {
    let site = Site::new();
    let (address, strain) = start_noting(&site);
    let old = TcpStream::connect(address).await.unwrap();
    site.connect(address, &TLS13, "h2").await;
    tokio::time::pause();
    tokio::time::advance(2 * patient().accept_timeout).await;
    tokio::time::resume();
    assert!(site.shake_hands(old, &TLS13, "h2").await.is_err());
    assert_eq!(signs_of(&strain), []);
}
