//! A ceremony's public files in a folder: the proposal, the letters and the mailbox's choice.
//!
//! A letter's file is named for its hash, so two copies of the folder merge by copying one over the
//! other.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tidemark_ceremony::proposed::{Board, Proposal, Transcript};
use tidemark_client::printable;
use tidemark_types::encode;
use tidemark_types::files::{is_written, make_durable, make_folder, write_whole};

use crate::ceremony_files::{PROPOSAL, read_json, write_json_whole};

const CHOICE: &str = "choice.json";

pub struct Folder {
    pub path: PathBuf,
    /// The files whose letters are on the board.
    known: BTreeSet<PathBuf>,
}

impl Folder {
    /// Opens a folder that holds a proposal.
    pub fn open(path: &Path) -> Result<(Self, Proposal)> {
        let proposal = read_json(&path.join(PROPOSAL), "a proposal")?;
        let (path, known) = (path.into(), BTreeSet::new());
        Ok((Self { path, known }, proposal))
    }

    /// Makes a folder for this proposal, unless it is there already.
    pub fn create(path: &Path, board: &Board) -> Result<Self> {
        let (dir, file) = (path.display(), path.join(PROPOSAL));
        if !is_written(&file) {
            make_folder(path).with_context(|| format!("cannot make {dir}"))?;
            write_json_whole(&file, board.proposal())?;
        }
        make_durable(&file)?;
        let (folder, proposal) = Self::open(path)?;
        ensure!(
            proposal.hash() == board.hash(),
            "{dir} holds another proposal: use a new folder"
        );
        Ok(folder)
    }

    /// Puts new letters on the board. A bad file stops nothing, and is named in the result.
    pub fn read_letters(&mut self, board: &mut Board) -> Result<Vec<String>> {
        let (dir, mut troubles) = (self.path.display(), Vec::new());
        for entry in fs::read_dir(&self.path).with_context(|| format!("cannot read {dir}"))? {
            let file = entry?.path();
            if file.extension().is_none_or(|it| it != "letter") || self.known.contains(&file) {
                continue;
            }
            match read_letter(&file, board) {
                Ok(()) => drop(self.known.insert(file)),
                Err(why) => {
                    troubles.push(printable(&format!("{} is ignored: {why}", file.display())))
                }
            }
        }
        Ok(troubles)
    }

    /// Writes the letters that the folder lacks, or that it held damaged.
    pub fn write_letters(&mut self, board: &Board) -> Result<()> {
        for (hash, letter) in board.letters() {
            let name = &board.sender(&letter.sender).expect("it was admitted").name;
            let file = self
                .path
                .join(format!("{name}-{}-{hash:.32}.letter", letter.kind()));
            if !self.known.contains(&file) || !file.exists() {
                write_whole(&file, &encode(letter))?;
                self.known.insert(file);
            }
        }
        Ok(())
    }

    pub fn read_choice(&self) -> Result<Option<Transcript>> {
        let file = self.path.join(CHOICE);
        is_written(&file)
            .then(|| read_json(&file, "a mailbox's choice"))
            .transpose()
    }

    pub fn write_choice(&self, board: &Board) -> Result<()> {
        if board.choice.is_none() || self.read_choice().is_ok_and(|it| it == board.choice) {
            return Ok(());
        }
        write_json_whole(&self.path.join(CHOICE), &board.choice)
    }
}

fn read_letter(file: &Path, board: &mut Board) -> Result<()> {
    let metadata = file.metadata()?;
    ensure!(
        metadata.is_file() && metadata.len() <= board.most_letter_bytes() as u64,
        "it is not a file of a letter's size"
    );
    board.admit(&fs::read(file)?)?;
    Ok(())
}
