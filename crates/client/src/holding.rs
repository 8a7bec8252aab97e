//! Holds a vote that is ready before its epoch, in a network that gives time to compute.
//!
//! **A vote leaves once our clock or the validators' says that its epoch is under way, and no failure is final
//! while either says otherwise.** A vote that leaves too soon can be sent again, and one that leaves too late
//! cannot. So only the refusals of f + 1 validators can [set our clock back](crate::vote_time).

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use futures_util::FutureExt;
use tidemark_types::{Epoch, Receipt, RefusalCode};
use tokio::time::{Instant, sleep, timeout};

use crate::timers::{LONGEST_PAUSE, PAUSE, QUICK_LOOK, TOLD_TIME};
use crate::{Client, Failure, Server};

/// How far into an epoch this process sends the votes that it has held, as a share of the epoch. Processes
/// differ, so that they do not all send at once. Within one they agree, so that its requests are merged.
static SENDS_AT: LazyLock<f64> = LazyLock::new(|| rand::random_range(0.02..0.35));

/// The answers to one request, and how many times it asked a validator.
pub(crate) type Tried = (Vec<Result<Receipt, Failure>>, u32);

/// How a try has failed. Each is final in fewer cases than the one before.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Setback {
    /// Validators have refused the vote for good, or denied its key or name.
    Denied,
    /// They are down, busy or behind.
    Passing,
    /// They say that its epoch has not begun.
    TooEarly,
}

impl Setback {
    fn of(why: Failure) -> Option<Self> {
        match why {
            Failure::SecondHash(_) => None,
            Failure::Refused(it) if it.code == RefusalCode::TooEarly => Some(Self::TooEarly),
            _ if why.may_pass() => Some(Self::Passing),
            _ => Some(Self::Denied),
        }
    }
}

impl Client {
    fn epoch_length(&self) -> Duration {
        Duration::from_millis(self.genesis().charter().epoch_ms.into())
    }

    /// Whether the time to compute can explain that an epoch's votes are early. Any other early vote is a
    /// mistake, of which the validators tell. Some chains stamp their blocks a little ahead.
    pub(crate) fn may_hold(&self, epoch: Epoch) -> bool {
        self.genesis().limits().compute_ms > 0
            && self.time_to_blocks_of(epoch) <= self.options.patience.max(self.epoch_length())
    }

    /// No vote waits longer for its epoch, since its block was made before the vote was given.
    fn longest_hold(&self) -> Duration {
        self.epoch_length() * (self.epochs_to_compute() + 2) + self.options.patience
    }

    /// How long it is until a time, by our clock or the validators', whichever is later.
    fn time_until(&self, ms: u64) -> Duration {
        let now_ms = self.vote_ms().max(self.told_ms().unwrap_or(0));
        Duration::from_millis(ms.saturating_sub(now_ms))
    }

    /// How long it is until an epoch begins, if its votes are held until then.
    pub fn time_to_hold(&self, epoch: Epoch) -> Option<Duration> {
        let early = || self.time_until(self.genesis().start_ms(epoch));
        let early = self.may_hold(epoch).then(early);
        early.filter(|&it| !it.is_zero() && it <= self.longest_hold())
    }

    /// Waits until an epoch's votes are due, and returns whether they were early.
    pub(crate) async fn hold(&self, epoch: Epoch) -> bool {
        let start_ms = self.genesis().start_ms(epoch);
        if self.genesis().limits().compute_ms == 0 || start_ms <= self.vote_ms() {
            return false;
        }
        _ = timeout(self.time_until(start_ms), Box::pin(self.ask_the_time())).await;
        if self.time_to_hold(epoch).is_none() {
            return false;
        }
        let due_ms = start_ms + self.epoch_length().mul_f64(*SENDS_AT).as_millis() as u64;
        let left = || self.time_until(due_ms);
        // Either clock may be corrected meanwhile.
        while !left().is_zero() {
            sleep(left().min(PAUSE)).await;
            _ = timeout(left(), Box::pin(self.ask_the_time())).await;
        }
        true
    }

    /// Asks once in half an epoch, until some validator has told the time. Any reply does that, so a
    /// client that votes in each epoch asks only for its first vote.
    pub(crate) async fn ask_the_time(&self) {
        let mut asks_at = self.asks_the_time_at.lock().await;
        if Some(Instant::now()) < *asks_at || self.told_ms().is_some() {
            return;
        }
        let (roster, mut servers) = (self.roster(), self.shuffled_validators());
        // The vote will use that connection too.
        let home = roster.server(self.suspects.choice(self, &roster));
        servers.sort_by_key(|it| !it.is(home));
        let ask =
            |server: Server| async move { server.handovers(self.known.newest()).await.map(Some) };
        let pause = match timeout(QUICK_LOOK, self.first_answer(servers, ask)).await {
            // If that reply had no date, the next would have none either.
            Ok(Ok(_)) => TOLD_TIME,
            _ => self.epoch_length() / 2,
        };
        *asks_at = Some(Instant::now() + pause);
    }

    /// Whether a time may not have come yet, for a vote that was given at `given_at`. While no validator has
    /// replied, our clock may be fast by any amount.
    pub(crate) fn may_be_before(&self, ms: u64, given_at: Instant) -> bool {
        let is_untold = || self.genesis().limits().compute_ms > 0 && !self.has_heard_a_validator();
        given_at.elapsed() <= self.longest_hold() && (self.earliest_ms() < ms || is_untold())
    }

    /// Holds a step of a vote until its epoch, and takes it. It does so again for as long as it may have
    /// failed only because that epoch had not begun. `setback` tells how it failed, unless that is final.
    pub(crate) async fn when_due<T, F: Future<Output = T>>(
        &self,
        epoch: Epoch,
        mut step: impl FnMut() -> F,
        setback: impl Fn(&T) -> Option<Setback>,
    ) -> T {
        let (start_ms, given_at) = (self.genesis().start_ms(epoch), Instant::now());
        loop {
            self.hold(epoch).await;
            let tried_at = Instant::now();
            let outcome = step().await;
            let Some(setback) = setback(&outcome).filter(|_| self.may_hold(epoch)) else {
                return outcome;
            };
            // The try itself may have told the time, so only now can we say when it began.
            let begun_by_ms = start_ms + tried_at.elapsed().as_millis() as u64;
            let early = Duration::from_millis(begun_by_ms.saturating_sub(self.earliest_ms()));
            let soon = PAUSE.min(self.epoch_length() / 4);
            let pause = match setback {
                _ if given_at.elapsed() > self.longest_hold() => return outcome,
                Setback::TooEarly => soon,
                Setback::Passing if self.may_be_before(begun_by_ms, given_at) => soon,
                // Validators count each repeat as wasted work.
                Setback::Denied if !early.is_zero() => (early / 2).clamp(soon, LONGEST_PAUSE),
                _ => return outcome,
            };
            match self.time_to_hold(epoch) {
                // Those who have put the vote off may have retired, and their URLs be in anyone's hands.
                Some(early) if !self.known.crowd.spares_the_log() => {
                    _ = timeout(early, Box::pin(self.known.ask_log_unless_lately())).await;
                }
                Some(_) => {}
                None => sleep(pause).await,
            }
        }
    }

    /// The same for a request for receipts.
    pub(crate) async fn send_when_due<F: Future<Output = Tried>>(
        &self,
        epoch: Epoch,
        send: impl Fn() -> F,
    ) -> Tried {
        let asks = AtomicU32::new(0);
        let send = || send().inspect(|tried| _ = asks.fetch_add(tried.1, Relaxed));
        let setback = |(answers, _): &Tried| {
            let each = answers.iter().map(|it| Setback::of(*it.as_ref().err()?));
            Option::<Vec<_>>::from_iter(each)?.into_iter().max()
        };
        (
            self.when_due(epoch, send, setback).await.0,
            asks.into_inner(),
        )
    }
}
