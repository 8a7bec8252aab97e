//! A batch as large as lanes full of distinct hashes make it.

use tidemark_store::Archive;
use tidemark_types::{
    Claim, Entry, Epoch, FinalBatch, Hash, Listing, ProjectId, SubmitterId, Totals,
};

use crate::invented::{self, Contents};
use crate::observer::Observer;
use crate::rig::{Rig, VALIDATORS, until};

/// Ten of the 25 lanes that Quarry's limits allow.
const ENTRIES: u32 = 2_000_000;

fn large_batch(rig: &Rig) -> FinalBatch {
    batch_of(rig, ENTRIES)
}

pub fn batch_of(rig: &Rig, entries: u32) -> FinalBatch {
    let entry = |number: u32| {
        let mut hash = Hash::ZERO;
        hash.0[..4].copy_from_slice(&number.to_be_bytes());
        let claim = Claim {
            project: ProjectId(0),
            epoch: Epoch(0),
            submitter: SubmitterId(0),
            hash,
        };
        Entry {
            claim,
            listing: Listing::Conflict,
        }
    };
    let contents = Contents {
        entries: (0..entries).map(entry).collect(),
        results: Vec::new(),
        totals: Totals {
            conflict: entries,
            ..Totals::default()
        },
    };
    invented::batch(rig, Epoch(0), rig.client.genesis().hash(), contents)
}

#[tokio::test]
async fn a_batch_of_over_64_mib_reaches_a_validator_that_catches_up_and_one_that_is_rescued() {
    let rig = Rig::start().await;
    let bytes = large_batch(&rig).to_bytes();
    assert!(bytes.len() > 64 << 20);

    invented::restart_with(&rig, std::slice::from_ref(&bytes), 3).await;
    let late = VALIDATORS[3];
    let holds_it = || {
        let archive = Archive::open(&rig.data(3), "batches").unwrap();
        archive
            .read(0)
            .unwrap()
            .map(FinalBatch::without_index)
            .as_ref()
            == Some(&bytes)
    };
    rig.save().await;
    rig.mesh.kill(&[late]);
    assert!(holds_it());

    rig.mesh.kill(&VALIDATORS);
    rig.wipe(&[late]);
    rig.rescue(&VALIDATORS);
    rig.resume(&VALIDATORS).await;
    rig.mesh.kill(&[late]);
    assert!(holds_it());
}

#[tokio::test]
async fn a_signer_leaves_two_million_entries_with_the_log_which_takes_no_false_part() {
    let rig = Rig::start_with(|it| (it.epoch_ms, it.limits.late_window) = (6000, 9)).await;
    let batch = large_batch(&rig);
    invented::restart_with(&rig, &[batch.to_bytes()], 4).await;
    let (log, header) = (rig.client.anchor(), batch.header());
    until("it to be anchored", async || {
        log.header(Epoch(0)).await.ok()?
    })
    .await;
    rig.mesh.kill(&VALIDATORS);

    let first = batch.entries.proved_parts().next().unwrap();
    let mut altered = first.clone();
    *altered.last_mut().unwrap() ^= 1;
    for (part, bytes) in [(0, altered), (1, first.clone()), (16, first.clone())] {
        let route = format!("entries/0?part={part}");
        assert!(log.upload(&route, bytes).await.is_err(), "{part}");
    }
    log.upload("entries/0?part=0", first).await.unwrap();
    assert!(log.left_entries(header).await.unwrap().is_none());

    rig.sign_rescue(VALIDATORS[3], &["--accept-the-risk"]);
    let left = log.left_entries(header).await.unwrap();
    assert!(left.as_ref() == Some(&batch.entries), "the log lacks them");
}

/// Each validator is ready to do without the entries.
#[tokio::test]
async fn a_batch_of_several_mib_that_only_an_observer_has_comes_back_after_every_disk_is_lost() {
    let rig = Rig::start().await;
    let bytes = batch_of(&rig, 100_000).to_bytes();
    invented::restart_with(&rig, std::slice::from_ref(&bytes), 4).await;
    let observer = Observer::start(&rig, "observer", &[]).await;
    let copy = async || observer.server.batch_bytes(Epoch(0)).await.ok();
    until("the observer's copy", copy).await;
    rig.save().await;
    observer.list(&rig);
    rig.wipe(&VALIDATORS);
    rig.rescue(&VALIDATORS);
    rig.launch_without_entries(&VALIDATORS);
    for index in 0..4 {
        let copy = async || rig.server(index).batch_bytes(Epoch(0)).await.ok();
        assert!(
            until("the batch", copy).await == bytes,
            "its entries are lost"
        );
    }
}

#[tokio::test]
async fn a_batch_of_over_64_mib_reaches_an_observer() {
    let rig = Rig::start().await;
    let batch = large_batch(&rig);
    invented::restart_with(&rig, &[batch.to_bytes()], 4).await;
    let observer = Observer::start(&rig, "observer", &[]).await;
    let bytes = observer.server.bytes_of(&batch.signed).await.unwrap();
    assert!(bytes == batch.to_bytes());
}
