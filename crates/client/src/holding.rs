//! Holds a vote that is ready before its epoch, in a network that gives time to compute.
//!
//! **A vote leaves once our clock or the validators' says that its epoch is under way, and it is not given up
//! while either says otherwise.** A vote that leaves too soon can be sent again, and one that leaves too late
//! cannot. So the validators' time needs no proof: it can only hasten a vote.

use std::sync::LazyLock;
use std::time::Duration;

use tidemark_types::{Epoch, Receipt, RefusalCode};
use tokio::time::{Instant, sleep, timeout};

use crate::timers::{PAUSE, QUICK_LOOK, TOLD_TIME};
use crate::{Client, Failure, Server, unix_ms};

/// How far into an epoch this process sends the votes that it has held, as a share of the epoch. Processes
/// differ, so that they do not all send at once. Within one they agree, so that its requests are merged.
static SENDS_AT: LazyLock<f64> = LazyLock::new(|| rand::random_range(0.02..0.35));

/// The answers to one request, and how many times it asked a validator.
pub(crate) type Tried = (Vec<Result<Receipt, Failure>>, u32);

impl Client {
    /// The time now, by the median of the validators that have lately replied.
    pub(crate) fn told_ms(&self) -> Option<u64> {
        let mut times = Vec::from_iter(self.roster().validators().filter_map(|it| it.1.time_ms()));
        times.sort_unstable();
        times.get(times.len() / 2).copied()
    }

    /// The time by our clock or the validators', whichever is later.
    pub(crate) fn latest_ms(&self) -> u64 {
        unix_ms().max(self.told_ms().unwrap_or(0))
    }

    fn epoch_length(&self) -> Duration {
        Duration::from_millis(self.genesis().charter().epoch_ms.into())
    }

    /// Whether the time to compute can explain that an epoch's votes are early. Any other early vote is a
    /// mistake, of which the validators tell. Some chains stamp their blocks a little ahead.
    pub(crate) fn may_hold(&self, epoch: Epoch) -> bool {
        self.genesis().limits().compute_ms > 0
            && self.time_to_blocks_of(epoch) <= self.options.patience.max(self.epoch_length())
    }

    /// How long it is until an epoch begins, if its votes are held until then.
    pub fn time_to_hold(&self, epoch: Epoch) -> Option<Duration> {
        let early_ms = || (self.genesis().start_ms(epoch)).saturating_sub(self.latest_ms());
        let early = self.may_hold(epoch).then(early_ms).filter(|&it| it > 0);
        early.map(Duration::from_millis)
    }

    /// Waits until an epoch's votes are due, and returns whether they were early.
    pub(crate) async fn hold(&self, epoch: Epoch) -> bool {
        let start_ms = self.genesis().start_ms(epoch);
        let early = Duration::from_millis(start_ms.saturating_sub(unix_ms()));
        if early.is_zero() || self.genesis().limits().compute_ms == 0 {
            return false;
        }
        _ = timeout(early, Box::pin(self.ask_the_time())).await;
        if self.time_to_hold(epoch).is_none() {
            return false;
        }
        let due_ms = start_ms + self.epoch_length().mul_f64(*SENDS_AT).as_millis() as u64;
        let left = || Duration::from_millis(due_ms.saturating_sub(self.latest_ms()));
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

    /// Holds a request for an epoch, and sends it. It does so again for as long as that may have failed only
    /// because one of the clocks is ahead.
    pub(crate) async fn send_when_due<F: Future<Output = Tried>>(
        &self,
        epoch: Epoch,
        send: impl Fn() -> F,
    ) -> Tried {
        let (longest_hold, mut asks) = (self.epoch_length() * (self.epochs_to_compute() + 2), 0);
        let give_up_at = Instant::now() + longest_hold + self.options.patience;
        loop {
            self.hold(epoch).await;
            let began_early = unix_ms() < self.genesis().start_ms(epoch);
            let (answers, more) = send().await;
            asks += more;
            let was_early = |answer: &Result<_, Failure>| match answer {
                Ok(_) => false,
                Err(Failure::Refused(it)) if it.code == RefusalCode::TooEarly => true,
                Err(why) => began_early && why.may_pass(),
            };
            let is_final = answers.iter().any(Result::is_ok) || !answers.iter().any(was_early);
            if is_final || !self.may_hold(epoch) || Instant::now() > give_up_at {
                return (answers, asks);
            }
            sleep(PAUSE.min(self.epoch_length() / 4)).await;
        }
    }
}
