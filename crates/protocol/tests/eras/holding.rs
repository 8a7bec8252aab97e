//! Whoever knows of a batch holds it, so a rescue keeps it. See `journal/held-batches.md`.

use std::sync::Arc;

use tidemark_protocol::{Message, RescueRefusal, ShellInput};
use tidemark_types::{Change, Epoch, Registration, RegistryChange, SubmitterId};

use crate::world::{FOUNDERS, World};

const NEWCOMERS: [usize; 4] = [4, 5, 6, 7];
const GIVE_UP_ALL: Epoch = Epoch(u64::MAX);

/// The signers have their key folders, and give the widest flag.
fn rescue_and_resume(world: &mut World, signers: &[usize]) {
    world.try_rescue(signers, GIVE_UP_ALL).unwrap();
    world.log_is_up = true;
    (world.hosts.iter_mut()).for_each(|it| it.without_entries = true);
    world.start(signers);
    world.assert_resumes(signers);
}

/// Machine 3 is out of reach, and the others lose their data folders.
fn assert_outlasts_a_rescue(mut world: World, epoch: Epoch) {
    let kept = world.hosts[3].data.archive[&epoch].header().hash();
    world.stop(&FOUNDERS);
    world.tamper = Box::new(|_, _, _| true);
    world.wipe(&FOUNDERS[..3]);
    rescue_and_resume(&mut world, &FOUNDERS[..3]);
    let anchored = world.log.archive[&epoch].header().hash();
    assert_eq!(anchored, kept, "a final batch was replaced");
}

/// A mesh that has just taken a vote while its log is down, and the vote's epoch.
fn with_an_unanchored_vote() -> (World, Epoch) {
    let mut world = World::new();
    world.run_for(3);
    world.log_is_up = false;
    world.run_for(4);
    let epoch = world.submit(0).unwrap().claim().epoch;
    (world, epoch)
}

#[test]
fn a_rescue_keeps_the_final_batches_of_a_disk_that_is_out_of_reach() {
    let (mut world, epoch) = with_an_unanchored_vote();
    world.run_for(3);
    assert_outlasts_a_rescue(world, epoch);
}

fn tell_of_room(world: &mut World, hosts: &[usize], has_room: bool) {
    (hosts.iter()).for_each(|it| world.hosts[*it].heard.push(ShellInput::Room(has_room)));
}

#[test]
fn a_validator_with_no_room_beside_its_key_neither_signs_nor_takes_batches_until_it_has_some() {
    let (mut world, _) = with_an_unanchored_vote();
    let ends = |world: &World| FOUNDERS.map(|it| world.hosts[it].data.next());
    tell_of_room(&mut world, &[3], false);
    world.run_for(1);
    let before = ends(&world);
    world.run_for(4);
    assert!(ends(&world)[0] > before[0] && ends(&world)[3] == before[3]);

    tell_of_room(&mut world, &[2], false);
    world.run_for(1);
    let before = ends(&world);
    world.run_for(4);
    assert_eq!(ends(&world), before);
    assert!(world.submit(2).is_err());

    tell_of_room(&mut world, &[2, 3], true);
    world.log_is_up = true;
    world.assert_resumes(&FOUNDERS);
}

// Open bug: journal/bugs/rescues/full-key-folder-settles-batches.md
#[test]
#[should_panic(expected = "the mesh has paused")]
fn receipts_go_on_without_the_log_although_more_than_f_key_folders_are_full() {
    let (mut world, _) = with_an_unanchored_vote();
    tell_of_room(&mut world, &[3], false);
    world.run_for(5);
    world.submit(0).unwrap();
    tell_of_room(&mut world, &[2], false);
    world.run_for(5);
    world.submit(0).expect("the mesh has paused");
}

// A limit of the fault model: journal/what-cannot-be-known.md
#[test]
#[should_panic(expected = "a final batch was replaced")]
fn and_a_last_batch_that_was_final_only_there() {
    let (mut world, epoch) = with_an_unanchored_vote();
    world.run_until(|it| {
        FOUNDERS
            .iter()
            .all(|host| it.hosts[*host].data.next() == epoch)
    });
    world.tamper = Box::new(|_, to, it| to == 3 || !matches!(it, Message::BatchSignatures(_)));
    world.run_until(|it| it.hosts[3].data.next() > epoch);
    assert_outlasts_a_rescue(world, epoch);
}

#[test]
fn batches_of_which_no_signer_has_a_copy_are_given_up_only_by_name() {
    let (mut world, _) = with_an_unanchored_vote();
    world.wipe(&FOUNDERS);
    (world.hosts.iter_mut()).for_each(|it| it.secrets.batches.clear());
    let end = world.hosts[0].secrets.final_before;
    for too_few in [Epoch(0), end.minus(1)] {
        let refusal = world.try_rescue(&FOUNDERS, too_few);
        assert_eq!(refusal, Err(RescueRefusal::NotGivenUp));
    }
    assert_eq!(world.try_rescue(&FOUNDERS, end), Ok(()));
}

#[test]
fn no_flag_replaces_a_copy_that_the_log_cannot_take() {
    let (mut world, _) = with_an_unanchored_vote();
    world.wipe(&FOUNDERS);
    let needed = world.log.next();
    (world.hosts.iter_mut()).for_each(|it| _ = it.secrets.batches.remove(&needed));
    let refusal = world.try_rescue(&FOUNDERS, GIVE_UP_ALL);
    assert_eq!(refusal, Err(RescueRefusal::HoldsACopy));
}

#[test]
fn a_rescue_keeps_a_revocation_although_every_data_folder_is_lost() {
    assert_a_revocation_outlasts_a_rescue(|it| it.wipe(&FOUNDERS));
}

#[test]
fn a_rescue_keeps_a_revocation_that_a_signer_holds_without_its_batch() {
    assert_a_revocation_outlasts_a_rescue(|it| it.wipe(&FOUNDERS[..3]));
}

// A limit of the fault model: journal/what-cannot-be-known.md
#[test]
#[should_panic(expected = "the revoked key got a receipt")]
fn a_rescue_keeps_a_revocation_of_which_no_copy_is_left() {
    assert_a_revocation_outlasts_a_rescue(|world| {
        world.wipe(&FOUNDERS);
        (world.hosts.iter_mut()).for_each(|it| it.secrets.batches.clear());
    });
}

/// Validator 3 stops after it has stored the amendment, and before a batch applies it.
fn assert_a_revocation_outlasts_a_rescue(disaster: impl Fn(&mut World)) {
    let mut world = World::with_registrar();
    world.run_for(3);
    world.run_for_ms(300);
    world.log_is_up = false;
    let change = Change::Registry(RegistryChange {
        projects: Vec::new(),
        submitters: vec![Registration {
            submitter: SubmitterId(0),
            key: None,
            projects: Arc::default(),
        }],
    });
    let amendment = world.log.genesis.draft(change, world.epoch().plus(5));
    let signed = amendment.sign(&world.log.genesis, [&world.submitter]);
    world.hand_in(&FOUNDERS, &signed.into());
    world.run_for_ms(100);
    world.stop(&[3]);
    world.run_for(10);
    world.submit(0).expect_err("the key was never revoked");

    disaster(&mut world);
    rescue_and_resume(&mut world, &FOUNDERS);
    world.run_for(10);
    world.submit(0).expect_err("the revoked key got a receipt");
}

/// A mesh whose handover to the newcomers has just become final, while its log is down.
fn at_a_handover() -> World {
    let mut world = World::new();
    world.start(&NEWCOMERS);
    world.run_for(3);
    world.log_is_up = false;
    world.amend(&NEWCOMERS);
    world.run_until(|it| it.hosts[0].data.genesis.newest().number() == 1);
    world
}

/// The founders make no batch after the handover, as if most of them had never seen it final.
#[test]
fn a_new_committee_gives_no_receipt_while_a_rescue_could_undo_its_handover() {
    for is_anchored in [false, true] {
        let mut world = at_a_handover();
        world.tamper = Box::new(|_, _, it| !matches!(it, Message::BatchSignatures(_)));
        world.run_until(|it| it.epoch() == it.hosts[0].data.genesis.newest().first_epoch);
        world.run_for_ms(1000);
        assert_eq!(world.hosts[4].data.genesis.newest().number(), 1);
        world.submit(4).expect_err("it gave a receipt");
        match is_anchored {
            true => world.log_is_up = true,
            false => world.tamper = Box::new(|_, _, _| true),
        }
        world.run_until(|it| it.phase(4) == Some(tidemark_protocol::Phase::Serving));
    }
}

#[test]
fn a_vote_at_the_very_start_of_a_new_era_counts_although_the_log_is_down() {
    let mut world = at_a_handover();
    let first = world.hosts[0].data.genesis.newest().first_epoch;
    world.run_until(|it| it.epoch() == first);
    world.submit(4).unwrap();
    world.run_for(2);
    assert_eq!(world.hosts[4].data.archive[&first].results[0].backers, 1);
}

#[test]
fn the_old_committee_cannot_replace_one_that_has_given_receipts() {
    let mut world = at_a_handover();
    world.run_for(10);
    world.submit(4).unwrap();
    world.wipe(&FOUNDERS);
    let refusal = world.try_rescue(&FOUNDERS, GIVE_UP_ALL);
    assert_eq!(refusal, Err(RescueRefusal::NoSeat));
    world.run_for(3);
    world.submit(4).unwrap().verify(&world.log.genesis).unwrap();
}
