//! Fetches batches and their headers.

use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use tidemark_types::api::{BatchReply, Offer, RequestCode, Settlement};
use tidemark_types::attestation::ShortSignature;
use tidemark_types::{Epoch, Genesis, Invalid, ProjectResult, RefusalCode, SignedHeader, encode};
use tokio::task::unconstrained;

use super::pace::{Pace, USUAL_BYTES};
use super::unfinished::Unfinished;
use super::{
    LATEST_HEADER, MAX_HEADERS_BYTES, MAX_REPLY_BYTES, Server, if_final, parse, usual_time,
};
use crate::Error;
use crate::room::{self, Room};
use crate::timers::TIMEOUT;

/// The limit on a whole batch whose header is not known.
const MAX_BATCH_BYTES: usize = 64 << 20;

impl Server {
    /// A final epoch's batch with its results.
    pub async fn batch(&self, epoch: Epoch) -> Result<BatchReply, Error> {
        self.batch_or_latest(Some(epoch)).await
    }

    /// Fetches the results of a batch whose header has been verified, without checking them. The
    /// size limit comes from that header.
    pub async fn results_of(&self, batch: &SignedHeader) -> Result<Vec<ProjectResult>, Error> {
        let request = self.get_request(&format!("batches/{}", batch.header.epoch))?;
        let limit = room::bytes_for(batch.header.results.count).max(MAX_REPLY_BYTES);
        let pace = Pace::fixed(usual_time(limit));
        let reply: BatchReply = parse(&self.fetch_at(pace, request, limit).await?)?;
        Ok(reply.results.ok_or(Invalid::Contents)?)
    }

    pub(crate) async fn batch_or_latest(&self, epoch: Option<Epoch>) -> Result<BatchReply, Error> {
        let name = epoch.map_or("latest".into(), |epoch| epoch.to_string());
        let request = self.get_request(&format!("batches/{name}"))?;
        let reply = async {
            let mut pace = self.pace_of_long_reply(TIMEOUT);
            let mut body = self.in_time(self.exchange(request.clone())).await??;
            let (mut json, mut room) = (Vec::new(), Room::usual(MAX_REPLY_BYTES));
            let (known, mut share) = (self.0.known.as_deref(), self.0.unfinished.share());
            loop {
                pace.deadline = pace.deadline.max(room.deadline);
                let Some(piece) = self.keeping(&pace, self.piece_of(&mut body)).await?? else {
                    return parse(&json);
                };
                if room.is_in_the_way() {
                    return Err(self.unreachable("it timed out"));
                }
                let was_usual = json.len() <= USUAL_BYTES;
                json.extend_from_slice(&piece);
                if was_usual && json.len() > USUAL_BYTES {
                    let proved = known.and_then(|it| room::proved_bytes(&json, epoch, it));
                    pace.expected_bytes = proved.unwrap_or(0).max(USUAL_BYTES);
                }
                pace.reached(json.len());
                if share.grow_to(json.capacity())
                    && let Some(fits) = unconstrained(room.fit(&json, epoch, known)).now_or_never()
                {
                    fits?;
                    continue;
                }
                // Other replies have the room, and this one would hold them up while it waits.
                drop(body);
                if share.found_no_room {
                    json = Vec::new();
                    self.keeping(&pace, share.wait_for_turn()).await?;
                } else {
                    share = self.0.unfinished.share();
                    room.fit(&std::mem::take(&mut json), epoch, known).await?;
                }
                pace = self.pace_of_long_reply(TIMEOUT);
                body = self.in_time(self.exchange(request.clone())).await??;
            }
        };
        self.renew_if_useless(reply.await)
    }

    /// An epoch's batch without its results, or none if it is not final here.
    pub async fn header(&self, epoch: Epoch) -> Result<Option<BatchReply>, Error> {
        if_final(self.header_or_denial(epoch).await)
    }

    /// The same, but `not_final` is an error, whose retry time shows the server's clock.
    pub async fn header_or_denial(&self, epoch: Epoch) -> Result<BatchReply, Error> {
        self.get_within(&format!("batches/{epoch}?results=false"), MAX_HEADERS_BYTES)
            .await
    }

    /// Proof that an epoch's batch is settled, if the server has any within `wait`.
    pub async fn settlement(
        &self,
        epoch: Epoch,
        wait: Duration,
    ) -> Result<Option<Settlement>, Error> {
        let route = format!("batches/{epoch}/settlement?wait_ms={}", wait.as_millis());
        let (request, pace) = (self.get_request(&route)?, Pace::fixed(wait + TIMEOUT));
        match self.fetch_at(pace, request, MAX_HEADERS_BYTES).await {
            Err(Error::Problem(it)) if it.is(RequestCode::NotAttested) => Ok(None),
            reply => parse(&reply?).map(Some),
        }
    }

    /// Gives the anchor log the signature of its last batch's attestation.
    pub async fn offer_attestation(
        &self,
        epoch: Epoch,
        signature: ShortSignature,
    ) -> Result<(), Error> {
        let route = format!("batches/{epoch}/settlement");
        self.post(&route, encode(&signature)).await.map(drop)
    }

    /// The latest batch without its results, if there is one.
    pub async fn latest_header(&self) -> Result<Option<BatchReply>, Error> {
        if_final(self.get_within(LATEST_HEADER, MAX_HEADERS_BYTES).await)
    }

    /// The same, or else the last header of a server that says that it is recovering, with that refusal.
    pub(crate) async fn latest_or_last_header(
        &self,
    ) -> Result<(Option<SignedHeader>, Option<Error>), Error> {
        let (reply, doubt) = match self.latest_header().await {
            Err(Error::Problem(it)) if it.is(RefusalCode::Recovering) => {
                (self.last_header().await?, Some(it.into()))
            }
            latest => (latest?, None),
        };
        Ok((reply.map(|it| it.batch), doubt))
    }

    /// The same from a server that calls no batch the latest: the last that it holds.
    pub(crate) async fn last_header(&self) -> Result<Option<BatchReply>, Error> {
        /// What every kind of server has in its status.
        #[derive(serde::Deserialize)]
        struct Progress {
            next: Epoch,
        }
        match self.get_within("status", MAX_HEADERS_BYTES).await? {
            Progress { next: Epoch(0) } => Ok(None),
            Progress { next } => self.header(next.minus(1)).await,
        }
    }

    /// A validator's copy of a whole batch, for [`tidemark_types::FinalBatch::from_untrusted`].
    pub async fn batch_bytes(&self, epoch: Epoch) -> Result<Bytes, Error> {
        let request = self.get_request(&format!("batches/{epoch}/binary"))?;
        self.fetch(request, MAX_BATCH_BYTES).await
    }

    /// Fetches a whole batch whose header has been verified. The size limit comes from that header,
    /// so the batch may be larger than any other reply.
    pub async fn bytes_of(&self, batch: &SignedHeader) -> Result<Bytes, Error> {
        let route = format!("batches/{}/binary", batch.header.epoch);
        (self.download_at(Pace::fixed, &route, batch.most_bytes())).await
    }

    /// The same from a server that is trusted not to waste our time, however slowly the bytes come.
    pub async fn bytes_in_good_faith(&self, batch: &SignedHeader) -> Result<Bytes, Error> {
        let route = format!("batches/{}/binary", batch.header.epoch);
        (self.download_at(Pace::until_it_stops, &route, batch.most_bytes())).await
    }

    /// The same, for a caller that asks other servers too while this one is slow.
    pub(crate) async fn bytes_in_a_race(&self, batch: &SignedHeader) -> Result<Bytes, Error> {
        let route = format!("batches/{}/binary", batch.header.epoch);
        (self.download_at(Pace::while_it_flows, &route, batch.most_bytes())).await
    }

    /// The header and results at a route that gives them as `/v1/batches/{epoch}` does, checked against
    /// these eras. The results may take as long as they keep coming.
    pub async fn outline_at(&self, route: &str, eras: &Genesis) -> Result<Offer, Error> {
        let batch = self.header_at(route).await?;
        batch.verify(eras)?;
        let results = match batch.header.results.count {
            0 => Vec::new(),
            count => {
                let limit = room::bytes_for(count) + MAX_HEADERS_BYTES;
                let json = self.download_at(Pace::while_it_flows, route, limit).await?;
                parse::<BatchReply>(&json)?
                    .results
                    .ok_or(Invalid::Contents)?
            }
        };
        batch.header.verify_results(&results)?;
        Ok(Offer { batch, results })
    }

    /// Only the header at such a route, unchecked.
    pub async fn header_at(&self, route: &str) -> Result<SignedHeader, Error> {
        let head = format!("{route}?results=false");
        let BatchReply { batch, .. } = self.get_within(&head, MAX_HEADERS_BYTES).await?;
        Ok(batch)
    }

    async fn download_at(
        &self,
        pace: fn(Duration) -> Pace,
        route: &str,
        limit: usize,
    ) -> Result<Bytes, Error> {
        let body = self.exchange(self.get_request(route)?);
        let body = self.in_time(body).await??;
        // An honest reply is about as long as its limit, so a liar gains nothing by filling it.
        let (apart, pace) = (Unfinished::default(), pace(usual_time(limit)));
        let (pace, share) = (&mut pace.expecting(limit), &mut apart.share());
        self.read_at(Some(pace), body, limit, share).await
    }
}
