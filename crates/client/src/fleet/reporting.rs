//! Tells the caller how each vote ended. Only then does the vote leave the store's outbox, so a crash
//! can repeat a report, but cannot lose one.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use tidemark_types::{Epoch, Receipt};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::Instant;

use super::store::{Ticket, Told};
use super::{Vote, VoteError, Voted};

/// How a vote ended, and its place in the outbox, if it is to leave that.
type Report = (Voted, Option<Held>);

/// A ticket that is handed in when it is dropped, unless the caller is owed its report.
struct Held(Ticket, Arc<AtomicBool>);

impl Drop for Held {
    fn drop(&mut self) {
        if !self.1.load(SeqCst) {
            self.0.hand_in();
        }
    }
}

/// The way to one [`Voting`].
#[derive(Clone)]
pub(super) struct Reporter {
    reports: UnboundedSender<Report>,
    is_owed: Arc<AtomicBool>,
}

/// A vote that has yet to end, and where to report how it does.
pub(super) struct Given {
    pub vote: Vote,
    pub epoch: Epoch,
    /// Whether it is taken up again, after a restart or a rescue, and so may have been sent.
    pub is_resumed: bool,
    /// When it was given, or this run took it up.
    pub at: Instant,
    pub ended: Reporter,
}

impl Given {
    pub fn new(vote: Vote, epoch: Epoch, is_resumed: bool, ended: &Reporter) -> Self {
        let (at, ended) = (Instant::now(), ended.clone());
        Self {
            vote,
            epoch,
            is_resumed,
            at,
            ended,
        }
    }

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
        _ = ended
            .reports
            .send((voted, ticket.map(|it| Held(it, ended.is_owed))));
    }
}

/// Votes that are on their way. They go on if this is dropped, but nobody is told how they end.
pub struct Voting {
    reports: UnboundedReceiver<Report>,
    /// Those of the reports that the caller may still be dealing with.
    in_hand: Vec<Held>,
    /// Whether the caller has begun to wait for them all, and has yet to get them.
    is_owed: Arc<AtomicBool>,
}

impl Voting {
    pub(super) fn new() -> (Reporter, Self) {
        let ((ended, reports), in_hand) = (unbounded_channel(), Vec::new());
        let is_owed = Arc::<AtomicBool>::default();
        let reporter = Reporter {
            reports: ended,
            is_owed: is_owed.clone(),
        };
        (
            reporter,
            Self {
                reports,
                in_hand,
                is_owed,
            },
        )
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
        self.acknowledge();
        all
    }

    /// The same for a wait that may be interrupted and taken up again. The next run reports these
    /// votes again, unless the caller [acknowledges](Self::acknowledge) them.
    pub async fn all_into(&mut self, ended: &mut Vec<Voted>) {
        self.is_owed.store(true, SeqCst);
        while let Some(voted) = self.receive().await {
            ended.push(voted);
        }
    }

    /// Says that the caller has all the reports.
    pub fn acknowledge(&mut self) {
        self.is_owed.store(false, SeqCst);
        self.in_hand.clear();
    }

    /// Does what dropping it does, although others may still refer to it.
    pub fn abandon(&mut self) {
        *self = Self::new().1;
    }

    /// Stands in for a caller who was told that these votes are undecided, and is owed only their receipts.
    pub(super) async fn keep_only_receipts(mut self) {
        while let Some((voted, held)) = self.reports.recv().await {
            if let (Ok(_), Some(mut held)) = (voted.receipt, held) {
                held.0.2 = Told::NotItsReceipt;
            }
        }
    }

    async fn receive(&mut self) -> Option<Voted> {
        let (voted, ticket) = self.reports.recv().await?;
        self.in_hand.extend(ticket);
        Some(voted)
    }
}
