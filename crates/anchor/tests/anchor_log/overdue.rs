//! A log whose next batch is overdue cannot tell a paused mesh from one that cannot reach it.

use std::time::Duration;

use serde_json::Value;
use tidemark_types::RefusalCode;
use tokio::time::timeout;

use crate::fixture::Network;

#[tokio::test]
async fn an_overdue_log_calls_nothing_current_and_still_serves_a_rescue() {
    let network = Network::starting_at(0, 4);
    let (log, _running) = network.start().await;
    let chain = network.chain(2, 1);
    log.offer(&chain).await.unwrap();

    for route in [
        "batches/latest",
        "batches/2",
        "registry",
        "projects/fresh",
        "projects/1/agreed",
        "submitters/0",
    ] {
        let answer = log.get::<Value>(&format!("/v1/{route}")).await;
        let is_refused = answer
            .as_ref()
            .is_err_and(|it| it.is(RefusalCode::Recovering));
        assert!(is_refused, "{route}: {answer:?}");
    }
    let stream = log.request("/v1/stream?from=0").await.unwrap();
    assert!(stream.status().is_success());
    drop(
        timeout(Duration::from_secs(60), stream.bytes())
            .await
            .expect("the stream ends"),
    );

    for route in ["/v1/batches/1", "/v1/handovers"] {
        log.get::<Value>(route).await.unwrap();
    }
    assert_eq!(log.rescue(&network.rescue(&chain[1], 4)).await, Ok(2));
}
