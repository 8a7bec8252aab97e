//! The one thread that owns the protocol and writes the disk: take what has come, step, sync, release.
//!
//! Whatever arrives during a sync goes into the next step together, so syncs come in groups, and
//! the groups grow with the load.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::Result;
use tidemark_protocol::{Disk, Input, Machine, Now, Output, Record, Request, Step, Ticket, Writes};
use tidemark_store::Folder;
use tidemark_types::{Epoch, FinalBatch, Receipt, Refusal};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::oneshot;

use crate::Handle;
use crate::disk::Writer;
use crate::inbox::Turn;
use crate::outbox::Outbox;
use crate::report::RECENT;

/// How stale the published status may be, if no event or batch refreshes it.
const STATUS_MS: u64 = 100;

/// Builds a machine from what the disk holds, and drives it until the inbox closes or the disk fails.
pub fn drive<M: Machine>(
    folder: &Folder,
    handle: &Handle,
    outbox: &Outbox,
    workers: usize,
    make: impl FnOnce(Vec<Arc<FinalBatch>>, Vec<Record>) -> M,
) -> Result<()> {
    let Handle { inbox, history, report } = handle;
    let next = history.next();
    let recent = (next.minus(RECENT as u32).0..next.0).map(|epoch| history.outline(Epoch(epoch)));
    recent.flatten().for_each(|outline| report.finalized(&outline.batch.header, None));

    let (writer, records) = Writer::open(folder, history.clone())?;
    let mut pool = Builder::new_current_thread();
    let mut driver = Driver {
        machine: make(history.latest(), records),
        disk: Metered { writer, handle },
        handle,
        outbox,
        workers: pool.max_blocking_threads(workers).thread_name("worker").build()?,
        origin: Instant::now(),
        tickets: 0,
        waiting: HashMap::new(),
        status_due: 0,
    };
    let mut deadline = driver.turn(Turn::default())?;
    while let Some(turn) = inbox.take(deadline) {
        deadline = driver.turn(turn)?;
    }
    Ok(())
}

struct Driver<'a, M> {
    machine: M,
    disk: Metered<'a>,
    handle: &'a Handle,
    outbox: &'a Outbox,
    /// Used only for its pool of threads, which are started as they are needed.
    workers: Runtime,
    origin: Instant,
    tickets: u64,
    waiting: HashMap<Ticket, oneshot::Sender<Vec<Result<Receipt, Refusal>>>>,
    status_due: u64,
}

impl<M: Machine> Driver<'_, M> {
    /// Takes one step, and says by when to take the next.
    fn turn(&mut self, mut turn: Turn) -> Result<Instant> {
        let report = &self.handle.report;
        let questions = std::mem::take(&mut turn.questions);
        self.feed(turn);

        let now = self.now();
        let Step { jobs, events, wake_at, unsynced } = self.machine.step(now);
        for job in jobs {
            let inbox = self.handle.inbox.clone();
            self.workers.spawn_blocking(move || inbox.done(job.run()));
        }
        let output = unsynced.sync(&mut self.disk)?;
        self.release(output);

        report.metrics.steps.inc();
        if !events.is_empty() || now.steady_ms >= self.status_due {
            report.stands(&self.machine.status(now));
            self.status_due = now.steady_ms + STATUS_MS;
        }
        events.into_iter().for_each(|event| report.event(event, now.unix_ms));
        questions.into_iter().for_each(|question| question(&self.machine));
        Ok(self.origin + Duration::from_millis(wake_at.min(now.steady_ms + STATUS_MS)))
    }

    /// Peers go before clients: finishing what is promised matters more than promising more.
    fn feed(&mut self, turn: Turn) {
        let now = self.now();
        for peer in turn.connected.iter() {
            self.machine.handle(now, Input::Connected(peer));
        }
        for done in turn.done {
            self.machine.handle(now, Input::Done(done));
        }
        for (peer, packet, _credit) in turn.packets {
            self.machine.handle(now, Input::Packet(peer, packet));
        }
        for call in turn.calls {
            self.tickets += 1;
            let ticket = Ticket(self.tickets);
            self.waiting.insert(ticket, call.answer);
            let request = Request { ticket, submissions: call.submissions, sole: call.sole };
            self.machine.handle(now, Input::Submit(request));
        }
    }

    fn release(&mut self, Output { packets, replies, serves }: Output) {
        self.outbox.send(packets);
        serves.into_iter().for_each(|serve| self.outbox.serve(serve));
        for reply in replies {
            if let Some(answer) = self.waiting.remove(&reply.ticket) {
                // A client that has hung up can ask again.
                let _ = answer.send(reply.answers);
            }
        }
    }

    fn now(&self) -> Now {
        Now { unix_ms: unix_ms(), steady_ms: self.origin.elapsed().as_millis() as u64 }
    }
}

/// The disk, with a report of each sync.
struct Metered<'a> {
    writer: Writer,
    handle: &'a Handle,
}

impl Disk for Metered<'_> {
    type Error = tidemark_store::Error;

    fn sync(&mut self, writes: &Writes) -> Result<(), Self::Error> {
        let Handle { history, report, .. } = self.handle;
        let start = Instant::now();
        self.writer.sync(writes)?;
        report.metrics.sync_seconds.observe(start.elapsed().as_secs_f64());
        report.metrics.journal_bytes.set(self.writer.journal_size() as i64);
        report.metrics.archive_bytes.set(history.size() as i64);
        writes.batches.iter().for_each(|batch| report.finalized(batch.header(), Some(unix_ms())));
        Ok(())
    }
}

fn unix_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}
