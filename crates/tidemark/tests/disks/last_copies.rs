//! A rescue gives up nothing in silence, and nor does what follows it.

use std::process::Command;

use tidemark_types::api::State;

use crate::rig::{PROGRAM, Rig, VALIDATORS, until};

#[tokio::test]
async fn the_status_does_not_pass_while_one_absent_disk_has_the_only_entries() {
    let rig = Rig::start().await;
    let receipt = rig.save().await;
    rig.until_final(0, receipt.deadline().plus(8)).await;
    rig.mesh.kill(&VALIDATORS);
    rig.wipe(&VALIDATORS[1..]);
    rig.rescue(&VALIDATORS);
    rig.launch(&VALIDATORS[1..]);
    for index in 1..4 {
        let votes = async || rig.state(index).await.filter(|it| *it == State::Voting);
        until("it to vote", votes).await;
    }
    let with_a_quorum = async || {
        let mut status = Command::new(PROGRAM);
        status
            .args(["status", "--mesh"])
            .arg(rig.mesh.network.directory_file());
        status.output().unwrap().status.code().filter(|it| *it != 1)
    };
    assert_eq!(until("a quorum", with_a_quorum).await, 3);
    rig.resume(&VALIDATORS[..1]).await;
    let passes = async || with_a_quorum().await.filter(|it| *it == 0);
    until("the status to pass", passes).await;
}
