//! The routes by which a rescue's signers leave the entries of the log's last batches.
//!
//! The rescued mesh needs those to list nothing twice, and the one disk that has them may start late.

use axum::body::Bytes;
use serde::Deserialize;
use tidemark_http::{Json, Path, Query, Result, malformed};
use tidemark_types::api::{AnchorReply, Deposit, Problem, RequestCode};
use tidemark_types::{Entries, Epoch, RefusalCode};
use utoipa::IntoParams;

use super::call::{AnchorApi, Call, Threads};
use super::disk_problems::{cannot_keep, unreadable};

/// Checking entries takes about 60 bytes of memory for each, so more than these must come in parts.
const MOST_AT_ONCE: u32 = 1_500_000;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Which {
    /// Which run of 131,072 entries, counted from 0. Without it, all of them at once.
    part: Option<u32>,
}

/// Offers the entries of one of the log's last batches, for the validators to fetch after a rescue.
#[utoipa::path(
    post,
    path = "/v1/entries/{epoch}",
    params(("epoch" = Epoch, Path), Which),
    request_body(
        description = "The entries, as in a batch's binary form. A part has its Merkle path before them.",
        content_type = "application/octet-stream",
    ),
    responses(
        (status = 200, description = "They are on the log's disk.", body = AnchorReply),
        (status = "default", description = "`malformed`, `too_large`, `stale`, `unreadable` or `busy`.", body = Problem),
    ),
)]
pub(super) async fn offer_entries(
    call: Call,
    Path(epoch): Path<Epoch>,
    Query(Which { part }): Query<Which>,
    body: Bytes,
) -> Result<Json> {
    let (log, next) = (&call.api.log, call.api.log.next());
    let last = Deposit::last_anchored(log.genesis(), next);
    if !last.contains(&epoch) {
        let advice = "That is not one of the log's last batches; sign afresh.";
        return Err(Problem::new(RequestCode::Stale, advice).into());
    }
    if body.len() > Entries::MOST_PART_BYTES {
        return Err(RefusalCode::TooLarge.into());
    }
    let take = move |AnchorApi { log, .. }: &AnchorApi| {
        let header = log.batches.read(epoch).map_err(unreadable)?.batch.header;
        let entries = match part {
            Some(part) => header.read_part(part, &body),
            None if header.entries.count <= MOST_AT_ONCE => header.read_entries(&body),
            None => return Err(RefusalCode::TooLarge.into()),
        };
        let bytes = entries.map_err(malformed)?.to_bytes();
        let kept = log.survivors.add_entries(epoch, part, &bytes, last.start);
        kept.map_err(cannot_keep)?;
        Ok(Json::of(&AnchorReply { next }))
    };
    call.run(Threads::LongOffers, take).await
}

/// The entries of one batch, if they were left for a rescue.
#[utoipa::path(
    get,
    path = "/v1/entries/{epoch}",
    params(("epoch" = Epoch, Path), Which),
    responses(
        (status = 200, description = "The entries, as in a batch's binary form, or nothing.", content_type = "application/octet-stream"),
        (status = "default", description = "`malformed`, `unreadable` or `busy`.", body = Problem),
    ),
)]
pub(super) async fn left_entries(
    call: Call,
    Path(epoch): Path<Epoch>,
    Query(Which { part }): Query<Which>,
) -> Result<Vec<u8>> {
    let read = move |this: &AnchorApi| {
        Ok(this
            .log
            .survivors
            .entries(epoch, part)
            .map_err(cannot_keep)?)
    };
    call.run(Threads::Reads, read).await
}
