//! The routes by which a rescue's signers leave the entries of the log's last batches.
//!
//! The rescued mesh needs those to list nothing twice, and the one disk that has them may start late.

use axum::body::Bytes;
use tidemark_http::{Json, Path, Result, malformed};
use tidemark_types::api::{AnchorReply, Deposit, Problem, RequestCode};
use tidemark_types::{Epoch, RefusalCode};

use super::call::{AnchorApi, Call, Threads};
use super::disk_problems::{cannot_keep, unreadable};

/// Checking entries takes about 60 bytes of memory for each.
const MOST_ENTRIES: u32 = 1_500_000;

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
pub(super) async fn offer_entries(
    call: Call,
    Path(epoch): Path<Epoch>,
    body: Bytes,
) -> Result<Json> {
    let (log, next) = (&call.api.log, call.api.log.next());
    let last = Deposit::last_anchored(log.genesis(), next);
    if !last.contains(&epoch) {
        let advice = "That is not one of the log's last batches; sign afresh.";
        return Err(Problem::new(RequestCode::Stale, advice).into());
    }
    if body.len() > Deposit::MOST_ENTRIES_BYTES {
        return Err(RefusalCode::TooLarge.into());
    }
    let take = move |AnchorApi { log, .. }: &AnchorApi| {
        let header = log.batches.read(epoch).map_err(unreadable)?.batch.header;
        if header.entries.count > MOST_ENTRIES {
            return Err(RefusalCode::TooLarge.into());
        }
        let entries = header.read_entries(&body).map_err(malformed)?;
        let kept = (log.survivors).add_entries(epoch, &entries.to_bytes(), last.start);
        kept.map_err(cannot_keep)?;
        Ok(Json::of(&AnchorReply { next }))
    };
    call.run(Threads::LongOffers, take).await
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
pub(super) async fn left_entries(call: Call, Path(epoch): Path<Epoch>) -> Result<Vec<u8>> {
    let read =
        move |this: &AnchorApi| Ok(this.log.survivors.entries(epoch).map_err(cannot_keep)?);
    call.run(Threads::Reads, read).await
}
