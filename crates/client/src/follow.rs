//! Following batches in order, skipping none, whichever servers come and go.

use std::collections::VecDeque;
use std::time::Duration;

use tidemark_types::api::BatchReply;
use tidemark_types::{Epoch, Hash};
use tokio::time::timeout;

use crate::{BatchStream, Client, Error, Server, unix_ms};

/// A server that has no batch this long after the cutoff may be withholding it, or cut off.
const OVERDUE: Duration = Duration::from_secs(5);

/// The verified batches from some epoch on: from the anchor log, or from validators if it fails.
pub struct Follower {
    client: Client,
    /// The one in use comes first.
    servers: VecDeque<Server>,
    stream: Option<BatchStream>,
    next: Epoch,
    previous: Option<Hash>,
}

impl Client {
    /// Follows batches, starting with the one for `from`.
    pub fn follow(&self, from: Epoch) -> Follower {
        let servers = self.all_servers().into_iter().cloned().collect();
        Follower { client: self.clone(), servers, stream: None, next: from, previous: None }
    }
}

impl Follower {
    /// Waits for the next epoch's batch, for as long as any server answers. After an error or a
    /// cancelled wait it can be called again, and carries on from the same epoch.
    pub async fn next(&mut self) -> Result<BatchReply, Error> {
        let mut failures = 0;
        let reply = loop {
            let until_cutoff = self.client.genesis().cutoff_ms(self.next).saturating_sub(unix_ms());
            let answer = timeout(Duration::from_millis(until_cutoff) + OVERDUE, self.read()).await;
            let error = match answer {
                Ok(Ok(reply)) => break reply,
                Ok(Err(error)) => Some(error),
                Err(_) => None,
            };
            self.stream = None;
            self.servers.rotate_left(1);
            failures = if error.is_some() { failures + 1 } else { 0 };
            if let Some(error) = error.filter(|_| failures == self.servers.len()) {
                return Err(error);
            }
        };
        if self.previous.is_some_and(|previous| previous != reply.batch.header.previous) {
            self.stream = None;
            return Err(Error::Rival(self.next.minus(1)));
        }
        (self.next, self.previous) = (self.next.next(), Some(reply.hash));
        Ok(reply)
    }

    async fn read(&mut self) -> Result<BatchReply, Error> {
        let stream = match &mut self.stream {
            Some(stream) => stream,
            none => none.insert(self.servers[0].stream(self.next).await?),
        };
        self.client.checked_batch(stream.next().await?, Some(self.next))
    }
}
