//! An operator's side of the mailbox: keeps a board in step with a server, a folder, or both.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tidemark_ceremony::proposed::{Board, Letter, Refusal};
use tidemark_client::{Error, Server, printable};
use tidemark_types::{Hash, PublicKey, encode};

use super::folder::Folder;
use super::mailbox::{Index, POLL};
use super::propose::{MOST_PROPOSAL_BYTES, checked};

/// This is twice what an index takes if every operator of the largest change sends all that it may.
const MOST_INDEX_BYTES: usize = 160 << 10;

pub struct Post {
    pub board: Board,
    pub folder: Option<Folder>,
    server: Option<Server>,
    /// The letters that the server holds, by its own word.
    mailed: BTreeSet<Hash>,
    /// How many exchanges with it have failed in a row.
    failures: u32,
}

impl Post {
    /// Fetches the proposal from a mailbox, given as a URL or as a folder.
    pub async fn open(mailbox: &str) -> Result<Self> {
        let (proposal, folder, server) = if mailbox.contains("://") {
            let server = Server::at(mailbox)?;
            let json = server
                .download("ceremony/proposal", MOST_PROPOSAL_BYTES)
                .await;
            let proposal = serde_json::from_slice(&json.context(
                "cannot fetch the proposal (if the mailbox has gone for good, name a copy of \
                 another operator's ceremony folder)",
            )?);
            // The parser's error would quote whatever the mailbox chose.
            (
                proposal.ok().context("the mailbox sent no proposal")?,
                None,
                Some(server),
            )
        } else {
            ensure!(
                Path::new(mailbox).exists(),
                "{mailbox} is neither a folder nor an http:// or https:// URL"
            );
            let (folder, proposal) = Folder::open(mailbox.as_ref())?;
            (proposal, Some(folder), None)
        };
        let board = checked(proposal)?;
        Ok(Self {
            board,
            folder,
            server,
            mailed: BTreeSet::new(),
            failures: 0,
        })
    }

    /// If the mailbox is a server, keeps a copy of its files, from which anyone can start another.
    pub fn keep_a_copy_in(&mut self, path: &Path) -> Result<()> {
        if self.folder.is_none() {
            self.folder = Some(Folder::create(path, &self.board)?);
        }
        Ok(())
    }

    pub fn is_by_hand(&self) -> bool {
        self.server.is_none()
    }

    /// Whether the server lacks an endorsement by this operator, without which the others cannot finish.
    pub fn owes_endorsement(&self, key: PublicKey) -> bool {
        let decisive = self.board.decisive_endorsement(key);
        !self.is_by_hand() && decisive.is_some_and(|it| !self.mailed.contains(&it))
    }

    /// How long to wait before the next exchange. After failures that grows, and is random, or else all
    /// operators would crowd a slow link again together.
    pub fn pause(&self) -> Duration {
        POLL * rand::random_range(1..=1 << self.failures.min(4))
    }

    /// Adds a letter of our own, which the next exchange delivers.
    pub fn add(&mut self, letter: &Letter) -> Result<()> {
        let admitted = self.board.admit(&encode(letter));
        admitted
            .map(drop)
            .with_context(|| format!("cannot send your {}", letter.kind()))
    }

    /// Delivers and collects letters. Returns the troubles that others can cause, which may pass.
    pub async fn exchange(&mut self) -> Result<Vec<String>> {
        // A new letter may make room for one that the board has just refused.
        loop {
            let held = self.board.letters().count();
            let troubles = self.exchange_once().await?;
            if self.board.letters().count() == held {
                return Ok(troubles);
            }
        }
    }

    async fn exchange_once(&mut self) -> Result<Vec<String>> {
        let (board, mut troubles) = (&mut self.board, Vec::new());
        if let Some(folder) = &mut self.folder {
            // The choice is read first, since its dealings were there before it.
            match folder.read_choice() {
                Ok(choice) => board.choice = choice,
                Err(why) => troubles.push(printable(&format!("{why:#}"))),
            }
            troubles.extend(folder.read_letters(board)?);
            folder.write_letters(board)?;
        }
        if let Some(server) = &self.server {
            let outcome = exchange_with(server, board, &mut self.mailed).await;
            self.failures = if outcome.is_ok() {
                0
            } else {
                self.failures + 1
            };
            if let Err(why) = outcome {
                troubles.push(printable(&format!("the mailbox fails: {why:#}")));
            }
            if let Some(folder) = &mut self.folder {
                folder.write_letters(board)?;
                folder.write_choice(board)?;
            }
        }
        Ok(troubles)
    }
}

async fn exchange_with(
    server: &Server,
    board: &mut Board,
    mailed: &mut BTreeSet<Hash>,
) -> Result<()> {
    let index = server.download("ceremony", MOST_INDEX_BYTES).await?;
    let index: Index = serde_json::from_slice(&index).context("it sent no index")?;
    ensure!(
        index.proposal == board.hash(),
        "it now holds another proposal"
    );
    let ours = BTreeSet::from_iter(board.letters().map(|(hash, _)| hash));
    let mut refused = Ok(());
    mailed.clone_from(&index.letters);
    // Others' letters are delivered too, which refills a mailbox that has lost them.
    for letter in ours
        .difference(&index.letters)
        .filter_map(|it| board.letter(it))
    {
        match server.upload("ceremony/letters", encode(letter)).await {
            Err(problem @ Error::Problem(_)) => refused = Err(problem),
            reply => mailed.extend([reply.map(|_| letter.hash())?]),
        }
    }
    for hash in index.letters.difference(&ours) {
        let route = format!("ceremony/letters/{hash}");
        let letter = server.download(&route, board.most_letter_bytes()).await?;
        match board.admit(&letter) {
            Err(Refusal::Surplus) => {}
            admitted => ensure!(admitted == Ok(*hash), "it sent a false letter"),
        }
    }
    board.choice = index.choice.or(board.choice.take());
    Ok(refused?)
}
