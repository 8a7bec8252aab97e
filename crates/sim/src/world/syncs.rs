//! When each sync begins, and how long it takes.

use super::World;
use super::host::{Local, SimProcess};
use tidemark_protocol::SyncTimes;

#[derive(Default)]
pub(super) struct SyncClock {
    times: SyncTimes,
    /// When the steps at the head of the queue stop waiting for later ones.
    due_at: Option<u64>,
    busy_until: u64,
}

impl World<'_> {
    /// Whether the steps at the head of the queue should be synced now. If not, this schedules that.
    pub(super) fn is_sync_due(&mut self, index: usize) -> bool {
        let now = self.agenda.now();
        let SimProcess {
            unsynced,
            sync_clock: clock,
            ..
        } = self.process(index);
        let alone = unsynced.front().filter(|_| unsynced.len() == 1);
        let at = now + alone.map_or(0, |it| it.unsynced.patience_ms(clock.times));
        let earlier = clock.due_at.take();
        let at = at.min(earlier.unwrap_or(at)).max(clock.busy_until);
        if at > now {
            clock.due_at = Some(at);
            if earlier != Some(at) {
                self.later(at, index, Local::SyncDue);
            }
        }
        at <= now
    }

    /// How long a sync takes that begins now.
    pub(super) fn time_sync(&mut self, index: usize, has_batches: bool) -> u64 {
        let (now, scenario) = (self.agenda.now(), self.scenario);
        let fixed_ms = scenario
            .sync_ms
            .filter(|_| now >= scenario.first_errand_at());
        let ms = fixed_ms.unwrap_or_else(|| self.dice.magnitude(self.network.weather(now).sync_ms));
        let clock = &mut self.process(index).sync_clock;
        clock.times.note(ms);
        // A batch is shown once the archive has it. The write-ahead log and the key folder follow, side by side.
        if has_batches && fixed_ms.is_some() {
            clock.busy_until = now + 2 * ms;
        }
        ms
    }
}
