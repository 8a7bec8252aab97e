//! Real connections through a proxy, and to servers whose TLS is wrong.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use hyper_rustls::MaybeHttpsStream;
use hyper_util::client::proxy::matcher::Matcher;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use rcgen::{BasicConstraints, CertificateParams, IsCa, KeyPair, date_time_ymd};
use rustls::pki_types::CertificateDer;
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{HandshakeKind, ServerConfig};
use tidemark_types::SecretKey;
use tidemark_types::api::Voucher;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, copy, copy_bidirectional, sink};
use tokio::io::{AsyncReadExt, AsyncWrite};
use tokio::net::tcp::OwnedWriteHalf;
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::{TlsAcceptor, TlsConnector};
use tower_service::Service;

use super::opening::Opening;
use super::{Route, in_plain_words, trust};
use crate::Server;

/// Runs `serve` on each connection to the port that it returns.
async fn listen<F>(serve: impl Fn(TcpStream) -> F + Send + 'static) -> u16
where
    F: Future<Output = std::io::Result<u64>> + Send + 'static,
{
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let port = listener.local_addr().unwrap().port();
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            tokio::spawn(serve(socket));
        }
    });
    port
}

/// A server for `mesh.test` and `localhost`, and its self-signed certificate.
async fn tls_server(spoil: fn(&mut CertificateParams)) -> (u16, CertificateDer<'static>) {
    let mut params = CertificateParams::new(["mesh.test".into(), "localhost".into()]).unwrap();
    spoil(&mut params);
    let key = KeyPair::generate().unwrap();
    let certificate = params.self_signed(&key).unwrap().der().clone();
    let mut config =
        ServerConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_no_client_auth()
            .with_single_cert(
                vec![certificate.clone()],
                key.serialize_der().try_into().unwrap(),
            )
            .unwrap();
    config.alpn_protocols = vec!["h2".into()];
    let acceptor = TlsAcceptor::from(Arc::new(config));
    let serve = move |socket| {
        let accepting = acceptor.accept(socket);
        async { copy(&mut accepting.await?, &mut sink()).await }
    };
    (listen(serve).await, certificate)
}

/// A proxy that answers with this status and leads to this port, and the requests that it has had.
async fn proxy(status: u16, to: u16) -> (u16, Arc<Mutex<String>>) {
    let heard = Arc::<Mutex<String>>::default();
    let log = heard.clone();
    let serve = move |socket| {
        let (mut socket, mut head, log) = (BufReader::new(socket), String::new(), log.clone());
        async move {
            while socket.read_line(&mut head).await? > 2 {}
            log.lock().push_str(&head);
            let reply = format!("HTTP/1.1 {status} So\r\n\r\n");
            socket.write_all(reply.as_bytes()).await?;
            let mut far = TcpStream::connect(("127.0.0.1", to)).await?;
            Ok(copy_bidirectional(&mut socket, &mut far).await?.0)
        }
    };
    (listen(serve).await, heard)
}

fn route(proxy: &str, no_proxy: &str, trusted: &[CertificateDer]) -> Route {
    let proxies = Matcher::builder().all(proxy).no(no_proxy);
    Route {
        proxies: proxies.build_lossy().into(),
        tls: trust::trusting(trusted),
    }
}

async fn call(route: &Route, url: &str, protocol: &str) -> Result<(), String> {
    let outcome = route.connector(protocol).call(url.parse().unwrap()).await;
    outcome.map(drop).map_err(|it| in_plain_words(&*it))
}

#[tokio::test]
async fn a_server_is_reached_through_the_proxy_which_gets_its_password_and_looks_the_name_up() {
    let (port, certificate) = tls_server(|_| {}).await;
    let (proxy, heard) = proxy(200, port).await;
    let route = route(
        &format!("http://me:secret@127.0.0.1:{proxy}"),
        "",
        &[certificate],
    );
    call(&route, "https://mesh.test", "h2").await.unwrap();
    let heard = heard.lock();
    assert!(heard.starts_with("CONNECT mesh.test:443 ") && heard.contains("Basic bWU6c2VjcmV0"));
    assert!(heard.contains("user-agent: tidemark/"), "{heard}");
}

#[test]
fn no_empty_or_malformed_variable_takes_a_request_round_the_proxy() {
    let proxy_with = |set: &[(&str, &str)]| {
        let variable = |name: &str| Some(set.iter().find(|it| it.0 == name)?.1.to_owned());
        let found =
            super::route::proxies(variable).intercept(&"https://mesh.test".parse().unwrap());
        found.map(|it| it.uri().host().unwrap().to_owned())
    };
    for name in ["https_proxy", "all_proxy"] {
        let set = [("HTTPS_PROXY", ""), ("ALL_PROXY", " "), (name, "gate:1")];
        assert_eq!(proxy_with(&set).unwrap(), "gate");
    }
    assert!(proxy_with(&[("HTTPS_PROXY", "htp://gate:1")]).is_some());
    assert_eq!(proxy_with(&[("HTTPS_PROXY", "")]), None);
    let set = [
        ("HTTPS_PROXY", "gate:1"),
        ("NO_PROXY", ""),
        ("no_proxy", "mesh.test"),
    ];
    assert_eq!(proxy_with(&set), None);
}

#[tokio::test]
async fn the_proxy_is_not_asked_for_exempt_names_this_machine_or_plain_http() {
    let (port, certificate) = tls_server(|_| {}).await;
    let (proxy, heard) = proxy(200, port).await;
    let route = route(
        &format!("127.0.0.1:{proxy}"),
        "own..invalid",
        &[certificate],
    );
    call(&route, &format!("https://localhost:{port}"), "h2")
        .await
        .unwrap();
    call(&route, "https://own..invalid", "h2")
        .await
        .unwrap_err();
    let why = call(&route, "http://far..invalid", "h2").await.unwrap_err();
    assert!(why.contains("only https URLs go through"), "{why}");
    assert_eq!(*heard.lock(), "");
}

#[tokio::test]
async fn a_proxy_that_refuses_is_named_without_its_password() {
    let (proxy, _) = proxy(407, tls_server(|_| {}).await.0).await;
    let route = route(&format!("http://me:secret@127.0.0.1:{proxy}"), "", &[]);
    let why = call(&route, "https://mesh.test", "h2").await.unwrap_err();
    assert!(
        why.contains(&format!("the proxy http://127.0.0.1:{proxy}")),
        "{why}"
    );
    assert!(
        why.contains("authorization") && !why.contains("secret"),
        "{why}"
    );
    // The library ends the password at its first `@`.
    let route = self::route(&format!("http://me:top@secret@127.0.0.1:{proxy}"), "", &[]);
    let why = call(&route, "https://mesh.test", "h2").await.unwrap_err();
    assert!(!why.contains("secret"), "{why}");
}

#[tokio::test]
async fn the_file_of_authorities_counts_as_it_is_now_however_it_was_saved() {
    let (port, certificate) = tls_server(|_| {}).await;
    let (ours, other) = (pem(&certificate), pem(&tls_server(|_| {}).await.1));
    let file = tempfile::NamedTempFile::new().unwrap();
    let (mut trust, mut saved) = (
        trust::Trust::new(Some(file.path().into())),
        std::time::UNIX_EPOCH,
    );
    let mut is_trusted_and_faulty = async |bytes: &[u8]| {
        std::fs::write(&file, bytes).unwrap();
        saved += std::time::Duration::from_secs(1);
        file.as_file().set_modified(saved).unwrap();
        let route = Route {
            tls: trust.tls(),
            ..route("", "", &[])
        };
        let outcome = call(&route, &format!("https://localhost:{port}"), "h2").await;
        (outcome.is_ok(), trust.fault.is_some())
    };
    let marked = format!("\u{feff}{ours}");
    let forms = [
        marked.encode_utf16().flat_map(u16::to_le_bytes).collect(),
        format!("{other}{ours}").into_bytes(),
        format!("{other}{marked}").into_bytes(),
        format!("# Ours\n{ours}").replace('\n', "\n  ").into_bytes(),
        marked.into_bytes(),
        [b"friendlyName: M\xfcller\n", ours.as_bytes(), b"\0"].concat(),
    ];
    for off in [ours.clone(), ours.replace('\n', "\n#")] {
        let form = format!("{other}\n#{off}");
        assert_eq!(is_trusted_and_faulty(form.as_bytes()).await, (false, false));
    }
    for form in forms {
        assert_eq!(
            is_trusted_and_faulty(other.as_bytes()).await,
            (false, false)
        );
        assert_eq!(is_trusted_and_faulty(&form).await, (true, false));
    }
    let broken = [
        pem(&certificate[..99]),
        ours[..99].into(),
        ours[99..].into(),
        ours.replace("CERT", "TRUSTED CERT"),
    ];
    for form in broken
        .map(|it| format!("{other}\n{it}"))
        .into_iter()
        .chain([String::new()])
    {
        assert_eq!(
            is_trusted_and_faulty(form.as_bytes()).await,
            (true, true),
            "{form}"
        );
    }
}

/// `chmod` mends a file in this way too, but root, who may run the tests, can read any.
#[test]
fn a_faulty_file_of_authorities_is_read_again_although_its_length_and_times_are_the_same() {
    let certificate = rcgen::generate_simple_self_signed([]).unwrap().cert;
    let (sound, file) = (
        pem(certificate.der()),
        tempfile::NamedTempFile::new().unwrap(),
    );
    let mut trust = trust::Trust::new(Some(file.path().into()));
    for (text, is_faulty) in [(" ".repeat(sound.len()), true), (sound, false)] {
        std::fs::write(&file, text).unwrap();
        file.as_file().set_modified(std::time::UNIX_EPOCH).unwrap();
        trust.tls();
        assert_eq!(trust.fault.is_some(), is_faulty);
    }
}

fn pem(der: &[u8]) -> String {
    let text = data_encoding::BASE64_MIME.encode(der);
    format!("-----BEGIN CERTIFICATE-----\n{text}-----END CERTIFICATE-----")
}

#[test]
fn a_private_authority_is_trusted_beside_the_public_ones() {
    let private = rcgen::generate_simple_self_signed([]).unwrap().cert;
    let (public, all) = (
        trust::authorities(&[]),
        trust::authorities(&[private.into()]),
    );
    assert!(!public.is_empty() && all.len() == public.len() + 1);
}

#[tokio::test]
async fn what_is_wrong_with_a_certificate_is_said_in_plain_words() {
    let says = async |words: &str, spoil, is_trusted: bool, protocol| {
        let (port, certificate) = tls_server(spoil).await;
        let route = route("", "", is_trusted.then_some(certificate).as_slice());
        let why = call(&route, &format!("https://localhost:{port}"), protocol).await;
        assert!(why.as_ref().is_err_and(|it| it.contains(words)), "{why:?}");
    };
    let spoiled: [(_, fn(&mut CertificateParams)); 4] = [
        ("has expired", |it| it.not_after = date_time_ymd(1999, 1, 1)),
        ("not valid yet", |it| {
            it.not_before = date_time_ymd(3999, 1, 1)
        }),
        ("for another name", |it| it.subject_alt_names.truncate(1)),
        ("CA:FALSE", |it| {
            it.is_ca = IsCa::Ca(BasicConstraints::Unconstrained)
        }),
    ];
    for (words, spoil) in spoiled {
        says(words, spoil, true, "h2").await;
    }
    says("from no trusted authority", |_| {}, false, "h2").await;
    says("does not speak HTTP/2", |_| {}, true, "another").await;
}

#[tokio::test]
async fn so_is_a_server_that_speaks_only_http_1() {
    let port = listen(async |mut socket| {
        socket
            .write_all(b"HTTP/1.1 400 Bad Request\r\n\r\n")
            .await?;
        copy(&mut socket, &mut sink()).await
    });
    let port = port.await;
    for (scheme, words) in [("https", "not speak TLS"), ("http", "not speak HTTP/2")] {
        let server = Server::at(&format!("{scheme}://127.0.0.1:{port}")).unwrap();
        let why = server.status().await.unwrap_err().to_string();
        assert!(why.contains(words), "{why}");
    }
}

#[tokio::test]
async fn a_second_connection_resumes_the_first_ones_session_until_the_process_forbids_it() {
    let (port, certificate) = tls_server(|_| {}).await;
    let route = route("", "", &[certificate]);
    let shake = async || {
        let url = format!("https://localhost:{port}").parse().unwrap();
        let MaybeHttpsStream::Https(stream) = route.connector("h2").call(url).await.unwrap() else {
            panic!("it has no TLS");
        };
        let mut stream = stream.into_inner();
        // The server's tickets come before it hangs up, which it does without a word.
        stream.shutdown().await.unwrap();
        _ = copy(&mut stream, &mut sink()).await;
        stream.get_ref().1.handshake_kind().unwrap()
    };
    assert_eq!(shake().await, HandshakeKind::Full);
    assert_eq!(shake().await, HandshakeKind::Resumed);
    trust::resume_no_tls_sessions();
    assert_eq!(shake().await, HandshakeKind::Full);
}

/// A server that shows one key in place of a certificate, and signs with another, or the same.
async fn key_server(shown: &SecretKey, held: &SecretKey) -> u16 {
    server_showing(shown.public().to_der(), held).await
}

fn for_tls(key: &SecretKey) -> Arc<dyn rustls::sign::SigningKey> {
    rustls::crypto::aws_lc_rs::sign::any_eddsa_type(&key.to_der().into()).unwrap()
}

async fn server_showing(shown: Vec<u8>, held: &SecretKey) -> u16 {
    let proof = CertifiedKey::new(vec![shown.into()], for_tls(held));
    let config =
        ServerConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_no_client_auth()
            .with_cert_resolver(Arc::new(SingleCertAndKey::from(proof)));
    let acceptor = TlsAcceptor::from(Arc::new(config));
    listen(move |socket| {
        let accepting = acceptor.accept(socket);
        async { copy(&mut accepting.await?, &mut sink()).await }
    })
    .await
}

#[tokio::test]
async fn a_validator_proves_its_own_key_or_shows_a_trusted_certificate_and_nothing_else_will_do() {
    let [ours, other] = [1, 2].map(|it| SecretKey::from_seed([it; 32]));
    let (proxy, certificate) = tls_server(|_| {}).await;
    let route = route("", "", &[certificate]);
    for (port, expected, is_accepted) in [
        (key_server(&ours, &ours).await, Some(&ours), true),
        (proxy, Some(&ours), true),
        (tls_server(|_| {}).await.0, Some(&ours), false),
        (key_server(&other, &other).await, Some(&ours), false),
        (key_server(&ours, &other).await, Some(&ours), false),
        (key_server(&ours, &ours).await, None, false),
    ] {
        let url = format!("https://localhost:{port}").parse().unwrap();
        let mut connector = route.expecting(expected.map(SecretKey::public));
        assert_eq!(connector.call(url).await.is_ok(), is_accepted);
    }
}

#[tokio::test]
async fn a_gateway_is_taken_for_its_validator_only_with_that_ones_unexpired_voucher_for_its_key() {
    let [ours, other, gateway] = [1, 2, 3].map(|it| SecretKey::from_seed([it; 32]));
    let now = crate::unix_ms() / 1000;
    let voucher = |by: &SecretKey, until| {
        let signer = for_tls(by).choose_scheme(&[rustls::SignatureScheme::ED25519]);
        let signature = signer
            .unwrap()
            .sign(&Voucher::terms(&gateway.public(), until));
        Voucher {
            validator: by.public(),
            gateway: gateway.public(),
            until,
            signature: tidemark_types::Signature(signature.unwrap().try_into().unwrap()),
        }
    };
    let (sound, expired) = (voucher(&ours, now + 600), voucher(&ours, now - 1));
    let mut forged = [voucher(&other, sound.until), expired, sound];
    forged[0].validator = ours.public();
    forged[1].until = sound.until;
    forged[2].gateway = other.public();
    for (shown, held, is_accepted) in [
        (sound, &gateway, true),
        (sound, &other, false),
        (expired, &gateway, false),
        (voucher(&other, sound.until), &gateway, false),
        (forged[0], &gateway, false),
        (forged[1], &gateway, false),
        (forged[2], &other, false),
    ] {
        let port = server_showing(tidemark_types::encode(&shown), held).await;
        let url = format!("https://localhost:{port}").parse().unwrap();
        let mut connector = route("", "", &[]).expecting(Some(ours.public()));
        assert_eq!(connector.call(url).await.is_ok(), is_accepted, "{shown:?}");
    }
}

/// Counts the writes to a socket.
struct Counting(OwnedWriteHalf, Arc<Mutex<usize>>);

impl AsyncWrite for Counting {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<std::io::Result<usize>> {
        let written = Pin::new(&mut self.0).poll_write(context, bytes);
        *self.1.lock() += usize::from(written.is_ready());
        written
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<std::io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<std::io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

/// Posts so many bytes on a new connection, and returns how many writes it took until all had arrived.
async fn writes_for_a_first_request(
    version: &'static rustls::SupportedProtocolVersion,
    bytes: usize,
) -> usize {
    let made = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    let (certificate, key) = (made.cert.der(), made.signing_key.serialize_der());
    let provider = rustls::crypto::aws_lc_rs::default_provider();
    let config = ServerConfig::builder_with_provider(provider.into())
        .with_protocol_versions(&[version])
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(vec![certificate.clone()], key.try_into().unwrap());
    let acceptor = TlsAcceptor::from(Arc::new(config.unwrap()));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let socket = TcpStream::connect(listener.local_addr().unwrap()).await;
    let ((reader, writer), writes) = (socket.unwrap().into_split(), Arc::<Mutex<_>>::default());
    let socket = tokio::io::join(reader, Counting(writer, Arc::clone(&writes)));
    let socket = TokioIo::new(Opening::new(TokioIo::new(socket), true, |_| {}));
    let tls = TlsConnector::from(trust::trusting(std::slice::from_ref(certificate)).config);
    tokio::spawn(async move {
        let socket = tls.connect("localhost".try_into().unwrap(), socket).await;
        let (mut sender, connection) = h2::client::handshake(socket.unwrap()).await.unwrap();
        let head = hyper::Request::post("https://localhost/").body(()).unwrap();
        let (_reply, mut body) = sender.send_request(head, false).unwrap();
        body.send_data(vec![0; bytes].into(), true).unwrap();
        connection.await
    });
    let socket = acceptor.accept(listener.accept().await.unwrap().0).await;
    let (mut socket, mut arrived) = (socket.unwrap(), vec![0; bytes]);
    socket.read_exact(&mut arrived).await.unwrap();
    *writes.lock()
}

#[tokio::test]
async fn the_handshake_ends_in_the_same_write_as_a_short_first_request_and_holds_up_no_other() {
    use rustls::version::{TLS12, TLS13};
    assert_eq!(writes_for_a_first_request(&TLS13, 400).await, 2);
    assert!(writes_for_a_first_request(&TLS13, 50_000).await > 2);
    assert!(writes_for_a_first_request(&TLS12, 400).await > 2);
}

#[tokio::test]
async fn a_handshake_is_a_sign_and_the_validators_own_key_makes_a_connection_direct() {
    let key = SecretKey::from_seed([1; 32]);
    let url = format!("https://localhost:{}/", key_server(&key, &key).await);
    let (connection, watcher) = (super::Connection::new(), super::Watcher::default());
    connection.key.set(key.public()).unwrap();
    assert!(!connection.is_direct());
    let request = hyper::Request::get(url).extension(super::Watchers(vec![watcher.clone()]));
    let request = request.body(Default::default()).unwrap();
    // This server speaks no HTTP, so it answers no ping.
    tokio::select! {
        _ = connection.request(&request) => unreachable!(),
        () = watcher.notified() => assert!(connection.is_direct()),
    }
}

#[tokio::test]
async fn a_call_is_reset_if_it_is_left_before_the_server_has_answered() {
    for is_answered in [false, true] {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("https://{}/", listener.local_addr().unwrap());
        let call = Route::usual().call(url.parse().unwrap()).await.unwrap();
        let (mut call, (mut server, _)) = (TokioIo::new(call), listener.accept().await.unwrap());
        if is_answered {
            server.write_u8(1).await.unwrap();
            call.read_u8().await.unwrap();
        }
        drop(call);
        assert_eq!(server.read(&mut [0]).await.is_ok(), is_answered);
    }
}
