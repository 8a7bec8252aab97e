//! Clients that vote in close elections, and go on trying until the cutoff, as real ones do. So the
//! audit can hold each result to all the votes that were sent.
//!
//! Each voter sends one bundle in each epoch, with a vote on one large project and one small one.

use tidemark_types::{
    Claim, Epoch, Hash, ProjectId, Submission, SubmitterId, ValidatorId, ValidatorSet, sign_bundles,
};

use crate::EPOCH_MS;
use crate::dice::Dice;
use crate::founding::{Founding, LARGE_PROJECTS, SMALL_PROJECT_VOTERS};

/// How long a voter waits for one validator before it also asks the next.
const HEDGE_MS: u64 = 400;
/// How many of every five voters of each large project dissent. The small ones all split three to two.
const DISSENTERS: [u32; LARGE_PROJECTS as usize] = [0, 1, 2];

/// Every try of the epoch that begins now: when, at which validator, and with what.
pub(super) fn errand(
    founding: &Founding,
    in_office: ValidatorSet,
    dice: &mut Dice,
    now: u64,
) -> Vec<(u64, ValidatorId, Vec<Submission>)> {
    let (epoch, mut calls) = (Epoch(now / EPOCH_MS), Vec::new());
    for (voter, key) in (0..founding.honest_submitters).zip(&founding.submitters) {
        let vote = |project, dissenters| Claim {
            project: ProjectId(project),
            epoch,
            submitter: SubmitterId(voter),
            hash: Hash::tagged("snapshot", &(project, epoch, voter % 5 < dissenters)),
        };
        let (large, small) = (voter % LARGE_PROJECTS, voter / SMALL_PROJECT_VOTERS);
        let claims = [
            vote(large, DISSENTERS[large as usize]),
            vote(LARGE_PROJECTS + small, 2),
        ];
        let bundle = sign_bundles(&claims, &founding.genesis, key);
        let times = (now + dice.roll(0..=EPOCH_MS - 1)..now + EPOCH_MS).step_by(HEDGE_MS as usize);
        let validators = dice.shuffled(in_office.iter()).into_iter().cycle();
        calls.extend(
            times
                .zip(validators)
                .map(|(at, to)| (at, to, bundle.clone())),
        );
    }
    calls
}
