//! Hands the lines of standard input to a fleet. It prints nothing, so it goes on while nobody reads our output.

use std::collections::{BTreeMap, HashMap};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Error, Result};
use tidemark_client::{Client, Fleet, Vote, Voting};
use tidemark_types::{Epoch, PublicKey};
use tokio::sync::mpsc::UnboundedSender;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::vote_lines::{self, Line};

/// The most lines that are saved together.
const LINES_AT_ONCE: usize = 8192;
/// No more lines are read while so many have yet to have their answers printed.
const MOST_UNANSWERED: usize = 1 << 17;

pub struct Intake {
    pub client: Client,
    pub fleet: Arc<Fleet>,
    /// Each key, by its file's name and by the forms in which it is printed.
    pub keys: HashMap<String, PublicKey>,
    pub folder: PathBuf,
}

/// Lines that were saved together.
pub struct Saved {
    pub last_line: u64,
    pub bad_lines: Vec<(u64, Error)>,
    pub votings: Vec<Voting>,
    /// Dropping it lets as many more be read.
    pub room: OwnedSemaphorePermit,
}

impl Intake {
    /// Runs until the input ends, or the store fails.
    pub async fn run(self, to_report: UnboundedSender<Result<Saved>>) {
        let room = Arc::new(Semaphore::new(MOST_UNANSWERED));
        let (mut input, mut lines) = (vote_lines::from_stdin(LINES_AT_ONCE), Vec::new());
        while input.recv_many(&mut lines, LINES_AT_ONCE).await > 0 {
            let saved = self.save(std::mem::take(&mut lines), room.clone()).await;
            let has_failed = saved.is_err();
            if to_report.send(saved).is_err() || has_failed {
                return;
            }
        }
    }

    async fn save(&self, lines: Vec<(u64, Result<Line>)>, room: Arc<Semaphore>) -> Result<Saved> {
        let mut saved = Saved {
            last_line: lines.last().map_or(0, |it| it.0),
            bad_lines: Vec::new(),
            votings: Vec::new(),
            room: room.acquire_many_owned(lines.len() as u32).await?,
        };
        let mut by_epoch = BTreeMap::<Epoch, Vec<Vote>>::new();
        for (number, line) in lines {
            match line.and_then(|it| self.vote_of(it)) {
                Ok((epoch, vote)) => by_epoch.entry(epoch).or_default().push(vote),
                Err(why) => saved.bad_lines.push((number, why)),
            }
        }
        for (epoch, votes) in by_epoch.into_iter().rev() {
            saved.votings.push(self.fleet.vote_in(epoch, &votes).await?);
        }
        Ok(saved)
    }

    fn vote_of(&self, line: Line) -> Result<(Epoch, Vote)> {
        let (project, hash) = (line.project, line.hash);
        let Some(&key) = self.keys.get(&line.key) else {
            anyhow::bail!(
                "{} has no such key: give its file's name without .key, or its public key",
                self.folder.display()
            );
        };
        Ok((
            self.client.epoch_at(line.time)?,
            Vote { key, project, hash },
        ))
    }
}
