//! Tells the caller how each vote ended. Only then does the vote leave the store's outbox, so a crash
//! can repeat a report, but cannot lose one.

use tidemark_types::{Epoch, Receipt};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use super::store::Ticket;
use super::{Vote, VoteError, Voted};

/// How a vote ended, and its place in the outbox, if it is to leave that.
pub(super) type Report = (Voted, Option<Ticket>);

/// A vote that has yet to end, and where to report how it does.
pub(super) struct Given {
    pub vote: Vote,
    pub epoch: Epoch,
    /// Whether an earlier run saved it, and so may have got its receipt.
    pub is_resumed: bool,
    pub ended: UnboundedSender<Report>,
}

impl Given {
    pub fn end(self, receipt: Result<Receipt, VoteError>, ticket: Option<Ticket>) {
        let Self {
            vote, epoch, ended, ..
        } = self;
        let voted = Voted {
            vote,
            epoch,
            receipt,
        };
        // The caller need not listen.
        _ = ended.send((voted, ticket));
    }
}

/// Votes that are on their way. They go on if this is dropped, but nobody is told how they end.
pub struct Voting {
    reports: UnboundedReceiver<Report>,
    /// Those of the reports that the caller may still be dealing with.
    in_hand: Vec<Ticket>,
}

impl Voting {
    pub(super) fn new() -> (UnboundedSender<Report>, Self) {
        let ((ended, reports), in_hand) = (unbounded_channel(), Vec::new());
        (ended, Self { reports, in_hand })
    }

    /// The next vote to end. There is none once all have ended, or the fleet has been dropped.
    ///
    /// It counts as reported once the caller asks for another, or drops this. If the fleet stops
    /// before that, the next run reports it again.
    pub async fn next(&mut self) -> Option<Voted> {
        self.in_hand.clear();
        self.receive().await
    }

    /// Waits for all the votes, and returns them in the order in which they ended.
    pub async fn all(mut self) -> Vec<Voted> {
        let mut all = Vec::new();
        self.all_into(&mut all).await;
        all
    }

    /// The same for a wait that may be interrupted and taken up again.
    pub async fn all_into(&mut self, ended: &mut Vec<Voted>) {
        while let Some(voted) = self.receive().await {
            ended.push(voted);
        }
        self.in_hand.clear();
    }

    async fn receive(&mut self) -> Option<Voted> {
        let (voted, ticket) = self.reports.recv().await?;
        self.in_hand.extend(ticket);
        Some(voted)
    }
}
