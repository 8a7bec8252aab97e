//! Limits the work that clients can waste, on forgeries and replays for example, without slowing the
//! clients that waste none.
//!
//! A server learns whether a request was useful only after checking its signatures. So each request pays
//! a [`Deposit`], which is returned unless the work was wasted. Useful work earns a connection [`Credit`],
//! from which it pays its own deposits, and so never waits. The others borrow from a token bucket that
//! refills at the rate that the server can afford to waste. When that is empty they are *held*.
//!
//! The least overdrawn connection is then served first. But a flood of small requests on new connections
//! would always be ahead of a larger request. So half of the refill goes to a second bucket, which lends first
//! to the address that owes it least, and then to the one that asks for least. To stay ahead there, a flood
//! needs new addresses all the time. Addresses only set that order, so an attacker gains no work by having many, and
//! a connection with credit loses nothing by sharing one with an attacker.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use foldhash::HashMap;
use tidemark_types::{BusyReason, Refusal, RefusalCode};

use crate::Answer;

/// How many wasted submissions clients may send in a second, for each thread that checks signatures. If
/// all are forgeries, finding them takes about a tenth of those threads' time.
pub const WASTE_PER_THREAD: u32 = 1250;
/// The buckets' capacities. Their sum is the most unchecked work that connections without credit can
/// start. The second is enough for the largest request that a client has reason to send.
const CAPACITIES: [i64; 2] = [4096 - 512, 512];
/// That sum.
pub const MOST_LENT: u64 = (CAPACITIES[0] + CAPACITIES[1]) as u64;
/// A bucket counts thousandths of a submission, so that it can refill in each millisecond.
const PARTS: i64 = 1000;
/// The most credit that a connection can save up.
const MAX_CREDIT: i64 = 16_384;
/// The most that a connection can owe. Connections that a proxy shares with an attacker all reach
/// this limit, and among those the smaller requests go first.
const MAX_DEBT: i64 = 1024;
/// Requests up to this size rank equally. Otherwise a flood of the smallest possible requests would
/// outrank every honest one.
const SMALL: i64 = 8;
/// How long a request is held before it is refused. The wait also slows down a flood.
const PATIENCE_MS: u64 = 1000;

/// The addresses' debts to the second bucket are forgotten once there are this many.
const MOST_DEBTORS: usize = 1 << 16;

/// One connection's standing.
#[derive(Default)]
pub struct Credit {
    /// Useful work, less wasted work, less the deposits that it is paying.
    free: AtomicI64,
    /// The deposits that it has borrowed, or is waiting to.
    borrowed: AtomicI64,
}

impl Credit {
    fn change(&self, by: i64) {
        let changed = |free: i64| Some((free + by).clamp(-MAX_DEBT, MAX_CREDIT));
        _ = self.free.fetch_update(Relaxed, Relaxed, changed);
    }

    fn take(&self, size: i64) -> bool {
        let rest = |free| (free >= size).then_some(free - size);
        self.free.fetch_update(Relaxed, Relaxed, rest).is_ok()
    }

    /// Pays the deposit for work of this size, if there is enough credit.
    pub fn pay(self: &Arc<Self>, size: usize) -> Option<Deposit> {
        let size = deposit_for(size);
        self.take(size).then(|| Deposit::new(self, None, size))
    }
}

/// Whether a submission was refused only because the server could not take it just then.
pub fn is_blameless(answer: &Answer) -> bool {
    use RefusalCode::{Busy, NoQuorum, Recovering};
    let is_waste = |it: &Refusal| it.busy == Some(BusyReason::WastedWork);
    (answer.as_ref())
        .is_err_and(|it| matches!(it.code, Busy | NoQuorum | Recovering) && !is_waste(it))
}

fn deposit_for(size: usize) -> i64 {
    size.clamp(1, CAPACITIES[0] as usize) as i64
}

/// A permit to do a request's work. Whatever has not been returned when it is dropped counts as wasted.
pub struct Deposit {
    credit: Arc<Credit>,
    /// The bucket that lent it, unless the connection paid.
    lender: Option<Lender>,
    /// How much has not been returned, and how many of the request's items that stands for.
    left: i64,
    items: i64,
}

struct Lender {
    bucket: Arc<AtomicI64>,
    useful: Arc<AtomicI64>,
    /// What the request's address owes, if the bucket is the second.
    debt: Option<Arc<AtomicI64>>,
}

impl Deposit {
    fn new(credit: &Arc<Credit>, lender: Option<Lender>, size: i64) -> Self {
        Self {
            credit: credit.clone(),
            lender,
            left: size,
            items: size,
        }
    }

    /// Whether its connection had too little credit to pay it.
    pub fn is_borrowed(&self) -> bool {
        self.lender.is_some()
    }

    /// Says how many items the request has, if its size was only estimated from its length.
    pub fn covers(&mut self, items: usize) {
        self.items = items.max(1) as i64;
    }

    /// Returns the share of items that have proved genuine and new, and credits the connection with them.
    pub fn repay(&mut self, useful: usize) {
        let useful = self.give_back(useful);
        self.credit.change(useful);
        if let Some(lender) = &self.lender {
            lender.useful.fetch_add(useful, Relaxed);
        }
    }

    /// Returns the share of the submissions that the server refused through no fault of theirs.
    pub fn settle(mut self, answers: &[Answer]) {
        self.give_back(answers.iter().filter(|it| is_blameless(it)).count());
    }

    /// Returns all that is left, since no work was done.
    pub fn refund(mut self) {
        self.give_back(usize::MAX);
    }

    /// A request never costs more than its deposit, or a bucket could be driven into debt.
    fn give_back(&mut self, items: usize) -> i64 {
        let items = items.min(self.items as usize) as i64;
        let share = self.left * items / self.items.max(1);
        (self.left, self.items) = (self.left - share, self.items - items);
        if let Some(lender) = &self.lender {
            lender.bucket.fetch_add(share * PARTS, Relaxed);
            self.credit.borrowed.fetch_sub(share, Relaxed);
            if let Some(debt) = &lender.debt {
                debt.fetch_sub(share, Relaxed);
            }
        } else {
            self.credit.change(share);
        }
        items
    }
}

impl Drop for Deposit {
    fn drop(&mut self) {
        if self.lender.is_some() && self.left > 0 {
            self.credit.borrowed.fetch_sub(self.left, Relaxed);
            self.credit.change(-self.left);
        }
    }
}

/// A server's two buckets, and the requests that are held. Each of those has a `T`, with which to wake it.
pub struct RateLimit<T> {
    buckets: [Arc<AtomicI64>; 2],
    per_second: i64,
    refilled_at: u64,
    held: BTreeMap<Rank, Held<T>>,
    /// The same requests in the second bucket's order.
    by_address: BTreeSet<(Standing, Rank)>,
    /// What the second bucket has lent to each address, and not got back.
    debts: HashMap<IpAddr, Arc<AtomicI64>>,
    /// For each address, how many requests are held, and their total size.
    addresses: HashMap<IpAddr, (u32, i64)>,
    arrivals: u64,
    /// How many of the submissions that it has lent for have proved genuine and new.
    useful: Arc<AtomicI64>,
    has_shut_out: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    overdraft: i64,
    size: i64,
    /// The base-2 logarithm of how many requests its address had here when it arrived.
    same_address: u32,
    arrival: u64,
}

/// What an address owed, and was asking for in all, when one of its requests arrived.
type Standing = (i64, i64);

struct Held<T> {
    waker: T,
    credit: Arc<Credit>,
    address: IpAddr,
    size: i64,
    since: u64,
    standing: Standing,
    useful_before: i64,
}

impl<T> RateLimit<T> {
    /// Lets all clients together waste so many submissions each second.
    pub fn new(per_second: u32) -> Self {
        Self {
            buckets: [CAPACITIES[0] * PARTS, 0].map(|it| Arc::new(it.into())),
            per_second: per_second.into(),
            refilled_at: 0,
            held: BTreeMap::new(),
            by_address: BTreeSet::new(),
            debts: HashMap::default(),
            addresses: HashMap::default(),
            arrivals: 0,
            useful: Arc::default(),
            has_shut_out: false,
        }
    }

    /// Whether any request is held. If so, [`release`](Self::release) must be called every few milliseconds.
    pub fn is_holding(&self) -> bool {
        !self.held.is_empty()
    }

    /// Lends a deposit to a connection that cannot [pay](Credit::pay), unless it must be [held](Self::hold).
    pub fn borrow(&mut self, now: u64, credit: &Arc<Credit>, size: usize) -> Option<Deposit> {
        let size = deposit_for(size);
        self.refill(now);
        (!self.is_holding() && self.draw(0, size)).then(|| {
            credit.borrowed.fetch_add(size, Relaxed);
            Deposit::new(credit, Some(self.lender(0)), size)
        })
    }

    /// Holds a request until it is [released](Self::release).
    pub fn hold(&mut self, now: u64, from: (&Arc<Credit>, IpAddr), size: usize, waker: T) {
        let ((credit, address), size) = (from, deposit_for(size));
        let borrowed = credit.borrowed.fetch_add(size, Relaxed) + size;
        let debt = self.debt_of(address);
        let (requests, asked) = self.addresses.entry(address).or_default();
        (*requests, *asked, self.arrivals) = (*requests + 1, *asked + size, self.arrivals + 1);
        let rank = Rank {
            overdraft: (borrowed - credit.free.load(Relaxed)).clamp(SMALL, MAX_DEBT),
            size: size.max(SMALL),
            same_address: requests.ilog2(),
            arrival: self.arrivals,
        };
        let held = Held {
            waker,
            credit: credit.clone(),
            address,
            size,
            since: now,
            standing: (debt, *asked),
            useful_before: self.useful.load(Relaxed),
        };
        if size <= CAPACITIES[1] {
            self.by_address.insert((held.standing, rank));
        }
        self.held.insert(rank, held);
    }

    /// The held requests that now have their deposits, or have waited too long. One may also have earned
    /// the credit to pay. So a new connection with thousands of useful requests doubles its pace in each beat.
    pub fn release(&mut self, now: u64) -> Vec<(T, Result<Deposit, Refusal>)> {
        self.refill(now);
        let mut released = Vec::new();
        while let Some((&rank, held)) = self.held.first_key_value()
            && self.draw(0, held.size)
        {
            released.push(self.let_go(rank, Some(0), true));
        }
        while let Some(&(_, rank)) = self.by_address.first()
            && self.draw(1, self.held[&rank].size)
        {
            released.push(self.let_go(rank, Some(1), true));
        }
        let leaving = self.held.iter().filter_map(|(rank, held)| {
            let has_paid = held.credit.take(held.size);
            (has_paid || held.since + PATIENCE_MS <= now).then_some((*rank, has_paid))
        });
        for (rank, has_paid) in Vec::from_iter(leaving) {
            released.push(self.let_go(rank, None, has_paid));
        }
        released
    }

    fn let_go(
        &mut self,
        rank: Rank,
        bucket: Option<usize>,
        is_paid: bool,
    ) -> (T, Result<Deposit, Refusal>) {
        let held = self.held.remove(&rank).expect("it is held");
        self.by_address.remove(&(held.standing, rank));
        if let Some((requests @ 2.., asked)) = self.addresses.remove(&held.address) {
            (self.addresses).insert(held.address, (requests - 1, asked - held.size));
        }
        if bucket.is_none() {
            held.credit.borrowed.fetch_sub(held.size, Relaxed);
        }
        self.has_shut_out |= !is_paid && self.deserved_better(rank, &held);
        let lender = bucket.map(|bucket| Lender {
            debt: (bucket == 1).then(|| self.add_debt(held.address, held.size)),
            ..self.lender(bucket)
        });
        let deposit = is_paid.then(|| Deposit::new(&held.credit, lender, held.size));
        let refusal = BusyReason::WastedWork.retry_after(PATIENCE_MS);
        (held.waker, deposit.ok_or(refusal))
    }

    /// Whether a refused request shows that honest ones are refused too. That is so if none could have
    /// ranked higher. It is also so if it has wasted nothing, and useful work was what kept the buckets empty.
    fn deserved_better(&self, rank: Rank, held: &Held<T>) -> bool {
        let useful = self.useful.load(Relaxed) - held.useful_before;
        (rank.overdraft, rank.size, rank.same_address) == (SMALL, SMALL, 0)
            && self.debt_of(held.address) == 0
            || held.credit.free.load(Relaxed) >= 0 && 2 * useful >= CAPACITIES.iter().sum()
    }

    fn lender(&self, bucket: usize) -> Lender {
        Lender {
            bucket: self.buckets[bucket].clone(),
            useful: self.useful.clone(),
            debt: None,
        }
    }

    fn debt_of(&self, address: IpAddr) -> i64 {
        self.debts.get(&address).map_or(0, |it| it.load(Relaxed))
    }

    fn add_debt(&mut self, address: IpAddr, size: i64) -> Arc<AtomicI64> {
        if self.debts.len() == MOST_DEBTORS {
            self.debts.clear();
        }
        let debt = self.debts.entry(address).or_default();
        debt.fetch_add(size, Relaxed);
        debt.clone()
    }

    /// Whether a refusal since the last call has been a [sign](crate::Sign::Deposit) of strain.
    pub fn take_strain(&mut self) -> bool {
        std::mem::take(&mut self.has_shut_out)
    }

    fn refill(&mut self, now: u64) {
        let ms = now.saturating_sub(self.refilled_at).min(u32::MAX.into()) as i64;
        self.refilled_at = self.refilled_at.max(now);
        for (bucket, capacity) in self.buckets.iter().zip(CAPACITIES) {
            bucket.fetch_add(ms * self.per_second / 2, Relaxed);
            bucket.fetch_min(capacity * PARTS, Relaxed);
        }
    }

    /// Only this takes from a bucket, so the balance cannot fall between the two steps.
    fn draw(&self, bucket: usize, size: i64) -> bool {
        let is_enough = self.buckets[bucket].load(Relaxed) >= size * PARTS;
        self.buckets[bucket].fetch_sub(i64::from(is_enough) * size * PARTS, Relaxed);
        is_enough
    }
}
