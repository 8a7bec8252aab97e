//! Records the *rivals*: headers that a quorum has signed, and that contradict the log.

use std::collections::HashSet;

use tidemark_types::api::Rival;
use tidemark_types::{Hash, SignedHeader, decode, encode};

use super::{Log, LogWriter, Rejection};
use crate::batches::OURS;

/// The most rivals to record. One is enough to prove that more than f validators lied, and those
/// validators could sign enough others to fill the disk.
const MAX_RIVALS: usize = 1000;

impl Log {
    pub fn rival_count(&self) -> u64 {
        self.rivals.count()
    }

    /// Every rival on record, oldest first.
    pub fn rivals(&self) -> tidemark_store::Result<Vec<Rival>> {
        let records = (0..).map_while(|number| self.rivals.read(number).transpose());
        records
            .map(|record| Ok(decode(&record?).expect(OURS)))
            .collect()
    }

    /// The hashes of the rejected headers. One whose record is lost can be recorded again.
    pub(super) fn rival_hashes(&self) -> tidemark_store::Result<HashSet<Hash>> {
        let hash = |it: &[u8]| decode::<Rival>(it).expect(OURS).rejected.header.hash();
        let records = self.rivals.sound_records();
        records.map(|it| Ok(hash(&it?.1))).collect()
    }

    /// Rejects a header that contradicts the log. If a quorum really signed it, records both
    /// headers as proof.
    pub(super) fn reject_rival(
        &self,
        writer: &mut LogWriter,
        anchored: SignedHeader,
        rejected: &SignedHeader,
    ) -> Result<(), Rejection> {
        let epoch = rejected.header.epoch;
        rejected
            .verify(&self.eras())
            .map_err(|why| Rejection::Invalid(epoch, why))?;
        let hash = rejected.header.hash();
        if writer.rivals.len() < MAX_RIVALS && writer.rivals.insert(hash) {
            self.rivals.append(&[encode(&Rival {
                anchored,
                rejected: rejected.clone(),
            })])?;
            tracing::error!(epoch = epoch.0, %hash, "rejected a rival batch that a quorum signed");
        }
        Err(Rejection::Rival(epoch))
    }
}
