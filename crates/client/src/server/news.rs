//! Fetches the handovers from a server whose reply names an era that the client does not know.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use hyper::Response;
use tidemark_types::api::BatchReply;
use tidemark_types::{Handover, SignedHeader, Teller};
use tokio::time::{Instant, sleep};

use super::{LATEST_HEADER, MAX_HEADERS_BYTES, Server, parse};
use crate::Error;
use crate::connection::Body;
use crate::crowd::wait_for_the_log;
use crate::eras::KnownEras;
use crate::timers::{ERA_DISBELIEF, HEDGE, TIMEOUT};

impl Server {
    /// Reads the reply from a route that tells of eras. The replies that wait for this news may leave
    /// it no room on their connection, so if it is slow it is also asked for on another.
    async fn read_news(&self, route: &str, reply: Response<Body>) -> Result<Bytes, Error> {
        let read = |reply: Response<_>| self.read_all(reply.into_body(), MAX_HEADERS_BYTES);
        let again = async {
            // A member of a crowd has few replies, so the server is more likely to be busy.
            sleep(if self.is_in_a_crowd() {
                TIMEOUT / 2
            } else {
                HEDGE
            })
            .await;
            let reply = self.get_apart(route).await.ok();
            read(reply.filter(|it| it.status().is_success())?)
                .await
                .ok()
        };
        tokio::select! {
            news = read(reply) => news,
            Some(news) = again => Ok(news),
        }
    }

    /// This server's handovers after an era, with its latest header if that must prove the last.
    /// A reply that does not parse tells of nothing.
    pub(crate) async fn news_after(
        &self,
        era: u64,
    ) -> Result<(Vec<Handover>, Option<SignedHeader>), Error> {
        let route = format!("handovers?after={era}");
        let reply = self.send(self.get_request(&route)?).await?;
        if !reply.status().is_success() {
            return Err(self.unreachable(reply.status()));
        }
        let reply = self.read_news(&route, reply).await?;
        let (handovers, mut latest) = (parse::<Vec<Handover>>(&reply).unwrap_or_default(), None);
        if let Some(Handover::Rescue(_)) = handovers.last() {
            let reply = self.send(self.get_request(LATEST_HEADER)?).await?;
            let reply = self.read_news(LATEST_HEADER, reply).await?;
            latest = parse(&reply).ok().map(|reply: BatchReply| reply.batch);
        }
        Ok((handovers, latest))
    }

    /// Fetches and verifies this server's handovers, until `era` is known or a reply brings no
    /// progress. The anchor log is then asked, since some rescues are believed only from it.
    pub(super) async fn learn_up_to(&self, era: u64, known: &Arc<KnownEras>) -> Result<(), Error> {
        let mut asked_in_vain = self.0.learning.lock().await;
        loop {
            let newest = known.newest();
            if newest >= era || asked_in_vain.is_some_and(|at| at.elapsed() < ERA_DISBELIEF) {
                return Ok(());
            }
            // Only a whole answer counts against the server. An honest one may be busy or far away,
            // or our caller may give up, and it should then be asked again after its next reply.
            let (handovers, latest) = self.news_after(newest).await?;
            if !known.believe(&handovers, Teller::Other(latest.as_ref())) {
                *asked_in_vain = Some(Instant::now());
                // The log is not asked again for a while, so this must end even if our caller gives up.
                let eras = known.clone();
                let asking = tokio::spawn(async move { eras.ask_log().await });
                if asking.await.is_ok_and(|has_answered| has_answered) && self.is_in_a_crowd() {
                    // Otherwise a liar could keep sending its part of the crowd to the log.
                    *asked_in_vain =
                        Some(Instant::now() + wait_for_the_log(known.voters.load(Relaxed)));
                }
            }
            asked_in_vain.take_if(|_| known.newest() > newest);
        }
    }
}
