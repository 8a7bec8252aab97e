//! The routes for operators and their tools: the status, the metrics, readiness, evidence of forks,
//! and the directory of URLs.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Extension;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use tidemark_history::urls::named_urls;
use tidemark_http::{Account, Json, Result, Turn};
use tidemark_types::api::{Addresses, PREFER_MINIMAL, Problem, RequestCode, Status, Url};
use tidemark_types::{Evidence, RefusalCode, api};

use super::state::Api;

/// The URLs of a network's servers, which need not be trusted.
#[derive(serde::Serialize, utoipa::ToSchema)]
struct Directory {
    #[serde(flatten)]
    founding: Addresses,
    /// The base URL of each validator of the newest committee, by its name.
    committee: BTreeMap<String, String>,
}

/// The URLs of all the validators and of the anchor log, if this validator's operator publishes
/// them.
#[utoipa::path(get, path = "/v1/directory", responses(
    (status = 200, description = "The URLs.", body = Directory),
    (status = "default", description = "`not_found`.", body = Problem),
))]
pub(super) async fn directory(State(api): State<Arc<Api>>) -> Result<Json> {
    let advice = "This validator publishes no directory; try another, or use a mesh.json.";
    let founding = api
        .addresses
        .clone()
        .ok_or(Problem::new(RequestCode::NotFound, advice))?;
    let genesis = api.validator.history().genesis();
    let committee = named_urls(&genesis, genesis.newest(), &founding.validators)
        .map(|(name, url)| (name.clone(), Url::from(url).to_string()))
        .collect();
    Ok(Json::of(&Directory {
        founding,
        committee,
    }))
}

impl Api {
    /// Waits for a turn to render the status or the metrics. That takes as long as writing many
    /// receipts, so only one is rendered before the other tasks get to run again.
    async fn turn_to_report(&self, account: &Account) -> Result<Turn> {
        let turn = self.reports.wait(account, 1).await?;
        tokio::task::yield_now().await;
        Ok(turn)
    }
}

/// How this validator and its peers stand, and its latest epochs.
#[utoipa::path(get, path = "/v1/status", params(
    ("Prefer" = Option<String>, Header, description = "With `return=minimal`, `peers` and `recent` are left empty."),
), responses(
    (status = 200, description = "The status.", body = Status),
    (status = "default", description = "`busy`.", body = Problem),
))]
pub(super) async fn status(
    State(api): State<Arc<Api>>,
    Extension(account): Extension<Account>,
    headers: HeaderMap,
) -> Result<Json> {
    let _turn = api.turn_to_report(&account).await?;
    let mut status = api.validator.status();
    if headers
        .get(PREFER_MINIMAL.0)
        .is_some_and(|it| it == PREFER_MINIMAL.1)
    {
        (status.peers, status.recent) = Default::default();
    }
    Ok(Json::of(&status))
}

/// The newest proof against each validator that has forked its lane. Anyone can verify it.
#[utoipa::path(get, path = "/v1/evidence", responses(
    (status = 200, description = "The evidence.", body = Vec<Evidence>),
    (status = "default", description = "`busy`.", body = Problem),
))]
pub(super) async fn evidence(State(api): State<Arc<Api>>) -> Result<Json> {
    Ok(Json::of(&api.validator.evidence().await?))
}

/// Whether this validator can give receipts, or this observer is up to date.
#[utoipa::path(get, path = "/readyz", responses(
    (status = 200, description = "It can.", body = String),
    (status = 421, description = "`handed_over`: it only observes.", body = Problem),
    (status = 503, description = "`recovering` or `no_quorum`.", body = Problem),
))]
pub(super) async fn readyz(State(api): State<Arc<Api>>) -> Result<&'static str> {
    match api.validator.state() {
        api::State::Ready | api::State::Voting => Ok("ready\n"),
        api::State::Observing if api.validator.is_observer() => Ok("ready\n"),
        api::State::NoQuorum => Err(RefusalCode::NoQuorum.retry_after(1000).into()),
        api::State::Observing => Err(Problem::from(RefusalCode::HandedOver).into()),
        api::State::Barred => {
            let advice = "This validator's lane has forked, and is barred; try another.";
            Err(Problem::new(RefusalCode::Recovering, advice)
                .retry_after(1000)
                .into())
        }
        api::State::Recovering if api.validator.gives_receipts() => {
            let advice = "This validator gives receipts, but its new disk lacks history that few others \
                          hold; replace no other disk, and see \"Replacing a disk\" in docs/operators.md.";
            Err(Problem::new(RefusalCode::Recovering, advice)
                .retry_after(1000)
                .into())
        }
        _ if let Some(why) = api.validator.obstacle() => {
            let advice = format!("This validator is in the committee, but {why}; try another.");
            Err(Problem::new(RefusalCode::Recovering, advice)
                .retry_after(1000)
                .into())
        }
        _ => Err(RefusalCode::Recovering.retry_after(1000).into()),
    }
}

/// Metrics, in Prometheus's text format.
#[utoipa::path(get, path = "/metrics", responses(
    (status = 200, description = "The metrics.", body = String),
    (status = "default", description = "`busy`.", body = Problem),
))]
pub(super) async fn metrics(
    State(api): State<Arc<Api>>,
    Extension(account): Extension<Account>,
) -> Result<impl IntoResponse> {
    let _turn = api.turn_to_report(&account).await?;
    let format = "text/plain; version=0.0.4; charset=utf-8";
    Ok((
        [(CONTENT_TYPE, format)],
        api.validator.metrics().into_boxed_str(),
    ))
}
