//! Opens an HTTP/2 connection.

use std::net::IpAddr;

use bytes::Bytes;
use h2::PingPong;
use h2::client::{Builder, SendRequest};
use hyper::Uri;
use hyper_rustls::MaybeHttpsStream;
use hyper_util::rt::TokioIo;
use tidemark_types::PublicKey;
use tower_service::Service;

use super::progress::try_elsewhere;
use super::route::{self, Route, SendError};
use super::{known_key, yielding};

/// How many requests may be sent before the server has said how many it takes. RFC 9113 advises
/// servers to take at least this many.
pub(crate) const FIRST_STREAMS: usize = 100;

/// How many unread bytes a server may send for one reply, and for all on one connection.
pub(super) const REPLY_WINDOW: u32 = 2 << 20;
const CONNECTION_WINDOW: u32 = 5 << 20;
const MAX_HEAD_BYTES: u32 = 16 << 10;

/// Where a connection leads.
#[derive(Clone, Copy)]
pub(super) struct Remote {
    /// The address, unless that is for a forward proxy to choose.
    pub address: Option<IpAddr>,
    /// Whether it has no TLS, or the validator's key was proved. A certificate may be a proxy's.
    pub is_direct: bool,
}

/// Opens a connection, which works for as long as the returned future runs. The server may prove
/// `key` in place of a certificate.
pub(super) async fn handshake(
    uri: Uri,
    key: Option<PublicKey>,
) -> Result<
    (
        SendRequest<Bytes>,
        PingPong,
        Remote,
        impl Future<Output: Send> + Send,
    ),
    SendError,
> {
    // An address may take a call, and then fail or hang in TLS.
    let mut failure = UnlessDone(Some(|| try_elsewhere(&uri)));
    let stream = Route::usual().expecting(key).call(uri.clone()).await?;
    failure.0.take();
    let is_direct = match &stream {
        MaybeHttpsStream::Http(_) => true,
        MaybeHttpsStream::Https(tls) => {
            let shown = tls.inner().get_ref().1.peer_certificates();
            (key.zip(shown.and_then(<[_]>::first)))
                .is_some_and(|(key, shown)| known_key::signer(key, shown).is_some())
        }
    };
    let address = route::address_of(&stream, &uri);
    let (sender, mut connection) = Builder::new()
        .initial_window_size(REPLY_WINDOW)
        .initial_connection_window_size(CONNECTION_WINDOW)
        .initial_max_send_streams(FIRST_STREAMS)
        .max_header_list_size(MAX_HEAD_BYTES)
        .enable_push(false)
        .handshake(yielding::yielding(TokioIo::new(stream)))
        .await?;
    let pings = connection.ping_pong().expect("this is the first call");
    Ok((sender, pings, Remote { address, is_direct }, connection))
}

/// Runs its function when it is dropped, so that a wait which is cancelled counts as failed too.
pub(super) struct UnlessDone<F: FnOnce()>(pub Option<F>);

impl<F: FnOnce()> Drop for UnlessDone<F> {
    fn drop(&mut self) {
        if let Some(on_failure) = self.0.take() {
            on_failure();
        }
    }
}
