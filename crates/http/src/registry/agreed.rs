//! The route for a project's last agreed hash. See journal/last-agreed.md.

mod index;
#[cfg(test)]
mod tests;

use std::num::NonZeroU32;
use std::sync::Arc;

use axum::Extension;
use axum::extract::State;
use parking_lot::Mutex;
use serde::Deserialize;
use tidemark_types::api::{Offer, Problem, RequestCode, ResultReply};
use tidemark_types::{Epoch, ProjectResult, RefusalCode};
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use self::index::{Index, Lookup, Question};
use crate::{Account, BatchReader, EpochOrLatest, Json, Path, Pool, Query, RETRY_MS, Result};

/// About how much of the archive a search reads before the next reader has its turn.
const TURN_BYTES: u64 = 8 << 20;
/// How many turns one request gets. The next request goes on where it stopped.
const MOST_TURNS: usize = 512;

pub(super) fn routes() -> OpenApiRouter<Arc<BatchReader>> {
    let searcher = Searcher {
        pool: Pool::new(1),
        index: Mutex::default(),
    };
    OpenApiRouter::new()
        .routes(routes!(agreed))
        .layer(Extension(Arc::new(searcher)))
}

/// Reads batches only when a question needs them, and then for all projects at once.
struct Searcher {
    /// A thread apart, so that long searches delay no other kind of read.
    pool: Pool,
    /// It stays true because a server drops replaced batches only when it starts.
    index: Mutex<Index>,
}

/// A batch's results, and how many entries it has.
type Contents = (Vec<ProjectResult>, u32);

impl Searcher {
    /// The last epoch that answers the question, if any does.
    async fn search(
        self: &Arc<Self>,
        account: &Account,
        question: &Question,
        read: impl Fn(Epoch) -> Result<Contents> + Clone + Send + 'static,
    ) -> Result<Option<Epoch>> {
        for _ in 0..MOST_TURNS {
            let (this, question, read) = (self.clone(), question.clone(), read.clone());
            let turn = move || this.take_turn(&question, read);
            if let Lookup::Known(last) = self.pool.run(account, turn).await? {
                return Ok(last);
            }
        }
        let advice =
            "This server has more old batches to search; ask again, or only for later epochs.";
        let unfinished = Problem::new(RefusalCode::Recovering, advice);
        Err(unfinished.retry_after(RETRY_MS).into())
    }

    fn take_turn(
        &self,
        question: &Question,
        read: impl Fn(Epoch) -> Result<Contents>,
    ) -> Result<Lookup> {
        let (mut index, mut bytes) = (self.index.lock(), 0);
        loop {
            let epoch = match index.look_up(question) {
                Lookup::Needs(epoch) if bytes < TURN_BYTES => epoch,
                lookup => return Ok(lookup),
            };
            let (results, entries) = read(epoch)?;
            index.add(epoch, &results);
            // Roughly what a header, a result and an entry take on a validator's disk.
            bytes += 4096 + 45 * results.len() as u64 + 3 * u64::from(entries);
        }
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct AgreedQuery {
    /// The fewest backers that will do. By default, 1.
    #[param(value_type = Option<u32>, minimum = 1)]
    backers: Option<NonZeroU32>,
    /// The earliest epoch that will do. By default, 0.
    from: Option<Epoch>,
    /// An epoch that the reader knows to be final. The server then answers if it has that batch, even
    /// if it cannot tell whether its own last one is the latest.
    seen: Option<Epoch>,
    /// Whether to look for the last result whose hash was withheld, in place of the last that has one.
    withheld: Option<bool>,
}

/// A project's last result that has a hash and enough backers.
///
/// The proof is that of the result. That no later batch has one too is only this server's word.
#[utoipa::path(
    get,
    path = "/v1/projects/{project}/agreed",
    params(("project" = String, Path, description = "Its name or its number."), AgreedQuery),
    responses(
        (status = 200, description = "The result.", body = ResultReply),
        (status = "default", description = "`not_agreed`, `unknown_project`, or as for a batch.", body = Problem),
    ),
)]
async fn agreed(
    State(reader): State<Arc<BatchReader>>,
    Extension(searcher): Extension<Arc<Searcher>>,
    Extension(account): Extension<Account>,
    Path(project): Path<String>,
    Query(AgreedQuery {
        backers,
        from,
        seen,
        withheld,
    }): Query<AgreedQuery>,
) -> Result<Json> {
    let project = reader.project_number(&account, project).await?;
    reader
        .find(seen.map_or(EpochOrLatest::Latest, EpochOrLatest::Epoch))
        .await?;
    let (from, next) = (from.unwrap_or_default(), *reader.next().borrow());
    let (backers, epochs) = (backers.map_or(1, NonZeroU32::get), from..next);
    let archive = reader.clone();
    let read = move |epoch| {
        archive.source.require_kept(epoch)?;
        let Offer { batch, results } = archive.source.outline(epoch)?;
        Ok((results, batch.header.entries.count))
    };
    let question = Question {
        project,
        backers,
        epochs,
        withheld: withheld == Some(true),
    };
    let Some(epoch) = searcher.search(&account, &question, read).await? else {
        let verb = if question.withheld {
            "withholds"
        } else {
            "has"
        };
        let advice = format!(
            "No batch from epoch {from} on {verb} a hash for that project with {backers} or more backers."
        );
        return Err(Problem::new(RequestCode::NotAgreed, advice).into());
    };
    reader.find(EpochOrLatest::Epoch(epoch)).await?;
    reader.result(&account, epoch, project).await
}
