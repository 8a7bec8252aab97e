//! The batches that may need posting, as the statements that their committees sign.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::future::join_all;
use tidemark_client::Client;
use tidemark_types::attestation::Statement;
use tidemark_types::{Epoch, Genesis, Handover};

/// An update begins no more reads in one direction after this long, so that posting has its turn.
const TURN: Duration = Duration::from_secs(2);
/// The most batches that are asked for at once, which happens only in a run of gaps.
const WIDEST: usize = 64;

/// The latest agreed batches. Gaps do not count, so however long an outage was, the batches that
/// were open when it began are here when it ends.
#[derive(Default)]
pub struct Backlog {
    statements: BTreeMap<Epoch, Statement>,
    /// The epochs whose batches have been read.
    read: Range<u64>,
    /// How many final batches after those have yet to be read.
    unread: usize,
    /// The era of the last rescue that was known then.
    rescue: Option<u64>,
}

impl Backlog {
    /// Those that are surely among the latest `size`, oldest first.
    pub fn statements(&self, size: usize) -> impl Iterator<Item = &Statement> {
        let too_old = (self.statements.len() + self.unread).saturating_sub(size);
        self.statements.values().skip(too_old)
    }

    /// Reads on in the new batches, and then in older ones, until it has `size`. The older ones
    /// can wait while the relay `is_busy` with those that it has.
    pub async fn update(&mut self, client: &Client, size: usize, is_busy: bool) -> Result<()> {
        let rescue = client.eras().last_restart().map(|it| it.era);
        // A rescue may have replaced some of them.
        if self.read.is_empty() || self.rescue != rescue || self.unread >= size {
            let recent = recent_epoch(client).await?;
            (self.statements, self.read, self.rescue) = (BTreeMap::new(), recent..recent, rescue);
        }
        let newer = self.read.end..;
        let newer = read(client, newer, |statement| {
            self.read.end += 1;
            self.statements.extend(statement.map(|it| (it.epoch, it)));
            if self.statements.len() > size {
                self.statements.pop_first();
            }
            true
        })
        .await;
        self.unread = match newer {
            Ok(Reading::Done) => 0,
            _ => (recent_epoch(client).await? + 1).saturating_sub(self.read.end) as usize,
        };
        if self.statements.len() < size && !is_busy {
            let older = (0..self.read.start).rev();
            read(client, older, |statement| {
                self.read.start -= 1;
                self.statements.extend(statement.map(|it| (it.epoch, it)));
                self.statements.len() < size
            })
            .await?;
        }
        newer.map(drop)
    }
}

async fn recent_epoch(client: &Client) -> Result<u64> {
    if let Ok(recent) = client.recent_epoch().await {
        return Ok(recent.0);
    }
    // Nobody names the latest batch during an outage, but only anchored ones can be posted.
    let anchored_before = client.anchor().anchor_status().await?.next;
    Ok(anchored_before.min(client.current_epoch()).minus(1).0)
}

enum Reading {
    Done,
    OutOfTime,
}

/// Hands over each epoch's statement, or none if it is not attested, until one is not final, `take` wants no more
/// or the turn is over.
async fn read(
    client: &Client,
    epochs: impl Iterator<Item = u64>,
    mut take: impl FnMut(Option<Statement>) -> bool,
) -> Result<Reading> {
    let (begun, mut epochs, mut gaps) = (Instant::now(), epochs.peekable(), 0);
    while begun.elapsed() < TURN && epochs.peek().is_some() {
        let next = epochs.by_ref().take(WIDEST.min(gaps + 1));
        for reply in join_all(next.map(|it| client.batch(Epoch(it)))).await {
            let Some(header) = reply?.map(|it| it.batch.header) else {
                return Ok(Reading::Done);
            };
            gaps = if header.is_attested() { 0 } else { gaps + 1 };
            let statement = (gaps == 0).then(|| Statement::of(&client.eras(), &header));
            if !take(statement.transpose()?) {
                return Ok(Reading::Done);
            }
        }
    }
    Ok(Reading::OutOfTime)
}

/// The handovers to another key, oldest first.
pub fn changes_of_key(eras: &Genesis) -> impl Iterator<Item = Statement> {
    let statement = |handover: &Handover| match handover {
        Handover::Batch(signed) => Statement::of(eras, &signed.header).ok(),
        Handover::Rescue(_) => None,
    };
    let statements = eras.handovers_after(0).filter_map(statement);
    statements.filter(|it| it.successor.is_some())
}
