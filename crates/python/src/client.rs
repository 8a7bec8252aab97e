//! The client as Python sees it. Each method that uses the network starts a [`Call`].

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use pyo3::exceptions::{PyRuntimeError, PyValueError};
use pyo3::prelude::*;
use tidemark_client::{self as rust, Directory, Error, Options};
use tidemark_types::{Claim, Epoch, Hash, ProjectId, PublicKey, Submission, ValidatorId};

use crate::call::{Call, Value};
use crate::error::{closed, raised};
use crate::genesis::{Genesis, SecretKey};
use crate::session::{Session, Terms};
use crate::values::{
    Given, Project, SubmissionRow, all, answer_rows, batch_rows, entry_rows, result_row, sized,
    submission_row, to_json,
};
use crate::worker::{Local, Worker};

/// A number of seconds from Python. Less than none is none, and infinity is longer than anyone waits.
struct Seconds(Duration);

impl FromPyObject<'_, '_> for Seconds {
    type Error = PyErr;

    fn extract(seconds: Borrowed<PyAny>) -> PyResult<Self> {
        let seconds = seconds.extract::<f64>()?.clamp(0.0, 1e11);
        let wrong = |_| PyValueError::new_err("a time must be a number of seconds, not NaN");
        Duration::try_from_secs_f64(seconds)
            .map(Self)
            .map_err(wrong)
    }
}

/// What a client has in one process.
struct Running {
    session: Arc<Session>,
    /// It is started by the first call.
    worker: Option<Worker>,
    is_closed: bool,
}

impl Running {
    fn new(session: Session, is_closed: bool) -> Local<Self> {
        Local::new(Self {
            session: Arc::new(session),
            worker: None,
            is_closed,
        })
    }
}

/// A client of one network.
#[pyclass(frozen, module = "tidemark_mesh._native")]
pub struct Client(Mutex<Local<Running>>);

impl Client {
    fn around(client: rust::Client, preferred: Option<ValidatorId>) -> Self {
        Self(Mutex::new(Running::new(
            Session::new(client.with_shared_record(), preferred),
            false,
        )))
    }

    /// The lock is taken only under the GIL, so no fork finds it held.
    fn running(&self) -> MutexGuard<'_, Local<Running>> {
        let mut running = self.0.lock();
        if running.is_inherited() {
            *running = Running::new(running.session.reopened(), running.is_closed);
        }
        running
    }

    fn session(&self) -> Arc<Session> {
        self.running().session.clone()
    }

    pub(crate) fn call<T: Value, F>(&self, work: impl FnOnce(Arc<Session>) -> F) -> PyResult<Call>
    where
        F: Future<Output = PyResult<T>> + Send + 'static,
    {
        let Running {
            session,
            worker,
            is_closed,
        } = &mut **self.running();
        let worker = match worker {
            _ if *is_closed => return Err(closed()),
            Some(worker) => worker,
            None => worker.insert(Worker::start()?),
        };
        Ok(Call::start(worker, work(session.clone())))
    }

    /// Starts a read, which is repeated until it succeeds, fails for good or runs out of time.
    fn read<T: Value, F>(
        &self,
        timeout: Seconds,
        read: impl Fn(rust::Client) -> F + Send + Sync + 'static,
    ) -> PyResult<Call>
    where
        F: Future<Output = Result<T, Error>> + Send,
    {
        self.call(|session| async move {
            let client = session.client.with_patience(timeout.0);
            client
                .keep_trying(|| read(client.clone()))
                .await
                .map_err(raised)
        })
    }

    /// Looks a project up, and then reads with the time that is left.
    fn read_project<T: Value, F>(
        &self,
        project: Project,
        timeout: Seconds,
        read: impl FnOnce(rust::Client, ProjectId) -> F + Send + 'static,
    ) -> PyResult<Call>
    where
        F: Future<Output = Result<T, Error>> + Send,
    {
        self.call(|session| async move {
            let give_up_at = tokio::time::Instant::now() + timeout.0;
            let project = session.project(project, timeout.0).await?;
            let left = give_up_at - tokio::time::Instant::now();
            read(session.client.with_patience(left), project)
                .await
                .map_err(raised)
        })
    }
}

#[pymethods]
impl Client {
    #[new]
    fn new(genesis: &Genesis, validators: Vec<String>, anchor: String) -> PyResult<Self> {
        let directory = Directory {
            genesis: PathBuf::new(),
            validators,
            anchor,
            newcomers: Default::default(),
        };
        let client = rust::Client::new(genesis.known(), &directory, Options::default());
        Ok(Self::around(client.map_err(raised)?, Some(ValidatorId(0))))
    }

    #[staticmethod]
    fn open(py: Python, path: PathBuf) -> PyResult<Self> {
        let client = py.detach(|| rust::Client::open(&Directory::load(&path)?));
        Ok(Self::around(client.map_err(raised)?, None))
    }

    #[staticmethod]
    fn connect(url: String, network: Given<Hash>) -> PyResult<Call> {
        Call::apart(async move {
            let client = rust::Client::connect(&url, network.0).await;
            // One server's refusal is never for good.
            let client = client.map_err(|error| raised(error.unproved()))?;
            // Its connections end with this call's thread.
            Ok(Self::around(client.reopened(), None))
        })
    }

    fn close(&self) {
        let mut running = self.running();
        (running.worker, running.is_closed) = (None, true);
    }

    fn genesis(&self) -> Genesis {
        Genesis::of(self.session().client.eras())
    }

    /// Has the client and a genesis of its network each learn the eras that the other knows.
    fn share_eras(&self, genesis: &Genesis) {
        let client = &self.session().client;
        client.learn(genesis.known());
        genesis.set(client.eras());
    }

    fn validators(&self) -> Vec<String> {
        let roster = self.session().client.roster();
        roster.validators().map(|it| it.1.url().into()).collect()
    }

    fn anchor(&self) -> String {
        self.session().client.anchor().url().into()
    }

    fn epoch_at(&self, block_time: Seconds) -> PyResult<u64> {
        let epoch = self
            .session()
            .client
            .epoch_at(std::time::UNIX_EPOCH + block_time.0);
        Ok(epoch.map_err(raised)?.0)
    }

    fn index(&self, key: &SecretKey) -> PyResult<u32> {
        Ok(self.session().known_submitter(&key.0)?.id().0)
    }

    fn sign(
        &self,
        key: &SecretKey,
        project: u32,
        hash: Given<Hash>,
        terms: Terms,
    ) -> PyResult<SubmissionRow> {
        let submitter = self.session().known_submitter(&key.0)?;
        terms
            .sign(&submitter, ProjectId(project), hash.0)
            .map(submission_row)
    }

    fn look_up(&self, key: &SecretKey) -> PyResult<Call> {
        let key = key.0.clone();
        self.call(|session| async move { Ok(session.submitter(&key).await?.id().0) })
    }

    fn submitter_number(&self, key: &Bound<PyAny>, timeout: Seconds) -> PyResult<Call> {
        let key = PublicKey(sized(key, "a public key")?);
        self.call(|session| async move { Ok(session.submitter_number(key, timeout.0).await?.0) })
    }

    fn project(&self, project: Project, timeout: Seconds) -> PyResult<Call> {
        self.call(|session| async move { Ok(session.project(project, timeout.0).await?.0) })
    }

    fn submit(
        &self,
        key: &SecretKey,
        projects: Vec<Project>,
        hashes: Vec<Given<Hash>>,
        terms: Terms,
    ) -> PyResult<Call> {
        let key = key.0.clone();
        self.call(|session| async move {
            session
                .submit(&key, projects, all(hashes), terms)
                .await
                .map(|answers| answer_rows(answers, &[]))
        })
    }

    fn send(&self, submissions: Vec<Given<Submission>>, timeout: Seconds) -> PyResult<Call> {
        self.call(|session| async move {
            let sent = all(submissions);
            Ok(answer_rows(session.send(&sent, timeout.0).await, &sent))
        })
    }

    fn fate(&self, claim: Given<Claim>, timeout: Seconds) -> PyResult<Call> {
        let Given(claim) = claim;
        self.read(timeout, move |client| async move {
            Ok(to_json(&client.fate(&claim).await?.fate))
        })
    }

    fn outcomes(&self, claims: Vec<Given<Claim>>, timeout: Seconds) -> PyResult<Call> {
        let (claims, home) = (Arc::new(all(claims)), self.session().home);
        self.read(timeout, move |client| {
            let claims = claims.clone();
            async move { Ok(to_json(&client.outcomes_near(&claims, home).await?)) }
        })
    }

    fn result(&self, epoch: u64, project: Project, timeout: Seconds) -> PyResult<Call> {
        self.read_project(project, timeout, move |client, project| async move {
            client
                .final_result(Epoch(epoch), project)
                .await
                .map(result_row)
        })
    }

    fn last_agreed(
        &self,
        project: Project,
        backers: u32,
        since: u64,
        timeout: Seconds,
    ) -> PyResult<Call> {
        self.read_project(project, timeout, move |client, project| async move {
            Ok(to_json(
                &client.last_agreed(project, backers, Epoch(since)).await?,
            ))
        })
    }

    fn projects(&self, timeout: Seconds) -> PyResult<Call> {
        self.read(timeout, |client| async move {
            Ok(to_json(&client.projects().await?))
        })
    }

    fn batch(&self, epoch: u64, timeout: Seconds) -> PyResult<Call> {
        let epoch = Epoch(epoch);
        self.read(timeout, move |client| async move {
            client
                .batch(epoch)
                .await?
                .map(batch_rows)
                .ok_or(Error::NotFinal(epoch))
        })
    }

    fn latest(&self, timeout: Seconds) -> PyResult<Call> {
        self.read(timeout, |client| async move {
            Ok(client.latest().await?.map(batch_rows))
        })
    }

    fn entries(&self, epoch: u64, timeout: Seconds) -> PyResult<Call> {
        let epoch = Epoch(epoch);
        self.read(timeout, move |client| async move {
            client
                .entries(epoch)
                .await?
                .map(entry_rows)
                .ok_or(Error::NotFinal(epoch))
        })
    }

    fn follow(&self, epoch: u64) -> Follower {
        Follower(Mutex::new(shared(
            self.session().client.follow(Epoch(epoch)),
        )))
    }

    fn next_batch(&self, follower: &Follower) -> PyResult<Call> {
        let mut follower = follower.0.lock();
        if follower.is_inherited() {
            let in_use = |_| {
                PyRuntimeError::new_err("the parent was waiting for this follower when it forked")
            };
            let ours = follower
                .try_lock()
                .map_err(in_use)?
                .through(&self.session().client);
            *follower = shared(ours);
        }
        let follower = Arc::clone(&follower);
        self.call(|_| async move {
            follower
                .lock()
                .await
                .next_eventually()
                .await
                .map(batch_rows)
                .map_err(raised)
        })
    }
}

type SharedFollower = Local<Arc<tokio::sync::Mutex<rust::Follower>>>;

fn shared(follower: rust::Follower) -> SharedFollower {
    Local::new(Arc::new(follower.into()))
}

/// How far a reader has followed the batches, and its open stream.
#[pyclass(frozen, module = "tidemark_mesh._native")]
pub struct Follower(Mutex<SharedFollower>);
