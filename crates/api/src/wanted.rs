//! The routes through which anyone can give this server old batches that it cannot find. Nobody
//! knows every observer, and an observer may have the last copy.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use axum::Extension;
use axum::body::Bytes;
use axum::extract::State;
use rand::seq::IteratorRandom;
use tidemark_http::{Account, Format, Json, Result, Turn, malformed};
use tidemark_protocol::ShellInput;
use tidemark_types::api::{Problem, Wanted};
use tidemark_types::{Epoch, decode};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use tracing::warn;

use super::state::Api;
use crate::timers::{LONGEST_OFFER_CHECK, OFFER_GAP, UPLOAD_IDLE};

/// How many runs of epochs a reply lists.
const MOST_LISTED: usize = 64;

impl Api {
    /// Waits for a turn, and hands the protocol the run of batches that `read` gives, if any.
    async fn take_offer(
        self: &Arc<Self>,
        account: &Account,
        read: impl FnOnce(&[Wanted]) -> Result<Option<Vec<Vec<u8>>>>,
    ) -> Result<Json> {
        let turn = self.offers.line.wait(account, 1).await;
        let turn = turn.inspect_err(|_| self.offers.are_crowded.store(true, SeqCst))?;
        let (run, reply) = match read(&[self.missing(), self.given_up()].concat()) {
            Ok(run) => (run, Ok(Json::of(&self.listed()))),
            Err(error) => (None, Err(error)),
        };
        // The turn lasts as long even if the caller hangs up.
        tokio::spawn(self.clone().finish_turn(turn, run));
        reply
    }

    /// The protocol drops an offer while it checks another, so the turn lasts until the check ends.
    /// Otherwise a stranger could have every honest offer dropped, by going just before it.
    async fn finish_turn(self: Arc<Self>, _turn: Turn, run: Option<Vec<Vec<u8>>>) {
        let validator = &self.validator;
        let mut due = validator.offers_done();
        let late = run
            .as_ref()
            .filter(|_| !self.given_up().is_empty())
            .cloned();
        // A driver that is stuck would let offers pile up.
        if validator.is_awake() {
            if self.offers.are_under_way.swap(false, SeqCst) {
                validator.tell(ShellInput::OfferUnderWay);
            }
            if self.offers.were_turned_away() && !self.missing().is_empty() {
                validator.tell(ShellInput::OfferTurnedAway);
                self.offers.warning.call_once(|| {
                    warn!(
                        "offers of old batches crowd each other out, and no entries are given up \
                         while they do: if this goes on, let only known observers post to /v1/wanted"
                    );
                });
            }
            if let Some(run) = run.filter(|_| !self.missing().is_empty()) {
                validator.tell(ShellInput::Offer(run));
                due += 1;
            }
        }
        if let Some(run) = late {
            let history = self.validator.history().clone();
            drop(spawn_blocking(move || history.take_entries(&run)).await);
        }
        sleep(OFFER_GAP).await;
        let checked = async {
            while validator.offers_done() < due {
                sleep(OFFER_GAP / 5).await;
            }
        };
        drop(timeout(LONGEST_OFFER_CHECK, checked).await);
    }

    /// The batches that the protocol lacks, and has not been able to fetch.
    fn missing(&self) -> Vec<Wanted> {
        as_wanted(&self.validator.missing())
    }

    fn given_up(&self) -> Vec<Wanted> {
        as_wanted(&self.validator.history().given_up())
    }

    /// What was given up is drawn by lot if it does not all fit, or runs that nobody has would hide the rest.
    fn listed(&self) -> Vec<Wanted> {
        let missing = self.missing();
        let room = MOST_LISTED.saturating_sub(missing.len());
        let given_up = self.given_up().into_iter().rev();
        [missing, given_up.sample(&mut rand::rng(), room)].concat()
    }
}

fn as_wanted(runs: &[Range<Epoch>]) -> Vec<Wanted> {
    let wanted = runs.iter().map(|run| Wanted {
        from: run.start,
        to: run.end.minus(1),
    });
    wanted.collect()
}

/// Some of the old batches that this server lacks and has not been able to fetch, newest first, and then
/// some of those whose entries it has given up.
#[utoipa::path(get, path = "/v1/wanted", responses(
    (status = 200, description = "Up to 64 runs of epochs.", body = Vec<Wanted>),
    (status = "default", description = "`busy`.", body = Problem),
))]
pub(super) async fn wanted(State(api): State<Arc<Api>>) -> Result<Json> {
    Ok(Json::of(&api.listed()))
}

/// Offers consecutive batches that are wanted, each in its compact binary form.
///
/// They are verified afterwards, and may be dropped, so offer them until they are no longer wanted.
/// An empty list says that some are on their way.
/// With the content type `application/x-borsh` the request is binary.
#[utoipa::path(post, path = "/v1/wanted", request_body = Vec<Vec<u8>>, responses(
    (status = 200, description = "What was wanted before this offer.", body = Vec<Wanted>),
    (status = "default", description = "`malformed`, `too_large` or `busy`.", body = Problem),
))]
pub(super) async fn offer(
    State(api): State<Arc<Api>>,
    Extension(account): Extension<Account>,
    format: Format,
    body: Bytes,
) -> Result<Json> {
    let read = |_: &[Wanted]| {
        let run: Vec<Vec<u8>> = format.parse(&body)?;
        api.offers.are_under_way.fetch_or(run.is_empty(), SeqCst);
        Ok(Some(run).filter(|it| !it.is_empty()))
    };
    api.take_offer(&account, read).await
}

/// Offers the next piece of a wanted batch that does not fit in one request.
#[utoipa::path(
    post,
    path = "/v1/wanted/pieces",
    request_body(
        description = "The binary encoding of a piece.",
        content_type = "application/octet-stream",
    ),
    responses(
        (status = 200, description = "What was wanted before this offer.", body = Vec<Wanted>),
        (status = "default", description = "`malformed`, `out_of_order`, `too_large` or `busy`.", body = Problem),
    ),
)]
pub(super) async fn offer_piece(
    State(api): State<Arc<Api>>,
    Extension(account): Extension<Account>,
    body: Bytes,
) -> Result<Json> {
    let read = |wanted: &[Wanted]| {
        let (piece, eras) = (decode(&body), api.validator.history().genesis());
        let whole = (api.offers.uploads.lock()).add(piece.map_err(malformed)?, wanted, &eras)?;
        api.offers.are_under_way.store(true, SeqCst);
        let later = api.clone();
        tokio::spawn(async move {
            sleep(UPLOAD_IDLE).await;
            later.offers.uploads.lock().drop_idle();
        });
        Ok(whole.map(|batch| vec![batch]))
    };
    api.take_offer(&account, read).await
}
