//! The queue of inputs for a simulated process's voting thread, with the same limits as a real
//! node's.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_protocol::{Channel, Doze, Input, Request, ShellInput};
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
    /// What the process is waiting for, until something wakes it.
    pub doze: Option<Doze>,
    /// When each of the first packets came, which that has left for the next step.
    left_since: Vec<u64>,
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

    /// Whether the packet that was just put in can be left for a step that is `asleep_ms` away.
    pub fn leaves_last(&mut self, now_ms: u64, asleep_ms: u64) -> bool {
        let is_left = (self.doze.as_mut().zip(self.packets.last()))
            .is_some_and(|(doze, it)| doze.leaves((it.era, it.seat), &it.packet, asleep_ms));
        self.left_since.extend(is_left.then_some(now_ms));
        is_left
    }

    pub fn is_empty(&self) -> bool {
        self.local.is_empty() && self.packets.is_empty()
    }

    /// The inputs of one step, and the nanoseconds that it costs to take them in. As in the real
    /// shell, each link gives no more than its credit, and peers go before clients.
    /// The packets that were left come first, and the times at which they came are returned too.
    pub fn take(&mut self) -> (Vec<Arrival>, Vec<u64>, u64) {
        let (mut items, mut bytes) = (0, 0);
        let (requests, mut local): (Vec<_>, Vec<_>) = self
            .local
            .drain(..)
            .partition(|input| matches!(input, Arrival::Submit(_)));
        let mut spent = BTreeMap::<_, usize>::new();
        let (mut inputs, mut left) = (Vec::new(), 0..self.left_since.len());
        let within_credit = |transit: &mut Transit| {
            let credit = Bounds::of(transit.channel).credit;
            let spent = spent.entry((transit.from, transit.channel)).or_default();
            let within = left.next().is_some() || *spent < credit;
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
        let left_since = std::mem::take(&mut self.left_since);
        local.extend(inputs.drain(left_since.len()..));
        inputs.extend(local.into_iter().chain(requests));
        let cost_ns = items as u64 * ITEM_NS + bytes as u64 * BYTE_NS;
        (inputs, left_since, cost_ns)
    }
}
