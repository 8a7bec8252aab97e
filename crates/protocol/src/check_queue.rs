//! Parcels that wait for a worker to [check](crate::check) them.
//!
//! Each peer has a bounded queue of its own, and the queues are served in turn, so a peer that
//! floods delays only itself. Small tasks from all peers are done as one batch, which is much
//! cheaper. Large ones go singly, on other threads, so that the small never wait behind them.

use std::collections::VecDeque;

use tidemark_types::{ValidatorId, ValidatorSet};

use crate::check::{Checked, Purpose, Task, Track};
use crate::context::Context;
use crate::job::Work;
use crate::message::Pull;

/// The most that one peer adds to a shared batch, in signatures.
const LIGHT: usize = 512;

pub(crate) struct CheckQueue {
    queues: Vec<TaskQueue>,
    /// Peers with a task in a running job. Their next must wait, to keep their order.
    busy: ValidatorSet,
    /// When the first task of the next shared batch came, and whether anyone is waiting for that batch.
    gathering: Option<(u64, bool)>,
    light_running: bool,
    heavy_slots: usize,
    /// The peer whose turn it is on the heavy track.
    turn: usize,
}

#[derive(Default)]
struct TaskQueue {
    /// Each with the time at which it came.
    tasks: VecDeque<(u64, Task)>,
    size: usize,
    /// When the task that was taken last had come.
    taken: u64,
}

impl TaskQueue {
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
            gathering: None,
            light_running: false,
            heavy_slots: workers.saturating_sub(1).max(1),
            turn: 0,
        }
    }

    /// Whether a peer may add more. An honest one sends no further ahead than we have room for.
    pub fn has_room(&self, cx: &Context, peer: ValidatorId) -> bool {
        let limits = cx.limits();
        let stream = limits.lead_submissions + limits.parcel_submissions + 2 * limits.lane_parcels;
        self.queues[peer.index()].size
            <= (limits.window * stream) as usize + 8 * Pull::MOST_SUBMISSIONS
    }

    pub fn push(&mut self, cx: &Context, task: Task) {
        // Parcels of one beat come close together. But everyone waits on a closing or pulled one.
        let urgent = !matches!(task.purpose, Purpose::Push { .. })
            || task.parcels.iter().any(|it| it.parcel.header().closes);
        self.gathering.get_or_insert((cx.now, false)).1 |= urgent;
        let queue = &mut self.queues[task.from.index()];
        queue.size += task.size();
        queue.tasks.push_back((cx.now, task));
    }

    /// Drops all that a peer has waiting.
    pub fn clear(&mut self, peer: ValidatorId) {
        let queue = &mut self.queues[peer.index()];
        *queue = TaskQueue {
            taken: queue.taken,
            ..TaskQueue::default()
        };
    }

    /// How long parcels have waited, from more peers than can be flooding us on purpose.
    pub fn backlog_ms(&self, cx: &Context) -> u64 {
        let oldest = |peer: ValidatorId| match &self.queues[peer.index()] {
            queue if self.busy.contains(peer) => Some(queue.taken),
            queue => queue.tasks.front().map(|(came, _)| *came),
        };
        let mut arrivals: Vec<_> = cx.peers().iter().filter_map(oldest).collect();
        arrivals.sort_unstable();
        arrivals
            .get(cx.committee().faults())
            .map_or(0, |came| cx.now - came)
    }

    /// Starts whatever jobs there is room for. `distance_ms` is the round trip to a quorum.
    pub fn dispatch(&mut self, cx: &mut Context, distance_ms: u64) {
        let Some((since, urgent)) = self.gathering else {
            return;
        };
        // Far apart, the parcels of one beat come spread out, and a few milliseconds matter little.
        let gather_ms = (distance_ms / 32).clamp(cx.tuning.fill_ms / 8, cx.tuning.fill_ms / 4);
        if !self.light_running && (urgent || cx.due(since + gather_ms)) {
            self.dispatch_light(cx);
        }
        self.dispatch_heavy(cx);
        if self.queues.iter().all(|queue| queue.tasks.is_empty()) {
            self.gathering = None;
        }
    }

    fn dispatch_light(&mut self, cx: &mut Context) {
        let mut batch = Vec::new();
        for peer in (cx.peers() - self.busy).iter() {
            let mut room = LIGHT;
            while let Some(task) = self.queues[peer.index()].pop_if(|weight| weight <= room) {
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

    fn dispatch_heavy(&mut self, cx: &mut Context) {
        let (first, size) = (self.turn, self.queues.len());
        for index in (first..size).chain(0..first) {
            if self.heavy_slots > 0
                && !self.busy.contains(ValidatorId(index as u8))
                && let Some(task) = self.queues[index].pop_if(|weight| weight > LIGHT)
            {
                self.heavy_slots -= 1;
                self.busy.insert(task.from);
                self.turn = (index + 1) % size;
                cx.start(Work::CheckParcels(Track::Heavy, vec![task]));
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
