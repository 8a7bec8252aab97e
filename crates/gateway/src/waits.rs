//! Waits at the validator for an epoch's statement or settlement, in one request for all clients.
//!
//! So however many clients wait, and for however long, the validator holds one request for each epoch.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Bytes;
use axum::http::header::CONTENT_TYPE;
use axum::http::{Request, Response};
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tidemark_api::timers::OUTCOME_WAIT;
use tidemark_http::{Account, Result};
use tidemark_types::api::{BINARY, Problem, StatementRequest};
use tidemark_types::{Epoch, SubmitterId, encode};
use tokio::time::{Instant, timeout};

use crate::metrics::{Metrics, Traffic};
use crate::upstream::{QUEUED_BYTES, Validator};

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Awaited {
    Statement(Epoch),
    Settlement(Epoch),
}

impl Awaited {
    /// A request that the validator holds for [`OUTCOME_WAIT`] at most.
    fn request(self) -> Request<Bytes> {
        let request = match self {
            Self::Statement(epoch) => {
                let submitters = vec![SubmitterId(u32::MAX)];
                let request = Request::post("/v1/statement").header(CONTENT_TYPE, BINARY);
                request.body(encode(&StatementRequest { epoch, submitters }).into())
            }
            Self::Settlement(epoch) => {
                let wait_ms = OUTCOME_WAIT.as_millis();
                let target = format!("/v1/batches/{epoch}/settlement?wait_ms={wait_ms}");
                Request::get(target).body(Bytes::new())
            }
        };
        request.expect("its parts are constants and numbers")
    }
}

/// It gives `None` if the validator's time for that request ran out.
type Wait = Shared<BoxFuture<'static, Option<std::result::Result<Arc<Response<Bytes>>, Problem>>>>;

pub struct Waits {
    validator: Arc<Validator>,
    under_way: Mutex<HashMap<Awaited, Wait>>,
    traffic: Traffic,
}

impl Waits {
    pub fn new(validator: Arc<Validator>, metrics: &Metrics) -> Arc<Self> {
        Arc::new(Self {
            validator,
            under_way: Mutex::default(),
            traffic: metrics.traffic("waits"),
        })
    }

    /// The validator's reply, or `None` if it is still waiting when this client's `patience` ends.
    pub async fn until(
        self: &Arc<Self>,
        account: &Account,
        awaited: Awaited,
        patience: Duration,
    ) -> Result<Option<Arc<Response<Bytes>>>> {
        self.traffic.from_clients.inc();
        let reply = async {
            loop {
                let under_way = self.under_way.lock().get(&awaited).cloned();
                let wait = match under_way {
                    Some(wait) => wait,
                    None => Box::pin(self.begin(account, awaited)).await?,
                };
                if let Some(reply) = wait.await {
                    return Ok(reply?);
                }
            }
        };
        timeout(patience, reply).await.ok().transpose()
    }

    async fn begin(self: &Arc<Self>, account: &Account, awaited: Awaited) -> Result<Wait> {
        let (queue, _charge) = (&self.validator.waits, account.charge(QUEUED_BYTES));
        let turn = queue.turn(std::slice::from_ref(account)).await?;
        let mut under_way = self.under_way.lock();
        let wait = under_way.entry(awaited).or_insert_with(|| {
            self.traffic.to_validator.inc();
            let (this, began) = (self.clone(), Instant::now());
            let reply = queue.send(turn, awaited.request());
            let task = tokio::spawn(async move {
                let reply = reply.await;
                this.under_way.lock().remove(&awaited);
                (began.elapsed() < OUTCOME_WAIT).then(|| reply.map(Arc::new).map_err(|it| it.0))
            });
            // The task is cancelled only when the process is stopping.
            let stopping = |_| Some(Err(crate::contact::unreachable()));
            task.map(move |it| it.unwrap_or_else(stopping))
                .boxed()
                .shared()
        });
        Ok(wait.clone())
    }
}
