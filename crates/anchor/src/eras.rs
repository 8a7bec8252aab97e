//! What the log knows of the eras. It has three sources: its data folder, its
//! [spares](crate::spares), and any handovers that its operator has saved.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, anyhow, ensure};
use tidemark_http::Handovers;
use tidemark_store::{Continued, Error, Folder, Result};
use tidemark_types::files::read_json_text;
use tidemark_types::{Genesis, Handover, SignedHeader, Teller};

use crate::spares::{HOW_TO_MEND, Spares};

pub struct Eras {
    /// The rescues, and a copy of each batch that is a handover, so that the log need not read
    /// every batch at startup to learn the eras.
    handovers: Handovers,
    /// One record for each rescue. Until a batch follows a rescue, nothing else in the data folder
    /// would show that the end of the handovers has been lost.
    tally: Continued,
    pub spares: Spares,
}

impl Eras {
    /// Joins the three sources, checks that they fit the folder's `last` sound batch, and gives the
    /// folder and the spares what each lacks.
    pub fn open(
        folder: &Folder,
        genesis: &Genesis,
        spares: Spares,
        saved: Option<&Genesis>,
        last: Option<&SignedHeader>,
    ) -> anyhow::Result<Self> {
        let path = folder.path().display();
        let handovers = if saved.is_some() || !spares.is_empty() {
            Handovers::open_sound_part(folder, genesis)?
        } else {
            // The file is made before the first batch is taken, even if there is nothing to put in it.
            ensure!(
                last.is_none() || Handovers::exist_in(folder),
                "the handovers are missing from {path}: {HOW_TO_MEND}"
            );
            Handovers::open(folder, genesis).map_err(|error| match error {
                Error::Damaged { .. } => anyhow!("{error}: {HOW_TO_MEND}"),
                error if error.is_unreadable() => anyhow!("{error}, or {HOW_TO_MEND}"),
                error => error.into(),
            })?
        };

        let mut known = Genesis::clone(&handovers.genesis());
        let stored = known.newest().number();
        for handover in saved.iter().flat_map(|it| it.handovers_after(stored)) {
            known.restore(handover)?;
        }
        let known = spares.extend(genesis, &known)?;
        ensure!(
            last.is_none_or(|last| known.replaced_from(&last.header).is_none()),
            "{path} holds batches that a rescue replaced: start again on an empty folder"
        );
        spares.keep(&known, 0)?;
        let this = Self {
            handovers,
            tally: Continued::open(folder, "tally")?,
            spares,
        };
        known
            .handovers_after(stored)
            .try_for_each(|it| this.add(it))?;
        if let Some(last) = last {
            // A crash may have come between this batch and its copy.
            this.add(&Handover::Batch(last.clone().into()))?;
        }
        let named = last.map(|it| it.header.schedule.newest().era());
        ensure!(
            named <= Some(this.known().newest().number())
                && this.count_rescues()? == this.tally.newest().count(),
            "some handovers are missing from {path}: {HOW_TO_MEND}"
        );
        Ok(this)
    }

    /// The genesis, with every era that is on disk.
    pub fn known(&self) -> Arc<Genesis> {
        self.handovers.genesis()
    }

    /// Syncs a handover that has been believed, unless it is not new. Its spare comes first, so that
    /// nobody hears of an era that the loss of the data folder would make the log forget.
    pub fn add(&self, handover: &Handover) -> Result<()> {
        let mut eras = Genesis::clone(&self.known());
        let before = eras.newest().number();
        if eras.restore(handover) == Ok(true) {
            self.spares.keep(&eras, before)?;
            self.handovers.add(handover)?;
            self.count_rescues()?;
        }
        Ok(())
    }

    /// Counts the rescues among the handovers, and adds any new ones to the tally.
    fn count_rescues(&self) -> Result<u64> {
        let eras = self.known();
        let count = eras
            .handovers_after(0)
            .filter(|it| matches!(it, Handover::Rescue(_)))
            .count() as u64;
        (self.tally.newest().count()..count).try_for_each(|_| self.tally.append(&[b"rescue"]))?;
        Ok(count)
    }
}

/// The eras that the operator's saved handovers show, if any file is named. They are verified.
pub fn read_saved(genesis: &Genesis, files: &[PathBuf]) -> anyhow::Result<Option<Genesis>> {
    let mut eras = genesis.clone();
    for path in files {
        let listed: Vec<Handover> = serde_json::from_str(&read_json_text(path)?)
            .with_context(|| format!("cannot read the handovers in {}", path.display()))?;
        ensure!(
            eras.believe(&listed, Teller::Log).len() == listed.len(),
            "the handovers in {} do not follow from the genesis and the files before it",
            path.display()
        );
    }
    Ok((!files.is_empty()).then_some(eras))
}
