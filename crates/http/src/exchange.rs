//! Handles one request and its response, and charges the memory of both to the client's connection.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, Waker, ready};
use std::time::SystemTime;

use axum::body::{Body, Bytes};
use axum::response::IntoResponse;
use http_body_util::BodyExt;
use hyper::body::{Body as HttpBody, Frame, Incoming, SizeHint};
use hyper::header::{CACHE_CONTROL, DATE, EXPECT, HeaderValue};
use hyper::{Method, Request, Response, Version};
use tidemark_types::api::{Problem, RequestCode};
use tidemark_types::{BusyReason, RefusalCode};
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::buffer::Buffer;
use crate::clients::{Charge, OVERHEAD_BYTES, OpenConnection};
use crate::rewritable::Recipe;
use crate::slots::Slot;
use crate::timers::DISCARD_PATIENCE;
use crate::turns::Backlog;
use crate::uplink::{Kind, PIECE_BYTES, Uplink};
use crate::{Error, RETRY_MS, ServerLimits, Site, conventions, cross_origin};

/// The memory that a header map takes for each entry of its capacity.
const HEADER_BYTES: usize = 112;
/// A reply to a `GET` that is no longer than this goes ahead of the long ones.
const SHORT_REPLY_BYTES: u64 = 4 << 10;
/// A piece that is smaller than its packet's headers, such as a heartbeat, does not wait for the uplink.
const LEAST_PACED_BYTES: usize = 64;
/// A body is given its time again for each so many bytes that have arrived.
const BYTES_A_WAIT: usize = 1 << 20;
/// How much of an oversized body is read and discarded before the refusal is sent. The next
/// constant is the longest pause allowed in it.
const MOST_DISCARDED_BYTES: u64 = 64 << 20;

/// A request in progress, from its first header until the last of its response has been handed to
/// the connection.
pub(crate) struct Exchange {
    client: Arc<OpenConnection>,
    /// The charge for the request's head. While the response is sent, only the fixed overhead remains.
    charge: Charge,
    is_submission: bool,
}

impl Exchange {
    /// Charges for a request as soon as its headers are read, since many requests may be read
    /// before the first one's task runs.
    pub fn open(client: Arc<OpenConnection>, request: &mut Request<Incoming>) -> Self {
        let is_submission =
            request.method() == Method::POST && request.uri().path().starts_with("/v1/submission");
        client.update_slot(|slot| {
            slot.request_began();
            slot.has_submitted |= is_submission;
            slot.has_read |= !is_submission;
        });
        // The target is copied, since it would keep alive the whole frames that it came in.
        let target = request.uri().to_string();
        *request.uri_mut() = target.parse().unwrap_or_default();
        let headers = request.headers();
        let fields = headers
            .iter()
            .map(|(name, value)| name.as_str().len() + value.len());
        let head = headers.capacity().max(headers.len()) * HEADER_BYTES
            + fields.sum::<usize>()
            + target.len();
        Self {
            charge: client.charge(OVERHEAD_BYTES + head),
            client,
            is_submission,
        }
    }

    /// Reads the whole body before any handler runs, so that no handler waits on a client.
    pub async fn answer(
        self,
        request: Box<Request<Incoming>>,
        site: &Site,
        limits: &ServerLimits,
        backlog: &Backlog,
    ) -> Response<ResponseBody> {
        let is_open_to_pages = conventions::cover(&request);
        let is_post = request.method() == Method::POST;
        let is_http1 = request.version() == Version::HTTP_11;
        let is_submission = self.is_submission;
        // The future is boxed, so that its memory is freed before the handler runs, which may take
        // long.
        let reading = Box::pin(self.read(*request, limits, backlog));
        let mut response = match reading.await {
            Ok(request) => site.answer(*request).await,
            Err(problem) => {
                self.client.update_slot(Slot::request_cut_off);
                Error(problem).into_response()
            }
        };
        instruct_proxies(&mut response);
        response.headers_mut().insert(DATE, date());
        if is_http1 {
            // Unless it is told this, Node's `fetch` hangs up after 4 s, and so calls again in every epoch.
            let idle = format!("timeout={}", limits.idle_timeout.as_secs());
            let idle = idle.try_into().expect("it is plain text");
            response.headers_mut().insert("keep-alive", idle);
        }
        if is_open_to_pages {
            cross_origin::allow(response.headers_mut());
        }
        let recipe = response.extensions_mut().remove();
        let is_short = matches!(response.size_hint().exact(), Some(..=SHORT_REPLY_BYTES));
        let kind = match (is_submission, is_post || is_short) {
            (true, _) => Kind::Receipt,
            (false, true) => Kind::Answer,
            (false, false) => Kind::Read,
        };
        // TCP paces a connection that carries many submitters' receipts.
        let is_shared = is_submission && self.client.sharers.are_many();
        let uplink = site.uplink_to(&self.client).filter(|_| !is_shared);
        let pacing = uplink.map(|it| (it.clone(), kind));
        let mut response = response.map(|body| ResponseBody::new(body, recipe, pacing, self));
        if kind != Kind::Read {
            // The head waits too, so that it shares the body's packet.
            poll_fn(|context| response.body_mut().poll_room(context)).await;
        }
        response
    }

    async fn read(
        &self,
        request: Request<Incoming>,
        limits: &ServerLimits,
        backlog: &Backlog,
    ) -> Result<Box<Request<Body>>, Problem> {
        let (head, body) = request.into_parts();
        let asks_first = head.headers.contains_key(EXPECT);
        let arrived = AtomicUsize::new(0);
        let mut collecting = pin!(self.collect(body, limits.body_bytes, asks_first, &arrived));
        let mut waits = 0;
        loop {
            waits += 1;
            if let Ok(body) = timeout(limits.request_timeout, &mut collecting).await {
                return Ok(Box::new(Request::from_parts(head, Body::from(body?))));
            }
            // The timeout applies only if the socket is empty. If the server has put off reading
            // it, the delay is not the client's fault.
            if !backlog.is_unread() && arrived.load(Relaxed) <= waits * BYTES_A_WAIT {
                let advice = "The body took too long to arrive; send it again.";
                return Err(Problem::new(RequestCode::TooSlow, advice));
            }
        }
    }

    /// Reads the body, up to `limit` bytes. `asks_first` means that the client sent `Expect`, so it
    /// sends its body only once the server begins to read.
    async fn collect(
        &self,
        mut body: Incoming,
        limit: usize,
        asks_first: bool,
        arrived: &AtomicUsize,
    ) -> Result<Bytes, Problem> {
        // The charge goes with the body, which a handler's work may hold after the client has gone.
        let (mut bytes, mut more) = (Buffer::new(limit, self.client.charge(0)), Bytes::new());
        loop {
            let length = bytes.len() + more.len();
            if body.size_hint().lower().saturating_add(length as u64) > limit as u64 {
                if !(asks_first && length == 0) {
                    discard(body).await;
                }
                let advice =
                    format!("A request may be {limit} bytes at most; split it into several.");
                return Err(Problem::new(RefusalCode::TooLarge, advice));
            }
            let added = bytes.extend(&std::mem::take(&mut more));
            added.map_err(|_| BusyReason::QueueFull.retry_after(RETRY_MS))?;
            if arrived.swap(length, Relaxed) / BYTES_A_WAIT < length / BYTES_A_WAIT {
                self.client.update_slot(Slot::made_progress);
            }
            let Some(frame) = body.frame().await else {
                return Ok(Bytes::from_owner(bytes));
            };
            let frame = frame.map_err(|_| {
                Problem::new(
                    RefusalCode::Malformed,
                    "The body broke off before its end; send it again.",
                )
            })?;
            more = frame.into_data().unwrap_or_default();
        }
    }
}

/// Our time of day, by which clients hold their votes. HTTP/2 would keep each new value in the connection's
/// table of headers, and so add to its memory, unless it is marked as sensitive.
fn date() -> HeaderValue {
    let mut date = HeaderValue::try_from(httpdate::fmt_http_date(SystemTime::now()))
        .expect("it is plain text");
    date.set_sensitive(true);
    date
}

/// Tells caches to keep no reply, and proxies to pass a stream on as it comes.
///
/// A cache that is told nothing may keep a reply for minutes, and so turn "not final" or "latest"
/// into a wrong answer. Not even a batch may be kept, since a rescue can replace it.
fn instruct_proxies(response: &mut Response<Body>) {
    let is_stream = response.body().size_hint().exact().is_none();
    let headers = response.headers_mut();
    // A proxy that compresses a stream holds its lines back, like one that buffers it.
    let rule = if is_stream {
        headers.insert("x-accel-buffering", HeaderValue::from_static("no"));
        "no-store, no-transform"
    } else {
        "no-store"
    };
    headers.insert(CACHE_CONTROL, HeaderValue::from_static(rule));
}

/// Reads the rest of a body that is too large, and throws it away.
///
/// Most clients send a whole body before they read the reply. If the connection were closed under
/// them, they would see a broken pipe and never learn why.
async fn discard(mut body: Incoming) {
    let mut room = MOST_DISCARDED_BYTES;
    while body.size_hint().lower() < room
        && let Ok(Some(Ok(frame))) = timeout(DISCARD_PATIENCE, body.frame()).await
    {
        room = room.saturating_sub(frame.into_data().map_or(0, |data| data.len() as u64));
    }
}

impl Drop for Exchange {
    fn drop(&mut self) {
        self.client.update_slot(Slot::request_ended);
    }
}

/// A response's body on its way to the client.
pub(crate) struct ResponseBody {
    body: Body,
    unsent: Bytes,
    /// How much is yet to be handed to the connection, if the body's length is known.
    left: Option<u64>,
    /// Closes once the connection has sent all that was taken from the body. No more is taken until
    /// then, or HTTP/2 would queue hundreds of kilobytes for a slow reader.
    sending: Option<oneshot::Receiver<()>>,
    /// The uplink that it waits for, unless it goes at once.
    pacing: Option<(Arc<Uplink>, Kind)>,
    room: Room,
    exchange: Exchange,
}

/// The uplink's room for a response's next piece.
enum Room {
    Unasked,
    Awaited(oneshot::Receiver<()>),
    Given,
}

impl ResponseBody {
    fn new(
        body: Body,
        recipe: Option<Recipe>,
        pacing: Option<(Arc<Uplink>, Kind)>,
        mut exchange: Exchange,
    ) -> Self {
        exchange.charge = exchange.client.charge(OVERHEAD_BYTES);
        let mut this = Self {
            left: body.size_hint().exact(),
            body,
            unsent: Bytes::new(),
            sending: None,
            pacing,
            room: Room::Unasked,
            exchange,
        };
        // A body of known length is in memory already. It is charged now, since it may not be polled
        // until the client has room to receive it.
        let context = &mut Context::from_waker(Waker::noop());
        if this.body.size_hint().lower() > 0
            && let Poll::Ready(Some(Ok(frame))) = Pin::new(&mut this.body).poll_frame(context)
        {
            let whole = frame.into_data().unwrap_or_default();
            let (first, rest) = match recipe {
                Some(recipe) => recipe.split(whole),
                None => (whole, None),
            };
            if let Some(rest) = rest {
                this.body = rest.into_body();
            }
            this.hold(first);
        }
        this
    }

    /// Waits until the uplink has room for the next piece.
    fn poll_room(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let bytes = self.unsent.len().min(PIECE_BYTES);
        if let (Room::Unasked, Some((uplink, kind))) = (&self.room, &self.pacing)
            && bytes >= LEAST_PACED_BYTES
            && let Some(wait) = uplink.ask(&self.exchange.client, *kind, bytes)
        {
            self.room = Room::Awaited(wait);
        }
        if let Room::Awaited(wait) = &mut self.room {
            _ = ready!(Pin::new(wait).poll(context));
        }
        self.room = Room::Given;
        Poll::Ready(())
    }

    /// Takes the next bytes to send, and charges for them.
    fn hold(&mut self, bytes: Bytes) {
        let client = &self.exchange.client;
        // The stream's state lasts until these bytes are sent, which may be after this answer ends.
        let _charge = client.charge_reply(&bytes, OVERHEAD_BYTES);
        let _sending;
        (_sending, self.sending) = (!self.body.is_end_stream()).then(oneshot::channel).unzip();
        self.unsent = Bytes::from_owner(Charged {
            bytes,
            _charge,
            _sending,
        });
        if !self.body.is_end_stream() {
            // Renew the charge, so that a long stream whose reader keeps up does not look like old
            // memory and get evicted.
            self.exchange.charge = client.charge(OVERHEAD_BYTES);
        }
    }
}

/// Bytes that stay charged until the last reference to them, in whatever buffer, is gone.
struct Charged {
    bytes: Bytes,
    _charge: Charge,
    _sending: Option<oneshot::Sender<()>>,
}

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl HttpBody for ResponseBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Self::Error>>> {
        let this = self.get_mut();
        if this.unsent.is_empty() {
            if let Some(sending) = &mut this.sending {
                _ = ready!(Pin::new(sending).poll(context));
                this.sending = None;
            }
            let Some(frame) = ready!(Pin::new(&mut this.body).poll_frame(context)?) else {
                return Poll::Ready(None);
            };
            this.hold(frame.into_data().unwrap_or_default());
        }
        ready!(this.poll_room(context));
        this.room = Room::Unasked;
        (this.exchange.client).update_slot(Slot::made_progress);
        let piece = this.unsent.len().min(PIECE_BYTES);
        this.left = this.left.map(|left| left - piece as u64);
        Poll::Ready(Some(Ok(Frame::data(this.unsent.split_to(piece)))))
    }

    fn is_end_stream(&self) -> bool {
        self.left == Some(0)
    }

    fn size_hint(&self) -> SizeHint {
        self.left.map(SizeHint::with_exact).unwrap_or_default()
    }
}
