//! What the ceremony's commands print: a proposal, and how far its ceremony has come.

use std::time::{Duration, SystemTime};

use anyhow::Result;
use serde_json::json;
use tidemark_ceremony::proposed::{Board, Progress, Proposal, Stage, Succession};
use tidemark_client::{printable, unix_ms};
use tidemark_types::{Charter, Contact, Hash};

use crate::output::OutputArgs;
use crate::succession::report::changes;

/// Prints all that an operator agrees to by joining.
pub fn show_proposal(output: &OutputArgs, board: &Board, advice: &str) -> Result<()> {
    let (proposal, hash) = (board.proposal(), board.hash());
    let mut terms = match &proposal.succession {
        None => founding_terms(proposal)?,
        Some(succession) => succession_terms(board, succession)?,
    };
    terms.push(format!("has the anchor log at {}", proposal.anchor));
    terms.push(format!(
        "waits for everyone until {}, and then goes on with a quorum",
        time(proposal.wait_until_ms)
    ));
    let lines = String::from_iter(terms.iter().map(|it| format!("\n  {}", shown_whole(it))));
    let text = format!("Proposal {hash}:{lines}{advice}");
    output.show(&json!({ "proposal": hash, "terms": terms }), text)
}

/// The proposer chose some of this text, and must hide none of it: neither with terminal escapes, nor
/// past the length at which `printable` cuts a line.
fn shown_whole(term: &str) -> String {
    term.split("").map(printable).collect()
}

fn founding_terms(proposal: &Proposal) -> Result<Vec<String>> {
    let Charter {
        start_ms,
        epoch_ms,
        limits,
        validators,
        projects,
        submitters,
        registrar,
        ..
    } = &proposal.charter;
    let mut terms = vec![format!(
        "founds a network of {} validators, with epochs of {epoch_ms} ms from {}",
        validators.len(),
        time(*start_ms)
    )];
    for enrolment in &proposal.enrolments {
        let Contact { name, peer, api } = &enrolment.contact;
        terms.push(format!(
            "seats {name} ({}) at {peer} and {api}",
            enrolment.key
        ));
    }
    terms[1..].sort();
    // These are the lines that `keygen` prints, so `sha256sum` of the proposer's file agrees.
    let list = String::from_iter(submitters.iter().map(|key| key.marked() + "\n"));
    terms.push(format!(
        "has {projects} open projects and {} submitters, whose list has the SHA-256 {}",
        submitters.len(),
        Hash::of(list.as_bytes())
    ));
    terms.push(registrar.as_ref().map_or("has no registrar".into(), |it| {
        format!("has the registrar {it}")
    }));
    terms.push(crate::found::time_to_compute(limits));
    terms.push(format!("has the limits {}", serde_json::to_string(limits)?));
    Ok(terms)
}

fn succession_terms(board: &Board, succession: &Succession) -> Result<Vec<String>> {
    let (genesis, expires) = (board.genesis(), succession.expires);
    let mut terms = vec![format!("amends the network {}", genesis.hash())];
    terms.extend(changes(&succession.present, &succession.next)?);
    terms.push(format!(
        "expires with epoch {expires}, at {}",
        time(genesis.start_ms(expires))
    ));
    let urls = genesis
        .charter()
        .validators
        .iter()
        .map(|it| &it.name)
        .zip(&succession.urls);
    let hints = succession.peers.iter().chain(urls);
    terms.extend(hints.map(|(name, at)| format!("tells any newcomer that {name} is at {at}")));
    Ok(terms)
}

fn time(unix_ms: u64) -> String {
    /// The end of the year 9999, after which a time has no such form.
    const LAST_MS: u64 = 253_402_300_799_999;
    let time = SystemTime::UNIX_EPOCH + Duration::from_millis(unix_ms.min(LAST_MS));
    humantime::format_rfc3339_seconds(time).to_string()
}

/// Prints a ceremony's progress and troubles, whenever they change.
pub struct Ticker<'a> {
    output: &'a OutputArgs,
    text: String,
    troubles: Vec<String>,
}

impl<'a> Ticker<'a> {
    pub fn new(output: &'a OutputArgs) -> Self {
        Self {
            output,
            text: String::new(),
            troubles: Vec::new(),
        }
    }

    pub fn show(&mut self, board: &Board, troubles: Vec<String>) -> Result<()> {
        let progress = board.progress(unix_ms());
        let text = in_words(board, &progress);
        if text != self.text {
            self.output.show(&progress, shown_whole(&text))?;
        }
        for trouble in troubles.iter().filter(|it| !self.troubles.contains(it)) {
            eprintln!("warning: {trouble}");
        }
        (self.text, self.troubles) = (text, troubles);
        Ok(())
    }
}

fn in_words(
    board: &Board,
    Progress {
        stage,
        missing,
        dissenters,
        cheats,
    }: &Progress,
) -> String {
    let proposal = board.proposal();
    let members = proposal.members().len();
    let count = |what, all: usize| format!("{what}: {} of {all}.", all - missing.len());
    let mut text = match stage {
        Stage::Cards => count("Cards", members),
        Stage::Dealings => count("Dealings", members),
        Stage::Choice if board.choice.is_some() => {
            "The mailbox has chosen dealings that are missing \
            or wrong. If that lasts, start another on any operator's folder."
                .into()
        }
        Stage::Choice => "A quorum has dealt. Waiting for the mailbox to choose.".into(),
        Stage::Endorsements => count("Endorsements", members),
        Stage::Split => "The operators were shown different choices.".into(),
        Stage::Approvals => count("Approvals", proposal.senders().count()),
        Stage::Founded => "The network is founded.".into(),
    };
    if !missing.is_empty() {
        text += &format!(" Missing: {}.", missing.join(", "));
        if matches!(stage, Stage::Cards) && unix_ms() < proposal.wait_until_ms {
            text += &format!(" A quorum is enough from {}.", time(proposal.wait_until_ms));
        }
    }
    if !dissenters.is_empty() {
        text += &format!(" Endorsed another choice: {}.", dissenters.join(", "));
    }
    for (name, offence) in cheats {
        text += &format!(" Cheating: {name} {offence}.");
    }
    text
}
