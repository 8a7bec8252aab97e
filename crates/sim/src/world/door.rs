//! What a process's API does with a request before the protocol sees it. The decisions are the real ones.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::sync::Arc;

use tidemark_admission::{Credit, Deposit, Patience, Queues, RateLimit, WASTE_PER_THREAD};
use tidemark_protocol::{Reply, Request, Ticket};
use tidemark_types::{Refusal, SubmitterId};

/// As in the real API: the least retry time, and how often held requests are looked at.
const RETRY_MS: u64 = 1000;
pub(super) const RELEASE_MS: u64 = 4;

/// A request, with its deposit or its refusal.
pub(super) type Decided = (Request, Result<Deposit, Refusal>);

pub(super) struct Door {
    /// From the last status that the process published.
    pub queues: Queues,
    pub limit: RateLimit<Request>,
    /// A request comes on a connection of its first submitter's, and from an address of its own.
    credits: BTreeMap<SubmitterId, Arc<Credit>>,
    pub deposits: BTreeMap<Ticket, Deposit>,
}

impl Door {
    pub fn new(workers: usize) -> Self {
        Self {
            queues: Queues::default(),
            limit: RateLimit::new(WASTE_PER_THREAD * workers as u32),
            credits: BTreeMap::new(),
            deposits: BTreeMap::new(),
        }
    }

    pub fn repay(&mut self, useful: Vec<(Ticket, usize)>) {
        for (ticket, count) in useful {
            (self.deposits.entry(ticket)).and_modify(|it| it.repay(count));
        }
    }

    pub fn settle(&mut self, reply: &Reply) {
        if let Some(deposit) = self.deposits.remove(&reply.ticket) {
            deposit.settle(&reply.answers);
        }
    }

    /// Decides on a request that has been read, unless it is held. We simulate no sockets, so none has a
    /// backlog that counts toward its wait.
    pub fn knock(&mut self, now: u64, request: Request) -> Option<Decided> {
        let patience = Patience {
            stated_ms: request.wait_ms,
            ..Patience::default()
        };
        if let Err(refusal) = self.queues.admit(patience, RETRY_MS) {
            return Some((request, Err(refusal)));
        }
        let sender = (request.submissions.first()).map_or(SubmitterId(0), |it| it.claim.submitter);
        let (credit, size) = (
            self.credits.entry(sender).or_default(),
            request.submissions.len(),
        );
        if let Some(deposit) = (credit.pay(size)).or_else(|| self.limit.borrow(now, credit, size)) {
            return Some((request, Ok(deposit)));
        }
        let address = Ipv4Addr::from(sender.0).into();
        self.limit.hold(now, (credit, address), size, request);
        None
    }
}
