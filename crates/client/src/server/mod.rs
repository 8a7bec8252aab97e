//! The raw HTTP/2 requests to one validator or to the anchor log.
//!
//! Replies are bounded in size and in time, but are not verified here. The methods of `Client` do
//! that.
//!
//! The replies on one HTTP/2 connection share a window, which a few unread ones can use up. So
//! nothing may wait for a reply on a connection where it leaves others unread.

mod ahead;
mod batches;
mod detour;
mod exchange;
mod forward;
mod lines;
mod news;
mod pace;
mod routes;
mod start;
mod stream;
mod unfinished;

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};

use futures_util::future::BoxFuture;
use hyper::Uri;
use hyper::header::HeaderValue;
use serde::de::DeserializeOwned;
use tidemark_types::api::{RequestCode, Url};
use tidemark_types::{
    Approval, Domain, Genesis, Invalid, PublicKey, Receipt, Refusal, RefusalCode, Registry,
    SecretKey, Submission,
};
use tokio::sync::Mutex;
use tokio::time::Instant;

pub use self::stream::BatchStream;
use crate::Error;
use crate::clock::{Moment, ToldClock};
use crate::connection::port_of;
use crate::eras::KnownEras;
use crate::reply_limits::{MAX_HEADERS_BYTES, MAX_REPLY_BYTES, usual_time};

/// The most lists and objects in a reply. Each can take seven times its length in memory, and a real
/// reply has about one for each project at most.
const MAX_RECORDS: usize = Registry::MOST_PROJECTS as usize + 10_000;
const LATEST_HEADER: &str = "batches/latest?results=false";

/// One validator or anchor log. What it says is passed on **unverified**.
#[derive(Clone)]
pub struct Server(Arc<ServerInner>);

struct ServerInner {
    given: Url,
    /// The same without its password, which goes only in `authorization`.
    url: String,
    authorization: Option<HeaderValue>,
    /// The pass of the validator that we call as, if any.
    pass: Option<HeaderValue>,
    submissions: Uri,
    lines: lines::Lines,
    detour: Option<Detour>,
    unfinished: unfinished::Unfinished,
    ahead: ahead::Ahead,
    unconfirmed: bool,
    named_era: AtomicU64,
    clock: ToldClock,
    /// The eras that the owning client knows. `None` for a server that is used without a client.
    known: Option<Arc<KnownEras>>,
    /// A lock that is held while this server's handovers are fetched, so that a thousand replies
    /// cause only one request. The value is the time of the last such request, if it revealed no
    /// new era.
    learning: Mutex<Option<Instant>>,
}

/// Another way to a validator that has moved. See [`detour`].
struct Detour {
    given: Server,
    is_taken: AtomicBool,
    /// Whether the way that was last chosen has worked since. It is locked during the choice.
    is_chosen: Mutex<bool>,
}

impl Server {
    /// The server at this base URL, over one connection. A password in the URL is sent with every
    /// request, by Basic authentication.
    pub fn at<'a, U: ?Sized>(url: &'a U) -> Result<Self, Error>
    where
        Url: From<&'a U>,
    {
        Self::new(url, NonZeroUsize::MIN, None)
    }

    /// The same, but it is also asked for the batches that it cannot confirm. The caller must find
    /// out for itself whether a rescue has replaced them.
    pub fn unconfirmed(url: &str) -> Result<Self, Error> {
        let mut server = Self::at(url)?;
        Arc::get_mut(&mut server.0).expect("it is new").unconfirmed = true;
        Ok(server)
    }

    /// The anchor log, to which the validator with this key shows its pass.
    pub fn as_validator(url: &Url, key: &SecretKey, genesis: &Genesis) -> Result<Self, Error> {
        let (key, signature) = (key.public(), key.sign(genesis, Domain::Pass, &()));
        let pass = serde_json::to_vec(&Approval { key, signature }).expect("it is plain data");
        Ok(Self::at(url)?.showing(pass.try_into().ok()))
    }

    /// A server without a client, over another connection.
    pub fn apart(&self) -> Self {
        let server = Self::at(&self.0.given).expect("it has been parsed before");
        server.showing(self.0.pass.clone())
    }

    fn showing(mut self, pass: Option<HeaderValue>) -> Self {
        Arc::get_mut(&mut self.0).expect("it is new").pass = pass;
        self
    }

    /// Stands in for a validator whose URL is unusable. It never answers.
    pub(crate) fn nowhere() -> Self {
        // A name with an empty label is sent to no resolver.
        Self::at("http://unknown..invalid").expect("this is a URL")
    }

    /// The same as [`at`](Self::at), over so many connections, which are used in rotation.
    pub fn over(url: &Url, connections: NonZeroUsize) -> Result<Self, Error> {
        Self::new(url, connections, None)
    }

    pub(crate) fn new(
        url: impl Into<Url>,
        connections: NonZeroUsize,
        known: Option<&Arc<KnownEras>>,
    ) -> Result<Self, Error> {
        let given: Url = url.into();
        let url = given.to_string().trim_end_matches('/').to_owned();
        if given.is_ambiguous() {
            return Err(Error::AmbiguousUrl(url));
        }
        let submissions = (format!("{url}/v1/submissions").parse().ok())
            .filter(|uri: &Uri| matches!(uri.scheme_str(), Some("http" | "https")))
            .filter(|uri| uri.query().is_none() && !url.contains('#') && has_a_sound_port(uri))
            .ok_or_else(|| Error::Url(url.clone()))?;
        let authorization = given.authorization().map(|text| {
            let mut header = HeaderValue::try_from(text).expect("base64 makes a header");
            header.set_sensitive(true);
            header
        });
        let (known, learning) = (known.cloned(), Mutex::new(None));
        Ok(Self(Arc::new(ServerInner {
            given,
            url,
            authorization,
            pass: None,
            submissions,
            // A server without a client renews its connection after any failure instead.
            lines: lines::Lines::new(connections, known.is_some()),
            detour: None,
            unfinished: Default::default(),
            ahead: Default::default(),
            unconfirmed: false,
            named_era: AtomicU64::new(0),
            clock: Default::default(),
            known,
            learning,
        })))
    }

    /// Lets the validator with this key prove it in place of a certificate. A URL's password is for
    /// a proxy, and goes only to whoever has that proxy's certificate.
    pub(crate) fn expect_key(&self, key: PublicKey) {
        if self.0.authorization.is_none() {
            self.0.lines.expect_key(key);
        }
        self.0.detour.iter().for_each(|it| it.given.expect_key(key));
    }

    /// Its base URL, without any password.
    pub fn url(&self) -> &str {
        &self.0.url
    }

    /// Its URL as it was given, for calling it by other means.
    pub fn given_url(&self) -> &Url {
        &self.0.given
    }

    /// Its host, port and path, which are the same however its URL is spelt.
    pub fn place(&self) -> (String, u16, String) {
        let uri = &self.0.submissions;
        let host = uri.host().unwrap_or_default().trim_end_matches('.');
        (host.to_lowercase(), port_of(uri), uri.path().into())
    }

    pub(crate) fn clock(&self) -> &ToldClock {
        &self.way().0.clock
    }

    /// Notes the time that is implied if it has refused a submission as early.
    pub(crate) fn note_too_early(
        &self,
        sent: &[Submission],
        said: &[Result<Receipt, Refusal>],
        asked_at: Moment,
    ) {
        let time_ms = |(sent, answer): (&Submission, &Result<_, Refusal>)| {
            let refusal = answer.as_ref().err()?;
            let early_ms =
                (refusal.retry_after_ms).filter(|_| refusal.code == RefusalCode::TooEarly)?;
            let start_ms = self.0.known.as_ref()?.genesis().start_ms(sent.claim.epoch);
            Some(start_ms.saturating_sub(early_ms))
        };
        if let Some(time_ms) = sent.iter().zip(said).find_map(time_ms) {
            self.clock().note_too_early(time_ms, asked_at);
        }
    }

    pub(crate) fn open_connections(&self) -> usize {
        self.way().0.lines.open()
    }

    /// Whether its client is a member of a large [crowd](crate::crowd).
    fn is_in_a_crowd(&self) -> bool {
        (self.0.known.as_ref()).is_some_and(|it| it.crowd.is_member())
    }

    /// Whether a submission must wait for a TLS handshake.
    pub(crate) fn needs_handshake(&self) -> bool {
        let way = &self.way().0;
        way.lines.needs_handshake(&way.submissions)
    }

    /// Opens the connection for submissions, and says whether the server has answered there. Dropping the future ends the call.
    pub(crate) async fn answers_a_call(&self) -> bool {
        // Without TLS, a frozen server's machine completes a call by itself.
        let way = &self.way().0;
        let (needs_ping, connection) = (!self.needs_handshake(), way.lines.main());
        let is_open = connection.call(&way.submissions).await.is_ok();
        if is_open && needs_ping {
            connection.ping().await;
        }
        is_open
    }

    /// Whether it is connected with no proxy in between, which would answer pings for a frozen validator.
    pub(crate) fn is_direct(&self) -> bool {
        self.way().0.lines.is_direct()
    }

    /// How long its last ping took.
    pub(crate) fn round_trip(&self) -> Option<std::time::Duration> {
        self.0.lines.round_trip()
    }

    /// Ends when it has answered a ping, on a connection that is open already.
    pub(crate) fn ping(&self) -> BoxFuture<'static, ()> {
        self.way().0.lines.ping()
    }

    /// Closes its connections, once the requests that are under way have ended.
    pub(crate) fn hang_up(&self) {
        self.0.ahead.forget();
        self.0.lines.renew();
        self.0.detour.iter().for_each(|it| it.given.hang_up());
    }

    /// Whether one is a clone of the other.
    pub(crate) fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

/// `Uri` takes a port that is no 16-bit number for none, and so for the scheme's own.
fn has_a_sound_port(uri: &Uri) -> bool {
    let address = uri.authority().map_or("", |it| it.as_str());
    uri.port().is_some() || Some(address.trim_end_matches(':')) == uri.host()
}

pub(crate) fn if_final<T>(answer: Result<T, Error>) -> Result<Option<T>, Error> {
    match answer {
        Err(Error::Problem(problem)) if problem.is(RequestCode::NotFinal) => Ok(None),
        answer => answer.map(Some),
    }
}

pub(crate) fn parse<T: DeserializeOwned>(json: &[u8]) -> Result<T, Error> {
    let records = json.iter().filter(|it| matches!(it, b'[' | b'{'));
    if json.len() > MAX_RECORDS && records.count() > MAX_RECORDS {
        return Err(Invalid::Encoding.into());
    }
    serde_json::from_slice(json).map_err(|_| Invalid::Encoding.into())
}
