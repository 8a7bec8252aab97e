use tidemark_types::{Change, Membership, Schedule};

use super::*;
use crate::Validator;
use crate::fixtures::{Network, no_signatures};
use crate::reduce::gap;

/// In a committee of newcomers no peer has the amendments, and the shell fetches several at a time.
#[test]
fn a_seat_takes_every_amendment_that_the_shell_has_fetched_for_it() {
    let Network {
        genesis,
        mut validators,
        coin_shares,
    } = Network::new();
    let (mut membership, mut amendments) = (Membership::clone(&genesis), Vec::new());
    for _ in 0..2 {
        let amendment = membership.draft(Change::Registry(Default::default()), Epoch(9));
        membership = membership.apply(&amendment).unwrap();
        amendments.push(Arc::new(amendment.sign(&genesis, [])));
    }
    let mut schedule = Schedule::at_genesis(&membership);
    schedule
        .open
        .iter_mut()
        .for_each(|terms| terms.epoch.0 += 1);
    let last = gap(Epoch(0), genesis.hash(), schedule).with_signatures(no_signatures());

    let setup = ProcessSetup {
        genesis: Arc::new(genesis),
        key: validators.remove(0),
        shares: coin_shares,
        version: VERSION,
        nonce: 0,
        workers: 1,
        tuning: Tuning::default(),
    };
    let make: MakeSeat<Validator> = Box::new(Validator::new);
    let mut seats = Seats::new(setup, vec![Arc::new(last)], Vec::new(), make);
    let now = Now {
        unix_ms: 1000,
        steady_ms: 0,
    };
    amendments
        .into_iter()
        .rev()
        .for_each(|signed| seats.hear(now, ShellInput::Amendment(signed)));

    let mut jobs = seats.step(now).into_iter().flat_map(|(_, step)| step.jobs);
    assert!(jobs.any(|job| format!("{job:?}") == "apply 2 amendments"));
}
