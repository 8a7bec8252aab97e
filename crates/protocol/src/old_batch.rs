//! A batch from the past, on its way from a peer to a gap in this validator's archive.

use std::sync::Arc;

use tidemark_types::{Epoch, FinalBatch, SignedHeader};

/// A batch that has been checked, in the form in which the archive keeps it. A [`FinalBatch`] takes
/// twenty times the memory.
#[derive(Clone, Debug)]
pub struct OldBatch {
    /// Its header and signatures.
    pub signed: Arc<SignedHeader>,
    /// Whether it [lacks its entries](FinalBatch::is_hollow).
    pub is_hollow: bool,
    /// Its [compact form](FinalBatch::to_bytes).
    pub bytes: Vec<u8>,
}

impl OldBatch {
    /// Its epoch.
    pub fn epoch(&self) -> Epoch {
        self.signed.header.epoch
    }

    /// Whether it comes straight after another in the chain.
    pub fn follows(&self, other: &Self) -> bool {
        self.signed.header.previous == other.signed.header.hash()
    }
}

impl From<&FinalBatch> for OldBatch {
    fn from(batch: &FinalBatch) -> Self {
        Self {
            signed: batch.signed.clone(),
            is_hollow: batch.is_hollow(),
            bytes: batch.to_bytes(),
        }
    }
}
