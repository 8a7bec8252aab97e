//! A line of orders or of votes. Its fields hold all of its words, and each keeps its place.

#![no_main]

use libfuzzer_sys::fuzz_target;
use tidemark_fuzz::sow;
use tidemark_types::files::{fields, fields_before_comment};

const SEEDS: [&str; 4] = [
    "assign\t1\u{a0}203\t\t7\r\n",
    "\"60.5\";\"7\";near;;",
    " add  key a b",
    "assign,1,7,# a comment,,",
];

fuzz_target!(
    init: sow("fields", SEEDS.map(|it| it.as_bytes().to_vec())),
    |bytes: &[u8]| check(&String::from_utf8_lossy(bytes))
);

fn check(line: &str) {
    if let Ok(read) = fields_before_comment(line) {
        let (order, comment) = line.split_once('#').unwrap_or((line, " "));
        assert!(read.is_empty() || comment.starts_with(' '));
        assert_eq!(fields(order), Ok(read));
    }
    let Ok(read) = fields(line) else {
        return;
    };
    let words = line.split(|it: char| it.is_whitespace() || ";,\"".contains(it));
    assert_eq!(read, Vec::from_iter(words.filter(|it| !it.is_empty())));
    if let Some(separator) = ";,\t".chars().find(|&it| line.trim().contains(it)) {
        let mut cells = line.trim().split(separator);
        assert!(read.iter().all(|it| cells.next().unwrap().contains(it)));
    }
    for separator in [";", ",", "\t", " "] {
        assert_eq!(fields(&read.join(separator)).as_ref(), Ok(&read));
    }
}
