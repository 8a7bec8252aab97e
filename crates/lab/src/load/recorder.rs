//! Counts finished sends and writes them down, so that no sender ever waits for the disk.

use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use tidemark_types::Epoch;
use tokio::sync::mpsc::{Receiver, error::TryRecvError};

use crate::record::{Asks, HeldConnections, OutcomeWait, SendLog, SendOutcome, Sent};

/// How many finished requests may wait to be recorded.
pub(super) const BACKLOG: usize = 1 << 16;
/// The thread polls at this interval, which saves each request the cost of waking it.
pub(super) const NAP: Duration = Duration::from_millis(20);

/// What a sender has to tell.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum Finished {
    /// Each submission of a request has a receipt, or will get none.
    Sends { sends: Vec<Sent>, asks: u32 },
    /// Its submitter has stopped waiting for their outcomes.
    Wait(OutcomeWait),
    /// The last epoch has ended.
    Held(HeldConnections),
}

/// What the recorder has kept, apart from the sends.
#[derive(Default)]
pub(super) struct Recorded {
    /// Empty unless a record is kept.
    pub outcome_waits: Vec<OutcomeWait>,
    pub asks: Asks,
    pub held: HeldConnections,
}

/// Running totals of the sends that have finished.
#[derive(Default)]
pub(super) struct SendTotals {
    pub sent: AtomicU64,
    pub receipted: AtomicU64,
    /// The greatest lateness since this was last reset.
    pub lateness_us: AtomicU32,
    owed_until: AtomicU64,
}

impl SendTotals {
    /// The epoch after the last that a receipt names.
    pub(super) fn owed_until(&self) -> Epoch {
        Epoch(self.owed_until.load(Relaxed))
    }

    fn add(&self, sent: &Sent) {
        let genuine = u64::from(!sent.forged);
        self.sent.fetch_add(genuine, Relaxed);
        self.lateness_us.fetch_max(sent.lateness_us, Relaxed);
        if let SendOutcome::Receipt { deadline, .. } = sent.outcome {
            self.receipted.fetch_add(genuine, Relaxed);
            self.owed_until.fetch_max(deadline.next().0, Relaxed);
        }
    }
}

/// Runs until the senders have ended.
pub(super) fn run(
    mut finished: Receiver<Finished>,
    mut log: Option<SendLog>,
    tally: &SendTotals,
) -> Result<Recorded> {
    let mut recorded = Recorded::default();
    loop {
        match finished.try_recv() {
            Ok(Finished::Sends { sends, asks }) => {
                recorded.asks += Asks {
                    requests: 1,
                    asks: asks.into(),
                };
                for sent in sends {
                    tally.add(&sent);
                    log.as_mut().map_or(Ok(()), |log| log.append(&sent))?;
                }
            }
            Ok(Finished::Wait(wait)) => {
                recorded.outcome_waits.extend(log.is_some().then_some(wait))
            }
            Ok(Finished::Held(held)) => recorded.held += held,
            Err(TryRecvError::Empty) => sleep(NAP),
            Err(TryRecvError::Disconnected) => {
                return log.map_or(Ok(()), SendLog::finish).map(|()| recorded);
            }
        }
    }
}
