//! One request and its answer, with the memory of both charged to the client.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use axum::Router;
use axum::body::{Body, Bytes};
use axum::response::IntoResponse;
use http_body_util::BodyExt;
use hyper::body::{Body as HttpBody, Frame, Incoming, SizeHint};
use hyper::{Request, Response};
use tidemark_types::RefusalCode;
use tidemark_types::api::{Problem, RequestCode};
use tokio::time::timeout;
use tower_service::Service;

use crate::clients::{Charge, Seat};
use crate::{Error, Limits};

/// Roughly what a request costs besides its body: its task, its headers, its stream's state.
const OVERHEAD_BYTES: usize = 4096;
/// Answers go out in pieces of this size, each of which counts as progress.
const PIECE_BYTES: usize = 64 * 1024;

/// Reads the whole body before any handler runs, so that no handler waits on a client.
pub(crate) async fn exchange(
    request: Request<Incoming>,
    mut router: Router,
    seat: Arc<Seat>,
    limits: Limits,
) -> Response<Answer> {
    seat.client.made_progress();
    let stale = seat.client.is_stale();
    let (head, body) = request.into_parts();
    let mut charges = Vec::new();
    let overhead = seat.charge(OVERHEAD_BYTES);
    let reading = read(body, limits.body_bytes, |bytes| charges.push(seat.charge(bytes)));
    let body = timeout(limits.request_timeout, reading).await.unwrap_or_else(|_| {
        Err(Problem::new(RequestCode::TooSlow, "The body took too long to arrive; send it again."))
    });
    let response = match body {
        Ok(_) if stale => Error::from(RefusalCode::Busy.retry_after(1000)).into_response(),
        Ok(body) => {
            let Ok(response) = router.call(Request::from_parts(head, Body::from(body))).await;
            response
        }
        Err(problem) => Error(problem).into_response(),
    };
    response.map(|body| Answer { body, unsent: Bytes::new(), seat, overhead })
}

/// Collects a body, calling `grew` with each amount of memory that it takes.
async fn read(
    mut body: Incoming,
    limit: usize,
    mut grew: impl FnMut(usize),
) -> Result<Vec<u8>, Problem> {
    let mut bytes = Vec::new();
    loop {
        if body.size_hint().lower().saturating_add(bytes.len() as u64) > limit as u64 {
            let advice = format!("A request may be {limit} bytes at most; split it into several.");
            return Err(Problem::new(RefusalCode::TooLarge, advice));
        }
        let Some(frame) = body.frame().await else { return Ok(bytes) };
        let frame = frame.map_err(|_| {
            Problem::new(
                RefusalCode::Malformed,
                "The body broke off before its end; send it again.",
            )
        })?;
        let before = bytes.capacity();
        bytes.extend_from_slice(&frame.into_data().unwrap_or_default());
        if bytes.capacity() > before {
            grew(bytes.capacity() - before);
        }
    }
}

/// A response's body on its way to the client.
pub(crate) struct Answer {
    body: Body,
    unsent: Bytes,
    seat: Arc<Seat>,
    overhead: Charge,
}

/// Bytes that stay charged until the last reference to them, in whatever buffer, is gone.
struct Charged {
    bytes: Bytes,
    _charge: Charge,
}

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl HttpBody for Answer {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Self::Error>>> {
        let this = self.get_mut();
        if this.unsent.is_empty() {
            let Some(frame) = ready!(Pin::new(&mut this.body).poll_frame(context)?) else {
                return Poll::Ready(None);
            };
            let bytes = frame.into_data().unwrap_or_default();
            let charge = this.seat.charge(bytes.len());
            this.unsent = Bytes::from_owner(Charged { bytes, _charge: charge });
            if !this.body.is_end_stream() {
                // A follower that keeps up must not look like the oldest holder of memory.
                this.overhead = this.seat.charge(OVERHEAD_BYTES);
            }
        }
        this.seat.client.made_progress();
        let piece = this.unsent.len().min(PIECE_BYTES);
        Poll::Ready(Some(Ok(Frame::data(this.unsent.split_to(piece)))))
    }

    fn is_end_stream(&self) -> bool {
        self.unsent.is_empty() && self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        let exact = self.body.size_hint().exact();
        exact.map(|rest| SizeHint::with_exact(rest + self.unsent.len() as u64)).unwrap_or_default()
    }
}
