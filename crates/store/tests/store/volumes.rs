use std::fs;
use std::num::NonZeroU64;
use std::ops::Range;

use tidemark_store::{Error, Folder, Volumes};

use crate::{edit, records, scratch};

fn open(folder: &Folder) -> Volumes {
    Volumes::open(folder, "v", NonZeroU64::new(50).unwrap()).unwrap()
}

fn write(volumes: &Volumes, numbers: Range<u64>) {
    volumes.write(numbers.start, &records(numbers)).unwrap();
}

/// Checks that the volumes hold every record before `end`, except those in `gaps`. It checks the
/// same again after reopening them.
#[track_caller]
fn assert_holds(folder: &Folder, volumes: &Volumes, end: u64, gaps: &[(u64, u64)]) {
    let gaps: Vec<_> = gaps.iter().map(|&(start, end)| start..end).collect();
    for volumes in [volumes, &open(folder)] {
        assert_eq!((volumes.end(), volumes.gaps()), (end, gaps.clone()));
        for (number, record) in (0..).zip(records(0..end + 2)) {
            let is_held = number < end && !gaps.iter().any(|gap| gap.contains(&number));
            assert_eq!(volumes.holds(number), is_held);
            assert_eq!(volumes.read(number).unwrap(), is_held.then_some(record));
        }
    }
}

#[test]
fn records_may_skip_ahead_and_the_gap_may_be_filled_from_several_places() {
    let (_dir, folder) = scratch();
    let volumes = open(&folder);
    write(&volumes, 190..210);
    assert_holds(&folder, &volumes, 210, &[(0, 190)]);
    for numbers in [0..3, 80..120, 3..60, 210..211] {
        write(&volumes, numbers);
    }
    assert_holds(&folder, &volumes, 211, &[(60, 80), (120, 190)]);
    write(&volumes, 120..190);
    write(&volumes, 60..80);
    assert_holds(&folder, &volumes, 211, &[]);
}

#[test]
fn old_records_go_a_volume_at_a_time_and_the_last_volume_stays() {
    let (dir, folder) = scratch();
    let volumes = open(&folder);
    write(&volumes, 0..170);
    volumes.drop_before(149).unwrap();
    assert_holds(&folder, &volumes, 170, &[(0, 100)]);
    assert!(!dir.path().join("v.records").exists());
    volumes.drop_before(1000).unwrap();
    assert_holds(&folder, &volumes, 170, &[(0, 150)]);
}

#[test]
fn a_cut_reaches_back_through_volumes_and_what_it_took_can_be_written_again() {
    let (_dir, folder) = scratch();
    let volumes = open(&folder);
    write(&volumes, 0..120);
    for end in [100, 42] {
        volumes.cut(end).unwrap();
        assert_holds(&folder, &volumes, end, &[]);
    }
    write(&volumes, 42..101);
    assert_holds(&folder, &volumes, 101, &[]);
}

#[test]
fn rot_at_the_end_of_an_old_volume_is_not_taken_for_a_torn_append() {
    let (dir, folder) = scratch();
    write(&open(&folder), 0..60);
    edit(&dir.path().join("v.records"), |bytes| {
        *bytes.last_mut().unwrap() ^= 1
    });
    let volumes = open(&folder);
    assert_eq!(volumes.gaps(), []);
    assert!(matches!(volumes.read(49), Err(Error::Damaged { .. })));
}

#[test]
fn a_torn_append_in_a_gap_and_a_lost_or_empty_volume_all_leave_gaps() {
    let (dir, folder) = scratch();
    let volumes = open(&folder);
    [50..120, 0..20, 20..25]
        .into_iter()
        .for_each(|numbers| write(&volumes, numbers));
    edit(&dir.path().join("v.records"), |bytes| _ = bytes.pop());
    fs::remove_file(dir.path().join("v-000000000050.records")).unwrap();
    fs::write(dir.path().join("v-000000000900.records"), "torn").unwrap();

    let volumes = open(&folder);
    assert_holds(&folder, &volumes, 120, &[(24, 100)]);
    write(&volumes, 24..100);
    assert_holds(&folder, &volumes, 120, &[]);
}

#[test]
fn a_long_run_does_not_become_many_small_volumes() {
    let (_scratch, folder) = scratch();
    let volumes = open(&folder);
    for numbers in [0..10, 10..2000, 2000..2060] {
        write(&volumes, numbers);
    }
    assert!(fs::read_dir(folder.path()).unwrap().count() < 12);
    assert_holds(&folder, &volumes, 2060, &[]);
    volumes.drop_before(2055).unwrap();
    assert_holds(&folder, &volumes, 2060, &[(0, 2050)]);
}
