use std::cell::Cell;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::{fs, io};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;
use tidemark_protocol::{OldBatch, Recipe};
use tidemark_store::{Folder, Label};
use tidemark_types::*;

use super::scanning::{Medium, scan};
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

    /// Stores batches that were skipped, as the background chores do.
    fn backfill(&self, epochs: Range<usize>) {
        let old = |batch: &Arc<FinalBatch>| OldBatch {
            signed: batch.signed.clone(),
            index: Vec::new(),
            bytes: batch.to_bytes(),
            is_hollow: false,
        };
        let run = Vec::from_iter(self.chain[epochs].iter().map(old));
        self.history.restore(&run).unwrap();
    }

    /// Damages the file as a disk does, which leaves its time of change alone.
    fn rot(&self, place: usize) {
        let (written, mut bytes) = (self.file().modified(), fs::read(&self.path).unwrap());
        bytes[place] ^= 0x40;
        fs::write(&self.path, bytes).unwrap();
        let file = fs::File::open(&self.path).unwrap();
        file.set_modified(written.unwrap()).unwrap();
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
        let epoch_of = |offer: Result<Offer, Error>| {
            let offer = offer.unwrap();
            let epoch = offer.batch.header.epoch.0 as usize;
            assert_eq!(offer, Offer::from(&*self.chain[epoch]));
            epoch
        };
        Vec::from_iter(held.batches(ALL, &genesis).map(epoch_of))
    }

    fn holds_the_amendment(&self) -> bool {
        let mut log = AmendmentLog::default();
        self.read().add_amendments_to(&mut log).unwrap();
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
    assert_eq!(folders.read().recipes(ALL).unwrap(), kept);
    holding.hold(&Writes::default(), &folders.history).unwrap();
    assert!(folders.holds_the_amendment());
}

#[test]
fn a_full_file_holds_all_that_it_is_given_and_has_room_again_once_that_is_anchored() {
    let (folders, most_bytes) = (Folders::with_chain_of(400), 50_000);
    let (holding, mut next) = (&mut folders.open(most_bytes), 0);
    while holding.has_room {
        assert!(next == 0 || folders.file().len() < most_bytes);
        folders.finalize(holding, next..next + 1);
        next += 1;
    }
    assert!((20..150).contains(&next), "{next} fit");
    // These were on their way.
    folders.finalize(holding, next..next + 3);
    assert_eq!(folders.held(), Vec::from_iter(0..next + 3));
    assert!(!holding.has_room && !folders.open(most_bytes).has_room);

    folders.anchor_before(next);
    holding.tidy(&folders.history).unwrap();
    assert!(holding.has_room);
    assert_eq!(folders.held(), Vec::from_iter(next..next + 3));
}

#[test]
fn a_full_file_beside_a_new_disk_has_room_again_once_the_log_has_its_batches() {
    let (lost, new) = (Folders::with_chain_of(100), Folders::with_chain_of(0));
    lost.finalize(&mut lost.open(u64::MAX), 0..100);
    fs::copy(&lost.path, &new.path).unwrap();
    let holding = &mut new.open(lost.file().len());
    assert!(!holding.has_room);
    holding.anchored_before = Epoch(98);
    holding.tidy(&new.history).unwrap();
    assert!(holding.has_room);
    fs::copy(&new.path, &lost.path).unwrap();
    assert_eq!(lost.held(), [98, 99]);
}

#[test]
fn a_start_on_a_full_disk_has_no_room_until_the_last_batch_is_held() {
    let folders = Folders::with_chain_of(10);
    folders.history.append(&folders.chain).unwrap();
    let holding = &mut folders.open(0);
    assert!(!holding.has_room && !folders.path.exists());
    holding.held.most_bytes = 1500;
    holding.tidy(&folders.history).unwrap();
    assert!(holding.has_room && folders.held().ends_with(&[9]));
}

#[test]
fn skipped_batches_are_held_once_they_are_fetched() {
    let folders = Folders::with_chain_of(210);
    let holding = &mut folders.open(u64::MAX);
    folders.finalize(holding, 0..10);
    folders.anchor_before(5);
    folders.finalize(holding, 200..210);
    for piece in [100..200, 10..100] {
        folders.backfill(piece);
        (0..2).for_each(|_| holding.tidy(&folders.history).unwrap());
    }
    assert!(folders.held().ends_with(&Vec::from_iter(5..210)));
}

#[test]
fn a_long_archive_that_may_all_be_anchored_is_copied_only_as_far_as_room_is_ample() {
    for (most_bytes, counts) in [(u64::MAX, 600..601), (50_000, 20..150)] {
        let folders = Folders::with_chain_of(600);
        folders.history.append(&folders.chain).unwrap();
        let holding = &mut folders.open(most_bytes);
        (0..10).for_each(|_| holding.tidy(&folders.history).unwrap());
        let count = folders.held().len();
        assert!(holding.has_room && counts.contains(&count), "{count} fit");
        assert_eq!(folders.held(), Vec::from_iter(600 - count..600));
    }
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

/// The first batch is damaged in the archive, so a start that wanted it would still lack it.
#[test]
fn a_start_reads_no_batch_that_the_copy_has_already() {
    let folders = Folders::with_chain_of(40);
    folders.finalize(&mut folders.open(u64::MAX), 0..40);
    let archive = folders._held.0.path().join("batches.records");
    let mut bytes = fs::read(&archive).unwrap();
    bytes[60] ^= 1;
    fs::write(archive, bytes).unwrap();
    assert_eq!(folders.open(u64::MAX).lacking, []);
    assert_eq!(folders.held(), Vec::from_iter(0..40));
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

#[test]
fn nor_does_an_older_file_that_is_longer() {
    let folders = Folders::with_chain_of(110);
    let holding = &mut folders.open(u64::MAX);
    folders.finalize(holding, 0..90);
    let backup = fs::read(&folders.path).unwrap();
    folders.anchor_before(90);
    folders.finalize(holding, 90..100);
    assert!(folders.file().len() < backup.len() as u64);
    fs::write(&folders.path, backup).unwrap();
    folders.finalize(holding, 100..110);
    assert!(folders.held().ends_with(&Vec::from_iter(90..110)));
}

#[test]
fn damage_costs_only_the_items_that_it_touches() {
    let folders = Folders::with_chain_of(20);
    folders.finalize(&mut folders.open(u64::MAX), 0..20);
    let whole = fs::read(&folders.path).unwrap();
    let places = scan(&Flaky::sound(&whole), whole.len() as u64)
        .unwrap()
        .0
        .places;
    assert_eq!(places.len(), 40);
    for seed in 0..2000 {
        let (mut random, mut bytes) = (StdRng::seed_from_u64(seed), whole.clone());
        let start = random.random_range(0..bytes.len());
        let end = bytes.len().min(start + random.random_range(1..600));
        match seed % 3 {
            0 => bytes[start] ^= 1 << random.random_range(0..8),
            1 => bytes[start..end].fill(0),
            _ => random.fill(&mut bytes[start..end]),
        }
        let is_sound = |it: &&Range<u64>| {
            let place = it.start as usize..it.end as usize;
            bytes[place.clone()] == whole[place]
        };
        let (found, damage) = scan(&Flaky::sound(&bytes), bytes.len() as u64).unwrap();
        assert!(
            found.places.values().eq(places.values().filter(is_sound)),
            "{seed}"
        );
        assert_eq!(damage.is_empty(), bytes == whole, "{seed}");
    }
}

#[test]
fn a_large_batch_is_found_after_a_large_one_whose_length_is_damaged() {
    let folders = Folders::with_chain_of(3);
    let mut random = StdRng::seed_from_u64(0);
    let large = folders.chain.iter().map(|batch| {
        let mut offer = Offer::from(&**batch);
        offer.results = Vec::from_iter((0..5000).map(|project| ProjectResult {
            project: ProjectId(project),
            hash: Some(Hash(random.random())),
            backers: 40,
            submitters: 60,
        }));
        offer
    });
    folders.read().hold(&[], large, |_| None, u64::MAX).unwrap();
    folders.rot(2);
    let (held, genesis) = (folders.read(), folders.history.genesis());
    let epochs = held
        .batches(ALL, &genesis)
        .map(|it| it.unwrap().batch.header.epoch.0);
    assert_eq!(Vec::from_iter(epochs), [1, 2]);
}

/// Bytes whose reads fail after so many.
struct Flaky<'a>(&'a [u8], Cell<usize>);

impl<'a> Flaky<'a> {
    fn sound(bytes: &'a [u8]) -> Self {
        Self(bytes, Cell::new(usize::MAX))
    }
}

impl Medium for Flaky<'_> {
    fn read(&self, place: Range<u64>) -> io::Result<Vec<u8>> {
        match self.1.replace(self.1.get().wrapping_sub(1)) {
            0 => Err(io::Error::from_raw_os_error(5)),
            _ => Ok(self.0[place.start as usize..place.end as usize].to_vec()),
        }
    }
}

#[test]
fn a_read_that_fails_is_not_taken_for_the_end_of_the_file() {
    let folders = Folders::with_chain_of(5);
    folders.finalize(&mut folders.open(u64::MAX), 0..5);
    folders.rot(2);
    let bytes = fs::read(&folders.path).unwrap();
    let scan_with = |reads| scan(&Flaky(&bytes, Cell::new(reads)), bytes.len() as u64);
    let (found, _) = (0..).find_map(|reads| scan_with(reads).ok()).unwrap();
    assert_eq!(found.places.len(), 9);
}

#[test]
fn a_sweep_that_cannot_read_the_file_fails_and_so_does_a_reader() {
    let folders = Folders::with_chain_of(100);
    folders.finalize(&mut folders.open(u64::MAX), 0..100);
    let (mut held, aside) = (folders.read(), folders.path.with_extension("aside"));
    fs::rename(&folders.path, &aside).unwrap();
    assert!(held.recipes(ALL).is_err());
    assert!((held.batches(ALL, &folders.history.genesis())).all(|it| it.is_err()));
    assert!(held.sweep(Epoch(90)..Epoch(95)).is_err() && !folders.path.exists());
}

#[test]
fn a_batch_that_a_sweep_finds_damaged_is_copied_again() {
    let folders = Folders::with_chain_of(100);
    let holding = &mut folders.open(u64::MAX);
    folders.finalize(holding, 0..98);
    folders.rot(folders.file().len() as usize - 1);
    folders.anchor_before(95);
    folders.finalize(holding, 98..100);
    assert_eq!(folders.held(), Vec::from_iter(95..100));
}
