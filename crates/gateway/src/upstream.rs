//! The connections to the validator, and the turns that readers take on them.
//!
//! A validator keeps an account for each connection, and lets its connections take turns. So each kind of
//! traffic has connections of its own, and a flood of one kind spoils no other.

use std::num::NonZeroUsize;
use std::sync::Arc;

use axum::body::Bytes;
use axum::http::{Request, Response};
use tidemark_client::Server;
use tidemark_http::{Account, Line, Result, Turn};
use tidemark_types::api::Url;
use tokio::sync::Semaphore;

use crate::contact::{Contact, unreachable};

/// The memory that a client's request takes while it is gathered with others and waits for its turn: its
/// queue, its task, and its places in a [`Line`].
pub const QUEUED_BYTES: usize = 6 << 10;

/// How many reads of one kind the validator is given at once. The rest wait here, where it is known
/// whose they are.
const TURNS: u32 = 32;
/// The same for [waits](crate::waits). There is one for each epoch that the validator will wait for,
/// so they leave half of these for the requests that it answers at once.
const WAITING_TURNS: u32 = 2 * tidemark_api::MOST_AHEAD + 8;
/// Readers are sorted by whether they have up to so many requests in a queue.
const GREEDS: [usize; 4] = [1, 4, 16, usize::MAX];
/// How many requests with votes may be unanswered for each connection. That is three quarters of what
/// one can take, since they are not spread quite evenly.
const VOTE_PLACES: usize = 768;

pub struct Validator {
    pub contact: Arc<Contact>,
    /// For new votes that can still count. They all earn credit at the validator.
    pub timely_votes: VoteLink,
    /// For late votes, which a batch may list already, and for whatever a client's own credit pays for.
    pub other_votes: VoteLink,
    /// For what may be junk, from clients that have earned no credit.
    pub unpaid_votes: VoteLink,
    pub statements: ReadQueue,
    pub outcomes: ReadQueue,
    pub waits: ReadQueue,
    /// For the line that streams are waiting for, and nothing that a client can spell.
    pub newest: ReadQueue,
    /// For older batches, and whatever else may take the validator long.
    pub archive: ReadQueue,
    /// For all other reads.
    pub reads: ReadQueue,
    /// No amount of reading may keep these out. Each has a queue of its own at the validator, and a flood of one
    /// would hold the other's turns while it waited there.
    pub amendments: ReadQueue,
    pub redemptions: ReadQueue,
    /// For `/readyz` and the status page.
    pub pages: ReadQueue,
    /// For the gateway's own questions.
    pub own: Server,
}

impl Validator {
    /// No connection is opened until it is needed.
    pub fn at(url: &Url) -> anyhow::Result<Self> {
        let contact = Arc::<Contact>::default();
        let queue = |turns| {
            anyhow::Ok(ReadQueue {
                contact: contact.clone(),
                line: Line::new(turns),
                servers: (GREEDS.iter().map(|_| Server::at(url)))
                    .collect::<std::result::Result<_, _>>()?,
            })
        };
        let link = |connections: usize| {
            anyhow::Ok(VoteLink {
                server: Server::over(url, NonZeroUsize::try_from(connections)?)?,
                places: Arc::new(Semaphore::new(connections * VOTE_PLACES)),
            })
        };
        Ok(Self {
            // A dozen kinds of vote can then each send 50 requests a second, which queue for 10 s.
            timely_votes: link(8)?,
            other_votes: link(2)?,
            unpaid_votes: link(2)?,
            statements: queue(TURNS)?,
            outcomes: queue(TURNS)?,
            waits: queue(WAITING_TURNS)?,
            newest: queue(TURNS)?,
            archive: queue(TURNS)?,
            reads: queue(TURNS)?,
            amendments: queue(TURNS)?,
            redemptions: queue(TURNS)?,
            pages: queue(TURNS)?,
            own: Server::at(url)?,
            contact,
        })
    }
}

/// Some connections for votes, and the places for unanswered requests on them.
#[derive(Clone)]
pub struct VoteLink {
    pub server: Server,
    pub places: Arc<Semaphore>,
}

/// Shares the validator fairly among readers, as it would itself if it could tell them apart.
pub struct ReadQueue {
    contact: Arc<Contact>,
    line: Line,
    /// A connection for each of the [`GREEDS`]. At the validator a request then waits for only one from each
    /// of the others, and not for all that a greedier client has there.
    servers: Vec<Server>,
}

impl ReadQueue {
    /// Sends a request that these clients share, as soon as it is the turn of any of them. Only then is it
    /// built. The callers must have charged their clients [for the wait](QUEUED_BYTES).
    pub async fn ask(
        &self,
        accounts: &[Account],
        request: impl FnOnce() -> Request<Bytes>,
    ) -> Result<Response<Bytes>> {
        let turn = self.turn(accounts).await?;
        self.send(turn, request()).await
    }

    pub async fn turn(&self, accounts: &[Account]) -> Result<Turn> {
        let turn = self.line.wait_for_any(accounts);
        self.contact.unless_lost(turn).await
    }

    /// The request keeps its turn until its reply has come, even if its clients leave. They could
    /// otherwise pile work up at the validator, or have it close a connection that others are using.
    pub fn send(
        &self,
        turn: Turn,
        request: Request<Bytes>,
    ) -> impl Future<Output = Result<Response<Bytes>>> + use<> {
        let greed = GREEDS.partition_point(|it| *it < turn.company());
        let (contact, server) = (self.contact.clone(), self.servers[greed].clone());
        let reply = tokio::spawn(async move {
            let _turn = turn;
            contact.unless_lost(contact.send(&server, request)).await
        });
        // The task is cancelled only when the process is stopping.
        async { reply.await.map_err(|_| unreachable())? }
    }
}

#[cfg(test)]
pub mod tests {
    use std::collections::BTreeSet;
    use std::future::pending;
    use std::time::Duration;

    use axum::http::HeaderMap;
    use axum::{Extension, Router};
    use tidemark_http::{ServerLimits, Site, listen};
    use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
    use tokio::task::JoinSet;
    use tokio::time::sleep;

    use super::*;

    pub fn serving(site: Site) -> Server {
        let port = listen(([127, 0, 0, 1], 0).into()).unwrap();
        let server = Server::at(&format!("http://{}", port.local_addr().unwrap()));
        let limits = ServerLimits::default();
        tokio::spawn(tidemark_http::serve(port, site, limits, drop, pending()));
        server.unwrap()
    }

    /// A request that has arrived, with the account of its connection.
    pub type Arrival = (Account, HeaderMap, Bytes);

    /// A validator that answers nothing, and tells us what it is sent.
    pub fn silent_validator() -> (Arc<Validator>, UnboundedReceiver<Arrival>) {
        let (tell, arrivals) = unbounded_channel();
        let hold = async move |Extension(account), headers, body| {
            tell.send((account, headers, body)).unwrap();
            pending::<()>().await
        };
        let server = serving(Router::new().fallback(hold).into());
        (Validator::at(server.given_url()).unwrap().into(), arrivals)
    }

    #[tokio::test]
    async fn slow_reads_keep_their_turns_even_after_their_client_has_left() {
        let (validator, mut arrivals) = silent_validator();
        let (greedy, mut reads) = (Account::stranger([10, 0, 0, 1].into()), JoinSet::new());
        let flood = |reads: &mut JoinSet<_>| {
            for _ in 0..3 * TURNS {
                let (validator, accounts) = (validator.clone(), [greedy.clone()]);
                reads
                    .spawn(async move { validator.archive.ask(&accounts, Request::default).await });
            }
        };
        flood(&mut reads);
        let mut held = Vec::new();
        while held.len() < TURNS as usize {
            held.push(arrivals.recv().await.unwrap().0);
        }
        reads.shutdown().await;
        flood(&mut reads);
        sleep(Duration::from_secs(1)).await;
        assert!(arrivals.is_empty());

        // They went on other connections as their client's queue grew.
        let shares = |one: &Account| {
            let is_same = |it: &&Account| Arc::ptr_eq(it.credit(), one.credit());
            held.iter().filter(is_same).count()
        };
        let sizes = BTreeSet::from_iter(held.iter().map(shares));
        assert_eq!(sizes, [1, 3, 12, 16].into());
    }
}
