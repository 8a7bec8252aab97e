//! Fetches what a client needs in order to start. It knows no other server yet, so it waits for this one.

use bytes::Bytes;
use hyper::header::{ACCEPT, CONTENT_TYPE, HeaderValue, RETRY_AFTER};
use hyper::{Request, Response, StatusCode};
use tidemark_types::api::{Addresses, BINARY};
use tidemark_types::{Charter, Hash, PublicKey, Summary, encode};
use tokio::time::{Duration, Instant, sleep, timeout};

use super::pace::Pace;
use super::{MAX_HEADERS_BYTES, Server, parse};
use crate::Error;
use crate::connection::Body;
use crate::timers::{LONGEST_PAUSE, POLL, QUICK_LOOK, START_PATIENCE, TIMEOUT};

/// That is five million submitters with three projects each, in the binary encoding.
const MAX_GENESIS_BYTES: usize = 256 << 20;

/// The part of a server's status that says what it is.
#[derive(serde::Deserialize)]
pub(crate) struct Role {
    pub genesis: Hash,
    /// An observer has none.
    pub key: Option<PublicKey>,
}

impl Server {
    /// The genesis in the binary encoding, which takes half the bytes. A copy of the file will do too.
    pub(crate) async fn charter(&self) -> Result<Bytes, Error> {
        let mut request = self.get_request("genesis")?;
        (request.headers_mut()).insert(ACCEPT, HeaderValue::from_static(BINARY));
        let response = self.send_until_admitted(request).await?;
        let is_binary = (response.headers().get(CONTENT_TYPE)).is_some_and(|it| it == BINARY);
        let bytes = self.read_slowly(response, MAX_GENESIS_BYTES).await?;
        match is_binary {
            true => Ok(bytes),
            false => Ok(encode(&parse::<Charter>(&bytes)?).into()),
        }
    }

    /// The summary of the genesis.
    pub(crate) async fn summary(&self) -> Result<Summary, Error> {
        let response = self.send_until_admitted(self.get_request("summary")?);
        parse(&self.read_slowly(response.await?, MAX_HEADERS_BYTES).await?)
    }

    /// The URLs that the server publishes.
    pub(crate) async fn directory(&self) -> Result<Addresses, Error> {
        let response = self.send_until_admitted(self.get_request("directory")?);
        parse(&self.read_slowly(response.await?, MAX_HEADERS_BYTES).await?)
    }

    /// What the server says that it is, if it says so promptly.
    pub(crate) async fn role(&self) -> Option<Role> {
        let ask = async {
            let response = self.send_until_admitted(self.get_request("status")?);
            parse(&self.read_slowly(response.await?, MAX_HEADERS_BYTES).await?)
        };
        timeout(QUICK_LOOK, ask).await.ok()?.ok()
    }

    /// Repeats a request while the server, or a proxy in front of it, says that it has too many.
    async fn send_until_admitted(&self, request: Request<Bytes>) -> Result<Response<Body>, Error> {
        let (give_up_at, mut pause) = (Instant::now() + START_PATIENCE, POLL);
        loop {
            let response = self.in_time(self.send(request.clone())).await??;
            let is_busy = matches!(
                response.status(),
                StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE
            );
            let asked = response.headers().get(RETRY_AFTER);
            let asked = asked.and_then(|it| it.to_str().ok()?.parse::<u32>().ok());
            // Clients that were refused together must not return together.
            let wait = Duration::from_secs(asked.unwrap_or(0).into())
                + pause.mul_f64(rand::random_range(0.5..1.5));
            if !is_busy || Instant::now() + wait > give_up_at {
                return Ok(response);
            }
            // A server takes many cancellations for an attack, so the refusal is read to its end.
            _ = self.in_time(self.body_of(response)).await?;
            sleep(wait).await;
            pause = LONGEST_PAUSE.min(2 * pause);
        }
    }

    async fn read_slowly(&self, response: Response<Body>, limit: usize) -> Result<Bytes, Error> {
        let kind = response.headers().get(CONTENT_TYPE);
        if response.status().is_success()
            && kind.is_some_and(|it| it.as_bytes().starts_with(b"text/html"))
        {
            return Err(self.unreachable("it gave a web page, so check the URL"));
        }
        let pace = &mut Pace::while_it_flows(TIMEOUT).expecting(limit);
        let body = self.in_time(self.body_of(response)).await??;
        let share = &mut self.0.unfinished.share();
        self.read_at(Some(pace), body, limit, share).await
    }
}
