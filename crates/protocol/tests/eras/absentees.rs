//! How long a rescued mesh waits for a validator whose operator did not sign. Epochs last 2 s.

use tidemark_protocol::Phase;
use tidemark_types::Receipt;

use crate::world::{FOUNDERS, World};

const SIGNERS: [usize; 3] = [0, 1, 2];

/// Returns once the signers serve. Only validator 3, which is stopped, has the receipt's submission.
fn rescued_without_the_fourth() -> (World, Receipt) {
    let mut world = World::new();
    world.run_for(3);
    world.run_for_ms(500);
    let receipt = world.submit(3).unwrap();
    world.stop(&FOUNDERS);
    for signer in SIGNERS {
        world.hosts[signer].data.wal.clear();
    }
    world.run_for(6);
    world.rescue(&SIGNERS);
    world.start(&SIGNERS);
    world.run_until(|it| it.phase(0) == Some(Phase::Serving));
    (world, receipt)
}

#[test]
fn one_that_is_silent_or_must_recover_holds_up_the_first_batch_for_only_an_epoch() {
    for must_recover in [false, true] {
        let (mut world, receipt) = rescued_without_the_fourth();
        if must_recover {
            world.wipe(&[3]);
            world.start(&[3]);
        }
        world.run_for_ms(2_500);
        assert!(world.log.next() > receipt.deadline(), "they still wait");
    }
}

#[test]
fn one_that_starts_within_that_epoch_has_its_receipt_honoured() {
    (0..=1_800).step_by(200).for_each(assert_is_honoured_after);
}

// Open bug: journal/bugs/rescues/slow-starter-loses-its-receipts.md
#[test]
#[should_panic(expected = "broken after 3500 ms")]
fn and_so_does_one_whose_slow_disk_holds_up_its_start_for_longer() {
    assert_is_honoured_after(3_500);
}

#[test]
fn one_whose_slow_disk_holds_up_its_start_for_longer_has_its_vote_listed_once() {
    let (mut world, receipt) = rescued_without_the_fourth();
    world.run_for_ms(3_500);
    world.start(&[3]);
    world.run_for(8);
    let batches = world.log.archive.values();
    assert_eq!(batches.filter(|it| it.lists(receipt.claim())).count(), 1);
}

fn assert_is_honoured_after(late_ms: u64) {
    let (mut world, receipt) = rescued_without_the_fourth();
    world.run_for_ms(late_ms);
    world.start(&[3]);
    world.assert_resumes(&FOUNDERS);
    let batch = &world.hosts[0].data.archive[&receipt.deadline()];
    assert!(batch.lists(receipt.claim()), "broken after {late_ms} ms");
}
