use std::fs;

use tempfile::TempDir;
use tidemark_store::{Error, Folder, Label};

use crate::{LABEL, scratch};

#[test]
fn a_folder_in_use_is_refused_until_it_is_released() {
    let (dir, folder) = scratch();
    assert!(matches!(
        Folder::open(dir.path(), LABEL),
        Err(Error::InUse(_))
    ));
    drop(folder);
    Folder::open(dir.path(), LABEL).unwrap();
}

#[test]
fn another_format_genesis_or_key_is_refused_and_the_label_stays() {
    let (dir, folder) = scratch();
    drop(folder);
    let open = |label| Folder::open(dir.path(), label);
    assert!(matches!(
        open(Label {
            format: "test 2",
            ..LABEL
        }),
        Err(Error::UnknownFormat(_))
    ));
    assert!(matches!(
        open(Label {
            genesis: [9; 32],
            ..LABEL
        }),
        Err(Error::WrongGenesis(_))
    ));
    assert!(matches!(
        open(Label {
            key: Some([9; 32]),
            ..LABEL
        }),
        Err(Error::WrongKey(_))
    ));
    open(LABEL).unwrap();
}

#[test]
fn a_folder_of_other_files_is_refused_and_left_as_it_was() {
    let dir = TempDir::new().unwrap();
    fs::write(dir.path().join("thesis.tex"), "").unwrap();
    assert!(matches!(
        Folder::open(dir.path(), LABEL),
        Err(Error::UnknownFormat(_))
    ));
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 1);
}

#[test]
fn a_crash_while_labelling_leaves_a_usable_folder() {
    let dir = TempDir::new().unwrap();
    fs::write(dir.path().join("LABEL.new"), [7; 500]).unwrap();
    drop(Folder::open(dir.path(), LABEL).unwrap());
    Folder::open(dir.path(), LABEL).unwrap();
}

#[test]
fn an_upgrade_keeps_the_files_and_shuts_out_the_earlier_program() {
    let (dir, folder) = scratch();
    drop(folder);
    fs::write(dir.path().join("kept"), "this").unwrap();
    let next = Label {
        format: "test 2",
        ..LABEL
    };
    let upgrade = |label| Folder::upgrade(dir.path(), label, &[LABEL.format]);
    let strangers = upgrade(Label {
        key: Some([9; 32]),
        ..next
    });
    assert!(matches!(strangers, Err(Error::WrongKey(_))));
    Folder::open(dir.path(), LABEL).unwrap();

    upgrade(next).unwrap();
    upgrade(next).unwrap();
    assert_eq!(fs::read(dir.path().join("kept")).unwrap(), b"this");
    let earlier = Folder::open(dir.path(), LABEL);
    assert!(matches!(earlier, Err(Error::UnknownFormat(_))));
}

#[test]
fn no_damage_to_the_label_or_its_spare_shuts_its_owner_out_or_lets_another_in() {
    let (dir, folder) = scratch();
    drop(folder);
    let stranger = Label {
        genesis: [9; 32],
        ..LABEL
    };
    for file in ["LABEL", "LABEL.spare"].map(|it| dir.path().join(it)) {
        let sound = fs::read(&file).unwrap();
        let flipped = (0..8 * sound.len()).map(|bit| {
            let mut bytes = sound.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            bytes
        });
        let cut = (0..sound.len()).map(|it| sound[..it].to_vec());
        for (turn, damaged) in flipped.chain(cut).chain([vec![0; sound.len()]]).enumerate() {
            fs::write(&file, &damaged).unwrap();
            Folder::check(dir.path(), LABEL, &[]).unwrap();
            Folder::check(dir.path(), stranger, &[]).unwrap_err();
            if turn % 100 == 0 {
                Folder::open(dir.path(), LABEL).unwrap();
                assert_eq!(fs::read(&file).unwrap(), sound);
            }
        }
        fs::write(&file, &sound).unwrap();
    }
}
