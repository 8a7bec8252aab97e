//! A real mesh makes attestations among liars, through a restart and a handover.

use std::collections::HashMap;
use std::fs;
use std::time::Duration;

use axum::extract::Query;
use serde_json::{Value, json};
use tidemark_lab::mesh::{Mesh, MeshSetup, Network, Node};
use tidemark_lab::workload::{DEFAULT_SEED, Spec, submitter_key};
use tidemark_types::attestation::Attestation;
use tidemark_types::{Claim, Epoch, Hash, ProjectId, SubmitterId};
use tokio::time::{Instant, sleep};

use crate::harness::{PROGRAM, Scenario, clear_away, fresh_folder};

const SIZE: usize = 4;
const EPOCH_MS: u64 = 1000;
const PATIENCE: Duration = Duration::from_secs(90);

async fn eventually<T>(what: &str, look: impl AsyncFn() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match look().await {
            Some(found) => return found,
            None => assert!(Instant::now() < deadline, "gave up waiting for {what}"),
        }
        sleep(Duration::from_millis(50)).await;
    }
}

async fn fetch(mesh: &Mesh, node: Node, path: &str) -> Value {
    let look = async || mesh.get(node, path).await.ok()?.parse().ok();
    eventually(&format!("{path} at {node}"), look).await
}

async fn attestation(mesh: &Mesh, node: Node, epoch: impl std::fmt::Display) -> Value {
    fetch(mesh, node, &format!("/v1/batches/{epoch}/attestation")).await
}

/// Puts a liar in a validator's place. It passes a genuine point off as its own share, as another's
/// and as the whole signature, and every fourth time it hangs.
fn lie_in_place_of(mesh: &Mesh, index: usize, point: Value) {
    mesh.kill(&[Node::Validator(index)]);
    let answer = async move |Query(query): Query<HashMap<String, u64>>| {
        let signer = match (query.get("from").unwrap_or(&0) + index as u64) % 4 {
            0 => Some(index),
            1 => Some(SIZE - 1),
            2 => None,
            _ => std::future::pending().await,
        };
        let count = *query.get("count").unwrap_or(&0) as usize;
        json!(vec![json!({ "signer": signer, "signature": point }); count]).to_string()
    };
    let address = mesh.directory.validators[index].trim_start_matches("http://");
    tokio::spawn(tidemark_http::serve(
        tidemark_http::listen(address.parse().unwrap()).unwrap(),
        axum::Router::new().route("/v1/signature-parts", axum::routing::get(answer)),
        Default::default(),
        drop,
        std::future::pending(),
    ));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_real_mesh_attests_to_every_batch_although_f_lie_and_then_all_leave() {
    let spec = Spec {
        validators: SIZE,
        epoch_ms: EPOCH_MS,
        ..Scenario::calm("attestations", 1).spec
    };
    let folder = fresh_folder(&spec.name);
    let start_ms = || Mesh::genesis_ms(&spec, Epoch(2));
    let network = Network::found(&folder, &spec, DEFAULT_SEED, start_ms).unwrap();
    let setup = MeshSetup {
        newcomers: (SIZE..2 * SIZE).collect(),
        ..MeshSetup::plain(PROGRAM.into(), folder.join("logs"))
    };
    let mesh = Mesh::start(network, setup).await.unwrap();
    let nodes = Vec::from_iter((0..2 * SIZE).map(Node::Validator));
    let (founders, newcomers) = nodes.split_at(SIZE);
    let (client, faults) = (mesh.client().unwrap(), (SIZE - 1) / 3);
    let (honest, witness) = (&founders[faults..], founders[SIZE - 1]);

    let key = submitter_key(DEFAULT_SEED, 0);
    let submitter = client.submitter(key.clone()).await.unwrap();
    let vote = Claim {
        project: ProjectId(0),
        epoch: client.current_epoch().next(),
        submitter: SubmitterId(0),
        hash: Hash::of(b"a snapshot"),
    };
    let count = async || {
        let epoch = client.current_epoch().next();
        let signed = Claim { epoch, ..vote }.sign(client.genesis(), &key);
        submitter.submit(&[signed]).await.remove(0).ok()?;
        let reply = fetch(&mesh, witness, &format!("/v1/batches/{epoch}/results/0")).await;
        (reply["result"]["hash"] == json!(vote.hash)).then_some(epoch)
    };
    let counted = eventually("a vote that is on time", count).await;

    // From here on, each attestation needs the share of every honest founder.
    attestation(&mesh, witness, counted).await;
    let parts =
        async |from| fetch(&mesh, witness, &format!("/v1/signature-parts?from={from}")).await;
    let point = &parts(counted.0).await[0]["signature"];
    (0..faults).for_each(|index| lie_in_place_of(&mesh, index, point.clone()));

    // A rescue could replace what becomes final while the log is down, so it is not signed.
    mesh.kill(&[Node::Anchor]);
    let unanchored = client.current_epoch().0;
    fetch(&mesh, witness, &format!("/v1/batches/{}", unanchored + 2)).await;
    let unsigned = parts(unanchored).await;
    assert_eq!(
        unsigned.as_array().unwrap()[..3],
        [const { Value::Null }; 3]
    );
    mesh.kill(&[witness]);
    fs::remove_file(folder.join(format!("{witness}/data/attestations"))).unwrap();
    for node in [Node::Anchor, witness] {
        mesh.launch(node).unwrap();
    }
    mesh.until_ready(witness, PATIENCE).await.unwrap();

    mesh.amend(founders, newcomers, |_| {}).await.unwrap();
    client.refresh().await;
    let eras = client.eras();
    let first_new = eras.newest().first_epoch;
    for leaver in honest {
        let share = folder.join(format!("{leaver}/coin.share"));
        eventually("an erasure", async || (!share.exists()).then_some(())).await;
    }
    attestation(&mesh, newcomers[0], first_new.minus(1)).await;
    mesh.kill(honest);

    let reader = newcomers[SIZE - 1];
    for epoch in 0..=first_new.0 {
        let read = fetch(&mesh, reader, &format!("/v1/batches/{epoch}/results/0")).await;
        if read["batch"]["header"]["digests"] != json!([]) {
            let attestation = attestation(&mesh, reader, epoch).await;
            let typed: Attestation = serde_json::from_value(attestation).unwrap();
            assert_eq!(
                (typed.statement.epoch.0, typed.verify(&eras)),
                (epoch, Ok(()))
            );
        }
    }
    let latest = attestation(&mesh, reader, "latest").await;
    assert!(latest["statement"]["epoch"].as_u64() >= Some(first_new.0));
    assert_eq!(mesh.deaths(), Vec::<String>::new());
    clear_away(mesh);
}
