use std::fs;
use std::path::PathBuf;

use tidemark_store::{Folder, Wal};

use crate::{edit, records, scratch};

/// A segment size with room for a few groups.
const SEGMENT: u64 = 150;

/// Appends one group for each number. Each expires at its own number, and is appended with `now`
/// set to `behind` less than that.
fn write(folder: &Folder, numbers: std::ops::Range<u64>, behind: u64) {
    let (mut wal, _) = Wal::open(folder, SEGMENT).unwrap();
    for (group, number) in records(numbers.clone()).iter().zip(numbers) {
        wal.append(group, number, number.saturating_sub(behind))
            .unwrap();
    }
}

fn replay(folder: &Folder) -> Vec<Vec<u8>> {
    Wal::open(folder, SEGMENT).unwrap().1
}

fn files(folder: &Folder) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder.path().join("journal")).unwrap();
    let mut paths: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
    paths.sort();
    paths
}

#[test]
fn groups_come_back_in_order_across_segments_and_runs() {
    let (_dir, folder) = scratch();
    write(&folder, 0..20, u64::MAX);
    write(&folder, 20..30, u64::MAX);
    assert!(files(&folder).len() > 5);
    assert_eq!(replay(&folder), records(0..30));
}

#[test]
fn a_group_torn_at_any_byte_is_dropped_whole() {
    for lost in 1..=52 {
        let (_dir, folder) = scratch();
        write(&folder, 0..3, u64::MAX);
        edit(&files(&folder)[0], |bytes| {
            bytes.truncate(bytes.len() - lost)
        });
        assert_eq!(replay(&folder), records(0..2));
        write(&folder, 2..4, u64::MAX);
        assert_eq!(replay(&folder), records(0..4));
    }
}

#[test]
fn groups_after_a_hole_never_come_back_even_once_it_is_filled() {
    let (_dir, folder) = scratch();
    write(&folder, 0..20, u64::MAX);
    edit(&files(&folder)[0], |bytes| bytes[40..60].fill(0));
    assert_eq!(replay(&folder), records(0..1));
    write(&folder, 1..2, u64::MAX);
    assert_eq!(replay(&folder), records(0..2));
}

#[test]
fn a_flipped_bit_anywhere_leaves_a_proper_prefix() {
    for at in 0..SEGMENT as usize {
        let (_dir, folder) = scratch();
        write(&folder, 0..10, u64::MAX);
        edit(&files(&folder)[1], |bytes| bytes[at] ^= 1 << (at % 8));
        let left = replay(&folder);
        assert!((4..8).contains(&left.len()));
        assert_eq!(left, records(0..left.len() as u64));
    }
}

#[test]
fn a_missing_segment_cuts_the_wal_there() {
    let (_dir, folder) = scratch();
    write(&folder, 0..20, u64::MAX);
    fs::remove_file(&files(&folder)[1]).unwrap();
    assert_eq!(replay(&folder), records(0..4));
}

#[test]
fn a_lost_first_segment_is_not_taken_for_a_pruned_one() {
    let (_dir, folder) = scratch();
    write(&folder, 0..60, 20);
    assert!(replay(&folder).len() > 20);
    fs::remove_file(&files(&folder)[0]).unwrap();
    assert!(replay(&folder).is_empty());
    write(&folder, 0..2, u64::MAX);
    assert_eq!(replay(&folder), records(0..2));
}

#[test]
fn pruning_keeps_all_that_has_not_expired_and_reused_segments_show_nothing_stale() {
    for count in 100..110 {
        let (_dir, folder) = scratch();
        write(&folder, 0..count, 10);
        assert!(files(&folder).len() <= 6);
        let left = replay(&folder);
        assert!((11..16).contains(&left.len()));
        assert_eq!(left, records(count - left.len() as u64..count));
    }
}

#[test]
fn one_lasting_group_keeps_its_segment_also_after_a_restart() {
    let (_dir, folder) = scratch();
    Wal::open(&folder, SEGMENT)
        .unwrap()
        .0
        .append(b"lasting", 99, 0)
        .unwrap();
    write(&folder, 0..50, 0);
    assert_eq!(replay(&folder)[0], b"lasting");
}
