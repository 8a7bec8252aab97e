//! Outcomes that many clients await at one gateway.

use futures_util::future::join_all;
use serde_json::{Value, json};
use tidemark_lab::mesh::Mesh;
use tidemark_types::api::OutcomesReply;
use tidemark_types::api::Proved::Settled;
use tidemark_types::{Fate, Submission};

use super::submitting::{are_receipts, bundle, next_epoch, post};
use super::{gateway_metric, http, settings, start};
use crate::harness::clear_away;

async fn requests_sent(mesh: &Mesh, kind: &str) -> u64 {
    gateway_metric(mesh, &format!(r#"upstream_requests_total{{kind="{kind}""#)).await
}

#[tokio::test(flavor = "multi_thread")]
async fn each_client_gets_its_own_proof_out_of_a_few_large_ones() {
    const CLIENTS: u32 = 200;
    let (mesh, _) = start("gateway-outcomes", 1, 1).await;
    let (client, http) = (mesh.client().unwrap(), http());
    let (gateway, settings) = (&mesh.directory.validators[0], settings(&mesh, 0));
    let ask = async |base: &str, route: &str, request: Value| {
        let post = http
            .post(format!("{base}/v1/{route}"))
            .body(request.to_string());
        let reply = post.send().await.unwrap().error_for_status().unwrap();
        reply.text().await.unwrap()
    };
    let epoch = next_epoch(&client).await;
    let play = async |number: u32| {
        let sent = bundle(&client, number, epoch);
        // Every tenth client's votes never arrive, so its leaf is a proof of absence.
        let is_sent = !number.is_multiple_of(10);
        assert!(!is_sent || are_receipts(&post(&http, &mesh, &sent).await));
        let claims = Vec::from_iter(sent.iter().map(|it: &Submission| it.claim));
        let request = json!({"epoch": epoch, "submitters": [number]});
        let (short, long) = tokio::join!(
            ask(gateway, "statement", request.clone()),
            ask(
                gateway,
                "outcomes",
                json!({"claims": claims, "wait_for": epoch})
            ),
        );
        let direct = ask(settings.validator.with_password(), "statement", request);
        assert_eq!(short, direct.await);
        let long: OutcomesReply = serde_json::from_str(&long).unwrap();
        let proved = long.read(&mesh.network.genesis, &claims).unwrap();
        assert_eq!(proved == [Settled(Fate::Backed); 3], is_sent, "{proved:?}");
    };
    join_all((0..CLIENTS).map(play)).await;
    assert!((1..=10).contains(&requests_sent(&mesh, "statements").await));
    assert!((1..=u64::from(CLIENTS) / 4).contains(&requests_sent(&mesh, "outcomes").await));
    clear_away(mesh);
}
