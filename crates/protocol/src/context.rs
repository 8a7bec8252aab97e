//! What every part of a validator shares: who it is, what time it is, and what it has to say.

use std::sync::Arc;

use borsh::BorshSerialize;
use tidemark_types::{
    Committee, Domain, Genesis, Limits, SecretKey, Signature, ValidatorId, ValidatorSet,
};

use crate::{Event, Fault, Job, Mark, Message, Record, Reply, Serve, Writes};

/// A validator's own waits, in milliseconds. None affects safety, and validators need not agree on them.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// How long a parcel fills.
    pub fill_ms: u64,
    /// The least time that a peer's parcel waits for others, to be checked and synced with them.
    pub gather_ms: u64,
    /// How long to wait for the remaining lanes, once a quorum have closed.
    pub grace_ms: u64,
    /// Between heartbeats.
    pub heartbeat_ms: u64,
    /// How long a peer may be silent and still count as reachable.
    pub silence_ms: u64,
    /// The least time to wait for a peer before trying another way: over the longest round trip.
    pub patience_ms: u64,
    /// How long submissions may queue, here and at our peers, before the desk takes fewer.
    pub queue_ms: u64,
    /// How long an epoch may be stuck before all votes are sent again.
    pub repeat_ms: u64,
    /// How long a request may wait for its receipts.
    pub request_ms: u64,
    /// How far apart clocks may be before one counts as wrong.
    pub skew_ms: u64,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            fill_ms: 40,
            gather_ms: 3,
            grace_ms: 80,
            heartbeat_ms: 250,
            silence_ms: 1500,
            patience_ms: 400,
            queue_ms: 400,
            repeat_ms: 1500,
            request_ms: 15_000,
            skew_ms: 2500,
        }
    }
}

pub(crate) struct Context {
    pub genesis: Arc<Genesis>,
    pub me: ValidatorId,
    pub key: SecretKey,
    pub tuning: Tuning,
    /// The steady time.
    pub now: u64,
    /// The time of day, corrected if it is far from the peers'.
    pub unix_ms: u64,
    /// How long our parcels have lately taken to gather a quorum of acks, at worst.
    pub round_trip_ms: u64,
    /// How long honest peers' parcels are waiting here for their checks.
    pub backlog_ms: u64,
    /// The peers that kept an agreement waiting for something that they claimed to hold.
    pub unhelpful: ValidatorSet,
    pub out: Outbox,
}

/// The step being gathered.
#[derive(Default)]
pub(crate) struct Outbox {
    pub writes: Writes,
    pub messages: Vec<(ValidatorSet, Message)>,
    pub replies: Vec<Reply>,
    pub serves: Vec<Serve>,
    pub jobs: Vec<Job>,
    pub events: Vec<Event>,
    pub wake_at: Option<u64>,
}

impl Context {
    pub fn committee(&self) -> Committee {
        self.genesis.committee()
    }

    pub fn limits(&self) -> Limits {
        *self.genesis.limits()
    }

    /// Every validator but this one.
    pub fn peers(&self) -> ValidatorSet {
        self.committee().everyone() - ValidatorSet::of(self.me)
    }

    /// How long to wait for a peer before trying another way. Every other way sends something twice,
    /// so a mesh that is slow from load would only get slower if this did not grow with it.
    pub fn patience_ms(&self) -> u64 {
        let least = self.tuning.patience_ms;
        (self.round_trip_ms * 5 / 4 + self.backlog_ms).clamp(least, 8 * least)
    }

    /// How long a peer's parcel waits for others. Far apart, parcels of one beat come spread out,
    /// and a few milliseconds are little beside the round trip.
    pub fn gather_ms(&self) -> u64 {
        (self.round_trip_ms / 32).min(self.tuning.fill_ms / 4).max(self.tuning.gather_ms)
    }

    pub fn sign(&self, domain: Domain, payload: &impl BorshSerialize) -> Signature {
        self.key.sign(&self.genesis, domain, payload)
    }

    pub fn write(&mut self, record: Record) {
        self.out.writes.records.push(record);
    }

    pub fn send(&mut self, to: ValidatorId, message: Message) {
        self.multicast(ValidatorSet::of(to), message);
    }

    pub fn multicast(&mut self, to: ValidatorSet, message: Message) {
        self.out.messages.push((to & self.peers(), message));
    }

    pub fn broadcast(&mut self, message: Message) {
        self.multicast(self.peers(), message);
    }

    pub fn report(&mut self, event: Event) {
        self.out.events.push(event);
    }

    /// Notes a rare path, once a step.
    pub fn mark(&mut self, mark: Mark) {
        if !self.out.events.contains(&Event::Mark(mark)) {
            self.report(Event::Mark(mark));
        }
    }

    pub fn blame(&mut self, peer: ValidatorId, fault: Fault) {
        self.report(Event::Fault(peer, fault));
    }

    /// Whether a steady time has come. If not, asks for a step when it does.
    pub fn due(&mut self, at: u64) -> bool {
        if at > self.now {
            self.out.wake_at = Some(self.out.wake_at.map_or(at, |earlier| earlier.min(at)));
        }
        at <= self.now
    }

    /// Asks for another step straight after this one.
    pub fn wake_soon(&mut self) {
        self.due(self.now + 1);
    }

    /// Whether a time of day has come. If not, asks for a step when it does.
    pub fn due_by_clock(&mut self, unix_ms: u64) -> bool {
        self.due(self.now.saturating_add(unix_ms.saturating_sub(self.unix_ms)))
    }
}

/// Fires once in each period of the time of day. Every validator's fires at about the same moment,
/// so what they send arrives together, and is checked in one batch and synced in one write.
#[derive(Default)]
pub(crate) struct Metronome {
    beat: u64,
}

impl Metronome {
    pub fn beats(&mut self, cx: &mut Context, period_ms: u64) -> bool {
        let beat = cx.unix_ms / period_ms;
        cx.due_by_clock((beat + 1).saturating_mul(period_ms));
        std::mem::replace(&mut self.beat, beat) != beat
    }
}
