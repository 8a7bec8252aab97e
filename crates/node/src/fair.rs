//! Shares the driver's time fairly among peers. Each peer's packets get a short time slice between
//! two steps, so a peer that sends many packets, or ones that are slow to handle, delays only
//! itself.

use std::collections::{BTreeMap, VecDeque};
use std::time::Instant;

use crate::inbox::Peer;
use crate::timers::PEER_SLICE;

/// Each peer's packets, in the order in which they came. A waiting packet holds its sender's
/// flow-control credit, which bounds these queues.
pub struct PeerQueues<T> {
    queues: BTreeMap<Peer, VecDeque<T>>,
}

impl<T> PeerQueues<T> {
    pub fn new() -> Self {
        Self {
            queues: BTreeMap::new(),
        }
    }

    pub fn push(&mut self, peer: Peer, packet: T) {
        self.queues.entry(peer).or_default().push_back(packet);
    }

    pub fn is_empty(&self) -> bool {
        self.queues.values().all(VecDeque::is_empty)
    }

    /// Handles each peer's packets until they or its slice of time run out. The rest wait for the
    /// next round.
    pub fn round(&mut self, mut handle: impl FnMut(Peer, T)) {
        for (&peer, queue) in self
            .queues
            .iter_mut()
            .filter(|(_, queue)| !queue.is_empty())
        {
            let started = Instant::now();
            while let Some(packet) = queue.pop_front() {
                handle(peer, packet);
                if started.elapsed() >= PEER_SLICE {
                    break;
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_types::ValidatorId;

    use super::*;

    #[test]
    fn a_peer_with_a_pile_of_slow_packets_costs_the_others_one_slice_a_round() {
        let (flooder, honest) = ((0, ValidatorId(0)), (0, ValidatorId(1)));
        let mut queues = PeerQueues::new();
        (0..100).for_each(|packet| queues.push(flooder, packet));
        queues.push(honest, 7);

        let mut handled = Vec::new();
        for _ in 0..2 {
            queues.round(|peer, packet| {
                std::thread::sleep(PEER_SLICE);
                handled.push((peer, packet));
            });
        }
        assert_eq!(handled, [(flooder, 0), (honest, 7), (flooder, 1)]);
        assert!(!queues.is_empty());
    }
}
