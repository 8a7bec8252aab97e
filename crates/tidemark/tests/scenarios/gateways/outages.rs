//! Validators that fail behind gateways which go on running.

use std::time::Duration;

use futures_util::future::join_all;
use reqwest::StatusCode;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use tidemark_lab::mesh::{Mesh, Node};
use tidemark_lab::workload::Spec;
use tidemark_types::api::{
    BINARY, CompactReply, LARGE_CROWD, PREFER_SIGNED_REFUSALS, Problem, SignedRefusal,
    SubmitRequest,
};
use tidemark_types::{RefusalCode, ValidatorId, ValidatorSet, decode, encode};
use tokio::time::sleep;

use super::faults::assert_all_are_served;
use super::submitting::{bundle, next_epoch};
use super::{FIRST, PATIENCE, both_doors, http, start, start_as, until};
use crate::harness::{Scenario, clear_away};

/// Signals the first validator, and not its gateways.
fn signal(mesh: &Mesh, signal: Signal) {
    let process = Pid::from_raw(mesh.process_id(FIRST).unwrap() as i32);
    kill_process(process.unwrap(), signal).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_ends_all_that_waits_for_a_frozen_validator_and_then_refuses_votes_whole() {
    let (mesh, _) = start("gateway-frozen-behind", 1, 1).await;
    let (client, http) = (mesh.client().unwrap(), http());
    let epoch = next_epoch(&client).await;
    let url = |path: &str| format!("{}{path}", mesh.directory.validators[0]);
    let post = |path, body: serde_json::Value| http.post(url(path)).body(body.to_string());
    let vote = |number| {
        let votes = bundle(&client, number, client.current_epoch());
        post("/v1/submissions", json!({"submissions": votes}))
    };
    let claims = [bundle(&client, 0, epoch)[0].claim];
    let mut stream = http.get(url("/v1/stream")).send().await.unwrap();

    signal(&mesh, Signal::STOP);
    let state = format!("/proc/{}/status", mesh.process_id(FIRST).unwrap());
    let has_stopped = async || {
        std::fs::read_to_string(&state)
            .unwrap()
            .contains("(stopped)")
    };
    until("it stops", has_stopped).await;
    let later = epoch.plus(9);
    let waits = [
        post("/v1/statement", json!({"epoch": later, "submitters": [0]})),
        post("/v1/outcomes", json!({"claims": claims, "wait_for": later})),
        http.get(url(&format!(
            "/v1/batches/{later}/settlement?wait_ms=30000"
        ))),
        http.get(url("/v1/batches/latest")),
        http.get(url("/readyz")),
    ];
    let text = async |it: reqwest::RequestBuilder| it.send().await.unwrap().text().await.unwrap();
    for reply in join_all(waits.into_iter().chain((0..20).map(vote)).map(text)).await {
        assert!(reply.contains(r#""code":"recovering""#), "{reply}");
    }
    while stream.chunk().await.unwrap().is_some() {}

    // Only such a refusal makes a client try the other addresses of the validator's name.
    let refusal = vote(20).send().await.unwrap();
    assert_eq!(refusal.status(), StatusCode::SERVICE_UNAVAILABLE);
    let problem: Problem = serde_json::from_str(&refusal.text().await.unwrap()).unwrap();
    assert!(problem.is(RefusalCode::Recovering));

    signal(&mesh, Signal::CONT);
    let is_served = async || text(vote(21)).await.contains(r#""acked""#);
    until("it serves again", is_served).await;
    clear_away(mesh);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_that_freezes_and_dies_behind_live_gateways_costs_no_receipt_and_no_outcome() {
    let (mesh, trace) = start("gateways-deserted", 5, 2).await;
    let (client, spell) = (mesh.client().unwrap(), Duration::from_secs(4));
    let trouble = async {
        crate::registry::until_begun(&client, mesh.next_whole_epoch()).await;
        sleep(spell / 4).await;
        signal(&mesh, Signal::STOP);
        sleep(spell).await;
        signal(&mesh, Signal::CONT);
        sleep(spell).await;
        mesh.kill_but_not_gateways(FIRST);
        sleep(spell).await;
        mesh.launch(FIRST).unwrap();
        mesh.until_ready(FIRST, PATIENCE).await.unwrap();
    };
    assert_all_are_served(&mesh, trace, ValidatorSet::EMPTY, trouble).await;
    clear_away(mesh);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_of_the_next_batch_is_never_refused_as_not_final_while_the_validator_restarts() {
    let (mesh, _) = start("gateway-restarted-behind", 1, 1).await;
    let http = http();
    let url = format!("{}/v1/stream?from=999999", mesh.directory.validators[0]);
    let is_open = async || {
        let status = http.get(&url).send().await.unwrap().status();
        assert!(status.is_success() || status.is_server_error(), "{status}");
        status.is_success()
    };
    for _ in 0..3 {
        mesh.kill_but_not_gateways(FIRST);
        until("streams are refused", async || !is_open().await).await;
        mesh.launch(FIRST).unwrap();
        until("a stream opens", is_open).await;
    }
    clear_away(mesh);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refusal_in_an_outage_brings_the_peers_signed_ones_by_both_doors_if_they_are_asked_for() {
    let name = "gateway-signed-refusals";
    let spec = Spec {
        validators: 4,
        submitters: LARGE_CROWD,
        ..Scenario::calm(name, 1).spec
    };
    let (mesh, _) = start_as(name, spec, 1, false).await;
    let (client, http) = (mesh.client().unwrap(), http());
    next_epoch(&client).await;
    for frozen in [2, 3].map(Node::Validator) {
        let process = Pid::from_raw(mesh.process_id(frozen).unwrap() as i32);
        kill_process(process.unwrap(), Signal::STOP).unwrap();
    }
    for door in both_doors(&mesh) {
        let vote = async |(name, value): (&str, &str)| {
            let request = SubmitRequest {
                submissions: bundle(&client, 0, client.current_epoch()),
                sole: true,
            };
            let post = http.post(format!("{}/v1/submissions", door.trim_end_matches('/')));
            let post = post.header("content-type", BINARY).header(name, value);
            let reply = post.body(encode(&request)).send().await.unwrap();
            reply.bytes().await.unwrap()
        };
        let have_both_signed = async || {
            let reply = SignedRefusal::after_reply(&vote(PREFER_SIGNED_REFUSALS).await);
            let (list, now) = (reply.unwrap_or_default().1, tidemark_client::unix_ms());
            let signers = SignedRefusal::signers(&list, client.genesis(), now - 2000..=now);
            signers.iter().eq([0, 1].map(ValidatorId))
        };
        until("both have signed", have_both_signed).await;
        decode::<CompactReply>(&vote(("prefer", "nothing")).await).unwrap();
    }
    clear_away(mesh);
}
