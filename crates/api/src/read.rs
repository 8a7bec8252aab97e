//! The routes that read a batch's entries, and that report what became of a submission. The anchor
//! log keeps no entries, so only validators and observers serve these.

use std::sync::Arc;

use axum::Extension;
use axum::extract::State;
use serde::Deserialize;
use tidemark_history::NotHeld;
use tidemark_http::{
    Account, BatchReader, Doubt, EpochOrLatest, Error, Json, Path, Query, Result, Rewritable,
};
use tidemark_types::api::{EntriesReply, FateReply, Problem, RequestCode};
use tidemark_types::{Claim, Epoch, Fate, FateProof, Hash, SubmitterId};
use utoipa::IntoParams;

use super::backend::Backend;
use super::shelf::ArchivedBatches;
use super::state::Api;

/// The most entries in one reply: about 1.5 MB.
const MAX_ENTRIES: u32 = 10_000;

/// Why a batch that should be here could not be read.
pub fn unreadable(validator: &dyn Backend, epoch: Epoch) -> Error {
    // It may have been deleted while the read waited for its turn.
    if let Err(error) = validator.require_kept(epoch) {
        return error;
    }
    let advice = "This validator cannot read that batch from its disk; ask another.";
    let next_held = validator.history().next_held(epoch);
    Problem {
        next_held,
        ..Problem::new(RequestCode::Unreadable, advice)
    }
    .into()
}

/// What became of a submission, with proofs.
///
/// `absent` comes only with a proof from every batch that could have listed it. A validator that
/// lacks one of those says `unknown`, or `not_kept` if its operator keeps less than that.
#[utoipa::path(
    get,
    path = "/v1/submissions/{epoch}/{project}/{submitter}/{hash}",
    params(
        ("epoch" = Epoch, Path, description = "The epoch that the submission names."),
        ("project" = String, Path, description = "Its name or its number."),
        ("submitter" = SubmitterId, Path),
        ("hash" = Hash, Path),
    ),
    responses(
        (status = 200, description = "The fate.", body = FateReply),
        (status = "default", description = "`malformed`, `unknown_project`, `not_kept` or `busy`.", body = Problem),
    ),
)]
pub(super) async fn fate(
    State(api): State<Arc<Api>>,
    Extension(account): Extension<Account>,
    Path((epoch, project, submitter, hash)): Path<(Epoch, String, SubmitterId, Hash)>,
) -> Result<Json> {
    // Only a name is looked up. A number is used as it is, since a claim can be proved absent even
    // for an unknown project.
    let project = match project.parse() {
        Ok(number) => number,
        Err(_) => api.reader.project_number(&account, project).await?,
    };
    let claim = Claim {
        project,
        epoch,
        submitter,
        hash,
    };
    if let Some(NotHeld::KeptOnlyFrom(_)) = api.validator.history().not_held(claim.epoch) {
        api.validator.require_kept(claim.epoch)?;
    }
    api.shelf.wait_for_standing(&claim).await;
    let next = || *api.validator.next().borrow();
    let before = next();
    let mut reply = fate_before(&api, &account, claim, before).await?;
    if reply.fate == Fate::Pending {
        let is_confirmed = api.validator.confirm().await.is_ok();
        if next() > before {
            reply = fate_before(&api, &account, claim, next()).await?;
        }
        if reply.fate == Fate::Pending && !is_confirmed {
            reply.fate = Fate::Unknown;
        }
    }
    Ok(Json::of(&reply))
}

/// A claim's fate, by the batches before the epoch `next`.
async fn fate_before(api: &Api, account: &Account, claim: Claim, next: Epoch) -> Result<FateReply> {
    let window = claim.window(api.validator.genesis());
    let redeemed_in = api.validator.history().listings().redeemed_in(&claim);
    let validator = api.validator.clone();
    let write = move |batches: ArchivedBatches| {
        let from_index = |epoch| {
            let is_old = validator.may_show(epoch) && validator.history().recent(epoch).is_none();
            is_old.then(|| validator.history().prove_from_index(epoch, &claim))?
        };
        let mut proofs = Vec::new();
        let mut epoch = claim.epoch;
        let fate = loop {
            if !window.contains(&epoch) {
                let later = redeemed_in.and_then(batches).filter(|it| it.lists(&claim));
                let later = later.and_then(|batch| FateProof::new(&batch, &claim));
                let unlisted = Fate::of_unlisted(&validator.history().genesis(), &claim, &proofs);
                let fate = later.as_ref().map_or(unlisted, |_| Fate::Late);
                proofs.extend(later);
                break fate;
            }
            if epoch >= next {
                break Fate::Pending;
            }
            let proof = from_index(epoch).or_else(|| FateProof::new(&*batches(epoch)?, &claim));
            let Some(proof) = proof else {
                break Fate::Unknown;
            };
            let listed = proof.read(&claim).expect("our own proofs hold");
            proofs.push(proof);
            match listed {
                Some(fate) => break fate,
                None => epoch = epoch.next(),
            }
        };
        Ok(FateReply {
            claim,
            fate,
            held: false,
            proofs,
        })
    };
    api.shelf.prove(account, claim.epoch, 1, write).await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Range {
    /// How many entries to skip.
    offset: Option<u32>,
    /// The most entries to give. By default, and at most, 10,000.
    limit: Option<u32>,
}

/// A run of a batch's entries, sorted by project, epoch, submitter and hash.
#[utoipa::path(
    get,
    path = "/v1/batches/{epoch}/entries",
    params(("epoch" = inline(EpochOrLatest), Path), Range),
    responses(
        (status = 200, description = "The entries.", body = EntriesReply),
        (status = "default", description = "`entries_lost`, or as for the batch.", body = Problem),
    ),
)]
pub(super) async fn entries(
    State(api): State<Arc<Api>>,
    Extension(account): Extension<Account>,
    Path(epoch): Path<EpochOrLatest>,
    Query(range): Query<Range>,
) -> Result<Rewritable<Json>> {
    let epoch = api.reader.find(epoch).await?;
    let offset = range.offset.unwrap_or(0);
    let limit = range.limit.unwrap_or(MAX_ENTRIES).min(MAX_ENTRIES);
    let (validator, batches) = (api.validator.clone(), api.shelf.lender());
    let write = move |_: &BatchReader| {
        let batch = batches(epoch).ok_or_else(|| unreadable(&*validator, epoch))?;
        if batch.is_hollow() {
            let advice = "That batch's entries were lost; only its header and results can be read.";
            return Err(Problem::new(RequestCode::EntriesLost, advice).into());
        }
        let entries = batch
            .entries
            .range(offset as usize..offset as usize + limit as usize);
        let total = batch.header().entries.count;
        Ok(Json::of(&EntriesReply {
            total,
            offset,
            entries: entries.collect(),
        }))
    };
    api.reader.write_in_turn(&account, write).await
}

/// A whole batch in its compact binary form, at about three bytes an entry.
#[utoipa::path(get, path = "/v1/batches/{epoch}/binary", params(("epoch" = inline(EpochOrLatest), Path), Doubt), responses(
    (status = 200, description = "Header, signatures, results and entries.", content_type = "application/octet-stream"),
    (status = "default", description = "As for the batch.", body = Problem),
))]
pub(super) async fn binary(
    State(api): State<Arc<Api>>,
    Extension(account): Extension<Account>,
    Path(epoch): Path<EpochOrLatest>,
    Query(doubt): Query<Doubt>,
) -> Result<Rewritable<Vec<u8>>> {
    let epoch = api.reader.find_for(epoch, doubt).await?;
    let validator = api.validator.clone();
    api.reader
        .write_in_turn(&account, move |_| {
            validator
                .history()
                .bytes(epoch)
                .ok_or_else(|| unreadable(&*validator, epoch))
        })
        .await
}
