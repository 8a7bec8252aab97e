//! Lets one copy of a stopped validator's folders take the original's place, where any other copy
//! counts as [a lost disk](crate::stamp).
//!
//! 1. The copy gives a *ticket*, which names that very copy and what it holds.
//! 2. The original checks that it holds the same, seals itself, and gives a *grant* for that ticket.
//! 3. The copy takes the grant, and stamps its folders.
//!
//! No other copy has that ticket, and nor does this one afterwards. So the grant works once, even if the
//! sealed original is copied again. It guards against mistakes, and is no secret.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use rustix::fs::syncfs;
use tidemark_store::{Folder, Provenance, Stamp, failed};
use tidemark_types::files::{erase_secret, folder_of, write_whole};
use tidemark_types::{Hash, encode};

use crate::Config;
use crate::disk::{self, Writer};
use crate::identity::Identity;
use crate::stamp::Stamps;

const HEIR: &str = "moved-to-";

/// A stopped validator's folders.
pub struct Move {
    folder: Folder,
    stamps: Stamps,
    /// The hash of all that they remember of what the key has signed.
    contents: Hash,
    /// Something on each file system that the validator needs at its start.
    places: Vec<PathBuf>,
}

impl Move {
    /// Locks the folders, and reads them.
    pub fn open(config: &Config) -> Result<Self> {
        let identity = Identity::read(config)?;
        let (genesis, key, keys) = (
            &identity.genesis,
            identity.key.public(),
            &identity.key_folder,
        );
        ensure!(
            config.data_dir.join("LABEL").exists(),
            "{} holds no validator's data: copy both folders first",
            config.data_dir.display()
        );
        let folder = disk::claim(config, genesis, key)?;
        let history = disk::history_in(&folder, config.keep_epochs, genesis, &|_, _| None)?;
        let (_, records) = Writer::open(&folder, history.clone())?;
        let stamps = Stamps::new(config, &identity);
        let held_bytes = fs::metadata(&keys.batches).map_or(0, |it| it.len());
        let beside_key = (
            keys.final_before(),
            keys.ended_before(),
            held_bytes,
            stamps.is_doubted()?,
        );
        let data = (
            Hash::of(&encode(&records)),
            history.next(),
            history.genesis().newest().number(),
        );
        let places = [&config.data_dir, &config.key, &config.genesis].into_iter();
        let places = places.chain(&config.directory).cloned();
        let folders = [folder_of(&config.coin_share), Path::new(".")].map(Into::into);
        Ok(Self {
            places: places.chain(folders).filter(|it| it.exists()).collect(),
            contents: Hash::tagged("tidemark/move", &(key, beside_key, data)),
            folder,
            stamps,
        })
    }

    /// The copy's first step. It gives the same ticket for as long as the copy stays the same.
    pub fn ticket(&self) -> Result<String> {
        // No tool syncs the copy that it makes, and this ticket lets the original be sealed for good.
        for place in &self.places {
            let sync = || Ok(syncfs(fs::File::open(place)?)?);
            sync().map_err(failed("sync", place))?;
        }
        let place = self.place();
        if place.provenance()? != Provenance::Own {
            place.renew()?;
        }
        Ok(self.ticket_at(&format!("{:016x}", place.number()?)))
    }

    /// The original's step, which returns the grant. It can be repeated, but only for the same ticket.
    pub fn seal(&self, ticket: &str) -> Result<String> {
        let (place, _) = ticket.split_once('-').unwrap_or_default();
        ensure!(
            ticket == self.ticket_at(place),
            "nothing was sealed: that ticket is mistyped, or its copy does not hold what these folders \
             do. Copy both again while this validator is stopped, into empty folders if the copy has \
             been started, and run `tidemark move` there"
        );
        // Both files are empty, since a full disk is a common reason to move.
        let seal = &self.stamps.seal;
        if seal.exists() {
            ensure!(
                self.heir(ticket).exists(),
                "this validator has moved to another copy already"
            );
        } else {
            ensure!(
                self.stamps.are_own()?,
                "nothing was sealed: these folders are a copy themselves. Run this on the original"
            );
            self.forget_heirs()?;
            write_whole(&self.heir(ticket), &[])?;
            write_whole(seal, &[])?;
        }
        self.stamps.disown()?;
        // The last release knows no seal, but refuses this label. A data folder with a ticket goes on with the copy.
        if self.place().provenance()? != Provenance::Own {
            self.folder.raise_label()?;
        }
        Ok(grant_for(ticket))
    }

    /// The copy's last step.
    pub fn take_over(&self, grant: &str) -> Result<()> {
        let place = self.place();
        ensure!(
            place.provenance()? == Provenance::Own && grant == grant_for(&self.ticket()?),
            "that grant is mistyped, is for another copy, or has been used, or this copy has changed \
             since it gave its ticket. Unless it has taken over already, it counts as a lost disk"
        );
        // Either folder may be the original itself, if only the other moves.
        erase_secret(&self.stamps.seal)?;
        self.forget_heirs()?;
        erase_secret(&self.stamps.left_behind)?;
        self.stamps.renew(self.stamps.is_doubted()?)?;
        Ok(place.remove()?)
    }

    /// The file that names the copy to which a sealed folder has moved.
    fn heir(&self, ticket: &str) -> PathBuf {
        self.folder.path().join(format!("{HEIR}{ticket}"))
    }

    fn forget_heirs(&self) -> Result<()> {
        let folder = self.folder.path();
        for entry in fs::read_dir(folder).map_err(failed("read", folder))? {
            let entry = entry?;
            if entry.file_name().to_string_lossy().starts_with(HEIR) {
                erase_secret(&entry.path())?;
            }
        }
        Ok(())
    }

    /// The stamp that sets this copy apart from any other.
    fn place(&self) -> Stamp {
        Stamp::at(self.folder.path().join("ticket"))
    }

    fn ticket_at(&self, place: &str) -> String {
        let check = Hash::tagged("tidemark/move-ticket", &(place, self.contents));
        format!("{place}-{check:.16}")
    }
}

fn grant_for(ticket: &str) -> String {
    format!("{:.16}", Hash::tagged("tidemark/move-grant", &ticket))
}
