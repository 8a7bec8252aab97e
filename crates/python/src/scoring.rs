//! A count of scores, whose progress Python can wait for.

use std::sync::Arc;

use pyo3::prelude::*;
use tidemark_types::{Epoch, PublicKey};
use tokio::sync::{Mutex, watch};

use crate::call::Call;
use crate::client::Client;
use crate::error::raised;
use crate::values::{sized, to_json};
use crate::worker::Local;

/// How many batches a count has read, and of how many.
#[pyclass(frozen, module = "tidemark_mesh._native")]
pub struct Scoring(Local<Arc<Mutex<Progress>>>);

type Progress = watch::Receiver<(u64, u64)>;

#[pymethods]
impl Scoring {
    #[staticmethod]
    fn start(
        client: &Client,
        keys: Vec<Bound<PyAny>>,
        first: u64,
        last: u64,
    ) -> PyResult<(Call, Self)> {
        let keys = keys
            .iter()
            .map(|it| sized(it, "a public key").map(PublicKey));
        let keys = keys.collect::<PyResult<Vec<_>>>()?;
        let (told, progress) = watch::channel((0, 0));
        let call = client.call(|session| async move {
            let tell = move |read, total| _ = told.send((read, total));
            let scores = (session.client).scores(&keys, Epoch(first)..=Epoch(last), tell);
            Ok(to_json(&scores.await.map_err(raised)?))
        })?;
        Ok((call, Self(Local::new(Arc::new(progress.into())))))
    }

    /// Waits for more progress. There is none once the count has ended.
    fn next(&self, client: &Client) -> PyResult<Call> {
        let progress = Arc::clone(&self.0);
        client.call(|_| async move {
            let mut progress = progress.lock().await;
            let has_changed = progress.changed().await.is_ok();
            Ok(has_changed.then(|| *progress.borrow_and_update()))
        })
    }
}
