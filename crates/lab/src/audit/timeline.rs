//! Works out from the recorded faults when the mesh had a quorum, and how far ahead its clocks
//! were.

use std::collections::BTreeMap;
use std::ops::Range;

use tidemark_types::{Committee, ValidatorId, ValidatorSet};

use crate::record::RunRecord;
use crate::workload::Action;

/// A period in which no fault began or ended.
pub(super) struct SteadyPeriod {
    pub span: Range<u64>,
    /// Whether any quorum was running and connected, liars and lost disks included. If not,
    /// progress is forbidden.
    pub any_quorum: bool,
    /// Whether a quorum of honest validators with intact disks was running and connected. If so,
    /// progress is required.
    pub sound_quorum: bool,
    /// The validators that were down, lying, without their disks, wrong about the time, or cut off
    /// from every quorum.
    pub troubled: ValidatorSet,
    pub anchor_up: bool,
    /// The most by which f + 1 clocks were ahead, counting a liar's as infinitely far. Any f clocks
    /// may be wrong without harm, but f + 1 that agree cannot be told from the true time.
    pub clocks_ahead_ms: u64,
}

pub(super) struct Timeline {
    /// From time 0 to the end of the record, with no holes.
    pub phases: Vec<SteadyPeriod>,
    /// The validators that have lost a disk, and had not said `ready` again by the end.
    pub unrecovered: ValidatorSet,
}

enum Change<'a> {
    Fault(&'a Action),
    Whole(ValidatorId),
}

impl Timeline {
    pub(super) fn of(record: &RunRecord) -> Self {
        let faults = record
            .conditions
            .faults
            .iter()
            .map(|f| (f.at_ms, Change::Fault(&f.action)));
        let recoveries = record
            .recoveries
            .iter()
            .map(|r| (r.at_ms, Change::Whole(r.validator)));
        let mut changes: Vec<_> = faults.chain(recoveries).collect();
        changes.sort_by_key(|(at_ms, _)| *at_ms);

        let mut mesh = MeshFaults::default();
        let mut timeline = Self {
            phases: Vec::new(),
            unrecovered: ValidatorSet::EMPTY,
        };
        let mut from_ms = 0;
        let phase = |mesh: &MeshFaults, span| {
            let committee = record.genesis.committee();
            SteadyPeriod {
                span,
                any_quorum: mesh.has_quorum(committee, ValidatorSet::EMPTY),
                sound_quorum: mesh.has_quorum(committee, mesh.forgot | record.conditions.liars),
                troubled: mesh.troubled(committee) | record.conditions.liars,
                anchor_up: !mesh.anchor_down,
                clocks_ahead_ms: mesh.clocks_ahead_ms(committee, record.conditions.liars),
            }
        };
        for (at_ms, change) in changes {
            if matches!(change, Change::Whole(validator) if !mesh.forgot.contains(validator)) {
                continue;
            }
            let at_ms = at_ms.min(record.ended_ms);
            timeline.phases.push(phase(&mesh, from_ms..at_ms));
            from_ms = at_ms;
            match change {
                Change::Fault(action) => mesh.apply(action),
                Change::Whole(validator) => mesh.forgot.remove(validator),
            }
        }
        timeline.unrecovered = mesh.forgot;
        timeline.phases.push(phase(&mesh, from_ms..record.ended_ms));
        timeline.phases.retain(|phase| !phase.span.is_empty());
        timeline
    }

    /// The phase in which a moment falls.
    pub(super) fn at(&self, at_ms: u64) -> Option<&SteadyPeriod> {
        self.phases
            .get(self.phases.partition_point(|phase| phase.span.end <= at_ms))
    }

    /// The latest time that f + 1 clocks had shown by this moment. They may have been put right
    /// since, but an epoch that they closed stays closed.
    pub(super) fn latest_shown_ms(&self, at_ms: u64) -> u64 {
        let begun = self
            .phases
            .iter()
            .take_while(|phase| phase.span.start <= at_ms);
        let shown = |phase: &SteadyPeriod| {
            phase
                .span
                .end
                .min(at_ms)
                .saturating_add(phase.clocks_ahead_ms)
        };
        begun.map(shown).fold(at_ms, u64::max)
    }

    /// The validators that were troubled at any time in a span.
    pub(super) fn troubled(&self, span: Range<u64>) -> ValidatorSet {
        (self.phases.iter())
            .filter(|phase| phase.span.start < span.end && span.start < phase.span.end)
            .fold(ValidatorSet::EMPTY, |all, phase| all | phase.troubled)
    }

    /// The longest unbroken stretches in which something held.
    pub(super) fn spans(&self, holds: impl Fn(&SteadyPeriod) -> bool) -> Vec<Range<u64>> {
        (self.phases.chunk_by(|a, b| holds(a) == holds(b)))
            .filter(|run| holds(&run[0]))
            .map(|run| run[0].span.start..run[run.len() - 1].span.end)
            .collect()
    }
}

#[derive(Default)]
struct MeshFaults {
    killed: ValidatorSet,
    paused: ValidatorSet,
    forgot: ValidatorSet,
    sides: Vec<ValidatorSet>,
    anchor_down: bool,
    clock_offsets_ms: BTreeMap<usize, i64>,
}

impl MeshFaults {
    fn apply(&mut self, action: &Action) {
        match action {
            Action::Kill { validators } => {
                self.killed = self.killed | set(validators);
                self.paused = self.paused - set(validators);
            }
            Action::Restart { validators } => self.killed = self.killed - set(validators),
            Action::Wipe { validators }
            | Action::Rollback { validators }
            | Action::Damage { validators } => {
                self.killed = self.killed - set(validators);
                self.forgot = self.forgot | set(validators);
            }
            Action::Replace { validators } => {
                for lot in [&mut self.killed, &mut self.paused, &mut self.forgot] {
                    *lot = *lot - set(validators);
                }
            }
            Action::Pause { validators } => self.paused = self.paused | set(validators),
            Action::Resume { validators } => self.paused = self.paused - set(validators),
            Action::Partition { sides } => self.sides = sides.iter().map(|s| set(s)).collect(),
            Action::Heal => self.sides.clear(),
            Action::KillAnchor => self.anchor_down = true,
            Action::RestartAnchor | Action::WipeAnchor => self.anchor_down = false,
            Action::StepClock { validators, by_ms } => {
                for &validator in validators {
                    let offset_ms = self.clock_offsets_ms.entry(validator).or_default();
                    *offset_ms = offset_ms.saturating_add(*by_ms);
                }
            }
            Action::AwaitWhole { .. } | Action::Stretch { .. } => {}
        }
    }

    fn clocks_ahead_ms(&self, committee: Committee, liars: ValidatorSet) -> u64 {
        let ahead_ms = |validator: ValidatorId| match self.clock_offsets_ms.get(&validator.index())
        {
            _ if liars.contains(validator) => u64::MAX,
            offset_ms => offset_ms.map_or(0, |&ms| ms.try_into().unwrap_or(0)),
        };
        let mut ahead_ms: Vec<_> = committee.members().map(ahead_ms).collect();
        *ahead_ms
            .select_nth_unstable_by(committee.faults(), |a, b| b.cmp(a))
            .1
    }

    fn troubled(&self, committee: Committee) -> ValidatorSet {
        let mut stepped = self.clock_offsets_ms.clone();
        stepped.retain(|_, offset_ms| *offset_ms != 0);
        let unfit = self.forgot | set(&Vec::from_iter(stepped.into_keys()));
        committee.everyone() - self.quorum(committee, unfit).unwrap_or(ValidatorSet::EMPTY)
    }

    fn has_quorum(&self, committee: Committee, without: ValidatorSet) -> bool {
        self.quorum(committee, without).is_some()
    }

    /// The running validators that reach each other, if they are a quorum.
    fn quorum(&self, committee: Committee, without: ValidatorSet) -> Option<ValidatorSet> {
        let up = committee.everyone() - self.killed - self.paused - without;
        let unnamed = self.sides.iter().fold(up, |rest, &side| rest - side);
        self.sides
            .iter()
            .chain([&unnamed])
            .map(|&side| side & up)
            .find(|side| side.len() >= committee.quorum())
    }
}

fn set(validators: &[usize]) -> ValidatorSet {
    validators
        .iter()
        .filter_map(|&index| index.try_into().ok())
        .map(ValidatorId)
        .collect()
}
