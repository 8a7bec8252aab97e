//! A read is told that a batch is not final only on a confirmation that is later than the read.

use futures_util::future::join_all;
use serde_json::{Value, json};
use tidemark_protocol::ShellInput;

use super::*;

impl Fixture {
    /// A validator with batch 0, which a quorum has confirmed just now.
    fn just_confirmed() -> Self {
        let api = Self::start();
        api.archive(api.batch(&[], &[]));
        let mut process = api.process(Phase::Serving, true, Vec::new());
        process.freshness.not_final_before = Some(api.handle.report.now());
        api.handle.report.stands(api.genesis(), &process);
        api
    }

    /// What each route that can deny batch 1 says, in brief.
    async fn words(&self) -> Value {
        let claim = claim(0, 0, 1);
        let fate = format!("/v1/submissions/0/0/0/{}", claim.hash);
        let routes = [
            ("/v1/batches/1", "/epoch"),
            ("/v1/batches/latest", "/epoch"),
            ("/v1/batches/latest/results/0", "/batch/header/epoch"),
            ("/v1/batches/latest/entries", "/total"),
            ("/v1/projects/0/agreed", "/code"),
            (&fate, "/fate"),
            ("/v1/outcomes", "/batches/1/header/epoch"),
        ];
        let word = async |path: &str, part: &str| {
            let reply = match path {
                "/v1/outcomes" => self.post(path, json!({ "claims": [claim] })).await,
                _ => self.request(path).await,
            };
            let reply: Value = serde_json::from_slice(&reply.bytes().await.unwrap()).unwrap();
            reply.pointer(part).unwrap_or(&reply["code"]).clone()
        };
        join_all(routes.map(|(path, part)| word(path, part)))
            .await
            .into()
    }
}

#[tokio::test]
async fn a_confirmation_from_before_a_read_denies_nothing_on_any_route() {
    let (api, refused) = (Fixture::just_confirmed(), "recovering");
    let (words, stream) = tokio::join!(api.words(), api.request("/v1/stream"));
    let mut expected = [refused; 7];
    expected[5] = "unknown";
    assert_eq!(words, json!(expected));
    assert_eq!(stream.status(), 503);
    assert_eq!(api.request("/readyz").await.status(), 200);
}

#[tokio::test]
async fn a_read_that_waits_for_a_confirmation_gets_the_batch_that_comes_meanwhile() {
    let api = Fixture::just_confirmed();
    let (words, ()) = tokio::join!(api.words(), async {
        let news = api.turn().await.news;
        assert!(matches!(news[..], [ShellInput::ReadWaiting]));
        api.archive(api.batch(&[(claim(0, 0, 1), Listing::Late)], &[]));
        api.enter(Phase::Serving, true);
    });
    assert_eq!(words, json!([1, 1, 1, 1, "not_agreed", "late", 1]));
}

#[tokio::test]
async fn on_slow_links_a_read_waits_for_as_long_as_a_confirmation_takes() {
    let api = Fixture::just_confirmed();
    let mut process = api.process(Phase::Serving, true, Vec::new());
    process.freshness.not_final_before = None;
    process.seat.as_mut().unwrap().1.patience_ms = 60_000;
    api.handle.report.stands(api.genesis(), &process);
    let (reply, ()) = tokio::join!(api.request("/v1/batches/latest"), async {
        api.turn().await;
        tokio::time::sleep(crate::timers::LONGEST_CONFIRMATION * 5 / 4).await;
        api.enter(Phase::Serving, true);
    });
    assert_eq!(reply.status(), 200);
}
