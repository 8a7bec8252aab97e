//! Reaches a validator that an amendment has moved, at the URL that the client was given for it.
//!
//! That URL may be a private one that still works, or the old one, which may be in anyone's hands. So it is
//! used only while the amendment's does not answer.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures_util::FutureExt;
use hyper::{Request, Response, StatusCode};
use tokio::time::timeout;

use super::{Detour, Server};
use crate::Error;
use crate::connection::{Body, Connection};
use crate::timers::HEDGE;

impl Server {
    /// This new server, which is reached as `given` whenever only that answers.
    pub(crate) fn or_at(mut self, given: Server) -> Self {
        if self.url() == given.url() {
            return given;
        }
        Arc::get_mut(&mut self.0).expect("it is new").detour = Some(Detour {
            given,
            is_taken: false.into(),
            is_chosen: false.into(),
        });
        self
    }

    /// The server whose connections are in use.
    pub(super) fn way(&self) -> &Self {
        let detour = self
            .0
            .detour
            .as_ref()
            .filter(|it| it.is_taken.load(Relaxed));
        detour.map_or(self, |it| &it.given)
    }

    /// Sends a request by the way that answers, on this connection or else the usual one.
    pub(super) async fn send_either_way(
        &self,
        detour: &Detour,
        connection: Option<&Connection>,
        mut request: Request<Bytes>,
    ) -> Result<Response<Body>, Error> {
        let way = self.choose_way(detour).await;
        // The URI may spell the host otherwise than the URL does, so only its end is used.
        let base = self.0.submissions.path().len() - "/v1/submissions".len();
        let target = request.uri().path_and_query().map_or("", |it| it.as_str());
        let url = format!("{}{}", way.0.url, &target[base..]);
        *request.uri_mut() = url.parse().map_err(|_| Error::Url(url))?;
        let reply = way.send_directly(connection, request).await;
        let is_proxys = |it| [StatusCode::BAD_GATEWAY, StatusCode::GATEWAY_TIMEOUT].contains(&it);
        if reply.as_ref().map_or(true, |it| is_proxys(it.status())) {
            *detour.is_chosen.lock().await = false;
        }
        reply
    }

    async fn choose_way(&self, detour: &Detour) -> &Self {
        let mut is_chosen = detour.is_chosen.lock().await;
        if !*is_chosen || self.open_connections() == 0 {
            let amended = self.is_live(None).shared();
            let given = async {
                timeout(HEDGE, amended.clone()).await != Ok(true)
                    && detour.given.is_live(None).await
            };
            let is_taken = tokio::select! {
                biased;
                true = amended.clone() => false,
                is_live = given => is_live,
            };
            detour.is_taken.store(is_taken, Relaxed);
            *is_chosen = true;
        }
        self.way()
    }
}
