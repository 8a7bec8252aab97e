//! A simulated processor, whose cores are shared equally by the threads that have work.

use std::collections::VecDeque;

use crate::TICK_MS;

pub const WORKERS: usize = 3;
/// What a validator gets of a four-core machine at a crest, in percent of a core.
const CAPACITY: u64 = 250;
const TICK_NS: u64 = TICK_MS * 1_000_000;

#[derive(Clone, Copy)]
pub enum Thread {
    Driver,
    Api,
    Links,
    Sending,
    AnyWorker,
}

pub struct Processor<T> {
    /// What prices are multiplied by, in percent.
    slowness: u64,
    /// Each thread's work: the nanoseconds that it still needs, and its result.
    threads: [VecDeque<(u64, Option<T>)>; Thread::AnyWorker as usize + WORKERS],
}

impl<T> Processor<T> {
    pub fn new(slowness: u64) -> Self {
        let threads = Default::default();
        Self { slowness, threads }
    }

    pub fn start(&mut self, thread: Thread, price_ns: u64, result: Option<T>) {
        let threads = &mut self.threads[thread as usize..];
        let queue = match thread {
            Thread::AnyWorker => threads.iter_mut().min_by_key(|it| it.len()).unwrap(),
            _ => &mut threads[0],
        };
        queue.push_back((price_ns * self.slowness / 100, result));
    }

    pub fn is_idle(&self, thread: Thread) -> bool {
        self.threads[thread as usize].is_empty()
    }

    /// Runs for one tick, and returns the results of the work that is then done.
    pub fn tick(&mut self) -> Vec<T> {
        const SLICES: u64 = 20;
        let mut results = Vec::new();
        for _ in 0..SLICES {
            let busy = self.threads.iter().filter(|it| !it.is_empty()).count() as u64;
            for queue in &mut self.threads {
                let mut left_ns = TICK_NS / SLICES * CAPACITY / CAPACITY.max(100 * busy);
                while let Some((ns, result)) = queue.pop_front_if(|it| it.0 <= left_ns) {
                    left_ns -= ns;
                    results.extend(result);
                }
                if let Some((ns, _)) = queue.front_mut() {
                    *ns -= left_ns;
                }
            }
        }
        results
    }
}
