//! What a lone client does without, because a large crowd would do it at the same moment.
//!
//! Whatever makes one client open a connection makes hundreds of thousands do so, and their handshakes then
//! keep the next votes waiting. Only a vote is that urgent. So a member of a crowd takes turns for any other
//! connection, to a validator or to the anchor log. See journal/patient-outcomes.md.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use crate::timers::{CONFIRMING_GAP, CROWD_PATIENCE, FRESH, LOG_CALL_GAP};

/// One client's part in the crowd.
#[derive(Default)]
pub(crate) struct Crowd {
    state: Mutex<State>,
    /// Changes whenever a validator has given a receipt, or has been found in a silent one's place.
    pub served: watch::Sender<()>,
}

#[derive(Default)]
struct State {
    /// Whether it last voted as a lone client in a large crowd. Readers and fleets are few, and never wait.
    is_member: bool,
    /// When it was last served, or pinged its validator.
    in_touch_at: Option<Instant>,
    /// When it may next open a connection for an outcome.
    calls_at: Option<Instant>,
    /// When it may next ask the anchor log whether the committee has left.
    asks_log_at: Option<Instant>,
    /// When it may ask the log about the old outcomes that it holds.
    confirms_at: Option<Instant>,
}

/// How long a member waits for its own validator. Each draws its own time.
pub(crate) fn patience() -> Duration {
    CROWD_PATIENCE.mul_f64(rand::random_range(1.0..1.5))
}

/// How long a member waits for its turn at the anchor log, which can answer all these voters meanwhile.
pub(crate) fn wait_for_the_log(voters: u32) -> Duration {
    FRESH + (LOG_CALL_GAP * voters).mul_f64(rand::random())
}

impl Crowd {
    pub fn is_member(&self) -> bool {
        self.state.lock().is_member
    }

    pub fn set_member(&self, is_member: bool) {
        self.state.lock().is_member = is_member;
    }

    pub fn note_served(&self) {
        self.state.lock().in_touch_at = Some(Instant::now());
        self.served.send_replace(());
    }

    /// Notes a proof that most validators have no quorum, which is then most likely what holds up an outcome.
    pub fn note_outage(&self) {
        self.state.lock().calls_at = Some(Instant::now() + patience());
    }

    /// Whether it has been out of touch for so long. The caller must then ping, for all the outcomes that it awaits.
    pub fn breaks_a_silence_of(&self, time: Duration) -> bool {
        let (at, now) = (&mut self.state.lock().in_touch_at, Instant::now());
        let long_ago = at.as_mut().filter(|at| now - **at >= time);
        long_ago.map(|at| *at = now).is_some()
    }

    /// Waits until it may ask the anchor log about an old outcome. All that it holds share one turn.
    pub async fn turn_to_confirm(&self, voters: u32) {
        let at = {
            let (at, now) = (&mut self.state.lock().confirms_at, Instant::now());
            let drawn = now + (CONFIRMING_GAP * voters).mul_f64(rand::random());
            *at.insert(at.filter(|at| now < *at).unwrap_or(drawn))
        };
        sleep_until(at).await;
    }

    /// Waits until it may open a connection for an outcome, however many outcomes it awaits.
    pub async fn turn_to_call(&self) {
        loop {
            let at = {
                let (calls_at, now) = (&mut self.state.lock().calls_at, Instant::now());
                match calls_at.filter(|at| now < *at) {
                    Some(at) => at,
                    None => return *calls_at = Some(now + patience()),
                }
            };
            sleep_until(at).await;
        }
    }

    /// Notes that it has heard the committee, or has called the anchor log.
    pub fn put_off_the_log(&self, voters: u32) {
        self.state.lock().asks_log_at = Some(Instant::now() + wait_for_the_log(voters));
    }

    /// Whether it must bear with silent validators, and not ask the anchor log whether they have left.
    pub fn spares_the_log(&self) -> bool {
        let state = self.state.lock();
        state.is_member && Some(Instant::now()) < state.asks_log_at
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn calls_for_outcomes_wait_until_the_proofs_of_an_outage_stop() {
        let crowd = Crowd::default();
        for _ in 0..10 {
            crowd.note_outage();
            assert!(
                timeout(CROWD_PATIENCE / 2, crowd.turn_to_call())
                    .await
                    .is_err()
            );
        }
        assert!(timeout(CROWD_PATIENCE, crowd.turn_to_call()).await.is_ok());
    }
}
