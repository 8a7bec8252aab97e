//! A key folder's file of batches, with any contents. Opening it must not fail, what is then added must be
//! read back, and a sweep must keep all that is not anchored.

#![no_main]

use std::fs;
use std::ops::Range;

use libfuzzer_sys::fuzz_target;
use tidemark_fuzz::mesh::batches;
use tidemark_fuzz::network::GENESIS;
use tidemark_fuzz::sow;
use tidemark_node::HeldBatches;
use tidemark_protocol::Recipe;
use tidemark_store::frame;
use tidemark_types::api::Offer;
use tidemark_types::{AmendmentLog, Epoch, Hash, encode};

const ALL: Range<Epoch> = Epoch(0)..Epoch(u64::MAX);

fuzz_target!(init: sow("held", seeds()), |bytes: &[u8]| check(bytes));

/// The first byte says whether the rest is a whole file, or is framed, so that it passes the checksum.
fn check(input: &[u8]) {
    let Some((mode, rest)) = input.split_first() else {
        return;
    };
    let mut bytes = Vec::new();
    match mode % 2 {
        0 => bytes.extend(rest),
        _ => frame::write(&mut bytes, 0, &[rest]),
    }
    // In memory where there is such a folder, since every write is synced.
    let folder = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir());
    let folder = folder.unwrap();
    let path = folder.path().join("batches");
    fs::write(&path, bytes).unwrap();

    let mut held = HeldBatches::open(path.clone()).unwrap();
    held.add_amendments_to(&mut AmendmentLog::default())
        .unwrap();
    let offers = batches().iter().map(|it| Offer::from(&**it));
    let missed = held.hold(&[recipe()], offers, |_| None, u64::MAX).unwrap();
    assert_eq!(missed, None);
    let last = batches().last().unwrap().header();
    assert!(held.sweep(Epoch(0)..last.epoch).unwrap());

    let held = HeldBatches::open(path).unwrap();
    assert!(held.recipes(ALL).unwrap().contains(&recipe()));
    assert!((held.batches(ALL, &GENESIS)).any(|it| it.unwrap().batch.header == *last));
}

fn recipe() -> Recipe {
    Recipe {
        epoch: Epoch(1),
        tips: vec![Hash::ZERO],
        redeemed: Vec::new(),
    }
}

/// An item begins with its kind: 0 for a batch, and 2 for a recipe.
fn seeds() -> Vec<Vec<u8>> {
    let batch = [vec![0], encode(&Offer::from(&*batches()[0]))].concat();
    let recipe = [vec![2], encode(&recipe())].concat();
    let mut file = Vec::new();
    for item in [&batch, &recipe] {
        let place = file.len() as u64;
        frame::write(&mut file, place, &[item]);
    }
    let seeds = [(0, file), (1, batch), (1, recipe)];
    Vec::from_iter(seeds.map(|(mode, bytes)| [vec![mode], bytes].concat()))
}
