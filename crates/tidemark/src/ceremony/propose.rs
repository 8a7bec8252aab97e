//! What comes before a ceremony: each new operator's enrolment, and the proposal that lists them.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tidemark_ceremony::proposed::{Board, Enrolment, Proposal, Succession};
use tidemark_client::{printable, unix_ms};
use tidemark_types::files::{make_durable, read_key};
use tidemark_types::{Charter, Contact, Hash};

use super::folder::Folder;
use super::{address, report};
use crate::ceremony_files::{read_json, write_json_whole};
use crate::found::CharterArgs;
use crate::output::OutputArgs;
use crate::succession::limits::LimitArgs;

/// The longest proposal, as JSON. It has room for about a million submitters.
pub const MOST_PROPOSAL_BYTES: usize = 64 << 20;

/// Write a new validator's name, public key and addresses to NAME.enrolment, for the proposer.
#[derive(clap::Args)]
pub struct Enrol {
    /// The validator's name: lower-case letters, digits and hyphens.
    #[arg(long)]
    name: String,
    /// Where the other validators will reach it, over UDP.
    #[arg(long, value_name = "HOST:PORT", value_parser = address::peer)]
    peer: String,
    /// Where clients will reach it.
    #[arg(long, value_name = "URL")]
    api: String,
    /// This validator's secret key, from `tidemark keygen`.
    #[arg(
        long,
        env = "TIDEMARK_KEY",
        hide_env_values = true,
        value_name = "FILE",
        default_value = "validator.key"
    )]
    key: PathBuf,
    #[command(flatten)]
    output: OutputArgs,
}

/// Propose a new network, and make the folder for its ceremony. This needs no key.
#[derive(clap::Args)]
pub struct Propose {
    /// Each founder's file from `ceremony enrol`.
    #[arg(required = true, value_name = "ENROLMENT")]
    enrolments: Vec<PathBuf>,
    /// The URL that the anchor log will have.
    #[arg(long, value_name = "URL")]
    anchor: String,
    #[command(flatten)]
    charter: CharterArgs,
    #[command(flatten)]
    limits: LimitArgs,
    #[command(flatten)]
    proposal: ProposalArgs,
}

/// The options that founding and changing a network share.
#[derive(clap::Args)]
pub struct ProposalArgs {
    /// How long from now the ceremony waits for every operator. After that a quorum is enough.
    #[arg(long, value_name = "TIME", default_value = "15min", value_parser = humantime::parse_duration)]
    pub wait: Duration,
    /// The folder to make for the ceremony's public files [default: ceremony-, and the first eight
    /// digits of the proposal's hash].
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
    #[command(flatten)]
    output: OutputArgs,
}

impl Enrol {
    pub fn run(self) -> Result<()> {
        let file = PathBuf::from(format!("{}.enrolment", self.name));
        let (name, peer, api) = (self.name, self.peer, address::url(&self.api)?);
        let enrolment = Enrolment::new(Contact { name, peer, api }, &read_key(&self.key)?)?;
        make_durable(&self.key)?;
        write_json_whole(&file, &enrolment)?;
        let text = format!(
            "Send {} to the proposer. It holds no secret.",
            file.display()
        );
        self.output.show(&json!({ "file": file }), text)
    }
}

impl Propose {
    pub fn run(self) -> Result<()> {
        let enrolments = read_enrolments(&self.enrolments)?;
        let founders = enrolments.iter().map(Enrolment::member).collect();
        let mut charter = self.charter.charter(|| Ok((founders, Vec::new())))?;
        charter.limits = self.limits.applied_to(charter.limits);
        self.charter.refuse_past_start()?;
        self.proposal.write(charter, self.anchor, enrolments, None)
    }
}

impl ProposalArgs {
    /// Makes the ceremony's folder, and prints the proposal.
    pub fn write(
        &self,
        charter: Charter,
        anchor: String,
        enrolments: Vec<Enrolment>,
        succession: Option<Succession>,
    ) -> Result<()> {
        let wait_ms = u64::try_from(self.wait.as_millis()).context("--wait is too long")?;
        let board = checked(Proposal {
            nonce: Hash(rand::random()),
            wait_until_ms: unix_ms().saturating_add(wait_ms),
            anchor,
            enrolments,
            succession,
            charter,
        })?;
        ensure!(
            serde_json::to_vec(board.proposal())?.len() < MOST_PROPOSAL_BYTES,
            "the proposal would pass 64 MiB: leave some submitters for a registrar to add"
        );
        let hash = board.hash();
        let dir = self.dir.clone().unwrap_or_else(|| usual_folder(hash));
        Folder::create(&dir, &board)?;
        let advice = format!(
            "\nNext: tidemark ceremony mailbox {} --listen IP:PORT\n\
             Then give each operator the mailbox's URL and the proposal's hash.",
            dir.display()
        );
        report::show_proposal(&self.output, &board, &advice)
    }
}

pub fn usual_folder(proposal: Hash) -> PathBuf {
    format!("ceremony-{proposal:.8}").into()
}

/// Reads enrolments, and puts them in the order of a council.
pub fn read_enrolments(files: &[PathBuf]) -> Result<Vec<Enrolment>> {
    let enrolments = files.iter().map(|file| read_json(file, "an enrolment"));
    let mut enrolments: Vec<Enrolment> = enrolments.collect::<Result<_>>()?;
    enrolments.sort_by_key(|it| it.key);
    Ok(enrolments)
}

/// Checks a proposal from anywhere, with the addresses that would go into an operator's settings.
pub fn checked(proposal: Proposal) -> Result<Board> {
    let check = || {
        address::url(&proposal.anchor)?;
        let enrolled = proposal.enrolments.iter().map(|it| it.contact.clone());
        address::contacts(&Vec::from_iter(enrolled), &[])?;
        if let Some(succession) = &proposal.succession {
            check_addresses(succession, &proposal.charter)?;
        }
        anyhow::Ok(Board::new(proposal)?)
    };
    check().context("the proposal cannot be used")
}

/// Other text in the place of a name or an address could pass for another term of the proposal.
fn check_addresses(succession: &Succession, charter: &Charter) -> Result<()> {
    let Succession {
        present,
        next,
        urls,
        peers,
        ..
    } = succession;
    let names = charter.validators.iter().map(|it| it.name.clone());
    address::amended(present, next, &names.zip(urls.clone()).collect(), peers)?;
    ensure!(
        urls.len() == charter.validators.len(),
        "it must have one URL for each founder"
    );
    // That of a founder who has left may lead nowhere.
    urls.iter()
        .try_for_each(|it| address::public_server(it).map(drop))?;
    for (name, peer) in peers {
        ensure!(
            next.member(name).is_some(),
            "{} is no validator",
            printable(name)
        );
        ensure!(
            next.contact(name).is_none(),
            "it gives {} two addresses",
            printable(name)
        );
        address::peer(peer)?;
    }
    Ok(())
}
