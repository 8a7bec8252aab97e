//! A validator that deletes old batches keeps their headers and results.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

const KEEP: Option<u64> = Some(32);

impl Shelf {
    /// The same as [`Self::with_chain_of`], in a folder that belongs to a key.
    fn of_a_validator(length: u64) -> Self {
        let scratch = TempDir::new().unwrap();
        let label = Label {
            format: "test",
            genesis: [0; 32],
            key: Some([1; 32]),
        };
        Self {
            folder: Folder::open(scratch.path(), label).unwrap(),
            _scratch: scratch,
            ..Self::with_chain_of(length)
        }
    }

    /// A history that has had the whole chain, and keeps it from epoch 68 on.
    fn pruned(&self) -> History {
        self.open(KEEP).append(&self.chain).unwrap();
        self.reopen()
    }

    fn reopen(&self) -> History {
        let history = self.open(KEEP);
        history.keep_from(Epoch(68));
        history.drop_unwanted().unwrap();
        history
    }

    fn outlines(&self, epochs: Range<usize>) -> Vec<Offer> {
        Vec::from_iter(self.chain[epochs].iter().map(|it| Offer::from(&**it)))
    }

    fn assert_outlined(&self, history: &History, epochs: Range<usize>) {
        let held = epochs
            .clone()
            .map_while(|it| history.outline(Epoch(it as u64)));
        assert_eq!(Vec::from_iter(held), self.outlines(epochs));
    }
}

#[test]
fn no_schedule_of_skips_refills_deletions_and_restarts_loses_an_outline() {
    for seed in 0..20 {
        let (shelf, mut rng) = (Shelf::of_a_validator(100), StdRng::seed_from_u64(seed));
        let (mut history, mut held) = (shelf.open(KEEP), Vec::new());
        while let next @ ..80 = history.next().0 as usize {
            match rng.random_range(0..6) {
                0 => history = shelf.open([KEEP, Some(64)][rng.random_range(0..2)]),
                1 => {
                    let first = rng.random_range(0..=next);
                    held.push(first..next.min(first + 5));
                    (history.restore(&shelf.copies(first..next.min(first + 5)))).unwrap();
                }
                2 => history.keep_from(Epoch(rng.random_range(0..=next) as u64)),
                _ => {
                    let first = next + [0, 0, 7][rng.random_range(0..3)];
                    held.push(first..first + 6);
                    history.append(&shelf.chain[first..first + 6]).unwrap();
                }
            }
            history.drop_unwanted().unwrap();
            (held.iter()).for_each(|it| shelf.assert_outlined(&history, it.clone()));
        }
        let history = shelf.reopen();
        assert!((0..60).all(|it| history.bytes(Epoch(it)).is_none()));
        (held.into_iter()).for_each(|it| shelf.assert_outlined(&history, it));
    }
}

#[test]
fn a_new_disk_is_complete_only_with_the_outlines_of_what_it_does_not_keep() {
    let shelf = Shelf::of_a_validator(100);
    shelf.open(KEEP).append(&shelf.chain[60..]).unwrap();
    let history = shelf.reopen();
    assert_eq!(history.status().missing, 60);

    let rival = chain(&shelf.genesis, Hash::ZERO, 60);
    let rival = Vec::from_iter(rival.iter().map(|it| Offer::from(&**it)));
    assert!(!history.restore_outlines(&rival));
    assert!(!history.restore_outlines(&[&rival[..30], &shelf.outlines(30..60)].concat()));
    assert!(history.restore_outlines(&shelf.outlines(0..64)));
    assert!(shelf.reopen().status().complete);
    shelf.assert_outlined(&history, 0..100);
}

#[test]
fn a_batch_that_cannot_be_read_is_deleted_only_once_its_outline_has_come() {
    let shelf = Shelf::of_a_validator(100);
    shelf.open(KEEP).append(&shelf.chain).unwrap();
    shelf.damage(3);
    let history = shelf.reopen();
    assert_eq!(
        (history.status().missing, history.not_held(Epoch(3))),
        (1, None)
    );
    assert!(history.restore_outlines(&shelf.outlines(3..4)));
    history.drop_unwanted().unwrap();
    history.check_some();
    assert!(history.status().complete && history.bytes(Epoch(67)).is_none());
}

#[test]
fn a_damaged_outline_is_found_by_reading_back_and_is_mended() {
    let shelf = Shelf::of_a_validator(100);
    drop(shelf.pruned());
    let path = shelf.folder.path().join("outlines.records");
    let file = fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(&[0xff; 8], 60).unwrap();

    let history = shelf.reopen();
    history.distrust();
    history.check_some();
    assert_eq!(history.status().missing, 1);
    assert!(history.restore_outlines(&shelf.outlines(0..1)));
    assert!(history.status().complete);
    shelf.assert_outlined(&shelf.reopen(), 0..100);
}

#[test]
fn outlines_that_a_rescue_has_replaced_are_dropped() {
    let shelf = Shelf::of_a_validator(100);
    let history = shelf.pruned();
    history.handovers.add(&shelf.rescue_after(9)).unwrap();
    assert_eq!(history.outline(Epoch(10)), None);
    let history = shelf.open(KEEP);
    shelf.assert_outlined(&history, 0..10);
    assert!((10..100).all(|it| !history.has_outline(Epoch(it))));
}

/// Its attestations are served with their headers.
#[test]
fn an_observer_has_the_outlines_in_a_leavers_folder_and_adds_none() {
    let shelf = Shelf::of_a_validator(200);
    shelf.open(KEEP).append(&shelf.chain[..100]).unwrap();
    drop(shelf.reopen());
    let path = shelf.folder.path().to_owned();
    shelf.folder.disown().unwrap();
    let label = Label {
        format: "test",
        genesis: [0; 32],
        key: None,
    };
    let folder = Folder::open(&path, label).unwrap();
    let shelf = Shelf { folder, ..shelf };
    let history = shelf.open(KEEP);
    assert!(history.bytes(Epoch(0)).is_none());
    shelf.assert_outlined(&history, 0..100);

    history.append(&shelf.chain[100..]).unwrap();
    history.keep_from(Epoch(168));
    history.drop_unwanted().unwrap();
    shelf.assert_outlined(&history, 0..60);
    assert!(!history.has_outline(Epoch(100)) && history.status().complete);
}
