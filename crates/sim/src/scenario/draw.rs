//! Generates a random scenario from a seed.
//!
//! This is swarm testing (Groce and others): each seed first disables most kinds of fault, and then
//! uses plenty of those that remain. If every run had a little of everything, the faults would mask
//! each other, and no run would reach the rare states of any one.

use std::ops::Range;

use tidemark_protocol::{Channel, Tuning};
use tidemark_types::{Committee, ValidatorId, ValidatorSet};

use super::handovers::{MOST_OPERATORS, terms};
use super::{
    Aftermath, Blow, Choke, EPOCH_MS, Harm, LIMIT_VARIANTS, Role, Scenario, Term, Traffic, Trigger,
    Weather, tolerates,
};
use crate::dice::Dice;
use crate::liar::Attack;

type DrawHarm = fn(&mut Dice, Committee) -> Harm;

impl Scenario {
    /// The size of mesh that a seed stands for, unless one is given.
    pub fn usual_size(seed: u64) -> usize {
        match seed % 1000 {
            999 => 25,
            rest => [4, 4, 6, 7][rest as usize % 4],
        }
    }

    /// The scenario of a seed, for a mesh of this size.
    pub fn draw(size: usize, seed: u64) -> Self {
        let dice = &mut Dice::new("handovers", (size as u64, seed));
        let (storm_epochs, is_small) = (dice.pick(&[4, 5, 6, 8]), size < MOST_OPERATORS);
        let mut scenario = match dice.roll(0..=9) {
            0..=2 if is_small => {
                let (terms, operators) = terms(dice, size, storm_epochs);
                Self::draw_storm(dice, (operators, seed), terms, storm_epochs)
            }
            3 if is_small => {
                let founders = Term {
                    at: 0,
                    members: (0..size as u8).map(ValidatorId).collect(),
                    limits: 0,
                };
                Self::draw_storm(dice, (size + 1, seed), vec![founders], storm_epochs)
            }
            _ => {
                let storm_epochs = dice.pick(&[2, 2, 3, 3, 5]);
                Self::draw_storm(dice, (size, seed), Vec::new(), storm_epochs)
            }
        };
        scenario.add_trouble_with_history(dice);
        let needs_registrar = |role: &Role| matches!(role, Role::Liar(attacks) if attacks.contains(&Attack::Trespass) || attacks.contains(&Attack::Invent));
        let amending =
            Dice::new("amending", seed).percent(30) || scenario.roles.iter().any(needs_registrar);
        let early = dice.pick(&[0, 0, 15]);
        Self {
            amending,
            traffic: Traffic {
                early,
                bundled: Dice::new("bundled", seed).pick(&[0, 60, 100]),
                ..scenario.traffic
            },
            ..scenario
        }
    }

    /// The same storm, on links that have been slow for twelve epochs and stay so until it ends.
    #[must_use]
    pub fn in_a_slow_spell(mut self) -> Self {
        let put_off = |at: &mut u64| *at = at.saturating_add(12 * EPOCH_MS);
        for Blow { span, .. } in &mut self.blows {
            put_off(&mut span.start);
            put_off(&mut span.end);
        }
        (self.terms.iter_mut().skip(1)).for_each(|it| put_off(&mut it.at));
        put_off(&mut self.calm_at);
        let slow = Choke {
            from: self.everyone(),
            to: self.everyone(),
            channel: None,
            delay_ms: Some(EPOCH_MS / 3 + self.seed % 5 * EPOCH_MS / 10),
        };
        self.deal(EPOCH_MS / 2..self.calm_at, Harm::Choke(slow));
        // A handover waits for all the epochs that were open, and so do receipts after a rescue. Those are
        // open bugs, which tests/known/revocation-waits-after-a-slow-spell.py and
        // rescue-after-a-slow-spell-resumes-late.py show.
        let is_rescue = |it: &Blow| matches!(it.harm, Harm::Rescue { .. });
        if self.terms.len() > 1 || self.blows.iter().any(is_rescue) {
            self.calm_at += 12 * EPOCH_MS;
        }
        self
    }

    /// Draws the faults of a run with so many operators, and these committees.
    fn draw_storm(
        dice: &mut Dice,
        (size, seed): (usize, u64),
        terms: Vec<Term>,
        storm_epochs: u64,
    ) -> Self {
        // Blows fall on all the operators, whether or not they are in office.
        let committee = Committee::new(size).expect("a mesh may have this size");
        let quiet = Self {
            terms,
            ..Self::quiet(size, seed, 0)
        };
        let mut scenario = Self {
            roles: quiet.draw_roles(dice, committee),
            limits: dice.roll(0..=LIMIT_VARIANTS - 1),
            skew_ms: dice.pick(&[0, 0, 100, 2_000]),
            tuning: tuning(dice),
            weather: weather(dice),
            blows: blows(dice, committee, storm_epochs),
            traffic: traffic(dice),
            calm_at: storm_epochs * EPOCH_MS + dice.roll(0..=EPOCH_MS),
            ..quiet
        };
        if dice.percent(15) {
            scenario.add_clock_steps(dice, storm_epochs);
        }
        if dice.percent(12) {
            scenario.add_outage(dice, committee, storm_epochs);
        }
        scenario
    }

    /// Adds the faults that concern old batches, the anchor log, and the end of an era.
    fn add_trouble_with_history(&mut self, dice: &mut Dice) {
        let (everyone, has_handovers) = (self.everyone(), self.terms.len() > 1);
        self.has_directory = dice.percent(60);
        self.without_entries =
            dice.up_to(everyone, 2) & dice.pick(&[ValidatorSet::EMPTY, everyone]);
        if has_handovers {
            self.teach_liars(dice, Attack::Reminisce);
            match dice.roll(0..=9) {
                0..=2 => self.add_sleeper(dice),
                3 => self.add_revival(dice),
                _ => {}
            }
        }
        for _ in 0..dice.pick(&[0, 0, 0, 1, 4]) {
            let at = self.calm_at - 1 - dice.magnitude(self.calm_at / 2);
            self.deal(at..at, Harm::Rot(dice.one_of(everyone)));
        }
        let start = dice.roll(0..=self.calm_at);
        if dice.percent(if has_handovers { 25 } else { 6 }) {
            self.add_rescue(dice, start);
            if dice.percent(15) {
                self.add_rescue(dice, self.calm_at + 1);
            }
        } else if dice.percent(25) {
            let end = dice.pick(&[(start + self.calm_at) / 2, self.calm_at, u64::MAX]);
            self.deal(start..end, Harm::StopAnchorLog);
        }
    }

    pub(super) fn deal(&mut self, span: Range<u64>, harm: Harm) {
        self.blows.push(Blow { span, harm });
    }

    /// Up to so many more operators that may be faulty, besides those that already are.
    fn more_faulty(&self, dice: &mut Dice, most: usize) -> ValidatorSet {
        let (committees, mut more) = (self.committees(), ValidatorSet::EMPTY);
        for operator in dice.shuffled((self.everyone() - self.faulty()).iter()) {
            let faulty = self.faulty() | more | ValidatorSet::of(operator);
            if more.len() < most && tolerates(&committees, faulty) {
                more.insert(operator);
            }
        }
        more
    }

    fn draw_roles(&self, dice: &mut Dice, committee: Committee) -> Vec<Role> {
        let some = dice.roll(0..=committee.faults() as u64) as usize;
        let most = dice.pick(&[0, some, usize::MAX, usize::MAX]);
        let (shared, mut roles) = (role(dice), self.roles.clone());
        for operator in self.more_faulty(dice, most).iter() {
            roles[operator.index()] = if dice.percent(70) {
                shared.clone()
            } else {
                role(dice)
            };
        }
        roles
    }

    /// Steps as many clocks as may be wrong at once, puts them right, and then steps others.
    fn add_clock_steps(&mut self, dice: &mut Dice, storm_epochs: u64) {
        let mut start = moment(dice, storm_epochs - 1);
        for _ in 0..dice.roll(1..=4) {
            let most_ms = dice.pick(&[4 * EPOCH_MS, 1 << 40]);
            let by_ms = dice.magnitude(most_ms) as i64 * dice.pick(&[1, -1]);
            let end = start + dice.magnitude(EPOCH_MS);
            let victims = self.more_faulty(dice, usize::MAX);
            self.blows.push(Blow {
                span: start..end,
                harm: Harm::StepClock(victims, by_ms),
            });
            start = end + 1 + dice.magnitude(2_000);
        }
    }

    /// Has any number of validators lose their disks, and be rescued. The anchor log has often been
    /// down for a while, so that the rescue replaces batches that were final.
    fn add_rescue(&mut self, dice: &mut Dice, earliest: u64) {
        let (validators, committees) = (self.validators(), self.committees());
        let start = earliest.max(earliest - earliest % EPOCH_MS + moment(dice, 2));
        // The calm owes receipts that are on time, so it begins only once the reopened epochs have ended.
        let (ended, sooner) = (start + 5 * EPOCH_MS, dice.magnitude(5 * EPOCH_MS));
        let end = dice.pick(&[ended, ended - sooner]);
        let some = dice.up_to(validators, validators.len());
        let lost = dice.pick(&[some, validators - some, validators]);
        let absent = dice.up_to(validators, 2);
        let is_affordable = dice.percent(40) && tolerates(&committees, absent);
        let absent = if is_affordable {
            absent
        } else {
            ValidatorSet::EMPTY
        };
        self.deal(start..end, Harm::Rescue { lost, absent });
        self.keeps_copies = self.seed % 32 >= 16;
        if dice.percent(70) {
            let down_at = start.saturating_sub(dice.roll(0..=5 * EPOCH_MS));
            self.deal(down_at..end, Harm::StopAnchorLog);
        }
        self.calm_at = self.calm_at.max(ended + 1) + dice.roll(0..=2 * EPOCH_MS) * dice.roll(0..=1);
        self.teach_liars(dice, Attack::Reminisce);
    }

    /// Stops the mesh for longer than its open epochs last, and moves the rest of the storm back.
    fn add_outage(&mut self, dice: &mut Dice, committee: Committee, storm_epochs: u64) {
        let start = moment(dice, storm_epochs - 1);
        let (harm, epochs) = match dice.roll(0..=9) {
            0 => (
                Harm::Crash(committee.everyone(), Aftermath::Intact),
                dice.magnitude(400),
            ),
            1..=6 => (
                Harm::Crash(committee.everyone(), Aftermath::Intact),
                dice.roll(3..=12),
            ),
            _ => {
                let side = dice.some_of(committee.everyone(), committee.size() / 2);
                (Harm::Partition(side), dice.roll(3..=6))
            }
        };
        let length = epochs * EPOCH_MS;
        for blow in self.blows.iter_mut().filter(|blow| blow.span.start > start) {
            blow.span = blow.span.start + length..blow.span.end + length;
        }
        self.blows.push(Blow {
            span: start..start + length + dice.roll(0..=EPOCH_MS),
            harm,
        });
        self.calm_at += length;
    }
}

fn role(dice: &mut Dice) -> Role {
    match dice.roll(0..=10) {
        0 => Role::WrongClock,
        1 | 2 => Role::Twins,
        // The agreement has more states than all the rest, so it gets more than its share.
        3 | 4 => {
            let votes = dice.pick(&[Attack::SplitVotes, Attack::Parrot, Attack::Parrot]);
            let picks = dice.pick(&[Attack::Abdicate, Attack::ForkPick, Attack::JustInTime]);
            Role::Liar(vec![votes, picks, Attack::BadShares])
        }
        _ => {
            let count = dice.pick(&[1, 2, 2, 3, 4, 8]);
            Role::Liar(
                dice.shuffled(Attack::ALL.iter().copied())
                    .into_iter()
                    .take(count)
                    .collect(),
            )
        }
    }
}

/// Random timers for the validators. Safety must not depend on any of them.
fn tuning(dice: &mut Dice) -> Tuning {
    let usual = Tuning::default();
    Tuning {
        fill_ms: dice.pick(&[1, usual.fill_ms, 200]),
        grace_ms: dice.pick(&[0, usual.grace_ms, usual.grace_ms, 400]),
        heartbeat_ms: dice.pick(&[usual.heartbeat_ms, 500, 500]),
        slack_ms: dice.pick(&[50, usual.slack_ms]),
        ..usual
    }
}

fn weather(dice: &mut Dice) -> Weather {
    Weather {
        link_ms: dice.pick(&[2, 40, 40, 200, 600]),
        loss: dice.pick(&[0, 0, 0, 2, 10, 30]),
        duplicates: dice.pick(&[0, 0, 10]),
        stragglers: dice.pick(&[0, 5, 30, 80]),
        straggle_ms: dice.pick(&[100, 500, 2_000, 2 * EPOCH_MS]),
        sync_ms: dice.pick(&[0, 2, 2, 30, 300]),
        job_ms: dice.pick(&[0, 2, 2, 30, 1_000]),
    }
}

fn traffic(dice: &mut Dice) -> Traffic {
    let errands = dice.pick(&[1, 2, 4, 4, 12]);
    let mut share = || dice.pick(&[0, 0, 15, 60]);
    Traffic {
        errands,
        last_moment: share().max(15),
        early: 0,
        fanned_out: share(),
        named: share(),
        resent: share(),
        untimely: share(),
        dissenting: share(),
        forged: share() / 2,
        bundled: 0,
    }
}

fn blows(dice: &mut Dice, committee: Committee, storm_epochs: u64) -> Vec<Blow> {
    let kinds: [DrawHarm; 8] = [
        crash, power_cut, amnesia, ambush, pause, partition, choke, choke,
    ];
    let mut blows = Vec::new();
    for kind in kinds {
        for _ in 0..dice.pick(&[0, 0, 0, 0, 0, 1, 2, 6]) {
            let start = moment(dice, storm_epochs);
            let harm = kind(dice, committee);
            let length = match harm {
                Harm::Ambush(..) | Harm::Choke(_) => dice.roll(200..=2 * EPOCH_MS),
                _ => dice.magnitude(2 * EPOCH_MS),
            };
            blows.push(Blow {
                span: start..start + length,
                harm,
            });
        }
    }
    blows
}

/// A random time for a fault, usually near a cutoff, where nearly all the protocol's risky steps
/// happen.
fn moment(dice: &mut Dice, epochs: u64) -> u64 {
    let cutoff = dice.roll(1..=epochs) * EPOCH_MS;
    match dice.roll(0..=3) {
        0 => cutoff - dice.roll(0..=EPOCH_MS),
        1 => cutoff - dice.magnitude(500),
        _ => cutoff + dice.magnitude(2_000),
    }
}

fn crash(dice: &mut Dice, committee: Committee) -> Harm {
    Harm::Crash(
        dice.up_to(committee.everyone(), committee.faults() + 1),
        Aftermath::Intact,
    )
}

fn power_cut(_: &mut Dice, committee: Committee) -> Harm {
    Harm::Crash(committee.everyone(), Aftermath::Intact)
}

fn amnesia(dice: &mut Dice, committee: Committee) -> Harm {
    Harm::Crash(
        dice.up_to(committee.everyone(), committee.faults()),
        lost_disk(dice),
    )
}

fn ambush(dice: &mut Dice, committee: Committee) -> Harm {
    let trigger = dice.pick(&[
        Trigger::Parcel,
        Trigger::Digest,
        Trigger::Votes,
        Trigger::Batch,
    ]);
    let aftermath = if dice.percent(25) {
        lost_disk(dice)
    } else {
        Aftermath::Intact
    };
    Harm::Ambush(dice.one_of(committee.everyone()), trigger, aftermath)
}

pub(super) fn lost_disk(dice: &mut Dice) -> Aftermath {
    dice.pick(&[
        Aftermath::Wiped,
        Aftermath::RolledBack,
        Aftermath::Restored,
        Aftermath::Damaged,
    ])
}

fn pause(dice: &mut Dice, committee: Committee) -> Harm {
    match dice.percent(30) {
        true => Harm::Suspend(dice.up_to(committee.everyone(), committee.size())),
        false => Harm::Pause(dice.up_to(committee.everyone(), committee.faults() + 1)),
    }
}

fn partition(dice: &mut Dice, committee: Committee) -> Harm {
    Harm::Partition(dice.up_to(committee.everyone(), committee.size() / 2))
}

fn choke(dice: &mut Dice, committee: Committee) -> Harm {
    let delay_ms = dice.magnitude(EPOCH_MS);
    Harm::Choke(Choke {
        from: dice.up_to(committee.everyone(), committee.size()),
        to: dice.up_to(committee.everyone(), committee.size()),
        channel: dice.pick(&[None, None, Some(Channel::Bulk), Some(Channel::Control)]),
        delay_ms: dice.pick(&[None, Some(delay_ms)]),
    })
}
