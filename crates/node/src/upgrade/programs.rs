//! Keeps copies of a validator's programs, since installing a package replaces the program's file.
//!
//! The copies are in the data folder. The file that names them is beside the key, and has their
//! hashes. So a data folder from a backup can neither undo an upgrade nor bring a program to run.

use std::env;
use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tidemark_client::unix_ms;
use tidemark_store::failed;
use tidemark_types::Hash;
use tidemark_types::files::{read_text, sync_folder_of, write_whole};

use super::plan::{Plan, Program, Programs, Release, Side, Stage};
use crate::owner::refuse_root;
use crate::{Config, release};

/// The running program, even if its file has been replaced.
pub const OWN_FILE: &str = "/proc/self/exe";

pub fn this_release() -> Release {
    Release {
        version: tidemark_http::PROGRAM_VERSION.into(),
        formats: release::formats(),
    }
}

/// The formats of the program that this one may yet go back to, if they are not its own. The data
/// folder must then stay fit for that one.
pub fn way_back(config: &Config) -> Result<Option<String>> {
    let formats = Shelf::of(config)
        .read()?
        .current
        .map(|it| it.release.formats);
    Ok(formats.filter(|it| *it != release::formats()))
}

/// Makes the running program the validator's for good, whatever was planned, if it could go back to one
/// with other formats.
pub fn end_the_way_back(config: &Config) -> Result<()> {
    if way_back(config)?.is_none() {
        return Ok(());
    }
    let shelf = Shelf::of(config);
    shelf.change(|programs| {
        programs.next = None;
        programs.adopt(shelf.keep(this_release())?);
        Ok(())
    })
}

pub struct Shelf {
    key: PathBuf,
    record: PathBuf,
    copies: PathBuf,
}

impl Shelf {
    pub fn of(config: &Config) -> Self {
        Self {
            key: config.key.clone(),
            record: config.key.with_extension("programs"),
            copies: config.data_dir.join("programs"),
        }
    }

    pub fn read(&self) -> Result<Programs> {
        if !self.record.exists() {
            return Ok(Programs::default());
        }
        serde_json::from_str(&read_text(&self.record)?).with_context(|| {
            let record = self.record.display();
            format!("{record} is damaged: delete it to run the installed program")
        })
    }

    /// Changes the record, and deletes the copies that it no longer names. The validator and its
    /// operator both do this, so it holds a lock.
    pub fn change<T>(&self, change: impl FnOnce(&mut Programs) -> Result<T>) -> Result<T> {
        let lock = File::open(&self.key).map_err(failed("open", &self.key))?;
        lock.lock().map_err(failed("lock", &self.key))?;
        let mut programs = self.read()?;
        let outcome = change(&mut programs).and_then(|outcome| {
            let mut json = serde_json::to_value(&programs)?;
            // The release before this one takes other turns unless the record says this.
            json["has_short_turns"] = true.into();
            write_whole(&self.record, &serde_json::to_vec_pretty(&json)?)?;
            Ok(outcome)
        });
        let Programs { current, next, .. } = self.read()?;
        // The validator has yet to say which copy is of its own program.
        if outcome.is_ok() && next.as_ref().is_some_and(|it| it.stage == Stage::Asked) {
            return outcome;
        }
        let named = [current, next.map(|it| it.program)].map(|it| Some(self.path(it?.hash)));
        for copy in fs::read_dir(&self.copies).into_iter().flatten() {
            let copy = copy?.path();
            if !named.iter().flatten().any(|it| *it == copy) {
                fs::remove_file(&copy).map_err(failed("delete", &copy))?;
            }
        }
        outcome
    }

    pub fn has_copies(&self) -> bool {
        self.copies.exists()
    }

    /// Copies the running program, unless a sound copy is there. Call it within a
    /// [`change`](Self::change) that names it.
    pub fn keep(&self, release: Release) -> Result<Program> {
        let bytes = fs::read(OWN_FILE).context("cannot read this program's own file")?;
        let hash = Hash::of(&bytes);
        let (program, copy) = (Program { release, hash }, self.path(hash));
        if self.copy_of(&program).is_err() {
            fs::create_dir_all(&self.copies).map_err(failed("create", &self.copies))?;
            write_whole(&copy, &bytes)?;
        }
        // An earlier try may have left the copy there, and failed to sync it.
        let synced = File::open(self.copy_of(&program)?).and_then(|it| it.sync_all());
        let synced = synced.and_then(|()| sync_folder_of(&copy));
        let synced = synced.and_then(|()| sync_folder_of(&self.copies));
        synced.map_err(failed("write", &copy))?;
        Ok(program)
    }

    /// The copy of a program, if it is sound and this user may run it.
    pub fn copy_of(&self, program: &Program) -> Result<PathBuf> {
        let copy = self.path(program.hash);
        copy.ancestors().take(3).try_for_each(refuse_root)?;
        let bytes = fs::read(&copy).with_context(|| format!("cannot read {}", copy.display()))?;
        ensure!(
            Hash::of(&bytes) == program.hash,
            "{} is damaged",
            copy.display()
        );
        // Some tools drop the modes when they copy a folder.
        fs::set_permissions(&copy, Permissions::from_mode(0o755))
            .map_err(failed("set the mode of", &copy))?;
        Ok(copy)
    }

    /// Whether there is a copy of a program, which may yet prove damaged.
    pub fn has_copy(&self, program: &Program) -> bool {
        self.path(program.hash).exists()
    }

    /// Whether the next program, `me`, must run on for want of a copy of this one to go back to.
    pub fn lacks_way_back(&self, to: &Program, programs: &Programs, me: &Release) -> bool {
        let is_on_trial = |it: &Plan| {
            it.program.release == *me
                && it.age_at(unix_ms()).is_some()
                && it.findings.in_use != Some(Side::Current)
        };
        programs.next.as_ref().is_some_and(is_on_trial) && !self.has_copy(to)
    }

    /// Whether this process runs one of the copies, and not the installed program.
    pub fn runs_copy(&self) -> bool {
        let (own, copies) = (env::current_exe(), self.copies.canonicalize());
        own.is_ok_and(|own| copies.is_ok_and(|it| own.starts_with(it)))
    }

    /// The file of the record.
    pub fn record(&self) -> &Path {
        &self.record
    }

    fn path(&self, hash: Hash) -> PathBuf {
        self.copies
            .join(format!("tidemark-{}", &hash.to_string()[..16]))
    }
}
