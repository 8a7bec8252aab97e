//! Tests of validators that lack old batches, either for a while after a new disk or a rescue, or
//! for good.

use std::ffi::OsStr;
use std::process::Command;

use tidemark_client::{Error, Server};
use tidemark_types::api::{Code, RequestCode, State};
use tidemark_types::{Epoch, Fate, RefusalCode};

use crate::rig::{PROGRAM, Rig, VALIDATORS, until};

async fn refusal_of_batch(server: &Server, epoch: Epoch) -> Option<Code> {
    match server.header(epoch).await {
        Err(Error::Problem(problem)) => Some(problem.code),
        _ => None,
    }
}

#[tokio::test]
async fn a_new_disk_skips_a_long_history_and_fills_it_in_afterwards() {
    let rig = Rig::start_after_gaps(1500).await;
    let receipt = rig.save().await;
    let node = VALIDATORS[0];
    rig.mesh.kill(&[node]);
    rig.mesh.disk(node).wipe().unwrap();
    rig.resume(&[node]).await;

    let metrics = rig.mesh.get(node, "/metrics").await.unwrap();
    assert!(metrics.contains(r#"path="Skipped""#) && metrics.contains(r#"path="Backfilled""#));
    rig.assert_has_history_until(&rig.server(0), receipt.deadline())
        .await;
    rig.mesh.kill(&[VALIDATORS[1]]);
    rig.save().await;
}

#[tokio::test]
async fn those_who_keep_less_say_so_and_a_new_disk_votes_although_nobody_has_the_old_batches() {
    let rig = Rig::start_with(|charter| charter.epoch_ms = 200).await;
    let receipt = rig.save().await;
    let (claim, old) = (receipt.claim(), receipt.deadline());
    for &node in &VALIDATORS[1..] {
        rig.mesh.kill(&[node]);
        rig.mesh
            .launch_with(node, &[("TIDEMARK_KEEP_EPOCHS", OsStr::new("20"))])
            .unwrap();
    }
    let not_kept = Some(RequestCode::NotKept.into());
    for index in 1..4 {
        let is_gone = async || refusal_of_batch(&rig.server(index), old).await == not_kept;
        until("the old batches to go", async || {
            is_gone().await.then_some(())
        })
        .await;
        assert!(
            !rig.mesh
                .network
                .disk(VALIDATORS[index as usize])
                .join("batches.records")
                .exists()
        );
    }
    // The client passes over those three, and finds the one that still has the batch.
    // The first epoch has no results if the mesh started in its last quarter.
    assert!(matches!(
        rig.client.fate(claim).await.unwrap().fate,
        Fate::Backed | Fate::Late | Fate::NoConsensus
    ));

    rig.mesh.kill(&VALIDATORS[..1]);
    rig.mesh.disk(VALIDATORS[0]).wipe().unwrap();
    rig.mesh.launch(VALIDATORS[0]).unwrap();
    let voting = async || {
        rig.server(0)
            .status()
            .await
            .ok()
            .filter(|it| it.state == State::Voting)
    };
    assert!(until("it to vote", voting).await.history.missing > old.0);
    assert_eq!(
        refusal_of_batch(&rig.server(0), old).await,
        Some(RefusalCode::Recovering.into())
    );
    assert!(
        rig.client.fate(claim).await.is_err(),
        "nobody can know any more"
    );

    let mut status = Command::new(PROGRAM);
    let status = status
        .args(["status", "--mesh"])
        .arg(rig.mesh.network.directory_file());
    let table = String::from_utf8(status.output().unwrap().stdout).unwrap();
    assert!(
        table.contains("batches to fetch") && table.contains("complete from epoch"),
        "{table}"
    );
    rig.mesh.kill(&[VALIDATORS[1]]);
    rig.save().await;
}

#[tokio::test]
async fn after_a_rescue_a_long_history_comes_back_even_if_only_the_anchor_log_has_it() {
    let rig = Rig::start_after_gaps(500).await;
    let receipt = rig.save().await;
    rig.wipe(&VALIDATORS);
    rig.rescue(&VALIDATORS);
    rig.launch_without_entries(&VALIDATORS);
    rig.resume(&[]).await;
    rig.save().await;
    rig.assert_has_history_until(&rig.server(0), receipt.deadline())
        .await;
}
