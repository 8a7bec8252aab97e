//! `tidemark submit --keys`: votes with many keys, as the lines on standard input say.

use std::cell::Cell;
use std::collections::HashMap;
use std::fmt::Display;
use std::path::Path;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use serde_json::{Value, json};
use tidemark_client::{Client, Fleet, Vote, Voted, Voting, printable, read_keys};
use tidemark_types::files::without_secrets;
use tidemark_types::{Epoch, Fate, PublicKey};
use tokio::sync::{OwnedSemaphorePermit, mpsc};
use tokio::time::timeout;

use super::intake::{Intake, Saved};
use crate::output::{OutputArgs, PENDING};

/// How long a run that has ended may go on deleting old votes. The next run needs the store.
const TIDYING: Duration = Duration::from_secs(4);
/// The same for asking about an outage's votes, which can take any time, and loses nothing by being cut short.
const SETTLING: Duration = Duration::from_millis(500);

struct FleetRun<'a> {
    fleet: Arc<Fleet>,
    names: HashMap<PublicKey, String>,
    settings: Settings<'a>,
    worst: Cell<Ending>,
}

/// How a vote ended, from best to worst. The worst decides the exit code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Ending {
    Well,
    /// A rescued mesh went on without it. The fleet hands in its receipt, in this run or a later one.
    Redeemable,
    Failed,
}

impl Ending {
    fn of(fate: Fate) -> Self {
        match fate {
            Fate::Absent => Self::Failed,
            Fate::Redeemable => Self::Redeemable,
            _ => Self::Well,
        }
    }

    fn exit_code(self) -> u8 {
        match self {
            Self::Well => 0,
            Self::Redeemable => PENDING,
            Self::Failed => 1,
        }
    }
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
    let (fleet, folder) = (Arc::new(fleet), settings.keys.into());
    let run = FleetRun {
        fleet: fleet.clone(),
        names,
        settings,
        worst: Cell::new(Ending::Well),
    };
    let (to_report, mut arriving) = mpsc::unbounded_channel();
    let intake = tokio::spawn(
        Intake {
            client,
            fleet,
            keys,
            folder,
        }
        .run(to_report),
    );

    let mut reports = FuturesUnordered::from_iter([run.report(resumed, None)]);
    let reporting = async {
        loop {
            tokio::select! {
                Some(saved) = arriving.recv() => {
                    let saved = saved?;
                    run.announce(&saved)?;
                    let room = Some(Arc::new(saved.room));
                    reports.extend(saved.votings.into_iter().map(|it| run.report(it, room.clone())));
                }
                Some(reported) = reports.next() => reported?,
                else => return anyhow::Ok(intake.await?),
            }
        }
    };
    let outcome = reporting.await;
    _ = tokio::join!(
        timeout(TIDYING, run.fleet.finish_tidying()),
        timeout(SETTLING, run.fleet.finish_settling()),
    );
    // It is closed before the reports are dropped, so that the next run makes those that we have not.
    run.fleet.close();
    outcome.map(|()| run.worst.get().exit_code().into())
}

impl FleetRun<'_> {
    fn announce(&self, saved: &Saved) -> Result<()> {
        for (number, why) in &saved.bad_lines {
            self.fail((json!({ "line": number }), format!("line {number}")), why)?;
        }
        let last = saved.last_line;
        self.show(
            &json!({ "saved": last }),
            format!("saved up to line {last}"),
        )
    }

    /// Prints how each vote ends, and then its fate if that is wanted.
    async fn report(
        &self,
        mut voting: Voting,
        room: Option<Arc<OwnedSemaphorePermit>>,
    ) -> Result<()> {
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
        // The next block's votes must not wait for this one's batch.
        drop(room);
        if self.settings.wait {
            let fates = self.fleet.each_fate(&claims).await;
            for ((vote, epoch), fate) in votes.into_iter().zip(fates) {
                let subject = self.subject(&vote, epoch);
                match fate {
                    Ok(fate) if Ending::of(fate) == Ending::Failed => {
                        self.fail(
                            subject,
                            "no batch lists it: give its receipt to `tidemark verify`",
                        )?;
                    }
                    Ok(fate) => {
                        self.worst.update(|it| it.max(Ending::of(fate)));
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
        self.worst.set(Ending::Failed);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_redeemable_vote_is_pending_and_hides_no_failure() {
        let code = |fates: [Fate; 2]| Ending::of(fates[0]).max(Ending::of(fates[1])).exit_code();
        assert_eq!(code([Fate::Backed, Fate::Late]), 0);
        assert_eq!(code([Fate::Redeemable, Fate::Backed]), PENDING);
        assert_eq!(code([Fate::Absent, Fate::Redeemable]), 1);
    }
}
