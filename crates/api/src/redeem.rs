//! The route that takes receipts and parcels of the epochs that a rescue reopened or gave up.

use std::sync::Arc;

use axum::Extension;
use axum::body::Bytes;
use axum::extract::State;
use tidemark_http::{Account, Format, Json, Result, malformed};
use tidemark_types::api::{Problem, RedeemReply, RedeemRequest};
use tidemark_types::{Invalid, RefusalCode};

use super::state::Api;

/// Hands in receipts or parcels of epochs that a rescue reopened or gave up, so that a batch lists their votes as late.
///
/// Anyone may, and sending again is always safe. They wait in memory, so send them again every few epochs
/// until the votes are listed.
#[utoipa::path(post, path = "/v1/redemptions", request_body = RedeemRequest, responses(
    (status = 200, description = "They are genuine.", body = RedeemReply),
    (status = "default", description = "`malformed`, `bad_signature`, `too_large` or `busy`.", body = Problem),
))]
pub(super) async fn redeem(
    State(api): State<Arc<Api>>,
    Extension(account): Extension<Account>,
    format: Format,
    body: Bytes,
) -> Result<Json> {
    let validator = api.validator.clone();
    let take = move || {
        let (request, most) = (format.parse::<RedeemRequest>(&body)?, RedeemRequest::MOST);
        if request.receipts.len().max(request.parcels.len()) > most {
            let advice = format!("Send at most {most} receipts and {most} parcels in one request.");
            return Err(Problem::new(RefusalCode::TooLarge, advice).into());
        }
        let genesis = validator.history().genesis();
        let verdict = request.verify(&genesis);
        verdict.map_err(|why| match why {
            Invalid::Coverage => malformed(
                "each must be a parcel or a receipt of an epoch that a rescue reopened or gave up",
            ),
            _ => Problem::new(
                RefusalCode::BadSignature,
                format!("One is not genuine: {why}."),
            ),
        })?;
        let listings = validator.history().listings();
        let unlisted = request
            .claims()
            .filter(|it| listings.may_redeem(&genesis, it))
            .count() as u32;
        if unlisted > 0 {
            validator.redeem(request);
        }
        Ok(Json::of(&RedeemReply { unlisted }))
    };
    api.redemptions.run(&account, take).await
}
