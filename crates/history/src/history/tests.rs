use std::fs;
use std::os::unix::fs::FileExt;

use tempfile::TempDir;
use tidemark_protocol::OldBatch;
use tidemark_store::Label;
use tidemark_types::api::HistoryStatus;
use tidemark_types::*;

use super::fixtures::{Shelf, chain};
use super::*;

mod hollow;
mod indexes;
mod outlines;
mod replaced;

#[test]
fn a_skip_leaves_a_gap_that_is_filled_in_any_order() {
    let shelf = Shelf::with_chain_of(601);
    let history = shelf.open(None);
    history
        .append(&[&shelf.chain[..3], &shelf.chain[600..]].concat())
        .unwrap();
    for history in [&history, &shelf.open(None)] {
        assert_eq!(history.latest(), shelf.chain[600..]);
        assert_eq!(history.missing(), Vec::from([Range { start: 3, end: 600 }]));
        assert_eq!(history.not_held(Epoch(3)), Some(NotHeld::NotFetched));
    }
    // A run may extend into batches that are already stored.
    history.restore(&shelf.copies(256..601)).unwrap();
    assert_eq!(
        (history.status().complete, history.status().missing),
        (false, 253)
    );
    history.restore(&shelf.copies(3..300)).unwrap();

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
fn the_batches_that_a_rescue_replaced_are_cut_off_at_the_next_start_and_so_are_their_patches() {
    let shelf = Shelf::with_chain_of(100);
    shelf.open(None).append(&shelf.chain).unwrap();
    shelf.damage(20);
    let history = shelf.open(None);
    history.restore(&shelf.copies(20..21)).unwrap();
    assert!(history.bytes(Epoch(20)).is_some());
    history.handovers.add(&shelf.rescue_after(9)).unwrap();

    let history = shelf.open(None);
    assert_eq!(history.latest(), shelf.chain[8..10]);
    assert_eq!(history.bytes(Epoch(10)), None);

    let eras = history.genesis();
    let rescued = chain(&eras.in_era(eras.newest()), Hash::ZERO, 100);
    history.append(&rescued[10..]).unwrap();
    shelf.damage(20);
    let history = shelf.open(None);
    assert_eq!(
        (history.next(), history.bytes(Epoch(20))),
        (Epoch(100), None)
    );
}

#[test]
fn an_archive_that_ends_before_a_rescue_is_not_complete_until_it_reaches_it() {
    let shelf = Shelf::with_chain_of(10);
    let history = shelf.open(None);
    history.append(&shelf.chain[..3]).unwrap();
    history.handovers.add(&shelf.rescue_after(9)).unwrap();

    let history = shelf.open(None);
    assert_eq!((history.next(), history.status().missing), (Epoch(10), 7));
    assert_eq!(history.not_held(Epoch(9)), Some(NotHeld::NotFetched));
    history.restore(&shelf.copies(3..10)).unwrap();
    assert!(history.status().complete);
}

#[test]
fn old_batches_go_only_when_the_protocol_says_and_are_wanted_again_if_more_is_to_be_kept() {
    let shelf = Shelf::with_chain_of(100);
    let history = shelf.open(Some(32));
    history.append(&shelf.chain).unwrap();
    history.keep_from(Epoch(10));
    history.drop_unwanted().unwrap();
    assert_eq!(
        [7, 10].map(|epoch| history.bytes(Epoch(epoch)).is_some()),
        [false, true]
    );

    history.keep_from(Epoch(68));
    history.drop_unwanted().unwrap();
    let lacks = [67, 68].map(|epoch| history.not_held(Epoch(epoch)));
    assert_eq!(lacks, [Some(NotHeld::KeptOnlyFrom(Epoch(68))), None]);
    let complete = HistoryStatus {
        complete: true,
        kept_from: Epoch(68),
        keep_epochs: Some(32),
        missing: 0,
        unchecked: 0,
        scarce: false,
    };
    assert_eq!(history.status(), complete);
    assert_eq!(shelf.open(None).status().missing, 68);
}

#[test]
fn a_distrusted_disk_is_complete_only_once_it_has_been_read_back_and_mended() {
    let shelf = Shelf::with_chain_of(40);
    shelf.open(None).append(&shelf.chain).unwrap();
    shelf.damage(0);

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
    history.restore(&shelf.copies(0..5)).unwrap();
    assert!(history.status().complete);
}

#[test]
fn a_new_disk_that_keeps_less_is_not_complete_without_the_batches_that_the_protocol_wants() {
    let shelf = Shelf::with_chain_of(100);
    let history = shelf.open(Some(32));
    history.append(&shelf.chain[60..]).unwrap();
    assert_eq!(history.status().missing, 60);
    history.keep_from(Epoch(40));
    assert_eq!(history.status().missing, 20);
    history.keep_from(Epoch(68));
    assert!(history.status().complete);
}

#[test]
fn a_restart_does_not_make_a_distrusted_disk_complete() {
    let shelf = Shelf::with_chain_of(40);
    shelf.open(None).append(&shelf.chain).unwrap();
    shelf.damage(0);
    shelf.open(None).distrust();

    let history = shelf.open(None);
    history.check_some();
    assert!(!history.status().complete, "batch 0 cannot be read");
    history.restore(&shelf.copies(0..1)).unwrap();
    history.check_some();
    assert!(history.status().complete && shelf.open(None).status().complete);
}

#[test]
fn a_restart_does_not_forget_damage_that_a_read_has_found() {
    let shelf = Shelf::with_chain_of(40);
    shelf.open(None).append(&shelf.chain).unwrap();
    shelf.damage(0);
    assert_eq!(shelf.open(None).bytes(Epoch(0)), None);

    let history = shelf.open(None);
    assert!(!history.status().complete);
    history.check_some();
    history.restore(&shelf.copies(0..1)).unwrap();
    history.check_some();
    assert!(history.status().complete && shelf.open(None).status().complete);
}

#[test]
fn batches_of_another_chain_are_not_let_into_a_gap() {
    let shelf = Shelf::with_chain_of(10);
    let (history, rivals) = (shelf.open(None), chain(&shelf.genesis, Hash::ZERO, 10));
    history
        .append(&[&shelf.chain[..2], &shelf.chain[8..]].concat())
        .unwrap();
    for epochs in [2..4, 6..8] {
        let run = Vec::from_iter(rivals[epochs].iter().map(|it| OldBatch::from(&**it)));
        history.restore(&run).unwrap();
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
        .append(&[&shelf.chain[..2], &shelf.chain[5..]].concat())
        .unwrap();
    let run = [shelf.copies(2..4), vec![replaced(&shelf.chain[4])]].concat();
    history.restore(&run).unwrap();
    history.restore(&shelf.copies(2..5)).unwrap();
    assert_eq!(history.batch(Epoch(4)).as_ref(), Some(&shelf.chain[4]));
    assert!(history.status().complete);
}

#[test]
fn a_batch_that_a_rescue_replaced_is_no_patch_for_its_replacement() {
    let shelf = Shelf::with_chain_of(40);
    shelf.open(None).append(&shelf.chain).unwrap();
    shelf.damage(0);

    let history = shelf.open(None);
    assert_eq!(history.bytes(Epoch(0)), None);
    history.restore(&[replaced(&shelf.chain[0])]).unwrap();
    assert_eq!(history.status().missing, 1);
    history.restore(&shelf.copies(0..1)).unwrap();
    assert_eq!(history.status().missing, 0);
}

/// The backup was made before the rescue. The folder has since skipped to a volume that the backup lacks.
#[test]
fn replaced_batches_that_a_backup_brings_back_are_dropped_and_the_later_ones_are_kept() {
    for keep_epochs in [None, Some(32)] {
        let shelf = Shelf::with_chain_of(20);
        let history = shelf.open(keep_epochs);
        history.append(&shelf.chain).unwrap();
        history.handovers.add(&shelf.rescue_after(9)).unwrap();
        let eras = history.genesis();
        let rescued = chain(&eras.in_era(eras.newest()), Hash::ZERO, 100);
        history.append(&rescued[90..]).unwrap();

        let history = shelf.open(keep_epochs);
        assert_eq!(history.missing(), Vec::from([Range { start: 10, end: 90 }]));
        assert_eq!(history.batch(Epoch(90)).as_ref(), Some(&rescued[90]));
    }
}

/// The archive's file is shorter for a moment, so that a read fails although no byte is damaged.
#[test]
fn a_read_that_fails_at_a_start_cuts_nothing_off() {
    let shelf = Shelf::with_chain_of(17);
    shelf.open(None).append(&shelf.chain).unwrap();
    let (history, path) = (
        shelf.open(None),
        shelf.folder.path().join("batches.records"),
    );
    let bytes = fs::read(&path).unwrap();
    history.recent.write().clear();
    fs::write(&path, &bytes[..bytes.len() - 1]).unwrap();
    assert!(matches!(
        history.load_recent(&|_, _| None),
        Err(Error::Io { .. })
    ));
    fs::write(&path, &bytes).unwrap();
    assert_eq!(history.archive.end(), 17);
    assert_eq!(shelf.open(None).latest(), shelf.chain[15..]);
}

/// This may be the last disk that has them.
#[test]
fn sound_batches_after_a_damaged_one_at_the_end_are_still_there_after_a_rescue() {
    let shelf = Shelf::with_chain_of(10);
    shelf.open(None).append(&shelf.chain).unwrap();
    shelf.damage(8);
    let history = shelf.open(None);
    assert_eq!(history.next(), Epoch(8), "it must know that it lost data");
    history.handovers.add(&shelf.rescue_after(9)).unwrap();

    for history in [shelf.open(None), shelf.open(None)] {
        assert_eq!(history.batch(Epoch(9)).as_ref(), Some(&shelf.chain[9]));
        assert_eq!((history.next(), history.status().missing), (Epoch(10), 1));
    }
}

#[test]
fn and_come_back_although_the_first_start_after_it_could_not_read_them() {
    let shelf = Shelf::with_chain_of(10);
    shelf.open(None).append(&shelf.chain).unwrap();
    shelf.damage(8);
    shelf
        .open(None)
        .handovers
        .add(&shelf.rescue_after(9))
        .unwrap();
    let file = shelf.folder.path().join("patches.records");
    let patches = fs::read(&file).unwrap();
    fs::write(&file, []).unwrap();

    let history = shelf.open(None);
    let eras = history.genesis();
    let rescued = chain(&eras.in_era(eras.newest()), Hash::ZERO, 40);
    history.append(&rescued[10..]).unwrap();
    fs::write(&file, patches).unwrap();
    assert_eq!(
        shelf.open(Some(20)).batch(Epoch(9)),
        None,
        "it is not wanted"
    );
    assert_eq!(
        shelf.open(None).batch(Epoch(9)).as_ref(),
        Some(&shelf.chain[9])
    );
}

#[test]
fn the_batches_before_a_rescue_stand_as_soon_as_it_is_known() {
    let shelf = Shelf::with_chain_of(20);
    let history = shelf.open(None);
    history.append(&shelf.chain).unwrap();
    history.handovers.add(&shelf.rescue_after(9)).unwrap();
    assert!(history.stands(Epoch(9)) && !history.stands(Epoch(10)));

    // The archive still holds what the first rescue replaced, and that lies before the second.
    let mut last = shelf.chain[15].header().clone();
    for terms in &mut last.schedule.open {
        terms.epoch.0 += 16;
    }
    let rescue = Rescue::after(&history.genesis(), Some(last));
    let signatures = Vec::new();
    let second = Handover::Rescue(SignedRescue { rescue, signatures }.into());
    history.handovers.add(&second).unwrap();
    assert_eq!(history.genesis().last_restart().unwrap().epoch, Epoch(16));
    assert!(history.stands(Epoch(9)) && !history.stands(Epoch(10)));
}

#[test]
fn an_old_batch_that_cannot_be_read_stops_no_start_although_it_follows_a_rescue() {
    let shelf = Shelf::with_chain_of(10);
    let history = shelf.open(None);
    history.append(&shelf.chain).unwrap();
    history.handovers.add(&shelf.rescue_after(9)).unwrap();
    let eras = history.genesis();
    let rescued = chain(&eras.in_era(eras.newest()), Hash::ZERO, 40);
    history.append(&rescued[10..]).unwrap();
    fs::write(shelf.folder.path().join("batches.records"), []).unwrap();
    assert!(matches!(history.read(Epoch(10)), Err(Error::Io { .. })));
    history.drop_replaced(&shelf.folder).unwrap();
}

#[test]
fn each_time_that_a_read_finds_damage_the_whole_disk_is_read_back() {
    let shelf = Shelf::with_chain_of(60);
    let history = shelf.open(None);
    history.append(&shelf.chain).unwrap();
    for (met, unmet) in [(20, 3), (35, 50)] {
        shelf.damage(met as u64);
        shelf.damage(unmet as u64);
        assert_eq!(history.bytes(Epoch(met as u64)), None);
        history.restore(&shelf.copies(met..met + 1)).unwrap();
        assert!(!history.status().complete);
        history.check_some();
        assert_eq!(
            (history.status().missing, history.status().unchecked),
            (1, 0)
        );
        history.restore(&shelf.copies(unmet..unmet + 1)).unwrap();
        assert!(history.status().complete);
    }
}

#[test]
fn a_history_is_not_complete_while_an_applied_amendment_lacks_its_signature() {
    let (mut shelf, registrar) = (Shelf::with_chain_of(0), SecretKey::from_seed([9; 32]));
    let mut charter = shelf.genesis.charter().clone();
    charter.registrar = Some(registrar.public().into());
    shelf.genesis = Genesis::new(charter).unwrap();
    let genesis = &shelf.genesis;
    let amendment = genesis.draft(Change::Registry(Default::default()), Epoch(9));
    let mut batches = chain(genesis, genesis.hash(), 1);
    let header = &mut Arc::make_mut(&mut Arc::make_mut(&mut batches[0]).signed).header;
    header.schedule.open.last_mut().unwrap().editions =
        genesis.apply(&amendment).unwrap().editions();
    shelf.open(None).append(&batches).unwrap();

    for signer in [None, Some(&registrar)] {
        let (history, copy) = (shelf.open(None), amendment.clone().sign(genesis, signer));
        history.library.add([copy.into()]).unwrap();
        history.check_signatures();
        assert_eq!(history.status().complete, signer.is_some());
        assert!(!shelf.open(None).status().complete, "a start checks again");
    }
}
