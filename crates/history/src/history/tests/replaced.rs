//! What becomes of the batches that a rescue has replaced.

use std::num::NonZeroU64;

use super::*;

/// Gives the folder 40 batches, and a rescue that replaces those from epoch 10 on. Returns the true chain.
fn rescued(shelf: &Shelf) -> Vec<Arc<FinalBatch>> {
    let history = shelf.open(Some(128));
    history.append(&shelf.chain).unwrap();
    history.handovers.add(&shelf.rescue_after(9)).unwrap();
    let eras = history.genesis();
    chain(&eras.in_era(eras.newest()), Hash::ZERO, 100)
}

#[test]
fn a_true_batch_does_not_hide_the_replaced_ones_in_a_backups_later_files() {
    let shelf = Shelf::with_chain_of(40);
    let real = rescued(&shelf);
    let backup = ["records", "marks"].map(|kind| {
        let path = shelf
            .folder
            .path()
            .join(format!("batches-{:012}.{kind}", 16));
        (fs::read(&path).unwrap(), path)
    });
    let since = [&real[10..13], &real[90..]].concat();
    shelf.open(Some(128)).append(&since).unwrap();

    for is_first_damaged in [false, true] {
        for (bytes, path) in &backup {
            fs::write(path, bytes).unwrap();
        }
        if is_first_damaged {
            let file = fs::File::options().write(true).open(&backup[0].1).unwrap();
            file.write_all_at(&[0xff; 8], 60).unwrap();
        }
        let history = shelf.open(Some(128));
        assert_eq!(history.missing(), Vec::from([Range { start: 13, end: 90 }]));
    }
}

/// They were final, and this may be their last copy.
#[test]
fn replaced_batches_are_set_aside_once_and_never_served() {
    let shelf = Shelf::with_chain_of(40);
    rescued(&shelf);
    for _ in 0..2 {
        assert_eq!(shelf.open(None).batch(Epoch(10)), None);
        let aside = Volumes::open(&shelf.folder, "replaced_batches", NonZeroU64::MAX).unwrap();
        let found = (0..aside.end()).map(|it| aside.read(it).unwrap().unwrap());
        assert!(found.eq(shelf.chain[10..].iter().map(|it| it.to_bytes())));
    }
}
