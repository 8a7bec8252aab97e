use std::fs;
use std::os::unix::fs::FileExt;

use tempfile::TempDir;
use tidemark_protocol::OldBatch;
use tidemark_store::Label;
use tidemark_types::api::HistoryStatus;
use tidemark_types::*;

use super::*;

/// A data folder, and a chain of empty batches to put in it.
struct Shelf {
    genesis: Genesis,
    chain: Vec<Arc<FinalBatch>>,
    folder: Folder,
    _scratch: TempDir,
}

impl Shelf {
    fn with_chain_of(length: u64) -> Self {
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

    fn open(&self, keep_epochs: Option<u64>) -> History {
        History::open(&self.folder, &self.genesis, keep_epochs).unwrap()
    }

    fn copies(&self, epochs: Range<usize>) -> Vec<OldBatch> {
        self.chain[epochs]
            .iter()
            .map(|batch| OldBatch::from(&**batch))
            .collect()
    }
}

/// A chain of empty batches. They have no signatures, since nothing here checks them.
fn chain(genesis: &Genesis, mut previous: Hash, length: u64) -> Vec<Arc<FinalBatch>> {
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

#[test]
fn a_skip_leaves_a_gap_that_is_wanted_in_pieces_and_is_filled_in_any_order() {
    let shelf = Shelf::with_chain_of(601);
    let history = shelf.open(None);
    history
        .append(&[&shelf.chain[..3], &shelf.chain[600..]].concat())
        .unwrap();
    for history in [&history, &shelf.open(None)] {
        assert_eq!(history.latest(), shelf.chain[600..]);
        assert_eq!(history.wanted(), [512..600, 256..512, 3..256]);
        assert_eq!(history.not_held(Epoch(3)), Some(NotHeld::NotFetched));
    }
    // A run may extend into batches that are already stored.
    assert_eq!(history.restore(&shelf.copies(256..601)).unwrap(), 344);
    assert_eq!(
        (history.status().complete, history.status().missing),
        (false, 253)
    );
    assert_eq!(history.restore(&shelf.copies(3..300)).unwrap(), 253);

    let history = shelf.open(None);
    assert!(history.status().complete);
    assert!(
        shelf
            .chain
            .iter()
            .all(|batch| history.batch(batch.epoch()).as_ref() == Some(batch))
    );
}

#[test]
fn batches_of_another_chain_are_not_let_into_a_gap() {
    let shelf = Shelf::with_chain_of(10);
    let (history, rivals) = (shelf.open(None), chain(&shelf.genesis, Hash::ZERO, 10));
    history
        .append(&[&shelf.chain[..2], &shelf.chain[8..]].concat())
        .unwrap();
    for epochs in [2..4, 6..8] {
        let run: Vec<_> = rivals[epochs]
            .iter()
            .map(|batch| OldBatch::from(&**batch))
            .collect();
        assert_eq!(history.restore(&run).unwrap(), 0);
    }
    assert_eq!(history.status().missing, 6);
}

/// A batch that a rescue replaced because it was never anchored. It follows the same batch as its
/// replacement does, and a liar may have kept it.
fn replaced(batch: &FinalBatch) -> OldBatch {
    let mut rival = batch.clone();
    Arc::make_mut(&mut rival.signed).header.digests = ValidatorSet(0b111);
    OldBatch::from(&rival)
}

#[test]
fn a_batch_that_a_rescue_replaced_is_not_let_into_a_gap() {
    let shelf = Shelf::with_chain_of(10);
    let history = shelf.open(None);
    history
        .append(&[&shelf.chain[..2], &shelf.chain[8..]].concat())
        .unwrap();
    history
        .restore(&[shelf.copies(2..4), vec![replaced(&shelf.chain[4])]].concat())
        .unwrap();
    history
        .restore(&shelf.copies(history.wanted()[0].start as usize..8))
        .unwrap();
    assert_eq!(history.batch(Epoch(4)).as_ref(), Some(&shelf.chain[4]));
    assert!(history.status().complete);
}

#[test]
fn a_batch_that_a_rescue_replaced_is_no_patch_for_its_replacement() {
    let shelf = Shelf::with_chain_of(40);
    shelf.open(None).append(&shelf.chain).unwrap();
    let file = fs::File::options()
        .write(true)
        .open(shelf.folder.path().join("batches.records"));
    file.unwrap().write_all_at(&[0xff; 8], 60).unwrap();

    let history = shelf.open(None);
    assert_eq!(history.restore(&[replaced(&shelf.chain[0])]).unwrap(), 0);
    assert_eq!(history.status().missing, 1);
    assert_eq!(history.restore(&shelf.copies(0..1)).unwrap(), 1);
}

#[test]
fn batches_that_the_anchor_log_lacks_are_kept_although_we_lack_the_next_that_it_needs() {
    let shelf = Shelf::with_chain_of(100);
    let history = shelf.open(Some(32));
    history
        .append(&[&shelf.chain[..8], &shelf.chain[12..]].concat())
        .unwrap();
    history.drop_unwanted(Epoch(10)).unwrap();
    assert!(history.bytes(Epoch(12)).is_some());
}

#[test]
fn old_batches_go_only_once_they_are_anchored_and_are_wanted_again_if_more_is_to_be_kept() {
    let shelf = Shelf::with_chain_of(100);
    let history = shelf.open(Some(32));
    history.append(&shelf.chain).unwrap();
    history.drop_unwanted(Epoch(10)).unwrap();
    assert_eq!(
        [7, 10].map(|epoch| history.bytes(Epoch(epoch)).is_some()),
        [false, true]
    );

    history.drop_unwanted(Epoch(100)).unwrap();
    let lacks = [67, 68].map(|epoch| history.not_held(Epoch(epoch)));
    assert_eq!(lacks, [Some(NotHeld::KeptOnlyFrom(Epoch(68))), None]);
    let complete = HistoryStatus {
        complete: true,
        kept_from: Epoch(68),
        missing: 0,
        unchecked: 0,
    };
    assert_eq!(history.status(), complete);
    assert_eq!(shelf.open(None).status().missing, 68);
}

#[test]
fn a_distrusted_disk_is_complete_only_once_it_has_been_read_back_and_mended() {
    let shelf = Shelf::with_chain_of(40);
    shelf.open(None).append(&shelf.chain).unwrap();
    let file = fs::File::options()
        .write(true)
        .open(shelf.folder.path().join("batches.records"));
    file.unwrap().write_all_at(&[0xff; 8], 60).unwrap();

    let history = shelf.open(None);
    history.distrust();
    assert_eq!(
        (history.status().complete, history.status().unchecked),
        (false, 40)
    );
    history.check_some();
    history.distrust();
    assert_eq!(
        history.status(),
        HistoryStatus {
            missing: 1,
            ..HistoryStatus::default()
        }
    );
    assert_eq!(history.restore(&shelf.copies(0..5)).unwrap(), 1);
    assert!(history.status().complete);
}

#[test]
fn a_new_disk_that_keeps_less_is_not_complete_without_the_batches_that_are_not_anchored() {
    let shelf = Shelf::with_chain_of(100);
    let history = shelf.open(Some(32));
    history.append(&shelf.chain[60..]).unwrap();
    assert_eq!(history.status().missing, 60);
    history.drop_unwanted(Epoch(40)).unwrap();
    assert_eq!(history.status().missing, 20);
    history.drop_unwanted(Epoch(100)).unwrap();
    assert!(history.status().complete);
}

#[test]
fn a_run_that_stops_short_of_the_archives_own_batches_is_kept_only_on_the_anchor_logs_word() {
    let shelf = Shelf::with_chain_of(10);
    let history = shelf.open(None);
    history.append(&shelf.chain[8..]).unwrap();
    assert_eq!(history.restore(&shelf.copies(0..5)).unwrap(), 0);
    assert_eq!(history.restore_anchored(&shelf.copies(0..5)).unwrap(), 5);
}
