//! Generates the traffic of `quarry`, the standard workload, and of its variations, one epoch at a
//! time.

use std::collections::HashMap;
use std::sync::Arc;

use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use tidemark_types::ProjectId;

use super::{Spec, Workload};

const MOST_PROJECTS: usize = 5;
const FANOUT: usize = 9;
const LAST_MOMENT_MS: u64 = 200;
/// A burst lasts one second of twelve, and keeps that proportion in a shorter epoch.
const BURSTS_PER_EPOCH: u64 = 12;
/// Under `wave`, one epoch in this many is heavy.
const HEAVY_EVERY: u64 = 5;
/// In a heavy epoch, a submitter sends for this many extra projects for each of its usual ones.
const EXTRA_PROJECTS: f64 = 0.4;
/// In each epoch, one project in this many has its submitters split evenly between two hashes.
const TIE_EVERY: u64 = 50;

// Chances for each submitter and epoch.
const LAST_MOMENT: f64 = 0.05;
const LAST_MOMENT_IN_A_RUSH: f64 = 0.25;
const IN_BURST: f64 = 0.5;
const IN_CREST: f64 = 0.6;
const LATE: f64 = 0.01;
const RETRY: f64 = 0.02;
// Chances for each submission.
const DISSENT: f64 = 0.02;
const CONFLICT: f64 = 0.005;
const FORGED: f64 = 0.005;

// Variant 0 is the true hash, and 1 its rival in a tie.
const DISSENTING_VARIANTS: std::ops::Range<u64> = 2..5;
const CONFLICTING_VARIANT: u64 = 5;
const FORGED_VARIANT: u64 = 6;

/// One submission sent to one validator: a line of `trace.csv`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize)]
pub struct Row {
    /// When it is sent, since the start of the trace's epoch 0.
    pub at_ms: u64,
    /// Who signs it.
    pub submitter: u32,
    /// The project that it names.
    pub project: u32,
    /// The epoch that it names, which is negative if it is from before the trace.
    pub epoch: i64,
    /// Equal project, epoch and variant mean an equal content hash.
    pub variant: u64,
    /// The validator to try first.
    pub validator: usize,
    /// 1 for a signature that parses and fails, otherwise 0.
    pub forged: u8,
}

/// The projects that each submitter in turn is assigned to.
pub type Assignments = Arc<[Arc<[ProjectId]>]>;

/// What a submitter does the same way in every epoch.
struct Habits {
    /// Its usual projects, and then any that it sends for only in a heavy epoch.
    projects: Vec<usize>,
    /// How many of those are usual.
    usual: usize,
    validators: Vec<usize>,
}

impl Habits {
    /// Takes the assigned projects in place of the usual ones, unless those are all among them, and
    /// gives up any extra one that is not assigned.
    fn confine_to(&mut self, assigned: &[ProjectId]) {
        let is_assigned = |project: &usize| assigned.contains(&ProjectId(*project as u32));
        if self.projects[..self.usual].iter().all(is_assigned) {
            self.projects.retain(is_assigned);
        } else {
            let projects = assigned.iter().take(MOST_PROJECTS);
            self.projects = projects.map(|it| it.0 as usize).collect();
            self.usual = self.projects.len();
        }
    }
}

pub(super) struct Generator {
    workload: Workload,
    spec: Spec,
    rng: ChaCha8Rng,
    /// The projects of each submitter in turn, which take the place of those that it would draw.
    assignments: Assignments,
}

impl Generator {
    pub(super) fn new(workload: Workload, spec: Spec, seed: u64, assignments: Assignments) -> Self {
        Self {
            workload,
            spec,
            assignments,
            rng: ChaCha8Rng::seed_from_u64(seed),
        }
    }

    /// The projects that each submitter sends for.
    pub(super) fn assignments(mut self) -> Assignments {
        let sorted = |mut habits: Habits| {
            habits.projects.sort_unstable();
            habits
                .projects
                .into_iter()
                .map(|project| ProjectId(project as u32))
                .collect()
        };
        self.habits().into_iter().map(sorted).collect()
    }

    pub(super) fn rows(mut self) -> impl Iterator<Item = Row> {
        let habits = self.habits();
        // Retries and late rows that fall after their epoch's cutoff.
        let mut spilled = Vec::new();
        (0..self.spec.epochs).flat_map(move |epoch| {
            let mut rows = std::mem::take(&mut spilled);
            self.fill_epoch(epoch, &habits, &mut rows);
            rows.sort_by_key(|row| row.at_ms);
            let cutoff_ms = (epoch + 1) * self.spec.epoch_ms;
            spilled = rows.split_off(rows.partition_point(|row| row.at_ms < cutoff_ms));
            rows
        })
    }

    fn habits(&mut self) -> Vec<Habits> {
        let projects = Zipf::over(self.spec.projects as usize);
        let validators = Zipf::over(self.spec.validators);
        let fanout = if self.workload == Workload::Fanout {
            FANOUT
        } else {
            1
        };
        let rng = &mut self.rng;
        let mut all: Vec<_> = (0..self.spec.submitters)
            .map(|_| {
                let projects = projects.distinct(rng.random_range(1..=MOST_PROJECTS), rng);
                Habits {
                    usual: projects.len(),
                    projects,
                    validators: validators.distinct(fanout, rng),
                }
            })
            .collect();
        // These are drawn last, so that the usual habits are the same as under `quarry`.
        if self.workload.is_wave() {
            for habits in &mut all {
                let extra = (habits.usual as f64 * EXTRA_PROJECTS + rng.random::<f64>()) as usize;
                projects.fill(&mut habits.projects, habits.usual + extra, rng);
            }
        }
        for (habits, assigned) in all.iter_mut().zip(self.assignments.iter()) {
            if !assigned.is_empty() {
                habits.confine_to(assigned);
            }
        }
        all
    }

    fn fill_epoch(&mut self, epoch: u64, habits: &[Habits], rows: &mut Vec<Row>) {
        let epoch_ms = self.spec.epoch_ms;
        let (second_ms, is_wave) = (self.burst_length_ms(), self.workload.is_wave());
        let burst_ms = self.rng.random_range(if is_wave {
            second_ms..=5 * second_ms
        } else {
            0..=epoch_ms - second_ms
        });
        let is_heavy = epoch % HEAVY_EVERY == HEAVY_EVERY - 1;
        let mut tie_sides = HashMap::new();
        for (submitter, habits) in (0..).zip(habits) {
            let at_ms = epoch * epoch_ms + self.offset_ms(burst_ms);
            let retry_ms = self
                .rng
                .random_bool(RETRY)
                .then(|| at_ms + self.delay_ms(epoch_ms / 6));
            let count = if is_heavy {
                habits.projects.len()
            } else {
                habits.usual
            };
            for &project in &habits.projects[..count] {
                let mut send = |at_ms, variant, forged| {
                    let (project, epoch) = (project as u32, epoch as i64);
                    let row = Row {
                        at_ms,
                        submitter,
                        project,
                        epoch,
                        variant,
                        validator: 0,
                        forged,
                    };
                    rows.extend(
                        habits
                            .validators
                            .iter()
                            .map(|&validator| Row { validator, ..row }),
                    );
                };
                let variant = if (project as u64 + epoch) % TIE_EVERY == TIE_EVERY - 1 {
                    *tie_sides
                        .entry(project)
                        .and_modify(|side| *side ^= 1)
                        .or_insert(1)
                } else if self.rng.random_bool(DISSENT) {
                    self.rng.random_range(DISSENTING_VARIANTS)
                } else {
                    0
                };
                send(at_ms, variant, 0);
                if let Some(retry_ms) = retry_ms {
                    send(retry_ms, variant, 0);
                }
                if self.rng.random_bool(CONFLICT) {
                    send(at_ms + self.delay_ms(epoch_ms / 12), CONFLICTING_VARIANT, 0);
                }
                if self.rng.random_bool(FORGED) {
                    // Either a vote that the submitter never cast, among its real ones, or a copy
                    // of a real one that tries to get there first.
                    if self.rng.random() {
                        send(at_ms, FORGED_VARIANT, 1);
                    } else {
                        send(self.rng.random_range(epoch * epoch_ms..=at_ms), variant, 1);
                    }
                }
            }
        }
    }

    /// When in its epoch a submitter sends, or after it if the submitter is late.
    fn offset_ms(&mut self, burst_ms: u64) -> u64 {
        if self.workload.is_wave() {
            let second_ms = self.burst_length_ms();
            let within = match self.rng.random_bool(IN_CREST) {
                true => 0..second_ms,
                false => second_ms..3 * second_ms,
            };
            return burst_ms + self.rng.random_range(within);
        }
        let epoch_ms = self.spec.epoch_ms;
        let last_moment_ms = LAST_MOMENT_MS.min(epoch_ms / 2);
        let draw: f64 = self.rng.random();
        let rush = self.workload == Workload::Cutoff;
        let last_moment = if rush {
            LAST_MOMENT_IN_A_RUSH
        } else {
            LAST_MOMENT
        };
        if draw < last_moment {
            epoch_ms - self.delay_ms(last_moment_ms)
        } else if draw < last_moment + LATE {
            epoch_ms + self.delay_ms(epoch_ms / 2)
        } else if self.workload == Workload::Burst && draw >= 1.0 - IN_BURST {
            burst_ms + self.rng.random_range(0..self.burst_length_ms())
        } else {
            self.rng.random_range(0..epoch_ms - last_moment_ms)
        }
    }

    fn burst_length_ms(&self) -> u64 {
        self.spec.epoch_ms.div_ceil(BURSTS_PER_EPOCH)
    }

    fn delay_ms(&mut self, most: u64) -> u64 {
        self.rng.random_range(1..=most.max(1))
    }
}

/// Draws index k with a chance in proportion to 1/(k+1).
struct Zipf {
    count: usize,
    weights: WeightedIndex<f64>,
}

impl Zipf {
    fn over(count: usize) -> Self {
        let weights = WeightedIndex::new((1..=count).map(|rank| 1.0 / rank as f64));
        Self {
            count,
            weights: weights.expect("a checked spec has at least one of everything"),
        }
    }

    fn distinct(&self, wanted: usize, rng: &mut ChaCha8Rng) -> Vec<usize> {
        let mut drawn = Vec::with_capacity(wanted);
        self.fill(&mut drawn, wanted, rng);
        drawn
    }

    /// Adds indexes that are not yet among those `drawn`, until there are as many as `wanted`.
    fn fill(&self, drawn: &mut Vec<usize>, wanted: usize, rng: &mut ChaCha8Rng) {
        while drawn.len() < wanted.min(self.count) {
            let index = self.weights.sample(rng);
            if !drawn.contains(&index) {
                drawn.push(index);
            }
        }
    }
}
