//! The routes that give what a contract needs. They only read what `attesting` has stored, so no
//! request can make a validator sign, or check a signature.

use std::sync::Arc;

use axum::Extension;
use axum::extract::State;
use serde::Deserialize;
use tidemark_client::unix_ms;
use tidemark_history::timers::{FIRST_STANDING_POLL, LONGEST_STANDING_POLL};
use tidemark_history::{History, PAGE, Slot, attesting};
use tidemark_http::{Account, EpochOrLatest, Json, Path, Query, RETRY_MS, Result};
use tidemark_types::api::{Problem, RequestCode};
use tidemark_types::attestation::{Attestation, ShortSignature, SignaturePart, Statement};
use tidemark_types::{Epoch, RefusalCode};
use tokio::time::{sleep, timeout};
use utoipa::IntoParams;

use super::state::Api;

/// This long after its epoch's end, others may well have an anchored batch's attestation.
const ATTESTED_WITHIN_MS: u64 = 5000;

/// A batch's attestation, which is what the contract takes, or the newest that this server has.
///
/// It is there a moment after the batch is anchored. A gap has none, and nor has an epoch that a rescue gave up.
#[utoipa::path(get, path = "/v1/batches/{epoch}/attestation", params(("epoch" = inline(EpochOrLatest), Path)), responses(
    (status = 200, description = "The attestation.", body = Attestation),
    (status = "default", description = "`not_attested`, or as for the batch.", body = Problem),
))]
pub(super) async fn attestation(
    State(api): State<Arc<Api>>,
    Extension(account): Extension<Account>,
    Path(named): Path<EpochOrLatest>,
) -> Result<Json> {
    let history = api.validator.history().clone();
    if let EpochOrLatest::Latest = named {
        api.reader.find(named).await?;
        wait_for_the_logs_end(&history).await?;
    }
    let read = move || {
        let slots = match named {
            EpochOrLatest::Epoch(epoch) => slots(&history, epoch.0, 1),
            EpochOrLatest::Latest => {
                let from = history.anchored_before().0.saturating_sub(PAGE);
                slots(&history, from, PAGE)
            }
        }?;
        let mut newest_first = slots.iter().rev();
        let found = newest_first.find_map(|&(it, slot)| assemble(&history, it, slot?.whole()?));
        let is_overdue = |&(epoch, slot): &(Epoch, _)| {
            slot != Some(Slot::Gap)
                && history.genesis().cutoff_ms(epoch) + ATTESTED_WITHIN_MS < unix_ms()
        };
        if found.is_some() && slots[newest_first.len() + 1..].iter().any(is_overdue) {
            let advice = "This server has yet to gather the attestations of later batches; ask for \
                          one by its number, or ask another.";
            return Err(Problem::new(RefusalCode::Recovering, advice)
                .retry_after(RETRY_MS)
                .into());
        }
        Ok((found, matches!(slots[..], [(_, Some(Slot::Gap))])))
    };
    let problem = |advice| Problem::new(RequestCode::NotAttested, advice);
    match (api.reader.pool.run(&account, read).await?, named) {
        ((Some(attestation), _), _) => Ok(Json::of(&attestation)),
        ((None, true), EpochOrLatest::Epoch(_)) => Err(problem(
            "That epoch is a gap, or a rescue gave it up, so it has no attestation.",
        )
        .into()),
        _ => {
            api.reader.find(named).await?;
            let advice = "This server has no such attestation yet; wait, or ask another. A \
                          validator gathers old ones only if its `directory` is set.";
            Err(problem(advice).retry_after(RETRY_MS).into())
        }
    }
}

/// Fails if later batches may be anchored, and attested, without our knowing.
async fn wait_for_the_logs_end(history: &History) -> Result<()> {
    let known = async {
        while !history.knows_the_logs_end() {
            sleep(FIRST_STANDING_POLL).await;
        }
    };
    timeout(LONGEST_STANDING_POLL, known).await.map_err(|_| {
        let advice = "This server cannot tell how far the anchor log is, so later batches may be \
                      attested; ask for one by its number, or ask another.";
        let problem = Problem::new(RefusalCode::Recovering, advice);
        problem.retry_after(RETRY_MS).into()
    })
}

fn assemble(history: &History, epoch: Epoch, signature: ShortSignature) -> Option<Attestation> {
    let eras = history.genesis();
    let statement = Statement::of(&eras, &attesting::header(history, epoch)?.header).ok()?;
    let attesters = attesting::attesters(&eras, epoch)?;
    attesters.attestation(&statement, &signature).ok()
}

/// Up to a page of slots, which end where the history does.
fn slots(history: &History, from: u64, count: u64) -> Result<Vec<(Epoch, Option<Slot>)>> {
    let end = from.saturating_add(count.min(PAGE)).min(history.next().0);
    let slots = (history.attestations).read(&history.genesis(), from.min(end)..end);
    let advice = "This server cannot read its attestations; ask another.";
    slots.ok_or_else(|| Problem::new(RequestCode::Unreadable, advice).into())
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Epochs {
    /// The first epoch.
    from: u64,
    /// How many epochs. By default, and at most, 64.
    count: Option<u64>,
}

/// This server's share of each of some epochs' attestations, or the whole signature if it has that.
///
/// The list has `null` where it has neither, and ends early if its batches do.
#[utoipa::path(get, path = "/v1/signature-parts", params(Epochs), responses(
    (status = 200, description = "A part for each epoch.", body = Vec<Option<SignaturePart>>),
    (status = "default", description = "`malformed`, `unreadable` or `busy`.", body = Problem),
))]
pub(super) async fn signature_parts(
    State(api): State<Arc<Api>>,
    Extension(account): Extension<Account>,
    Query(Epochs { from, count }): Query<Epochs>,
) -> Result<Json> {
    let history = api.validator.history().clone();
    let read = move || {
        let slots = slots(&history, from, count.unwrap_or(PAGE))?.into_iter();
        Ok(Json::of(&Vec::from_iter(slots.map(|(_, it)| it?.part()))))
    };
    api.reader.pool.run(&account, read).await
}
