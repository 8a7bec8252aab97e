//! The forms in which values pass between Python and Rust. What comes by the thousand goes to
//! Python as tuples, and all else as JSON.

use std::borrow::Cow;
use std::collections::HashMap;
use std::sync::Arc;

use pyo3::exceptions::PyTypeError;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::PyString;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidemark_client::printable;
use tidemark_types::api::BatchReply;
use tidemark_types::files::without_secrets;
use tidemark_types::{
    Claim, Entries, Epoch, Hash, ProjectId, ProjectResult, Receipt, Signature, Submission,
    SubmitterId,
};

use crate::error::invalid;

pub fn to_json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("it is plain data")
}

pub fn from_json<T: DeserializeOwned>(json: &str) -> PyResult<T> {
    serde_json::from_str(json).map_err(invalid)
}

/// The 32 bytes of a content hash, given as hex or as an IPFS CID that holds a SHA-256.
#[pyfunction]
pub fn parse_hash(text: &str) -> PyResult<[u8; 32]> {
    let shown = || printable(&without_secrets(text));
    let hash = text.parse::<Hash>();
    Ok(hash
        .map_err(|why| invalid(format!("{:?} is not a hash: {why}", shown())))?
        .0)
}

/// Bytes of one length. `what` names them in the error.
pub fn sized<const N: usize>(bytes: &Bound<PyAny>, what: &str) -> PyResult<[u8; N]> {
    if bytes.is_instance_of::<PyString>() {
        return Err(PyTypeError::new_err(format!(
            "{what} must be {N} bytes, not text"
        )));
    }
    let wrong = |it: Vec<u8>| invalid(format!("{what} has {N} bytes, not {}", it.len()));
    bytes.extract::<Vec<u8>>()?.try_into().map_err(wrong)
}

/// An argument from Python.
pub struct Given<T>(pub T);

/// A project, as a caller names it.
pub enum Project {
    Number(ProjectId),
    Name(String),
}

impl FromPyObject<'_, '_> for Project {
    type Error = PyErr;

    fn extract(project: Borrowed<PyAny>) -> PyResult<Self> {
        Ok(match project.is_instance_of::<PyString>() {
            true => Self::Name(project.extract()?),
            false => Self::Number(ProjectId(project.extract()?)),
        })
    }
}

impl FromPyObject<'_, '_> for Given<Hash> {
    type Error = PyErr;

    fn extract(hash: Borrowed<PyAny>) -> PyResult<Self> {
        Ok(Self(Hash(match hash.is_instance_of::<PyString>() {
            true => parse_hash(&hash.extract::<Cow<str>>()?)?,
            false => sized(&hash, "a hash")?,
        })))
    }
}

impl FromPyObject<'_, '_> for Given<Claim> {
    type Error = PyErr;

    fn extract(claim: Borrowed<PyAny>) -> PyResult<Self> {
        let py = claim.py();
        let Given(hash) = claim.getattr(intern!(py, "hash"))?.extract()?;
        Ok(Self(Claim {
            project: ProjectId(claim.getattr(intern!(py, "project"))?.extract()?),
            epoch: Epoch(claim.getattr(intern!(py, "epoch"))?.extract()?),
            submitter: SubmitterId(claim.getattr(intern!(py, "submitter"))?.extract()?),
            hash,
        }))
    }
}

impl FromPyObject<'_, '_> for Given<Submission> {
    type Error = PyErr;

    fn extract(submission: Borrowed<PyAny>) -> PyResult<Self> {
        let py = submission.py();
        let Given(claim) = submission.getattr(intern!(py, "claim"))?.extract()?;
        let signature = submission.getattr(intern!(py, "signature"))?;
        let signature = Signature(sized(&signature, "a signature")?);
        Ok(Self(Submission { claim, signature }))
    }
}

pub fn all<T>(given: Vec<Given<T>>) -> Vec<T> {
    given.into_iter().map(|it| it.0).collect()
}

pub type ClaimRow = (u32, u64, u32, [u8; 32]);
pub type SubmissionRow = (ClaimRow, [u8; 64]);
pub type ResultRow = (u32, Option<[u8; 32]>, u32, u32);

pub fn claim_row(it: Claim) -> ClaimRow {
    (it.project.0, it.epoch.0, it.submitter.0, it.hash.0)
}

pub fn submission_row(it: Submission) -> SubmissionRow {
    (claim_row(it.claim), it.signature.0)
}

pub fn result_row(it: ProjectResult) -> ResultRow {
    (
        it.project.0,
        it.hash.map(|it| it.0),
        it.backers,
        it.submitters,
    )
}

pub fn batch_rows(reply: BatchReply) -> (String, Vec<ResultRow>) {
    let results = reply.results.into_iter().flatten();
    (to_json(&reply.batch), results.map(result_row).collect())
}

pub fn entry_rows(entries: Entries) -> Vec<(ClaimRow, u8)> {
    entries
        .iter()
        .map(|it| (claim_row(it.claim), it.listing as u8))
        .collect()
}

/// What became of one submission. An acked receipt names its parcel by its place in a list, and
/// leaves out the submission if the caller has it.
#[derive(IntoPyObject)]
pub enum AnswerRow {
    Acked(Option<SubmissionRow>, u32, Vec<[u8; 32]>, usize),
    Listed(String),
    Failed(PyErr),
}

/// The parcels of some receipts, each only once, and a row for each answer.
pub fn answer_rows(
    answers: Vec<PyResult<Receipt>>,
    sent: &[Submission],
) -> (Vec<String>, Vec<AnswerRow>) {
    let (mut parcels, mut places) = (Vec::new(), HashMap::new());
    let row = |(at, answer)| match answer {
        Ok(Receipt::Acked {
            submission,
            index,
            path,
            parcel,
        }) => {
            let place = *places.entry(Arc::as_ptr(&parcel)).or_insert_with(|| {
                parcels.push(parcel);
                parcels.len() - 1
            });
            let path = path.into_iter().map(|it| it.0).collect();
            let other = (sent.get(at) != Some(&submission)).then(|| submission_row(submission));
            AnswerRow::Acked(other, index, path, place)
        }
        Ok(listed) => AnswerRow::Listed(to_json(&listed)),
        Err(error) => AnswerRow::Failed(error),
    };
    let rows = answers.into_iter().enumerate().map(row).collect();
    (parcels.iter().map(to_json).collect(), rows)
}
