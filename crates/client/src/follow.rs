//! Follows the batches in order, skipping none, even as servers fail and return.
//!
//! A follower reads one server's stream. When a batch is overdue it opens streams to more servers,
//! and keeps the first that delivers. So a server that withholds batches, or sends them slowly,
//! delays the follower once and is then dropped.
//!
//! Its requests outlive a cancelled call, so that nothing is lost. They are tasks, which end when the follower
//! is dropped: a future that nobody polls could keep one of the client's locks, and so stop every other call.

use std::collections::VecDeque;
use std::time::Duration;

use tidemark_types::api::BatchReply;
use tidemark_types::{BatchHeader, Epoch};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

use crate::timers::{HEDGE, OVERDUE};
use crate::{BatchStream, Client, Error, Server, unix_ms};

/// The verified, settled batches from some epoch on: from the anchor log, or from validators if it fails.
pub struct Follower {
    pub(crate) client: Client,
    servers: Vec<Server>,
    /// The era of the validators in `servers`.
    era: u64,
    /// The index in `servers` of the server that gave the last batch, and its open stream.
    current: Option<(usize, BatchStream)>,
    /// The requests in progress for the next batch.
    race: Option<Race>,
    /// The next batch, while it waits to be [settled](Client::is_settled).
    settling: JoinSet<Result<(usize, Delivery), Error>>,
    from: Epoch,
    next: Epoch,
    previous: Option<BatchHeader>,
}

/// The servers that are being asked for one batch.
struct Race {
    reading: JoinSet<(usize, Result<Delivery, Error>)>,
    /// The servers that are not being asked yet, in the order in which they will be.
    idle: VecDeque<usize>,
    failures: usize,
    widen_at: Instant,
}

struct Delivery {
    reply: BatchReply,
    stream: BatchStream,
}

impl Client {
    /// Follows batches, starting with the one for `from`.
    pub fn follow(&self, from: Epoch) -> Follower {
        let (client, servers) = (self.clone(), self.all_servers());
        let era = self.roster().era.number();
        Follower {
            client,
            servers,
            era,
            current: None,
            race: None,
            settling: JoinSet::new(),
            from,
            next: from,
            previous: None,
        }
    }
}

impl Follower {
    /// A follower that carries on from where this one is, through another client.
    #[must_use]
    pub fn through(&self, client: &Client) -> Self {
        Self {
            next: self.next,
            previous: self.previous.clone(),
            ..client.follow(self.from)
        }
    }

    /// Waits for the next epoch's batch, for as long as any server answers. After an error or a
    /// cancelled wait it can be called again, and carries on from the same epoch. But after
    /// [`Error::Replaced`] it goes back to the epoch that the error names. After
    /// [`Error::MaybeReplaced`] it stays, until a batch of the rescued mesh proves the rescue.
    pub async fn next(&mut self) -> Result<BatchReply, Error> {
        let (server, Delivery { reply, stream }) = loop {
            let era = self.client.roster().era.number();
            if self.race.is_none()
                && self.settling.is_empty()
                && std::mem::replace(&mut self.era, era) != era
            {
                (self.servers, self.current) = (self.client.all_servers(), None);
            }
            let outcome = self.settled_delivery().await;
            let replaced = |last| self.client.eras().replaced_from(last);
            if let Some(first) = self.previous.as_ref().and_then(replaced) {
                if !self.client.is_rescued_by_hearsay().await {
                    (self.next, self.previous) = (first.max(self.from), None);
                    return Err(Error::Replaced(self.next));
                } else if self.previous.as_ref().and_then(replaced).is_some() {
                    return Err(Error::MaybeReplaced);
                }
            }
            if let Some(delivery) = outcome.map_err(|it| self.client.doubting_hearsay(it))? {
                break delivery;
            }
        };
        let header = &reply.batch.header;
        if let Some(last) = self
            .previous
            .as_ref()
            .filter(|it| it.hash() != header.previous)
        {
            return Err(Error::Rival(last.epoch));
        }
        self.current = Some((server, stream));
        (self.next, self.previous) = (self.next.next(), Some(header.clone()));
        Ok(reply)
    }

    async fn settled_delivery(&mut self) -> Result<Option<(usize, Delivery)>, Error> {
        if self.settling.is_empty() {
            let outcome = self.first_delivery().await;
            self.race = None;
            let Some((server, delivery)) = outcome? else {
                return Ok(None);
            };
            // The caller must hear of a rescue at once.
            let client = self.client.clone();
            if self
                .previous
                .iter()
                .any(|it| client.eras().replaced_from(it).is_some())
            {
                return Ok(None);
            }
            let source = self.servers[server].clone();
            self.settling.spawn(async move {
                client
                    .until_settled(&delivery.reply.batch, &source, HEDGE)
                    .await?;
                Ok((server, delivery))
            });
        }
        next_of(&mut self.settling).await.transpose()
    }

    /// Returns `None` if the batch is overdue and another committee has taken over meanwhile.
    async fn first_delivery(&mut self) -> Result<Option<(usize, Delivery)>, Error> {
        let Self {
            client,
            servers,
            era,
            current,
            race,
            next,
            ..
        } = self;
        let read = |server: usize, stream| {
            let delivery = deliver(client.clone(), servers[server].clone(), stream, *next);
            async move { (server, delivery.await) }
        };
        let race = race.get_or_insert_with(|| {
            let (first, stream) = current.take().unzip();
            let first = first.unwrap_or(0);
            let cutoff_ms = client.genesis().cutoff_ms(*next);
            let overdue_ms = cutoff_ms.saturating_add(OVERDUE.as_millis() as u64);
            let until_overdue = Duration::from_millis(overdue_ms.saturating_sub(unix_ms()));
            Race {
                reading: [read(first, stream)].into_iter().collect(),
                idle: (0..servers.len())
                    .filter(|&server| server != first)
                    .collect(),
                failures: 0,
                widen_at: Instant::now() + until_overdue.max(HEDGE),
            }
        });
        // That is the anchor log and f + 1 validators, of which at least one is honest.
        let enough = client.roster().committee().faults() + 2;
        loop {
            let more = match timeout_at(race.widen_at, next_of(&mut race.reading)).await {
                Ok(Some((server, Ok(delivery)))) => return Ok(Some((server, delivery))),
                Ok(Some((server, Err(error)))) => {
                    race.idle.push_back(server);
                    race.failures += 1;
                    // A failed server is replaced at once until there have been as many failures as
                    // servers. After that, only the timer starts new attempts.
                    let replace = race.failures < servers.len();
                    if !replace && race.reading.is_empty() {
                        // It is only what the last server said.
                        return Err(error.unproved());
                    }
                    usize::from(replace)
                }
                Ok(None) => unreachable!("the race ends when its last reader fails"),
                Err(_) if client.roster().era.number() != *era => return Ok(None),
                Err(_) => {
                    let lacking = enough.saturating_sub(race.reading.len());
                    race.widen_at = Instant::now() + if lacking > 0 { HEDGE } else { OVERDUE };
                    race.reading.len().min(lacking).max(1)
                }
            };
            let joining = race.idle.drain(..more.min(race.idle.len()));
            for server in joining {
                race.reading.spawn(read(server, None));
            }
        }
    }
}

/// What the next of these tasks to end gives, unless there is none.
async fn next_of<T: 'static>(tasks: &mut JoinSet<T>) -> Option<T> {
    match tasks.join_next().await? {
        Ok(outcome) => Some(outcome),
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down, and will drop this call too.
        Err(_) => std::future::pending().await,
    }
}

/// Reads and verifies an epoch's batch from a server, on the stream that is open if there is one.
async fn deliver(
    client: Client,
    server: Server,
    stream: Option<BatchStream>,
    epoch: Epoch,
) -> Result<Delivery, Error> {
    let mut stream = match stream {
        Some(stream) => stream,
        None => server.stream(epoch).await?,
    };
    let reply = client
        .checked_batch(stream.next().await?, Some(epoch))
        .await?;
    Ok(Delivery { reply, stream })
}
