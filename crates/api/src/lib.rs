//! A validator's HTTP API. `docs/api.md` describes it, and `/openapi.json` is generated from the
//! handlers here, including their doc comments.
//!
//! Submitting runs on the API's own threads, and does not touch the disk. Reading runs on a small
//! separate pool, or in short turns between other tasks, so no amount of reading can hold up a
//! receipt.
//!
//! The routes reach the process that serves them only through two traits. Those that take submissions
//! need an [`Intake`], so a process with no key and no history can serve them. The rest need a [`Backend`].

mod amend;
mod attestations;
mod backend;
mod deposits;
mod numbers;
mod operate;
mod outcomes;
mod outlines;
mod page;
mod read;
mod redeem;
mod settlement;
mod shelf;
mod state;
mod statement;
mod submit;
pub mod timers;
mod wanted;

use std::sync::Arc;

use tidemark_http::{BatchReader, Line, Pool, Site};
use tidemark_types::SecretKey;
use tidemark_types::api::Addresses;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

pub use self::backend::{Backend, Intake};
pub use self::deposits::{Deposit, Deposits};
pub use self::outcomes::read_outcomes_request;
pub use self::read::unreadable;
use self::shelf::BatchLender;
use self::state::Api;
pub use self::statement::{MOST_AHEAD, read_statement_request};
pub use self::submit::submit_routes;

/// Every route of a validator, or of an observer, which has no `intake` and no `key`.
pub fn router(
    reader: Arc<BatchReader>,
    validator: Arc<dyn Backend>,
    intake: Option<Arc<dyn Intake>>,
    addresses: Option<Addresses>,
    key: Option<SecretKey>,
    threads: usize,
) -> Site {
    let (title, amending, submitting) = match intake {
        None => (
            "Tidemark observer",
            OpenApiRouter::new(),
            OpenApiRouter::new(),
        ),
        Some(intake) => (
            "Tidemark validator",
            OpenApiRouter::new()
                .routes(routes!(amend::amend))
                .routes(routes!(redeem::redeem)),
            submit_routes(intake, threads),
        ),
    };
    let numbers = numbers::routes(validator.clone(), reader.clone(), key);
    let statements = statement::routes(validator.clone());
    let api = Api {
        shelf: BatchLender::new(validator.clone(), reader.clone()),
        validator,
        addresses,
        reader: reader.clone(),
        reports: Line::new(1),
        amendments: Pool::new(1),
        redemptions: Pool::new(1),
    };
    let routes = amending
        .routes(routes!(outcomes::outcomes))
        .routes(routes!(read::fate))
        .routes(routes!(read::entries))
        .routes(routes!(read::binary))
        .routes(routes!(outlines::outline))
        .routes(routes!(attestations::attestation))
        .routes(routes!(attestations::signature_parts))
        .routes(routes!(settlement::settlement))
        .routes(routes!(wanted::wanted))
        .routes(routes!(operate::directory))
        .routes(routes!(operate::status))
        .routes(routes!(operate::evidence))
        .routes(routes!(operate::readyz))
        .routes(routes!(operate::metrics))
        .with_state(Arc::new(api))
        .merge(submitting)
        .merge(numbers)
        .merge(statements)
        .merge(tidemark_http::batch_routes(reader.clone()));
    tidemark_http::finish(title, routes.merge(page::routes().into())).naming_the_era(reader)
}
