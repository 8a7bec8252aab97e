//! Says which messages need not wake a validator that is asleep.
//!
//! At the rated load a step costs far more than the messages that it handles, since the caches have
//! gone cold. Yet most messages give a step nothing to do: a parcel that waits for [our beat](crate::beat),
//! an ack that completes no certificate, a heartbeat. So before the shell sleeps it takes a [`Doze`],
//! and leaves such messages until it wakes. It then [hands them in](crate::Seats::handle_left) with the
//! times at which they came, so that round trips are measured as before. journal/wake-ups.md has the figures.

use std::collections::BTreeMap;

use tidemark_types::{Epoch, Height, ValidatorId};

use crate::{Message, Packet};

/// The most messages that are left for each peer. They are handled in one go, so this bounds how long
/// a liar's can keep the others' waiting.
const MOST_LEFT: u8 = 8;

/// What a validator is waiting for during one sleep.
#[derive(Debug, Default)]
pub struct Doze {
    pub(crate) era: u64,
    /// How long the shell may leave its sockets unread, so that it reads more packets at once.
    pub nap_ms: u64,
    /// How long a heartbeat, or an ack that completes nothing, may wait.
    pub(crate) longest_ms: u64,
    /// A parcel with this many submissions is checked at once.
    pub(crate) large_parcel: usize,
    /// Indexed by peer.
    pub(crate) peers: Vec<PeerDoze>,
    /// For each of our parcels that has no certificate, the fewest acks that could complete one.
    pub(crate) missing_acks: BTreeMap<(Epoch, Height), usize>,
}

#[derive(Debug)]
pub(crate) struct PeerDoze {
    spare_ms: u64,
    left: u8,
}

impl PeerDoze {
    /// For a peer whose parcels may wait so long.
    pub fn new(spare_ms: u64) -> Self {
        Self { spare_ms, left: 0 }
    }
}

impl Doze {
    /// Whether a packet may be left until the shell wakes by itself, which is in `asleep_ms`. Once one
    /// may not, the shell must wake, and leave no more.
    pub fn leaves(&mut self, from: (u64, ValidatorId), packet: &Packet, asleep_ms: u64) -> bool {
        let (era, peer) = from;
        let is_ours = era == self.era;
        let may_wait = |message| {
            self.wait_ms(peer, message)
                .is_some_and(|it| asleep_ms <= it)
        };
        is_ours && packet.messages.iter().all(may_wait)
    }

    fn wait_ms(&mut self, from: ValidatorId, message: &Message) -> Option<u64> {
        let peer = (self.peers.get_mut(from.index())).filter(|it| it.left < MOST_LEFT)?;
        peer.left += 1;
        match message {
            Message::Parcel(parcel, _) => {
                let is_small = parcel.submissions.len() < self.large_parcel;
                (is_small && !parcel.header().closes).then_some(peer.spare_ms.min(self.longest_ms))
            }
            Message::Ack(epoch, height, _) => match self.missing_acks.get_mut(&(*epoch, *height)) {
                Some(0 | 1) => None,
                Some(missing) => {
                    *missing -= 1;
                    Some(self.longest_ms)
                }
                None => Some(self.longest_ms),
            },
            Message::Heartbeat(_) => Some(self.longest_ms),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_types::{Ack, Signature};

    use super::*;
    use crate::Push;
    use crate::fixtures::{Network, claim};

    /// Peer 1 has 30 ms to spare, and peer 0 none. Our parcel at height 5 lacks three acks.
    fn doze() -> Doze {
        Doze {
            longest_ms: 80,
            large_parcel: 2,
            peers: [0, 30].map(PeerDoze::new).into(),
            missing_acks: [((Epoch(0), Height(5)), 3)].into(),
            ..Doze::default()
        }
    }

    fn leaves(doze: &mut Doze, peer: u8, message: Message, asleep_ms: u64) -> bool {
        let packet = Packet {
            position: None,
            messages: vec![message],
        };
        doze.leaves((0, ValidatorId(peer)), &packet, asleep_ms)
    }

    fn ack(height: u32) -> Message {
        let ack = Ack {
            valid: true,
            signature: Signature([0; 64]),
        };
        Message::Ack(Epoch(0), Height(height), ack)
    }

    #[test]
    fn only_the_ack_that_may_complete_a_certificate_wakes_us() {
        let doze = &mut doze();
        let left = [5, 4, 5, 4, 5].map(|height| leaves(doze, 0, ack(height), 80));
        assert_eq!(left, [true, true, true, true, false]);
    }

    #[test]
    fn a_parcel_is_left_only_for_the_time_that_its_owner_can_spare_and_never_a_closing_one() {
        let network = Network::new();
        let parcel = network.parcel(None, &[claim(0, 0, 0)]);
        let closing = network.edit(&parcel, |it| it.signed.header.closes = true);
        let cases = [
            (1, &parcel, 30),
            (1, &parcel, 31),
            (0, &parcel, 1),
            (1, &closing, 1),
        ];
        let left = cases.map(|(peer, parcel, asleep_ms)| {
            let message = Message::Parcel(parcel.shared(), Push::default());
            leaves(&mut doze(), peer, message, asleep_ms)
        });
        assert_eq!(left, [true, false, false, false]);
    }

    #[test]
    fn a_question_a_stranger_or_a_flood_wakes_us() {
        let question = Message::AskAck(Epoch(0), Height(0));
        assert!(!leaves(&mut doze(), 0, question, 1) && !leaves(&mut doze(), 2, ack(0), 1));
        let doze = &mut doze();
        let left = (0..100).filter(|_| leaves(doze, 0, ack(0), 1)).count();
        assert_eq!(left, usize::from(MOST_LEFT));
    }
}
