//! The queue of inputs for a simulated process's voting thread, with the same limits as a real
//! node's.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_protocol::{Channel, Input, Request, ShellInput};
use tidemark_types::{SignedAmendment, ValidatorId};

use super::network::{Bounds, Transit};
use super::processor::{BYTE_NS, ITEM_NS};

/// The most messages that one link's credit covers, however small they are.
const MESSAGES: usize = 512;

/// Something for the voting thread to feed in.
pub(super) enum Arrival {
    /// For the seat in one era.
    InEra(u64, Input),
    Submit(Request),
    Amendment(Arc<SignedAmendment>),
    Shell(ShellInput),
}

#[derive(Default)]
pub(super) struct SimInbox {
    /// Everything but packets.
    local: Vec<Arrival>,
    packets: Vec<Transit>,
    /// How many bytes of those packets came by each link.
    unread: BTreeMap<(ValidatorId, Channel), usize>,
}

impl SimInbox {
    pub fn put(&mut self, input: Arrival) {
        self.local.push(input);
    }

    /// Takes in a packet, unless so much of its link is unread that the sender's queue is full.
    pub fn put_packet(&mut self, transit: Transit) -> bool {
        let bounds = Bounds::of(transit.channel);
        let unread = self
            .unread
            .entry((transit.from, transit.channel))
            .or_default();
        let has_room = *unread < bounds.credit + bounds.queue;
        if has_room {
            *unread += transit.bytes;
            self.packets.push(transit);
        }
        has_room
    }

    pub fn is_empty(&self) -> bool {
        self.local.is_empty() && self.packets.is_empty()
    }

    /// The inputs of one step, and the nanoseconds that it costs to take them in. As in the real
    /// shell, each link gives no more than its credit, and peers go before clients.
    pub fn take(&mut self) -> (Vec<Arrival>, u64) {
        let (mut items, mut bytes) = (0, 0);
        let (requests, mut inputs): (Vec<_>, Vec<_>) = self
            .local
            .drain(..)
            .partition(|input| matches!(input, Arrival::Submit(_)));
        let mut spent = BTreeMap::<_, usize>::new();
        let within_credit = |transit: &mut Transit| {
            let credit = Bounds::of(transit.channel).credit;
            let spent = spent.entry((transit.from, transit.channel)).or_default();
            let within = *spent < credit;
            *spent += transit
                .bytes
                .max(transit.packet.messages.len() * credit / MESSAGES);
            within
        };
        for transit in self.packets.extract_if(.., within_credit) {
            *self
                .unread
                .entry((transit.from, transit.channel))
                .or_default() -= transit.bytes;
            items += transit.packet.messages.len();
            bytes += transit.bytes;
            let packet = Input::Packet(transit.seat, transit.packet);
            inputs.push(Arrival::InEra(transit.era, packet));
        }
        for input in &requests {
            if let Arrival::Submit(request) = input {
                items += request.submissions.len();
            }
        }
        inputs.extend(requests);
        (inputs, items as u64 * ITEM_NS + bytes as u64 * BYTE_NS)
    }
}
