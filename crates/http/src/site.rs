//! What a server serves.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::{DefaultBodyLimit, Request};
use axum::response::Response;
use tidemark_types::SecretKey;
use tidemark_types::api::ERA_HEADER;
use tower_service::Service;

use crate::tls::KeyProof;
use crate::uplink::Uplink;
use crate::{BatchReader, conventions};

/// In a reply from `/livez`: how many milliseconds the admitted submissions will take to clear.
pub const BACKLOG_HEADER: &str = "tidemark-backlog-ms";
/// The same for the queue in front of the uplink. A gateway paces its own clients by both.
pub const UPLINK_QUEUE_HEADER: &str = "tidemark-uplink-queue-ms";

/// A service's routes, and what is done around all of them. That is not left to the router's layers,
/// each of which costs every request several allocations.
#[derive(Clone)]
pub struct Site {
    pub(crate) router: Router,
    /// The same routes without the [`conventions`], for requests that those would not affect.
    pub(crate) bare: Router,
    /// Gives the number of the newest era that is known.
    pub(crate) era: Option<Arc<dyn Fn() -> u64 + Send + Sync>>,
    pub(crate) backlog: Arc<dyn Fn() -> Duration + Send + Sync>,
    pub(crate) uplink: Option<Arc<Uplink>>,
    /// The key that it proves to the clients which ask for that.
    pub(crate) proof: Option<KeyProof>,
}

impl From<Router> for Site {
    fn from(router: Router) -> Self {
        Self {
            bare: router.clone(),
            router,
            backlog: Arc::new(|| Duration::ZERO),
            era: None,
            uplink: None,
            proof: None,
        }
    }
}

impl Site {
    /// Adds a header with the newest known era to every reply, unless that is era 0.
    #[must_use]
    pub fn naming_the_era(self, reader: Arc<BatchReader>) -> Self {
        self.naming_the_era_by(move || reader.eras().newest().number())
    }

    /// The same for a server that has no batches of its own.
    #[must_use]
    pub fn naming_the_era_by(self, newest: impl Fn() -> u64 + Send + Sync + 'static) -> Self {
        let era = Some(Arc::new(newest) as _);
        Self { era, ..self }
    }

    /// Slows TLS handshakes down while `backlog` says that the admitted work will take long to clear.
    #[must_use]
    pub fn pacing_handshakes(self, backlog: impl Fn() -> Duration + Send + Sync + 'static) -> Self {
        let backlog = Arc::new(backlog);
        Self { backlog, ..self }
    }

    /// Holds back every reply but a receipt while this uplink has no room for it.
    #[must_use]
    pub fn sharing(self, uplink: Arc<Uplink>) -> Self {
        let uplink = Some(uplink);
        Self { uplink, ..self }
    }

    /// Proves a validator's key, in place of the certificate, to the TLS clients that ask for that.
    #[must_use]
    pub fn proving(self, key: Option<&SecretKey>) -> Self {
        let proof = key.map(KeyProof::new);
        Self { proof, ..self }
    }

    /// How long the work that has been admitted will take to clear, and its replies to leave.
    pub(crate) fn backlog(&self) -> Duration {
        (self.backlog)().max(self.uplink_queue())
    }

    fn uplink_queue(&self) -> Duration {
        self.uplink.as_ref().map_or(Duration::ZERO, |it| it.queue())
    }

    /// Answers a request whose body has been read, within the server's own limit.
    pub(crate) fn answer(&self, mut request: Request) -> impl Future<Output = Response> {
        DefaultBodyLimit::disable().apply(&mut request);
        let router = if conventions::may_affect(&request) {
            &self.router
        } else {
            &self.bare
        };
        let is_health_check = request.uri().path() == "/livez";
        let handling = Box::pin(router.clone().call(request));
        async move {
            let Ok(mut response) = handling.await;
            if let Some(era @ 1..) = self.era.as_ref().map(|newest| newest()) {
                response.headers_mut().insert(ERA_HEADER, era.into());
            }
            if is_health_check {
                let [backlog, queue] =
                    [(self.backlog)(), self.uplink_queue()].map(|it| it.as_millis() as u64);
                response
                    .headers_mut()
                    .insert(BACKLOG_HEADER, backlog.into());
                response
                    .headers_mut()
                    .insert(UPLINK_QUEUE_HEADER, queue.into());
            }
            response
        }
    }
}
