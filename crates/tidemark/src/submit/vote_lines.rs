//! Reads votes from standard input, one on each line: `TIME KEY PROJECT HASH`.

use std::io::{BufRead, BufReader, Read};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Error, Result, bail, ensure};
use encoding_rs_io::DecodeReaderBytes;
use tidemark_types::Hash;
use tidemark_types::files::{fields, with_plain_lines};
use tokio::sync::mpsc;

use crate::blocking::Blocking;

const LONGEST_LINE: usize = 1024;

pub struct Line {
    pub time: SystemTime,
    pub key: String,
    pub project: String,
    pub hash: Hash,
}

/// Each line that is not blank, with its number. A thread reads up to `ahead` of them in advance.
pub fn from_stdin(ahead: usize) -> mpsc::Receiver<(u64, Result<Line>)> {
    let (sender, lines) = mpsc::channel(ahead);
    std::thread::spawn(move || {
        let mut input = BufReader::new(DecodeReaderBytes::new(Blocking(std::io::stdin().lock())));
        for number in 1.. {
            match next_line(&mut input) {
                Ok(bytes) if bytes.is_empty() => break,
                Ok(bytes) => {
                    if let Some(line) = parse(&bytes).transpose() {
                        sender.blocking_send((number, line))?;
                    }
                }
                Err(why) => return sender.blocking_send((number, Err(why.into()))),
            }
        }
        Ok(())
    });
    lines
}

/// The next line, of which no more is kept than shows that it is too long.
fn next_line(input: &mut impl BufRead) -> std::io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    (input.take(LONGEST_LINE as u64 + 1)).read_until(b'\n', &mut bytes)?;
    if bytes.len() > LONGEST_LINE && !bytes.ends_with(b"\n") {
        input.skip_until(b'\n')?;
    }
    Ok(bytes)
}

fn parse(bytes: &[u8]) -> Result<Option<Line>> {
    ensure!(
        bytes.len() <= LONGEST_LINE,
        "it has over {LONGEST_LINE} bytes and no line feed"
    );
    let text = str::from_utf8(bytes).ok().filter(|it| !it.contains('\0'));
    let text = with_plain_lines(text.context("it is not text in UTF-8")?);
    ensure!(
        !text.trim().contains('\n'),
        "each line must end in a line feed"
    );
    match fields(&text)?[..] {
        [] => Ok(None),
        [time, key, project, hash] => Ok(Some(Line {
            time: block_time(time).map_err(Error::msg)?,
            key: key.into(),
            project: project.into(),
            hash: hash.parse().context("cannot read the hash")?,
        })),
        ref others => bail!(
            "expected four fields, TIME KEY PROJECT HASH, with no space inside any, but found {}",
            others.len()
        ),
    }
}

/// Reads a block's time, as a chain's node or an explorer shows it.
pub fn block_time(text: &str) -> Result<SystemTime, &'static str> {
    let seconds = match text.strip_prefix("0x") {
        Some(hex) => u64::from_str_radix(hex, 16).ok().map(Duration::from_secs),
        None if text.parse::<f64>().is_ok() => humantime::parse_duration(&format!("{text}s")).ok(),
        None => None,
    };
    seconds
        .and_then(|it| SystemTime::UNIX_EPOCH.checked_add(it))
        .or_else(|| humantime::parse_rfc3339(text).ok())
        .ok_or("expected Unix seconds, or a time in UTC such as 2027-01-31T12:00:00Z")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_decimal_comma_and_an_empty_cell_never_make_another_vote() {
        let hash = Hash::of(b"snapshot").to_string();
        for separator in [";", "\t", " ", "; ", "\",\""] {
            for cells in [["60,5", "3", "", &hash], ["60,5", "", "3", &hash]] {
                let line = cells.join(separator);
                assert!(parse(line.as_bytes()).is_err(), "{line}");
            }
        }
        assert!(parse(format!("\"60,5\",3,{hash}").as_bytes()).is_err());
        assert!(parse(format!("60\t1 203\t\t{hash}").as_bytes()).is_err());
        assert!(parse(b";;;\r\n").unwrap().is_none());
    }

    #[test]
    fn a_vote_line_has_no_comment_behind_which_a_failed_cell_could_hide() {
        let hash = Hash::of(b"snapshot");
        for line in [format!("60,7,3,{hash},#NV"), format!("### 7 3 {hash}")] {
            assert!(parse(line.as_bytes()).is_err(), "{line}");
        }
    }

    #[test]
    fn a_line_that_a_spreadsheet_saved_is_the_same_vote() {
        let hash = Hash::of(b"snapshot");
        for line in [
            format!("60 7 near {hash}"),
            format!("60\t7 \tnear\t{hash}"),
            format!("60, 7, near, {hash},,"),
            format!("\u{feff}0x3c;7;near;{hash}\r\n"),
            format!("\"1970-01-01T00:01:00Z\",\"7\",\"near\",\"{hash}\"\n"),
        ] {
            let line = parse(line.as_bytes()).unwrap().unwrap();
            let since = line.time.duration_since(SystemTime::UNIX_EPOCH).unwrap();
            let read = (since.as_secs(), &*line.key, &*line.project, line.hash);
            assert_eq!(read, (60, "7", "near", hash));
        }
    }
}
