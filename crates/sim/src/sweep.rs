//! Runs the scenarios of many seeds in parallel, and adds up their results.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Instant;
use std::{fmt, thread};

use parking_lot::Mutex;
use tidemark_lab::audit::ResultFigures;
use tidemark_protocol::Mark;

use crate::{BrokenRule, RescueCount, Rule, RunOutcome, Scenario, Situation};

/// The totals of many runs.
#[derive(Clone, Debug, Default)]
pub struct Sweep {
    /// How many runs there were of each size of mesh, and the microseconds that they took.
    pub runs: BTreeMap<usize, (u64, u128)>,
    /// The first failure of each run that failed, by seed and size.
    pub failures: BTreeMap<(u64, usize), BrokenRule>,
    /// For each rare path, how many runs took it.
    pub marks: BTreeMap<Mark, u64>,
    /// For each situation, in how many runs it arose.
    pub situations: BTreeMap<Situation, u64>,
    /// How many receipts there were in all.
    pub receipts: usize,
    /// How the results compare with the votes that were sent, in the runs whose clients go on trying.
    pub results: ResultFigures,
    /// For each length of time after the cutoff, how many results were won by a vote that liars signed so late.
    pub backdated: BTreeMap<u64, usize>,
    /// How many batches there were in all.
    pub batches: usize,
    /// How many of them changed the committee.
    pub handovers: usize,
    /// How many rescues there were.
    pub rescues: RescueCount,
}

/// One thread for each core.
pub fn all_cores() -> usize {
    thread::available_parallelism().map_or(1, NonZero::get)
}

/// Runs the scenario of each seed, in order, and gives up soon after `enough` of them have failed.
pub fn sweep(
    seeds: Range<u64>,
    threads: usize,
    enough: usize,
    scenario: impl Fn(u64) -> Scenario + Sync,
) -> Sweep {
    let (seeds, sum) = (Mutex::new(seeds), Mutex::new(Sweep::default()));
    let next = || {
        seeds
            .lock()
            .next()
            .filter(|_| sum.lock().failures.len() < enough)
    };
    let work = || {
        while let Some(seed) = next() {
            let (scenario, began) = (scenario(seed), Instant::now());
            let outcome = run_or_panic(&scenario);
            sum.lock().add(&scenario, outcome, began);
        }
    };
    thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(work)));
    sum.into_inner()
}

pub(crate) fn run_or_panic(scenario: &Scenario) -> RunOutcome {
    catch_unwind(AssertUnwindSafe(|| scenario.run())).unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<&str>().map(ToString::to_string);
        let evidence = text
            .or(panic.downcast_ref::<String>().cloned())
            .unwrap_or_default();
        RunOutcome {
            failures: vec![BrokenRule {
                rule: Rule::NoPanic,
                evidence,
            }],
            ..RunOutcome::default()
        }
    })
}

impl Sweep {
    fn add(&mut self, scenario: &Scenario, outcome: RunOutcome, began: Instant) {
        let size = scenario.founders().len();
        let (runs, micros) = self.runs.entry(size).or_default();
        *runs += 1;
        *micros += began.elapsed().as_micros();
        self.failures.extend(
            outcome
                .failures
                .first()
                .map(|f| ((scenario.seed, size), f.clone())),
        );
        outcome
            .marks
            .into_keys()
            .for_each(|mark| *self.marks.entry(mark).or_default() += 1);
        for situation in outcome.situations {
            *self.situations.entry(situation).or_default() += 1;
        }
        self.receipts += outcome.receipts;
        self.results = [self.results, outcome.results].into_iter().sum();
        for (late_ms, hashes) in outcome.backdated {
            *self.backdated.entry(late_ms).or_default() += hashes;
        }
        self.batches += outcome.batches;
        self.handovers += outcome.handovers;
        self.rescues.add(outcome.rescues);
    }
}

impl fmt::Display for Sweep {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (size, (runs, micros)) in &self.runs {
            let each_ms = micros / u128::from(*runs) / 1000;
            writeln!(
                f,
                "{runs:>9} runs with {size} validators, {each_ms} ms each"
            )?;
        }
        writeln!(
            f,
            "{:>9} receipts\n{:>9} batches",
            self.receipts, self.batches
        )?;
        writeln!(f, "{:>9} handovers", self.handovers)?;
        let RescueCount {
            all,
            of_batches,
            of_handovers,
        } = self.rescues;
        writeln!(
            f,
            "{all:>9} rescues, of which {of_batches} replaced a batch and {of_handovers} a handover"
        )?;
        if self.results.results_due > 0 {
            writeln!(
                f,
                "{:>9} results were due: {:?}",
                self.results.results_due, self.results
            )?;
        }
        for (late_ms, hashes) in &self.backdated {
            writeln!(
                f,
                "{hashes:>9} results were won by a vote that was signed {late_ms} ms late"
            )?;
        }
        for (mark, runs) in &self.marks {
            writeln!(f, "{runs:>9} runs reached {mark:?}")?;
        }
        for (situation, runs) in &self.situations {
            writeln!(f, "{runs:>9} runs had {situation:?}")?;
        }
        for ((seed, size), failure) in &self.failures {
            writeln!(f, "FAILED --trace {seed} --validators {size}  {failure}")?;
        }
        write!(f, "{:>9} failed", self.failures.len())
    }
}
