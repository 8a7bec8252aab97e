//! Passes somebody else's request on to a server, as a gateway does.

use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use hyper::{Request, Response};

use super::Server;
use super::pace::Pace;
use crate::Error;
use crate::timers::LONGEST_WAIT;

/// No reply is longer, but for the genesis of millions of submitters.
const MAX_FORWARDED_BYTES: usize = 256 << 20;

impl Server {
    /// Sends a request, whose path and query are taken to be under this server's URL. Gives the whole
    /// reply, whatever its status, so this is not for streams.
    pub async fn forward(&self, request: Request<Bytes>) -> Result<Response<Bytes>, Error> {
        self.forward_within(request, MAX_FORWARDED_BYTES).await
    }

    /// The same, for a reply of up to so many bytes.
    pub async fn forward_within(
        &self,
        mut request: Request<Bytes>,
        limit: usize,
    ) -> Result<Response<Bytes>, Error> {
        let target = request.uri().path_and_query().map_or("/", |it| it.as_str());
        let url = format!("{}{target}", self.0.url);
        *request.uri_mut() = url.parse().map_err(|_| Error::Url(url))?;
        let mut share = self.0.unfinished.share();
        loop {
            let mut pace = Pace::while_it_flows(LONGEST_WAIT).expecting(limit);
            let reply = self.keeping(&pace, self.send(request.clone())).await;
            let (head, body) = self.renew_if_useless(reply.flatten())?.into_parts();
            match self.read_at(Some(&mut pace), body, limit, &mut share).await {
                Err(_) if share.found_no_room => self.keeping(&pace, share.wait_for_turn()).await?,
                // A reply is charged by its length, so its buffer must have no spare capacity.
                body => {
                    let body = Vec::from(body?).into_boxed_slice();
                    return Ok(Response::from_parts(head, body.into()));
                }
            }
        }
    }

    /// The newest era that its replies have named.
    pub fn named_era(&self) -> u64 {
        self.0.named_era.load(Relaxed)
    }
}
