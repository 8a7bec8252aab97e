//! The route `/v1/stream`. Each line is a [read](crate::reads) of one batch, which all the readers that
//! have got so far share. So thousands of streams cost the validator a few requests an epoch.

use std::sync::Arc;

use axum::Extension;
use axum::extract::State;
use axum::response::IntoResponse;
use serde::de::DeserializeOwned;
use tidemark_http::{
    Account, Audience, BatchQuery, HEARTBEAT, LineSource, Lines, Query, Result, StreamQuery,
    stream_of, take_place,
};
use tidemark_types::api::{BatchReply, RequestCode};
use tidemark_types::{Epoch, Project, ProjectId, RefusalCode};
use tokio::time::timeout;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::contact::unreachable;
use crate::following::Following;
use crate::reads::Reads;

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
        let json = self.reads.get(account, self.reads.question(target)?);
        serde_json::from_slice(&json.await?).map_err(|_| unreachable().into())
    }

    async fn project_number(&self, account: &Account, project: &str) -> Result<ProjectId> {
        if let Some(founding) = self.following.genesis.registry().find_project(project) {
            return Ok(founding.project);
        }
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
    let is_behind = from.is_some_and(|from| next.is_none_or(|next| from < next.minus(1)));
    let place = take_place(&streams.audience, &account, is_behind)?;
    let part = match (project, detail.results()) {
        (Some(it), _) => format!("/results/{}", streams.project_number(&account, &it).await?),
        (None, false) => "?results=false".into(),
        (None, true) => String::new(),
    };
    let first = match from {
        Some(from) => from,
        None => streams.next_epoch(&account).await?,
    };
    // If the first batch cannot be had, the reader is told why.
    if next.is_none_or(|next| first < next) {
        streams.reads.require_final(&account, first).await?;
    }
    let source = FromValidator {
        streams,
        account,
        part,
    };
    Ok(stream_of(source, place, first, to))
}

struct FromValidator {
    streams: Arc<Streams>,
    account: Account,
    /// What follows a batch's path, to give the part of it that the reader wants.
    part: String,
}

impl LineSource for FromValidator {
    async fn lines(&self, first: Epoch, _last: Epoch) -> Result<Option<Lines>> {
        let Streams {
            reads, following, ..
        } = &*self.streams;
        // Without news from the validator we still try, and the stream ends where its batches do.
        if (timeout(HEARTBEAT, following.until_final(first)).await).is_err() {
            return Ok(None);
        }
        let question = reads.question(&format!("/v1/batches/{first}{}", self.part))?;
        let question = question.for_a_stream();
        let bytes = reads.get(&self.account, question.clone()).await?;
        Ok(Some(Lines {
            recipe: reads.recipe(&self.account, question, &bytes),
            bytes,
            next: first.next(),
        }))
    }
}
