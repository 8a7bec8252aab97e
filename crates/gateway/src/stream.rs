//! The route `/v1/stream`. Each line is a [read](crate::reads) of one batch, which all the readers that
//! have got so far share. So thousands of streams cost the validator a few requests an epoch.

use std::convert::Infallible;
use std::sync::Arc;

use axum::Extension;
use axum::body::{Body, Bytes};
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use futures_util::{StreamExt, stream};
use serde::de::DeserializeOwned;
use tidemark_http::{
    Account, Audience, BatchQuery, HEARTBEAT, Place, Query, Result, StreamQuery, take_place,
};
use tidemark_types::api::{BatchReply, RequestCode};
use tidemark_types::{Epoch, Project, ProjectId, RefusalCode};
use tokio::time::timeout;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::following::Following;
use crate::reads::Reads;
use crate::upstream::unreachable;

struct Streams {
    reads: Arc<Reads>,
    following: Following,
    audience: Arc<Audience>,
}

pub fn routes(reads: Arc<Reads>, following: Following) -> OpenApiRouter {
    let streams = Streams {
        reads,
        following,
        audience: Arc::default(),
    };
    let routes = OpenApiRouter::new().routes(routes!(follow));
    routes.with_state(Arc::new(streams))
}

impl Streams {
    async fn read<T: DeserializeOwned>(&self, account: &Account, target: &str) -> Result<T> {
        let json = self.reads.get(account, target).await?;
        serde_json::from_slice(&json).map_err(|_| unreachable().into())
    }

    async fn project_number(&self, account: &Account, project: &str) -> Result<ProjectId> {
        if !Project::is_name(project) && project.parse::<ProjectId>().is_err() {
            return Err(RefusalCode::UnknownProject.into());
        }
        let target = format!("/v1/projects/{project}");
        Ok(self.read::<Project>(account, &target).await?.project)
    }

    async fn next_epoch(&self, account: &Account) -> Result<Epoch> {
        match self.read(account, "/v1/batches/latest?results=false").await {
            Err(error) if error.0.is(RequestCode::NotFinal) => Ok(Epoch(0)),
            latest => latest.map(|it: BatchReply| it.epoch.next()),
        }
    }
}

#[utoipa::path(get, path = "/v1/stream", params(StreamQuery, BatchQuery))]
async fn follow(
    State(streams): State<Arc<Streams>>,
    Extension(account): Extension<Account>,
    Query(StreamQuery { from, to, project }): Query<StreamQuery>,
    Query(detail): Query<BatchQuery>,
) -> Result<impl IntoResponse> {
    let next = streams.following.view().tip.map(|it| it.next);
    let is_behind = from
        .zip(next)
        .is_some_and(|(from, next)| from < next.minus(1));
    let place = take_place(&streams.audience, &account, is_behind)?;
    let part = match (project, detail.results()) {
        (Some(it), _) => format!("/results/{}", streams.project_number(&account, &it).await?),
        (None, false) => "?results=false".into(),
        (None, true) => String::new(),
    };
    let epoch = match from {
        Some(from) => from,
        None => streams.next_epoch(&account).await?,
    };
    let mut cursor = Cursor {
        streams,
        account,
        place,
        part,
        epoch,
        last: to.unwrap_or(Epoch(u64::MAX)),
    };
    // If the first batch cannot be had, the reader is told why.
    let first = match epoch <= cursor.last && next.is_none_or(|next| epoch < next) {
        true => Some(cursor.fetch().await?),
        false => None,
    };
    let rest = stream::unfold(cursor, async |mut it| Some((it.next_line().await?, it)));
    let lines = stream::iter(first).chain(rest).map(Ok::<_, Infallible>);
    Ok((
        [(CONTENT_TYPE, "application/x-ndjson")],
        Body::from_stream(lines),
    ))
}

struct Cursor {
    streams: Arc<Streams>,
    account: Account,
    place: Place,
    /// What follows a batch's path, to give the part of it that the reader wants.
    part: String,
    /// The first epoch not yet sent.
    epoch: Epoch,
    last: Epoch,
}

impl Cursor {
    /// The next line, which may be empty, unless the stream has ended.
    async fn next_line(&mut self) -> Option<Bytes> {
        const EMPTY: Bytes = Bytes::from_static(b"\n");
        if self.epoch > self.last || !self.place.renew() {
            return None;
        }
        let arrival = self.streams.following.until_final(self.epoch);
        // Without news from the validator we still try, and the stream ends where its batches do.
        if timeout(HEARTBEAT, arrival).await.is_err() {
            return Some(EMPTY);
        }
        match self.fetch().await {
            Err(error) => error.0.is(RefusalCode::Busy).then_some(EMPTY),
            Ok(line) => Some(line),
        }
    }

    async fn fetch(&mut self) -> Result<Bytes> {
        let target = format!("/v1/batches/{}{}", self.epoch, self.part);
        let line = self.streams.reads.get(&self.account, &target).await?;
        self.epoch = self.epoch.next();
        Ok(line)
    }
}
