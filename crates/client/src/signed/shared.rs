//! The claims that one user's processes have signed, so that a new process knows what the last one did.
//!
//! Each epoch has a file, with a line for each claim. A process appends its claims before it signs them,
//! and then reads all that is new to it. The first line for a vote wins, so no lock is needed.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::PathBuf;

use tidemark_types::{Claim, Epoch, ProjectId, SubmitterId};

/// How many ended epochs keep their files. They are counted, so that a wrong clock cannot delete them all.
const KEPT_EPOCHS: usize = 16;

pub(super) struct SharedClaims {
    pub folder: PathBuf,
    /// The last whole line that we have read of each epoch's file, after the place at which it begins.
    read: BTreeMap<Epoch, (u64, Vec<u8>)>,
}

#[derive(Default)]
pub(super) struct News {
    /// In the order of their lines.
    pub claims: Vec<Claim>,
    /// The votes for which a second hash has been [announced](SharedClaims::announce_seconds).
    pub seconded: Vec<(SubmitterId, ProjectId)>,
}

impl SharedClaims {
    pub fn new(folder: PathBuf) -> Self {
        let read = BTreeMap::new();
        Self { folder, read }
    }

    pub fn file(&self, epoch: Epoch) -> PathBuf {
        self.folder.join(epoch.to_string())
    }

    /// What has been added to an epoch since the last call.
    pub fn news(&mut self, epoch: Epoch, now: Epoch) -> io::Result<News> {
        let mut file = self.open(epoch)?;
        if !self.read.contains_key(&epoch) {
            self.delete_old(epoch.min(now))?;
        }
        let ((place, last), mut bytes) = (self.read.entry(epoch).or_default(), Vec::new());
        file.seek(SeekFrom::Start(*place))?;
        file.read_to_end(&mut bytes)?;
        if !bytes.starts_with(last) {
            // The file has been deleted, and this is a new one.
            self.read.remove(&epoch);
            return self.news(epoch, now);
        }
        // Another process may be in the middle of a line.
        let line_end = |bytes: &[u8]| bytes.iter().rposition(|&it| it == b'\n').unwrap_or(0);
        let whole = &bytes[..line_end(&bytes).max(last.len())];
        let (text, start) = (
            String::from_utf8_lossy(&whole[last.len()..]),
            line_end(whole.trim_ascii_end()),
        );
        (*place, *last) = (*place + start as u64, whole[start..].into());
        let mut news = News::default();
        for (submitter, project, rest) in text.lines().filter_map(vote_in) {
            if rest.starts_with("second ") {
                news.seconded.push((submitter, project));
            } else if let Ok(hash) = rest.parse() {
                news.claims.push(Claim {
                    project,
                    epoch,
                    submitter,
                    hash,
                });
            }
        }
        Ok(news)
    }

    fn open(&self, epoch: Epoch) -> io::Result<File> {
        fs::create_dir_all(&self.folder)?;
        let mut options = File::options();
        options.read(true).append(true).create(true);
        options.open(self.file(epoch))
    }

    pub fn append(&self, epoch: Epoch, claims: &[Claim]) -> io::Result<()> {
        self.append_lines(epoch, claims, |it| it.hash.to_string())
    }

    /// Notes that these claims mean to cancel whatever has been given by now. TypeScript records a vote only
    /// when its hold ends, and could not otherwise tell that its own hash was the first.
    pub fn announce_seconds(&self, epoch: Epoch, claims: &[Claim]) -> io::Result<()> {
        self.append_lines(epoch, claims, |_| format!("second {}", crate::unix_ms()))
    }

    fn append_lines(
        &self,
        epoch: Epoch,
        claims: &[Claim],
        end: fn(&Claim) -> String,
    ) -> io::Result<()> {
        let mut file = self.open(epoch)?;
        // Each begins a new line, since a full disk may have cut the last one short.
        let line = |it: &Claim| format!("\n{} {} {}", it.submitter, it.project, end(it));
        file.write_all((String::from_iter(claims.iter().map(line)) + "\n").as_bytes())
    }

    fn delete_old(&mut self, before: Epoch) -> io::Result<()> {
        let files = fs::read_dir(&self.folder)?.flatten();
        let files =
            files.filter_map(|it| Some((it.file_name().to_str()?.parse().ok()?, it.path())));
        let files = BTreeMap::<Epoch, _>::from_iter(files);
        for (_, path) in files.range(..before).rev().skip(KEPT_EPOCHS) {
            // Another process may have been quicker.
            _ = fs::remove_file(path);
        }
        self.read.retain(|epoch, _| files.contains_key(epoch));
        Ok(())
    }
}

/// The vote that a line is about, and the rest of it.
fn vote_in(line: &str) -> Option<(SubmitterId, ProjectId, &str)> {
    let mut fields = line.splitn(3, ' ');
    Some((
        fields.next()?.parse().ok()?,
        fields.next()?.parse().ok()?,
        fields.next()?,
    ))
}

#[cfg(test)]
mod tests {
    use tidemark_types::Hash;

    use super::*;
    use crate::signed::tests::claim;

    #[test]
    fn processes_that_sign_at_once_agree_on_the_first_hash_even_after_a_torn_line() {
        let (folder, epoch) = (tempfile::tempdir().unwrap(), Epoch(7));
        fs::write(folder.path().join("7"), b"\0\xff\n0 0 abc").unwrap();
        let first = |hash| {
            let mut shared = SharedClaims::new(folder.path().into());
            shared.append(epoch, &[claim(7, 0, hash)]).unwrap();
            shared.news(epoch, epoch).unwrap().claims[0].hash
        };
        let firsts: Vec<Hash> = std::thread::scope(|scope| {
            let threads = Vec::from_iter((0..16).map(|hash| scope.spawn(move || first(hash))));
            threads.into_iter().map(|it| it.join().unwrap()).collect()
        });
        assert_eq!(firsts, [firsts[0]; 16]);
    }

    #[test]
    fn a_record_that_is_deleted_and_begun_again_is_read_from_its_start() {
        let (folder, epoch) = (tempfile::tempdir().unwrap(), Epoch(7));
        let mut shared = SharedClaims::new(folder.path().into());
        for projects in [0..2, 2..3, 3..8] {
            let claims = Vec::from_iter(projects.map(|it| claim(7, it, 1)));
            shared.append(epoch, &claims).unwrap();
            assert_eq!(shared.news(epoch, epoch).unwrap().claims, claims);
            assert_eq!(shared.news(epoch, epoch).unwrap().claims, []);
            fs::remove_dir_all(&folder).unwrap();
        }
    }

    #[test]
    fn old_files_are_deleted_but_a_clock_that_leaps_ahead_spares_the_present() {
        let folder = tempfile::tempdir().unwrap();
        let mut shared = SharedClaims::new(folder.path().into());
        for epoch in (0..100).chain([5000]).map(Epoch) {
            shared.append(epoch, &[claim(epoch.0, 0, 1)]).unwrap();
            shared.news(epoch, epoch).unwrap();
        }
        assert_eq!(fs::read_dir(&folder).unwrap().count(), KEPT_EPOCHS + 1);
        assert!(folder.path().join("99").exists());
    }
}
