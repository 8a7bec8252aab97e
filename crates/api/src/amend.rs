//! The route that takes a signed amendment.
//!
//! The amendment is checked here first, so that a bad one gets a clear error and never reaches the
//! protocol. The protocol then checks it again for itself.

use std::sync::Arc;

use axum::Extension;
use axum::body::Bytes;
use axum::extract::State;
use tidemark_http::{Account, Format, Json, Result};
use tidemark_types::api::{AmendmentReply, Problem};
use tidemark_types::{AmendmentError, AmendmentKind, BusyReason, Change, Hash, SignedAmendment};
use tokio::time::timeout;

use super::state::Api;
use crate::timers::AMENDMENT_PATIENCE;

/// Hands in a signed amendment, of either kind. This validator passes it on to the others.
///
/// Sending it again is always safe. With the content type `application/x-borsh` the request is
/// binary, which one of more than about 7,000 records must be to fit.
#[utoipa::path(post, path = "/v1/amendments", request_body = SignedAmendment, responses(
    (status = 200, description = "It is valid, and on this validator's disk.", body = AmendmentReply),
    (status = "default", description = "Why it is refused. Nothing has changed.", body = Problem),
))]
pub(super) async fn amend(
    State(api): State<Arc<Api>>,
    Extension(account): Extension<Account>,
    format: Format,
    body: Bytes,
) -> Result<Json> {
    let this = api.clone();
    let judge = move || {
        let signed = Arc::new(format.parse::<SignedAmendment>(&body)?);
        Ok((this.judge(&signed)?, signed))
    };
    let (hash, signed) = api.amendments.run(&account, judge).await?;

    let mut stored = api.validator.library().watch();
    api.validator.take_amendment(signed);
    let waited = timeout(
        AMENDMENT_PATIENCE,
        stored.wait_for(|log| log.get(&hash).is_some()),
    )
    .await;
    waited
        .map_err(|_| BusyReason::QueueFull.retry_after(1000))?
        .expect("we hold the library");
    Ok(Json::of(&AmendmentReply { hash }))
}

impl Api {
    /// Checks that an amendment should be handed to the protocol, and returns its hash. This
    /// blocks.
    fn judge(&self, signed: &Arc<SignedAmendment>) -> Result<Hash> {
        // Accept an amendment that a batch has already applied, if we lack it. This is how an
        // operator restores one of which every validator has lost its copy.
        if !(self.reader.wanted_of(std::slice::from_ref(signed))?).is_empty() {
            return Ok(signed.amendment.hash());
        }
        match self.validator.vouch_roughly() {
            Ok(()) => self.judge_as_new(signed),
            // An amendment can wait here for the end of an outage. But a refusal might be wrong.
            Err(doubt) if self.validator.only_lacks_a_quorum() => {
                self.judge_as_new(signed).or(Err(doubt))
            }
            Err(doubt) => Err(doubt),
        }
    }

    fn judge_as_new(&self, signed: &SignedAmendment) -> Result<Hash> {
        let (log, hash) = (self.validator.library().log(), signed.amendment.hash());
        let membership = self.reader.known_membership()?;
        let epoch = self.reader.schedule()?.open[0].epoch;
        membership.judge(signed, epoch)?;
        if let Change::Committee(next) = &signed.amendment.change {
            self.validator.history().genesis().check_coin(next)?;
        }
        membership.check_room_in(&log, &signed.amendment)?;

        // What we have taken once we take again, even if a competitor has come from a peer since.
        // No change of committee keeps out another, since the first may be withheld until it expires.
        if log.get(&hash).is_some() || signed.amendment.kind() == AmendmentKind::Committee {
            return Ok(hash);
        }
        let is_competitor = |other: &&Arc<SignedAmendment>| {
            other.amendment.kind() == signed.amendment.kind()
                && other.amendment != signed.amendment
                && other.amendment.expires >= epoch
                && membership.authorize(other).is_ok()
        };
        let competitor = log.successors(membership.editions()).find(is_competitor);
        competitor.map_or(Ok(hash), |competitor| {
            Err(AmendmentError::Conflicting(competitor.amendment.hash()).into())
        })
    }
}
