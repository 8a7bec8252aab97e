//! The connections to the validator, and the turns that readers take on them.
//!
//! A validator keeps an account for each connection, and closes those that hold too much of its memory.
//! So each kind of traffic has connections of its own, and a flood of one kind spoils no other.

use std::num::NonZeroUsize;
use std::pin::pin;

use axum::body::Bytes;
use axum::http::{Request, Response};
use futures_util::future::select_ok;
use tidemark_client::Server;
use tidemark_http::{Account, Line, RETRY_MS, Result};
use tidemark_types::RefusalCode;
use tidemark_types::api::{Problem, Url};
use tokio::time::timeout;
use tracing::debug;

use crate::timers::LONGEST_TURN;

/// How many reads of one kind the validator is given at once. The rest wait here, where it is known
/// whose they are.
const TURNS: u32 = 32;
/// These have room for all the long waits that can begin in 30 s.
const WAITING_CONNECTIONS: NonZeroUsize = NonZeroUsize::new(4).unwrap();

pub struct Validator {
    /// For submissions that are known to be worth the validator's work, and so earn credit there.
    pub new_votes: Server,
    /// For all other submissions.
    pub doubtful_votes: Server,
    pub statements: ReadQueue,
    pub outcomes: ReadQueue,
    /// For reads that ask the validator to wait.
    pub waits: ReadQueue,
    pub reads: ReadQueue,
    /// For what no amount of reading may keep out, such as amendments and checks of health.
    pub errands: ReadQueue,
    /// For the gateway's own questions.
    pub own: Server,
}

impl Validator {
    pub fn at(url: &Url) -> anyhow::Result<Self> {
        let queue = |connections| {
            Server::over(url, connections).map(|server| ReadQueue {
                server,
                line: Line::new(TURNS),
            })
        };
        Ok(Self {
            new_votes: Server::at(url)?,
            doubtful_votes: Server::at(url)?,
            statements: queue(WAITING_CONNECTIONS)?,
            outcomes: queue(WAITING_CONNECTIONS)?,
            waits: queue(WAITING_CONNECTIONS)?,
            reads: queue(NonZeroUsize::MIN)?,
            errands: queue(NonZeroUsize::MIN)?,
            own: Server::at(url)?,
        })
    }

    /// The newest era that any reply has named. A client that hears of it fetches the handovers.
    pub fn named_era(&self) -> u64 {
        let queues = [
            &self.statements,
            &self.outcomes,
            &self.waits,
            &self.reads,
            &self.errands,
        ]
        .map(|it| &it.server);
        let all = [&self.new_votes, &self.doubtful_votes, &self.own].into_iter();
        (all.chain(queues).map(Server::named_era).max()).unwrap_or(0)
    }
}

/// Shares some connections fairly among readers, as the validator would if it could tell them apart.
pub struct ReadQueue {
    server: Server,
    line: Line,
}

impl ReadQueue {
    /// Sends a request that these clients share, as soon as it is the turn of any of them.
    pub async fn ask(
        &self,
        accounts: impl IntoIterator<Item = &Account>,
        request: Request<Bytes>,
    ) -> Result<Response<Bytes>> {
        let turns = accounts
            .into_iter()
            .map(|it| Box::pin(self.line.wait(it, 1)));
        let turn = select_ok(turns).await?.0;
        let mut reply = pin!(self.server.forward(request));
        let prompt = timeout(LONGEST_TURN, &mut reply).await;
        drop(turn);
        let reply = match prompt {
            Ok(reply) => reply,
            Err(_) => reply.await,
        };
        // The error names the validator's address, which clients are not to learn.
        reply.map_err(|error| {
            debug!(%error, "the validator did not answer");
            unreachable().into()
        })
    }
}

/// What a client is told if the validator gives no answer.
pub fn unreachable() -> Problem {
    let advice = "This gateway cannot reach its validator; ask another.";
    Problem::new(RefusalCode::Recovering, advice).retry_after(RETRY_MS)
}

/// The body of a reply, or else the problem that it tells of.
pub fn successful(reply: &Response<Bytes>) -> Result<&Bytes> {
    if reply.status().is_success() {
        return Ok(reply.body());
    }
    let problem = serde_json::from_slice::<Problem>(reply.body()).ok();
    let problem = problem.filter(|it| it.status == reply.status());
    Err(problem.unwrap_or_else(unreachable).into())
}
