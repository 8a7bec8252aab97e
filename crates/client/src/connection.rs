//! One HTTP/2 connection, opened when first needed and again whenever it has failed.

use std::sync::LazyLock;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::Full;
use hyper::body::Incoming;
use hyper::client::conn::http2::{Builder, SendRequest};
use hyper::{Request, Response, Uri};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use tokio::sync::{Mutex, Semaphore};
use tokio::time::timeout;
use tower_service::Service;

/// How long a connection, or a read, may show no sign of life.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(8);
/// A server with this many requests unanswered is hung or swamped. More would wait in a queue
/// without bound, and add to the swamp long after their senders had gone elsewhere.
const MAX_UNANSWERED: usize = 1024;

type Fault = Box<dyn std::error::Error + Send + Sync>;

static CONNECTOR: LazyLock<HttpsConnector<HttpConnector>> = LazyLock::new(|| {
    let mut tcp = HttpConnector::new();
    tcp.enforce_http(false);
    tcp.set_nodelay(true);
    // The built-in roots need no files. An operator with a private authority names it the usual way.
    let (builder, provider) =
        (HttpsConnectorBuilder::new, rustls::crypto::aws_lc_rs::default_provider);
    let tls = std::env::var_os("SSL_CERT_FILE")
        .and_then(|_| builder().with_provider_and_native_roots(provider()).ok())
        .map_or_else(|| builder().with_provider_and_webpki_roots(provider()), Ok)
        .expect("the provider supports the default versions of TLS");
    tls.https_or_http().enable_http2().wrap_connector(tcp)
});

pub(crate) struct Connection {
    open: Mutex<Option<SendRequest<Full<Bytes>>>>,
    room: Semaphore,
}

impl Connection {
    pub fn new() -> Self {
        Self { open: Mutex::new(None), room: Semaphore::new(MAX_UNANSWERED) }
    }

    /// Sends a request, and waits for the head of its reply.
    pub async fn request(
        &self,
        request: Request<Full<Bytes>>,
    ) -> Result<Response<Incoming>, Fault> {
        let _room = self.room.try_acquire().map_err(|_| "too many requests await its answer")?;
        let reply = {
            let mut open = self.open.lock().await;
            let sender = match &mut *open {
                Some(sender) if !sender.is_closed() => sender,
                // Boxed, or every request's future would have room for a TLS handshake.
                slot => slot.insert(timeout(TIMEOUT, Box::pin(connect(request.uri()))).await??),
            };
            sender.send_request(request)
        };
        Ok(reply.await?)
    }
}

async fn connect(uri: &Uri) -> Result<SendRequest<Full<Bytes>>, Fault> {
    let stream = CONNECTOR.clone().call(uri.clone()).await?;
    let mut builder = Builder::new(TokioExecutor::new());
    builder.timer(TokioTimer::new()).keep_alive_interval(TIMEOUT / 2).keep_alive_timeout(TIMEOUT);
    let (sender, connection) = builder.handshake(stream).await?;
    tokio::spawn(connection);
    Ok(sender)
}
