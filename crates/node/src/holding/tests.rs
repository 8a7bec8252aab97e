use std::fs;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;
use tidemark_protocol::Recipe;
use tidemark_store::{Folder, Label};
use tidemark_types::*;

use super::*;

/// The batches from this epoch on name the fixture's amendment.
const AMENDED_AT: u64 = 5;

/// A data folder, a key folder, and a chain of unsigned batches to put in them.
struct Folders {
    chain: Vec<Arc<FinalBatch>>,
    amendment: Arc<SignedAmendment>,
    history: History,
    path: PathBuf,
    _held: (Folder, TempDir),
}

impl Folders {
    fn with_chain_of(length: u64) -> Self {
        let mut keys = [0, 1, 2, 3].map(|it| SecretKey::from_seed([it; 32]).public());
        keys.sort_unstable();
        let member = |key: PublicKey| Member {
            name: key.to_string(),
            key,
        };
        let genesis = Genesis::new(Charter {
            start_ms: 0,
            epoch_ms: 1000,
            limits: Limits::for_submitters(4),
            validators: keys.map(member).into(),
            coin: Vec::new(),
            projects: 1,
            submitters: keys.into(),
            described: Vec::new(),
            assignments: Vec::new(),
            registrar: None,
        })
        .unwrap();
        let change = Change::Registry(RegistryChange {
            projects: Vec::new(),
            submitters: Vec::new(),
        });
        let amendment = genesis.draft(change, Epoch(9)).sign(&genesis, []);
        let mut previous = genesis.hash();
        let batch = |epoch| {
            let (results, entries) = (Paged::new(Vec::new()), Entries::default());
            let mut schedule = Schedule::at_genesis(&genesis);
            if epoch >= AMENDED_AT {
                let (number, hash) = (1, amendment.amendment.hash());
                schedule.open.last_mut().unwrap().editions.registry = Edition { number, hash };
            }
            let header = BatchHeader {
                epoch: Epoch(epoch),
                previous,
                results: results.commitment(),
                entries: entries.commitment(),
                totals: Totals::default(),
                digests: ValidatorSet::EMPTY,
                schedule,
                handover: None,
            };
            previous = header.hash();
            let batch = Batch {
                header,
                results,
                entries,
            };
            Arc::new(batch.with_signatures(Quorum {
                signers: ValidatorSet::EMPTY,
                signatures: Vec::new(),
            }))
        };
        let chain = (0..length).map(batch).collect();
        let scratch = TempDir::new().unwrap();
        let label = Label {
            format: "test",
            genesis: [0; 32],
            key: None,
        };
        let folder = Folder::open(&scratch.path().join("data"), label).unwrap();
        Self {
            chain,
            amendment: Arc::new(amendment),
            history: History::open_mending(&folder, &genesis, None, &|_, _| None).unwrap(),
            path: scratch.path().join("network.batches"),
            _held: (folder, scratch),
        }
    }

    fn open(&self, most_bytes: u64) -> Holding {
        let mut held = HeldBatches::open(self.path.clone()).unwrap();
        held.most_bytes = most_bytes;
        Holding::of(held, &self.history).unwrap()
    }

    /// Makes these batches final in one step, as a validator does.
    fn finalize(&self, holding: &mut Holding, epochs: Range<usize>) {
        let batches = self.chain[epochs].to_vec();
        let writes = Writes {
            recipes: Vec::from_iter(batches.iter().map(|it| recipe(it.epoch()))),
            batches,
            ..Writes::default()
        };
        holding.hold(&writes, &self.history).unwrap();
        self.history.append(&writes.batches).unwrap();
        holding.tidy(&self.history).unwrap();
    }

    fn anchor_before(&self, end: usize) {
        let last = self.chain[end - 1].header();
        self.history.note_anchored(last.epoch, last.hash());
    }

    fn read(&self) -> HeldBatches {
        HeldBatches::open(self.path.clone()).unwrap()
    }

    /// The epochs of the batches in the file, each of which must be the true one.
    fn held(&self) -> Vec<usize> {
        let (held, genesis) = (self.read(), self.history.genesis());
        let epoch_of = |offer: Offer| {
            let epoch = offer.batch.header.epoch.0 as usize;
            assert_eq!(offer, Offer::from(&*self.chain[epoch]));
            epoch
        };
        Vec::from_iter(held.batches(ALL, &genesis).map(epoch_of))
    }

    fn holds_the_amendment(&self) -> bool {
        let mut log = AmendmentLog::default();
        self.read().add_amendments_to(&mut log);
        log.get(&self.amendment.amendment.hash()).is_some()
    }

    fn file(&self) -> fs::Metadata {
        self.path.metadata().unwrap()
    }
}

const ALL: Range<Epoch> = Epoch(0)..Epoch(u64::MAX);

fn recipe(epoch: Epoch) -> Recipe {
    Recipe {
        epoch,
        tips: vec![Hash::of(&encode(&epoch))],
        redeemed: Vec::new(),
    }
}

#[test]
fn while_the_log_is_down_the_file_is_only_appended_to() {
    let folders = Folders::with_chain_of(350);
    let holding = &mut folders.open(u64::MAX);
    folders.finalize(holding, 0..10);
    // This keeps a replacement from getting the same inode.
    let first = fs::File::open(&folders.path).unwrap();
    (1..35).for_each(|it| folders.finalize(holding, 10 * it..10 * it + 10));
    assert_eq!(folders.file().ino(), first.metadata().unwrap().ino());
    assert_eq!(folders.held(), Vec::from_iter(0..350));
}

#[test]
fn anchored_batches_go_and_the_last_recipes_and_the_amendment_in_force_stay() {
    let folders = Folders::with_chain_of(100);
    (folders.history.library.add([folders.amendment.clone()])).unwrap();
    let holding = &mut folders.open(u64::MAX);
    folders.finalize(holding, 0..98);
    folders.anchor_before(97);
    folders.finalize(holding, 98..100);
    assert_eq!(folders.held(), [97, 98, 99]);
    let oldest = Deposit::last_anchored(&folders.history.genesis(), Epoch(97)).start;
    let kept = Vec::from_iter((oldest.0..100).map(Epoch).map(recipe));
    assert_eq!(folders.read().recipes(ALL), kept);
    holding.hold(&Writes::default(), &folders.history).unwrap();
    assert!(folders.holds_the_amendment());
}

#[test]
fn a_full_file_keeps_what_the_log_needs_first_and_takes_the_rest_once_that_is_anchored() {
    let (folders, most_bytes) = (Folders::with_chain_of(400), 50_000);
    let holding = &mut folders.open(most_bytes);
    (0..39).for_each(|it| folders.finalize(holding, 10 * it..10 * it + 10));
    assert!(folders.file().len() <= most_bytes);
    let count = folders.held().len();
    assert!((20..150).contains(&count), "{count} fit");
    assert_eq!(folders.held(), Vec::from_iter(0..count));

    folders.anchor_before(count);
    folders.finalize(holding, 390..391);
    assert!(folders.file().len() <= most_bytes);
    assert!(
        folders
            .held()
            .starts_with(&Vec::from_iter(count..count + 20))
    );

    folders.anchor_before(385);
    folders.finalize(holding, 391..400);
    assert_eq!(folders.held(), Vec::from_iter(385..400));
}

#[test]
fn an_amendment_is_held_once_a_batch_names_it_whichever_comes_first() {
    for is_early in [false, true] {
        let folders = Folders::with_chain_of(10);
        let holding = &mut folders.open(u64::MAX);
        let arrive = |holding: &mut Holding| {
            let writes = Writes {
                records: vec![Record::Amendment(folders.amendment.clone())],
                ..Writes::default()
            };
            assert!(Holding::wants(&writes));
            holding.hold(&writes, &folders.history).unwrap();
            (folders.history.library.add([folders.amendment.clone()])).unwrap();
        };
        if is_early {
            arrive(holding);
        }
        folders.finalize(holding, 0..AMENDED_AT as usize);
        assert!(!folders.holds_the_amendment());
        folders.finalize(holding, AMENDED_AT as usize..10);
        if !is_early {
            arrive(holding);
        }
        assert!(folders.holds_the_amendment());
    }
}

#[test]
fn a_start_copies_the_unanchored_batches_that_only_the_archive_has() {
    let folders = Folders::with_chain_of(600);
    folders.history.append(&folders.chain).unwrap();
    folders.anchor_before(7);
    folders.open(u64::MAX);
    assert_eq!(folders.held(), Vec::from_iter(7..600));
    let size = folders.file().len();
    folders.open(u64::MAX);
    assert_eq!(folders.file().len(), size);
}

#[test]
fn a_backup_that_is_copied_over_the_file_costs_no_batch() {
    let folders = Folders::with_chain_of(30);
    let holding = &mut folders.open(u64::MAX);
    folders.finalize(holding, 0..10);
    let backup = fs::read(&folders.path).unwrap();
    folders.finalize(holding, 10..20);
    fs::write(&folders.path, backup).unwrap();
    folders.finalize(holding, 20..30);
    assert_eq!(folders.held(), Vec::from_iter(0..30));
}

#[test]
fn damage_yields_no_false_batch_and_the_next_start_mends_it() {
    let folders = Folders::with_chain_of(20);
    folders.finalize(&mut folders.open(u64::MAX), 0..20);
    let whole = fs::read(&folders.path).unwrap();
    for seed in 0..100 {
        let (mut random, mut bytes) = (StdRng::seed_from_u64(seed), whole.clone());
        let start = random.random_range(0..bytes.len());
        let end = bytes.len().min(start + random.random_range(1..600));
        match seed % 3 {
            0 => bytes.truncate(start),
            1 => bytes[start..end].fill(0),
            _ => random.fill(&mut bytes[start..end]),
        }
        fs::write(&folders.path, &bytes[..start]).unwrap();
        let before_the_damage = folders.held();
        fs::write(&folders.path, bytes).unwrap();
        assert!(folders.held().starts_with(&before_the_damage), "{seed}");
        folders.open(u64::MAX);
        assert_eq!(folders.held(), Vec::from_iter(0..20), "{seed}");
    }
}
