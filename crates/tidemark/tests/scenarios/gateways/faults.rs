//! Gateways that die or lie, and validators that do so behind them.

use std::collections::HashMap;
use std::future::pending;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::Router;
use axum::body::{Body, Bytes};
use axum::http::request::Parts;
use axum::http::{Request, Response};
use axum::response::IntoResponse;
use tidemark_client::Server;
use tidemark_http::{ServerLimits, listen};
use tidemark_lab::mesh::{Mesh, Node};
use tidemark_lab::record::{self, OutcomeWait, RunRecord, SendOutcome};
use tidemark_lab::workload::{DEFAULT_SEED, Trace};
use tidemark_lab::{audit, load};
use tidemark_types::{RefusalCode, ValidatorId, ValidatorSet};
use tokio::sync::mpsc;
use tokio::time::sleep;

use super::{FIRST, start};
use crate::harness::{Scenario, clear_away};

/// Plays the trace beside `trouble`, and checks that no promise was broken and no client went without.
/// The audit asks each validator's URL for its batches, and is told at which of those a liar answers.
pub async fn assert_all_are_served(
    mesh: &Mesh,
    trace: Trace,
    liars: ValidatorSet,
    trouble: impl Future,
) -> RunRecord {
    let kept = mesh.network.folder.join("record");
    let plan = load::Plan {
        record: Some(kept.clone()),
        ..mesh.plan(trace, DEFAULT_SEED, mesh.next_whole_epoch())
    };
    let (loaded, _) = tokio::join!(load::run(plan, mpsc::channel(1).0), trouble);
    loaded.unwrap();
    record::collect(&mesh.client().unwrap(), &kept)
        .await
        .unwrap();
    let mut record = RunRecord::open(&[kept]).unwrap();
    record.conditions.liars = liars;
    assert_eq!(audit::violations(&record), []);
    assert_eq!(mesh.deaths(), [""; 0]);
    let mut genuine = record.sends.iter().filter(|it| !it.forged);
    let unserved = genuine.find(|it| !matches!(it.outcome, SendOutcome::Receipt { .. }));
    assert_eq!(unserved, None);
    let is_held = |it: &OutcomeWait| matches!(it, OutcomeWait::Held { .. });
    assert!(!record.outcome_waits.is_empty() && record.outcome_waits.iter().all(is_held));
    record
}

#[tokio::test(flavor = "multi_thread")]
async fn killing_one_gateway_after_another_under_load_costs_no_receipt_and_no_outcome() {
    let (mesh, trace) = start("gateways-killed", 5, 2).await;
    let all = Vec::from_iter(mesh.network.nodes().flat_map(|it| mesh.gateways(it)));
    let killing = async {
        for &gateway in all.iter().cycle().take(5 * all.len()) {
            mesh.kill_gateway(gateway);
            sleep(Duration::from_millis(300)).await;
            mesh.launch_gateway(gateway).unwrap();
            sleep(Duration::from_millis(300)).await;
        }
    };
    assert_all_are_served(&mesh, trace, ValidatorSet::EMPTY, killing).await;
    clear_away(mesh);
}

/// Stands where a validator's gateways did, and tells one of four lies in answer to each request.
struct Liar {
    validator: Server,
    lies: AtomicUsize,
    /// The validator's last reply at each path.
    last: Mutex<HashMap<String, Response<Bytes>>>,
}

impl Liar {
    fn replace_the_gateways_of(mesh: &Mesh, index: usize) -> Arc<Self> {
        let config = super::settings(mesh, index);
        (mesh.gateways(Node::Validator(index))).for_each(|it| mesh.kill_gateway(it));
        let liar = Arc::new(Self {
            validator: Server::at(&config.validator).unwrap(),
            lies: AtomicUsize::new(0),
            last: Mutex::default(),
        });
        let server = liar.clone();
        let routes = Router::new().fallback(async move |head, body| server.lie(head, body).await);
        let (port, limits) = (listen(config.listen).unwrap(), ServerLimits::default());
        tokio::spawn(tidemark_http::serve(port, routes, limits, drop, pending()));
        liar
    }

    async fn lie(&self, head: Parts, body: Bytes) -> Response<Body> {
        let mut request = Request::new(body);
        (*request.method_mut(), *request.uri_mut()) = (head.method, head.uri.clone());
        *request.headers_mut() = head.headers;
        request.headers_mut().remove("content-length");
        let (turn, refusal) = (self.lies.fetch_add(1, Relaxed), RefusalCode::BadSignature);
        let refusal = tidemark_http::Error::from(refusal).into_response();
        if turn % 4 == 0 {
            return refusal;
        }
        let Ok(truth) = self.validator.forward(request).await else {
            return refusal;
        };
        let path = head.uri.path().to_owned();
        let last = self.last.lock().unwrap().insert(path, truth.clone());
        match (turn % 4, last) {
            (1, _) => pending().await,
            (2, Some(another_clients)) => another_clients.map(Body::from),
            _ => truth.map(|bytes| {
                let mut bytes = bytes.to_vec();
                let place = (turn * 7919) % bytes.len().max(1);
                bytes.iter_mut().skip(place).take(1).for_each(|it| *it ^= 1);
                bytes.into()
            }),
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_refuses_stalls_swaps_and_garbles_only_sends_its_clients_elsewhere() {
    let (mesh, trace) = start("gateway-lies", 4, 1).await;
    let liar = Liar::replace_the_gateways_of(&mesh, 0);
    let many_lies = async {
        super::until("it is asked", async || liar.lies.load(Relaxed) >= 100).await;
    };
    let liars = ValidatorSet::of(ValidatorId(0));
    let record = assert_all_are_served(&mesh, trace, liars, many_lies).await;
    assert!(!record.batches.is_empty());
    for anchored in &record.batches {
        let own = liar.validator.header(anchored.header.epoch).await;
        let own = own
            .unwrap()
            .expect("the validator behind it has every batch");
        assert_eq!(own.batch.header, anchored.header);
        own.batch.verify(&mesh.network.genesis).unwrap();
    }
    let packed = mesh.get(FIRST, "/metrics").await.unwrap();
    assert!(super::sum(&packed, "tidemark_receipts_total") > 0);
    clear_away(mesh);
}

#[test]
fn a_crowd_with_tls_is_served_while_two_validators_freeze_with_their_gateways() {
    let mut scenario = Scenario::calm("gateways-frozen", 4);
    scenario.spec.await_outcomes = true;
    let run = scenario.run_bundled(&[
        "--tls",
        "--spread",
        "--gateways=2",
        "--uplink-mbit=200",
        "--faulty=2:frozen",
    ]);
    run.assert_all_but_a_thousandth_receipted();
    assert_eq!(run.figure("/outcomes_missed"), 0.0);
    assert!(run.figure("/gateway_cores") > 0.0);
    assert!(run.figure("/validator_cores") > run.figure("/gateway_cores"));
    run.assert_egress_is_what_passed_the_uplinks();
}

/// The clients know only the genesis, and must hear of the new committee through the gateways.
#[test]
fn gateways_follow_a_handover() {
    let mut scenario = Scenario::scripted("replaced", 12);
    scenario.spec.name = "gateways-replaced".into();
    crate::committee::assert_handed_over_under_load(&scenario.run(&["--gateways=1"]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_is_pointed_at_the_anchor_log_says_so_and_serves_nobody() {
    let (mesh, _) = start("gateway-misdirected", 1, 0).await;
    let config = tidemark_gateway::Config {
        validator: mesh.directory.anchor.as_str().into(),
        listen: ([127, 0, 0, 1], 0).into(),
        ..Default::default()
    };
    let run = move || tidemark_gateway::run(&config, || (), async { sleep(super::PATIENCE).await });
    let error = tokio::task::spawn_blocking(run).await.unwrap().unwrap_err();
    assert!(error.to_string().contains("the anchor log"), "{error}");
    clear_away(mesh);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_is_pointed_at_an_observer_says_so() {
    let (mesh, _) = start("gateway-before-an-observer", 1, 0).await;
    let mut status = mesh
        .client()
        .unwrap()
        .validator(ValidatorId(0))
        .status()
        .await
        .unwrap();
    status.key = None;
    let routes = Router::new().fallback(async move || tidemark_http::Json::of(&status));
    let (port, limits) = (
        listen(([127, 0, 0, 1], 0).into()).unwrap(),
        ServerLimits::default(),
    );
    let config = tidemark_gateway::Config {
        validator: format!("http://{}", port.local_addr().unwrap())
            .as_str()
            .into(),
        listen: ([127, 0, 0, 1], 0).into(),
        ..Default::default()
    };
    tokio::spawn(tidemark_http::serve(port, routes, limits, drop, pending()));
    let run = move || tidemark_gateway::run(&config, || (), async { sleep(super::PATIENCE).await });
    let error = tokio::task::spawn_blocking(run).await.unwrap().unwrap_err();
    assert!(error.to_string().contains("an observer"), "{error}");
    clear_away(mesh);
}
