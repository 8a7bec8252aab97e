//! Simulated processor time. Operations are counted where the code performs them and charged at
//! fixed prices, so a run does not depend on the speed of the machine that runs it.
//!
//! Signatures are priced at twice what `journal/libraries.md` measured on one core of a Xeon, since
//! operators may have slower machines.

use tidemark_types::meter::Operation;

/// Waking the voting thread, and looking over the open epochs.
pub(super) const STEP_NS: u64 = 20_000;
/// Taking one message from a link, or one submission from a client.
pub(super) const ITEM_NS: u64 = 3_000;
/// Decrypting, decoding and copying one byte of a message.
pub(super) const BYTE_NS: u64 = 3;
/// Handing a job to a worker.
const JOB_NS: u64 = 20_000;

const NS_IN_MS: u64 = 1_000_000;

fn price_ns(operation: Operation) -> u64 {
    match operation {
        Operation::Sign => 15_000,
        Operation::CheckAlone => 41_000,
        Operation::StartBatch => 160_000,
        Operation::CheckInBatch => 7_000,
        Operation::HashBlock => 100,
        Operation::CoinShare => 300_000,
        Operation::CoinCheck => 2_000_000,
    }
}

/// Does some work, and says how many nanoseconds its signatures, hashes and coins are charged.
pub(super) fn metered<T>(work: impl FnOnce() -> T) -> (T, u64) {
    let take = || {
        Operation::ALL
            .map(|it| it.take_count() * price_ns(it))
            .iter()
            .sum()
    };
    // What was counted until now was the simulator's own work.
    take();
    (work(), take())
}

/// The threads of one process, and the nanosecond at which each is next free.
pub(super) struct Threads {
    voting: u64,
    workers: Vec<u64>,
}

impl Threads {
    pub fn new(workers: usize) -> Self {
        Self {
            voting: 0,
            workers: vec![0; workers],
        }
    }

    /// Occupies the voting thread, and gives the millisecond in which it is done.
    pub fn vote(&mut self, now: u64, cost_ns: u64) -> u64 {
        self.voting = self.voting.max(now * NS_IN_MS) + cost_ns;
        self.voting / NS_IN_MS
    }

    /// Occupies a worker with a job of the last step, and gives the millisecond in which it is
    /// done.
    pub fn work(&mut self, cost_ns: u64) -> u64 {
        let worker = self.workers.iter_mut().min().expect("there is a worker");
        *worker = self.voting.max(*worker) + JOB_NS + cost_ns;
        *worker / NS_IN_MS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_costs_add_up_and_jobs_queue_for_the_workers() {
        let mut threads = Threads::new(2);
        assert_eq!([0; 3].map(|now| threads.vote(now, 400_000)), [0, 0, 1]);
        assert_eq!([10; 3].map(|ms| threads.work(ms * NS_IN_MS)), [11, 11, 21]);
    }
}
