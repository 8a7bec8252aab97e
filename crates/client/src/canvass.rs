//! Asks validators something on which several must agree, and no more of them than that takes.
//!
//! Each costs a handshake, which is most of what a client downloads if it began with a summary. One that
//! has the whole genesis seldom needs to ask, and so asks all at once, which is quicker if some are silent.

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tidemark_types::Genesis;
use tokio::time::{Instant, timeout_at};

use crate::Server;
use crate::timers::HEDGE;

pub(crate) struct Canvass<'a, A, F> {
    /// The next is last.
    unasked: Vec<&'a Server>,
    ask: A,
    asking: FuturesUnordered<F>,
    /// How many to ask beyond those that are wanted, and when those under way will count as silent.
    spare: (usize, Instant),
}

impl<'a, A: FnMut(&'a Server) -> F, F: Future> Canvass<'a, A, F> {
    /// It begins with those of the servers that we are connected to.
    pub fn of(servers: &'a [Server], genesis: &Genesis, ask: A) -> Self {
        let mut unasked = Vec::from_iter(servers);
        unasked.sort_by_cached_key(|it| it.open_connections() > 0);
        Self {
            unasked,
            ask,
            asking: FuturesUnordered::new(),
            spare: (
                servers.len() * usize::from(genesis.is_whole()),
                Instant::now() + HEDGE,
            ),
        }
    }

    /// The next answer, for a caller that needs at least this many more.
    pub async fn next(&mut self, wanted: usize) -> Option<F::Output> {
        loop {
            while self.asking.len() < wanted + self.spare.0
                && let Some(server) = self.unasked.pop()
            {
                self.asking.push((self.ask)(server));
            }
            if self.unasked.is_empty() {
                return self.asking.next().await;
            }
            match timeout_at(self.spare.1, self.asking.next()).await {
                Ok(answer) => return answer,
                Err(_) => self.spare = (self.asking.len(), Instant::now() + HEDGE),
            }
        }
    }

    /// How many have yet to answer.
    pub fn left(&self) -> usize {
        self.unasked.len() + self.asking.len()
    }
}
