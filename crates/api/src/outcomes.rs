//! The route that waits for a batch, and then proves what became of several submissions at once.

use std::sync::Arc;

use axum::Extension;
use axum::body::Bytes;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::response::Response;
use tidemark_history::timers::ATTESTATION_WAIT;
use tidemark_http::{Account, Format, Result, malformed};
use tidemark_types::api::{
    ClaimProof, MAX_CLAIMS, OutcomesReply, OutcomesRequest, PREFER_SETTLED, Problem, RequestCode,
    Settlement,
};
use tidemark_types::{Claim, Epoch, RefusalCode};
use tokio::time::{Instant, timeout};

use super::settlement::{settled_within, settlement_of};
use super::shelf::ArchivedBatches;
use super::state::Api;
use crate::timers::{OUTCOME_WAIT, STALE_STATUS};

/// Waits for a batch, and proves what became of up to 64 submissions of one epoch.
///
/// The proofs go as far as this validator's final batches do, so check how far that is.
#[utoipa::path(post, path = "/v1/outcomes", request_body = OutcomesRequest, responses(
    (status = 200, description = "The proofs.", body = OutcomesReply),
    (status = "default", description = "`malformed`, `too_large`, `not_kept`, `entries_lost`, `recovering` or `busy`.", body = Problem),
))]
pub(super) async fn outcomes(
    State(api): State<Arc<Api>>,
    Extension(account): Extension<Account>,
    format: Format,
    headers: HeaderMap,
    body: Bytes,
) -> Result<Response> {
    let (OutcomesRequest { claims, wait_for }, wants_settlement) =
        read_outcomes_request(format, headers, body)?;
    let Some(first) = claims.first().copied() else {
        return Ok(format.reply(&OutcomesReply::default()));
    };

    let mut next = api.validator.next();
    let give_up = Instant::now() + OUTCOME_WAIT;
    while wait_for >= Some(*next.borrow_and_update()) && Instant::now() < give_up {
        // A validator that is behind refuses, or it would keep the client waiting for a batch that
        // others already have.
        api.validator.vouch()?;
        let _ = timeout(STALE_STATUS.min(give_up - Instant::now()), next.changed()).await;
    }
    // The wait comes before the proofs, which would take memory meanwhile.
    if let Some(epoch) = wait_for.filter(|it| wants_settlement && *it < *next.borrow()) {
        Box::pin(settled_within(&*api.validator, epoch, ATTESTATION_WAIT)).await;
    }
    Box::pin(api.shelf.wait_for_standing(&first)).await;
    let claims = Arc::<[Claim]>::from(claims);
    let prove = |next| Box::pin(prove_before(&api, &account, claims.clone(), wait_for, next));
    let before = *next.borrow();
    let (mut reply, mut is_pending) = prove(before).await?;
    if is_pending {
        let confirmed = api.validator.confirm().await;
        let after = *next.borrow();
        if after > before {
            (reply, is_pending) = prove(after).await?;
        }
        if is_pending {
            confirmed?;
        }
    }
    let last = reply.batches.last().filter(|_| wants_settlement);
    let before_successor = last.map(|it| Settlement::first_successor(&it.header).minus(1));
    Ok(
        match before_successor.and_then(|it| settlement_of(&*api.validator, it)) {
            Some(settlement) => Format::binary(&(reply, settlement)),
            None => format.reply(&reply),
        },
    )
}

/// Reads a request for outcomes, and whether it asks for a settlement. The headers and the body are
/// dropped, since a long wait may follow.
pub fn read_outcomes_request(
    format: Format,
    headers: HeaderMap,
    body: Bytes,
) -> Result<(OutcomesRequest, bool)> {
    let request: OutcomesRequest = format.parse(&body)?;
    if request.claims.len() > MAX_CLAIMS {
        let advice = format!("Ask about at most {MAX_CLAIMS} submissions in one request.");
        return Err(Problem::new(RefusalCode::TooLarge, advice).into());
    }
    if request
        .claims
        .windows(2)
        .any(|it| it[0].epoch != it[1].epoch)
    {
        return Err(malformed("the claims name different epochs").into());
    }
    let preference = headers.get(PREFER_SETTLED.0);
    let wants_settlement = preference.is_some_and(|it| it == PREFER_SETTLED.1);
    Ok((request, wants_settlement && format == Format::Binary))
}

/// The proofs from the batches before the epoch `next`, and whether they say that a later one, which
/// could list a claim, is not final yet.
async fn prove_before(
    api: &Api,
    account: &Account,
    claims: Arc<[Claim]>,
    wait_for: Option<Epoch>,
    next: Epoch,
) -> Result<(OutcomesReply, bool)> {
    let (first, count) = (claims[0], claims.len());
    api.validator.require_kept(first.epoch)?;
    api.validator.require_standing(first.epoch)?;
    let window = first.window(api.validator.genesis());
    let end = window.end().next().min(next);
    let write = move |batches: ArchivedBatches| {
        let (reply, is_settled) = prove(&claims, first.epoch, end, batches);
        // Proofs that stop short of the window's end say that the rest is not final yet.
        let reached = first.epoch.plus(reply.batches.len() as u32);
        if !is_settled && reached < end && wait_for.is_none_or(|epoch| reached <= epoch) {
            return Err(cannot_prove(reached, batches).into());
        }
        Ok((reply, !is_settled && end <= *window.end()))
    };
    api.shelf.prove(account, first.epoch, count, write).await
}

/// Why a final batch gave no proof.
fn cannot_prove(epoch: Epoch, batches: ArchivedBatches) -> Problem {
    let advice = format!("This server cannot read the entries of epoch {epoch}; ask another.");
    match batches(epoch) {
        Some(batch) if batch.is_hollow() => Problem::new(RequestCode::EntriesLost, advice),
        _ => Problem::new(RefusalCode::Recovering, advice).retry_after(1000),
    }
}

/// Builds each claim's proofs from the batches from `first` up to `end`. It stops early once every
/// claim is listed, or at a batch whose entries cannot be read. It also returns whether every claim is
/// listed.
fn prove(
    claims: &[Claim],
    first: Epoch,
    end: Epoch,
    batches: ArchivedBatches,
) -> (OutcomesReply, bool) {
    let mut reply = OutcomesReply {
        batches: Vec::new(),
        proofs: vec![Vec::new(); claims.len()],
    };
    let mut unlisted: Vec<_> = (0..claims.len()).collect();
    let mut epoch = first;
    while epoch < end
        && !unlisted.is_empty()
        && let Some(batch) = batches(epoch).filter(|batch| !batch.is_hollow())
    {
        unlisted.retain(|&place| {
            let proof = ClaimProof::new(&batch, &claims[place]);
            let (proof, listed) = proof.expect("the batch is not hollow");
            reply.proofs[place].push(proof);
            !listed
        });
        reply.batches.push(batch.signed.clone());
        epoch = epoch.next();
    }
    (reply, unlisted.is_empty())
}
