//! Tests in which liars, sleepers and lost disks meet the end of an era.

use std::ops::Range;

use tidemark_protocol::Mark;
use tidemark_sim::liar::Attack;
use tidemark_sim::scenario::{Aftermath, Blow, Harm, Role, Term};
use tidemark_sim::{EPOCH_MS, Scenario, Sweep, all_cores, sweep};
use tidemark_types::ValidatorSet;

use crate::handovers::machines;

/// Six operators, of which 0 to 3 are the founders and 3 is a liar. They hand over to the `next`
/// committee in this epoch, and the storm lasts as long as its blows.
fn handing_over(
    seed: u64,
    epoch: u64,
    next: [u8; 4],
    lie: Attack,
    blows: Vec<(Range<u64>, Harm)>,
) -> Scenario {
    let term = |at, members| Term {
        at,
        members,
        limits: 0,
    };
    let blows = Vec::from_iter(blows.into_iter().map(|(span, harm)| Blow { span, harm }));
    let calm_at = blows.iter().map(|blow| blow.span.end).max().unwrap_or(0);
    let mut scenario = Scenario {
        terms: vec![
            term(0, machines(0..4)),
            term(epoch * EPOCH_MS, machines(next)),
        ],
        blows,
        ..Scenario::quiet(6, seed, calm_at + 1)
    };
    scenario.roles[3] = Role::Liar(vec![lie]);
    scenario
}

fn epochs(epochs: Range<u64>) -> Range<u64> {
    epochs.start * EPOCH_MS..epochs.end * EPOCH_MS
}

#[track_caller]
fn passes(seeds: u64, scenario: impl Fn(u64) -> Scenario + Sync) -> Sweep {
    let sweep = sweep(0..seeds, all_cores(), 1, scenario);
    assert!(sweep.failures.is_empty(), "\n{sweep}");
    sweep
}

/// The sleeper and the liar are removed. Validator 1 is then the only fault in the new committee.
#[test]
fn a_finished_era_is_not_revived_by_a_sleeper_a_removed_liar_and_a_lost_disk() {
    let sweep = passes(30, |seed| {
        let aftermath = [Aftermath::Wiped, Aftermath::RolledBack][seed as usize % 2];
        let blows = vec![
            (epochs(1..10), Harm::Crash(machines([0]), Aftermath::Intact)),
            (epochs(10..13), Harm::Partition(machines([0, 1, 3]))),
            (epochs(10..10), Harm::Linger),
            (
                10 * EPOCH_MS..10 * EPOCH_MS + 1,
                Harm::Crash(machines([1]), aftermath),
            ),
        ];
        handing_over(seed, 4, [1, 2, 4, 5], Attack::Reminisce, blows)
    });
    assert!(
        sweep.handovers == 30 && sweep.marks[&Mark::Forgot] >= 15,
        "\n{sweep}"
    );
}

/// The liar stops signing, so the mesh waits for the sleeper with a batch that only the liar holds.
#[test]
fn a_sleeper_is_not_stranded_by_a_header_whose_batch_only_a_liar_holds() {
    let sweep = passes(30, |seed| {
        let blows = vec![(epochs(0..9), Harm::Crash(machines([0]), Aftermath::Intact))];
        let mut scenario = handing_over(seed, 0, [0, 1, 2, 3], Attack::Beckon, blows);
        scenario.roles.swap(3, 1 + seed as usize % 3);
        scenario
    });
    assert!(
        sweep.handovers == 30 && sweep.marks.contains_key(&Mark::Skipped),
        "\n{sweep}"
    );
}

/// The anchor log stops before the handover, and two of the three honest founders lose their disks.
/// The third does not sign, so that nobody anchors the handover. They have all restarted before, so
/// their old positions are later than their first ones after the rescue.
#[test]
fn what_a_rescue_replaced_is_of_no_use_to_a_liar_that_kept_it() {
    let sweep = passes(30, |seed| {
        let (stop, absent) = (2 * EPOCH_MS + seed * EPOCH_MS / 10, machines([2]));
        let rescue = Harm::Rescue {
            lost: machines([0, 1]),
            absent,
        };
        let blows = vec![
            (1_000..1_100, Harm::Crash(machines(0..3), Aftermath::Intact)),
            (stop..10 * EPOCH_MS, rescue),
            (epochs(1..10), Harm::StopAnchorLog),
        ];
        handing_over(seed, 1, [0, 1, 3, 4], Attack::Reminisce, blows)
    });
    assert!(sweep.rescues.of_handovers > 20, "\n{sweep}");
}

/// The anchor log stops before the handover, and every data folder is lost at some moment of it. The world
/// checks that no signer has to give anything up.
#[test]
fn key_folders_keep_a_rescue_from_replacing_any_batch_that_has_a_successor() {
    let sweep = passes(30, |seed| {
        let rescue = Harm::Rescue {
            lost: machines(0..6),
            absent: ValidatorSet::EMPTY,
        };
        let blows = vec![
            (2 * EPOCH_MS + seed * EPOCH_MS / 10..10 * EPOCH_MS, rescue),
            (epochs(1..10), Harm::StopAnchorLog),
        ];
        Scenario {
            keeps_copies: true,
            without_entries: machines(0..6),
            ..handing_over(seed, 1, [0, 1, 3, 4], Attack::Reminisce, blows)
        }
    });
    assert_eq!((sweep.rescues.all, sweep.rescues.of_batches), (30, 0));
}

/// Validator 2 may lose its disk, since it has retired. But the rescue replaces the handover, and so
/// puts it back in one committee with the liar, who takes no part. It must therefore sign.
#[test]
fn a_rescue_waits_for_a_lost_disk_that_the_committee_it_brings_back_cannot_spare() {
    let sweep = passes(10, |seed| {
        let rescue = Harm::Rescue {
            lost: machines([0, 1, 4, 5]),
            absent: machines([2]),
        };
        let blows = vec![
            (epochs(1..15), Harm::StopAnchorLog),
            (epochs(9..9), Harm::Linger),
            (epochs(10..15), rescue),
            (epochs(11..12), Harm::Crash(machines([2]), Aftermath::Wiped)),
        ];
        handing_over(seed, 1, [0, 1, 4, 5], Attack::Reminisce, blows)
    });
    assert_eq!(sweep.rescues.of_handovers, 10, "\n{sweep}");
}

/// Validator 1 loses its disk once the founders' era is over. But the anchor log has stopped at the
/// handover, so the rescue renews that era, in which validator 1 and the liar would be two faults.
#[test]
fn a_lost_disk_signs_a_rescue_that_renews_a_committee_which_cannot_do_without_it() {
    let sweep = passes(10, |seed| {
        let rescue = Harm::Rescue {
            lost: machines([0, 2, 4]),
            absent: machines([1]),
        };
        let loss = Harm::Crash(machines([1]), Aftermath::Wiped);
        let blows = vec![
            (5 * EPOCH_MS / 2..10 * EPOCH_MS, Harm::StopAnchorLog),
            (8 * EPOCH_MS - 2..8 * EPOCH_MS - 1, loss),
            (epochs(8..10), rescue),
        ];
        handing_over(seed, 1, [0, 1, 2, 4], Attack::Silent, blows)
    });
    assert_eq!(sweep.rescues.of_batches, 10, "\n{sweep}");
}

#[test]
fn a_rescue_honours_the_receipts_whose_parcels_one_disk_kept() {
    passes(20, |seed| {
        let rescue = Harm::Rescue {
            lost: machines([0, 1]),
            absent: ValidatorSet::EMPTY,
        };
        let blows = vec![(2 * EPOCH_MS - 100 * seed..7 * EPOCH_MS, rescue)];
        handing_over(seed, seed % 2, [0, 1, 2, 4], Attack::Silent, blows)
    });
}

/// The liar forks its lane and its digests, before a rescue and after it, and lies about both.
#[test]
fn false_vouches_reports_and_covers_break_nothing() {
    let sweep = passes(40, |seed| {
        let rescue = Harm::Rescue {
            lost: machines([0, 1]),
            absent: ValidatorSet::EMPTY,
        };
        let blows = vec![(3 * EPOCH_MS - 100 * (seed % 20)..7 * EPOCH_MS, rescue)];
        let mut scenario = handing_over(seed, seed % 2, [0, 1, 2, 3], Attack::Silent, blows);
        let lies = [Attack::ForkLane, Attack::ForkDigest, Attack::Misreport];
        scenario.roles[3] = Role::Liar(lies.into());
        scenario
    });
    assert!(sweep.marks.contains_key(&Mark::ForkFetched), "\n{sweep}");
}

/// The disk is lost at each moment from long before the handover until after it.
#[test]
fn a_validator_that_says_it_has_recovered_does_not_sit_out_again_in_the_next_era() {
    let sweep = passes(30, |seed| {
        let at = EPOCH_MS / 2 + seed * EPOCH_MS / 6;
        let blows = vec![(at..at + 1, Harm::Crash(machines([0]), Aftermath::Wiped))];
        let mut scenario = handing_over(seed, 4, [0, 1, 2, 3], Attack::Silent, blows);
        (scenario.roles[3], scenario.calm_at) = (Role::Honest, 6 * EPOCH_MS);
        scenario
    });
    assert!(
        sweep.handovers == 30 && sweep.marks[&Mark::Forgot] == 30,
        "\n{sweep}"
    );
}
