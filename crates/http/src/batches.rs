//! The routes for reading batches and results. Validators, observers and the anchor
//! log all serve them, each from its own [`BatchSource`].

use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use axum::Extension;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use serde::{Deserialize, Deserializer, de};
use tidemark_types::api::{BatchReply, Offer, Problem, RequestCode, ResultReply};
use tidemark_types::{
    Epoch, Genesis, Paged, ProjectId, ProjectResult, Schedule, SignedAmendment, SignedHeader,
};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use utoipa::openapi::{ObjectBuilder, OneOfBuilder, RefOr, Schema, Type};
use utoipa::{IntoParams, PartialSchema, ToSchema};

use crate::audience::Audience;
use crate::cache::Cache;
use crate::timers::{DOUBT_POLL, LONGEST_DOUBT, POLL_MS};
use crate::{Account, Json, Library, Path, Pool, Query, Result};

/// Where a service keeps its final batches.
pub trait BatchSource: Send + Sync + 'static {
    /// The network's genesis.
    fn genesis(&self) -> &Genesis;

    /// The amendments that the service holds.
    fn library(&self) -> &Library;

    /// The genesis, with every era that the service knows by now.
    fn eras(&self) -> Arc<Genesis>;

    /// A channel with the epoch after the last batch on disk. It changes as soon as another batch
    /// is stored.
    fn next(&self) -> watch::Receiver<Epoch>;

    /// The header and results of a batch before [`next`](Self::next). It may block.
    fn outline(&self, epoch: Epoch) -> Result<Offer>;

    /// Fails if this epoch is before [`next`](Self::next) but the service does not have its batch.
    fn require_kept(&self, _: Epoch) -> Result<()> {
        Ok(())
    }

    /// Fails if a rescue that the service has not heard of may have replaced this epoch's batch.
    fn require_standing(&self, _: Epoch) -> Result<()> {
        Ok(())
    }

    /// Fails if the service may be behind: it may lack batches that it once reported, or that its
    /// peers have. It must then not claim that a batch does not exist yet.
    fn vouch(&self) -> Result<()>;

    /// Fails unless the service now has every batch that was final when this was called. Only then may
    /// it call one the latest, or say that the next does not exist. Finding out may take a moment.
    fn confirm(&self) -> BoxFuture<'_, Result<()>> {
        Box::pin(async { self.vouch() })
    }

    /// Like [`vouch`](Self::vouch), but it passes if the service only hears a few seconds, or one batch, late. That will do for the
    /// membership, since an amendment is applied epochs before it is in force.
    fn vouch_roughly(&self) -> Result<()> {
        self.vouch()
    }

    /// Fails if the service knows that it may have lost handovers or amendments which readers trust
    /// it to have. It must then not say that there is none.
    fn vouch_for_absence(&self) -> Result<()> {
        Ok(())
    }
}

/// How a path names a batch.
#[derive(Clone, Copy, Debug)]
pub enum EpochOrLatest {
    /// By the number of its epoch.
    Epoch(Epoch),
    /// By the word `latest`: the newest batch that this server has.
    Latest,
}

impl<'de> Deserialize<'de> for EpochOrLatest {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> std::result::Result<Self, D::Error> {
        match String::deserialize(deserializer)?.as_str() {
            "latest" => Ok(Self::Latest),
            number => number
                .parse()
                .map(Self::Epoch)
                .map_err(|_| de::Error::custom("an epoch is a number, or `latest`")),
        }
    }
}

impl PartialSchema for EpochOrLatest {
    fn schema() -> RefOr<Schema> {
        let latest = ObjectBuilder::new()
            .schema_type(Type::String)
            .enum_values(Some(["latest"]));
        Schema::from(OneOfBuilder::new().item(Epoch::schema()).item(latest)).into()
    }
}

impl ToSchema for EpochOrLatest {}

/// Serves batches to clients, with a bound on the threads that they can occupy.
pub struct BatchReader {
    pub(crate) source: Box<dyn BatchSource>,
    /// A cache of the newest batch's schedule, with the epoch after that batch.
    pub(crate) schedule: Mutex<(Epoch, Arc<Schedule>)>,
    /// The JSON of the last few pages of amendments, which clients that start together then share.
    pub(crate) amendments: Cache<Vec<Arc<SignedAmendment>>, Json>,
    /// The threads for any disk read that a client asks for.
    pub pool: Pool,
    /// The newest batch's JSON. Every reader wants it at once, and their wait adds to the lag. So
    /// it is serialised only once, in a pool that other reads cannot occupy.
    newest: Cache<(Epoch, bool), Json>,
    /// The same for those who read one project of it.
    newest_results: Cache<Epoch, Arc<Provable>>,
    newest_pool: Pool,
    pub(crate) audience: Arc<Audience>,
}

impl BatchReader {
    /// A reader of this source.
    pub fn new(source: impl BatchSource) -> Arc<Self> {
        Arc::new(Self {
            schedule: Mutex::new((Epoch(0), Arc::new(Schedule::at_genesis(source.genesis())))),
            amendments: Cache::new(8),
            source: Box::new(source),
            pool: Pool::new(2),
            newest: Cache::new(2),
            newest_results: Cache::new(2),
            newest_pool: Pool::new(2),
            audience: Arc::default(),
        })
    }

    /// Does a client's reading on the pool, in that client's turn.
    pub(crate) fn read_in_turn<T: Send + 'static>(
        self: &Arc<Self>,
        account: &Account,
        read: impl FnOnce(&Self) -> Result<T> + Send + 'static,
    ) -> impl Future<Output = Result<T>> {
        let this = self.clone();
        self.pool.run(account, move || read(&this))
    }

    /// A channel with the epoch after this server's last batch.
    pub fn next(&self) -> watch::Receiver<Epoch> {
        self.source.next()
    }

    pub(crate) fn eras(&self) -> Arc<Genesis> {
        self.source.eras()
    }

    /// Fails, saying when to ask again, unless this epoch's batch is here.
    pub async fn require(&self, epoch: Epoch) -> Result<()> {
        let mut next = self.next();
        let arrives = async { next.wait_for(|&next| epoch < next).await.is_ok() };
        tokio::select! {
            biased;
            true = arrives => {}
            confirmed = async { self.source.confirm().await } => confirmed?,
        }
        self.require_once_confirmed(epoch)
    }

    /// This looks again, since the server may have been confirmed only because it has just caught up.
    fn require_once_confirmed(&self, epoch: Epoch) -> Result<()> {
        if epoch < *self.next().borrow() {
            return self.source.require_kept(epoch);
        }
        let now = SystemTime::now()
            .duration_since(UNIX_EPOCH)
            .unwrap_or_default();
        let wait = self
            .source
            .genesis()
            .cutoff_ms(epoch)
            .saturating_sub(now.as_millis() as u64);
        let advice = format!("Epoch {epoch} has no batch here yet; wait, or follow /v1/stream.");
        Err(Problem::new(RequestCode::NotFinal, advice)
            .retry_after(wait.max(POLL_MS))
            .into())
    }

    /// The epoch that a path names. It fails like [`require`](Self::require) if its batch is not
    /// here, and also if that batch may have been replaced.
    pub async fn find(&self, named: EpochOrLatest) -> Result<Epoch> {
        self.find_for(named, Doubt::default()).await
    }

    /// The same for a reader that may have asked for unconfirmed batches too.
    pub async fn find_for(&self, named: EpochOrLatest, doubt: Doubt) -> Result<Epoch> {
        let epoch = match named {
            EpochOrLatest::Epoch(epoch) => self.require(epoch).await.map(|()| epoch)?,
            EpochOrLatest::Latest => {
                self.source.confirm().await?;
                let last = self.next().borrow().minus(1);
                self.require_once_confirmed(last).map(|()| last)?
            }
        };
        if doubt.unconfirmed != Some(true) {
            self.wait_until_it_stands(epoch).await?;
        }
        Ok(epoch)
    }

    /// Fails if a rescue may have replaced this epoch's batch, but first gives the server time to
    /// learn that none has.
    pub async fn wait_until_it_stands(&self, epoch: Epoch) -> Result<()> {
        let give_up = Instant::now() + LONGEST_DOUBT;
        while self.source.require_standing(epoch).is_err() && Instant::now() < give_up {
            sleep(DOUBT_POLL).await;
        }
        self.source.require_standing(epoch)
    }

    /// One project's result and its proof, as a line of JSON. It blocks.
    pub(crate) fn write_result(&self, epoch: Epoch, project: ProjectId) -> Result<Json> {
        Ok(self.provable(epoch)?.write(project))
    }

    fn provable(&self, epoch: Epoch) -> Result<Provable> {
        let Offer { batch, results } = self.source.outline(epoch)?;
        let results = Paged::new(results);
        Ok(Provable { batch, results })
    }

    /// A batch as a line of JSON. It blocks.
    pub(crate) fn write(&self, epoch: Epoch, with_results: bool) -> Result<Json> {
        let Offer { batch, results } = self.source.outline(epoch)?;
        Ok(Json::of(&BatchReply::new(
            batch,
            with_results.then_some(results),
        )))
    }

    fn is_newest(&self, epoch: Epoch) -> bool {
        epoch.next() == *self.next().borrow()
    }

    /// The batch of an epoch that was the newest a moment ago.
    pub(crate) async fn newest_batch(
        self: &Arc<Self>,
        account: &Account,
        epoch: Epoch,
        results: bool,
    ) -> Result<Json> {
        self.source.require_kept(epoch)?;
        let this = self.clone();
        let write = self
            .newest_pool
            .run(account, move || this.write(epoch, results));
        self.newest.get((epoch, results), write).await
    }

    /// One project's result in such a batch.
    pub(crate) async fn newest_result(
        self: &Arc<Self>,
        account: &Account,
        epoch: Epoch,
        project: ProjectId,
    ) -> Result<Json> {
        let this = self.clone();
        let read = self
            .newest_pool
            .run(account, move || this.provable(epoch).map(Arc::new));
        Ok(self.newest_results.get(epoch, read).await?.write(project))
    }

    /// One project's result in any batch that is here.
    pub(crate) async fn result(
        self: &Arc<Self>,
        account: &Account,
        epoch: Epoch,
        project: ProjectId,
    ) -> Result<Json> {
        if self.is_newest(epoch) {
            return self.newest_result(account, epoch, project).await;
        }
        self.read_in_turn(account, move |this| this.write_result(epoch, project))
            .await
    }
}

/// A batch's results, with the tree that proves each of them.
struct Provable {
    batch: SignedHeader,
    results: Paged<ProjectResult>,
}

impl Provable {
    fn write(&self, project: ProjectId) -> Json {
        let proof = self.results.prove(|result| result.project.cmp(&project));
        let result = self.batch.header.result(project, &proof);
        Json::of(&ResultReply {
            result: result.expect("stored results were checked"),
            batch: self.batch.clone(),
            proof,
        })
    }
}

/// How much of a batch a reader asks for.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct BatchQuery {
    /// Whether to give the results as well as the signed header. By default, yes.
    results: Option<bool>,
}

/// Whether a reader finds out for itself if a batch has been replaced.
#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Doubt {
    // Off by default, because the reader could be given a batch that a rescue has replaced. Turn it
    // on only in a reader that checks for rescues itself, as validators and `rescue sign` do. It
    // gets batches from a server that is cut off from the rest. The gain was not measured. See
    // journal/bugs/freshness/sleepers-serve-replaced-batches.md.
    /// Give the batch even if this server cannot tell whether a rescue has replaced it.
    unconfirmed: Option<bool>,
}

impl BatchQuery {
    /// Whether the results are wanted.
    pub fn results(&self) -> bool {
        self.results.unwrap_or(true)
    }
}

/// One epoch's batch, or the latest that this server has.
#[utoipa::path(get, path = "/v1/batches/{epoch}", params(("epoch" = inline(EpochOrLatest), Path), BatchQuery, Doubt), responses(
    (status = 200, description = "The batch.", body = BatchReply),
    (status = "default", description = "`not_final`, `not_kept`, `recovering` or `busy`.", body = Problem),
))]
pub(crate) async fn batch(
    State(reader): State<Arc<BatchReader>>,
    Extension(account): Extension<Account>,
    Path(epoch): Path<EpochOrLatest>,
    Query(detail): Query<BatchQuery>,
    Query(doubt): Query<Doubt>,
) -> Result<Response> {
    let (epoch, results) = (reader.find_for(epoch, doubt).await?, detail.results());
    if reader.is_newest(epoch) {
        return Ok(reader
            .newest_batch(&account, epoch, results)
            .await?
            .into_response());
    }
    let write = move |this: &BatchReader| this.write(epoch, results);
    Ok(reader.write_in_turn(&account, write).await?.into_response())
}

/// One project's result, with its proof.
///
/// A project that nobody submitted to reads as no-consensus with no submitters.
#[utoipa::path(
    get,
    path = "/v1/batches/{epoch}/results/{project}",
    params(
        ("epoch" = inline(EpochOrLatest), Path),
        ("project" = String, Path, description = "Its name or its number."),
    ),
    responses(
        (status = 200, description = "The result.", body = ResultReply),
        (status = "default", description = "`unknown_project`, or as for the batch.", body = Problem),
    ),
)]
pub(crate) async fn result(
    State(reader): State<Arc<BatchReader>>,
    Extension(account): Extension<Account>,
    Path((epoch, project)): Path<(EpochOrLatest, String)>,
) -> Result<Json> {
    let project = reader.project_number(&account, project).await?;
    let epoch = reader.find(epoch).await?;
    reader.result(&account, epoch, project).await
}
