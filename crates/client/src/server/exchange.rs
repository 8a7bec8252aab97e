//! Sends one request, reads its reply within a size and a time, and turns any failure into an [`Error`].

use std::fmt::Display;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use hyper::header::{AUTHORIZATION, CONTENT_TYPE, DATE, HeaderValue, USER_AGENT};
use hyper::{Method, Request, Response, StatusCode};
use serde::de::DeserializeOwned;
use tidemark_types::RefusalCode;
use tidemark_types::api::{BINARY, ERA_HEADER, PASS_HEADER, Problem};
use tokio::time::timeout_at;

use super::pace::Pace;
use super::unfinished::Share;
use super::{MAX_REPLY_BYTES, Server, if_final, parse};
use crate::clock::ms_since_1970;
use crate::connection::{AGENT, Body, Connection, InCrowd, in_plain_words};
use crate::timers::TIMEOUT;
use crate::{Error, printable};

/// The limit on an error reply, which holds only a code and a sentence.
const MAX_PROBLEM_BYTES: usize = 16 << 10;

impl Server {
    /// Reads something that exists only once its epoch is final.
    pub(crate) async fn get_final<T: DeserializeOwned>(
        &self,
        route: &str,
    ) -> Result<Option<T>, Error> {
        if_final(self.get_json(route).await)
    }

    pub(super) async fn get_within<T: DeserializeOwned>(
        &self,
        route: &str,
        limit: usize,
    ) -> Result<T, Error> {
        parse(&self.fetch(self.get_request(route)?, limit).await?)
    }

    pub(crate) async fn get_json<T: DeserializeOwned>(&self, route: &str) -> Result<T, Error> {
        self.get_within(route, MAX_REPLY_BYTES).await
    }

    /// The time that this many bytes are given on a slow link which many share.
    pub fn time_for(bytes: usize) -> Duration {
        const BYTES_A_SECOND: usize = 1 << 10;
        (Duration::from_secs(60 + (bytes / BYTES_A_SECOND) as u64)).min(Duration::from_mins(30))
    }

    /// The bytes at a route under `/v1/`, which may be [slow](Self::time_for) to arrive.
    pub async fn download(&self, route: &str, limit: usize) -> Result<Bytes, Error> {
        let pace = Pace::fixed(Self::time_for(limit));
        self.fetch_at(pace, self.get_request(route)?, limit).await
    }

    /// Posts bytes to a route under `/v1/`, and returns the reply's.
    pub async fn post(&self, route: &str, body: Vec<u8>) -> Result<Bytes, Error> {
        self.fetch(self.post_request(route, body)?, MAX_REPLY_BYTES)
            .await
    }

    /// The same, for bytes that may be [slow](Self::time_for) to leave.
    pub async fn upload(&self, route: &str, body: Vec<u8>) -> Result<Bytes, Error> {
        let pace = Pace::fixed(Self::time_for(body.len()));
        let (connection, request) = (Connection::unpinged(), self.post_request(route, body)?);
        let reply = async {
            let body = self.body_of(self.send_on(Some(&connection), request).await?);
            self.read_all(body.await?, MAX_REPLY_BYTES).await
        };
        self.keeping(&pace, reply).await?
    }

    pub(super) fn post_request(&self, route: &str, body: Vec<u8>) -> Result<Request<Bytes>, Error> {
        let mut request = self.get_request(route)?;
        (*request.method_mut(), *request.body_mut()) = (Method::POST, body.into());
        request
            .headers_mut()
            .insert(CONTENT_TYPE, HeaderValue::from_static(BINARY));
        Ok(request)
    }

    pub(super) async fn fetch(&self, asked: Request<Bytes>, limit: usize) -> Result<Bytes, Error> {
        self.fetch_at(Pace::fixed(TIMEOUT), asked, limit).await
    }

    pub(super) async fn fetch_at(
        &self,
        mut pace: Pace,
        request: Request<Bytes>,
        limit: usize,
    ) -> Result<Bytes, Error> {
        let reply = async {
            let mut share = self.0.unfinished.share();
            loop {
                let body = self.exchange(request.clone());
                let body = self.keeping(&pace, body).await??;
                match self.read_at(Some(&mut pace), body, limit, &mut share).await {
                    Err(_) if share.found_no_room => {
                        self.keeping(&pace, share.wait_for_turn()).await?
                    }
                    reply => return reply,
                }
            }
        };
        self.renew_if_useless(reply.await)
    }

    /// The pace for a long reply. A client asks other servers too while one is slow, so it can let
    /// that one go on. Whoever uses a server without a client waits for it alone.
    pub(super) fn pace_of_long_reply(&self, time: Duration) -> Pace {
        match self.0.known {
            Some(_) => Pace::while_it_flows(time),
            None => Pace::fixed(time),
        }
    }

    pub(super) fn renew_if_useless<T>(&self, reply: Result<T, Error>) -> Result<T, Error> {
        let is_useless = match &reply {
            Err(Error::Problem(problem)) => problem.is(RefusalCode::Busy),
            reply => matches!(reply, Err(Error::Unreachable { .. })),
        };
        // The server may have moved, and left a proxy or a hung process behind. A client keeps its
        // connections even so: it has other servers, and under a flood a new one may have to wait.
        if is_useless && self.0.known.is_none() {
            crate::try_elsewhere(&self.0.submissions);
            self.0.lines.renew();
        }
        reply
    }

    pub(super) fn get_request(&self, route: &str) -> Result<Request<Bytes>, Error> {
        let mut url = format!("{}/v1/{route}", self.0.url);
        if self.0.unconfirmed && route.starts_with("batches/") {
            url.push(if route.contains('?') { '&' } else { '?' });
            url.push_str("unconfirmed=true");
        }
        Request::get(&url)
            .body(Bytes::new())
            .map_err(|_| Error::Url(url))
    }

    pub(super) async fn exchange(&self, request: Request<Bytes>) -> Result<Body, Error> {
        self.body_of(self.send(request).await?).await
    }

    /// The body of a successful response, or else its problem as an error. If the response names an
    /// unknown era, the handovers are fetched first.
    pub(super) async fn body_of(&self, mut response: Response<Body>) -> Result<Body, Error> {
        if let Some((era, known)) = era_named_by(&response).zip(self.0.known.as_ref())
            && known.newest() < era
        {
            response = response.map(Body::unattended);
            // The error can be ignored: anything that needs the new era will then fail
            // verification.
            let _ = Box::pin(self.in_time(self.learn_up_to(era, known))).await;
        }
        let status = response.status();
        if status.is_success() {
            return Ok(response.into_body());
        }
        let page = self.read_all(response.into_body(), MAX_PROBLEM_BYTES).await;
        let problem = page.and_then(|it| parse::<Problem>(&it));
        let has_password = self.0.authorization.is_some();
        let mut problem =
            problem.map_err(|_| self.unreachable(about_proxy(status, has_password)))?;
        problem.message = printable(&problem.message);
        Err(problem.into())
    }

    pub(super) async fn send(&self, request: Request<Bytes>) -> Result<Response<Body>, Error> {
        self.send_on(None, request).await
    }

    /// Sends a request on this connection, or else on the usual one.
    pub(super) fn send_on<'a>(
        &'a self,
        connection: Option<&'a Connection>,
        request: Request<Bytes>,
    ) -> BoxFuture<'a, Result<Response<Body>, Error>> {
        match &self.0.detour {
            Some(detour) => Box::pin(self.send_either_way(detour, connection, request)),
            None => Box::pin(self.send_directly(connection, request)),
        }
    }

    pub(super) async fn send_directly(
        &self,
        connection: Option<&Connection>,
        mut request: Request<Bytes>,
    ) -> Result<Response<Body>, Error> {
        let is_clients_read = self.0.known.is_some() && *request.uri() != self.0.submissions;
        let (connection, _place) = match connection {
            Some(connection) => (connection, None),
            None if is_clients_read => self.0.lines.for_a_read(),
            None => (self.0.lines.main(), None),
        };
        let agent = HeaderValue::from_static(AGENT);
        request.headers_mut().insert(USER_AGENT, agent);
        if let Some(header) = &self.0.authorization {
            request.headers_mut().insert(AUTHORIZATION, header.clone());
        }
        if let Some(pass) = &self.0.pass {
            request.headers_mut().insert(PASS_HEADER, pass.clone());
        }
        if self.is_in_a_crowd() {
            request.extensions_mut().insert(InCrowd);
        }
        let response = connection.request(&request).await;
        let response = response.map_err(|error| self.failed(&*error))?;
        // A reply that was made earlier may come later.
        (self.0.named_era).fetch_max(era_named_by(&response).unwrap_or(0), Relaxed);
        self.0.clock.note_reply(date_of(&response));
        Ok(response)
    }

    /// Sends a request on a new connection, which ends with the reply.
    pub(super) async fn get_apart(&self, route: &str) -> Result<Response<Body>, Error> {
        self.send_on(Some(&Connection::new()), self.get_request(route)?)
            .await
    }

    /// Reads a reply with no time limit of its own.
    pub(super) async fn read_all(&self, body: Body, limit: usize) -> Result<Bytes, Error> {
        let share = &mut self.0.unfinished.share();
        self.read_at(None, body, limit, share).await
    }

    pub(super) async fn read_at(
        &self,
        mut pace: Option<&mut Pace>,
        mut body: Body,
        limit: usize,
        share: &mut Share<'_>,
    ) -> Result<Bytes, Error> {
        let mut bytes = Vec::new();
        while let Some(piece) = match &pace {
            Some(pace) => self.keeping(pace, self.piece_of(&mut body)).await??,
            None => self.piece_of(&mut body).await?,
        } {
            if bytes.len() + piece.len() > limit {
                return Err(self.unreachable("length limit exceeded"));
            }
            // It is copied, since it would otherwise keep alive the whole buffer that it came in.
            bytes.extend_from_slice(&piece);
            if !share.grow_to(bytes.capacity()) {
                return Err(self.unreachable("too many of its replies are unfinished"));
            }
            pace.iter_mut().for_each(|it| it.reached(bytes.len()));
        }
        Ok(bytes.into())
    }

    pub(super) async fn piece_of(&self, body: &mut Body) -> Result<Option<Bytes>, Error> {
        body.piece().await.map_err(|error| self.failed(&*error))
    }

    pub(super) async fn in_time<T>(&self, work: impl Future<Output = T>) -> Result<T, Error> {
        self.keeping(&Pace::fixed(TIMEOUT), work).await
    }

    pub(super) async fn keeping<T>(
        &self,
        pace: &Pace,
        work: impl Future<Output = T>,
    ) -> Result<T, Error> {
        timeout_at(pace.deadline, work)
            .await
            .map_err(|_| self.unreachable("it timed out"))
    }

    fn failed(&self, error: &(dyn std::error::Error + 'static)) -> Error {
        self.unreachable(in_plain_words(error))
    }

    pub(super) fn unreachable(&self, reason: impl Display) -> Error {
        Error::Unreachable {
            url: self.0.url.clone(),
            reason: reason.to_string(),
        }
    }
}

fn date_of(response: &Response<Body>) -> Option<u64> {
    let date = response.headers().get(DATE)?.to_str().ok()?;
    httpdate::parse_http_date(date).ok().map(ms_since_1970)
}

fn era_named_by(response: &Response<Body>) -> Option<u64> {
    let era = response.headers().get(ERA_HEADER)?;
    era.to_str().ok()?.parse().ok()
}

/// Explains an error reply that is not one of ours, such as a proxy's page of HTML.
fn about_proxy(status: StatusCode, has_password: bool) -> String {
    let meaning = match status.as_u16() {
        300..=399 => "use the URL that it redirects to",
        403 if !has_password => "a firewall or proxy in front of it refuses us",
        401 | 403 | 407 => "a proxy in front of it refuses us, so check the URL's password",
        413 => "a proxy in front of it must allow larger requests",
        429 => "a proxy in front of it limits requests",
        502..=504 => "a proxy in front of it is overloaded, or cannot reach it",
        _ => "that is no reply of Tidemark's, so check the URL",
    };
    format!("{status}: {meaning}")
}
