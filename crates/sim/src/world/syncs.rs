//! When each sync begins, and how long it takes.

use super::World;
use super::host::{Local, SimProcess, Steps};
use tidemark_protocol::SyncTimes;

#[derive(Default)]
pub(super) struct SyncClock {
    pub times: SyncTimes,
    /// When the steps at the head of the queue stop waiting for later ones.
    due_at: Option<u64>,
}

impl World<'_> {
    /// Takes what should be synced now. If the steps at the head of the queue can wait, this schedules
    /// their sync.
    pub(super) fn take_due_steps(&mut self, index: usize) -> Option<Steps> {
        let now = self.agenda.now();
        let SimProcess {
            unsynced,
            sync_clock: clock,
            ..
        } = self.process(index);
        let alone = unsynced.front().filter(|_| unsynced.len() == 1);
        let at = now + alone.map_or(0, |it| it.unsynced.patience_ms(clock.times));
        let earlier = clock.due_at.take();
        let at = at.min(earlier.unwrap_or(at));
        if at > now {
            clock.due_at = Some(at);
            if earlier != Some(at) {
                self.later(at, index, Local::SyncDue);
            }
            return None;
        }
        match unsynced.front_mut()?.unsynced.take_chain(clock.times) {
            Some(unsynced) => Some(Steps {
                unsynced,
                notes: Vec::new(),
            }),
            None => unsynced.pop_front(),
        }
    }

    /// How long a sync takes that begins now.
    pub(super) fn time_sync(&mut self, index: usize) -> u64 {
        let (now, scenario) = (self.agenda.now(), self.scenario);
        let fixed_ms = scenario
            .sync_ms
            .filter(|_| now >= scenario.first_errand_at());
        let ms = fixed_ms.unwrap_or_else(|| self.dice.magnitude(self.network.weather(now).sync_ms));
        self.process(index).sync_clock.times.note(ms);
        ms
    }
}
