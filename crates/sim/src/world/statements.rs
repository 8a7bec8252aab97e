//! Plays the clients that wait for their outcomes at every validator, and checks the statements that they get.

use tidemark_protocol::{Message, Packet, ShellInput};
use tidemark_types::outcome::{OutcomeTree, Outcomes};

use super::host::Local;
use super::inbox::Arrival;
use super::{Due, World};
use crate::log::Rule;

/// As often as the real API repeats what its clients want.
const REPEAT_MS: u64 = 1500;

impl World<'_> {
    /// Tells every process that clients wait for its last batch's statement, and for the next.
    pub(super) fn await_outcomes(&mut self) {
        let now = self.agenda.now();
        for index in 0..self.hosts.len() {
            let next = self.hosts[index].disk.next_epoch();
            for epoch in [next.minus(1), next] {
                let want = Arrival::Shell(ShellInput::WantStatement(epoch));
                self.later(now, index, Local::Input(want));
            }
        }
        self.agenda.add(now + REPEAT_MS, Due::AwaitOutcomes);
    }

    /// A statement settles its batch only if each honest signer has a copy beside its key.
    pub(super) fn check_shares(&mut self, index: usize, packet: &Packet) {
        let (id, held_before) = (
            self.hosts[index].id,
            self.hosts[index].disk.keys.held_before(),
        );
        for message in &packet.messages {
            if let Message::Share(epoch, _) = message
                && held_before <= *epoch
            {
                let evidence = format_args!("v{id} signs for batch {epoch}, and does not hold it");
                self.log.fail(Rule::SyncFirst, evidence);
            }
        }
    }

    /// An honest host is ready to give these outcomes to its clients.
    pub(super) fn publish_outcomes(&mut self, index: usize, outcomes: &Outcomes) {
        let (id, signed) = (self.hosts[index].id, outcomes.statement);
        let epoch = signed.statement.epoch;
        if self.liars.contains(id) || !self.knows_of_every_rescue(index) {
            return;
        }
        if !self.statement_lags.contains_key(&epoch) {
            let real = self.chain.get(epoch.0 as usize).cloned();
            let real = real.map(|it| OutcomeTree::new(it).statement());
            if real != Some(signed.statement) || signed.verify(&self.genesis).is_err() {
                (self.log).fail(Rule::Agreement, format_args!("v{id} gives {signed:?}"));
            }
        }
        let lag_ms = self.unix_ms().saturating_sub(self.genesis.cutoff_ms(epoch));
        let lags = self.statement_lags.entry(epoch).or_default();
        lags.entry(id).or_insert(lag_ms);
    }
}
