//! The routes by which the log passes on proof that a batch is settled. Readers do not take its word for
//! that, so without its last batch's attestation, those who read from it alone would be one batch behind.
//!
//! The attestation is kept only in memory. The next batch makes it needless.

use axum::body::Bytes;
use tidemark_http::{
    Json, Path, Query, RETRY_MS, Result, SettlementWait, malformed, wait_for_settlement,
};
use tidemark_types::Epoch;
use tidemark_types::api::{AnchorReply, Problem, RequestCode, Settlement};

use super::call::{AnchorApi, Call, Threads};
use super::disk_problems::unreadable;

/// Proof that no rescue will replace a batch: the log's last header if that is a later one, and
/// otherwise the signature of the batch's attestation.
#[utoipa::path(get, path = "/v1/batches/{epoch}/settlement", params(("epoch" = Epoch, Path), SettlementWait), responses(
    (status = 200, description = "The proof.", body = Settlement),
    (status = "default", description = "`not_attested`, `malformed`, `unreadable`, `recovering` or `busy`.", body = Problem),
))]
pub(super) async fn settlement(
    call: Call,
    Path(epoch): Path<Epoch>,
    Query(wait): Query<SettlementWait>,
) -> Result<Json> {
    let (next, attested) = (call.api.log.watch(), call.api.attested.subscribe());
    wait_for_settlement(epoch, next.clone(), attested.clone(), wait.duration()).await;
    let (last, attested) = (next.borrow().minus(1), *attested.borrow());
    match attested {
        _ if last > epoch => {
            call.api.reader.wait_until_it_stands(last).await?;
            let read = move |this: &AnchorApi| {
                let later = this.log.batches.read(last).map_err(unreadable)?.batch;
                Ok(Json::of(&Settlement::Followed(later.into())))
            };
            call.run(Threads::Reads, read).await
        }
        Some((it, signature)) if it == epoch => Ok(Json::of(&Settlement::Attested(signature))),
        _ => {
            let advice = "The anchor log has neither that batch's attestation nor a later batch; \
                          wait, or ask a validator.";
            let problem = Problem::new(RequestCode::NotAttested, advice);
            Err(problem.retry_after(RETRY_MS).into())
        }
    }
}

/// Offers the attestation of the log's last batch.
///
/// That of any other batch is ignored, and so is a second one.
#[utoipa::path(
    post,
    path = "/v1/batches/{epoch}/settlement",
    params(("epoch" = Epoch, Path)),
    request_body(
        description = "The attestation's compressed signature, in 48 bytes.",
        content_type = "application/octet-stream",
    ),
    responses(
        (status = 200, description = "The log has kept it, if it was wanted.", body = AnchorReply),
        (status = "default", description = "`unauthorized`, `malformed`, `unreadable` or `busy`.", body = Problem),
    ),
)]
pub(super) async fn offer_attestation(
    call: Call,
    Path(epoch): Path<Epoch>,
    body: Bytes,
) -> Result<Json> {
    let signature = tidemark_types::decode(&body).map_err(malformed)?;
    let take = move |this: &AnchorApi| {
        let is_known = this.attested.borrow().is_some_and(|it| it.0 == epoch);
        if !is_known && this.log.next().0.checked_sub(1) == Some(epoch.0) {
            let last = this.log.batches.read(epoch).map_err(unreadable)?.batch;
            let advice = "That is not the signature of this batch's attestation.";
            (Settlement::Attested(signature).verify(&this.log.eras(), &last.header))
                .map_err(|_| Problem::new(RequestCode::Unauthorized, advice))?;
            this.attested.send_replace(Some((epoch, signature)));
        }
        Ok(this.reply())
    };
    // One thread does them all, so that a liar's cannot take up those that anchor.
    call.run(Threads::LongOffers, take).await
}
