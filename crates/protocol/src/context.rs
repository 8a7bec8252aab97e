//! The context that is passed to every part of a validator: its identity, the current time, and a
//! buffer for the output of the next step.
//!
//! The context holds no state that one part could use to steer another. What the validator learns
//! about the network is kept in [`Peers`](crate::peers::Peers), which is passed as a separate
//! argument to the parts that need it.

use std::sync::Arc;

use borsh::BorshSerialize;
use tidemark_types::outcome::Outcomes;
use tidemark_types::{
    Committee, Domain, Epoch, Genesis, Limits, SecretKey, Signature, ValidatorId, ValidatorSet,
};

use crate::event::{Event, Fault, Mark};
use crate::job::{Job, Work};
use crate::machine::{Reply, Serve, Ticket, Writes};
use crate::message::Message;
use crate::record::Record;
use crate::timers::Tuning;

pub(crate) struct Context {
    pub genesis: Arc<Genesis>,
    pub me: ValidatorId,
    pub key: SecretKey,
    pub tuning: Tuning,
    /// The steady (monotonic) time, in milliseconds.
    pub now: u64,
    /// The time of day, by the [mesh's clock](crate::clock).
    pub unix_ms: u64,
    /// How far behind that may be after a short sleep: the lead of our wall clock, up to that of a leap.
    pub behind_ms: u64,
    pub out: Effects,
}

/// The writes and output that have been collected for the next step.
#[derive(Default)]
pub(crate) struct Effects {
    pub writes: Writes,
    pub messages: Vec<(ValidatorSet, Message)>,
    pub replies: Vec<Reply>,
    pub useful: Vec<(Ticket, usize)>,
    pub serves: Vec<Serve>,
    pub outcomes: Vec<Outcomes>,
    pub jobs: Vec<Job>,
    pub events: Vec<Event>,
    /// The peers that have been blamed for a fault, and have yet to be muted for it.
    pub blamed: ValidatorSet,
    pub wake_at: Option<u64>,
}

impl Context {
    pub fn committee(&self) -> Committee {
        self.genesis.committee()
    }

    /// The number of the era in which this validator has its seat.
    pub fn era(&self) -> u64 {
        self.genesis.era().number()
    }

    /// Whether a rescue has reopened this epoch of our era.
    pub fn is_reopened(&self, epoch: Epoch) -> bool {
        self.genesis.is_reopened(epoch)
    }

    pub fn limits(&self) -> Limits {
        self.genesis.limits().enforced()
    }

    pub fn epoch_ms(&self) -> u64 {
        self.genesis.charter().epoch_ms.into()
    }

    /// Every validator but this one.
    pub fn peers(&self) -> ValidatorSet {
        self.committee().everyone() - ValidatorSet::of(self.me)
    }

    pub fn sign(&self, domain: Domain, payload: &impl BorshSerialize) -> Signature {
        self.key.sign(&self.genesis, domain, payload)
    }

    pub fn write(&mut self, record: Record) {
        self.out.writes.records.push(record);
    }

    /// Queues a job for a worker thread. The result comes back as an input.
    pub fn start(&mut self, work: Work) {
        self.out.jobs.push(Job::new(self.genesis.clone(), work));
    }

    pub fn send(&mut self, to: ValidatorId, message: Message) {
        self.multicast(ValidatorSet::of(to), message);
    }

    pub fn multicast(&mut self, to: ValidatorSet, message: Message) {
        if !to.is_empty() {
            self.out.messages.push((to & self.peers(), message));
        }
    }

    pub fn broadcast(&mut self, message: Message) {
        self.multicast(self.peers(), message);
    }

    pub fn report(&mut self, event: Event) {
        self.out.events.push(event);
    }

    /// Reports that a rare path was taken. Each mark is reported at most once in a step.
    pub fn mark(&mut self, mark: Mark) {
        if !self.out.events.contains(&Event::Mark(mark)) {
            self.report(Event::Mark(mark));
        }
    }

    /// Reports that a peer did something that no honest validator does. The peer is muted before
    /// its next message is read.
    pub fn blame(&mut self, peer: ValidatorId, fault: Fault) {
        self.out.blamed.insert(peer);
        self.report(Event::Fault(peer, fault));
    }

    /// Whether the steady clock has reached `at`. If not, this also schedules a step for that time.
    pub fn due(&mut self, at: u64) -> bool {
        if at > self.now {
            self.out.wake_at = Some(self.out.wake_at.map_or(at, |earlier| earlier.min(at)));
        }
        at <= self.now
    }

    /// Whether the time of day has reached `unix_ms`. If not, this also schedules a step for that
    /// time.
    pub fn due_by_clock(&mut self, unix_ms: u64) -> bool {
        self.due(
            self.now
                .saturating_add(unix_ms.saturating_sub(self.unix_ms)),
        )
    }
}

/// A periodic timer that is aligned to the time of day. Every validator's timer fires at about the
/// same moment, so their messages arrive together, and can be verified in one batch and synced in
/// one write.
#[derive(Default)]
pub(crate) struct PeriodicTimer {
    beat: u64,
}

impl PeriodicTimer {
    pub fn beats(&mut self, cx: &mut Context, period_ms: u64) -> bool {
        let beat = cx.unix_ms / period_ms;
        cx.due_by_clock((beat + 1).saturating_mul(period_ms));
        std::mem::replace(&mut self.beat, beat) != beat
    }
}
