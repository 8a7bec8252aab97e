//! What a server serves.

use std::sync::Arc;

use axum::Router;
use axum::extract::{DefaultBodyLimit, Request};
use axum::response::Response;
use tidemark_types::api::ERA_HEADER;
use tower_service::Service;

use crate::{BatchReader, conventions};

/// A service's routes, and what is done around all of them. That is not left to the router's layers,
/// each of which costs every request several allocations.
#[derive(Clone)]
pub struct Site {
    pub(crate) router: Router,
    /// The same routes without the [`conventions`], for requests that those would not affect.
    pub(crate) bare: Router,
    pub(crate) reader: Option<Arc<BatchReader>>,
    /// Refuses a submission by its headers alone.
    pub door: Option<
        Arc<dyn Fn(&hyper::HeaderMap, &crate::Account) -> Option<crate::Error> + Send + Sync>,
    >,
}

impl From<Router> for Site {
    fn from(router: Router) -> Self {
        Self {
            bare: router.clone(),
            router,
            reader: None,
            door: None,
        }
    }
}

impl Site {
    /// Adds a header with the newest known era to every reply, unless that is era 0.
    #[must_use]
    pub fn naming_the_era(self, reader: Arc<BatchReader>) -> Self {
        let reader = Some(reader);
        Self { reader, ..self }
    }

    /// Answers a request whose body has been read, within the server's own limit.
    pub(crate) fn answer(&self, mut request: Request) -> impl Future<Output = Response> {
        DefaultBodyLimit::disable().apply(&mut request);
        let router = if conventions::may_affect(&request) {
            &self.router
        } else {
            &self.bare
        };
        let handling = Box::pin(router.clone().call(request));
        async move {
            let Ok(mut response) = handling.await;
            let era = self.reader.as_ref().map(|it| it.eras().newest().number());
            if let Some(era @ 1..) = era {
                response.headers_mut().insert(ERA_HEADER, era.into());
            }
            response
        }
    }
}
