//! Decides when a TLS handshake may begin.
//!
//! A handshake costs as much as several requests, and brings more work. If it went ahead of the work
//! that has been admitted, those clients would give up and make handshakes elsewhere, and so feed the
//! overload. So handshakes queue, and slow down while there is a backlog. They never stop, or whoever
//! kept up a backlog could lock newcomers out. See journal/serving.md.

use std::time::Duration;

use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::task::yield_now;
use tokio::time::sleep;

use crate::timers::{HANDSHAKE_GAP, SHORT_BACKLOG};

/// One turn for each thread.
pub(crate) struct Handshakes(Semaphore);

impl Handshakes {
    pub fn new() -> Self {
        Self(Semaphore::new(Handle::current().metrics().num_workers()))
    }

    /// Waits for a turn, and says whether the handshake is still wanted then. One that is not delays nobody.
    pub async fn wait(&self, is_wanted: impl Fn() -> bool, backlog: impl Fn() -> Duration) -> bool {
        let _turn = self.0.acquire().await;
        if !is_wanted() {
            return false;
        }
        match backlog() > SHORT_BACKLOG {
            true => sleep(HANDSHAKE_GAP).await,
            // The requests that are ready on this thread go first.
            false => yield_now().await,
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use tokio::time::Instant;

    use super::*;

    /// How long 100 handshakes wait, if only so many are still wanted.
    async fn time_for(wanted: usize, backlog: Duration) -> Duration {
        let (handshakes, start) = (Handshakes::new(), Instant::now());
        let turns =
            join_all((0..100).map(|number| handshakes.wait(move || number < wanted, || backlog)));
        assert_eq!(turns.await.iter().filter(|it| **it).count(), wanted);
        start.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn a_backlog_slows_handshakes_and_never_stops_them() {
        assert_eq!(time_for(100, SHORT_BACKLOG).await, Duration::ZERO);
        assert_eq!(time_for(100, Duration::MAX).await, 100 * HANDSHAKE_GAP);
    }

    #[tokio::test(start_paused = true)]
    async fn clients_that_have_left_take_none_of_the_newcomers_share() {
        assert_eq!(time_for(3, Duration::MAX).await, 3 * HANDSHAKE_GAP);
    }
}
