//! Keeps a slow disk from passing for a dead validator.
//!
//! A heartbeat waits for the disk like every message, and a few slow syncs in a row outlast a peer's
//! patience. So meanwhile the shell sends the last heartbeat again. That is safe, since it was synced, and
//! the network may repeat anything. A peer takes a repeat only as a sign of life, and waits for nothing on
//! its account. The repeats end after [`LONGEST_PULSE_MS`], so a disk that hangs still falls silent.

use std::collections::BTreeMap;

use tidemark_types::ValidatorId;

use crate::timers::{LONGEST_PULSE_MS, PULSE_MS};
use crate::{Envelope, Heartbeat, Message};

/// The last heartbeat that was sent to each peer, by era. Times are by the steady clock.
#[derive(Default)]
pub struct Pulse(BTreeMap<(u64, ValidatorId), Sent>);

struct Sent {
    heartbeat: Heartbeat,
    first_at: u64,
    last_at: u64,
}

impl Pulse {
    /// Notes the packets of a step that has been synced.
    pub fn note(&mut self, now_ms: u64, packets: &[Envelope]) {
        for Envelope {
            era, to, packet, ..
        } in packets
        {
            for message in &packet.messages {
                if let Message::Heartbeat(heartbeat) = message {
                    let holdings = Vec::new();
                    let sent = Sent {
                        heartbeat: Heartbeat {
                            holdings,
                            ..**heartbeat
                        },
                        first_at: now_ms,
                        last_at: now_ms,
                    };
                    self.0.insert((*era, *to), sent);
                }
            }
        }
    }

    /// The repeats to send now, without waiting for the disk, in the eras where we still have a seat.
    pub fn repeats(&mut self, now_ms: u64, has_seat: impl Fn(u64) -> bool) -> Vec<Envelope> {
        (self.0).retain(|(era, _), it| has_seat(*era) && now_ms <= it.first_at + LONGEST_PULSE_MS);
        let due = (self.0.iter_mut()).filter(|(_, it)| now_ms >= it.last_at + PULSE_MS);
        let repeat = |(&(era, to), sent): (_, &mut Sent)| {
            sent.last_at = now_ms;
            Envelope::unsigned(era, to, Message::Heartbeat(sent.heartbeat.clone().into()))
        };
        due.map(repeat).collect()
    }
}
