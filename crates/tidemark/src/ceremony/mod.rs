//! `tidemark ceremony`: the commands that found a network, or change its committee, from one
//! proposal. They move files and print. The decisions are in `tidemark_ceremony::proposed`, and the
//! guide is `docs/ceremony.md`.

pub mod address;
mod folder;
mod join;
mod mailbox;
mod patience;
mod post;
pub mod propose;
mod report;
mod settings;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, ensure};

use self::post::Post;
use crate::found::Step;
use crate::mesh::block_on;
use crate::output::OutputArgs;

/// Found a network, or change its validators, together with the other operators.
///
/// Each new operator runs `enrol`. One person runs `propose`, or `tidemark amend propose` for a
/// running network, and then `mailbox`. Each operator reads the proposal with `show`, and runs
/// `join`. That gives its validator a secret share of one joint key, which nobody ever holds whole.
/// Validators use that key to flip a common coin when their votes are split.
///
/// The five numbered steps do the same by hand. They need every operator at every step: each sends
/// its file to the others, and waits for all of theirs. To change the validators that way, take the
/// first four steps in a new folder, and then use `tidemark amend draft`.
#[derive(clap::Subcommand)]
pub enum Ceremony {
    Enrol(propose::Enrol),
    Propose(propose::Propose),
    Mailbox(mailbox::Mailbox),
    Show(Show),
    Join(Box<join::Join>),
    Carry(Carry),
    #[command(flatten)]
    Step(Step),
}

/// Print a proposal, its hash, and how far its ceremony has come.
#[derive(clap::Args)]
pub struct Show {
    /// The mailbox's URL, or a folder with the ceremony's files.
    #[arg(value_name = "URL|DIR")]
    mailbox: String,
    #[command(flatten)]
    output: OutputArgs,
}

/// Copy a ceremony's files both ways between a mailbox and a folder, for a machine that is offline.
#[derive(clap::Args)]
pub struct Carry {
    /// The mailbox's URL.
    #[arg(value_name = "URL")]
    mailbox: String,
    /// The folder, which is made if need be.
    dir: PathBuf,
    #[command(flatten)]
    output: OutputArgs,
}

impl Ceremony {
    pub fn run(self) -> Result<ExitCode> {
        match self {
            Self::Enrol(enrol) => enrol.run()?,
            Self::Propose(propose) => propose.run()?,
            Self::Mailbox(mailbox) => block_on(mailbox.run())?,
            Self::Show(show) => block_on(show.run())?,
            Self::Join(join) => return block_on(join.run()),
            Self::Carry(carry) => block_on(carry.run())?,
            Self::Step(step) => step.run()?,
        }
        Ok(ExitCode::SUCCESS)
    }
}

impl Show {
    async fn run(self) -> Result<()> {
        let mut post = Post::open(&self.mailbox).await?;
        let troubles = post.exchange().await?;
        report::show_proposal(&self.output, &post.board, "")?;
        report::Ticker::new(&self.output).show(&post.board, troubles)
    }
}

impl Carry {
    async fn run(self) -> Result<()> {
        let mut post = Post::open(&self.mailbox).await?;
        post.keep_a_copy_in(&self.dir)?;
        let troubles = post.exchange().await?;
        ensure!(troubles.is_empty(), "{}", troubles.join("; "));
        report::Ticker::new(&self.output).show(&post.board, troubles)
    }
}
