//! The batches that may need posting, as the statements that their committees sign.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::Result;
use tidemark_client::Client;
use tidemark_types::attestation::Statement;
use tidemark_types::{Epoch, Genesis, Handover};

/// The latest agreed batches. Gaps do not count, so however long an outage was, the batches that
/// were open when it began are here when it ends.
#[derive(Default)]
pub struct Backlog {
    statements: BTreeMap<Epoch, Statement>,
    /// The epochs whose batches have been read.
    read: Range<u64>,
    /// The era of the last rescue that was known then.
    rescue: Option<u64>,
}

impl Backlog {
    /// Oldest first.
    pub fn statements(&self) -> impl Iterator<Item = &Statement> {
        self.statements.values()
    }

    /// Reads the new batches, and then older ones, until it has `size`.
    pub async fn update(&mut self, client: &Client, size: usize) -> Result<()> {
        let rescue = client.eras().last_restart().map(|it| it.era);
        // A rescue may have replaced some of them.
        if self.read.is_empty() || self.rescue != rescue {
            let Epoch(recent) = client.recent_epoch().await?;
            (self.statements, self.read, self.rescue) = (BTreeMap::new(), recent..recent, rescue);
        }
        while self.add(client, Epoch(self.read.end)).await? {
            self.read.end += 1;
            if self.statements.len() > size {
                self.statements.pop_first();
            }
        }
        while self.statements.len() < size
            && let Some(older) = self.read.start.checked_sub(1)
            && self.add(client, Epoch(older)).await?
        {
            self.read.start = older;
        }
        Ok(())
    }

    /// Returns whether the epoch is final.
    async fn add(&mut self, client: &Client, epoch: Epoch) -> Result<bool> {
        let Some(header) = client.batch(epoch).await?.map(|it| it.batch.header) else {
            return Ok(false);
        };
        if !header.is_gap() {
            let statement = Statement::of(&client.eras(), &header)?;
            self.statements.insert(epoch, statement);
        }
        Ok(true)
    }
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
