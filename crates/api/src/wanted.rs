//! The route that lists the old batches which this server cannot find, so that nobody asks it for those.

use std::ops::Range;
use std::sync::Arc;

use axum::extract::State;
use rand::seq::IteratorRandom;
use tidemark_http::Json;
use tidemark_types::Epoch;
use tidemark_types::api::{Problem, Wanted};

use super::state::Api;

/// How many runs of epochs a reply lists.
const MOST_LISTED: usize = 64;

/// Some of the old batches that this server lacks and has not been able to fetch, newest first, and then
/// some of those whose entries it has given up.
#[utoipa::path(get, path = "/v1/wanted", responses(
    (status = 200, description = "Up to 64 runs of epochs.", body = Vec<Wanted>),
    (status = "default", description = "`busy`.", body = Problem),
))]
pub(super) async fn wanted(State(api): State<Arc<Api>>) -> Json {
    let mut runs = api.validator.missing();
    // What was given up is drawn by lot if it does not all fit, or runs that nobody has would hide the rest.
    let given_up = api.validator.history().given_up().into_iter().rev();
    runs.extend(given_up.sample(&mut rand::rng(), MOST_LISTED.saturating_sub(runs.len())));
    let describe = |run: &Range<Epoch>| Wanted {
        from: run.start,
        to: run.end.minus(1),
    };
    Json::of(&Vec::from_iter(runs.iter().map(describe)))
}
