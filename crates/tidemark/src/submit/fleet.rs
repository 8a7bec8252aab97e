//! `tidemark submit --keys`: votes with many keys, as the lines on standard input say.

use std::cell::Cell;
use std::collections::HashMap;
use std::fmt::Display;
use std::path::Path;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, TryStreamExt};
use serde_json::{Value, json};
use tidemark_client::{Client, Error, Fleet, Vote, Voted, Voting, printable, read_keys};
use tidemark_types::files::without_secrets;
use tidemark_types::{Claim, Epoch, Fate, Invalid, PublicKey};
use tokio::sync::{OwnedSemaphorePermit, mpsc};
use tokio::time::{interval, sleep, timeout};

use super::intake::{Intake, Saved};
use crate::output::{OutputArgs, PENDING};
use crate::waiting::{POLL, Waiting};

/// The same for asking about an outage's votes, which can take any time, and loses nothing by being cut short.
const SETTLING: Duration = Duration::from_millis(500);

struct FleetRun<'a> {
    client: Client,
    fleet: Arc<Fleet>,
    names: HashMap<PublicKey, String>,
    settings: Settings<'a>,
    worst: Cell<Ending>,
}

/// How a vote ended, from best to worst. The worst decides the exit code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Ending {
    Well,
    /// It has a receipt, but no server can prove its fate. Or a rescued mesh went on without it, and the
    /// fleet hands in its receipt, in this run or a later one.
    Undecided,
    Failed,
}

impl Ending {
    fn of(fate: Fate) -> Self {
        match fate {
            Fate::Absent => Self::Failed,
            Fate::Redeemable => Self::Undecided,
            _ => Self::Well,
        }
    }

    fn exit_code(self) -> u8 {
        match self {
            Self::Well => 0,
            Self::Undecided => PENDING,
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
        client: client.clone(),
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
        timeout(Fleet::LAST_TIDYING, run.fleet.finish_tidying()),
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
        let (mut receipted, mut fates) = (Vec::<(Vote, Claim)>::new(), FuturesUnordered::new());
        let mut tick = interval(POLL);
        loop {
            tokio::select! {
                voted = voting.next() => match voted {
                    Some(voted) => receipted.extend(self.report_end(voted)?.filter(|_| self.settings.wait)),
                    None => break,
                },
                // An ended epoch's fates must not wait for the other votes, which may be held for minutes.
                _ = tick.tick(), if !receipted.is_empty() => {
                    let now = self.client.current_epoch();
                    let ended = Vec::from_iter(receipted.extract_if(.., |it| it.1.epoch < now));
                    fates.extend(self.report_fates_by_epoch(ended));
                }
                Some(reported) = fates.next() => reported?,
            }
        }
        // The next block's votes must not wait for this one's batch.
        drop(room);
        fates.extend(self.report_fates_by_epoch(receipted));
        fates.try_collect().await
    }

    /// Prints a vote's receipt or its failure, and returns it if it has a receipt.
    fn report_end(&self, voted: Voted) -> Result<Option<(Vote, Claim)>> {
        let subject = self.subject(&voted.vote, voted.epoch);
        let receipt = match voted.receipt {
            Ok(receipt) => receipt,
            Err(why) => return self.fail(subject, why).map(|()| None),
        };
        let words = match receipt.deadline() > voted.epoch {
            true => "receipted, but may be late",
            false => "receipted",
        };
        self.say(subject, "receipt", json!(receipt), words)?;
        Ok(Some((voted.vote, *receipt.claim())))
    }

    fn report_fates_by_epoch(
        &self,
        mut votes: Vec<(Vote, Claim)>,
    ) -> Vec<impl Future<Output = Result<()>>> {
        votes.sort_by_key(|it| it.1.epoch);
        let epochs = votes.chunk_by(|a, b| a.1.epoch == b.1.epoch);
        epochs.map(|it| self.report_fates(it.to_vec())).collect()
    }

    /// Prints each vote's fate. A vote with a receipt has not failed, so this waits through any outage.
    async fn report_fates(&self, mut votes: Vec<(Vote, Claim)>) -> Result<()> {
        let mut waiting = Waiting::default();
        loop {
            let claims = Vec::from_iter(votes.iter().map(|it| it.1));
            let (fates, mut trouble) = (self.fleet.each_fate(&claims).await, None);
            // If no server gives the batch, the fates only say less.
            let batch = match fates.iter().any(|it| matches!(it, Ok(Fate::NoConsensus))) {
                true => self.client.batch(claims[0].epoch).await.ok().flatten(),
                false => None,
            };
            let results = batch.into_iter().flat_map(|it| it.results).flatten();
            let withheld =
                HashMap::<_, _>::from_iter(results.map(|it| (it.project, it.is_withheld())));
            for ((vote, claim), fate) in std::mem::take(&mut votes).into_iter().zip(fates) {
                match fate {
                    // A validator that has waited long for a slow batch answers with proofs that stop short of it.
                    Err(why)
                        if waiting.may_outlast(&why)
                            || matches!(*why, Error::Invalid(Invalid::Coverage)) =>
                    {
                        votes.push((vote, claim));
                        trouble = Some(why);
                    }
                    Ok(Fate::NoConsensus) if withheld.get(&claim.project) == Some(&true) => {
                        let mut subject = self.subject(&vote, claim.epoch);
                        subject.0["withheld"] = json!(true);
                        self.say(
                            subject,
                            "fate",
                            json!(Fate::NoConsensus),
                            "no_consensus (withheld)",
                        )?
                    }
                    fate => self.report_fate(self.subject(&vote, claim.epoch), fate)?,
                }
            }
            let Some(trouble) = trouble else {
                return Ok(());
            };
            waiting.note(&self.client, &trouble).await;
            sleep(POLL).await;
        }
    }

    fn report_fate(&self, subject: (Value, String), fate: Result<Fate, Arc<Error>>) -> Result<()> {
        match fate {
            Ok(fate) if Ending::of(fate) == Ending::Failed => self.fail(
                subject,
                "no batch lists it: give its receipt to `tidemark verify`",
            ),
            Ok(fate) => {
                self.worst.update(|it| it.max(Ending::of(fate)));
                let fate = json!(fate);
                let words = fate.as_str().unwrap_or_default();
                self.say(subject, "fate", fate.clone(), words)
            }
            Err(why) => {
                self.worst.update(|it| it.max(Ending::Undecided));
                let why = format!("it has a receipt, but its fate is not known: {why}");
                let why = printable(&without_secrets(&why));
                self.say(subject, "error", json!(why), &why)
            }
        }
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
