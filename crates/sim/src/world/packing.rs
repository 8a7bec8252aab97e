//! Counts the bytes that real links would carry, with their own encoder.

use std::collections::BTreeMap;

use tidemark_protocol::Packet;
use tidemark_protocol::wire::{Encoder, ShortLanes};
use tidemark_types::ValidatorId;

use super::network::SimRoute;

/// The sending ends of the links, by era.
#[derive(Default)]
pub(super) struct Packing {
    lanes: BTreeMap<(u64, ValidatorId), ShortLanes>,
    encoders: BTreeMap<(u64, SimRoute), Encoder>,
}

impl Packing {
    /// The bytes of the frames in which this packet is sent next.
    pub fn bytes(&mut self, era: u64, route: SimRoute, packet: &Packet) -> usize {
        let lanes = self.lanes.entry((era, route.0)).or_default();
        let encoder = self.encoders.entry((era, route)).or_default();
        let mut frames = Vec::new();
        for message in &packet.messages {
            let shared = lanes.list_for(message);
            encoder.push(&packet.position, message, shared.as_ref(), &mut frames);
        }
        frames.len()
    }

    /// Begins a new connection, which remembers nothing.
    pub fn connect(&mut self, era: u64, from: ValidatorId, to: ValidatorId) {
        self.encoders
            .retain(|&(its_era, route), _| (its_era, route.0, route.1) != (era, from, to));
    }
}

#[cfg(test)]
mod tests {
    use tidemark_protocol::{Channel, Message, Position, SignedPosition};
    use tidemark_types::Signature;

    use super::*;

    #[test]
    fn what_a_connection_remembers_is_charged_once_for_each_connection() {
        let packet = Packet {
            position: Some(SignedPosition {
                position: Position::default(),
                signature: Signature([0; 64]),
            }),
            messages: vec![Message::Recall(0)],
        };
        let ([from, one, other], mut packing) = ([0, 1, 2].map(ValidatorId), Packing::default());
        let send = |packing: &mut Packing| {
            [one, other].map(|to| packing.bytes(0, (from, to, Channel::Control), &packet))
        };
        let (first, second) = (send(&mut packing), send(&mut packing));
        assert!(first[0] == first[1] && second[0] + 64 < first[0]);
        packing.connect(0, from, one);
        assert_eq!(send(&mut packing), [first[0], second[1]]);
    }
}
