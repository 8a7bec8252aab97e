use std::fs;
use std::path::Path;
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use tempfile::TempDir;
use tidemark_store::{BirthRecord, Provenance, Stamp};

/// Runs a shell's command in a folder. File systems' clocks tick only every few milliseconds.
fn shell(root: &Path, line: &str) {
    sleep(Duration::from_millis(20));
    let mut shell = Command::new("sh");
    assert!(
        shell
            .args(["-c", line])
            .current_dir(root)
            .status()
            .unwrap()
            .success()
    );
}

/// The stamp of a new folder, `live`.
fn stamped() -> (TempDir, Stamp) {
    let root = TempDir::new().unwrap();
    let live = root.path().join("live");
    fs::create_dir(&live).unwrap();
    let stamp = Stamp::with_companion(live.join("stamp"), live.join("end"));
    assert_eq!(stamp.provenance().unwrap(), Provenance::Unstamped);
    stamp.renew().unwrap();
    (root, stamp)
}

#[test]
fn a_backup_is_a_copy_however_it_is_put_back() {
    let ways = [
        ("cp -a live old", "rm -r live && mv old live"),
        ("cp -a live old", "cp -a old/. live"),
        ("cp -a live old", "cat old/stamp >live/stamp"),
        ("cp -al live old", "rm -r live && mv old live"),
        ("cp -al live old", "rm live/* && ln old/* live"),
        ("tar -cf old live", "tar -xf old"),
    ];
    for ((back_up, restore), renewals) in ways.iter().flat_map(|it| [(it, 1), (it, 2)]) {
        let (root, stamp) = stamped();
        shell(root.path(), back_up);
        (0..renewals).for_each(|_| stamp.renew().unwrap());
        assert_eq!(stamp.provenance().unwrap(), Provenance::Own);
        shell(root.path(), restore);
        assert_eq!(
            stamp.provenance().unwrap(),
            Provenance::Copy,
            "{back_up}, {restore}"
        );
        assert!(!stamp.refresh().unwrap());
        stamp.renew().unwrap();
        assert_eq!(stamp.provenance().unwrap(), Provenance::Own);
    }
}

#[test]
fn between_renewals_a_replaced_companion_or_folder_shows() {
    for restore in [
        "cp live/end old && mv old live/end",
        "cp -al live old && rm -r live && mv old live",
    ] {
        let (root, stamp) = stamped();
        shell(root.path(), restore);
        assert_eq!(stamp.provenance().unwrap(), Provenance::Copy, "{restore}");
    }
}

#[test]
fn so_does_a_backup_that_is_written_into_the_same_files() {
    let (root, stamp) = stamped();
    shell(
        root.path(),
        "cp -a live old && echo later >live/end && cp -a old/. live",
    );
    assert!(
        stamp.provenance().unwrap() == Provenance::Copy,
        "it passes for its own"
    );
}

/// The second is what `rsync --archive --inplace` does: it writes only the files that differ.
#[test]
fn whether_it_keeps_no_times_or_writes_only_what_has_changed() {
    for restore in [
        "cp -r old/. live",
        "dd if=old/end of=live/end conv=notrunc status=none && truncate -r old/end live/end \
         && touch -r old/end live/end",
    ] {
        let (root, stamp) = stamped();
        shell(root.path(), "echo early >>live/end && cp -a live old");
        shell(root.path(), "echo later 1<>live/end");
        assert_eq!(stamp.provenance().unwrap(), Provenance::Own);
        shell(root.path(), restore);
        assert_eq!(stamp.provenance().unwrap(), Provenance::Copy, "{restore}");
    }
}

/// An open bug: see journal/bugs/disks/backup-written-back-within-an-epoch.md.
#[test]
#[should_panic(expected = "it passes for its own")]
fn so_does_one_that_follows_links_and_keeps_no_times() {
    let (root, stamp) = stamped();
    let restore = "cp -a live old && echo later 1<>live/end && cp -rL old/. live";
    shell(root.path(), restore);
    assert!(
        stamp.provenance().unwrap() == Provenance::Copy,
        "it passes for its own"
    );
}

#[test]
fn a_rename_a_new_mode_or_a_backup_of_hard_links_makes_no_copy_of_the_original() {
    let (root, stamp) = stamped();
    shell(
        root.path(),
        "mv live away && chmod -R go= away && cp -al away old && mv away live",
    );
    assert_eq!(stamp.provenance().unwrap(), Provenance::Own);
}

/// A renewal may end after it has deleted the spent token, and before it has made the next.
#[test]
fn a_renewal_that_is_cut_short_makes_no_copy() {
    let (root, stamp) = stamped();
    for spent in ["b", "a", "b"] {
        shell(root.path(), &format!("rm live/stamp.{spent}"));
        assert_eq!(stamp.provenance().unwrap(), Provenance::Own);
        assert!(stamp.refresh().unwrap());
    }
}

/// Or it may end while it writes the stamp, with both tokens there.
#[test]
fn nor_does_one_that_tears_the_stamp() {
    for (renewals, written) in [0, 1]
        .into_iter()
        .flat_map(|it| [0, 8, 25, 34].map(|at| (it, at)))
    {
        let (root, stamp) = stamped();
        (0..renewals).for_each(|_| stamp.renew().unwrap());
        let (file, live) = (root.path().join("live/stamp"), ["a", "b"][renewals]);
        let old = fs::read(&file).unwrap();
        shell(root.path(), &format!("ln live/stamp.{live} token"));
        stamp.renew().unwrap();
        shell(root.path(), &format!("mv token live/stamp.{live}"));
        let (mut new, line) = (fs::read(&file).unwrap(), 17 * renewals..17 * renewals + 17);
        new[line.clone()].copy_from_slice(&old[line]);
        let torn = [&new[..written], &old[written..]].concat();
        fs::write(&file, torn).unwrap();
        assert!(stamp.refresh().unwrap(), "{renewals}, {written}");
        assert_eq!(stamp.provenance().unwrap(), Provenance::Own);
    }
}

#[test]
fn a_birth_record_shows_a_copy_but_not_a_rename_or_a_new_mode() {
    let root = TempDir::new().unwrap();
    let record = |name| BirthRecord(root.path().join(name));
    let shown = |name| record(name).provenance().unwrap();
    assert_eq!(shown("first"), Provenance::Unstamped);
    record("first").renew().unwrap();
    shell(
        root.path(),
        "mv first renamed && chmod 400 renamed && cp -a renamed copied",
    );
    assert_eq!(
        ["renamed", "copied"].map(shown),
        [Provenance::Own, Provenance::Copy]
    );
    record("renamed").void().unwrap();
    record("copied").renew().unwrap();
    assert_eq!(
        ["renamed", "copied"].map(shown),
        [Provenance::Void, Provenance::Own]
    );
}
