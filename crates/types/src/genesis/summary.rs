//! The summary of a genesis: all that a client needs of it, in a few kilobytes however many keys it has.
//!
//! The genesis's hash covers every submitter's key, so a client that has only that hash must read them all.
//! A summary cannot be checked against it, and so has a hash of its own, which a client takes on trust instead.
//!
//! An edited genesis has another hash, so nothing signed under it verifies. An edited summary would still name
//! the true genesis, and could move a vote to another epoch. So it carries its own hash, which every reader checks.

use std::sync::Arc;

use super::{Charter, Genesis, GenesisError, Summary};
use crate::Hash;

impl Summary {
    /// How a summary's hash begins, so that people and programs can tell it from a genesis's.
    pub const MARK: [u8; 4] = [0; 4];

    /// The hash by which a client knows it.
    pub fn hash(&self) -> Hash {
        let mut hash = Hash::tagged("tidemark/v1/summary", self);
        hash.0[..Self::MARK.len()].copy_from_slice(&Self::MARK);
        hash
    }
}

impl Genesis {
    /// A genesis that verifies all that the whole one does, but whose registry is empty.
    pub fn from_summary(summary: Summary) -> Result<Self, GenesisError> {
        if summary.summary_hash != summary.hash() {
            return Err(GenesisError::Edited);
        }
        let charter = Charter {
            start_ms: summary.start_ms,
            epoch_ms: summary.epoch_ms,
            limits: summary.limits,
            validators: summary.validators.clone(),
            coin: summary.coin.clone(),
            projects: 0,
            submitters: Vec::new(),
            described: Vec::new(),
            assignments: Vec::new(),
            registrar: summary.registrar.clone(),
        };
        let mut genesis = Self::named(charter, Some(summary.genesis))?;
        genesis.only_summary = Some(Arc::new(summary));
        Ok(genesis)
    }

    /// The [trusted](Self::trusted) genesis in the text of a genesis file, or of a summary's.
    pub fn from_json(text: &str) -> Result<Self, String> {
        /// No summary is longer, so a large genesis is parsed only once.
        const LONGEST: usize = 1 << 20;
        let is_summary = text.len() <= LONGEST && {
            let json: serde_json::Value =
                serde_json::from_str(text).map_err(|it| it.to_string())?;
            json.get("genesis").is_some() && json.get("coin").is_some()
        };
        let genesis = match is_summary {
            true => serde_json::from_str(text).map(Self::from_summary),
            false => serde_json::from_str(text).map(Self::trusted),
        };
        (genesis.map_err(|why| why.to_string())?).map_err(|why| why.to_string())
    }

    /// Whether it has its registry, and so was not made from a summary.
    pub fn is_whole(&self) -> bool {
        self.only_summary.is_none()
    }

    /// Its summary.
    pub fn summary(&self) -> Arc<Summary> {
        let charter = &self.charter;
        self.only_summary.clone().unwrap_or_else(|| {
            let mut summary = Summary {
                summary_hash: Hash::ZERO,
                genesis: self.hash(),
                start_ms: charter.start_ms,
                epoch_ms: charter.epoch_ms,
                limits: charter.limits,
                validators: charter.validators.clone(),
                coin: charter.coin.clone(),
                projects: charter.projects,
                submitters: charter.submitters.len() as u32,
                registrar: charter.registrar.clone(),
            };
            summary.summary_hash = summary.hash();
            Arc::new(summary)
        })
    }

    /// Whether this hash proves it. Anyone can write the genesis's hash into a summary, so that proves none.
    pub fn is_proved_by(&self, hash: Hash) -> bool {
        self.is_whole() && self.hash() == hash || self.summary().hash() == hash
    }
}
