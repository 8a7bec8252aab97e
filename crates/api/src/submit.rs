//! The routes that take submissions. A request that will not wait as long as the queue lasts is
//! refused unparsed. Any other passes the ration, is parsed and handed to the protocol, and waits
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
use tidemark_client::unix_ms;
use tidemark_http::{Account, Bond, Format, Json, Query, RETRY_MS, Ration, Result, malformed};
use tidemark_protocol::Queues;
use tidemark_types::api::{
    BINARY, CROWD_HEADER, CompactReply, DEFAULT_WAIT_MS, MAX_SUBMISSIONS, Problem, SubmitReply,
    SubmitRequest, WAIT_HEADER,
};
use tidemark_types::{
    BusyReason, Receipt, Refusal, RefusalCode, Submission, ValidatorId, ValidatorSet, decode,
    spacer,
};
use tokio::time::Instant;
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::backend::Intake;
use super::worth::{RecentReceipts, Usefulness};

/// Roughly the length of a submission in JSON. It is used to estimate the number of submissions in
/// a body before parsing it.
const JSON_SUBMISSION_BYTES: usize = 256;
/// The length of a submission's binary encoding.
const BINARY_SUBMISSION_BYTES: usize = 112;

type Answers = Vec<std::result::Result<Receipt, Refusal>>;

/// How many wasted submissions (forgeries and replays) clients may send in a second, for each
/// thread that checks signatures. If all are forgeries, finding them takes about a tenth of those
/// threads' time.
const WASTE_PER_THREAD: u32 = 1250;

/// What these routes' handlers are given.
struct Submitting {
    validator: Arc<dyn Intake>,
    ration: Ration,
    receipted: RecentReceipts,
}

/// The routes that take submissions, for a process that checks signatures on so many threads. They need
/// neither a key nor a history.
pub fn submit_routes(validator: Arc<dyn Intake>, threads: usize) -> OpenApiRouter {
    let submitting = Submitting {
        validator,
        ration: Ration::new(WASTE_PER_THREAD.saturating_mul(threads as u32)),
        receipted: RecentReceipts::default(),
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

/// Refuses a request if what is left of its wait is shorter than its queue.
///
/// The API can be the bottleneck while the room is empty. So, as in the room, whatever has waited since
/// before the last cutoff is refused too.
fn check_wait(
    queues: Queues,
    stated_ms: Option<u64>,
    unread_ms: u64,
    since_cutoff_ms: u64,
) -> std::result::Result<(), Refusal> {
    let left_ms = stated_ms
        .unwrap_or(DEFAULT_WAIT_MS)
        .saturating_sub(unread_ms);
    // The backlog may be older than the request, so it alone ends only a wait that was stated.
    let is_over = stated_ms.is_some_and(|it| unread_ms > it);
    let reason = if unread_ms > since_cutoff_ms {
        BusyReason::StaleRequest
    } else if is_over || queues.ms_for(stated_ms) > left_ms {
        BusyReason::TooManyWaiting
    } else {
        return Ok(());
    };
    Err(reason.retry_after((unread_ms + queues.longest_ms()).max(RETRY_MS)))
}

/// Queues a request in the line for unstated waits. That line holds it to the default wait. If that is too
/// short, it spends the rest of its own in the other.
async fn in_either_line<F: Future<Output = Answers>>(
    wait_ms: u64,
    ask: impl Fn(Option<u64>) -> F,
) -> Answers {
    let began = Instant::now();
    let first = ask(None).await;
    let left_ms = wait_ms.saturating_sub(began.elapsed().as_millis() as u64);
    let mut reasons = first.iter().filter_map(|it| it.as_ref().err()?.busy);
    if left_ms == 0
        || !reasons.any(|it| matches!(it, BusyReason::WaitedTooLong | BusyReason::TooManyWaiting))
    {
        return first;
    }
    let both = zip(first, ask(Some(left_ms)).await);
    both.map(|(first, second)| first.or(second)).collect()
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

    /// Reads a request's hints, unless the waiting room would refuse it. Refusing it here spares
    /// the parsing, and the thread that votes.
    fn receive(&self, headers: &HeaderMap, account: &Account) -> Result<Hints> {
        let unread = account.stale_since().map(|since| since.elapsed());
        let unread_ms = unread.unwrap_or_default().as_millis() as u64;
        let (queues, stated_ms) = (self.validator.queues(), wait_in(headers));
        let (genesis, now_ms) = (self.validator.genesis(), unix_ms());
        let since_cutoff_ms = now_ms.saturating_sub(genesis.start_ms(genesis.epoch_at(now_ms)));
        check_wait(queues, stated_ms, unread_ms, since_cutoff_ms)
            .map_err(|busy| self.refuse(busy, size_in(headers)))?;
        Ok(Hints {
            crowd: crowd_in(headers).unwrap_or_default(),
            wait_ms: stated_ms.map(|it| it.saturating_sub(unread_ms)),
        })
    }

    /// Hands the `sound` submissions, which are those that could be parsed, to the protocol, and
    /// returns its answers. It then charges the connection's ration for all the request's `items`.
    async fn submit(
        &self,
        bond: Bond<'_>,
        items: usize,
        sound: Vec<Submission>,
        sole: bool,
        hints: Hints,
    ) -> Answers {
        let answers = if sound.is_empty() {
            Vec::new()
        } else {
            let loan = bond.loan();
            // A loan is out until its submissions are packed, and other new connections wait for it.
            // So it takes the line for unstated waits, if that is shorter and sure to admit it.
            let queues = self.validator.queues();
            let is_quicker = queues.unstated_ms < queues.stated_ms.min(DEFAULT_WAIT_MS / 2);
            let ask = |votes, wait_ms| {
                (self.validator).submit(votes, sole, hints.crowd, wait_ms, loan.clone())
            };
            match hints.wait_ms {
                Some(wait_ms @ DEFAULT_WAIT_MS..) if is_quicker && loan.is_some() => {
                    in_either_line(wait_ms, |wait_ms| ask(sound.clone(), wait_ms)).await
                }
                wait_ms => ask(sound, wait_ms).await,
            }
        };
        let worths: Vec<_> = answers
            .iter()
            .map(|answer| self.receipted.judge(answer))
            .collect();
        let count = |worth| worths.iter().filter(|&&it| it == worth).count();
        let (items, useful) = (items.max(1), count(Usefulness::Useful));
        bond.settle(items, useful, items - useful - count(Usefulness::Neither));
        answers
    }
}

/// Submits up to 256 submissions, and waits for a receipt or a refusal for each.
///
/// A refusal means "not promised", never "not included". Sending again is always safe.
/// With the content type `application/x-borsh`, the request and the reply are binary.
#[utoipa::path(post, path = "/v1/submissions", request_body = SubmitRequest, responses(
    (status = 200, description = "An outcome for each, even if all are refusals.", body = SubmitReply),
    (status = "default", description = "The request as a whole is `malformed` or `too_large`, or the validator is `busy`.", body = Problem),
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
        Format::Json => Ok(submit_json(&api, &account, body, hints)
            .await?
            .into_response()),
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
    let bond = api.ration.admit(account, size).await;
    if size > MAX_SUBMISSIONS {
        return Err(api.refuse(too_many(), size).into());
    }
    let bond = bond.map_err(|busy| api.refuse(busy, size))?;
    let SubmitRequest { submissions, sole } =
        decode(&body).map_err(|why| api.refuse(malformed(why), size))?;
    let answers = api
        .submit(bond, size, submissions.clone(), sole, hints)
        .await;
    Ok(Format::binary(&CompactReply::new(&submissions, answers)))
}

async fn submit_json(
    api: &Submitting,
    account: &Account,
    body: Bytes,
    hints: Hints,
) -> Result<Json> {
    // A malformed request waits for its turn like any other. But it is told that it is malformed
    // rather than `busy`, since `busy` would make the client send it again.
    let request = match serde_json::from_slice::<RawSubmitRequest>(&body) {
        Ok(request) if request.submissions.len() > MAX_SUBMISSIONS => Err(too_many()),
        request => request.map_err(malformed),
    };
    // An item may be a single byte, so a short body can hold many.
    let items = request.as_ref().map_or(0, |it| it.submissions.len());
    let size = items.max(body.len() / JSON_SUBMISSION_BYTES);
    let bond = api.ration.admit(account, size).await;
    let RawSubmitRequest { submissions, sole } = request.map_err(|why| api.refuse(why, size))?;
    let bond = bond.map_err(|busy| api.refuse(busy, items))?;
    let parsed: Vec<serde_json::Result<Submission>> = submissions
        .into_iter()
        .map(|item| serde_json::from_str(item.get()))
        .collect();

    let (sound, are_asked) = without_malformed(&parsed);
    let answers = api.submit(bond, parsed.len(), sound, sole, hints).await;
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
    Ok(Json::of(&reply))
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

/// Submits one submission, and waits for a receipt that can be stored as it is.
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
) -> Result<Json> {
    let sole = options.sole == Some(true);
    let bond = api
        .ration
        .admit(&account, body.len() / JSON_SUBMISSION_BYTES)
        .await;
    let submission = serde_json::from_slice(&body).map_err(|why| api.refuse(malformed(why), 1))?;
    let bond = bond.map_err(|busy| api.refuse(busy, 1))?;
    let mut answers = api.submit(bond, 1, vec![submission], sole, hints).await;
    Ok(Json::of(&answers.pop().expect("an answer for each")?))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reason(queue_ms: u64, unread_ms: u64) -> Option<BusyReason> {
        let queues = Queues {
            stated_ms: 9_000,
            unstated_ms: queue_ms,
        };
        check_wait(queues, None, unread_ms, 12_000).err()?.busy
    }

    #[tokio::test]
    async fn a_patient_request_that_the_quicker_line_turns_out_queues_again_for_the_rest_of_its_wait()
     {
        for reason in [BusyReason::WaitedTooLong, BusyReason::TooManyWaiting] {
            let (overdue, served) = (reason.retry_after(1), RefusalCode::BadSignature.into());
            let desk = async |wait_ms| match wait_ms {
                Some(1..=600_000) => vec![Err(served)],
                _ => vec![Err(overdue)],
            };
            assert_eq!(in_either_line(600_000, desk).await, [Err(served)]);
            assert_eq!(in_either_line(0, desk).await, [Err(overdue)]);
        }
    }

    #[test]
    fn a_backlog_that_has_stood_for_an_epoch_is_refused_although_there_is_no_queue() {
        assert_eq!(reason(0, 12_000), None);
        assert_eq!(reason(0, 12_001), Some(BusyReason::StaleRequest));
    }

    #[test]
    fn a_request_whose_stated_wait_ran_out_in_its_socket_is_refused_although_there_is_no_queue() {
        let check = |unread_ms| check_wait(Queues::default(), Some(1_500), unread_ms, 12_000);
        assert_eq!(check(1_500), Ok(()));
        assert_eq!(
            check(1_501),
            Err(BusyReason::TooManyWaiting.retry_after(1_501))
        );
    }

    #[test]
    fn what_an_overload_left_unread_leaves_the_queue_to_fresh_requests() {
        assert_eq!(reason(1, 5_000), Some(BusyReason::TooManyWaiting));
        assert_eq!(reason(DEFAULT_WAIT_MS, 0), None);
    }
}
