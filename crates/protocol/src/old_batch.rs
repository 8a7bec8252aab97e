//! An old batch that the backfill has fetched, for the shell to store in the archive.

use std::sync::Arc;

use tidemark_types::{Epoch, FinalBatch, SignedHeader};

/// A verified batch, in the encoded form in which the archive keeps it. A decoded [`FinalBatch`]
/// takes twenty times the memory.
#[derive(Clone, Debug)]
pub struct OldBatch {
    /// Its header and signatures.
    pub signed: Arc<SignedHeader>,
    /// Whether it [lacks its entries](FinalBatch::is_hollow).
    pub is_hollow: bool,
    /// Its [compact form](FinalBatch::to_bytes).
    pub bytes: Vec<u8>,
    /// The [index](FinalBatch::to_indexed_bytes) to store before that.
    pub index: Vec<u8>,
}

impl OldBatch {
    /// Whether it holds any entries. An empty batch does not, though it is not hollow.
    pub fn has_entries(&self) -> bool {
        !self.is_hollow && self.signed.header.entries.count > 0
    }

    /// Its epoch.
    pub fn epoch(&self) -> Epoch {
        self.signed.header.epoch
    }
}

impl From<&FinalBatch> for OldBatch {
    fn from(batch: &FinalBatch) -> Self {
        let (index, bytes) = batch.to_indexed_bytes();
        Self {
            signed: batch.signed.clone(),
            is_hollow: batch.is_hollow(),
            bytes,
            index,
        }
    }
}
