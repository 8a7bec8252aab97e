//! The *spare handovers*: a second copy of each handover and rescue, outside the data folder.
//!
//! A log that knows only the founders believes whoever has their keys, long after they have retired.
//! So a lost or old data folder must not make it forget who is in office.
//!
//! The spares lie beside the genesis, in files such as `network-1a2b3c4d.handovers/era-1.json`. Each
//! holds what `/v1/handovers` gives for one era, and is verified when it is read. Files are only ever
//! added. So a backup that is copied over the folder takes nothing away, and the logs of one network
//! can share the folder without a lock.
//!
//! Before the first handover there is no spare, just as after the loss of them all. So an empty file,
//! `begun`, says that the folder has been kept since the log last knew who was in office.

use std::collections::BTreeMap;
use std::io::ErrorKind::{
    AlreadyExists, NotADirectory, NotFound, PermissionDenied, ReadOnlyFilesystem,
};
use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{anyhow, bail, ensure};
use rustix::fs::{Access, access};
use tidemark_store::{Result, failed};
use tidemark_types::files::{FileError, folder_of, read_json_text, sync_folder_of, write_whole};
use tidemark_types::{Genesis, Handover, Teller};

use crate::Config;
use crate::roll_call::hash_of;

pub const HOW_TO_MEND: &str =
    "save `/v1/handovers` from a validator that you trust, and start again with --handovers FILE";

const BEGUN: &str = "begun";

pub struct Spares {
    /// Where new spares go, unless the log may write only in its data folder.
    folder: Option<PathBuf>,
    /// The files that were there at the start, with their eras, in order.
    found: Vec<(u64, PathBuf)>,
}

impl Spares {
    /// Finds the spares, and makes their folder. If the genesis's folder is read-only, that goes
    /// beside the data folder, which must exist.
    pub fn open(genesis: &Genesis, config: &Config) -> anyhow::Result<Self> {
        let real = |path: &Path| path.canonicalize().map_err(failed("open", path));
        let (home, data) = (real(folder_of(&config.genesis))?, real(&config.data_dir)?);
        let name = format!("network-{}.handovers", &genesis.hash().to_string()[..8]);
        let mut places = vec![home.join(&name), folder_of(&data).join(&name)];
        places.dedup();
        places.retain(|it| !it.starts_with(&data));

        let (mut folder, mut found) = (None, Vec::new());
        for place in places {
            if place.is_dir() || place.is_symlink() {
                found.extend(list(&place).map_err(|cause| {
                    anyhow!(
                        "cannot read the spare handovers in {} ({cause}): give that folder to the \
                         log's user, or check its disk",
                        place.display()
                    )
                })?);
            }
            if folder.is_none() {
                let made = unless_barred(make(&place)).map_err(failed("create", &place))?;
                folder = made.map(|()| place);
            }
        }
        found.sort();
        match &folder {
            Some(folder) => tracing::info!(folder = %folder.display(), "keeping spare handovers"),
            None => tracing::warn!(
                "cannot keep spare handovers, so a log that loses its data folder will need \
                 --handovers: let it write in the genesis's folder, and in {name} there"
            ),
        }
        Ok(Self { folder, found })
    }

    /// Whether a lack of spares means that the log has heard of no handover.
    pub fn have_begun(&self) -> bool {
        self.folder.iter().any(|it| it.join(BEGUN).exists())
    }

    /// Records that the log knows who is in office.
    pub fn begin(&self) -> Result<()> {
        let Some(file) = self.folder.as_ref().map(|it| it.join(BEGUN)) else {
            return Ok(());
        };
        if !file.exists() {
            fs::File::create(&file).map_err(failed("create", &file))?;
        }
        sync_folder_of(&file).map_err(failed("sync", &file))
    }

    pub fn is_empty(&self) -> bool {
        self.found.is_empty()
    }

    /// The `known` eras, and any later ones that the spares show. It fails if a spare contradicts
    /// those, or if one that is needed cannot be used.
    pub fn extend(&self, genesis: &Genesis, known: &Genesis) -> anyhow::Result<Genesis> {
        let (mut eras, mut unusable) = (genesis.clone(), Vec::new());
        let mut pending = numbered(known);
        for (number, file) in &self.found {
            let later = pending.split_off(number);
            for handover in std::mem::replace(&mut pending, later).into_values() {
                eras.restore(handover)?;
            }
            eras.believe(&read(file).unwrap_or_default(), Teller::Log);
            let name = |eras: &Genesis| eras.numbered(*number)?.handover.as_ref().map(hash_of);
            match (name(&eras), name(known)) {
                (None, _) => unusable.push((*number, file)),
                (Some(spare), known) => ensure!(
                    known.is_none_or(|known| known == spare),
                    "{} contradicts the handovers in the data folder or from --handovers: ask a \
                     validator that you trust for `/v1/handovers`, and remove whichever is false",
                    file.display()
                ),
            }
        }
        for handover in pending.into_values() {
            eras.restore(handover)?;
        }
        match unusable.iter().find(|it| it.0 > eras.newest().number()) {
            Some((_, file)) => bail!(
                "{} is unreadable or damaged, or a handover before it is missing: {HOW_TO_MEND}",
                file.display()
            ),
            None => Ok(eras),
        }
    }

    /// Syncs a spare of each handover after this era, and mends any that is damaged.
    pub fn keep(&self, eras: &Genesis, after: u64) -> Result<()> {
        let Some(folder) = &self.folder else {
            return Ok(());
        };
        for (number, handover) in numbered(eras).range(after + 1..) {
            let file = folder.join(format!("era-{number}.json"));
            let json = serde_json::to_vec(&[handover]).expect("a handover is plain data");
            if fs::read(&file).is_ok_and(|it| it == json) {
                continue;
            }
            // The name is the log's own, so whatever else has it is a damaged spare too.
            if file.metadata().is_ok_and(|it| !it.is_file()) {
                fs::remove_file(&file).map_err(failed("remove", &file))?;
            }
            write_whole(&file, &json).map_err(|error| match error {
                FileError::Write(_, cause) => failed("write", &file)(cause),
                error => failed("write", &file)(io::Error::other(error)),
            })?;
        }
        Ok(())
    }
}

/// The handovers, by the number of the first era that each begins.
fn numbered(eras: &Genesis) -> BTreeMap<u64, &Handover> {
    let eras = eras.eras().iter();
    eras.filter_map(|era| Some((era.number(), era.handover.as_ref()?)))
        .collect()
}

fn read(file: &Path) -> Option<Vec<Handover>> {
    serde_json::from_str(&read_json_text(file).ok()?).ok()
}

fn list(folder: &Path) -> io::Result<Vec<(u64, PathBuf)>> {
    let number = |file: &Path| {
        let name = file.file_name()?.to_str()?;
        name.strip_prefix("era-")?
            .strip_suffix(".json")?
            .parse()
            .ok()
    };
    let mut found = Vec::new();
    for entry in fs::read_dir(folder)? {
        let file = entry?.path();
        found.extend(number(&file).map(|it| (it, file)));
    }
    Ok(found)
}

/// Makes a folder if it is missing, and checks that the log may write there.
fn make(folder: &Path) -> io::Result<()> {
    fs::create_dir_all(folder)?;
    access(folder, Access::READ_OK | Access::WRITE_OK)?;
    // The last run may have stopped before the name of the folder, or of a spare, was on the disk.
    sync_folder_of(folder)?;
    fs::File::open(folder)?.sync_all()
}

/// Tells a place that is not the log's to use from a disk that has failed.
fn unless_barred<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome.as_ref().map_err(io::Error::kind) {
        Err(NotFound | NotADirectory | AlreadyExists) => Ok(None),
        Err(PermissionDenied | ReadOnlyFilesystem) => Ok(None),
        _ => outcome.map(Some),
    }
}
