//! Damaged files. Whatever a write-ahead log or an archive gives back must be what was written there.

#![no_main]

use std::fs;

use arbitrary::Arbitrary;
use libfuzzer_sys::fuzz_target;
use tidemark_store::{Archive, Error, Folder, Label, Wal};

const LABEL: Label = Label {
    format: "fuzz 1",
    genesis: [0; 32],
    key: None,
};
/// Enough for several of the archive's marks, and of the write-ahead log's segments.
const RECORDS: u8 = 40;
const SEGMENT_BYTES: u64 = 512;

#[derive(Arbitrary, Debug)]
enum Damage {
    Overwrite { at: u16, bytes: Vec<u8> },
    Misdirect { from: u16, to: u16, length: u8 },
    Cut(u16),
    Delete,
}

impl Damage {
    fn apply(&self, mut file: Vec<u8>) -> Option<Vec<u8>> {
        let size = file.len();
        let place = |at: &u16| usize::from(*at) % (size + 1);
        let (at, bytes) = match self {
            Self::Overwrite { at, bytes } => (place(at), bytes.clone()),
            Self::Misdirect { from, to, length } => (
                place(to),
                file[place(from)..]
                    .iter()
                    .copied()
                    .take((*length).into())
                    .collect(),
            ),
            Self::Cut(at) => return Some(file[..place(at)].to_vec()),
            Self::Delete => return None,
        };
        file.splice(at..size.min(at + bytes.len()), bytes);
        Some(file)
    }
}

fuzz_target!(|damages: Vec<(u8, Damage)>| check(&damages));

fn check(damages: &[(u8, Damage)]) {
    // In memory where there is such a folder, since every write is synced.
    let dir = tempfile::tempdir_in("/dev/shm")
        .or_else(|_| tempfile::tempdir())
        .unwrap();
    let folder = Folder::open(dir.path(), LABEL).unwrap();
    let written: Vec<_> = (0..RECORDS)
        .map(|number| vec![number; number.into()])
        .collect();
    Archive::open(&folder, "a")
        .unwrap()
        .append(&written)
        .unwrap();
    let (mut wal, _) = Wal::open(&folder, SEGMENT_BYTES).unwrap();
    written
        .iter()
        .for_each(|group| wal.append(group, 1, 0).unwrap());

    let segments = fs::read_dir(dir.path().join("journal")).unwrap();
    let mut paths: Vec<_> = segments.map(|entry| entry.unwrap().path()).collect();
    paths.extend(["a.records", "a.marks"].map(|name| dir.path().join(name)));
    paths.sort();
    for (file, damage) in damages {
        let path = &paths[usize::from(*file) % paths.len()];
        let Ok(bytes) = fs::read(path) else { continue };
        damage
            .apply(bytes)
            .map_or_else(|| fs::remove_file(path), |b| fs::write(path, b))
            .unwrap();
    }

    let (_, groups) = Wal::open(&folder, SEGMENT_BYTES).unwrap();
    assert!(written.starts_with(&groups));
    let archive = Archive::open(&folder, "a").unwrap();
    for number in 0..archive.count() {
        match archive.read(number) {
            Ok(record) => assert_eq!(record.as_ref(), Some(&written[number as usize])),
            Err(Error::Damaged { index, .. }) => assert!(index <= number),
            Err(error) => panic!("{error}"),
        }
    }
}
