//! The simulation of a run in which the committee changes. Each machine runs `Seats`, as a real
//! process does.
//!
//! It uses the same scenarios, network, disks, liars and audit as the simulation of a single
//! committee, but computation takes no time in it. A *machine* keeps its number for the whole run,
//! while its index as a validator differs from era to era.

mod judge;
mod machine;
mod operators;

use std::sync::Arc;

use tidemark_protocol::{Envelope, Input, Message, Packet, Phase, ShellInput};
use tidemark_types::{Era, FinalBatch, Genesis, ValidatorId, ValidatorSet, encode, meter};

use self::judge::Judge;
use self::machine::{EraHost, EraLocal};
use self::operators::Operators;
use super::RunOutcome;
use super::agenda::Agenda;
use super::network::SimNetwork;
use crate::dice::Dice;
use crate::founding::EPOCH_MS;
use crate::log::{Rule, RunLog};
use crate::scenario::{Harm, Scenario};

/// How often a process asks over HTTP for what its seats cannot tell it.
const FOLLOW_MS: u64 = 500;

enum EraDue {
    /// Inside the process that a machine had in one of its lives.
    Local(ValidatorId, u64, EraLocal),
    /// A packet of an era reaches a machine from another.
    Arrival {
        from: ValidatorId,
        to: ValidatorId,
        era: u64,
        packet: Packet,
    },
    Begin(usize),
    End(usize),
    Revive(ValidatorId),
    Errand,
    /// The operators and the followers take a turn, and the run may end.
    Round,
}

pub(super) struct EraWorld<'a> {
    scenario: &'a Scenario,
    dice: Dice,
    agenda: Agenda<EraDue>,
    network: SimNetwork,
    machines: Vec<EraHost>,
    operators: Operators,
    /// The genesis, with every era that a final batch has announced.
    genesis: Arc<Genesis>,
    anchor_log: Vec<Arc<FinalBatch>>,
    judge: Judge,
    log: RunLog<'a>,
}

impl<'a> EraWorld<'a> {
    pub fn new(scenario: &'a Scenario, log: RunLog<'a>) -> Self {
        meter::remember_valid_signatures();
        let (operators, genesis) = Operators::found(scenario);
        let mut dice = Dice::new("world", scenario.seed);
        let machine = |_| EraHost::new(&genesis, dice.roll(0..=scenario.skew_ms));
        Self {
            machines: scenario.roles.iter().map(machine).collect(),
            judge: Judge::new(scenario, &genesis),
            agenda: Agenda::new(),
            network: SimNetwork::new(scenario),
            anchor_log: Vec::new(),
            scenario,
            operators,
            genesis,
            dice,
            log,
        }
    }

    pub fn run(mut self) -> RunOutcome {
        self.everyone()
            .iter()
            .for_each(|machine| self.start(machine));
        let (blows, calm_at) = (&self.scenario.blows, self.scenario.calm_at);
        for (index, blow) in blows
            .iter()
            .enumerate()
            .filter(|(_, it)| it.span.start < calm_at)
        {
            self.agenda.add(blow.span.start, EraDue::Begin(index));
            self.agenda
                .add(blow.span.end.min(calm_at), EraDue::End(index));
        }
        self.agenda.add(0, EraDue::Errand);
        self.agenda.add(0, EraDue::Round);

        while self.log.failures.is_empty()
            && let Some(due) = self.agenda.advance()
        {
            self.log.now = self.agenda.now();
            match due {
                EraDue::Local(machine, life, local) => self.happen(machine, life, local),
                EraDue::Arrival {
                    from,
                    to,
                    era,
                    packet,
                } => self.arrive((from, to), era, packet),
                EraDue::Begin(blow) => self.deal(&blows[blow].harm, true),
                EraDue::End(blow) => self.deal(&blows[blow].harm, false),
                EraDue::Revive(machine) => self.revive(machine),
                EraDue::Errand => self.run_errand(),
                EraDue::Round if self.is_over() => break,
                EraDue::Round => {
                    self.operate();
                    self.everyone()
                        .iter()
                        .for_each(|machine| self.follow(machine));
                    self.agenda
                        .add(self.agenda.now() + FOLLOW_MS, EraDue::Round);
                }
            }
        }
        self.conclude()
    }

    fn everyone(&self) -> ValidatorSet {
        self.scenario.cast(|_| true)
    }

    fn unix_ms(&self) -> u64 {
        self.genesis.charter().start_ms + self.agenda.now()
    }

    fn era(&self, number: u64) -> Arc<Era> {
        self.genesis.eras()[number as usize].clone()
    }

    /// Begins a blow, or ends it.
    fn deal(&mut self, harm: &Harm, begins: bool) {
        self.log.note_mesh(format_args!(
            "{}: {harm:?}",
            if begins { "begins" } else { "ends" }
        ));
        match *harm {
            Harm::Crash(victims, aftermath) if begins => {
                victims
                    .iter()
                    .for_each(|machine| self.crash(machine, aftermath));
            }
            Harm::Crash(victims, _) => victims.iter().for_each(|machine| self.revive(machine)),
            Harm::Ambush(victim, _, aftermath) => {
                self.machines[victim.index()].ambush = begins.then_some(aftermath);
            }
            Harm::Pause(victims) | Harm::Suspend(victims) => {
                victims
                    .iter()
                    .for_each(|machine| self.set_paused(machine, begins));
            }
            Harm::Partition(side) if begins => self.network.partitions.push(side),
            Harm::Partition(side) => {
                let partitions = &mut self.network.partitions;
                let place = partitions.iter().position(|other| *other == side);
                partitions.remove(place.expect("the partition began"));
            }
            Harm::Choke(_) => {}
            Harm::StepClock(..) | Harm::Rescue(_) => unimplemented!("{harm:?} amid handovers"),
        }
    }

    fn send(
        &mut self,
        from: ValidatorId,
        Envelope {
            era,
            to,
            channel,
            mut packet,
        }: Envelope,
    ) {
        let genesis = self.genesis.in_era(&self.era(era));
        let Some(to) = self.operators.machine_of(&genesis, to) else {
            return;
        };
        let (sent, mut bytes) = (packet.messages.len(), 0);
        packet.messages.retain(|message| {
            let encoded = encode(message);
            bytes += encoded.len();
            encoded.len() <= Message::most_bytes(&genesis, &encoded)
        });
        if packet.messages.len() < sent && self.judge.trusts(from) {
            self.log.fail(
                Rule::Bounded,
                format_args!("v{from} sends v{to} too large a message"),
            );
        }
        let now = self.agenda.now();
        if self.network.connects(from, to) && self.network.has_room(now, (from, to, channel)) {
            for at in self
                .network
                .arrivals(now, (from, to, channel), bytes)
                .into_iter()
                .flatten()
            {
                self.agenda.add(
                    at,
                    EraDue::Arrival {
                        from,
                        to,
                        era,
                        packet: packet.clone(),
                    },
                );
            }
        }
    }

    fn arrive(&mut self, (from, to): (ValidatorId, ValidatorId), era: u64, packet: Packet) {
        let sender = self.operators.seat_of(&self.era(era).membership, from);
        if let Some(sender) = sender.filter(|_| self.network.connects(from, to)) {
            self.soon(0, to, EraLocal::Input(era, Input::Packet(sender, packet)));
        }
    }

    /// Simulates the part of a process that fetches handovers and batches over HTTP. It reads from
    /// the anchor log, which the storm does not affect, and from honest validators that are up.
    fn follow(&mut self, id: ValidatorId) {
        let Some(status) = self.status(id) else {
            return;
        };
        self.judge
            .stands(id, &status, self.genesis.newest().number());
        let known = self.machines[id.index()].genesis.newest().number();
        let is_ready = status
            .seat
            .is_some_and(|(_, seat)| seat.phase == Phase::Serving && seat.quorum && !seat.behind);
        let genesis = self.genesis.clone();
        for header in genesis.handovers_after(known).filter(|_| !is_ready) {
            self.machines[id.index()].learn(header);
            self.soon(0, id, EraLocal::News(ShellInput::Handover(header.clone())));
        }
        let sources = self.everyone() - self.scenario.liars() - ValidatorSet::of(id);
        let source = &self.machines[self.dice.one_of(sources).index()];
        if status.wants_batches && source.is_up() {
            let amendments = source
                .amendments_named()
                .into_iter()
                .map(ShellInput::Amendment);
            // A source that has skipped lacks what we want, and then we skip too.
            let mut batches = source
                .batches_from(status.next_epoch)
                .into_iter()
                .peekable();
            let skip = batches
                .next_if(|first| first.epoch() > status.next_epoch)
                .map(ShellInput::Skip);
            let batches = skip.into_iter().chain(batches.map(ShellInput::Batch));
            let held = self.machines[id.index()].amendments_named();
            let is_new =
                |news: &ShellInput| !matches!(news, ShellInput::Amendment(it) if held.contains(it));
            let news: Vec<_> = amendments.filter(is_new).chain(batches).collect();
            news.into_iter()
                .for_each(|news| self.soon(0, id, EraLocal::News(news)));
        }
    }

    /// Whether all that is owed has been done, or there has been time enough.
    fn is_over(&mut self) -> bool {
        // A validator that forgot just before a handover sits out the new era's first window too.
        let patience_ms = u64::from(2 * self.genesis.limits().window + 3) * EPOCH_MS;
        let Some(waited_ms) = self
            .agenda
            .now()
            .checked_sub(self.scenario.last_errand_at())
        else {
            return false;
        };
        let Some((rule, what)) = self.unfinished() else {
            return true;
        };
        if waited_ms > patience_ms {
            self.log
                .fail(rule, format_args!("long after the storm, {what}"));
        }
        false
    }
}
