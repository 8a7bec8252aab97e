//! Runs the [`RateLimit`] on wasted work for an HTTP server.

use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_admission::{self as admission, Answer, RateLimit, Sign};
use tidemark_http::{Account, RETRY_MS};
use tidemark_types::{BusyReason, Refusal};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

use crate::timers::RELEASE_GAP;

/// The extra memory that a request takes while it is held: its place in the line, and a list of its items.
const HELD_BYTES: usize = 1024;
const HELD_ITEM_BYTES: usize = 16;

type Waker = oneshot::Sender<Result<admission::Deposit, Refusal>>;

/// Takes a deposit from each request.
#[derive(Clone)]
pub struct Deposits {
    limit: Arc<Mutex<RateLimit<Waker>>>,
    origin: Instant,
}

/// A request's [deposit](admission::Deposit). Whoever does the work can return it from any thread,
/// without waking the request. Whatever is left when it is dropped counts as wasted.
pub struct Deposit(admission::Deposit, Account);

impl Deposits {
    /// Lets all clients together waste so many submissions each second.
    pub fn new(per_second: u32) -> Self {
        Self {
            limit: Arc::new(RateLimit::new(per_second).into()),
            origin: Instant::now(),
        }
    }

    /// Takes the deposit for work of this size. A connection without credit may have to wait, or be refused.
    pub async fn take(&self, account: &Account, size: usize) -> Result<Deposit, Refusal> {
        let credit = account.credit();
        let borrow = || self.limit.lock().borrow(self.now(), credit, size);
        let deposit = match credit.pay(size).or_else(borrow) {
            Some(deposit) => deposit,
            None => {
                let _charge = account.charge(HELD_BYTES + HELD_ITEM_BYTES * size);
                let stopping = Err(BusyReason::QueueFull.retry_after(RETRY_MS));
                let outcome = self.hold(account, size).await.unwrap_or(stopping);
                if outcome.is_err() && self.limit.lock().take_strain() {
                    account.strain().note(Sign::Deposit);
                }
                outcome?
            }
        };
        Ok(Deposit(deposit, account.clone()))
    }

    fn hold(
        &self,
        account: &Account,
        size: usize,
    ) -> oneshot::Receiver<Result<admission::Deposit, Refusal>> {
        let (mut limit, (waker, woken)) = (self.limit.lock(), oneshot::channel());
        if !limit.is_holding() {
            tokio::spawn(self.clone().release_all());
        }
        limit.hold(
            self.now(),
            (account.credit(), account.address()),
            size,
            waker,
        );
        woken
    }

    async fn release_all(self) {
        let mut is_holding = true;
        while is_holding {
            sleep(RELEASE_GAP).await;
            let mut limit = self.limit.lock();
            for (waker, outcome) in limit.release(self.now()) {
                // A client that has hung up has cost no work.
                if let Err(Ok(deposit)) = waker.send(outcome) {
                    deposit.refund();
                }
            }
            is_holding = limit.is_holding();
        }
    }

    fn now(&self) -> u64 {
        self.origin.elapsed().as_millis() as u64
    }
}

impl Deposit {
    /// The account of the connection that paid it.
    pub fn account(&self) -> &Account {
        &self.1
    }

    /// Whether its connection had too little credit to pay it.
    pub fn is_borrowed(&self) -> bool {
        self.0.is_borrowed()
    }

    /// Says how many items the request has, if its size was only estimated from its length.
    pub fn covers(&mut self, items: usize) {
        self.0.covers(items);
    }

    /// Returns the share of so many submissions, which have proved genuine and new.
    pub fn repay(&mut self, useful: usize) {
        self.0.repay(useful);
        if useful > 0 {
            self.1.earned();
        }
    }

    /// Returns the share of the submissions that were refused through no fault of theirs.
    pub fn settle(self, answers: &[Answer]) {
        self.0.settle(answers);
    }

    /// Returns all that is left, since no work was done.
    pub fn refund(self) {
        self.0.refund();
    }
}
