//! The routes that take submissions. A request that will not wait as long as the queue lasts is
//! refused unparsed. Any other pays its deposit, is parsed and handed to the protocol, and waits
//! for its receipts.

use std::iter::zip;
use std::sync::Arc;

use axum::Extension;
use axum::body::Bytes;
use axum::extract::{FromRequestParts, State};
use axum::http::HeaderMap;
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use serde_json::value::RawValue;
use tidemark_admission::{Patience, Sign, WASTE_PER_THREAD};
use tidemark_client::unix_ms;
use tidemark_http::{Account, Format, Json, Query, RETRY_MS, Result, malformed};
use tidemark_types::api::{
    BINARY, CROWD_HEADER, CompactReply, KEEP_FIRST_HEADER, MAX_SUBMISSIONS, PREFER_SIGNED_REFUSALS,
    Problem, SubmitReply, SubmitRequest, WAIT_HEADER,
};
use tidemark_types::{
    Claim, Receipt, Refusal, RefusalCode, Signature, Submission, ValidatorId, ValidatorSet, decode,
    spacer,
};
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::backend::Intake;
use super::deposits::{Deposit, Deposits};

/// Roughly the length of a submission in JSON. It is used to estimate the number of submissions in
/// a body before parsing it.
const JSON_SUBMISSION_BYTES: usize = 256;
/// The header in which a reply says how long after its cutoff the latest of the request's votes arrived.
const LATE_HEADER: &str = "tidemark-late-ms";
/// The length of a submission's binary encoding.
const BINARY_SUBMISSION_BYTES: usize = 112;

type Answers = Vec<std::result::Result<Receipt, Refusal>>;

/// What these routes' handlers are given.
struct Submitting {
    validator: Arc<dyn Intake>,
    deposits: Deposits,
}

/// The routes that take submissions, for a process that checks signatures on so many threads. They need
/// neither a key nor a history.
pub fn submit_routes(validator: Arc<dyn Intake>, threads: usize) -> OpenApiRouter {
    let submitting = Submitting {
        validator,
        deposits: Deposits::new(WASTE_PER_THREAD.saturating_mul(threads as u32)),
    };
    OpenApiRouter::new()
        .routes(routes!(submit_many))
        .routes(routes!(submit_one))
        .with_state(Arc::new(submitting))
}

/// A [`SubmitRequest`] whose items are parsed one by one, so that a bad one fails alone.
#[derive(Deserialize)]
struct RawSubmitRequest<'a> {
    #[serde(borrow)]
    submissions: Vec<&'a RawValue>,
    #[serde(default)]
    sole: bool,
}

/// What a request's headers say. They are only hints, so one that cannot be read is ignored.
#[derive(Clone, Copy)]
struct Hints {
    /// The validators that it is sent to at once.
    crowd: ValidatorSet,
    /// How long it will queue, if it says, less the time that it may have spent in its socket.
    wait_ms: Option<u64>,
    /// The time of day at which it was read.
    arrived_ms: u64,
    wants_signed_refusals: bool,
    /// Whether it means to cancel no earlier vote.
    keeps_first: bool,
}

impl FromRequestParts<Arc<Submitting>> for Hints {
    type Rejection = tidemark_http::Error;

    async fn from_request_parts(head: &mut Parts, api: &Arc<Submitting>) -> Result<Self> {
        let account = head.extensions.get().expect("the server has added it");
        api.receive(&head.headers, account)
    }
}

fn wait_in(headers: &HeaderMap) -> Option<u64> {
    headers.get(WAIT_HEADER)?.to_str().ok()?.parse().ok()
}

/// About how many submissions a request has, by the length of its body.
fn size_in(headers: &HeaderMap) -> usize {
    let length = (headers.get(CONTENT_LENGTH)).and_then(|it| it.to_str().ok()?.parse().ok());
    let each = match headers.get(CONTENT_TYPE).is_some_and(|it| it == BINARY) {
        true => BINARY_SUBMISSION_BYTES,
        false => JSON_SUBMISSION_BYTES,
    };
    length.unwrap_or(0) / each
}

fn crowd_in(headers: &HeaderMap) -> Option<ValidatorSet> {
    let indexes = headers.get(CROWD_HEADER)?.to_str().ok()?.split(',');
    indexes
        .map(|it| it.trim().parse().ok().map(ValidatorId))
        .collect()
}

impl Submitting {
    /// Counts a refusal that the protocol never sees, of about so many submissions.
    fn refuse(&self, problem: impl Into<Problem>, size: usize) -> Problem {
        let problem = problem.into();
        if let Some(refusal) = problem.refusal() {
            self.validator
                .count_refusal(refusal.code, size.clamp(1, MAX_SUBMISSIONS));
        }
        problem
    }

    /// Reads a request's hints, unless the queue is too long for it. Refusing it here spares
    /// the parsing, and the thread that votes.
    fn receive(&self, headers: &HeaderMap, account: &Account) -> Result<Hints> {
        if let Some(problem) = self.validator.outage() {
            return Err(self.refuse(problem, size_in(headers)).into());
        }
        let unread = account.stale_since().map(|since| since.elapsed());
        let unread_ms = unread.unwrap_or_default().as_millis() as u64;
        let stated_ms = wait_in(headers);
        let (genesis, now_ms) = (self.validator.genesis(), unix_ms());
        let patience = Patience {
            stated_ms,
            unread_ms,
            since_cutoff_ms: now_ms.saturating_sub(genesis.start_ms(genesis.epoch_at(now_ms))),
            to_cutoff_ms: None,
        };
        let queues = self.validator.queues();
        if let Err(busy) = queues.admit(patience, RETRY_MS) {
            if queues.lack_room_for(patience) {
                account.strain().note(Sign::Full);
            }
            return Err(self.refuse(busy, size_in(headers)).into());
        }
        Ok(Hints {
            crowd: crowd_in(headers).unwrap_or_default(),
            wait_ms: stated_ms.map(|_| patience.left_ms()),
            arrived_ms: now_ms,
            keeps_first: headers.contains_key(KEEP_FIRST_HEADER),
            wants_signed_refusals: (headers.get(PREFER_SIGNED_REFUSALS.0))
                .is_some_and(|it| it == PREFER_SIGNED_REFUSALS.1),
        })
    }

    /// The reply's [header](LATE_HEADER), if any of these came after its cutoff.
    fn lateness(
        &self,
        submissions: &[Submission],
        hints: Hints,
    ) -> Option<[(&'static str, u64); 1]> {
        let oldest = submissions.iter().map(|it| it.claim.epoch).min()?;
        let late_ms = (hints.arrived_ms).saturating_sub(self.validator.genesis().cutoff_ms(oldest));
        (late_ms > 0).then_some([(LATE_HEADER, late_ms)])
    }

    /// Hands the `sound` submissions, which are those of the request's `items` that could be parsed, to the
    /// protocol, and returns its answers.
    async fn submit(
        &self,
        mut deposit: Deposit,
        items: usize,
        sound: Vec<Submission>,
        sole: bool,
        hints: Hints,
    ) -> Answers {
        deposit.covers(items);
        if sound.is_empty() {
            return Vec::new();
        }
        let account = deposit.account().clone();
        let answers = (self.validator).submit(
            sound,
            sole,
            hints.crowd,
            hints.wait_ms,
            hints.keeps_first,
            deposit,
        );
        let answers = answers.await;
        account.note_receipts(answers.iter().flatten());
        answers
    }
}

/// Submits up to 256 submissions, and waits for a receipt or a refusal for each.
///
/// A refusal means "not promised", never "not included". Sending again is always safe.
/// With the content type `application/x-borsh`, the request and the reply are binary.
/// With `Prefer: signed-refusals` too, a reply in an outage ends with the validators' signed refusals.
#[utoipa::path(post, path = "/v1/submissions", request_body = SubmitRequest, responses(
    (status = 200, description = "An outcome for each, even if all are refusals.", body = SubmitReply),
    (status = "default", description = "The request as a whole is `malformed` or `too_large`, the validator is `busy`, or a gateway has lost its validator (`recovering`).", body = Problem),
))]
async fn submit_many(
    State(api): State<Arc<Submitting>>,
    hints: Hints,
    Extension(account): Extension<Account>,
    format: Format,
    body: Bytes,
) -> Result<Response> {
    match format {
        Format::Binary => submit_binary(&api, &account, body, hints).await,
        Format::Json => {
            // Its reply has no place for another hash.
            let hints = Hints {
                keeps_first: false,
                ..hints
            };
            submit_json(&api, &account, body, hints).await
        }
    }
}

fn too_many() -> Problem {
    let advice = format!("Send at most {MAX_SUBMISSIONS} submissions in one request.");
    Problem::new(RefusalCode::TooLarge, advice)
}

/// Handles a binary request. The body's length gives the number of submissions, so it can be
/// refused without being parsed.
async fn submit_binary(
    api: &Submitting,
    account: &Account,
    body: Bytes,
    hints: Hints,
) -> Result<Response> {
    let size = body.len() / BINARY_SUBMISSION_BYTES;
    let deposit = api.deposits.take(account, size).await;
    if size > MAX_SUBMISSIONS {
        return Err(api.refuse(too_many(), size).into());
    }
    let deposit = deposit.map_err(|busy| api.refuse(busy, size))?;
    let SubmitRequest { submissions, sole } =
        decode(&body).map_err(|why| api.refuse(malformed(why), size))?;
    let answers = api
        .submit(deposit, size, submissions.clone(), sole, hints)
        .await;
    let is_outage =
        |it: &Refusal| matches!(it.code, RefusalCode::NoQuorum | RefusalCode::Recovering);
    let mut refusals = answers.iter().filter_map(|it| it.as_ref().err());
    let is_wanted = hints.wants_signed_refusals && refusals.any(is_outage);
    let reply = CompactReply::new(&submissions, answers);
    let reply = match is_wanted {
        true => Format::binary(&(reply, api.validator.signed_refusals())),
        false => Format::binary(&reply),
    };
    Ok((api.lateness(&submissions, hints), reply).into_response())
}

async fn submit_json(
    api: &Submitting,
    account: &Account,
    body: Bytes,
    hints: Hints,
) -> Result<Response> {
    // A malformed request waits for its turn like any other. But it is told that it is malformed
    // rather than `busy`, since `busy` would make the client send it again.
    let request = match serde_json::from_slice::<RawSubmitRequest>(&body) {
        Ok(request) if request.submissions.len() > MAX_SUBMISSIONS => Err(too_many()),
        request => request.map_err(malformed),
    };
    // An item may be a single byte, so a short body can hold many.
    let items = request.as_ref().map_or(0, |it| it.submissions.len());
    let size = items.max(body.len() / JSON_SUBMISSION_BYTES);
    let deposit = api.deposits.take(account, size).await;
    let RawSubmitRequest { submissions, sole } = request.map_err(|why| api.refuse(why, size))?;
    let deposit = deposit.map_err(|busy| api.refuse(busy, items))?;
    let parsed: Vec<serde_json::Result<Submission>> = submissions
        .into_iter()
        .map(|item| serde_json::from_str(item.get()))
        .collect();

    let (sound, are_asked) = without_malformed(&parsed);
    let lateness = api.lateness(&sound, hints);
    let answers = api.submit(deposit, parsed.len(), sound, sole, hints).await;
    let mut answers = zip(answers, are_asked).filter_map(|(it, is_asked)| is_asked.then_some(it));
    let mut reply = SubmitReply::default();
    for item in parsed {
        reply.push(match item {
            Ok(_) => answers
                .next()
                .expect("an answer for each")
                .map_err(Problem::from),
            Err(why) => Err(api.refuse(malformed(why), 1)),
        });
    }
    Ok((lateness, Json::of(&reply)).into_response())
}

/// The items that could be parsed, with a [`spacer`] wherever only malformed ones kept two bundles
/// apart. The second list says of each whether it is the client's.
fn without_malformed(items: &[serde_json::Result<Submission>]) -> (Vec<Submission>, Vec<bool>) {
    let (mut sound, mut are_asked) = (Vec::with_capacity(items.len()), Vec::new());
    for run in items.split(|it| it.is_err()) {
        if let (Some(last), [Ok(next), ..]) = (sound.last(), run) {
            sound.extend(spacer(last, next));
            are_asked.resize(sound.len(), false);
        }
        sound.extend(run.iter().flatten());
        are_asked.resize(sound.len(), true);
    }
    (sound, are_asked)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct SubmitQuery {
    /// "Sent only to you": no other validator is being asked right now.
    sole: Option<bool>,
}

/// The flag is in the body, since a header would cost a browser a round trip, and older validators refuse an
/// unknown query.
#[derive(Deserialize)]
struct OneSubmission {
    claim: Claim,
    signature: Signature,
    #[serde(default)]
    keep_first: bool,
}

/// Submits one submission, and waits for a receipt that can be stored as it is.
///
/// With `"keep_first": true` beside the claim, it cancels no other hash that the validator holds for the same
/// vote. The receipt is then of that hash.
#[utoipa::path(post, path = "/v1/submission", params(SubmitQuery), request_body = Submission, responses(
    (status = 200, description = "The receipt.", body = Receipt),
    (status = "default", description = "The refusal.", body = Problem),
))]
async fn submit_one(
    State(api): State<Arc<Submitting>>,
    Query(options): Query<SubmitQuery>,
    hints: Hints,
    Extension(account): Extension<Account>,
    body: Bytes,
) -> Result<Response> {
    let sole = options.sole == Some(true);
    let deposit = api
        .deposits
        .take(&account, body.len() / JSON_SUBMISSION_BYTES)
        .await;
    let OneSubmission {
        claim,
        signature,
        keep_first: keeps_first,
    } = serde_json::from_slice(&body).map_err(|why| api.refuse(malformed(why), 1))?;
    let (submission, hints) = (
        Submission { claim, signature },
        Hints {
            keeps_first,
            ..hints
        },
    );
    let deposit = deposit.map_err(|busy| api.refuse(busy, 1))?;
    let mut answers = api.submit(deposit, 1, vec![submission], sole, hints).await;
    let reply: Result<Json> = match answers.pop().expect("an answer for each") {
        Ok(receipt) => Ok(Json::of(&receipt)),
        Err(refusal) => Err(refusal.into()),
    };
    Ok((api.lateness(&[submission], hints), reply).into_response())
}
