//! Group commit: syncs the steps' writes, and releases their output in the order of the steps.
//!
//! While the disk is quick, the driver syncs each step itself, which avoids waking another thread.
//! Once a sync has been slow, steps are handed to a second thread, and the driver goes on stepping.
//! All the steps that it takes during one sync then share the next sync. So a step's output
//! normally waits for at most two syncs: the one that is under way, and its own. On a very slow disk,
//! a step may [ask to wait](Unsynced::patience_ms) for a more urgent one.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use tidemark_protocol::{Disk, Output, SyncTimes, Unsynced};

use crate::memory::keep_freed_pages;
use crate::timers::SLOW_SYNC;

/// How many steps may wait for the disk. Beyond this the driver blocks, so a hung disk stops it
/// too.
const MAX_WAITING: usize = 1024;

/// Where steps end up: a disk to sync them to, and a way to deliver their output afterwards.
pub trait Sink: Disk<Error: std::error::Error + Send + Sync + 'static> + Send {
    /// Extra data that goes with a step. Like the step's output, it is released only after the
    /// sync.
    type Attachment: Send;

    /// Delivers the output and attachments of some consecutive steps, which are now on a disk with
    /// these times.
    fn release(&mut self, output: Output, attachments: Vec<Self::Attachment>, times: SyncTimes);
}

/// The handle through which the driver commits its steps.
pub struct Committer<'a, S: Sink> {
    shared: &'a CommitState<S>,
    queue: SyncSender<SyncGroup<S>>,
}

struct CommitState<S> {
    sink: Mutex<S>,
    /// How many steps have been handed to the second thread, and not yet released.
    handed_over: AtomicUsize,
    last_sync_was_slow: AtomicBool,
    times: Mutex<SyncTimes>,
}

/// Consecutive steps that share a sync.
struct SyncGroup<S: Sink> {
    unsynced: Unsynced,
    attachments: Vec<S::Attachment>,
}

/// Runs `drive` with a committer, and then waits for the remaining steps to be synced. Returns any
/// error from the disk.
pub fn with_committer<S: Sink, T>(
    sink: S,
    drive: impl FnOnce(Committer<'_, S>) -> Result<T>,
) -> Result<T> {
    let shared = &CommitState {
        sink: Mutex::new(sink),
        handed_over: AtomicUsize::new(0),
        last_sync_was_slow: AtomicBool::new(false),
        times: Mutex::default(),
    };
    let (queue, waiting) = sync_channel(MAX_WAITING);
    thread::scope(|scope| {
        let syncer = thread::Builder::new().name("syncer".into());
        let syncer = syncer.spawn_scoped(scope, move || {
            keep_freed_pages();
            shared.sync_in_groups(&waiting)
        })?;
        let driven = drive(Committer { shared, queue });
        syncer
            .join()
            .unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
        driven
    })
}

impl<S: Sink> Committer<'_, S> {
    /// Syncs and releases a step, now or later, but after every step before it. After an error the
    /// driver must stop.
    pub fn commit(&mut self, unsynced: Unsynced, attachment: S::Attachment) -> Result<()> {
        let would_stall = unsynced.has_writes() && self.shared.last_sync_was_slow.load(SeqCst);
        let step = SyncGroup {
            unsynced,
            attachments: vec![attachment],
        };
        if !would_stall && self.shared.handed_over.load(SeqCst) == 0 {
            self.shared.finish(step)?;
            return Ok(());
        }
        // A step whose sync fails is never taken off this count, so no later step can overtake it.
        self.shared.handed_over.fetch_add(1, SeqCst);
        self.queue
            .send(step)
            .map_err(|_| anyhow::anyhow!("the disk has failed"))
    }
}

impl<S: Sink> CommitState<S> {
    fn sync_in_groups(&self, waiting: &Receiver<SyncGroup<S>>) -> Result<(), S::Error> {
        let mut left_over = None;
        while let Some(mut group) = left_over.take().or_else(|| waiting.recv().ok()) {
            let times = *self.times.lock();
            left_over = group.gather(waiting, times);
            if let Some(chain) = group.unsynced.take_chain(times) {
                chain.sync(&mut *self.sink.lock())?;
                left_over = left_over.or_else(|| group.gather(waiting, times));
            }
            let steps = group.attachments.len();
            self.finish(group)?;
            self.handed_over.fetch_sub(steps, SeqCst);
        }
        Ok(())
    }

    fn finish(
        &self,
        SyncGroup {
            unsynced,
            attachments,
        }: SyncGroup<S>,
    ) -> Result<(), S::Error> {
        let mut sink = self.sink.lock();
        let started = unsynced.has_writes().then(Instant::now);
        let output = unsynced.sync(&mut *sink)?;
        if let Some(took) = started.map(|it| it.elapsed()) {
            self.times.lock().note(took.as_millis() as u64);
            self.last_sync_was_slow.store(took > SLOW_SYNC, SeqCst);
        }
        sink.release(output, attachments, *self.times.lock());
        Ok(())
    }
}

impl<S: Sink> SyncGroup<S> {
    /// Merges the steps that are waiting, and those that come while this group can wait. Returns the
    /// first that cannot share its sync.
    fn gather(&mut self, waiting: &Receiver<Self>, times: SyncTimes) -> Option<Self> {
        let (started, mut limit) = (Instant::now(), Duration::MAX);
        for _ in 0..MAX_WAITING {
            let waited = started.elapsed();
            limit = limit.min(waited + Duration::from_millis(self.unsynced.patience_ms(times)));
            let later = waiting.recv_timeout(limit.saturating_sub(waited)).ok()?;
            if let Some(left_over) = self.absorb(later) {
                return Some(left_over);
            }
        }
        None
    }

    /// Merges the next step into this group, or returns it if it cannot share this sync.
    fn absorb(&mut self, later: Self) -> Option<Self> {
        if let Some(unsynced) = self.unsynced.absorb(later.unsynced) {
            return Some(Self {
                unsynced,
                attachments: later.attachments,
            });
        }
        self.attachments.extend(later.attachments);
        None
    }
}

#[cfg(test)]
mod tests {
    use std::io;
    use std::sync::mpsc::{Sender, channel};

    use tidemark_protocol::{Record, Reply, Ticket, Writes};
    use tidemark_types::Epoch;

    use super::*;

    #[derive(Debug, PartialEq)]
    enum Seen {
        /// A sync began, of this many records.
        Sync(usize),
        /// These steps were released.
        Released(Vec<u64>),
    }

    /// A slow disk. Each sync blocks until the test sends its result.
    struct Scripted {
        seen: Sender<Seen>,
        endings: Receiver<io::Result<()>>,
    }

    impl Disk for Scripted {
        type Error = io::Error;

        fn sync(&mut self, writes: &Writes) -> io::Result<()> {
            self.seen.send(Seen::Sync(writes.records.len())).unwrap();
            thread::sleep(2 * SLOW_SYNC);
            self.endings
                .recv_timeout(Duration::from_secs(20))
                .expect("the driver is not held up")
        }
    }

    impl Sink for Scripted {
        type Attachment = u64;

        fn release(&mut self, output: Output, steps: Vec<u64>, _: SyncTimes) {
            assert!(
                output
                    .replies
                    .iter()
                    .map(|reply| &reply.ticket.0)
                    .eq(&steps)
            );
            self.seen.send(Seen::Released(steps)).unwrap();
        }
    }

    fn records(count: usize) -> Writes {
        Writes {
            records: vec![Record::first_start(); count],
            ..Writes::default()
        }
    }

    /// Commits one step to show that the disk is slow, and then the `later` ones while a second
    /// step's sync is under way. That sync ends with `ending`. Returns what was seen from then on,
    /// and the committer's result.
    fn during_a_sync(later: Vec<Writes>, ending: io::Result<()>) -> (Vec<Seen>, Result<()>) {
        let ((seen, sights), (end, endings)) = (channel(), channel());
        let outcome = with_committer(Scripted { seen, endings }, |mut committer| {
            let mut commit = |step, writes| {
                let replies = vec![Reply {
                    ticket: Ticket(step),
                    answers: Vec::new(),
                }];
                committer.commit(
                    Unsynced::new(
                        writes,
                        Output {
                            replies,
                            ..Output::default()
                        },
                    ),
                    step,
                )
            };
            end.send(Ok(()))?;
            commit(0, records(1))?;
            commit(1, records(1))?;
            let start: Vec<_> = sights.iter().take(3).collect();
            assert_eq!(
                start,
                [Seen::Sync(1), Seen::Released(vec![0]), Seen::Sync(1)]
            );

            (2..)
                .zip(later)
                .try_for_each(|(step, writes)| commit(step, writes))?;
            assert!(
                sights.try_recv().is_err(),
                "nothing overtakes the sync under way"
            );
            end.send(ending)?;
            (0..10).for_each(|_| _ = end.send(Ok(())));
            Ok(())
        });
        (sights.try_iter().collect(), outcome)
    }

    #[test]
    fn steps_go_on_during_a_slow_sync_share_the_next_and_leave_in_order() {
        let (seen, outcome) = during_a_sync([0, 2, 0, 3].map(records).into(), Ok(()));
        let released = |steps: &[u64]| Seen::Released(steps.to_vec());
        // Step 2 wrote nothing, so it need not wait for the sync of those after it.
        assert_eq!(
            seen,
            [
                released(&[1]),
                released(&[2]),
                Seen::Sync(5),
                released(&[3, 4, 5])
            ]
        );
        assert!(outcome.is_ok());
    }

    #[test]
    fn a_step_that_prunes_does_not_share_a_sync_with_earlier_steps() {
        let prunes = Writes {
            prune_below: Some(Epoch(1)),
            ..records(3)
        };
        let (seen, _) = during_a_sync(vec![records(2), prunes, records(1)], Ok(()));
        let syncs: Vec<_> = seen
            .into_iter()
            .filter(|seen| matches!(seen, Seen::Sync(_)))
            .collect();
        assert_eq!(syncs, [Seen::Sync(2), Seen::Sync(4)]);
    }

    #[test]
    fn after_a_failed_sync_nothing_is_written_or_released() {
        let (seen, outcome) =
            during_a_sync([0, 1].map(records).into(), Err(io::Error::other("full")));
        assert_eq!(
            (seen, outcome.unwrap_err().to_string()),
            (Vec::new(), "full".into())
        );
    }
}
