//! The route for signed look-ups in the registry.

use std::sync::Arc;

use axum::Extension;
use axum::body::Bytes;
use axum::extract::State;
use axum::response::Response;
use tidemark_http::{Account, BatchReader, Format, Result};
use tidemark_types::api::{NumbersReply, NumbersRequest, Problem};
use tidemark_types::{RefusalCode, SecretKey};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::backend::Backend;

struct Witness {
    validator: Arc<dyn Backend>,
    reader: Arc<BatchReader>,
    key: SecretKey,
}

/// An observer has no key, and so lacks the route.
pub(super) fn routes(
    validator: Arc<dyn Backend>,
    reader: Arc<BatchReader>,
    key: Option<SecretKey>,
) -> OpenApiRouter {
    key.map_or_else(OpenApiRouter::new, |key| {
        let witness = Witness {
            validator,
            reader,
            key,
        };
        let routes = OpenApiRouter::new().routes(routes!(numbers));
        routes.with_state(Arc::new(witness))
    })
}

/// The numbers of keys and projects, with this validator's signature. Believe what f + 1 sign.
#[utoipa::path(post, path = "/v1/numbers", request_body = NumbersRequest, responses(
    (status = 200, description = "The numbers.", body = NumbersReply),
    (status = "default", description = "`malformed`, `too_large`, `recovering` or `busy`.", body = Problem),
))]
async fn numbers(
    State(witness): State<Arc<Witness>>,
    Extension(account): Extension<Account>,
    format: Format,
    body: Bytes,
) -> Result<Response> {
    let reader = witness.reader.clone();
    let answer = move || {
        let request: NumbersRequest = format.parse(&body)?;
        if request.count() > NumbersRequest::MOST {
            let advice = format!("Ask for at most {} numbers at once.", NumbersRequest::MOST);
            return Err(Problem::new(RefusalCode::TooLarge, advice).into());
        }
        // The eras come first, so that a registry from before a rescue is not signed as one from after it.
        let (eras, membership) = (
            witness.validator.history().genesis(),
            witness.reader.membership()?,
        );
        Ok(format.reply(&request.answer(&membership, &eras, &witness.key)))
    };
    reader.pool.run(&account, answer).await
}
