//! `tidemark submit --keys`: votes with many keys, as the lines on standard input say.

use std::cell::Cell;
use std::collections::{BTreeMap, HashMap};
use std::fmt::Display;
use std::path::Path;
use std::process::ExitCode;

use anyhow::Result;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use serde_json::{Value, json};
use tidemark_client::{Client, Fleet, Vote, Voted, Voting, printable, read_keys};
use tidemark_types::files::without_secrets;
use tidemark_types::{Epoch, Fate, PublicKey};
use tokio::sync::mpsc;

use super::vote_lines::{self, Line};
use crate::output::OutputArgs;

/// The most lines that are saved together.
const LINES_AT_ONCE: usize = 8192;
/// No more lines are read while so many votes await their answers.
const MOST_UNANSWERED: usize = 1 << 17;

struct FleetRun<'a> {
    client: Client,
    fleet: Fleet,
    /// Each key, by its file's name and by the forms in which it is printed.
    keys: HashMap<String, PublicKey>,
    names: HashMap<PublicKey, String>,
    settings: Settings<'a>,
    has_failed: Cell<bool>,
}

pub struct Settings<'a> {
    pub keys: &'a Path,
    pub store: &'a Path,
    pub keep_votes: u64,
    pub wait: bool,
    pub output: &'a OutputArgs,
}

/// Runs until the input has ended, and every vote has its answer.
pub async fn run(client: Client, settings: Settings<'_>) -> Result<ExitCode> {
    let secrets = read_keys(settings.keys)?;
    let (mut keys, mut names) = (HashMap::new(), HashMap::new());
    for (name, secret) in &secrets {
        let key = secret.public();
        keys.extend([name.clone(), key.to_string(), key.marked()].map(|it| (it, key)));
        names.insert(key, name.clone());
    }
    let (fleet, resumed) = Fleet::open_keeping(
        &client,
        settings.store,
        secrets.into_values(),
        settings.keep_votes,
    )
    .await?;
    let run = FleetRun {
        client,
        fleet,
        keys,
        names,
        settings,
        has_failed: Cell::new(false),
    };

    let room = tokio::sync::Semaphore::new(MOST_UNANSWERED);
    let (started, mut votings) = mpsc::unbounded_channel();
    let voting = async {
        let (started, mut input) = (started, vote_lines::from_stdin(LINES_AT_ONCE));
        let mut lines = Vec::new();
        while input.recv_many(&mut lines, LINES_AT_ONCE).await > 0 {
            let room = room.acquire_many(lines.len() as u32).await?;
            let votings = run.vote(std::mem::take(&mut lines)).await?;
            _ = started.send((votings, Some(room)));
        }
        anyhow::Ok(())
    };
    let reporting = async {
        let report = async |(votings, _room): (Vec<Voting>, _)| {
            futures_util::future::try_join_all(votings.into_iter().map(|it| run.report(it))).await
        };
        let mut reports = FuturesUnordered::from_iter([report((vec![resumed], None))]);
        loop {
            tokio::select! {
                Some(started) = votings.recv() => reports.push(report(started)),
                Some(reported) = reports.next() => drop(reported?),
                else => return anyhow::Ok(()),
            }
        }
    };
    tokio::try_join!(voting, reporting)?;
    Ok(u8::from(run.has_failed.get()).into())
}

impl FleetRun<'_> {
    /// Reports the lines that cannot be used, and hands the rest to the fleet.
    async fn vote(&self, lines: Vec<(u64, Result<Line>)>) -> Result<Vec<Voting>> {
        let (client, last) = (&self.client, lines.last().map_or(0, |it| it.0));
        let mut by_epoch = BTreeMap::<Epoch, Vec<Vote>>::new();
        for (number, line) in lines {
            let vote = line.and_then(|line| {
                let (project, hash) = (line.project, line.hash);
                let Some(&key) = self.keys.get(&line.key) else {
                    anyhow::bail!(
                        "{} has no such key: give its file's name without .key, or its public key",
                        self.settings.keys.display()
                    );
                };
                Ok((client.epoch_at(line.time)?, Vote { key, project, hash }))
            });
            match vote {
                Ok((epoch, vote)) => by_epoch.entry(epoch).or_default().push(vote),
                Err(why) => {
                    self.fail((json!({ "line": number }), format!("line {number}")), why)?
                }
            }
        }
        let mut votings = Vec::new();
        for (epoch, votes) in by_epoch.into_iter().rev() {
            votings.push(self.fleet.vote_in(epoch, &votes).await?);
        }
        let words = format!("saved up to line {last}");
        self.show(&json!({ "saved": last }), words)?;
        Ok(votings)
    }

    /// Prints how each vote ends, and then its fate if that is wanted.
    async fn report(&self, mut voting: Voting) -> Result<()> {
        let (mut votes, mut claims) = (Vec::new(), Vec::new());
        while let Some(Voted {
            vote,
            epoch,
            receipt,
        }) = voting.next().await
        {
            let subject = self.subject(&vote, epoch);
            match receipt {
                Ok(receipt) => {
                    let words = match receipt.deadline() > epoch {
                        true => "receipted, but may be late",
                        false => "receipted",
                    };
                    self.say(subject, "receipt", json!(receipt), words)?;
                    votes.push((vote, epoch));
                    claims.push(*receipt.claim());
                }
                Err(why) => self.fail(subject, why)?,
            }
        }
        if self.settings.wait {
            let fates = self.fleet.fates(&claims).await;
            for (place, (vote, epoch)) in votes.into_iter().enumerate() {
                let subject = self.subject(&vote, epoch);
                match fates.as_ref().map(|fates| fates[place]) {
                    Ok(Fate::Absent) => {
                        self.fail(
                            subject,
                            "no batch lists it: give its receipt to `tidemark verify`",
                        )?;
                    }
                    Ok(fate) => {
                        let fate = json!(fate);
                        self.say(
                            subject,
                            "fate",
                            fate.clone(),
                            fate.as_str().unwrap_or_default(),
                        )?;
                    }
                    Err(why) => self.fail(subject, format!("its fate is not known: {why}"))?,
                }
            }
        }
        Ok(())
    }

    /// Names a vote, in JSON and in words.
    fn subject(&self, Vote { key, project, hash }: &Vote, epoch: Epoch) -> (Value, String) {
        let name = self.names.get(key).cloned();
        let name = name.unwrap_or_else(|| key.marked());
        let project = printable(&without_secrets(project));
        let words = format!("epoch {epoch}, key {}, project {project}", printable(&name));
        (
            json!({ "epoch": epoch, "key": name, "project": project, "hash": hash }),
            words,
        )
    }

    fn fail(&self, subject: (Value, String), why: impl Display) -> Result<()> {
        self.has_failed.set(true);
        let why = printable(&without_secrets(&format!("{why:#}")));
        self.say(subject, "error", json!(why), &format!("FAILED: {why}"))
    }

    fn say(&self, subject: (Value, String), field: &str, value: Value, words: &str) -> Result<()> {
        let (mut object, subject) = subject;
        object[field] = value;
        self.show(&object, format!("{subject}: {words}"))
    }

    /// If nothing can be printed, the fleet stops at once, so that the next run reports its votes.
    fn show(&self, object: &Value, words: String) -> Result<()> {
        (self.settings.output.show(object, words)).inspect_err(|_| self.fleet.close())
    }
}
