//! What readers get through a gateway.

use futures_util::future::join_all;
use reqwest::StatusCode;
use tidemark_types::api::Problem;
use tidemark_types::{Fate, Hash, ProjectId, RefusalCode};

use super::{FIRST, gateway_metric, http, start, submitter};
use crate::harness::clear_away;

#[tokio::test(flavor = "multi_thread")]
async fn readers_get_what_the_validator_would_give_them_but_for_its_metrics() {
    let (mesh, _) = start("gateway-reads", 1, 1).await;
    let (client, http) = (mesh.client().unwrap(), http());
    let (voter, base) = (submitter(&client, 0), &mesh.directory.validators[0]);
    let epoch = client.current_epoch().next();
    crate::registry::until_begun(&client, epoch).await;
    let vote = voter.sign_another(ProjectId(1), epoch, Hash::ZERO);
    voter.submit(&[vote]).await.remove(0).unwrap();
    assert_eq!(voter.outcomes(&[vote.claim]).await.unwrap(), [Fate::Backed]);

    let get = async |path: &str| http.get(format!("{base}{path}")).send().await.unwrap();
    let (before, after) = (epoch.minus(1), epoch.next());
    for path in [
        format!("/v1/stream?from={before}&to={after}"),
        format!("/v1/stream?from={before}&to={after}&results=false"),
        format!("/v1/stream?from={before}&to={after}&project=1"),
        format!("/v1/batches/{epoch}/entries?limit=1"),
        format!("/v1/submissions/{epoch}/1/0/{}", Hash::ZERO),
        "/v1/genesis".into(),
        "/openapi.json".into(),
        "/readyz".into(),
        "/".into(),
    ] {
        let through = get(&path).await.text().await.unwrap();
        assert_eq!(through, mesh.get(FIRST, &path).await.unwrap(), "{path}");
    }
    for (path, status) in [
        ("/metrics", StatusCode::NOT_FOUND),
        ("/v1/stream?project=nameless", StatusCode::NOT_FOUND),
        ("/v1/stream?form=1", StatusCode::BAD_REQUEST),
        ("/v1/batches/1?form=1", StatusCode::BAD_REQUEST),
        ("/v1/submissions", StatusCode::METHOD_NOT_ALLOWED),
    ] {
        assert_eq!(get(path).await.status(), status, "{path}");
    }

    let asked = async || gateway_metric(&mesh, r#"upstream_requests_total{kind="reads""#).await;
    let (first, asked_before) = (client.current_epoch().next(), asked().await);
    let path = format!("/v1/stream?from={first}&to={first}");
    let follow = async |_| get(&path).await.text().await.unwrap();
    let lines = join_all((0..500).map(follow)).await;
    let line = mesh.get(FIRST, &path).await.unwrap();
    assert!(lines.iter().all(|it| it.trim_start() == line));
    let shared = asked().await - asked_before;
    assert!(shared < 50, "500 streams took {shared} requests");
    clear_away(mesh);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_outlives_its_validator_sends_clients_elsewhere_and_does_not_say_where_it_is() {
    let (mesh, _) = start("gateway-alone", 1, 1).await;
    let (gateway, http) = (mesh.gateways(FIRST).next().unwrap(), http());
    let url = |path| format!("{}{path}", mesh.directory.validators[0]);
    let mut stream = http.get(url("/v1/stream")).send().await.unwrap();
    let process = mesh.gateway_process_id(gateway);
    mesh.kill_but_not_gateways(FIRST);

    while stream.chunk().await.unwrap().is_some() {}
    for path in ["/readyz", "/v1/batches/latest", "/v1/stream?from=0"] {
        let reply = http.get(url(path)).send().await.unwrap().text().await;
        let problem: Problem = serde_json::from_str(&reply.unwrap()).unwrap();
        assert!(problem.is(RefusalCode::Recovering) && !problem.message.contains("127."));
    }

    mesh.launch(FIRST).unwrap();
    mesh.until_ready(FIRST, super::PATIENCE).await.unwrap();
    let ready = http.get(url("/readyz")).send().await.unwrap();
    assert_eq!(ready.status(), StatusCode::OK);
    assert_eq!(mesh.gateway_process_id(gateway), process);
    clear_away(mesh);
}
