//! Measures which validators are nearest to a client, once in each era.

use std::future::ready;
use std::sync::Arc;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::{sleep, timeout};

use crate::timers::{QUICK_LOOK, REST};
use crate::{Client, EraRoster};

impl Client {
    /// Measures which validators are nearest, which takes two seconds at most. A client that is left
    /// to choose does that by itself, within ten minutes of its first request, and until then chooses
    /// among all. Call this if its first requests matter.
    pub async fn survey(&self) {
        self.roster().survey().await;
    }
}

impl EraRoster {
    /// Has the validators measured in the background, unless that is in hand. The pause spares a
    /// program that submits only once, and spreads out the handshakes of all clients after a handover.
    pub(crate) fn plan_survey(self: &Arc<Self>) {
        self.nearest.lock().get_or_insert_with(|| {
            let roster = Arc::downgrade(self);
            tokio::spawn(async move {
                sleep(REST.mul_f32(rand::random_range(1.0..25.0))).await;
                if let Some(roster) = roster.upgrade() {
                    roster.survey().await;
                }
            });
            Arc::default()
        });
    }

    /// Calls every validator at once, and notes the order of their answers.
    async fn survey(&self) {
        let call = |validator| async move {
            let answer = timeout(QUICK_LOOK, self.server(validator).greet()).await;
            (answer == Ok(true)).then_some(validator)
        };
        let calls: FuturesUnordered<_> = self.committee().members().map(call).collect();
        let nearest: Vec<_> = calls.filter_map(ready).collect().await;
        // Otherwise the first few to be back after an outage would get every client.
        let is_enough = nearest.len() >= self.committee().quorum();
        *self.nearest.lock() = is_enough.then(|| nearest.into());
    }
}
