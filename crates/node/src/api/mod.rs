//! A validator's HTTP API. `docs/api.md` describes it, and `/openapi.json` is generated from the
//! handlers here, including their doc comments.
//!
//! Submitting runs on the API's own threads, and does not touch the disk. Reading runs on a small
//! separate pool, or in short turns between other tasks, so no amount of reading can hold up a
//! receipt.

mod amend;
mod attestations;
mod numbers;
mod offers;
mod operate;
mod outcomes;
mod outlines;
mod page;
mod read;
mod redeem;
mod settlement;
mod shelf;
mod state;
mod submit;
#[cfg(test)]
mod tests;
mod uploads;
mod wanted;
mod worth;

use std::sync::Arc;

use tidemark_http::{BatchReader, Line, Pool, Ports, Ration, ServerLimits, Site};
use tidemark_types::SecretKey;
use tidemark_types::api::Addresses;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use self::shelf::BatchLender;
use self::state::Api;
use self::worth::RecentReceipts;
use crate::Handle;

/// How many wasted submissions (forgeries and replays) clients may send in a second, for each
/// thread that checks signatures. If all are forgeries, finding them takes about a tenth of those
/// threads' time.
const WASTE_PER_THREAD: u32 = 1250;

/// Serves the API until `stop` resolves.
pub async fn serve(
    ports: Ports,
    validator: Handle,
    addresses: Option<Addresses>,
    key: Option<SecretKey>,
    threads: usize,
    stop: impl Future<Output = ()>,
) {
    let router = router(
        BatchReader::new(validator.clone()),
        validator.clone(),
        addresses,
        key,
        threads,
    );
    let count_busy = move |reason| validator.count_busy(reason);
    tidemark_http::serve(ports, router, ServerLimits::default(), count_busy, stop).await;
}

fn router(
    reader: Arc<BatchReader>,
    validator: Handle,
    addresses: Option<Addresses>,
    key: Option<SecretKey>,
    threads: usize,
) -> Site {
    let (title, submitting) = if validator.report.is_observer() {
        ("Tidemark observer", OpenApiRouter::new())
    } else {
        let many = OpenApiRouter::new().routes(routes!(submit::submit_many));
        (
            "Tidemark validator",
            many.routes(routes!(submit::submit_one))
                .routes(routes!(amend::amend))
                .routes(routes!(redeem::redeem)),
        )
    };
    let numbers = numbers::routes(validator.clone(), reader.clone(), key);
    let api = Api {
        shelf: BatchLender::new(validator.clone(), reader.clone()),
        validator,
        addresses,
        reader: reader.clone(),
        reports: Line::new(1),
        offers: offers::Offers::new(),
        amendments: Pool::new(1),
        redemptions: Pool::new(1),
        ration: Ration::new(WASTE_PER_THREAD.saturating_mul(threads as u32)),
        receipted: RecentReceipts::new(),
    };
    let routes = submitting
        .routes(routes!(outcomes::outcomes))
        .routes(routes!(read::fate))
        .routes(routes!(read::entries))
        .routes(routes!(read::binary))
        .routes(routes!(outlines::outline))
        .routes(routes!(attestations::attestation))
        .routes(routes!(attestations::signature_parts))
        .routes(routes!(settlement::settlement))
        .routes(routes!(wanted::wanted, wanted::offer))
        .routes(routes!(wanted::offer_piece))
        .routes(routes!(operate::directory))
        .routes(routes!(operate::status))
        .routes(routes!(operate::evidence))
        .routes(routes!(operate::readyz))
        .routes(routes!(operate::metrics))
        .with_state(Arc::new(api))
        .merge(numbers)
        .merge(tidemark_http::batch_routes(reader.clone()));
    tidemark_http::finish(title, routes.merge(page::routes().into())).naming_the_era(reader)
}
