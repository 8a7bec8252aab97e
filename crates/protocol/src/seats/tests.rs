use tidemark_types::{
    Change, Membership, News, RefusalCode, Schedule, SignedAmendment, SignedHeader, ValidatorSet,
};

use super::*;
use crate::fixtures::{Network, claim, no_signatures};
use crate::reduce::gap;
use crate::{Asked, HistorySetup, Request, Server, Tuning, Validator};

const NOW: Now = Now {
    unix_ms: 1000,
    steady_ms: 0,
};

fn setup(network: &Network, key: Option<SecretKey>) -> ProcessSetup {
    ProcessSetup {
        genesis: Arc::new(network.genesis.clone()),
        key,
        shares: network.coin_shares.clone(),
        ended_before: 0,
        history: HistorySetup::default(),
        version: VERSION,
        nonce: 0,
        workers: 1,
        tuning: Tuning::default(),
    }
}

fn start(setup: ProcessSetup, last: Option<Arc<FinalBatch>>) -> Seats<Validator> {
    let recent = last.into_iter().collect();
    Seats::new(setup, recent, Vec::new(), Box::new(Validator::new))
}

fn news_of(server: Server, news: News) -> ShellInput {
    let at = NOW.steady_ms;
    ShellInput::News(Some(Asked { server, at }), news)
}

/// A network whose first validator is also its registrar.
fn with_registrar() -> Network {
    let mut network = Network::new();
    let mut charter = network.genesis.charter().clone();
    charter.registrar = Some(network.validators[0].public().into());
    network.genesis = Genesis::new(charter).unwrap();
    network
}

/// Two amendments of the registry, last first, and a first batch that puts them in force.
fn amended(network: &Network) -> (Vec<Arc<SignedAmendment>>, Arc<FinalBatch>) {
    let (genesis, registrar) = (&network.genesis, &network.validators[0]);
    let (mut membership, mut amendments) = (Membership::clone(genesis), Vec::new());
    for _ in 0..2 {
        let amendment = membership.draft(Change::Registry(Default::default()), Epoch(9));
        membership = membership.apply(&amendment).unwrap();
        amendments.insert(0, Arc::new(amendment.sign(genesis, [registrar])));
    }
    let mut schedule = Schedule::at_genesis(&membership);
    schedule
        .open
        .iter_mut()
        .for_each(|terms| terms.epoch.0 += 1);
    let last = gap(Epoch(0), genesis.hash(), schedule).with_signatures(no_signatures());
    (amendments, Arc::new(last))
}

/// An observer whose archive ends with `last`, once every validator has named this latest header.
fn observer(
    network: &Network,
    last: Option<Arc<FinalBatch>>,
    latest: Option<Arc<SignedHeader>>,
) -> Seats<Validator> {
    let mut setup = setup(network, None);
    setup.history.founders = (0..4).map(|it| it.to_string()).collect();
    let (urls, mut seats) = (setup.history.founders.clone(), start(setup, last));
    drop(seats.step(NOW));
    // It asks the validators only after the anchor log, which here has nothing to tell.
    let nothing = News {
        handovers: Vec::new(),
        latest: None,
    };
    seats.hear(NOW, news_of(Server::Log, nothing));
    drop(seats.step(NOW));
    for url in urls {
        let (handovers, latest) = (Vec::new(), latest.clone());
        let news = News { handovers, latest };
        seats.hear(NOW, news_of(Server::Url(url), news));
    }
    drop(seats.step(NOW));
    seats
}

#[test]
fn an_observer_is_not_current_until_it_has_the_registry() {
    let network = with_registrar();
    let (amendments, last) = amended(&network);
    let mut seats = observer(&network, Some(last), None);
    assert!(!seats.status(NOW).freshness.is_current);
    seats.hear(NOW, ShellInput::Amendments(amendments));
    drop(seats.step(NOW));
    assert!(seats.status(NOW).freshness.is_current && !seats.status(NOW).has_forgotten);
}

#[test]
fn an_amendment_from_a_server_is_kept_only_with_its_registrars_signature() {
    let network = with_registrar();
    let (amendments, last) = amended(&network);
    let mut seats = observer(&network, Some(last), None);
    let mut forged = amendments.clone();
    Arc::make_mut(&mut forged[1]).signatures[0].signature.0[0] ^= 1;
    seats.hear(NOW, ShellInput::Amendments(forged));
    seats.hear(NOW, ShellInput::Amendments(amendments[1..].into()));
    let kept = seats.writes.records.iter().filter_map(Record::amendment);
    assert_eq!(Vec::from_iter(kept), amendments);
}

#[test]
fn but_one_without_it_is_taken_once_every_server_has_been_asked_for_a_better() {
    let network = with_registrar();
    let (mut amendments, last) = amended(&network);
    let mut seats = observer(&network, Some(last), None);
    Arc::make_mut(&mut amendments[0]).signatures.clear();
    let is_taken = |round: &u64| {
        let now = Now {
            steady_ms: round * 1500,
            ..NOW
        };
        drop(seats.step(now));
        seats.hear(now, ShellInput::Amendments(amendments.clone()));
        !seats.writes.records.is_empty()
    };
    assert_eq!((1..20).find(is_taken), Some(4));
}

#[test]
fn an_observer_with_no_batch_is_not_current_although_there_is_only_one() {
    let network = Network::new();
    let first = network.batches(1).remove(0);
    let mut seats = observer(&network, None, Some(first.signed.clone()));
    assert!(!seats.status(NOW).freshness.is_current);
    seats.follower.append([Arc::new(first)]);
    assert!(seats.status(NOW).freshness.is_current);
}

#[test]
fn a_disk_that_has_lost_a_handover_and_kept_its_batches_takes_no_seat_in_the_old_era() {
    let network = Network::new();
    let seats_after = |era| {
        let mut schedule = Schedule::at_genesis(&network.genesis);
        for terms in &mut schedule.open {
            (terms.epoch.0, terms.editions.committee.number) = (terms.epoch.0 + 10, era);
        }
        let last = gap(Epoch(9), network.genesis.hash(), schedule).with_signatures(no_signatures());
        let setup = setup(&network, Some(network.validators[0].clone()));
        start(setup, Some(Arc::new(last))).eras().count()
    };
    assert_eq!([0, 1].map(seats_after), [1, 0]);
}

/// In a committee of newcomers no peer has the amendments, and the shell fetches several at a time.
#[test]
fn a_seat_takes_every_amendment_that_the_shell_has_fetched_for_it() {
    let network = with_registrar();
    let (amendments, last) = amended(&network);
    let key = network.validators[0].clone();
    let mut seats = start(setup(&network, Some(key)), Some(last));
    seats.hear(NOW, ShellInput::Amendments(amendments));

    let mut jobs = seats.step(NOW).into_iter().flat_map(|(_, step)| step.jobs);
    assert!(jobs.any(|job| format!("{job:?}") == "apply 2 amendments"));
}

/// The peers of one seat may have amendments that none of the other seat's peers has.
#[test]
fn a_seat_is_given_the_amendments_that_another_seat_has_fetched() {
    let network = with_registrar();
    let (amendments, last) = amended(&network);
    let key = network.validators[0].clone();
    let mut seats = start(setup(&network, Some(key)), Some(last));
    drop(seats.step(NOW));
    for signed in amendments {
        seats.write(1, Record::Amendment(signed));
    }
    let (handovers, latest) = (Vec::new(), None);
    let news = News { handovers, latest };
    seats.hear(NOW, news_of(Server::Log, news));

    let mut jobs = seats.step(NOW).into_iter().flat_map(|(_, step)| step.jobs);
    assert!(jobs.any(|job| format!("{job:?}") == "apply 2 amendments"));
}

#[test]
fn a_process_without_a_seat_says_that_it_has_none_only_once_it_has_caught_up() {
    let network = Network::new();
    let stranger = SecretKey::from_seed([99; 32]);
    let mut seats = start(setup(&network, Some(stranger)), None);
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
            crowd: ValidatorSet::EMPTY,
            wait_ms: None,
            keeps_first: false,
        };
        seats.submit(now, request);
        let refusal = seats.replies.pop().unwrap().answers.remove(0).unwrap_err();
        seats.follower.append([Arc::new(batch)]);
        refusal.code
    });
    let (behind, caught_up) = (RefusalCode::Recovering, RefusalCode::HandedOver);
    assert_eq!(Vec::from_iter(answers), [behind, behind, caught_up]);
}
