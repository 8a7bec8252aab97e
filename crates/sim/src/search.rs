//! A genetic search for the attacks that do the most harm.
//!
//! The search starts from the plans in `plans.toml`. In each generation it makes small random
//! changes to the most harmful plans so far, and tries each new plan in a short run with 25
//! validators. The same seed always gives the same search.

use std::cmp::Reverse;
use std::thread;

use parking_lot::Mutex;

use crate::dice::Dice;
use crate::liar::{Aim, Attack, AttackPlan, Tactics};
use crate::sweep::run_or_panic;
use crate::{RunOutcome, Scenario};

/// How many of the most harmful plans are kept as parents for the next generation.
const SURVIVORS: usize = 8;

/// The kind of harm that a search maximises. A run that breaks a rule always ranks above one that
/// does not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum SearchGoal {
    /// The longest time from cutoff to final batch, sustained over many epochs.
    Lag,
    /// The longest waits for receipts.
    Receipts,
    /// The most honest submissions that miss their epoch's batch.
    Lateness,
}

/// One candidate plan, and the result of running it.
#[derive(Clone, Debug)]
pub struct Trial {
    /// The plan that the liars followed.
    pub tactics: Tactics,
    /// The result of the run.
    pub outcome: RunOutcome,
}

/// A search in progress.
pub struct Search {
    goal: SearchGoal,
    epochs: u64,
    /// The attacks that the search may use.
    attacks: Vec<Attack>,
    dice: Dice,
    /// The most harmful plans so far, worst first.
    survivors: Vec<Trial>,
}

impl Search {
    /// A search that runs each candidate for `epochs` epochs. Excluding attacks with `without`
    /// shows how much harm the remaining ones can do.
    pub fn new(goal: SearchGoal, epochs: u64, without: &[Attack], seed: u64) -> Self {
        let attacks = Attack::ALL
            .iter()
            .copied()
            .filter(|it| !without.contains(it))
            .collect();
        Self {
            goal,
            epochs,
            attacks,
            dice: Dice::new("search", seed),
            survivors: Vec::new(),
        }
    }

    /// Tries one generation, and gives the most harmful tactics so far.
    pub fn breed(&mut self, size: usize, threads: usize) -> &Trial {
        let brood = match self.survivors.len() {
            0 => Tactics::named()
                .values()
                .filter(|it| self.may_use(it))
                .cloned()
                .collect(),
            _ => (0..size).map(|_| self.child()).collect(),
        };
        self.survivors.extend(try_all(brood, self.epochs, threads));
        // Of two plans that do the same harm, prefer the one with fewer attacks, since it shows
        // better what causes the harm.
        self.survivors.sort_by_key(|Trial { tactics, outcome }| {
            let attacks = tactics.attacks.len() + tactics.second_attacks.len();
            (
                outcome.failures.is_empty(),
                Reverse(self.goal.harm(outcome)),
                attacks,
            )
        });
        self.survivors
            .dedup_by(|a, b| a.outcome.pace == b.outcome.pace);
        self.survivors.truncate(SURVIVORS);
        &self.survivors[0]
    }

    fn may_use(&self, tactics: &Tactics) -> bool {
        tactics
            .attacks
            .iter()
            .chain(&tactics.second_attacks)
            .all(|it| self.attacks.contains(it))
    }

    fn child(&mut self) -> Tactics {
        let mut child = self.dice.pick(&self.survivors).tactics;
        let mate = self.dice.pick(&self.survivors).tactics;
        for _ in 0..self.dice.pick(&[1, 2, 2, 4]) {
            mutate(&mut child, &mate, &self.attacks, &mut self.dice);
        }
        child
    }
}

impl SearchGoal {
    fn harm(
        self,
        RunOutcome {
            pace,
            lying_favourites,
            ..
        }: &RunOutcome,
    ) -> u64 {
        match self {
            // Harm that can be repeated in every epoch matters most. Validators soon learn which
            // peers to ask last, and a slow favourite is demoted. So the score rests mainly on the
            // second half of the run, and on its epochs with an honest favourite.
            Self::Lag => {
                let epochs = pace
                    .lags_ms
                    .iter()
                    .zip(lying_favourites)
                    .skip(pace.lags_ms.len() / 2);
                let mut lasting: Vec<_> = epochs
                    .filter(|(_, lying)| !**lying)
                    .map(|it| *it.0)
                    .collect();
                lasting.sort_unstable();
                let median_ms = lasting
                    .get(lasting.len().saturating_sub(1) / 2)
                    .unwrap_or(&0);
                4 * median_ms + pace.worst_lag_ms()
            }
            // The mean breaks ties, and rewards progress that has not yet moved the 99th
            // percentile.
            Self::Receipts => {
                let mean_ms = pace.waits_ms.iter().sum::<u64>() / pace.waits_ms.len().max(1) as u64;
                4 * pace.receipt_p99_ms() + mean_ms
            }
            Self::Lateness => (10 * pace.in_good_time.late + pace.last_moment.late) as u64,
        }
    }
}

fn try_all(brood: Vec<Tactics>, epochs: u64, threads: usize) -> Vec<Trial> {
    let (untried, tried) = (
        Mutex::new(brood.into_iter().enumerate()),
        Mutex::new(Vec::new()),
    );
    let next = || untried.lock().next();
    let work = || {
        while let Some((index, tactics)) = next() {
            let plan = AttackPlan::Fixed(tactics.clone());
            let outcome = run_or_panic(&Scenario::full_scale(0, epochs, tactics.liars, &plan));
            tried.lock().push((index, Trial { tactics, outcome }));
        }
    };
    thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(work)));
    let mut tried = tried.into_inner();
    tried.sort_by_key(|(index, _)| *index);
    tried.into_iter().map(|(_, trial)| trial).collect()
}

fn mutate(tactics: &mut Tactics, mate: &Tactics, allowed: &[Attack], dice: &mut Dice) {
    let Tactics {
        liars,
        attacks,
        second_crew,
        second_attacks,
        aim,
        ..
    } = tactics;
    let crew = if *second_crew > 0 && dice.percent(40) {
        &mut *second_attacks
    } else {
        attacks
    };
    match dice.roll(0..=14) {
        0..=3 => crew.push(dice.pick(allowed)),
        4 | 5 if !crew.is_empty() => _ = crew.remove(dice.roll(0..=crew.len() as u64 - 1) as usize),
        6 => (*second_crew, *second_attacks) = (dice.roll(1..=7) as usize, mate.attacks.clone()),
        7 => {
            *liars =
                (*liars - dice.some_of(*liars, 1)) | dice.some_of(Tactics::EVERYONE - *liars, 1)
        }
        // Choose liars that fill whole regions, which leaves the honest validators as far as
        // possible from a quorum.
        8 => {
            let ranked = Aim::draw(dice).rank(Tactics::EVERYONE);
            *liars = ranked.into_iter().take(liars.len()).collect();
        }
        9 => aim.order = Aim::draw(dice).order,
        10 => aim.extra_confidants = dice.roll(0..=16) as i8 - 8,
        11 => aim.early_ms = dice.magnitude(2_000),
        13 => aim.apart = !aim.apart,
        12 => aim.late_ms = dice.magnitude(1_500),
        _ => aim.gap_ms = 1 + dice.magnitude(100),
    }
    for crew in [&mut tactics.attacks, &mut tactics.second_attacks] {
        crew.sort_unstable();
        crew.dedup();
    }
}
