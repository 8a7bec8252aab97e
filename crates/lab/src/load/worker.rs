//! A process that plays some of a load's lone clients. It reads their requests from its standard input,
//! and writes how they ended to its standard output. It ends when its input closes, however the load ends.

use std::io::{BufWriter, Read, Write, stdin, stdout};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use tidemark_client::{Client, Options};
use tokio::runtime::Builder;
use tokio::sync::mpsc::error::TryRecvError;
use tokio::sync::{mpsc, oneshot, watch};

use super::pipe::{self, READY, Slice, WorkerSetup};
use super::planner::{AHEAD_MS, FLOOD_BEHIND_MS, SLICE_MS, SenderQueue};
use super::pool::ClientPool;
use super::recorder::{BACKLOG, Finished, NAP};
use super::sender::Sender;
use super::signer::Signer;
use super::sockets::until_out_of_sockets;
use crate::authority::read_directory;
use crate::links::by_region;

pub(super) fn run(setup: &WorkerSetup) -> Result<()> {
    rlimit::increase_nofile_limit(u64::MAX)?;
    let directory = read_directory(&setup.mesh, false)?;
    let genesis = Arc::new(directory.read_genesis()?);
    let (directories, _links) = by_region(&directory, setup.rtt.as_deref())?;
    let options = Options {
        patience: Duration::from_millis(setup.patience_ms),
        ..Options::default()
    };
    let client = Client::new(genesis.clone(), &directory, options)?;
    let signer = Arc::new(Signer::new(genesis, setup.seed));
    let runtime = Builder::new_current_thread().enable_time().build()?;
    pipe::send(stdout(), &READY)?;

    let end_ms = u64::deserialize_reader(&mut stdin())?;
    let (recorder, finished) = mpsc::channel(BACKLOG);
    let (_running, stopped) = watch::channel(());
    let start_sender = |queue_ms: u64| {
        let pools = directories.iter().map(|it| ClientPool::new(&client, it, 1));
        let sender = Sender {
            signer: signer.clone(),
            pools: pools.collect::<Result<_>>()?,
            collectors: [].into(),
            distances: [Default::default()].into(),
            manners: setup.manners,
            await_outcomes: true,
            end_ms,
            recorder: recorder.clone(),
        };
        let (queue, slices) = mpsc::channel((queue_ms / SLICE_MS) as usize);
        sender.start(slices, stopped.clone()).map(|()| queue)
    };
    let queues = [
        start_sender(AHEAD_MS)?,
        start_sender(AHEAD_MS + FLOOD_BEHIND_MS)?,
    ];
    drop(recorder);

    runtime.block_on(async {
        tokio::select! {
            ended = on_a_thread(|| take_requests(queues)) => ended,
            Err(error) = on_a_thread(|| report(finished)) => Err(error),
            error = until_out_of_sockets() => Err(error),
        }
    })
}

/// Unlike a runtime's own threads, this one does not keep the process from ending.
async fn on_a_thread(job: impl FnOnce() -> Result<()> + Send + 'static) -> Result<()> {
    let (done, result) = oneshot::channel();
    thread::spawn(move || done.send(job()));
    result.await?
}

/// Passes the load's slices to the senders for ordinary submitters and for floods, until the load has gone.
fn take_requests(queues: [SenderQueue; 2]) -> Result<()> {
    let mut input = stdin().lock();
    while let Some(Slice { is_flood, requests }) = Option::deserialize_reader(&mut input)? {
        queues[usize::from(is_flood)].blocking_send(requests)?;
    }
    drop(queues);
    Ok(input.read_to_end(&mut Vec::new()).map(drop)?)
}

/// Tells the load what the senders have finished, until they have ended.
fn report(mut finished: mpsc::Receiver<Finished>) -> Result<()> {
    let mut output = BufWriter::new(stdout().lock());
    loop {
        match finished.try_recv() {
            Ok(finished) => Some(finished).serialize(&mut output)?,
            Err(TryRecvError::Empty) => {
                output.flush()?;
                thread::sleep(NAP);
            }
            Err(TryRecvError::Disconnected) => return pipe::send(output, &None::<Finished>),
        }
    }
}
