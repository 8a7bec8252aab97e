//! Epochs that an outage swallows, wholly or in part.

use tidemark_protocol::{Message, Phase};
use tidemark_types::Cause::{Stopped, Strained};
use tidemark_types::{Cause, Claim, Epoch, Hash, Listing};

use crate::mesh::{BAD, GOOD, Mesh};

pub const EPOCH_MS: u32 = 12_000;

/// The mesh is split in halves from the middle of epoch 1 until the middle of epoch 7. Epochs 1
/// to 3 are open meanwhile, so their batches then open 4 to 6, which have ended. A client insists on
/// a vote for epoch 5 from the moment of the healing.
pub fn insist_after_an_outage(mesh: &mut Mesh) -> Claim {
    mesh.run_to(1, 50);
    mesh.network = Box::new(|now, (from, to), _| (from / 2 == to / 2).then_some(now));
    mesh.run_to(7, 50);
    mesh.network = Box::new(|now, _, _| Some(now));
    let vote = mesh.vote(0, 0, 5);
    for _ in 0..300 {
        mesh.tick();
        mesh.vote(0, 0, 5);
    }
    mesh.run_to(9, 0);
    assert!(!mesh.hosts[0].data.archive[&vote.epoch].header().is_gap());
    vote
}

#[test]
fn a_vote_that_comes_long_after_its_cutoff_is_not_packed_in_its_own_epoch() {
    let mut mesh = Mesh::new(4, EPOCH_MS);
    let vote = insist_after_an_outage(&mut mesh);
    assert!(mesh.has_receipt(vote));
    assert!(matches!(mesh.listing(vote), Some((6.., Listing::Late))));
}

/// One key votes for the wrong hash at the start of epoch 1. `harm` comes so many hundredths into it, and
/// lasts for so many. Nobody else gets through.
fn outcome_of_outage(from: u64, length: u64, harm: Harm) -> (Option<Cause>, Option<Hash>) {
    let mut mesh = Mesh::new(4, EPOCH_MS);
    mesh.run_to(1, 1);
    let early = mesh.vote_for(BAD, 0, 0, 1);
    mesh.run_to(1, from);
    assert!(mesh.has_receipt(early));
    harm(&mut mesh, true);
    mesh.run_to(1, from + length);
    harm(&mut mesh, false);
    mesh.run_to(5, 0);
    assert_eq!(mesh.listing(early), Some((1, Listing::Counted)));
    mesh.outcome(1)
}

/// Begins or ends an outage.
type Harm = fn(&mut Mesh, bool);

const HARMS: [Harm; 5] = [
    |mesh, begins| match begins {
        true => mesh.stop([2, 3]),
        false => mesh.start([2, 3]),
    },
    |mesh, begins| match begins {
        true => mesh.stop(0..4),
        false => mesh.start(0..4),
    },
    |mesh, begins| mesh.hosts.iter_mut().for_each(|it| it.is_paused = begins),
    |mesh, begins| {
        mesh.network = Box::new(move |now, (a, b), _| (!begins || a / 2 == b / 2).then_some(now))
    },
    // Validators 0 and 1 still hear the others, and learn only 1.5 s later that they are not heard.
    |mesh, begins| {
        mesh.network = Box::new(move |now, (a, b), _| (!begins || a >= 2 || b < 2).then_some(now))
    },
];

#[test]
fn an_outage_at_any_second_lets_no_early_vote_decide_and_calls_none_late() {
    for (kind, harm) in HARMS.into_iter().enumerate() {
        for from in (3..=75).step_by(8) {
            let lasting = outcome_of_outage(from, 150, harm);
            assert_eq!(lasting, (Some(Stopped), None), "{kind} from {from}");
            let (cause, hash) = outcome_of_outage(from, 25, harm);
            assert!(cause.is_some() && hash.is_none(), "{kind} from {from}");
        }
        assert_eq!(outcome_of_outage(3, 25, harm), (Some(Strained), None));
    }
}

#[test]
fn the_time_before_a_networks_first_start_is_no_outage() {
    for (epoch, percent, outcome) in [
        (0, 40, (None, Some(GOOD))),
        (9, 40, (None, Some(GOOD))),
        (0, 80, (Some(Stopped), None)),
    ] {
        let mut mesh = Mesh::new(4, EPOCH_MS);
        mesh.stop(0..4);
        mesh.run_to(epoch, percent);
        mesh.start(0..4);
        mesh.run_to(epoch, percent + 15);
        mesh.vote(0, 0, epoch);
        mesh.run_to(epoch + 2, 0);
        assert_eq!(mesh.outcome(epoch), outcome);
    }
}

#[test]
fn a_pause_or_a_cut_that_is_shorter_than_a_silence_costs_no_result() {
    for harm in &HARMS[2..] {
        assert_eq!(outcome_of_outage(80, 8, *harm), (None, Some(BAD)));
    }
}

/// With a bare quorum, a crest that holds up one validator's heartbeats takes another's quorum away.
#[test]
fn a_moment_without_a_quorum_in_the_last_call_only_strains_an_epoch() {
    let cut: Harm = |mesh, begins| {
        mesh.stop([3]);
        mesh.network = Box::new(move |now, ends, _| (!begins || ends != (1, 0)).then_some(now));
    };
    assert_eq!(outcome_of_outage(62, 17, cut), (Some(Strained), None));
    assert_eq!(outcome_of_outage(62, 28, cut), (Some(Stopped), None));
    assert_eq!(outcome_of_outage(82, 17, cut), (Some(Stopped), None));
}

#[test]
fn most_of_the_keys_still_decide_an_epoch_of_an_outage() {
    let mut mesh = Mesh::new(4, EPOCH_MS);
    mesh.run_to(1, 5);
    (0..5).for_each(|key| _ = mesh.vote(0, key, 1));
    mesh.vote_for(BAD, 1, 5, 1);
    mesh.vote(1, 5, 1);
    mesh.run_to(1, 10);
    mesh.stop(0..4);
    mesh.run_to(9, 0);
    mesh.start(0..4);
    mesh.run_to(11, 0);
    assert_eq!(mesh.outcome(1), (Some(Stopped), Some(GOOD)));
    let headers = Vec::from_iter(mesh.hosts[0].data.archive.values().map(|it| it.header()));
    let trouble = headers[1].trouble().unwrap();
    assert_eq!((trouble.keys, trouble.voters, trouble.whole), (8, 6, 5));
    // The trouble is that of one epoch, and passes neither to a gap nor to the next batch.
    assert!(headers[4].is_gap() && headers[3].trouble().is_some());
    assert_eq!(headers[4].schedule.handicaps_ms.len(), 4);
    mesh.run_to(12, 0);
    let calm = mesh.hosts[0].data.archive[&Epoch(10)].header();
    assert_eq!(calm.schedule.handicaps_ms.len(), 4);
}

#[test]
fn validators_that_fail_one_after_another_cost_no_result() {
    let mut mesh = Mesh::new(4, EPOCH_MS);
    mesh.run_to(1, 1);
    mesh.vote(0, 0, 1);
    for (host, from, to) in [(1, 5, 25), (2, 55, 72), (3, 88, 150)] {
        mesh.run_to(1, from);
        mesh.stop([host]);
        mesh.run_to(1, to);
        mesh.start([host]);
    }
    assert_eq!(mesh.outcome(1), (None, Some(GOOD)));
}

#[test]
fn nor_does_a_restart_of_each_as_soon_as_the_last_is_ready() {
    for epoch_ms in [EPOCH_MS, 1000] {
        let mut mesh = Mesh::new(4, epoch_ms);
        mesh.run_to(3, 0);
        for (turn, host) in (1..4).cycle().take(12).enumerate() {
            mesh.stop([host]);
            (0..epoch_ms as usize / 10 + turn * 17).for_each(|_| mesh.tick());
            mesh.start([host]);
            while mesh.status(host).is_stalled || mesh.status(host).phase != Phase::Serving {
                mesh.tick();
            }
        }
        let mut later = mesh.hosts[0].data.archive.range(Epoch(3)..);
        assert!(later.clone().count() > 2 && later.all(|it| it.1.header().trouble().is_none()));
    }
}

#[test]
fn a_bare_quorum_with_clocks_two_seconds_apart_is_calm_at_any_length_of_epoch() {
    for (epoch_ms, skew_ms) in [(12_000, 2000), (12_000, -2000), (1000, 2000), (100, 0)] {
        let mut mesh = Mesh::new(4, epoch_ms);
        mesh.stop([3]);
        mesh.hosts[1].skew_ms = skew_ms;
        let first = 24_000 / u64::from(epoch_ms);
        for epoch in first..first + 5 {
            mesh.run_to(epoch, 20);
            mesh.vote(0, 0, epoch);
        }
        mesh.run_to(first + 9, 0);
        for epoch in first..first + 5 {
            assert_eq!(mesh.outcome(epoch), (None, Some(GOOD)), "{epoch_ms} ms");
        }
    }
}

/// Validator 1 is down, so the others need validator 3, which acks only its own lane.
#[test]
fn withheld_acks_let_no_liar_choose_the_voters() {
    let mut mesh = Mesh::new(4, EPOCH_MS);
    mesh.stop([1]);
    mesh.run_to(1, 1);
    mesh.network = Box::new(|now, (from, _), it| {
        (from != 3 || !matches!(it, Message::Ack(..))).then_some(now)
    });
    mesh.vote_for(BAD, 3, 0, 1);
    mesh.vote_for(BAD, 0, 1, 1);
    mesh.vote_for(BAD, 2, 2, 1);
    mesh.run_to(3, 0);
    assert_eq!(mesh.outcome(1), (Some(Stopped), None));
}

/// The others need validator 3's lane, which closes late, and may hold votes that were signed meanwhile.
#[test]
fn a_quorum_of_lanes_that_closes_long_after_the_cutoff_gives_no_close_result() {
    for (held_ms, outcome) in [(2000, (None, Some(BAD))), (4500, (Some(Stopped), None))] {
        let mut mesh = Mesh::new(4, EPOCH_MS);
        mesh.stop([1]);
        mesh.run_to(1, 1);
        mesh.vote_for(BAD, 3, 0, 1);
        mesh.run_to(1, 98);
        let until = 2 * u64::from(EPOCH_MS) + held_ms;
        mesh.network = Box::new(move |now, (from, _), it| {
            Some(now.max(until * u64::from(from == 3 && !it.parcels().is_empty())))
        });
        mesh.run_to(3, 0);
        assert_eq!(mesh.outcome(1), outcome);
    }
}

fn suspend_for_ten_epochs(mesh: &mut Mesh) {
    mesh.suspended_ms = 10 * u64::from(EPOCH_MS);
    mesh.now_ms += mesh.suspended_ms;
}

#[test]
fn the_time_that_a_suspended_mesh_takes_to_set_its_clock_lets_no_early_vote_decide() {
    let mut mesh = Mesh::new(4, EPOCH_MS);
    mesh.run_to(1, 5);
    let vote = mesh.vote(0, 0, 1);
    mesh.run_to(1, 15);
    suspend_for_ten_epochs(&mut mesh);
    mesh.run_to(13, 0);
    assert_eq!(mesh.listing(vote), Some((1, Listing::Counted)));
    assert_eq!(mesh.outcome(1), (Some(Stopped), None));
}

#[test]
fn a_mesh_that_was_suspended_counts_no_overdue_vote_as_it_wakes() {
    let mut mesh = Mesh::new(4, EPOCH_MS);
    mesh.run_to(1, 5);
    let timely = mesh.vote(0, 0, 1);
    mesh.run_to(1, 50);
    suspend_for_ten_epochs(&mut mesh);
    let overdue = mesh.vote(0, 1, 1);
    mesh.run_to(13, 0);
    assert_eq!(mesh.listing(timely), Some((1, Listing::Counted)));
    assert_eq!(mesh.listing(overdue), None);
}

/// Sends validator 0 a vote for epoch 1 from another key each second, and returns how many are timely entries.
fn overdue_votes_that_count(mesh: &mut Mesh, each_second: impl Fn(&mut Mesh, u32)) -> usize {
    let votes = Vec::from_iter((0..8).map(|second| {
        each_second(mesh, second);
        (0..50).for_each(|_| mesh.tick());
        let vote = mesh.vote(0, second, 1);
        (0..50).for_each(|_| mesh.tick());
        vote
    }));
    mesh.run_to(14, 0);
    let is_timely = |it: &&Claim| mesh.listing(**it).is_some_and(|it| it.1 != Listing::Late);
    votes.iter().filter(is_timely).count()
}

#[test]
fn no_overdue_vote_counts_if_machines_wake_one_after_another() {
    let mut mesh = Mesh::new(4, EPOCH_MS);
    mesh.run_to(1, 30);
    suspend_for_ten_epochs(&mut mesh);
    let counted = overdue_votes_that_count(&mut mesh, |mesh, second| {
        mesh.hosts[1].is_paused = (1..4).contains(&second);
        mesh.hosts[2].is_paused = second < 3;
        mesh.hosts[3].is_paused = second < 7;
    });
    assert_eq!(counted, 0);
}

#[test]
fn no_overdue_vote_counts_if_one_machine_wakes_late_and_another_with_its_old_time() {
    let mut mesh = Mesh::new(4, EPOCH_MS);
    mesh.run_to(1, 30);
    suspend_for_ten_epochs(&mut mesh);
    mesh.hosts[1].skew_ms = -(mesh.suspended_ms as i64);
    let counted = overdue_votes_that_count(&mut mesh, |mesh, second| {
        mesh.hosts[3].is_paused = second < 4;
    });
    assert_eq!(counted, 0);
}

#[test]
fn nor_after_sleeps_that_are_each_too_short_to_be_a_leap() {
    let mut mesh = Mesh::new(4, EPOCH_MS);
    mesh.run_to(1, 98);
    let timely = mesh.vote(0, 0, 1);
    mesh.run_to(1, 99);
    for _ in 0..2 {
        mesh.suspended_ms += 600;
        mesh.now_ms += 600;
        mesh.tick();
    }
    assert!(mesh.now_ms > mesh.genesis.cutoff_ms(Epoch(1)) + 1000);
    let overdue = mesh.vote(0, 1, 1);
    mesh.run_to(4, 0);
    assert_eq!(mesh.listing(timely), Some((1, Listing::Counted)));
    assert_ne!(mesh.listing(overdue), Some((1, Listing::Counted)));
}
