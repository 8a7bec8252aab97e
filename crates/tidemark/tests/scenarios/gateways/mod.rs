//! Validators that clients reach only through gateways.

mod comparing;
mod faults;
mod handshakes;
mod outages;
mod outcomes;
mod reading;
mod strain;
mod strangers;
mod submitting;

use std::time::Duration;

use tidemark_client::{Client, Submitter};
use tidemark_lab::mesh::{Gateway, Mesh, MeshSetup, Network, Node};
use tidemark_lab::workload::{DEFAULT_SEED, Spec, Trace, Workload, submitter_key};
use tidemark_types::{Epoch, SubmitterId};
use tokio::time::{sleep, timeout};

use crate::harness::{PROGRAM, Scenario, fresh_folder};

const FIRST: Node = Node::Validator(0);
const PATIENCE: Duration = Duration::from_secs(60);

/// Four validators with so many gateways each, and a trace of lone clients that await their outcomes.
async fn start(name: &str, epochs: u64, gateways: usize) -> (Mesh, Trace) {
    start_with(name, epochs, gateways, false).await
}

async fn start_with(name: &str, epochs: u64, gateways: usize, tls: bool) -> (Mesh, Trace) {
    let spec = Spec {
        validators: 4,
        await_outcomes: true,
        ..Scenario::calm(name, epochs).spec
    };
    start_as(name, spec, gateways, tls).await
}

async fn start_as(name: &str, spec: Spec, gateways: usize, tls: bool) -> (Mesh, Trace) {
    let folder = fresh_folder(name);
    let start_ms = || Mesh::genesis_ms(&spec, Epoch(1));
    let network = Network::found(&folder, &spec, DEFAULT_SEED, start_ms).unwrap();
    let setup = MeshSetup {
        gateways,
        tls,
        ..MeshSetup::plain(PROGRAM.into(), folder.join("logs"))
    };
    let mesh = Mesh::start(network, setup).await.unwrap();
    (mesh, Trace::generate(Workload::Quarry, spec, DEFAULT_SEED))
}

/// The settings of a validator's first gateway.
pub fn settings(mesh: &Mesh, validator: usize) -> tidemark_gateway::Config {
    let gateway = mesh.gateways(Node::Validator(validator)).next().unwrap();
    let file = std::fs::read_to_string(mesh.network.gateway_config(gateway));
    toml::from_str(&file.unwrap()).unwrap()
}

/// The URLs of the first validator's gateway, and of that validator itself.
fn both_doors(mesh: &Mesh) -> [String; 2] {
    let behind = settings(mesh, 0).validator;
    [mesh.directory.validators[0].clone(), behind.to_string()]
}

fn submitter(client: &Client, number: u32) -> Submitter {
    client.numbered_submitter(SubmitterId(number), submitter_key(DEFAULT_SEED, number))
}

fn http() -> reqwest::Client {
    let builder = reqwest::Client::builder().no_proxy().timeout(PATIENCE);
    builder.http2_prior_knowledge().build().unwrap()
}

/// The sum of the series whose names and labels begin so.
fn sum(metrics: &str, series: &str) -> u64 {
    let lines = metrics.lines().filter(|it| it.starts_with(series));
    let value = |line: &str| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap();
    lines.map(value).sum()
}

/// One of the metrics of the first validator's first gateway.
async fn gateway_metric(mesh: &Mesh, series: &str) -> u64 {
    let gateway = Gateway {
        of: FIRST,
        number: 0,
    };
    let metrics = mesh.gateway_metrics(gateway).await.unwrap();
    sum(&metrics, &format!("tidemark_gateway_{series}"))
}

async fn until(what: &str, has_happened: impl AsyncFn() -> bool) {
    let wait = async {
        while !has_happened().await {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(PATIENCE, wait).await.expect(what);
}
