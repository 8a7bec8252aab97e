//! A fleet as Python sees it. Its calls run on the thread of the client that opened it.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use tidemark_client::{self as rust, Vote, Voted};
use tidemark_types::{Epoch, Hash, PublicKey};

use crate::call::Call;
use crate::client::Client;
use crate::error::{failed_vote, raised};
use crate::genesis::SecretKey;
use crate::values::{Given, Project, answer_rows, claim_row, to_json};
use crate::worker::Local;

/// The keys in a folder by name, and the usual path of their store.
#[pyfunction]
pub fn read_keys(py: Python, folder: PathBuf) -> PyResult<(BTreeMap<String, SecretKey>, PathBuf)> {
    let keys = py.detach(|| rust::read_keys(&folder)).map_err(raised)?;
    let keys = keys.into_iter().map(|(name, key)| (name, SecretKey(key)));
    Ok((keys.collect(), folder.join(rust::STORE_NAME)))
}

/// Two processes must not write to one store.
fn ours<T>(shared: &Local<Arc<T>>) -> PyResult<Arc<T>> {
    match shared.is_inherited() {
        true => Err(PyRuntimeError::new_err(
            "only the process that opened a fleet can use it",
        )),
        false => Ok(Arc::clone(shared)),
    }
}

/// Many keys, and their store.
#[pyclass(frozen, module = "tidemark_mesh._native")]
pub struct Fleet(Local<Arc<rust::Fleet>>);

#[pymethods]
impl Fleet {
    #[staticmethod]
    fn open(
        client: &Client,
        store: PathBuf,
        keys: Vec<PyRef<SecretKey>>,
        keep_votes: Option<u64>,
    ) -> PyResult<Call> {
        let keys = Vec::from_iter(keys.iter().map(|it| it.0.clone()));
        let keep_votes = keep_votes.unwrap_or(rust::KEEP_VOTES);
        client.call(|session| async move {
            let opened = rust::Fleet::open_keeping(&session.client, &store, keys, keep_votes).await;
            let (fleet, resumed) = opened.map_err(raised)?;
            Ok((Self(Local::new(fleet.into())), Voting::new(resumed)))
        })
    }

    fn fileno(&self) -> i32 {
        self.0.descriptor()
    }

    fn finish_tidying(&self, client: &Client) -> PyResult<Call> {
        let fleet = ours(&self.0)?;
        client.call(|_| async move {
            _ = tokio::time::timeout(rust::Fleet::LAST_TIDYING, fleet.finish_tidying()).await;
            Ok(())
        })
    }

    fn close(&self) {
        if !self.0.is_inherited() {
            self.0.close();
        }
    }

    fn vote(
        &self,
        client: &Client,
        epoch: u64,
        votes: Vec<([u8; 32], Project, Given<Hash>)>,
    ) -> PyResult<Call> {
        let vote = |(key, project, Given(hash))| Vote {
            key: PublicKey(key),
            project: match project {
                Project::Number(number) => number.to_string(),
                Project::Name(name) => name,
            },
            hash,
        };
        let (fleet, votes) = (ours(&self.0)?, Vec::from_iter(votes.into_iter().map(vote)));
        client.call(|_| async move {
            let voting = fleet.vote_in(Epoch(epoch), &votes).await;
            voting.map(Voting::new).map_err(raised)
        })
    }

    fn receipts(&self, client: &Client, epoch: u64) -> PyResult<Call> {
        let fleet = ours(&self.0)?;
        client.call(|_| async move {
            let saved = fleet.saved(Epoch(epoch)).await.map_err(raised)?;
            let receipts = saved.into_iter().filter_map(|it| it.receipt.map(Ok));
            Ok(answer_rows(receipts.collect(), &[]))
        })
    }

    fn outcomes(&self, client: &Client, epoch: u64) -> PyResult<Call> {
        let fleet = ours(&self.0)?;
        client.call(|_| async move {
            let outcomes = fleet.outcomes(Epoch(epoch)).await.map_err(raised)?;
            let row = |(it, fate): (rust::SavedVote, _)| ((it.key.0, claim_row(it.claim)), fate);
            let (votes, fates): (Vec<_>, Vec<_>) = outcomes.into_iter().map(row).unzip();
            Ok((votes, to_json(&fates)))
        })
    }

    fn forget_before(&self, client: &Client, epoch: u64) -> PyResult<Call> {
        let fleet = ours(&self.0)?;
        client.call(|_| async move { fleet.forget_before(Epoch(epoch)).await.map_err(raised) })
    }
}

/// Votes on their way, and those that have ended, which a wait that is interrupted must not lose.
#[pyclass(frozen, module = "tidemark_mesh._native")]
pub struct Voting(Local<Arc<tokio::sync::Mutex<Votes>>>);

type Votes = (rust::Voting, Vec<Voted>);

impl Voting {
    fn new(voting: rust::Voting) -> Self {
        Self(Local::new(Arc::new((voting, Vec::new()).into())))
    }
}

#[pymethods]
impl Voting {
    fn acknowledge(&self) -> PyResult<()> {
        // Another thread that is waiting will acknowledge them itself.
        if let Ok(mut state) = ours(&self.0)?.try_lock() {
            state.0.acknowledge();
        }
        Ok(())
    }

    fn abandon(&self) {
        // If another thread is waiting, the next run owes it the reports.
        if !self.0.is_inherited()
            && let Ok(mut state) = self.0.try_lock()
        {
            state.0.abandon();
        }
    }

    fn all(&self, client: &Client) -> PyResult<Call> {
        let state = ours(&self.0)?;
        client.call(|_| async move {
            let (voting, ended) = &mut *state.lock().await;
            voting.all_into(ended).await;
            let row = |Voted {
                           vote,
                           epoch,
                           receipt,
                       }: &Voted| {
                let row = (vote.key.0, vote.project.clone(), vote.hash.0, epoch.0);
                (row, receipt.clone().map_err(failed_vote))
            };
            let (votes, answers): (Vec<_>, _) = ended.iter().map(row).unzip();
            Ok((votes, answer_rows(answers, &[])))
        })
    }
}
