//! The route that waits for a batch's [statement](tidemark_types::outcome), and proves some submitters'
//! outcomes from it.
//!
//! Tens of thousands of requests wait here for each epoch. So one task waits on behalf of them all, and
//! each is woken once, when its answer is ready.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Extension;
use axum::body::Bytes;
use axum::extract::State;
use axum::response::Response;
use parking_lot::Mutex;
use tidemark_http::{Account, Format, Line, Result, malformed};
use tidemark_protocol::ShellInput;
use tidemark_types::api::{Problem, RequestCode, StatementRequest};
use tidemark_types::outcome::{OutcomeProof, Outcomes, Statement};
use tidemark_types::{Epoch, RefusalCode, SubmitterId};
use tokio::sync::watch;
use tokio::task::yield_now;
use tokio::time::{Instant, timeout, timeout_at};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::backend::Backend;
use crate::timers::{OUTCOME_WAIT, STALE_STATUS, statement_wait};

/// A proof of up to so many submitters and rows is made at once. A larger one takes its turn.
const SMALL: usize = 32;
/// Requests wait for no batch that is further ahead than this, which bounds the waiting tasks.
pub const MOST_AHEAD: u32 = 32;

type Answer = std::result::Result<Outcomes, Problem>;

struct Statements {
    validator: Arc<dyn Backend>,
    /// Where each awaited epoch's answer will appear.
    awaited: Mutex<BTreeMap<Epoch, watch::Sender<Option<Answer>>>>,
    large_proofs: Line,
}

pub(super) fn routes(validator: Arc<dyn Backend>) -> OpenApiRouter {
    let statements = Statements {
        validator,
        awaited: Mutex::default(),
        large_proofs: Line::new(1),
    };
    (OpenApiRouter::new().routes(routes!(statement))).with_state(Arc::new(statements))
}

/// Waits for one of the latest batches, and proves all that it says of up to 1,024 submitters.
///
/// If the answer is `no_statement` or `too_large`, ask `/v1/outcomes`.
#[utoipa::path(post, path = "/v1/statement", request_body = StatementRequest, responses(
    (status = 200, description = "The proof.", body = OutcomeProof),
    (status = "default", description = "`no_statement`, `not_final`, `malformed`, `too_large`, `recovering` or `busy`.", body = Problem),
))]
async fn statement(
    State(statements): State<Arc<Statements>>,
    Extension(account): Extension<Account>,
    format: Format,
    body: Bytes,
) -> Result<Response> {
    let StatementRequest { epoch, submitters } = read_statement_request(format, body)?;
    let _charge = account.charge(size_of::<SubmitterId>() * submitters.capacity());
    let outcomes = statements.outcomes(epoch).await?;
    if submitters.len() <= SMALL
        && let Some(proof) = outcomes.prove(&submitters, SMALL)
    {
        return Ok(format.reply(&proof));
    }
    let _turn = Box::pin(statements.large_proofs.wait(&account, 1)).await?;
    yield_now().await;
    let proof = outcomes.prove(&submitters, StatementRequest::MOST_ROWS);
    Ok(format.reply(&proof.ok_or_else(too_large)?))
}

/// Reads a request for a statement. The body is dropped, since a long wait may follow.
pub fn read_statement_request(format: Format, body: Bytes) -> Result<StatementRequest> {
    let request: StatementRequest = format.parse(&body)?;
    match request.submitters.len() {
        0 => Err(malformed("it names no submitter").into()),
        1..=StatementRequest::MOST => Ok(request),
        _ => Err(too_large().into()),
    }
}

impl Statements {
    async fn outcomes(self: &Arc<Self>, epoch: Epoch) -> Answer {
        if let Some(answer) = self.answer_now(epoch) {
            return answer;
        }
        let history = self.validator.history();
        if epoch <= history.next().plus(MOST_AHEAD)
            && let Some(answer) = self.wait(epoch).await
        {
            return answer;
        }
        // Only a validator that has every final batch may deny one, and it may have just caught up.
        self.validator.confirm().await.map_err(|it| it.0)?;
        match epoch < history.next() {
            true => (self.answer_now(epoch)).unwrap_or_else(|| Err(no_statement())),
            false => Err(not_final()),
        }
    }

    /// The answer, if it comes in time.
    async fn wait(self: &Arc<Self>, epoch: Epoch) -> Option<Answer> {
        let mut answer = (self.awaited.lock().entry(epoch))
            .or_insert_with(|| {
                tokio::spawn(self.clone().wait_for_all(epoch));
                watch::Sender::default()
            })
            .subscribe();
        let given = timeout(OUTCOME_WAIT, answer.wait_for(Option::is_some)).await;
        given.ok()?.ok()?.clone()
    }

    /// The answer, unless it is worth waiting for.
    fn answer_now(&self, epoch: Epoch) -> Option<Answer> {
        let history = self.validator.history();
        let next = history.next();
        let is_hidden = epoch < next && !self.validator.may_show(epoch);
        if self.validator.is_observer() || is_hidden || epoch < next.minus(Statement::KEPT) {
            return Some(Err(no_statement()));
        } else if let Some(outcomes) = history.outcomes.of(epoch) {
            return Some(Ok(outcomes));
        } else if epoch >= next {
            return None;
        }
        let batch = history.recent(epoch);
        let will_come = batch.is_some_and(|it| Statement::is_made_for(&history.genesis(), &it));
        (!will_come).then(|| Err(no_statement()))
    }

    /// Waits until there is an answer for an epoch's requests, or none of them is left.
    async fn wait_for_all(self: Arc<Self>, epoch: Epoch) {
        let history = self.validator.history();
        let (mut next, mut signed) = (history.watch(), history.outcomes.watch());
        let (mut give_up_at, mut refuse_at) = (None, Some(Instant::now()));
        let answer = loop {
            let is_final = epoch < *next.borrow_and_update();
            if let Some(answer) = self.answer_now(epoch) {
                break answer;
            }
            let now = Instant::now();
            let entries = history
                .recent(epoch)
                .map_or(0, |it| it.header().entries.count);
            if is_final && now >= *give_up_at.get_or_insert(now + statement_wait(entries)) {
                break Err(no_statement());
            }
            // A validator that is behind refuses, or it would keep clients waiting for a batch that
            // others already have. But a whole crowd would ask again, so a moment's lapse is borne.
            match self.validator.vouch() {
                Err(error) if !is_final => {
                    if now >= *refuse_at.get_or_insert(now + STALE_STATUS) {
                        break Err(error.0);
                    }
                }
                _ => refuse_at = None,
            }
            if self.is_abandoned(epoch) {
                return;
            }
            // The protocol ignores this until the epoch is open, so it is repeated.
            self.validator.tell(ShellInput::WantStatement(epoch));
            let news = async {
                tokio::select! {
                    _ = next.changed() => {}
                    _ = signed.changed() => {}
                }
            };
            _ = timeout_at(give_up_at.unwrap_or(now + STALE_STATUS), news).await;
        };
        let waiting = self.awaited.lock().remove(&epoch);
        waiting.inspect(|it| _ = it.send_replace(Some(answer)));
    }

    /// Forgets an epoch if no request waits for it.
    fn is_abandoned(&self, epoch: Epoch) -> bool {
        let mut awaited = self.awaited.lock();
        awaited[&epoch].is_closed() && awaited.remove(&epoch).is_some()
    }
}

fn too_large() -> Problem {
    let (most, rows) = (StatementRequest::MOST, StatementRequest::MOST_ROWS);
    let advice = format!("Ask about at most {most} submitters, with {rows} votes in all.");
    Problem::new(RefusalCode::TooLarge, advice)
}

fn no_statement() -> Problem {
    let advice = "This server has no statement of that batch; ask /v1/outcomes.";
    Problem::new(RequestCode::NoStatement, advice)
}

fn not_final() -> Problem {
    let advice = "This server has no batch for that epoch yet; ask again later.";
    Problem::new(RequestCode::NotFinal, advice).retry_after(1000)
}
