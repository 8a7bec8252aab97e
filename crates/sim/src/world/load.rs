//! The clients of a full-scale run, which are honest and send at a steady rate.

use tidemark_types::{Claim, Hash, ProjectId, SubmitterId, ValidatorSet};

use super::clients::PlannedCall;
use crate::dice::Dice;
use crate::founding::Founding;
use crate::pace::LAST_MOMENT_MS;

/// The mean time between two submissions. In the last moments of an epoch they come five times as
/// fast.
const GAP_MS: u64 = 125;
/// How long a client waits for its first validator before it also asks another.
const HEDGE_MS: u64 = 700;
/// A client that asks a liar needs this long before the cutoff, to be sure of reaching someone
/// honest.
const FAILOVER_MS: u64 = 2_000;

/// One submission: its calls with their times, and when the next submission is.
///
/// A client asks a second validator only if its first is a liar, and the second is always honest.
/// So the measured waits show a slow honest validator in full, and do not depend on a client's luck
/// in finding an honest one.
pub(super) fn errand(
    founding: &Founding,
    liars: ValidatorSet,
    dice: &mut Dice,
    now: u64,
) -> (Vec<(u64, PlannedCall)>, u64) {
    let genesis = &founding.genesis;
    let unix_ms = genesis.charter().start_ms + now;
    let epoch = genesis.epoch_at(unix_ms);
    let left_ms = genesis.cutoff_ms(epoch) - unix_ms;

    let submitter = SubmitterId(dice.roll(0..=u64::from(founding.honest_submitters) - 1) as u32);
    let project = ProjectId(dice.roll(0..=u64::from(genesis.charter().projects) - 1) as u32);
    let claim = Claim {
        project,
        epoch,
        submitter,
        hash: Hash::tagged("snapshot", &project),
    };
    let submission = claim.sign(genesis, &founding.submitters[submitter.0 as usize]);

    let everyone = genesis.committee().everyone();
    let honest = dice.one_of(everyone - liars);
    let first = if left_ms < FAILOVER_MS {
        honest
    } else {
        dice.one_of(everyone)
    };
    // A client that is written by hand does not say that it has asked only one validator.
    let mut calls = vec![(now, PlannedCall::new(first, submission, dice.percent(75)))];
    if liars.contains(first) {
        calls.push((
            now + HEDGE_MS,
            PlannedCall::new(honest, submission, false).into_hedge(),
        ));
    }
    let gap_ms = if left_ms < LAST_MOMENT_MS {
        GAP_MS / 5
    } else {
        GAP_MS
    };
    (calls, now + dice.roll(1..=2 * gap_ms))
}
