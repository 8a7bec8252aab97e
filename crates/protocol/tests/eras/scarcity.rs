//! A new disk counts among the faulty while it lacks a batch that few others hold.

use tidemark_protocol::{Message, Phase};
use tidemark_types::{Epoch, FinalBatch};

use crate::world::{FOUNDERS, World};

#[test]
fn rescued_disks_are_recovering_until_they_have_copied_the_only_entries() {
    let (mut world, new) = (World::new(), [1, 2, 3]);
    world.run_for(30);
    world.http = false;
    world.tamper = Box::new(|_, _, message| match message {
        Message::Batches(run) => FinalBatch::epoch_of(&run[0]) > Some(Epoch(10)),
        _ => true,
    });
    world.wipe(&new);
    world.start(&new);
    world.run_for(2);
    world.rescue(&FOUNDERS);
    for host in FOUNDERS {
        world.hosts[host].data.genesis = world.log.genesis.clone();
    }
    world.start(&FOUNDERS);
    world.assert_resumes(&FOUNDERS);
    world.run_for_ms(30_000);
    assert_eq!(new.map(|it| world.phase(it)), [Some(Phase::Recovering); 3]);
    assert!(new.iter().all(|it| world.is_up_to_date(*it)));

    world.tamper = Box::new(|_, _, _| true);
    world.run_until(|world| new.map(|it| world.phase(it)) == [Some(Phase::Serving); 3]);
}

#[test]
fn a_claim_of_batches_that_nobody_has_does_not_keep_a_new_disk_recovering() {
    let mut world = World::new();
    (1..4).for_each(|it| world.hosts[it].keep_epochs = Some(5));
    world.start(&FOUNDERS);
    world.run_for(20);
    world.tamper = Box::new(|from, _, message| {
        if let (3, Message::Heartbeat(beat)) = (from, message) {
            beat.holds_from = Epoch(0);
        }
        true
    });
    world.wipe(&[0]);
    world.start(&[0]);
    world.run_for(40);
    world.assert_resumes(&FOUNDERS);
    assert_eq!(
        world.phase(0),
        Some(Phase::Serving),
        "a liar keeps it recovering"
    );
}

/// It is then like an honest last holder on a slow link, which is awaited for two minutes.
#[test]
fn nor_does_one_whose_maker_answers_no_request_for_them_or_has_since_died() {
    for dies in [false, true] {
        let mut world = World::new();
        (1..4).for_each(|it| world.hosts[it].keep_epochs = Some(5));
        world.start(&FOUNDERS);
        world.run_for(20);
        world.tamper = Box::new(|from, _, message| {
            if let (3, Message::Heartbeat(beat)) = (from, &mut *message) {
                beat.holds_from = Epoch(0);
            }
            from != 3 || !matches!(message, Message::Batches(_) | Message::NoBatches(..))
        });
        world.wipe(&[0]);
        world.start(&[0]);
        world.run_for(40);
        assert_eq!(world.phase(0), Some(Phase::Recovering));
        world.stop(&[3][..usize::from(dies)]);
        world.run_for(40);
        assert_eq!(world.phase(0), Some(Phase::Serving));
    }
}
