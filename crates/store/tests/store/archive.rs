use std::fs;

use tidemark_store::{Archive, Error, Folder};

use crate::{edit, records, scratch};

fn open(folder: &Folder) -> Archive {
    Archive::open(folder, "a").unwrap()
}

fn all(archive: &Archive) -> Vec<Vec<u8>> {
    (0..)
        .map_while(|number| archive.read(number).unwrap())
        .collect()
}

#[test]
fn records_are_read_by_number_across_appends_and_runs() {
    let (_dir, folder) = scratch();
    for (from, to) in [(0, 1), (1, 16), (16, 17), (17, 17), (17, 100)] {
        let archive = open(&folder);
        archive.append(&records(from..to)).unwrap();
        assert_eq!(archive.count(), to);
        assert_eq!(all(&archive), records(0..to));
    }
}

#[test]
fn an_append_torn_at_any_byte_keeps_a_prefix_and_can_be_made_again() {
    let (dir, folder) = scratch();
    open(&folder).append(&records(0..34)).unwrap();
    let mut kept = 34;
    for lost in 1..150 {
        edit(&dir.path().join("a.records"), |bytes| {
            bytes.truncate(bytes.len() - lost)
        });
        let archive = open(&folder);
        assert!((kept - 1..=kept.min(33)).contains(&archive.count()));
        kept = archive.count();
        archive.append(&records(kept..34)).unwrap();
        assert_eq!(all(&archive), records(0..34));
    }
}

#[test]
fn a_bulk_append_that_landed_out_of_order_is_cut_at_its_hole() {
    let (dir, folder) = scratch();
    let archive = open(&folder);
    archive.append(&records(0..20)).unwrap();
    let (end, marks) = (
        archive.bytes() as usize,
        fs::read(dir.path().join("a.marks")).unwrap(),
    );
    archive.append(&records(20..100)).unwrap();
    // Put the old marks back, since marks are written only after a sync, and the crash came before
    // that.
    fs::write(dir.path().join("a.marks"), marks).unwrap();
    edit(&dir.path().join("a.records"), |bytes| {
        bytes[end..end + 64].fill(0)
    });
    assert_eq!(all(&open(&folder)), records(0..20));
}

#[test]
fn damage_across_the_last_mark_cuts_nothing_before_it_however_often_the_archive_is_opened() {
    let (dir, folder) = scratch();
    let archive = open(&folder);
    archive.append(&records(0..16)).unwrap();
    let mark = archive.bytes() as usize;
    archive.append(&records(16..32)).unwrap();
    edit(&dir.path().join("a.records"), |bytes| {
        bytes[mark - 4..mark + 12].fill(0xff)
    });
    for _ in 0..3 {
        assert_eq!(open(&folder).count(), 16);
    }
    open(&folder).append(&records(16..40)).unwrap();
    let archive = open(&folder);
    assert!(matches!(archive.read(15), Err(Error::Damaged { .. })));
    for (number, record) in (16..).zip(records(16..40)) {
        assert_eq!(archive.read(number).unwrap(), Some(record));
    }
}

#[test]
fn lost_or_damaged_marks_lose_no_record() {
    let (dir, folder) = scratch();
    open(&folder).append(&records(0..100)).unwrap();
    let marks = dir.path().join("a.marks");
    let changes: [fn(&mut Vec<u8>); 3] = [Vec::clear, |m| m[55] ^= 1, |m| m.rotate_left(20)];
    for change in changes {
        edit(&marks, change);
        assert_eq!(all(&open(&folder)), records(0..100));
    }
}

#[test]
fn damage_far_back_is_found_on_reading_and_mended_by_a_cut_and_a_refill() {
    let (dir, folder) = scratch();
    let whole = records(0..60);
    open(&folder).append(&whole).unwrap();
    for at in (0..1000).step_by(7) {
        edit(&dir.path().join("a.records"), |bytes| {
            bytes[at] ^= 1 << (at % 8)
        });
        let archive = open(&folder);
        let mut damaged = Vec::new();
        for (number, record) in whole.iter().enumerate() {
            match archive.read(number as u64) {
                Err(Error::Damaged { index, .. }) => damaged.push(index),
                read => assert_eq!(read.unwrap().as_ref(), Some(record)),
            }
        }
        damaged.dedup();
        let [first] = damaged[..] else {
            panic!("one record is bad, not {damaged:?}")
        };
        archive.cut(first).unwrap();
        assert_eq!(all(&open(&folder)), records(0..first));
        archive.append(&records(first..60)).unwrap();
        assert_eq!(all(&archive), whole);
    }
}

#[test]
fn readers_see_whole_records_while_a_writer_appends() {
    let (_dir, folder) = scratch();
    let archive = open(&folder);
    std::thread::scope(|scope| {
        scope.spawn(|| (0..200).for_each(|n| archive.append(&records(n..n + 1)).unwrap()));
        while archive.count() < 200 {
            let seen = all(&archive);
            assert_eq!(seen, records(0..seen.len() as u64));
        }
    });
}

#[test]
fn damaged_marks_and_a_rotten_record_cost_only_the_records_near_the_rot() {
    const MARK: usize = 20;
    let whole = records(0..10_000);
    let start_of = |number| {
        whole[..number]
            .iter()
            .map(|record| 12 + record.len())
            .sum::<usize>()
    };
    // The damage is in a checksum or a length. It comes before, at or after a record whose mark is
    // damaged too.
    for (rotten, byte) in [(100, 5), (100, 0), (20, 5), (20, 0), (32, 5), (32, 3)] {
        let (dir, folder) = scratch();
        open(&folder).append(&whole).unwrap();
        edit(&dir.path().join("a.records"), |bytes| {
            bytes[start_of(rotten) + byte] ^= 1
        });
        edit(&dir.path().join("a.marks"), |bytes| {
            [0, 2, 300, 301]
                .into_iter()
                .for_each(|mark| bytes[mark * MARK + 15] ^= 1);
        });
        for _ in 0..2 {
            let archive = open(&folder);
            assert_eq!(archive.count(), 10_000);
            for (number, record) in whole.iter().enumerate() {
                match archive.read(number as u64) {
                    Err(Error::Damaged { .. }) => assert!((rotten..rotten + 32).contains(&number)),
                    read => assert_eq!(read.unwrap().as_ref(), Some(record)),
                }
            }
        }
    }
}

#[test]
fn a_rotten_record_does_not_cost_the_records_after_it_although_every_later_mark_is_lost() {
    let whole = records(0..1000);
    let rotten_at = whole[..100]
        .iter()
        .map(|record| 12 + record.len())
        .sum::<usize>()
        + 5;
    for marks_left in [0, 3] {
        let (dir, folder) = scratch();
        open(&folder).append(&whole).unwrap();
        edit(&dir.path().join("a.records"), |bytes| bytes[rotten_at] ^= 1);
        edit(&dir.path().join("a.marks"), |bytes| {
            bytes.truncate(marks_left * 20)
        });
        let archive = open(&folder);
        assert_eq!(archive.count(), 1000);
        assert!(matches!(
            archive.read(100),
            Err(Error::Damaged { index: 100, .. })
        ));
        assert_eq!(archive.read(101).unwrap().as_ref(), Some(&whole[101]));
    }
}
