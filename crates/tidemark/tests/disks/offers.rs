//! Old batches that only an observer still has, and what operators are told while they are missing.

use std::process::Command;

use tidemark_types::FinalBatch;
use tidemark_types::api::State;

use crate::observer::Observer;
use crate::rig::{PROGRAM, Rig, VALIDATORS, until};

#[tokio::test]
async fn entries_that_only_an_observer_has_come_back_after_every_disk_is_lost() {
    let rig = Rig::start().await;
    let listed = rig.listing(&rig.save().await).await;
    let observer = Observer::start(&rig, "observer", &[]).await;
    let copy = async || observer.server.batch_bytes(listed).await.ok();
    until("the observer's copy", copy).await;
    observer.list(&rig);
    rig.wipe(&VALIDATORS);
    rig.rescue(&VALIDATORS);
    rig.launch(&VALIDATORS);
    for index in 0..4 {
        let copy = async || rig.server(index).batch_bytes(listed).await.ok();
        let bytes = until("the entries", copy).await;
        assert!(!FinalBatch::from_bytes(&bytes).unwrap().is_hollow());
    }
}

#[tokio::test]
async fn status_does_not_call_validators_ready_that_lack_old_batches() {
    let rig = Rig::start().await;
    rig.save().await;
    rig.wipe(&VALIDATORS);
    rig.rescue(&VALIDATORS);
    rig.launch(&VALIDATORS);
    for index in 0..4 {
        let is_voting = async || rig.state(index).await.filter(|it| *it == State::Voting);
        until("it to vote", is_voting).await;
    }
    let mut status = Command::new(PROGRAM);
    status.args(["status", "--mesh"]);
    status.arg(rig.mesh.network.directory_file());
    let table = String::from_utf8(status.output().unwrap().stdout).unwrap();
    assert!(table.contains("0 of 4 validators are ready"), "{table}");
    assert!(table.contains("Replace no disk"), "{table}");
}
