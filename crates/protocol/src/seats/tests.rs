use tidemark_types::{Change, Membership, Schedule};

use super::*;
use crate::fixtures::{Network, claim, no_signatures};
use crate::reduce::gap;
use crate::{HistorySetup, Tuning, Validator};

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
        key: Some(validators.remove(0)),
        shares: coin_shares,
        ended_before: 0,
        history: HistorySetup::default(),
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
    amendments.reverse();
    seats.hear(now, ShellInput::Amendments(amendments));

    let mut jobs = seats.step(now).into_iter().flat_map(|(_, step)| step.jobs);
    assert!(jobs.any(|job| format!("{job:?}") == "apply 2 amendments"));
}

#[test]
fn a_process_without_a_seat_says_that_it_has_none_only_once_it_has_caught_up() {
    let network = Network::new();
    let setup = ProcessSetup {
        genesis: Arc::new(network.genesis.clone()),
        key: Some(SecretKey::from_seed([99; 32])),
        shares: Vec::new(),
        ended_before: 0,
        history: HistorySetup::default(),
        version: VERSION,
        nonce: 0,
        workers: 1,
        tuning: Tuning::default(),
    };
    let make: MakeSeat<Validator> = Box::new(Validator::new);
    let mut seats = Seats::new(setup, Vec::new(), Vec::new(), make);
    let now = Now {
        unix_ms: network.genesis.start_ms(Epoch(3)),
        steady_ms: 0,
    };
    let submission = claim(0, 3, 0).sign(&network.genesis, &network.validators[0]);
    let answers = network.batches(3).into_iter().map(|batch| {
        let request = Request {
            ticket: crate::Ticket(0),
            submissions: vec![submission],
            sole: false,
        };
        seats.submit(now, request);
        let refusal = seats.replies.pop().unwrap().answers.remove(0).unwrap_err();
        seats.follower.append([Arc::new(batch)]);
        refusal.code
    });
    let (behind, caught_up) = (RefusalCode::Recovering, RefusalCode::HandedOver);
    assert_eq!(Vec::from_iter(answers), [behind, behind, caught_up]);
}
