//! The queue of parcels that are waiting for a worker to [check](crate::check) them.
//!
//! Each peer has a bounded queue of its own, and the queues are served in turn, so a peer that
//! floods us delays only itself. Small tasks from all peers are verified in one batch, which is
//! much cheaper. A large task, or one peer's backlog, runs by itself on another thread, so that small
//! tasks never wait behind it.

use std::collections::VecDeque;

use tidemark_types::{Epoch, Height, ParcelHeader, ValidatorId, ValidatorSet};

use crate::beat::{self, WORTH_A_PARCEL};
use crate::check::{Checked, Purpose, Task, Track, Unchecked};
use crate::context::Context;
use crate::job::Work;
use crate::message::Pull;

/// The most work that one peer may add to a shared batch, counted in signature checks.
const LIGHT: usize = 512;
/// The most of one peer's tasks that run together on a thread of their own, counted likewise. A job's
/// result waits for a step, so with one task to a job, a slow driver would leave the workers idle.
const HEAVY: usize = 8 * LIGHT;

pub(crate) struct CheckQueue {
    queues: Vec<TaskQueue>,
    /// The peers that have a task in a running job. Their next tasks must wait, so that each peer's
    /// parcels stay in order.
    busy: ValidatorSet,
    light_running: bool,
    heavy_slots: usize,
    /// The index of the peer that is first in line for the next heavy job.
    turn: usize,
}

#[derive(Default)]
struct TaskQueue {
    /// The waiting tasks, each with the time at which it arrived, or of the beat that it waits for.
    tasks: VecDeque<(u64, Task)>,
    size: usize,
    /// The arrival time of the task that was last taken from this queue.
    taken: u64,
    /// When the waiting tasks should be in a job.
    due_at: u64,
    /// How long the peer says that its parcels may wait.
    spare_ms: u64,
    /// When a parcel may next be [hurried](Self::hurries).
    hurries_from: u64,
}

impl TaskQueue {
    /// Whether a parcel that comes now should wait for no others, because its owner cannot spare the
    /// time. An honest owner packs once a beat, and a liar must not get a sync for each of many parcels.
    fn hurries(&mut self, cx: &Context) -> bool {
        let hurries = beat::is_worth_waiting(cx)
            && self.spare_ms < cx.tuning.gather_ms()
            && self.hurries_from <= cx.now;
        if hurries {
            self.hurries_from = cx.now + cx.tuning.fill_ms / 2;
        }
        hurries
    }

    /// Whether the next task is too large for a shared batch.
    fn is_heavy(&self) -> bool {
        self.tasks
            .front()
            .is_some_and(|(_, it)| it.weight() > LIGHT)
    }

    /// Whether a task has been waiting since then, and a shared batch would not clear the queue.
    fn is_behind(&self, since: u64) -> bool {
        let mut weights = self.tasks.iter().map(|(_, it)| it.weight());
        self.tasks.front().is_some_and(|(came, _)| *came <= since)
            && weights.try_fold(LIGHT, usize::checked_sub).is_none()
    }

    fn pop_if(&mut self, take: impl FnOnce(usize) -> bool) -> Option<Task> {
        let (came, task) = self.tasks.pop_front_if(|(_, first)| take(first.weight()))?;
        self.taken = came;
        self.size -= task.size();
        Some(task)
    }
}

impl CheckQueue {
    pub fn new(cx: &Context, workers: usize) -> Self {
        Self {
            queues: cx
                .committee()
                .members()
                .map(|_| TaskQueue::default())
                .collect(),
            busy: ValidatorSet::EMPTY,
            light_running: false,
            heavy_slots: workers.saturating_sub(1).max(1),
            turn: 0,
        }
    }

    /// Whether a peer's queue has room for more. The limit is large enough for all that an honest
    /// peer can send ahead.
    pub fn has_room(&self, cx: &Context, peer: ValidatorId) -> bool {
        let limits = cx.limits();
        let stream = limits.lead_submissions + limits.parcel_submissions + 2 * limits.lane_parcels;
        self.queues[peer.index()].size
            <= (limits.window * stream) as usize + 8 * Pull::MOST_SUBMISSIONS
    }

    /// Notes how much time a peer has to [spare](beat::spare_ms).
    pub fn set_spare(&mut self, peer: ValidatorId, spare_ms: u64) {
        self.queues[peer.index()].spare_ms = spare_ms;
    }

    pub fn spare_ms(&self, peer: ValidatorId) -> u64 {
        self.queues[peer.index()].spare_ms
    }

    /// Whether a parcel has been [hurried](TaskQueue::hurries) since about the last heartbeat.
    pub fn has_hurried(&self, cx: &Context) -> bool {
        (self.queues.iter()).any(|it| cx.now < it.hurries_from + cx.tuning.heartbeat_ms)
    }

    pub fn push(&mut self, cx: &Context, task: Task) {
        // Validators pack at the same moments, so it pays to wait briefly for more pushed parcels.
        // But a closing parcel, a pulled one or a recheck may be holding up the agreement.
        let urgent = !matches!(task.purpose, Purpose::Push { .. })
            || task.parcels.iter().any(|it| it.parcel.header().closes);
        let queue = &mut self.queues[task.from.index()];
        let left_ms = cx.genesis.cutoff_ms(task.epoch).saturating_sub(cx.unix_ms);
        let is_small = task.size() < WORTH_A_PARCEL;
        let (came, due_at) = match beat::next_within(cx, queue.spare_ms.min(left_ms)) {
            _ if urgent => (cx.now, cx.now),
            Some(wait_ms) if is_small => (cx.now + wait_ms, cx.now + wait_ms),
            None if is_small && queue.hurries(cx) => (cx.now, cx.now),
            _ => (cx.now, cx.now + cx.tuning.gather_ms()),
        };
        if queue.tasks.is_empty() || due_at < queue.due_at {
            queue.due_at = due_at;
        }
        queue.size += task.size();
        // Our digest cannot be sealed until its epoch's rechecks are done, so they overtake whatever
        // else the peer has sent. They keep the older arrival time, which measures the backlog.
        let is_recheck = |task: &Task| matches!(task.purpose, Purpose::Recheck);
        let is_overtaken = |(_, it): &(u64, Task)| !is_recheck(it) || it.epoch > task.epoch;
        match is_recheck(&task).then(|| queue.tasks.iter().position(is_overtaken)) {
            Some(Some(place)) => queue.tasks.insert(place, (queue.tasks[place].0, task)),
            _ => queue.tasks.push_back((came, task)),
        }
    }

    /// Takes the parcels that are now held out of the large answers that are waiting. Many holders may
    /// have been asked for the same parcels, and one copy is enough to check.
    pub fn drop_copies(&mut self, epoch: Epoch, is_held: impl Fn(&ParcelHeader) -> bool) {
        for queue in &mut self.queues {
            for (_, task) in &mut queue.tasks {
                let is_answer = matches!(task.purpose, Purpose::Pull(_) | Purpose::Haul(..));
                if is_answer && task.epoch == epoch && task.weight() > LIGHT {
                    queue.size -= task.size();
                    task.parcels.retain(|it| !is_held(it.parcel.header()));
                    queue.size += task.size();
                }
            }
        }
    }

    /// Drops the rechecks of a lane's parcels below `valid`, since a certificate has overtaken them.
    pub fn drop_rechecks(&mut self, lane: ValidatorId, epoch: Epoch, valid: Height) {
        self.queues[lane.index()].tasks.retain(|(_, task)| {
            let is_needed = |it: &Unchecked| it.parcel.header().height >= valid;
            let is_recheck = matches!(task.purpose, Purpose::Recheck) && task.epoch == epoch;
            !is_recheck || task.parcels.iter().any(is_needed)
        });
    }

    /// Drops all of a peer's waiting tasks.
    pub fn clear(&mut self, peer: ValidatorId) {
        let queue = &mut self.queues[peer.index()];
        *queue = TaskQueue {
            taken: queue.taken,
            ..TaskQueue::default()
        };
    }

    /// How long parcels are waiting to be checked. This is the (f+1)-th longest wait among the
    /// peers, so f peers that flood their own queues cannot raise it.
    pub fn backlog_ms(&self, cx: &Context) -> u64 {
        let oldest = |peer: ValidatorId| match &self.queues[peer.index()] {
            queue if self.busy.contains(peer) => Some(queue.taken),
            queue => queue.tasks.front().map(|(came, _)| *came),
        };
        let mut arrivals: Vec<_> = cx.peers().iter().filter_map(oldest).collect();
        arrivals.sort_unstable();
        arrivals
            .get(cx.committee().faults())
            .map_or(0, |came| cx.now.saturating_sub(*came))
    }

    /// Starts whatever jobs are due, as far as there is room.
    pub fn dispatch(&mut self, cx: &mut Context) {
        let free = (cx.peers() - self.busy)
            .iter()
            .map(|it| &self.queues[it.index()]);
        let waiting = free.filter(|queue| !queue.tasks.is_empty());
        let Some(due_at) = waiting.map(|queue| queue.due_at).min() else {
            return;
        };
        let last_beat = cx.now.saturating_sub(cx.tuning.fill_ms);
        self.dispatch_heavy(cx, |queue| queue.is_behind(last_beat), HEAVY);
        if !self.light_running && cx.due(due_at) {
            self.dispatch_light(cx);
        }
        self.dispatch_heavy(cx, TaskQueue::is_heavy, 0);
    }

    fn dispatch_light(&mut self, cx: &mut Context) {
        let mut batch = Vec::new();
        for peer in (cx.peers() - self.busy).iter() {
            let (queue, mut room) = (&mut self.queues[peer.index()], LIGHT);
            while queue.due_at <= cx.now + cx.tuning.gather_ms()
                && let Some(task) = queue.pop_if(|weight| weight <= room)
            {
                room -= task.weight();
                self.busy.insert(peer);
                batch.push(task);
            }
        }
        if !batch.is_empty() {
            self.light_running = true;
            cx.start(Work::CheckParcels(Track::Light, batch));
        }
    }

    /// Gives each `chosen` peer a job for its next task, and for more while they weigh at `most` this.
    fn dispatch_heavy(
        &mut self,
        cx: &mut Context,
        chosen: impl Fn(&TaskQueue) -> bool,
        most: usize,
    ) {
        let (first, size) = (self.turn, self.queues.len());
        for index in (first..size).chain(0..first) {
            let (peer, queue) = (ValidatorId(index as u8), &mut self.queues[index]);
            if self.heavy_slots > 0 && !self.busy.contains(peer) && chosen(queue) {
                let (mut batch, mut weight) = (Vec::new(), 0);
                while let Some(task) = queue.pop_if(|more| weight == 0 || weight + more <= most) {
                    weight += task.weight();
                    batch.push(task);
                }
                self.heavy_slots -= 1;
                self.busy.insert(peer);
                self.turn = (index + 1) % size;
                cx.start(Work::CheckParcels(Track::Heavy, batch));
            }
        }
    }

    pub fn finished(&mut self, track: Track, checked: &[Checked]) {
        self.busy = self.busy - checked.iter().map(|checked| checked.task.from).collect();
        match track {
            Track::Light => self.light_running = false,
            Track::Heavy => self.heavy_slots += 1,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{Network, claim};
    use crate::job::JobResult;

    fn pushed(network: &Network, from: u8, closes: bool) -> Task {
        let parcel = network.parcel(None, &[claim(0, 0, 0)]);
        let parcel = network.edit(&parcel, |it| it.signed.header.closes = closes);
        let parcels = vec![Unchecked {
            parcel: parcel.shared(),
            signatures: Vec::new(),
            registry: network.genesis.registry().clone(),
        }];
        Task {
            from: ValidatorId(from),
            epoch: Epoch(0),
            purpose: Purpose::Push { in_full: false },
            parcels,
        }
    }

    /// When each job starts, and whose tasks it has. Each parcel comes at 10 ms, from a peer that has
    /// so much time to spare, and may close its lane.
    fn jobs_for(parcels: &[(u8, u64, bool)], step_ms: usize) -> Vec<(u64, Vec<u8>)> {
        let network = Network::new();
        let cx = &mut network.context();
        let mut queue = CheckQueue::new(cx, 2);
        (cx.now, cx.unix_ms) = (10, 10);
        for &(from, spare_ms, closes) in parcels {
            queue.set_spare(ValidatorId(from), spare_ms);
            queue.push(cx, pushed(&network, from, closes));
        }
        let job_at = |now| {
            (cx.now, cx.unix_ms) = (now, now);
            assert!(step_ms > 1 || queue.backlog_ms(cx) <= cx.tuning.gather_ms());
            queue.dispatch(cx);
            let JobResult::Parcels(track, checked) = cx.out.jobs.pop()?.run().0 else {
                unreachable!("nothing else is started here")
            };
            queue.finished(track, &checked);
            Some((now, checked.iter().map(|it| it.task.from.0).collect()))
        };
        (10..200).step_by(step_ms).filter_map(job_at).collect()
    }

    #[test]
    fn parcels_with_time_to_spare_wait_for_a_beat_and_are_no_backlog() {
        let jobs = jobs_for(&[(0, 80, false), (1, 75, false), (2, 0, false)], 1);
        assert_eq!(jobs, [(15, vec![2]), (80, vec![0, 1])]);
    }

    #[test]
    fn a_parcel_with_no_time_to_spare_is_checked_at_once_but_only_twice_a_beat() {
        let network = Network::of(16);
        let cx = &mut network.context();
        let mut queue = CheckQueue::new(cx, 2);
        let waits = [(1, 0), (2, 0), (21, 0), (41, 10)].map(|(now, spare_ms)| {
            (cx.now, cx.unix_ms) = (now, now);
            queue.set_spare(ValidatorId(0), spare_ms);
            queue.push(cx, pushed(&network, 0, false));
            queue.queues[0].pop_if(|_| true);
            queue.queues[0].due_at - now
        });
        assert_eq!(waits, [0, 5, 0, 5]);
        assert!(queue.has_hurried(cx));
        cx.now += cx.tuning.heartbeat_ms;
        assert!(!queue.has_hurried(cx));
    }

    #[test]
    fn a_slow_driver_clears_a_peers_backlog_in_one_step() {
        let parcels = [(0, 0, false); 400];
        let sizes = Vec::from_iter(jobs_for(&parcels, 50).iter().map(|(_, tasks)| tasks.len()));
        assert_eq!(sizes, [400]);
    }

    #[test]
    fn a_closing_parcel_ends_the_wait_of_those_before_it() {
        let jobs = jobs_for(&[(0, 80, false), (0, 80, true)], 1);
        assert_eq!(jobs, [(10, vec![0, 0])]);
    }

    #[test]
    fn a_recheck_overtakes_all_that_its_peer_has_sent_and_the_rechecks_of_later_epochs() {
        let network = Network::new();
        let cx = &mut network.context();
        let (mut queue, push) = (CheckQueue::new(cx, 2), Purpose::Push { in_full: true });
        let tasks = [
            (push.clone(), 0),
            (Purpose::Recheck, 2),
            (push, 0),
            (Purpose::Recheck, 1),
        ];
        for (purpose, epoch) in tasks {
            let parcels = vec![Unchecked {
                parcel: network.parcel(None, &[claim(0, 0, 0)]).shared(),
                signatures: vec![0; HEAVY],
                registry: network.genesis.registry().clone(),
            }];
            let (from, epoch) = (ValidatorId(0), Epoch(epoch));
            queue.push(
                cx,
                Task {
                    from,
                    epoch,
                    purpose,
                    parcels,
                },
            );
        }
        let next = || {
            queue.dispatch(cx);
            let JobResult::Parcels(track, checked) = cx.out.jobs.pop()?.run().0 else {
                unreachable!("nothing else is started here")
            };
            queue.finished(track, &checked);
            Some(checked[0].task.epoch.0)
        };
        assert_eq!(Vec::from_iter(std::iter::from_fn(next)), [1, 2, 0, 0]);
    }
}
