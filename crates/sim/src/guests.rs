//! *Guests*: the submitters and projects that amendments add during a run, to test the registry.
//!
//! The ordinary clients' records are never amended, so the checks on what they are owed stay
//! simple. The guests' records change all the time, and the guests keep submitting with old keys
//! and for projects that they may no longer use.

use tidemark_types::{
    Claim, Epoch, Genesis, Hash, ProjectId, SecretKey, Submission, SubmitterId, sign_bundles,
};

use crate::dice::Dice;

/// How many guest submitters there can be, and how many guest projects.
pub(crate) const MOST: u32 = 3;
/// How many keys each guest can have, one after another.
pub(crate) const KEYS: u32 = 3;

pub(crate) fn registrar_key() -> SecretKey {
    SecretKey::from_seed(Hash::of(b"registrar").0)
}

/// One of a guest's keys.
pub(crate) fn key(guest: SubmitterId, turn: u32) -> SecretKey {
    SecretKey::from_seed(Hash::tagged("guest", &(guest, turn)).0)
}

/// The hash that a guest submits when it signs with its `turn`-th key. A batch's entry therefore
/// shows which key signed it.
pub(crate) fn content(turn: u32) -> Hash {
    Hash::tagged("guest's snapshot", &turn)
}

/// A random guest's submission for a random guest project, under any of its keys. The registry may
/// well not allow it.
pub(crate) fn submission(genesis: &Genesis, dice: &mut Dice, epoch: Epoch) -> Submission {
    bundle(genesis, dice, epoch, 1)[0]
}

/// The same for several projects, under one signature. The registry may allow only some of them.
pub(crate) fn bundle(
    genesis: &Genesis,
    dice: &mut Dice,
    epoch: Epoch,
    size: u32,
) -> Vec<Submission> {
    let mut draw = |most: u32| dice.pick(&[0, 0, 0, 1, 1, 2]).min(most - 1);
    let submitter = SubmitterId(genesis.registry().submitter_count() + draw(MOST));
    let (first, turn) = (draw(MOST), draw(KEYS));
    let claim = |guest| Claim {
        project: ProjectId(genesis.registry().project_count() + guest % MOST),
        epoch,
        submitter,
        hash: content(turn),
    };
    let claims = Vec::from_iter((first..first + size).map(claim));
    sign_bundles(&claims, genesis, &key(submitter, turn))
}
