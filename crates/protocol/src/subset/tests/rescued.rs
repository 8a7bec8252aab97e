//! An epoch that is agreed a second time, after a rescue, with a liar that kept what was signed the
//! first time.

use tidemark_types::{Epoch, Hash, ValidatorId};

use super::Founders;
use crate::subset::{Ballot, ChosenSubset, Subset};

const LIAR: ValidatorId = ValidatorId(2);
const VICTIM: usize = 3;
const OLD: u8 = 10;
const NEW: u8 = 20;

/// Has a validator hold one digest from each of the four.
fn offer(subset: &mut Subset, digests: u8) {
    (0..4).for_each(|owner| subset.offer(ValidatorId(owner), Hash([digests + owner; 32])));
}

/// Four validators that hold these digests. The first is the favourite.
fn mesh(founders: &Founders, digests: u8, is_rescued: bool) -> Vec<Subset> {
    let order = Vec::from_iter(founders.genesis.committee().members());
    let start = |me: &ValidatorId| {
        let mut subset = founders.subset(*me, Epoch(0));
        if is_rescued {
            subset.forgo_shortcuts();
        }
        subset.rank(&order);
        offer(&mut subset, digests);
        subset
    };
    order.iter().map(start).collect()
}

/// Steps each validator once, and hands its ballot to the others. Says whether any had one.
fn exchange(mesh: &mut [Subset]) -> bool {
    let ballots = Vec::from_iter(mesh.iter_mut().map(|subset| subset.step().ballot));
    for (from, ballot) in ballots.iter().enumerate() {
        let Some(ballot) = ballot else { continue };
        for (_, subset) in mesh.iter_mut().enumerate().filter(|(to, _)| *to != from) {
            let from = ValidatorId(from as u8);
            subset.receive(from, ballot.clone()).unwrap();
        }
    }
    ballots.iter().any(Option::is_some)
}

/// What each honest validator may sign, if the liar shows the victim the old endorsements.
fn outcomes_after_a_replay(forgoes_shortcuts: bool) -> Vec<ChosenSubset> {
    let founders = Founders::new(4);
    let mut before = mesh(&founders, OLD, false);
    while exchange(&mut before) {}
    let mut kept = before[LIAR.index()].repeat().unwrap();
    kept.picks.remove(&LIAR);
    let replay = Ballot {
        picks: kept.picks,
        endorsed: kept.endorsed,
        ..Ballot::default()
    };

    let mut after = mesh(&founders, NEW, forgoes_shortcuts);
    let (others, victim) = after.split_at_mut(VICTIM);
    // The victim is slow. It hears the liar's replay, and only then what the others have said.
    while exchange(others) {}
    let victim = &mut victim[0];
    victim.receive(LIAR, replay).unwrap();
    offer(victim, OLD);
    for (from, other) in (0..).map(ValidatorId).zip(others) {
        victim.receive(from, other.repeat().unwrap()).unwrap();
    }
    while exchange(&mut after) {}
    after.remove(LIAR.index());
    Vec::from_iter(after.iter().map(|it| it.outcome().unwrap()))
}

#[test]
fn endorsements_from_before_a_rescue_deliver_nothing_after_it() {
    let agree = |outcomes: Vec<ChosenSubset>| outcomes.iter().all(|it| *it == outcomes[0]);
    assert!(!agree(outcomes_after_a_replay(false)));
    assert!(agree(outcomes_after_a_replay(true)));
}

#[test]
fn after_a_rescue_nothing_may_be_signed_before_it_is_decided() {
    let mut mesh = mesh(&Founders::new(4), NEW, true);
    while exchange(&mut mesh) {
        for subset in &mesh {
            let is_decided = subset.candidates[0].agreement.decision().is_some();
            assert!(is_decided || subset.outcome().is_none());
        }
    }
    assert!(mesh.iter().all(|subset| subset.outcome().is_some()));
}
