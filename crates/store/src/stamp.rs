//! Tells a folder, as its owner last left it, from every copy of it and every earlier state of it.
//!
//! No copy of a file can keep its [`Birth`], while a crash, a power cut, a new owner and a rename all do.
//! So a *stamp* is a small file that records the birth of an empty file beside it, its *token*. To renew
//! the stamp is to record a second token, and to destroy the first. A backup then names a token that
//! exists nowhere, even if it is written over the very files from which it was made.
//!
//! With a *companion*, such a backup shows between renewals too. The stamp also names a symbolic link to
//! that file, which `cp` and `tar` can only make anew. `rsync --inplace` leaves the link alone, but cuts off
//! the companion's *reserve*: blocks that are allocated beyond its end, which no copy has.
//!
//! A snapshot of the whole volume keeps births too, so no stamp can show one.

use std::fs::{self, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};

use rustix::fs::{FallocateFlags, fallocate};
use xxhash_rust::xxh3::xxh3_64;

use crate::error::{Result, failed};
use crate::file::{self, File};

/// What sets a file apart from every copy of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Birth {
    /// Its number, which a later file may get again.
    pub inode: u64,
    /// When it was made, in nanoseconds since the Unix epoch, or 0 if the file system does not say.
    pub unix_ns: u128,
}

impl Birth {
    /// The birth of the file that has this metadata.
    pub fn of(file: &Metadata) -> Self {
        let made = file.created().unwrap_or(UNIX_EPOCH);
        let age = made.duration_since(UNIX_EPOCH).unwrap_or_default();
        Self {
            inode: file.ino(),
            unix_ns: age.as_nanos(),
        }
    }

    /// A file system that keeps no times of birth may also number its files anew at each mount.
    fn lasting(file: &Metadata) -> Option<(u64, u128)> {
        let Self { inode, unix_ns } = Self::of(file);
        (unix_ns > 0).then_some((inode, unix_ns))
    }
}

/// What a stamp, or a [`BirthRecord`], shows of its folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Provenance {
    /// There is none.
    Unstamped,
    /// It is the very one that was last written.
    Own,
    /// It is a copy, or damaged.
    Copy,
    /// It has been voided.
    Void,
}

/// The length of a stamp's line. It has one for each token.
const LINE: usize = 17;
/// What is written to void a stamp. It is as long as what it replaces.
const VOID: &str = "this has been made void on purpose";

/// What stands in place of a spent token's line.
const SPENT: &str = "----------------\n";
/// The size of a companion's reserve. It is more than any file system gives a small file by itself.
const RESERVE_BYTES: u64 = 64 << 10;

const _: () = assert!(VOID.len() == 2 * LINE && SPENT.len() == LINE);

/// A folder's stamp. Its file is overwritten in place, and its tokens keep their names, so that renewing
/// it takes no room, and makes no file vanish under a backup that is being made.
#[derive(Clone, Debug)]
pub struct Stamp {
    file: PathBuf,
    /// A file whose birth is recorded too.
    companion: Option<PathBuf>,
}

impl Stamp {
    /// The stamp in this file.
    pub fn at(file: PathBuf) -> Self {
        let companion = None;
        Self { file, companion }
    }

    /// The same, but it also records the birth of a file that is written far more often than the stamp
    /// is renewed. A tool that replaces only the files that have changed will replace that one, or write
    /// into it.
    pub fn with_companion(file: PathBuf, companion: PathBuf) -> Self {
        let companion = Some(companion);
        Self { file, companion }
    }

    /// Where it is.
    pub fn file(&self) -> &Path {
        &self.file
    }

    /// What the stamp shows.
    pub fn provenance(&self) -> Result<Provenance> {
        Ok(match self.text()?.as_str() {
            // The first stamp may have been cut short.
            text if text.len() < 2 * LINE => Provenance::Unstamped,
            VOID => Provenance::Void,
            _ if self.live()?.contains(&true) => Provenance::Own,
            _ => Provenance::Copy,
        })
    }

    /// When it was last renewed, if the file system says.
    pub fn renewed_at(&self) -> Option<SystemTime> {
        let births = self.tokens().map(|it| it.metadata()?.created());
        births.into_iter().flatten().max()
    }

    /// A number that the stamp never has again once it is renewed, nor anywhere else.
    pub fn number(&self) -> Result<u64> {
        Ok(xxh3_64(self.text()?.as_bytes()))
    }

    /// Makes the folder count as its own, and every copy that has been made of it as a copy. After a crash
    /// or an error, either that is done, or the stamp shows what it did before.
    pub fn renew(&self) -> Result<()> {
        let (tokens, live, text) = (self.tokens(), self.live()?, self.text()?);
        if live == [true; 2] {
            // The last renewal was cut short, so either line may be only in the kernel's cache.
            self.write(&text)?;
        } else if live == [false; 2] {
            // No tool syncs the copy that it makes.
            file::sync_all_in(file::parent(&self.file), self.companion.is_some().into())?;
        }
        let (new, old) = (usize::from(live[0]), usize::from(!live[0]));
        remake(&tokens[new])?;
        let has_reserve = (self.companion.as_deref()).map_or(Ok(false), |it| self.guard(it))?;
        let (line, mut lines) = (self.line(new, has_reserve)?, [SPENT; 2]);
        lines[new] = &line;
        if live[old] {
            // The line of the token in use stays as it is, so a torn write does no harm.
            lines[old] = &text[old * LINE..][..LINE];
        }
        let file = self.write(&lines.concat())?;
        // A backup of hard links keeps the spent token alive, but it shares this file.
        file.write((old * LINE) as u64, SPENT.as_bytes())?;
        remake(&tokens[old])
    }

    /// Renews the stamp, unless a copy has taken the folder's place meanwhile. Returns whether it did.
    pub fn refresh(&self) -> Result<bool> {
        let is_own = self.provenance()? == Provenance::Own;
        if is_own {
            self.renew()?;
        }
        Ok(is_own)
    }

    /// Makes the folder count as a copy, until the stamp is renewed.
    pub fn void(&self) -> Result<()> {
        self.write(VOID).map(drop)
    }

    /// Deletes the stamp and its tokens.
    pub fn remove(&self) -> Result<()> {
        let files = [self.file.clone(), self.link()]
            .into_iter()
            .chain(self.tokens());
        (files.filter(|it| it.symlink_metadata().is_ok())).try_for_each(|it| file::remove(&it))
    }

    fn text(&self) -> Result<String> {
        Ok(read(&self.file)?.unwrap_or_default())
    }

    fn write(&self, text: &str) -> Result<File> {
        // This syncs the folder, and so the tokens' names, before the stamp relies on them.
        let file = File::open(self.file.clone())?;
        file.write(0, text.as_bytes())?;
        file.sync().map(|()| file)
    }

    fn tokens(&self) -> [PathBuf; 2] {
        ["a", "b"].map(|it| self.file.with_added_extension(it))
    }

    /// Which of the tokens are there, and are the ones that the stamp names.
    fn live(&self) -> Result<[bool; 2]> {
        let (text, tokens) = (self.text()?, self.tokens());
        let companion = self.companion.as_ref().and_then(|it| it.metadata().ok());
        // Only a tool sets a file's time back. The loss of the reserve alone might be a power cut's doing.
        let is_written_back = companion.is_some_and(|it| {
            !has_reserve(&it) && (it.mtime(), it.mtime_nsec()) != (it.ctime(), it.ctime_nsec())
        });
        let is_live = |index: usize| {
            let named = text.get(index * LINE..(index + 1) * LINE);
            let is_named = |has_reserve| Ok(named == Some(&self.line(index, has_reserve)?));
            Ok(tokens[index].exists() && (is_named(false)? || is_named(true)? && !is_written_back))
        };
        Ok([is_live(0)?, is_live(1)?])
    }

    fn link(&self) -> PathBuf {
        self.file.with_added_extension("link")
    }

    /// Makes the companion, its link and its reserve, as far as the file system has such things. Returns
    /// whether it has a reserve.
    fn guard(&self, companion: &Path) -> Result<bool> {
        let file = fs::File::options()
            .append(true)
            .create(true)
            .open(companion);
        let (file, link) = (file.map_err(failed("open", companion))?, self.link());
        // A copy may have a plain file in the link's place.
        if !link.is_symlink() && (!link.exists() || fs::remove_file(&link).is_ok()) {
            let _ = symlink(companion.file_name().unwrap_or_default(), link);
        }
        let has_one = || file.metadata().is_ok_and(|it| has_reserve(&it));
        let allocate = || fallocate(&file, FallocateFlags::KEEP_SIZE, 0, RESERVE_BYTES);
        Ok(has_one() || allocate().is_ok() && has_one())
    }

    /// The line that names a token, and says whether the companion had a reserve then.
    fn line(&self, index: usize, has_reserve: bool) -> Result<String> {
        let about = |path: &Path| unless_missing(fs::metadata(path), path);
        // No copy can keep the time of the last change either. But a new owner or mode does not keep it,
        // so it is used only where there is nothing better.
        // A hard link to a spent token has changed just as the next was made, but was written earlier.
        let ns =
            |seconds: i64, ns: i64| (i128::from(seconds) * 1_000_000_000 + i128::from(ns)) as u128;
        let changed = |it: &Metadata| {
            (
                ns(it.mtime(), it.mtime_nsec()) as u64,
                ns(it.ctime(), it.ctime_nsec()),
            )
        };
        let token = about(&self.tokens()[index])?;
        let mut births =
            Vec::from_iter(token.map(|it| Birth::lasting(&it).unwrap_or(changed(&it))));
        // A copy can be made of hard links, but no folder can be linked.
        for path in [Some(file::parent(&self.file)), self.companion.as_deref()]
            .into_iter()
            .flatten()
        {
            births.extend(about(path)?.as_ref().and_then(Birth::lasting));
        }
        let link = self
            .link()
            .symlink_metadata()
            .ok()
            .filter(Metadata::is_symlink);
        births.extend(link.as_ref().and_then(Birth::lasting));
        let mut bytes = Vec::from_iter(has_reserve.then_some(1));
        for (number, time) in births {
            bytes.extend(number.to_le_bytes().into_iter().chain(time.to_le_bytes()));
        }
        Ok(format!("{:016x}\n", xxh3_64(&bytes)))
    }
}

/// Replaces an empty file with a new one.
fn remake(path: &Path) -> Result<()> {
    unless_missing(fs::remove_file(path), path)?;
    fs::File::create(path).map_err(failed("create", path))?;
    Ok(())
}

fn has_reserve(file: &Metadata) -> bool {
    file.blocks() * 512 >= RESERVE_BYTES
}

/// A small file that records its own [`Birth`]. It shows that a folder has been replaced by a copy. Unlike a
/// [`Stamp`], it does not show that one was written over it, and it shows nothing without times of birth.
#[derive(Clone, Debug)]
pub struct BirthRecord(pub PathBuf);

impl BirthRecord {
    /// What the record shows.
    pub fn provenance(&self) -> Result<Provenance> {
        Ok(match read(&self.0)? {
            None => Provenance::Unstamped,
            Some(text) if text == VOID => Provenance::Void,
            Some(text) if text == Self::due(&self.0)? => Provenance::Own,
            Some(_) => Provenance::Copy,
        })
    }

    /// Writes the file afresh. A crash leaves the old one or the new one.
    pub fn renew(&self) -> Result<()> {
        self.replace(Self::due)
    }

    /// The same, but it then records no birth.
    pub fn void(&self) -> Result<()> {
        self.replace(|_| Ok(VOID.into()))
    }

    fn replace(&self, text: impl Fn(&Path) -> Result<String>) -> Result<()> {
        let new = File::open(self.0.with_added_extension("new"))?;
        new.cut(0)?;
        new.append(0, text(&new.path)?.as_bytes())?;
        file::rename(&new.path, &self.0)
    }

    fn due(file: &Path) -> Result<String> {
        let metadata = fs::metadata(file).map_err(failed("read", file))?;
        Ok(match Birth::lasting(&metadata) {
            None => "no time of birth\n".into(),
            Some((inode, unix_ns)) => format!("inode {inode}, born {unix_ns}\n"),
        })
    }
}

fn read(path: &Path) -> Result<Option<String>> {
    let bytes = unless_missing(fs::read(path), path)?;
    Ok(bytes.map(|it| String::from_utf8_lossy(&it).into()))
}

fn unless_missing<T>(outcome: io::Result<T>, path: &Path) -> Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some).map_err(failed("read", path)),
    }
}
