//! A refusal's code is true, and so is a validator's word that it can give receipts.

use std::mem;

use tidemark_protocol::{Input, Message};
use tidemark_types::{Epoch, Hash, RefusalCode, SecretKey};

use crate::world::World;

fn in_the_last_epoch_of_a_key() -> (World, Epoch) {
    let mut world = World::with_registrar();
    world.run_for(2);
    let old_key = world.submitter.clone();
    world.change_the_submitters_key(1);
    world.submitter = old_key;
    let newest = |it: &World| *it.log.last().unwrap().header().schedule.newest();
    world.run_until(|it| newest(it).editions.registry.number == 1);
    let last = newest(&world).epoch.minus(1);
    world.run_until(|it| it.epoch() == last && it.log.next() == last);
    (world, last)
}

#[test]
fn a_vote_that_an_earlier_registry_may_yet_count_is_not_refused_for_good() {
    for has_the_parcel in [true, false] {
        let (mut world, last) = in_the_last_epoch_of_a_key();
        world.tamper = Box::new(move |_, to, it| {
            !matches!(it, Message::Ballot(..))
                && (has_the_parcel || to != 2 || it.parcels().is_empty())
        });
        world.submit(0).unwrap();
        world.stop(&[0]);
        world.run_for(1);
        let refusal = world.submit_for(2, last).unwrap_err();
        assert_eq!(refusal.code, RefusalCode::Recovering, "{has_the_parcel}");
    }
}

#[test]
fn a_vote_that_the_mesh_has_gets_its_receipt_again_after_its_key_is_replaced() {
    for is_final in [false, true] {
        let (mut world, last) = in_the_last_epoch_of_a_key();
        world.submit(0).unwrap();
        world.tamper = Box::new(move |_, _, it| is_final || !matches!(it, Message::Ballot(..)));
        world.run_until(|it| it.epoch() > last && (!is_final || it.hosts[2].data.next() > last));

        let answer = |it: &mut World| it.submit_for(2, last).map(drop).map_err(|it| it.code);
        assert_eq!(answer(&mut world), Ok(()), "if it is final: {is_final}");
        let old_key = mem::replace(&mut world.submitter, SecretKey::from_seed([7; 32]));
        assert_eq!(answer(&mut world), Err(RefusalCode::BadSignature));
        (world.submitter, world.vote) = (old_key, Hash([2; 32]));
        let code = match is_final {
            true => RefusalCode::BadSignature,
            false => RefusalCode::Recovering,
        };
        assert_eq!(answer(&mut world), Err(code));
    }
}

/// What someone with this key is told of the submitter's real vote, and of another hash.
fn answers_to_guesses(world: &mut World, key: SecretKey, epoch: Epoch) -> [Option<RefusalCode>; 2] {
    world.submitter = key;
    [world.vote, Hash([2; 32])].map(|guess| {
        world.vote = guess;
        world.submit_for(2, epoch).err().map(|it| it.code)
    })
}

#[test]
fn a_forgery_is_refused_alike_whether_or_not_it_has_guessed_an_open_vote() {
    let (mut world, last) = in_the_last_epoch_of_a_key();
    world.submit(0).unwrap();
    world.tamper = Box::new(|_, _, it| !matches!(it, Message::Ballot(..)));
    world.run_until(|it| it.epoch() > last);
    let [right, wrong] = answers_to_guesses(&mut world, SecretKey::from_seed([7; 32]), last);
    assert_eq!(right, wrong);
}

#[test]
fn a_replaced_key_learns_nothing_of_its_successors_open_vote() {
    let (mut world, last) = in_the_last_epoch_of_a_key();
    world.run_until(|it| it.log.next() > last.next());
    let stolen = mem::replace(&mut world.submitter, SecretKey::from_seed([101; 32]));
    world.tamper = Box::new(|_, _, it| !matches!(it, Message::Ballot(..)));
    let epoch = world.submit(0).unwrap().claim().epoch;
    let answers = answers_to_guesses(&mut world, stolen, epoch);
    assert_eq!(answers, [Some(RefusalCode::BadSignature); 2]);
}

/// The vote comes before the next seat exists, and a busy worker checks it only once the old era has ended.
#[test]
fn a_validator_that_stays_never_says_handed_over() {
    let mut world = World::new();
    world.run_for(2);
    world.run_for_ms(1000);
    world.send(0, &[world.epoch()]);
    let is_done = |(_, input): &(u64, Input)| matches!(input, Input::Done(_));
    world.run_until(|it| it.hosts[0].inbox.iter().any(is_done));
    let held = Vec::from_iter(world.hosts[0].inbox.extract_if(.., |it| is_done(it)));
    world.change_a_limit(&[0, 1, 2, 3]);
    world.run_until(|it| it.log.genesis.at(it.epoch()).number() == 1);
    world.run_for_ms(180);
    world.hosts[0].inbox.extend(held);
    let refusal = world.await_answer().unwrap_err();
    assert_eq!(refusal.code, RefusalCode::Recovering);
}

/// One validator is down and two cannot hear each other, so only the fourth has a quorum. They could make
/// batches through it for as long as it is the favourite, so ballots are lost too.
#[test]
fn a_validator_says_that_its_lane_is_shut_once_every_open_epoch_has_ended() {
    let mut world = World::new();
    world.run_for(2);
    world.stop(&[3]);
    world.tamper = Box::new(|from, to, it| from + to != 3 && !matches!(it, Message::Ballot(..)));
    assert!(!world.seat(0).is_shut);
    world.run_for(6);
    assert!(world.submit(0).is_err());
    assert!(world.seat(0).quorum && world.seat(0).is_shut);
}

#[test]
fn but_never_in_a_sound_mesh_even_at_a_handover() {
    let mut world = World::new();
    world.run_for(2);
    world.change_a_limit(&[0, 1, 2, 3]);
    world.run_until(|it| {
        assert!(!it.seat(0).is_shut && !it.seat(0).is_stalled);
        it.log.genesis.at(it.log.next().minus(2)).number() == 1
    });
}

/// Validator 3 sends its heartbeats but no ack, and the link between 0 and 1 is cut.
#[test]
fn a_validator_whose_parcels_get_too_few_acks_says_so_until_they_do() {
    let mut world = World::new();
    world.run_for(2);
    let is_withheld = |from, it: &Message| from == 3 && matches!(it, Message::Ack(..));
    world.tamper = Box::new(move |from, to, it| from + to != 1 && !is_withheld(from, it));
    let vote_for_ms = |world: &mut World, ms| {
        for _ in 0..ms / 500 {
            world.send(0, &[world.epoch()]);
            world.run_for_ms(500);
        }
    };
    vote_for_ms(&mut world, 4000);
    for _ in 0..20 {
        assert!(world.seat(0).quorum && world.seat(0).is_stalled);
        assert!(!world.seat(2).is_stalled);
        vote_for_ms(&mut world, 500);
    }
    world.tamper = Box::new(move |from, _, it| !is_withheld(from, it));
    vote_for_ms(&mut world, 2000);
    assert!(!world.seat(0).is_stalled);
}

#[test]
fn a_newcomer_takes_a_vote_for_its_first_epoch_although_an_earlier_one_comes_with_it() {
    let mut world = World::new();
    world.start(&[4]);
    world.run_for(2);
    world.amend(&[1, 2, 3, 4]);
    world.run_until(|it| it.log.genesis.at(it.epoch().next()).number() == 1);
    world.run_for_ms(1000);
    assert_eq!(world.submit(4).unwrap_err().code, RefusalCode::Recovering);
    world.send(4, &[world.epoch(), world.epoch().next()]);
    world.await_answer().unwrap();
}
