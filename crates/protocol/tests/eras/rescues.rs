//! A rescue keeps what it can, and nothing that it replaced can be used again.

use tidemark_protocol::{Archived, Input, Message, Packet, Phase, Recalled, Record};
use tidemark_types::{Hash, Receipt, Rescue, ValidatorId};

use crate::world::{FOUNDERS, World};

const HONEST: [usize; 3] = [0, 1, 2];
const LIAR: usize = 3;

/// The liar keeps the positions that its peers signed before they all lost their disks.
#[test]
fn positions_from_before_a_rescue_do_not_stop_the_mesh_long_after_it() {
    let mut world = World::new();
    let restart_in_turn = |world: &mut World| {
        for host in HONEST {
            world.start(&[host]);
            world.run_until(|it| it.phase(host) == Some(Phase::Serving));
        }
    };
    for _ in 0..3 {
        world.run_for(1);
        restart_in_turn(&mut world);
    }
    world.run_for(1);
    let kept = world.positions.clone();

    world.wipe(&FOUNDERS);
    world.rescue(&FOUNDERS);
    world.start(&FOUNDERS);
    world.run_for(15);
    restart_in_turn(&mut world);
    world.assert_resumes(&FOUNDERS);

    for to in [0, 1] {
        let answer = Recalled {
            nonce: world.hosts[to].nonce,
            positions: [Some(kept[&to]), None],
            latest: None,
            forgotten: false,
            reach: 0,
        };
        let packet = Packet {
            position: None,
            messages: vec![Message::Recalled(Box::new(answer))],
        };
        let input = Input::Packet(ValidatorId(LIAR as u8), packet);
        world.hosts[to].inbox.push((Rescue::STRIDE, input));
    }
    world.run_for(10);
    world.assert_resumes(&HONEST);
}

#[track_caller]
fn assert_honoured(world: &World, receipt: &Receipt) {
    assert_eq!(receipt.verify(&world.log.genesis), Ok(()));
    assert!(world.log.archive[&receipt.deadline()].lists(receipt.claim()));
}

#[test]
fn a_receipt_is_honoured_if_any_one_disk_kept_its_parcel() {
    for survivor in FOUNDERS {
        let mut world = World::new();
        world.run_for(3);
        let receipt = world.submit(0).unwrap();
        world.wipe(&Vec::from_iter(
            FOUNDERS.into_iter().filter(|it| *it != survivor),
        ));
        world.rescue(&FOUNDERS);
        world.run_for(10);
        world.start(&FOUNDERS);
        world.assert_resumes(&FOUNDERS);
        assert_honoured(&world, &receipt);
        assert!(world.submit(0).is_ok());
    }
}

#[test]
fn a_second_rescue_keeps_the_parcels_that_the_first_did() {
    let mut world = World::new();
    world.run_for(3);
    let receipt = world.submit(0).unwrap();
    world.wipe(&HONEST);
    world.rescue(&FOUNDERS);
    world.start(&FOUNDERS);
    world.run_for(1);
    world.wipe(&[1, 2, 3]);
    world.rescue(&FOUNDERS);
    world.start(&FOUNDERS);
    world.assert_resumes(&FOUNDERS);
    assert_honoured(&world, &receipt);
}

#[test]
fn a_rescue_while_a_handover_is_under_way_lets_both_committees_finish() {
    let (mut world, newcomers) = (World::new(), [4, 5, 6, 7]);
    world.start(&newcomers);
    world.run_for(2);
    world.amend(&newcomers);
    world.run_until(|it| it.log.genesis.eras().len() == 2);
    let receipt = world.submit(0).unwrap();
    let everyone = [FOUNDERS, newcomers].concat();
    world.wipe(&[0, 1, 2, 4, 5, 6]);
    world.rescue(&everyone);
    world.run_for(10);
    world.start(&everyone);
    world.assert_resumes(&newcomers);
    assert_honoured(&world, &receipt);
    assert_eq!(world.log.genesis.newest().number(), Rescue::STRIDE + 1);
}

/// The anchor log misses a handover and all that follows it. Validator 3 keeps its disk, and does not
/// sign the rescue.
#[test]
fn a_rescue_that_replaces_a_handover_is_followed_by_those_who_held_it() {
    let mut world = World::new();
    world.start(&[4]);
    world.run_for(3);
    world.hosts.iter_mut().for_each(|it| it.anchors = false);
    world.amend(&[0, 1, 3, 4]);
    world.run_for(10);
    let replaced = world.hosts[3].data.archive[&world.log.next()].clone();
    assert_eq!(world.hosts[3].data.genesis.newest().number(), 1);

    world.wipe(&HONEST);
    world.rescue(&HONEST);
    world.hosts.iter_mut().for_each(|it| it.anchors = true);
    world.start(&HONEST);
    world.run_for(10);
    world.stop(&[0]);
    world.assert_resumes(&[1, 2, 3, 4]);
    assert!(replaced.signed.verify(&world.log.genesis).is_err());
}

/// Validator 2 cannot tell whether it lost its disk before the rescue or after voting in it. So it
/// counts among the f until it has signed, and the liar, who signs and then keeps silent, is one more.
#[test]
fn a_lost_disk_that_did_not_sign_gives_no_quorum_until_it_signs_a_second_rescue() {
    let mut world = World::new();
    world.run_for(3);
    world.wipe(&HONEST);
    world.rescue(&[0, 1, LIAR]);
    let end = world.log.next();
    world.start(&HONEST);
    world.run_for(10);
    assert_eq!(world.phase(2), Some(Phase::Recovering));
    assert_eq!(world.log.next(), end);

    world.rescue(&HONEST);
    world.start(&HONEST);
    world.assert_resumes(&HONEST);
}

#[test]
fn a_new_disk_follows_a_rescue_without_the_anchor_log() {
    let mut world = World::new();
    world.run_for(3);
    world.rescue(&FOUNDERS);
    world.start(&FOUNDERS);
    world.run_for(10);
    world.http = false;
    world.wipe(&[0]);
    world.start(&[0]);
    world.run_until(|it| it.phase(0) == Some(Phase::Serving));
    world.stop(&[1]);
    world.assert_resumes(&[0, 2, 3]);
}

/// The liar seems to be the nearest peer, says that it has kept much of a lane, and answers every
/// pull with the lane's first parcel. The one validator that has the second is slow to vote.
#[test]
fn a_liar_cannot_keep_the_others_from_pulling_a_parcel_that_survived() {
    let (mut world, survivor) = (World::new(), 0);
    world.run_for(3);
    let first = world.submit(survivor).unwrap();
    let liars_copy = world.hosts[LIAR].data.clone();
    world.vote = Hash([2; 32]);
    let second = world.submit(survivor).unwrap();
    assert_eq!(first.deadline(), second.deadline());
    world.wipe(&[1, 2]);
    world.hosts[LIAR].data = liars_copy;
    world.rescue(&FOUNDERS);
    world.run_for(10);
    world.tamper = Box::new(move |from, to, message| {
        match message {
            Message::Heartbeat(beat) if from == LIAR => {
                let echo = beat.ping.echo.iter_mut();
                echo.for_each(|it| it.held_ms = u64::MAX);
                let holdings = beat.holdings.iter_mut();
                holdings.for_each(|it| it.valid[survivor].0 = 100);
            }
            Message::Pull(pull) if to == LIAR => pull.from.0 = 0,
            Message::Pulled(..) => return to != LIAR,
            Message::Digest(_) | Message::Ballot(..) => return from != survivor,
            _ => {}
        }
        true
    });
    world.start(&FOUNDERS);
    world.run_for(4);
    world.tamper = Box::new(|_, _, _| true);
    world.assert_resumes(&HONEST);
    assert_honoured(&world, &second);
}

/// Validator 0 first signed while the anchor log was in the middle of a handover, and so for two eras.
/// The log then moved on, and the rescue that it took begins only one.
#[test]
fn one_who_had_signed_for_an_era_that_never_began_still_records_its_final_batches() {
    assert_records_its_final_batches_after(|_| {});
}

/// A validator that finds its write-ahead log damaged marks every era there as forgotten.
#[test]
fn and_so_it_does_after_damage_to_its_write_ahead_log() {
    assert_records_its_final_batches_after(|wal| {
        for (era, record) in wal.clone().into_iter().map(Record::split_era) {
            if let Record::RestartState(mut state) = record {
                state.archived = Archived::Forgotten;
                wal.push(Record::RestartState(state).in_era(era));
            }
        }
    });
}

fn assert_records_its_final_batches_after(harm: fn(&mut Vec<Record>)) {
    let mut world = World::new();
    world.run_for(3);
    world.stop(&FOUNDERS);
    let marks = [0, 1].map(|it| Record::first_start().in_era(Rescue::STRIDE + it));
    world.hosts[0].data.wal.extend(marks);
    world.rescue(&FOUNDERS);
    harm(&mut world.hosts[0].data.wal);
    let rescued_at = world.hosts[0].secrets.final_before;
    world.start(&FOUNDERS);
    world.run_for(8);
    let host = &world.hosts[0];
    assert!(host.data.next() > rescued_at.next());
    assert_eq!(host.secrets.final_before, host.data.next());
}
