//! After a rescue, one disk may have the only attestations of a retired key.

use std::cell::OnceCell;

use tidemark_types::Epoch;
use tidemark_types::api::State;

use crate::attestations::{attests_before, change_the_coin, until_erased};
use crate::rig::{Rig, VALIDATORS, until};

/// A stopped mesh in which only validator 0 has the attestations from before this epoch.
async fn rescued() -> (Rig, Epoch) {
    let rig = Rig::start().await;
    let end = change_the_coin(&rig).await;
    for index in 0..4 {
        until_erased(&rig, index).await;
    }
    rig.mesh.kill(&VALIDATORS);
    rig.wipe(&VALIDATORS[1..]);
    rig.rescue(&VALIDATORS);
    (rig, end)
}

#[tokio::test]
async fn the_rescued_count_as_faulty_while_a_running_member_has_the_only_attestations() {
    let ((rig, end), node) = (rescued().await, VALIDATORS[1]);
    let launch_out_of_reach = || {
        let settings = [("TIDEMARK_API_LISTEN", "127.0.0.1:0".as_ref())];
        rig.mesh.launch_with(VALIDATORS[0], &settings).unwrap();
    };
    let until_it_says = async |state| {
        let says = async || rig.state(1).await.filter(|it| *it == state);
        until(&format!("it to say {state:?}"), says).await;
    };
    rig.launch(&VALIDATORS[1..]);
    launch_out_of_reach();
    let has_every_batch = async || {
        let status = rig.status(node).await?;
        (status.voting_state() == State::Voting && status.history.missing == 0).then_some(status)
    };
    let next = until("it to vote", has_every_batch).await.next;
    rig.until_final(1, next.plus(6)).await;
    let status = until("it to vote", has_every_batch).await;
    assert_eq!(status.state, State::Recovering);

    // A member that is down is itself the fault, but counts again once it is back.
    rig.mesh.kill(&VALIDATORS[..1]);
    until_it_says(State::Voting).await;
    launch_out_of_reach();
    until_it_says(State::Recovering).await;

    rig.mesh.kill(&VALIDATORS[..1]);
    rig.resume(&VALIDATORS[..1]).await;
    assert!(attests_before(&rig, 1, end).await);
}

#[tokio::test]
async fn a_change_of_committee_does_not_have_the_rescued_wait_for_an_absentee_again() {
    let (rig, _) = rescued().await;
    rig.launch(&VALIDATORS[1..]);
    let votes = async || rig.state(1).await.filter(|it| *it == State::Voting);
    until("it to stop waiting", votes).await;
    let status = async || rig.status(VALIDATORS[1]).await;
    let era = until("its status", status).await.era;
    let scarce_at = OnceCell::new();
    let change = async || {
        rig.client.refresh().await;
        let change = rig
            .mesh
            .amend(&[], &[], |it| it.limits.submitter_quota += 1);
        change.await.unwrap();
    };
    let is_in_force = async || {
        let status = status().await?;
        if status.history.scarce {
            scarce_at.get_or_init(|| status.next);
        }
        (status.era > era).then_some(status.era_from)
    };
    let ((), first) = tokio::join!(change(), until("the change", is_in_force));
    // At the handover itself, it may not have heard yet which batches its new peers hold.
    assert!(scarce_at.get().is_none_or(|it| it.next() >= first));
}
