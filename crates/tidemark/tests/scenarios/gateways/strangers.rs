//! What a client without a key can make a gateway hold, or ask of its validator.

use futures_util::future::join_all;
use tidemark_types::api::{BINARY, StatementRequest};
use tidemark_types::{Epoch, RefusalCode, SubmitterId, encode};

use super::submitting::{bundle, next_epoch, post};
use super::{FIRST, gateway_metric, http, start, sum, until};
use crate::harness::clear_away;

#[tokio::test(flavor = "multi_thread")]
async fn any_number_of_waits_for_a_settlement_share_a_few_requests_however_they_are_spelt() {
    const WAITS: u64 = 1500;
    let (mesh, _) = start("gateway-waits", 1, 1).await;
    let (client, http) = (mesh.client().unwrap(), http());
    let epoch = next_epoch(&client).await;
    // A validator waits only for the batch that it needs next.
    let last = format!("/v1/batches/{}", epoch.minus(1));
    until("it has the last", async || {
        mesh.get(FIRST, &last).await.is_ok()
    })
    .await;
    let route = format!(
        "{}/v1/batches/{epoch}/settlement",
        mesh.directory.validators[0]
    );
    let wait = async |less| {
        let url = format!("{route}?wait%5Fms={}", 30_000 - less);
        http.get(url).send().await.unwrap().status()
    };
    let statuses = join_all((0..WAITS).map(wait)).await;
    let served = statuses.iter().filter(|it| it.is_success()).count() as u64;
    let sent = gateway_metric(&mesh, "upstream_requests_total").await;
    assert!(
        served > 0 && sent < WAITS / 3,
        "{served} took {sent} requests"
    );
    clear_away(mesh);
}

#[tokio::test(flavor = "multi_thread")]
async fn waiting_statements_take_no_more_memory_than_strangers_are_allowed() {
    const CONNECTIONS: u64 = 10;
    const EACH: u64 = 4000;
    let (mesh, _) = start("gateway-statements", 1, 1).await;
    let gateway = mesh.gateways(FIRST).next().unwrap();
    let peak_mb = || {
        let process = mesh.gateway_process_id(gateway).unwrap();
        let status = std::fs::read_to_string(format!("/proc/{process}/status")).unwrap();
        let peak = status.lines().find_map(|it| it.strip_prefix("VmHWM:"));
        let kilobytes = peak.unwrap().trim_end_matches("kB").trim();
        kilobytes.parse::<u64>().unwrap() / 1024
    };
    let body = bytes::Bytes::from(encode(&StatementRequest {
        epoch: mesh.next_whole_epoch().plus(20),
        submitters: vec![SubmitterId(0); StatementRequest::MOST],
    }));
    let (url, before) = (
        format!("{}/v1/statement", mesh.directory.validators[0]),
        peak_mb(),
    );
    let mut flood = tokio::task::JoinSet::new();
    for http in (0..CONNECTIONS).map(|_| http()) {
        for _ in 0..EACH {
            let post = http.post(&url).header("content-type", BINARY);
            flood.spawn(post.body(body.clone()).send());
        }
    }
    let has_arrived = async || {
        let metrics = mesh.gateway_metrics(gateway).await.unwrap();
        sum(&metrics, "tidemark_evicted_connections") > 0
            || sum(
                &metrics,
                r#"tidemark_gateway_requests_total{kind="statements""#,
            ) >= CONNECTIONS * EACH
    };
    until("the flood arrives", has_arrived).await;
    let growth = peak_mb() - before;
    assert!(growth < 300, "it grew by {growth} MB");
    flood.shutdown().await;
    clear_away(mesh);
}

#[tokio::test(flavor = "multi_thread")]
async fn junk_for_many_epochs_under_one_signature_is_not_multiplied_into_many_requests() {
    let (mesh, _) = start("gateway-junk", 1, 1).await;
    let (client, http) = (mesh.client().unwrap(), http());
    let mut item = bundle(&client, 0, next_epoch(&client).await)[0];
    item.claim.submitter = SubmitterId(u32::MAX);
    let junk = Vec::from_iter((0..256).map(|it| {
        item.claim.epoch = Epoch(1_000_000 + it);
        item
    }));
    let answers = post(&http, &mesh, &junk).await;
    assert!(answers.iter().all(Result::is_err));
    assert!(!answers.contains(&Err(RefusalCode::BadSignature)));
    let sent = gateway_metric(&mesh, r#"upstream_requests_total{kind="submissions""#).await;
    assert!((1..=32).contains(&sent), "{sent} requests");
    clear_away(mesh);
}
