//! A data folder for tests. The driver's tests in the `node` crate use this file too.

use std::fs;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use tempfile::TempDir;
use tidemark_protocol::OldBatch;
use tidemark_store::{Folder, Label, frame};
use tidemark_types::*;

use super::History;

/// A data folder, and a chain of empty batches to put in it.
pub struct Shelf {
    pub genesis: Genesis,
    pub chain: Vec<Arc<FinalBatch>>,
    pub folder: Folder,
    pub _scratch: TempDir,
}

impl Shelf {
    pub fn with_chain_of(length: u64) -> Self {
        let mut keys: Vec<_> = (0..4)
            .map(|i| SecretKey::from_seed([i; 32]).public())
            .collect();
        keys.sort_unstable();
        let charter = Charter {
            start_ms: 0,
            epoch_ms: 1000,
            limits: Limits {
                late_window: 2,
                ..Limits::for_submitters(4)
            },
            validators: keys
                .iter()
                .map(|&key| Member {
                    name: key.to_string(),
                    key,
                })
                .collect(),
            coin: Vec::new(),
            projects: 1,
            submitters: keys,
            described: Vec::new(),
            assignments: Vec::new(),
            registrar: None,
        };
        let (genesis, scratch) = (Genesis::new(charter).unwrap(), TempDir::new().unwrap());
        let label = Label {
            format: "test",
            genesis: [0; 32],
            key: None,
        };
        let folder = Folder::open(scratch.path(), label).unwrap();
        Self {
            chain: chain(&genesis, genesis.hash(), length),
            genesis,
            folder,
            _scratch: scratch,
        }
    }

    pub fn open(&self, keep_epochs: Option<u64>) -> History {
        History::open_mending(&self.folder, &self.genesis, keep_epochs, &|_, _| None).unwrap()
    }

    /// Overwrites some bytes of one batch. All of them have the same size.
    pub fn damage(&self, epoch: u64) {
        let size = frame::HEADER + self.chain[0].to_bytes().len();
        let path = self.folder.path().join("batches.records");
        let file = fs::File::options().write(true).open(path).unwrap();
        file.write_all_at(&[0xff; 8], epoch * size as u64 + 60)
            .unwrap();
    }

    pub fn rescue_after(&self, epoch: usize) -> Handover {
        let rescue = Rescue::after(&self.genesis, Some(self.chain[epoch].header().clone()));
        let signatures = Vec::new();
        Handover::Rescue(Arc::new(SignedRescue { rescue, signatures }))
    }

    pub fn copies(&self, epochs: Range<usize>) -> Vec<OldBatch> {
        self.chain[epochs]
            .iter()
            .map(|batch| OldBatch::from(&**batch))
            .collect()
    }
}

/// A chain of empty batches. They have no signatures, since nothing here checks them.
pub fn chain(genesis: &Genesis, mut previous: Hash, length: u64) -> Vec<Arc<FinalBatch>> {
    let batch = |epoch| {
        let (results, entries) = (Paged::new(Vec::new()), Entries::default());
        let header = BatchHeader {
            epoch: Epoch(epoch),
            previous,
            results: results.commitment(),
            entries: entries.commitment(),
            totals: Totals::default(),
            digests: ValidatorSet::EMPTY,
            schedule: Schedule::at_genesis(genesis),
            handover: None,
        };
        previous = header.hash();
        let signatures = Quorum {
            signers: ValidatorSet::EMPTY,
            signatures: Vec::new(),
        };
        Arc::new(
            Batch {
                header,
                results,
                entries,
            }
            .with_signatures(signatures),
        )
    };
    (0..length).map(batch).collect()
}
