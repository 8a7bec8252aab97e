//! What needs no network: keys, and verifying against a genesis.

use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;
use pyo3::prelude::*;
use serde_json::json;
use tidemark_client::{may_be_of_a_later_era, unix_ms};
use tidemark_types::api::BatchReply;
use tidemark_types::outcome::OutcomeProof;
use tidemark_types::{
    self as types, Claim, Epoch, Era, Fate, FateProof, Handover, Invalid, ProjectId, Receipt,
    SignedHeader, Teller, files,
};

use crate::error::{Replaced, invalid, raised};
use crate::values::{
    Given, ResultRow, SubmissionRow, from_json, result_row, sized, submission_row, to_json,
};

/// A submitter's key.
#[pyclass(frozen, module = "tidemark_mesh._native")]
pub struct SecretKey(pub types::SecretKey);

#[pymethods]
impl SecretKey {
    #[new]
    fn new(seed: &Bound<PyAny>) -> PyResult<Self> {
        Ok(Self(types::SecretKey::from_seed(sized(
            seed,
            "a key's seed",
        )?)))
    }

    /// Reads a file that `tidemark keygen` wrote.
    #[staticmethod]
    fn read(py: Python, path: PathBuf) -> PyResult<Self> {
        py.detach(|| files::read_key(&path))
            .map(Self)
            .map_err(raised)
    }

    /// The 32 bytes of its public key.
    #[getter]
    fn public(&self) -> [u8; 32] {
        self.0.public().0
    }

    /// Its public key as the registrar takes it: `tidemark-public-` and 64 hex digits.
    #[getter]
    fn marked_public(&self) -> String {
        self.0.public().marked().to_string()
    }
}

/// A genesis, with the eras that have been learned so far.
///
/// It keeps the GIL while it verifies, since checking a signature takes a lock that is shared by
/// the whole process, and another thread might fork meanwhile.
#[pyclass(frozen, module = "tidemark_mesh._native")]
pub struct Genesis(Mutex<Arc<types::Genesis>>);

impl Genesis {
    pub fn of(genesis: impl Into<Arc<types::Genesis>>) -> Self {
        Self(Mutex::new(genesis.into()))
    }

    pub fn known(&self) -> Arc<types::Genesis> {
        self.0.lock().clone()
    }

    pub fn set(&self, known: Arc<types::Genesis>) {
        *self.0.lock() = known;
    }

    /// Verifies what was signed for an epoch. If that fails, the exception says what may be why.
    fn verify<T>(
        &self,
        epoch: Epoch,
        verify: impl FnOnce(&types::Genesis) -> Result<T, Invalid>,
    ) -> PyResult<T> {
        let known = self.known();
        let rescues = known.eras().iter().filter_map(|it| it.restart.as_ref());
        let rescued_from = rescues.map(|it| it.epoch).rfind(|&it| it <= epoch);
        verify(&known).map_err(|why| match (why, rescued_from) {
            (Invalid::Replaced, Some(epoch)) => Replaced::new_err(epoch.0),
            _ if may_be_of_a_later_era(why) => invalid(format!(
                "{why}. If the network has gone past era {}, give Genesis.read a saved reply of \
                 the anchor log's /v1/handovers",
                known.newest().number()
            )),
            _ => invalid(why),
        })
    }
}

#[pymethods]
impl Genesis {
    #[new]
    fn new(py: Python, charter: &str) -> PyResult<Self> {
        py.detach(|| {
            types::Genesis::from_json(charter)
                .map(Self::of)
                .map_err(invalid)
        })
    }

    #[staticmethod]
    fn read(py: Python, path: PathBuf) -> PyResult<Self> {
        py.detach(|| files::read_trusted_genesis(&path))
            .map(Self::of)
            .map_err(raised)
    }

    fn charter(&self) -> String {
        match self.known() {
            known if known.is_whole() => to_json(known.charter()),
            known => to_json(&*known.summary()),
        }
    }

    fn hash(&self) -> [u8; 32] {
        self.known().hash().0
    }

    fn eras(&self) -> String {
        let describe = |era: &Arc<Era>| {
            json!({
                "number": era.number(),
                "first_epoch": era.first_epoch,
                "hash": era.membership.editions().committee.hash,
                "validators": era.membership.council().validators,
                "contacts": era.membership.council().contacts,
            })
        };
        to_json(&Vec::from_iter(self.known().eras().iter().map(describe)))
    }

    fn handovers(&self) -> String {
        to_json(&Vec::from_iter(self.known().handovers_after(0)))
    }

    fn faults(&self) -> usize {
        self.known()
            .at(Epoch(self.current_epoch()))
            .membership
            .committee()
            .faults()
    }

    fn current_epoch(&self) -> u64 {
        self.known().epoch_at(unix_ms()).0
    }

    fn cutoff_ms(&self, epoch: u64) -> u64 {
        self.known().cutoff_ms(Epoch(epoch))
    }

    fn blocks_of(&self, epoch: u64) -> (u64, u64) {
        let blocks = self.known().blocks_of(Epoch(epoch));
        (blocks.start, blocks.end)
    }

    fn sign(&self, claim: Given<Claim>, key: &SecretKey) -> SubmissionRow {
        submission_row(claim.0.sign(&self.known(), &key.0))
    }

    fn believe(&self, handovers: &str, from_log: bool, latest: &str) -> PyResult<()> {
        let handovers: Vec<Handover> = from_json(handovers)?;
        let latest: Option<SignedHeader> = from_json(latest)?;
        let teller = if from_log {
            Teller::Log
        } else {
            Teller::Other(latest.as_ref())
        };
        let mut known = self.0.lock();
        Arc::make_mut(&mut known).believe(&handovers, teller);
        let is_unknown = |handover: &Handover| match handover {
            Handover::Batch(signed) => known.is_news(signed),
            Handover::Rescue(signed) => signed.rescue.era > known.newest().number(),
        };
        if handovers.iter().any(is_unknown) {
            let era = known.newest().number();
            return Err(invalid(format!(
                "the handover or rescue after era {era} is not proved"
            )));
        }
        Ok(())
    }

    fn verify_receipt(&self, receipt: &str) -> PyResult<()> {
        let receipt: Receipt = from_json(receipt)?;
        self.verify(receipt.deadline(), |known| receipt.verify(known))
    }

    fn verify_batch(&self, signed: &str, results: &str) -> PyResult<()> {
        let batch = BatchReply::new(from_json(signed)?, from_json(results)?);
        self.verify(batch.epoch, |known| batch.verify(known))
    }

    fn verify_result(&self, signed: &str, project: u32, proof: &str) -> PyResult<ResultRow> {
        let (signed, proof) = (from_json::<SignedHeader>(signed)?, from_json(proof)?);
        self.verify(signed.header.epoch, |known| {
            signed.verify(known)?;
            signed
                .header
                .result(ProjectId(project), &proof)
                .map(result_row)
        })
    }

    fn verify_outcomes(&self, claims: Vec<Given<Claim>>, proof: &str) -> PyResult<String> {
        let proof: OutcomeProof = from_json(proof)?;
        let fates: Vec<_> = self.verify(proof.statement.statement.epoch, |known| {
            let excerpt = proof.unfold()?;
            excerpt.statement().verify(known)?;
            claims.iter().map(|it| excerpt.read(&it.0)).collect()
        })?;
        Ok(to_json(&fates))
    }

    fn verify_fate(&self, claim: Given<Claim>, proofs: &str) -> PyResult<String> {
        let proofs: Vec<FateProof> = from_json(proofs)?;
        let last = proofs
            .last()
            .map_or(claim.0.epoch, |it| it.batch.header.epoch);
        Ok(to_json(&self.verify(last, |known| {
            Fate::verify(known, &claim.0, &proofs)
        })?))
    }
}
