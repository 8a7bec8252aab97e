//! The routes by which a rescue's signers leave the entries of the log's last batches.
//!
//! The rescued mesh needs those to list nothing twice, and the one disk that has them may start late.

use std::sync::Arc;

use axum::Extension;
use axum::body::Bytes;
use axum::extract::State;
use tidemark_http::{Account, BatchReader, Json, Path, Pool, Result, malformed};
use tidemark_types::api::{AnchorReply, Deposit, Problem, RequestCode};
use tidemark_types::{Epoch, RefusalCode};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::disk_problems::{cannot_keep, unreadable};
use crate::log::Log;

/// Checking entries takes about 60 bytes of memory for each.
const MOST_ENTRIES: u32 = 1_500_000;

pub(super) struct EntriesApi {
    pub log: Arc<Log>,
    pub reader: Arc<BatchReader>,
    pub long_offers: Arc<Pool>,
}

impl EntriesApi {
    pub fn routes(self) -> OpenApiRouter {
        let routes = OpenApiRouter::new().routes(routes!(offer_entries, left_entries));
        routes.with_state(Arc::new(self))
    }
}

/// Offers the entries of one of the log's last batches, for the validators to fetch after a rescue.
#[utoipa::path(
    post,
    path = "/v1/entries/{epoch}",
    params(("epoch" = Epoch, Path)),
    request_body(
        description = "The entries, as in a batch's binary form.",
        content_type = "application/octet-stream",
    ),
    responses(
        (status = 200, description = "They are on the log's disk.", body = AnchorReply),
        (status = "default", description = "`malformed`, `too_large`, `stale`, `unreadable` or `busy`.", body = Problem),
    ),
)]
async fn offer_entries(
    State(service): State<Arc<EntriesApi>>,
    Extension(account): Extension<Account>,
    Path(epoch): Path<Epoch>,
    body: Bytes,
) -> Result<Json> {
    let (log, next) = (service.log.clone(), service.log.next());
    let last = Deposit::last_anchored(log.genesis(), next);
    if !last.contains(&epoch) {
        let advice = "That is not one of the log's last batches; sign afresh.";
        return Err(Problem::new(RequestCode::Stale, advice).into());
    }
    if body.len() > Deposit::MOST_ENTRIES_BYTES {
        return Err(RefusalCode::TooLarge.into());
    }
    let take = move || {
        let header = log.batches.read(epoch).map_err(unreadable)?.batch.header;
        if header.entries.count > MOST_ENTRIES {
            return Err(RefusalCode::TooLarge.into());
        }
        let entries = header.read_entries(&body).map_err(malformed)?;
        let kept = (log.survivors).add_entries(epoch, &entries.to_bytes(), last.start);
        kept.map_err(cannot_keep)?;
        Ok(Json::of(&AnchorReply { next }))
    };
    service.long_offers.run(&account, take).await
}

/// The entries of one batch, if they were left for a rescue.
#[utoipa::path(
    get,
    path = "/v1/entries/{epoch}",
    params(("epoch" = Epoch, Path)),
    responses(
        (status = 200, description = "The entries, as in a batch's binary form, or nothing.", content_type = "application/octet-stream"),
        (status = "default", description = "`malformed`, `unreadable` or `busy`.", body = Problem),
    ),
)]
async fn left_entries(
    State(service): State<Arc<EntriesApi>>,
    Extension(account): Extension<Account>,
    Path(epoch): Path<Epoch>,
) -> Result<Vec<u8>> {
    let log = service.log.clone();
    let read = move || Ok(log.survivors.entries(epoch).map_err(cannot_keep)?);
    service.reader.pool.run(&account, read).await
}
