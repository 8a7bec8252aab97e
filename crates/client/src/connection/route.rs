//! Opens the way to a server: directly, or through the proxy that `HTTPS_PROXY` names.
//!
//! Only `https` URLs go through it. Few proxies pass HTTP/2 without TLS, and such URLs are mostly
//! those of a private network. See journal/starting.md.

use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};
use std::task::{Context, Poll};
use std::{env, io};

use futures_util::future::BoxFuture;
use hyper::header::{HeaderValue, USER_AGENT};
use hyper::http::Extensions;
use hyper::{HeaderMap, Uri};
use hyper_rustls::{HttpsConnector, MaybeHttpsStream};
use hyper_util::client::legacy::connect::dns::Name;
use hyper_util::client::legacy::connect::proxy::Tunnel;
use hyper_util::client::legacy::connect::{Connection, HttpConnector, HttpInfo};
use hyper_util::client::proxy::matcher::{Intercept, Matcher};
use hyper_util::rt::TokioIo;
use rustls::ClientConfig;
use rustls::client::Resumption;
use tidemark_types::PublicKey;
use tidemark_types::api::Url;
use tokio::net::TcpStream;
use tower_service::Service;

use super::calling::call;
use super::opening::Opening;
use super::{in_plain_words, known_key, progress, trust};
use crate::names::NAMES;
use crate::timers::TIMEOUT;

pub(super) type SendError = Box<dyn std::error::Error + Send + Sync>;

/// What every request calls its sender. Common web firewalls refuse a request that names none.
pub const AGENT: &str = concat!("tidemark/", env!("CARGO_PKG_VERSION"));

static PROXIES: LazyLock<Arc<Matcher>> =
    LazyLock::new(|| proxies(|name| Some(env::var_os(name)?.to_string_lossy().into())).into());

/// The proxies that the environment names. The library's own reading lets an empty variable hide
/// its lower-case twin, and passes over a malformed one, so requests would go round the proxy.
pub(super) fn proxies(variable: impl Fn(&str) -> Option<String>) -> Matcher {
    let first = |names: &[&str]| {
        let values = names.iter().filter_map(|name| variable(name));
        let mut values = values.map(|it| it.trim().to_owned());
        values.find(|it| !it.is_empty()).unwrap_or_default()
    };
    let mut secure = first(&["HTTPS_PROXY", "https_proxy", "ALL_PROXY", "all_proxy"]);
    if Matcher::builder().https(&secure).build_strict().is_err() {
        // A name with an empty label is sent to no resolver.
        secure = "http://malformed..invalid".into();
    }
    let plain = first(&["HTTP_PROXY", "http_proxy", "ALL_PROXY", "all_proxy"]);
    let exempt = first(&["NO_PROXY", "no_proxy"]);
    (Matcher::builder().https(secure).http(plain).no(exempt)).build_lossy()
}

/// A connector that heeds `HTTPS_PROXY`, `NO_PROXY` and `SSL_CERT_FILE`. Over TLS it asks for this
/// protocol: `h2` or `http/1.1`.
pub fn connector(protocol: &str) -> HttpsConnector<Route> {
    Route::usual().connector(protocol)
}

/// The part of a [`connector`] below TLS.
#[derive(Clone)]
pub struct Route {
    pub(super) proxies: Arc<Matcher>,
    pub(super) tls: trust::Tls,
}

impl Route {
    pub(super) fn usual() -> Self {
        let (proxies, tls) = (PROXIES.clone(), trust::TRUST.lock().tls());
        Self { proxies, tls }
    }

    /// A connector for HTTP/2, which also accepts a server that proves this key.
    pub(super) fn expecting(&self, key: Option<PublicKey>) -> HttpsConnector<Self> {
        let Some(key) = key else {
            return self.connector("h2");
        };
        let tls = known_key::expecting(key, self.tls.chains.clone());
        (self.clone(), tls).into()
    }

    pub(super) fn connector(&self, protocol: &str) -> HttpsConnector<Self> {
        let mut tls = ClientConfig::clone(&self.tls.config);
        tls.alpn_protocols = vec![protocol.into()];
        if !trust::RESUMES.load(Relaxed) {
            tls.resumption = Resumption::disabled();
        }
        (self.clone(), tls).into()
    }

    async fn open(self, server: Uri) -> Result<Stream, SendError> {
        let proxy = (self.proxies.intercept(&server)).filter(|_| !is_this_machine(&server));
        let is_secure = server.scheme_str() == Some("https");
        if let Some(proxy) = proxy.as_ref().filter(|_| is_secure) {
            return self.tunnel(proxy, server).await.map_err(|error| {
                let (proxy, why) = (Url::from(&proxy.uri().to_string()), in_plain_words(&*error));
                format!(
                    "the proxy {proxy} gave no way there ({why}): check HTTPS_PROXY and NO_PROXY"
                )
                .into()
            });
        }
        match call(&server).await {
            Ok(socket) => {
                progress::note_reached(&server, socket.peer_addr()?.ip());
                // The server's half of the handshake is then acknowledged by ours, which saves a packet.
                #[cfg(target_os = "linux")]
                if is_secure {
                    // Without it, that packet is merely sent.
                    _ = socket.set_quickack(false);
                }
                Ok(MaybeHttpsStream::Http(TokioIo::new(socket)))
            }
            Err(error) if proxy.is_some() => {
                let why = in_plain_words(&error);
                Err(format!("{why}, and only https URLs go through your proxy").into())
            }
            Err(error) => Err(error.into()),
        }
    }

    async fn tunnel(self, proxy: &Intercept, server: Uri) -> Result<Stream, SendError> {
        let to_proxy = HttpsConnector::from((
            tune(HttpConnector::new_with_resolver(Resolver(
                proxy.uri().clone(),
            ))),
            self.tls.config,
        ));
        let agent = HeaderMap::from_iter([(USER_AGENT, HeaderValue::from_static(AGENT))]);
        let mut tunnel = Tunnel::new(proxy.uri().clone(), to_proxy).with_headers(agent);
        if let Some(password) = proxy.basic_auth() {
            tunnel = tunnel.with_auth(password.clone());
        }
        // This ends before the caller's own time, so that the error names the proxy.
        let opening = tokio::time::timeout(TIMEOUT * 7 / 8, tunnel.call(server));
        Ok(opening.await??)
    }
}

/// It has TLS already if it goes through a proxy that is itself reached by `https`.
type Stream = MaybeHttpsStream<TokioIo<TcpStream>>;

impl Service<Uri> for Route {
    type Response = Opening<Stream>;
    type Error = SendError;
    type Future = BoxFuture<'static, Result<Self::Response, SendError>>;

    fn poll_ready(&mut self, _: &mut Context) -> Poll<Result<(), SendError>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, server: Uri) -> Self::Future {
        let is_secure = server.scheme_str() == Some("https");
        let opening = self.clone().open(server);
        let abort = |stream: &Stream| {
            if let Stream::Http(socket) = stream {
                // If this fails, the socket is closed in the usual way.
                _ = socket.inner().set_zero_linger();
            }
        };
        Box::pin(async move { Ok(Opening::new(opening.await?, is_secure, abort)) })
    }
}

/// The address of the server to which a stream leads, unless it goes through a proxy.
pub(super) fn address_of(stream: &impl Connection, server: &Uri) -> Option<IpAddr> {
    let is_secure = server.scheme_str() == Some("https");
    let is_direct = !is_secure || is_this_machine(server) || PROXIES.intercept(server).is_none();
    let mut facts = Extensions::new();
    stream.connected().get_extras(&mut facts);
    is_direct.then_some(facts.get::<HttpInfo>()?.remote_addr().ip())
}

/// Finds this server's addresses, with the most promising first.
#[derive(Clone)]
struct Resolver(Uri);

impl Service<Name> for Resolver {
    type Response = std::vec::IntoIter<SocketAddr>;
    type Error = io::Error;
    type Future = BoxFuture<'static, io::Result<Self::Response>>;

    fn poll_ready(&mut self, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, name: Name) -> Self::Future {
        let server = self.0.clone();
        Box::pin(async move {
            let mut found = NAMES.find(name.as_str()).await?;
            progress::sort(&server, &mut found);
            let found = found.into_iter();
            Ok(Vec::from_iter(found.map(|it| SocketAddr::new(it, 0))).into_iter())
        })
    }
}

/// To a proxy, such a URL would mean the proxy's own machine.
fn is_this_machine(server: &Uri) -> bool {
    let host = server.host().unwrap_or_default().trim_matches(['[', ']']);
    host.eq_ignore_ascii_case("localhost") || host.parse().is_ok_and(|it: IpAddr| it.is_loopback())
}

pub(super) fn tune<R>(mut tcp: HttpConnector<R>) -> HttpConnector<R> {
    tcp.enforce_http(false);
    tcp.set_nodelay(true);
    // The time is shared among a name's addresses. Otherwise a dead first one would take it all.
    tcp.set_connect_timeout(Some(TIMEOUT));
    tcp
}
