//! Keeps a slow disk from passing for a dead validator.
//!
//! A heartbeat waits for the disk like every message, and a few slow syncs in a row outlast a peer's
//! patience. So meanwhile the shell sends the last heartbeat again. That is safe, since it was synced, and
//! the network may repeat anything. A peer takes a repeat only as a sign of life, and waits for nothing on
//! its account. The repeat says how long our syncs usually take, so that the peer can tell a slow disk from
//! one that has stalled. The repeats end after [`LONGEST_PULSE_MS`], so a disk that hangs falls silent.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_types::ValidatorId;

use crate::timers::{LONGEST_PULSE_MS, PULSE_MS};
use crate::{Envelope, Heartbeat, Message, SyncTimes};

/// The last heartbeat that was sent to each peer, by era. Times are by the steady clock.
#[derive(Default)]
pub struct Pulse {
    sent: BTreeMap<(u64, ValidatorId), Sent>,
    times: SyncTimes,
}

struct Sent {
    heartbeat: Heartbeat,
    first_at: u64,
    last_at: u64,
}

impl Pulse {
    /// Notes the packets of a step that has been synced, on a disk with these times.
    pub fn note(&mut self, now_ms: u64, packets: &[Envelope], times: SyncTimes) {
        self.times = times;
        for Envelope {
            era, to, packet, ..
        } in packets
        {
            for message in &packet.messages {
                if let Message::Heartbeat(heartbeat) = message {
                    let (attendance, holdings) = Default::default();
                    let sent = Sent {
                        heartbeat: Heartbeat {
                            attendance,
                            holdings,
                            ..**heartbeat
                        },
                        first_at: now_ms,
                        last_at: now_ms,
                    };
                    self.sent.insert((*era, *to), sent);
                }
            }
        }
    }

    /// Forgets the eras in which we no longer have a seat.
    pub fn keep_only(&mut self, has_seat: impl Fn(u64) -> bool) {
        self.sent.retain(|(era, _), _| has_seat(*era));
    }

    /// The eras whose heartbeats are stuck behind the disk. The shell tells each of those seats, by
    /// [`Input::DiskStalled`](crate::Input::DiskStalled).
    pub fn stalled_eras(&self, now_ms: u64) -> BTreeSet<u64> {
        let stalled = self
            .sent
            .iter()
            .filter(|(_, it)| now_ms >= it.first_at + PULSE_MS);
        stalled.map(|((era, _), _)| *era).collect()
    }

    /// The repeats to send now, without waiting for the disk.
    pub fn repeats(&mut self, now_ms: u64) -> Vec<Envelope> {
        let is_due =
            |it: &Sent| (it.last_at + PULSE_MS..=it.first_at + LONGEST_PULSE_MS).contains(&now_ms);
        let repeat = |(&(era, to), sent): (_, &mut Sent)| {
            sent.last_at = now_ms;
            sent.heartbeat.sync_ms = self.times.usual_ms().try_into().unwrap_or(u32::MAX);
            Envelope::unsigned(era, to, Message::Heartbeat(sent.heartbeat.clone().into()))
        };
        let due = self.sent.iter_mut().filter(|(_, it)| is_due(it));
        due.map(repeat).collect()
    }
}
