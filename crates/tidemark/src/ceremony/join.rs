//! `tidemark ceremony join`: takes one operator through a whole ceremony.
//!
//! It keeps no state but the ceremony's secret and the record of what it endorsed, which lie beside
//! the key. All else follows from the letters, so it can be stopped anywhere and run again.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tidemark_ceremony::proposed::{Body, Kind, Letter};
use tidemark_client::unix_ms;
use tidemark_node::Config;
use tidemark_types::files::{is_written, read_genesis};
use tidemark_types::{Charter, Contact, Hash};

use super::folder::Folder;
use super::patience::Wait;
use super::post::Post;
use super::propose::usual_folder;
use super::report::{Ticker, show_proposal};
use super::settings::{Settings, tls_advice};
use crate::ceremony_files::PrivateFiles;
use crate::config::ValidatorFlags;
use crate::output::OutputArgs;
use crate::succession::approver::Approver;
use crate::succession::report::show_applied;

/// The exit status of `--once` while the ceremony goes on.
const UNFINISHED: u8 = 3;

/// Agree to a proposal, and take part in its ceremony to the end.
///
/// Run it beside your validator's key. It writes your secret share of the coin, and for a new
/// validator the genesis, mesh.json and validator.toml. To change a running network, it also signs
/// and submits the amendment, for which your validator must be running, unless it is leaving.
///
/// You can stop it and run it again. If you were away, run it afterwards to get your share.
#[derive(clap::Args)]
pub struct Join {
    /// The mailbox's URL, or a folder with the ceremony's files.
    #[arg(value_name = "URL|DIR")]
    mailbox: String,
    /// The hash of the proposal that you agree to. Compare it with the other operators', over a
    /// channel on which you know who is speaking.
    #[arg(long, value_name = "HASH")]
    proposal: Hash,
    // Off by default, because the command must then be run about four times. Turn it on if the files
    // travel by hand, so that there is nothing to wait for. See journal/ceremony-by-proposal.md.
    /// Do what can be done now, and then exit, with status 3 if the ceremony is not over.
    #[arg(long)]
    once: bool,
    /// The file with the servers' URLs [default: the `directory` setting, or else mesh.json].
    #[arg(long, value_name = "FILE")]
    mesh: Option<PathBuf>,
    #[command(flatten)]
    flags: ValidatorFlags,
    #[command(flatten)]
    output: OutputArgs,
}

impl Join {
    pub async fn run(self) -> Result<ExitCode> {
        let config = self.flags.clone().resolve()?;
        let file = self.flags.config.clone().unwrap_or("validator.toml".into());
        let mesh = self.mesh.clone().or(config.directory.clone());
        let mut part = Part {
            private: PrivateFiles::beside(&config.key)?,
            post: Post::open(&self.mailbox).await?,
            settings: Settings {
                genesis: config.genesis.clone(),
                mesh: mesh.unwrap_or_else(|| file.with_file_name("mesh.json")),
                config: file,
            },
            config: &config,
        };
        let board = part.post.board.clone();
        ensure!(
            board.hash() == self.proposal,
            "the mailbox holds another proposal than the one that you named: ask the proposer why"
        );
        ensure!(
            board.sender(&part.private.key().public()).is_some(),
            "the key in {} has no part in this proposal",
            config.key.display()
        );
        if let Some(folder) = &part.post.folder {
            part.private.check_apart_from(&folder.path)?;
        }
        part.settings.check_genesis(&board.proposal().charter)?;
        if let Some(ours) = part.enrolled_as() {
            (part.settings).check_addresses(board.proposal(), &ours.name)?;
        }
        let mut copy = config.key.with_file_name(usual_folder(board.hash()));
        if Folder::open(&copy).is_ok_and(|(_, other)| other.hash() != board.hash()) {
            copy.set_file_name(format!("ceremony-{}", board.hash()));
        }
        part.post.keep_a_copy_in(&copy)?;
        if copy.exists() {
            part.private.give_to_the_keys_owner(&copy)?;
        }

        let (mut approver, mut advice) = (None, String::new());
        if let Some(succession) = &board.proposal().succession {
            if part.write_settings(&board.proposal().charter)? {
                advice = part.tls_advice()?
                    + "\nYour settings are written. Leave this running, and in another terminal \
                       run `tidemark init`, once, and `tidemark validator`.";
            }
            // A newcomer's settings have just changed, so they are read again.
            let config = self.flags.clone().resolve()?;
            approver = Some(Approver::new(
                &part.settings.mesh,
                config,
                &board,
                succession,
            )?);
        }
        show_proposal(&self.output, &board, &advice)?;
        self.follow(part, approver).await
    }

    async fn follow(&self, mut part: Part<'_>, approver: Option<Approver<'_>>) -> Result<ExitCode> {
        let (mut ticker, mut share) = (Ticker::new(&self.output), None);
        let (board, key) = (&part.post.board, part.private.key().clone());
        let needs_share = board.proposal().needs_a_coin() && board.seat_of(&key.public()).is_some();
        let mut last_news = (0, Instant::now());
        loop {
            let mut troubles = part.post.exchange().await?;
            if needs_share && share.is_none() {
                share = part.keep_share()?;
                if let Some(file) = &share {
                    let text = format!("Your share is in {}. Back it up.", file.display());
                    self.output.show(&json!({ "share": file }), text)?;
                }
            }
            let applied = match &approver {
                Some(approver) => approver.applied(&part.post.board).await?,
                None => None,
            };
            if let Some(letter) = part.next_letter()? {
                part.post.add(&letter)?;
                continue;
            }
            if let Some(approver) = approver.as_ref().filter(|_| applied.is_none()) {
                match approver.advance(&part.post.board, &key).await {
                    Ok(Some(approval)) => {
                        part.post.add(&approval)?;
                        continue;
                    }
                    Ok(None) => {}
                    Err(why) => troubles.push(format!("{why:#}")),
                }
            }
            let board = &part.post.board;
            ticker.show(board, troubles.clone())?;
            match applied {
                _ if needs_share && share.is_none() => {}
                Some((era, first)) => break show_applied(&self.output, era, first)?,
                None if part.post.owes_endorsement(key.public()) => {}
                None if approver.is_none() => break self.show_founded(&part)?,
                None => {}
            }
            if board.letters().count() > last_news.0 {
                last_news = (board.letters().count(), Instant::now());
            }
            let (proposal, now_ms) = (board.proposal(), unix_ms());
            let epoch = board.genesis().epoch_at(now_ms);
            let wait = Wait {
                progress: &board.progress(now_ms),
                troubles: &troubles,
                quiet: last_news.1.elapsed(),
                is_late: now_ms >= proposal.wait_until_ms,
                is_live: (proposal.succession.as_ref()).is_some_and(|it| epoch <= it.expires),
            };
            wait.check()?;
            if self.once {
                return Ok(UNFINISHED.into());
            }
            tokio::time::sleep(part.post.pause()).await;
        }
        Ok(ExitCode::SUCCESS)
    }

    fn show_founded(&self, part: &Part) -> Result<()> {
        let hash = read_genesis(&part.settings.genesis)?.hash();
        let errand = match part.post.is_by_hand() {
            true => " If this folder is a copy, carry it back: they may need your endorsement.",
            false => "",
        };
        let text = format!(
            "Whoever has not finished can still join.{errand}\nGenesis {hash}{}\n\
             Your settings are in {}. Next: tidemark init",
            part.tls_advice()?,
            part.settings.config.display()
        );
        self.output.show(&json!({ "genesis": hash }), text)
    }
}

/// One operator's part in making the coin.
struct Part<'a> {
    post: Post,
    private: PrivateFiles<'a>,
    settings: Settings,
    config: &'a Config,
}

impl Part<'_> {
    /// The card, the dealing or the endorsement, if it is time for one.
    fn next_letter(&self) -> Result<Option<Letter>> {
        let (board, key) = (&self.post.board, self.private.key());
        let proposal = board.hash();
        if board.wants_card(&key.public()) {
            // The card ties us to this folder, and a founding would fail here at its very end.
            for file in [&self.settings.genesis, &self.config.coin_share] {
                ensure!(
                    board.proposal().succession.is_some()
                        || !is_written(file)
                        || self.private.promised(proposal)?.is_some(),
                    "{} is from an earlier founding, since this one has no coin yet: use another folder",
                    file.display()
                );
            }
            return Ok(Some(board.card(key, &self.private.secret_for(proposal)?)));
        }
        if let Some(transcript) = board.to_endorse(&key.public(), self.private.promised(proposal)?)
        {
            self.private.promise(proposal, transcript)?;
            return Ok(Some(Letter::new(
                proposal,
                key,
                Body::Endorsement(transcript.clone()),
            )));
        }
        // The others learn of a split only if they see what we endorsed elsewhere.
        if board.lacks(&key.public(), Kind::Endorsement)
            && let Some(earlier) = self.private.endorsed(proposal)?
        {
            return Ok(Some(Letter::new(proposal, key, Body::Endorsement(earlier))));
        }
        Ok(board.deal(key, unix_ms(), &mut rand::rng()))
    }

    /// If the coin is made, writes our share and a founder's settings, and returns the share's file.
    fn keep_share(&self) -> Result<Option<PathBuf>> {
        let (board, proposal) = (&self.post.board, self.post.board.proposal());
        let Some(outcome) = board.outcome() else {
            return Ok(None);
        };
        let coin = outcome.coin();
        let file = if proposal.succession.is_some() {
            self.config.share_of(&coin)
        } else {
            self.write_settings(&Charter {
                coin,
                ..proposal.charter.clone()
            })?;
            self.config.coin_share.clone()
        };
        let kept = self.private.keep_share_of(board.hash(), &outcome, &file);
        kept.context("cannot write your share")?;
        Ok(Some(file))
    }

    /// Returns whether ours is a new validator, which alone needs a `validator.toml`.
    fn write_settings(&self, charter: &Charter) -> Result<bool> {
        let proposal = self.post.board.proposal();
        let Settings {
            config,
            genesis,
            mesh,
        } = &self.settings;
        self.private.creating(&[config, genesis, mesh], || {
            self.settings.write_public(proposal, charter)?;
            let Some(ours) = self.enrolled_as() else {
                return Ok(false);
            };
            self.settings.complete(proposal, ours)?;
            Ok(true)
        })
    }

    fn tls_advice(&self) -> Result<String> {
        self.enrolled_as()
            .map_or(Ok(String::new()), |it| tls_advice(&it.api))
    }

    /// Our name and addresses, if ours is a new validator.
    fn enrolled_as(&self) -> Option<&Contact> {
        let (proposal, key) = (self.post.board.proposal(), self.private.key().public());
        let ours = proposal.enrolments.iter().find(|it| it.key == key)?;
        Some(&ours.contact)
    }
}
