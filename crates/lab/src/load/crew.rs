//! The worker processes that play a load's lone clients, when one process cannot open enough sockets.
//!
//! The load alone reads the trace, follows the anchor log and writes the record. A worker is given
//! only its own requests, so its cost does not grow with the size of the whole crowd.

use std::io::BufReader;
use std::process::{Child, ChildStdin, ChildStdout, Command, Stdio};
use std::sync::Arc;
use std::thread;

use anyhow::{Context, Result, ensure};
use borsh::BorshDeserialize;
use futures_util::future::try_join_all;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};

use super::pipe::{self, READY, Slice, WorkerSetup};
use super::recorder::Finished;

const ENDED: &str = "one of the load's worker processes has ended";
/// The program's allocator gives freed pages back at once. A worker needs them again at the next crest.
const KEEP_FREED_PAGES: (&str, &str) = ("_RJEM_MALLOC_CONF", "dirty_decay_ms:60000");

/// A load's workers, of which there may be none. Dropping it kills them.
#[derive(Default)]
pub(crate) struct Crew(Vec<Worker>);

struct Worker {
    process: Child,
    /// It stays open after the last request, since a worker ends as soon as it closes.
    input: ChildStdin,
    output: Arc<Mutex<BufReader<ChildStdout>>>,
}

impl Crew {
    /// Starts this many workers, and waits until each has read the genesis.
    pub(crate) fn start(size: usize, setup: &WorkerSetup) -> Result<Self> {
        let start = |_| {
            let mut process = Command::new(std::env::current_exe()?)
                .args(["load", "--worker", &serde_json::to_string(setup)?])
                .envs([KEEP_FREED_PAGES])
                .stdin(Stdio::piped())
                .stdout(Stdio::piped())
                .spawn()
                .context("can't start a worker process for the load")?;
            let (input, output) = (process.stdin.take(), process.stdout.take());
            Ok(Worker {
                process,
                input: input.expect("it is piped"),
                output: Arc::new(BufReader::new(output.expect("it is piped")).into()),
            })
        };
        let workers = (0..size).map(start).collect::<Result<Vec<_>>>()?;
        for worker in &workers {
            let word = u8::deserialize_reader(&mut *worker.output.lock());
            ensure!(word.is_ok_and(|it| it == READY), ENDED);
        }
        Ok(Self(workers))
    }

    pub(super) fn size(&self) -> usize {
        self.0.len()
    }

    /// The operating system's numbers for them.
    pub(crate) fn process_ids(&self) -> Vec<u32> {
        self.0.iter().map(|it| it.process.id()).collect()
    }

    /// Tells them the last epoch's cutoff, when they count their clients' connections.
    pub(super) fn begin(&self, end_ms: u64) -> Result<()> {
        let tell = |worker: &Worker| pipe::send(&worker.input, &end_ms);
        self.0.iter().try_for_each(tell).context(ENDED)
    }

    /// Hands a slice to one of them, and blocks while that one has too many.
    pub(super) fn deal(&self, worker: usize, slice: Slice) -> Result<()> {
        pipe::send(&self.0[worker].input, &Some(slice)).context(ENDED)
    }

    /// Tells them that there are no more requests.
    pub(super) fn finish(&self) -> Result<()> {
        let tell = |worker: &Worker| pipe::send(&worker.input, &None::<Slice>);
        self.0.iter().try_for_each(tell).context(ENDED)
    }

    /// Passes on what they report, until all have finished or one has failed.
    pub(super) async fn listen(&self, recorder: mpsc::Sender<Finished>) -> Result<()> {
        let listen = |worker: &Worker| {
            let (output, recorder) = (worker.output.clone(), recorder.clone());
            let pass_on = move || {
                let output = &mut *output.lock();
                while let Some(finished) = Option::deserialize_reader(output).context(ENDED)? {
                    recorder.blocking_send(finished)?;
                }
                Ok(())
            };
            let (done, result) = oneshot::channel();
            thread::spawn(move || done.send(pass_on()));
            async { result.await? }
        };
        try_join_all(self.0.iter().map(listen)).await.map(drop)
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        // It may have ended already.
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}
