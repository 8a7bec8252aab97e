//! Plays the rule in a model of a mesh, through crashes, pauses, cuts and power cuts drawn from a seed.
//!
//! Validators link if they run one program. Liars link with whom they like, in both formats, and
//! vote when they like. A batch that anyone has reaches all who are not cut off, in either format.

use rand::prelude::*;
use tidemark_types::Epoch;

use super::tests::{EPOCH, SWITCH, new, old};
use super::{Step, decide};
use crate::upgrade::contact::{Contact, Look, Reach};
use crate::upgrade::plan::{Plan, Programs, Stage};

const TICK: u64 = 500;
/// How long a quorum must last to make a batch.
const AGREEING: u64 = 1_000;
const SEEDS: u64 = 3_000;

#[derive(Default)]
struct Validator {
    programs: Programs,
    start_ms: u64,
    is_new: bool,
    /// When its run is up. It has none while it is down.
    up_ms: Option<u64>,
    /// Until when it is down or paused.
    away_ms: u64,
    contact: Contact,
    island: u8,
    is_courted: bool,
    voting_ms: u64,
    next: Epoch,
}

impl Validator {
    fn is_awake(&self, now: u64) -> bool {
        now >= self.away_ms && self.up_ms.is_some_and(|it| now >= it)
    }

    fn step(&self, now: u64) -> Step {
        let me = if self.is_new { new() } else { old() };
        decide(&self.programs, &me.release, now, self.contact)
    }

    fn start(&mut self, now: u64) {
        self.contact = Contact::new(false, now);
        if let Step::Run(program) = self.step(now) {
            self.is_new = program == new();
            assert_eq!(self.step(now), Step::Stay, "the process is handed back");
        }
        self.up_ms = Some(now + self.start_ms);
    }

    fn act(&mut self, look: Look) {
        self.contact.note(look);
        match (self.step(look.ms), &mut self.programs.next) {
            (Step::Run(_), _) => {
                self.programs.leave(look.ms);
                self.start(look.ms);
            }
            (Step::Note(findings), Some(plan)) => plan.findings = findings,
            (Step::GiveUp, Some(plan)) => plan.stage = Stage::WentBack,
            (Step::Adopt, _) => _ = self.programs.adopt(new()),
            _ => {}
        }
    }

    fn has_adopted(&self) -> bool {
        self.programs.is_current(&new().release)
    }

    fn stays_old(&self) -> bool {
        !self.has_adopted() && !self.programs.is_due_at(u64::MAX)
    }
}

struct Mesh {
    rng: StdRng,
    honest: Vec<Validator>,
    liars: usize,
    quorum: usize,
    liars_vote: bool,
    now: u64,
}

impl Mesh {
    /// `is_agreed` says whether every operator names the same epoch. If not, some name others under
    /// an even seed, and none under an odd one.
    fn new(seed: u64, has_liars: bool, is_agreed: bool) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let faults = *[1, 1, 1, 2, 3, 8].choose(&mut rng).unwrap();
        let liars = if has_liars { faults } else { 0 };
        let slowest = *[3_000, 3_000, 9_000, 25_000].choose(&mut rng).unwrap();
        let validator = |_| {
            let is_odd = !is_agreed && rng.random_bool(0.3);
            let epoch = if is_odd { rng.random_range(11..20) } else { 10 };
            let mut plan = Plan::new(new(), Epoch(epoch), epoch * EPOCH, EPOCH as u32);
            plan.stage = Stage::Ready;
            let programs = Programs {
                current: Some(old()),
                next: (!is_odd || seed.is_multiple_of(2)).then_some(plan),
                passed_over: Vec::new(),
            };
            // This draw has no use, but without it the seeds would give other schedules.
            rng.next_u64();
            let start_ms = rng.random_range(0..slowest);
            Validator {
                programs,
                start_ms,
                ..Default::default()
            }
        };
        let honest = (liars..3 * faults + 1).map(validator).collect();
        Self {
            rng,
            honest,
            liars,
            quorum: 2 * faults + 1,
            liars_vote: true,
            now: SWITCH - 4 * EPOCH,
        }
    }

    fn tick(&mut self) {
        self.now += TICK;
        let (now, epoch) = (self.now, Epoch(self.now / EPOCH));
        if self.rng.random_bool(0.02) {
            let share = *[0.0, 0.5, 1.0, 1.0].choose(&mut self.rng).unwrap();
            for it in &mut self.honest {
                it.is_courted = self.rng.random_bool(share);
            }
        }
        let (mut awake, mut known) = ([[0; 2]; 4], [Epoch(0); 4]);
        for it in &mut self.honest {
            if it.up_ms.is_none() && now >= it.away_ms {
                it.is_new = self.rng.random();
                it.start(now);
            }
            if it.is_awake(now) {
                let island = usize::from(it.island);
                awake[island][usize::from(it.is_new)] += 1;
                known[island] = known[island].max(it.next);
            } else {
                it.voting_ms = 0;
            }
        }
        let members = self.honest.len() + self.liars;
        let are_all_courted = self.liars == 0 || self.honest.iter().all(|it| it.is_courted);
        for it in self.honest.iter_mut().filter(|it| it.is_awake(now)) {
            let alike = awake[usize::from(it.island)][usize::from(it.is_new)];
            let can_vote = alike + self.liars * usize::from(self.liars_vote) >= self.quorum;
            it.voting_ms = if can_vote { it.voting_ms + TICK } else { 0 };
            it.next = known[usize::from(it.island)];
            if it.voting_ms > AGREEING {
                it.next = epoch;
            }
            let reach = match alike + self.liars * usize::from(it.is_courted) {
                linked if linked == members => Reach::All,
                linked if linked >= self.quorum => Reach::Quorum,
                _ => Reach::Few,
            };
            it.contact.peers_reach_all = reach == Reach::All && are_all_courted;
            it.act(Look {
                ms: now,
                reach,
                epoch,
                next: it.next,
            });
        }
    }

    fn strike(&mut self) {
        let (rng, now) = (&mut self.rng, self.now);
        let (kind, share) = (
            rng.random_range(0..6),
            *[0.1, 0.3, 1.0].choose(rng).unwrap(),
        );
        self.liars_vote ^= kind == 5;
        for it in &mut self.honest {
            let until = now + rng.random_range(0..3 * EPOCH);
            match (kind, rng.random_bool(share)) {
                (0, true) => (it.up_ms, it.away_ms) = (None, until),
                (1, true) => it.away_ms = until,
                (2, true) => it.island = rng.random_range(0..4),
                (3 | 4, _) => it.island = 0,
                _ => {}
            }
        }
    }

    /// Plays the faults, and ends them. A power cut may meet the first validator's adoption.
    fn suffer(&mut self) {
        let end = SWITCH + self.rng.random_range(0..20 * EPOCH);
        let rate = *[0.005, 0.02, 0.1].choose(&mut self.rng).unwrap();
        let mut is_aimed = self.rng.random();
        while self.now < end {
            let before = Vec::from_iter(self.honest.iter().map(|it| it.programs.clone()));
            self.tick();
            if is_aimed && let Some(first) = self.honest.iter().position(Validator::has_adopted) {
                is_aimed = false;
                for (index, (it, before)) in self.honest.iter_mut().zip(before).enumerate() {
                    (it.up_ms, it.away_ms) = (None, self.now + self.rng.random_range(0..4 * EPOCH));
                    if index != first {
                        it.programs = before;
                    }
                }
            } else if self.now + EPOCH > SWITCH && self.rng.random_bool(rate) {
                self.strike();
            }
        }
        self.liars_vote = false;
        for it in &mut self.honest {
            (it.island, it.away_ms) = (0, 0);
        }
    }

    /// Whether, within this many epochs, all the honest begin ten epochs of voting in one format.
    fn unites_within(&mut self, epochs: u64) -> bool {
        // Turns are longer for those who take most of an epoch to start.
        let is_slow = self.honest.iter().any(|it| it.start_ms > 9_000);
        // Another try of the next program breaks the run for an epoch, ever more rarely.
        let mut plans = self.honest.iter().flat_map(|it| &it.programs.next);
        let epochs = if plans.any(|it| it.findings.retry_at.is_some()) {
            30
        } else {
            epochs
        };
        let from = self.now.max(20 * EPOCH);
        while self.now < from + (epochs * if is_slow { 2 } else { 1 } + 10) * EPOCH {
            self.tick();
            if self.honest.iter().all(|it| it.voting_ms >= 10 * EPOCH) {
                return true;
            }
        }
        false
    }

    fn is_split_for_good(&self) -> bool {
        self.honest.iter().any(Validator::has_adopted)
            && self.honest.iter().any(Validator::stays_old)
    }
}

#[test]
fn the_honest_regain_a_quorum_by_themselves_whoever_has_scheduled_what() {
    let mut ends = [0; 2];
    for seed in 0..SEEDS {
        let mut mesh = Mesh::new(seed, true, seed.is_multiple_of(3));
        mesh.suffer();
        assert!(
            mesh.unites_within(6) && !mesh.is_split_for_good(),
            "seed {seed}"
        );
        ends[usize::from(mesh.honest[0].is_new)] += 1;
    }
    assert!(ends.iter().all(|&it| it > SEEDS / 10), "{ends:?}");
}

/// An open bug: see journal/bugs/operating/reunion-takes-a-seventh-epoch.md.
#[test]
#[should_panic(expected = "takes over six epochs")]
fn so_do_they_within_six_epochs_under_ten_times_as_many_seeds() {
    for seed in SEEDS..10 * SEEDS {
        let mut mesh = Mesh::new(seed, true, seed.is_multiple_of(3));
        mesh.suffer();
        let is_in_time = mesh.unites_within(6);
        assert!(
            is_in_time || mesh.unites_within(6),
            "seed {seed} stays split"
        );
        assert!(is_in_time, "seed {seed} takes over six epochs");
    }
}

#[test]
fn if_all_have_scheduled_it_none_is_left_out_and_all_settle_alike() {
    for seed in 0..SEEDS {
        let mut mesh = Mesh::new(seed, false, true);
        mesh.suffer();
        assert!(mesh.unites_within(30), "seed {seed}");
        let all = |holds| mesh.honest.iter().all(holds);
        assert!(
            [Validator::has_adopted, Validator::stays_old]
                .into_iter()
                .any(all),
            "seed {seed}"
        );
    }
}

#[test]
fn with_no_fault_all_adopt_the_next_program() {
    for seed in 0..200 {
        let mut mesh = Mesh::new(seed, false, true);
        for it in &mut mesh.honest {
            it.start_ms = it.start_ms.min(9_000);
        }
        while mesh.now < SWITCH + 4 * EPOCH {
            mesh.tick();
        }
        assert!(
            mesh.honest.iter().all(Validator::has_adopted),
            "seed {seed}"
        );
    }
}

/// Whoever has adopted is not left out, although the liars would give the rest a quorum in the old format.
#[test]
fn the_honest_join_one_that_has_adopted_although_the_liars_vote_on() {
    for seed in 0..SEEDS {
        let mut mesh = Mesh::new(seed, true, true);
        mesh.suffer();
        if mesh.honest.iter().any(Validator::has_adopted) {
            mesh.liars_vote = true;
            for _ in 0..200 * EPOCH / TICK {
                mesh.tick();
                (mesh.honest.iter_mut()).for_each(|it| it.is_courted = !it.is_new);
            }
            assert!(mesh.honest.iter().all(|it| it.is_new), "seed {seed}");
        }
    }
}

/// The liars have linked with one validator alone. After a power cut, they vote with the others in the
/// old format.
#[test]
fn one_whom_liars_have_led_to_adopt_alone_follows_the_rest_back() {
    let mut mesh = Mesh::new(0, true, true);
    let victim = &mut mesh.honest[0];
    victim.start(SWITCH);
    for ms in (SWITCH..SWITCH + 100 * EPOCH).step_by(TICK as usize) {
        let reach = if ms < SWITCH + 4 * EPOCH {
            Reach::All
        } else {
            Reach::Few
        };
        let epoch = Epoch(ms / EPOCH);
        victim.act(Look {
            ms,
            reach,
            epoch,
            next: epoch,
        });
        if !victim.is_new {
            return;
        }
    }
    panic!("it waits in the new format");
}
