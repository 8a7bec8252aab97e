use tidemark_http::ServerLimits;
use tidemark_types::api::{BatchReply, EntriesReply, FateReply, RequestCode};

use super::*;

impl Fixture {
    /// The fate that the API gives, which must be the one that its proofs establish.
    async fn fate(&self, claim: Claim) -> Fate {
        // No protocol is running to say whether it holds a pending claim.
        self.handle.inbox.close();
        let Claim {
            project,
            epoch,
            submitter,
            hash,
        } = claim;
        let path = format!("/v1/submissions/{epoch}/{project}/{submitter}/{hash}");
        let FateReply { fate, proofs, .. } = self.get(&path).await.unwrap();
        let proved = if fate == Fate::Unknown {
            Fate::Pending
        } else {
            fate
        };
        assert_eq!(Fate::verify(self.genesis(), &claim, &proofs), Ok(proved));
        fate
    }
}

#[tokio::test]
async fn every_fate_comes_with_its_proof_however_old_the_batch() {
    let api = Fixture::start();
    let listed = [
        (claim(0, 0, 1), Listing::Counted, Fate::Backed),
        (claim(0, 1, 1), Listing::Counted, Fate::Backed),
        (claim(0, 2, 2), Listing::Counted, Fate::Outvoted),
        (claim(1, 0, 1), Listing::Counted, Fate::NoConsensus),
        (claim(1, 1, 1), Listing::Conflict, Fate::Conflict),
        (claim(1, 1, 2), Listing::Conflict, Fate::Conflict),
    ];
    let results = [
        ProjectResult {
            project: ProjectId(0),
            hash: Some(Hash([1; 32])),
            backers: 2,
            submitters: 3,
        },
        ProjectResult {
            project: ProjectId(1),
            hash: None,
            backers: 1,
            submitters: 2,
        },
    ];
    let (late, never) = (claim(0, 3, 1), claim(0, 3, 2));

    api.archive(api.batch(
        &listed.map(|(claim, listing, _)| (claim, listing)),
        &results,
    ));
    api.archive(api.batch(&[], &[]));
    assert_eq!(
        (api.fate(late).await, api.fate(never).await),
        (Fate::Pending, Fate::Pending)
    );
    api.archive(api.batch(&[(late, Listing::Late)], &[]));
    for _ in 0..3 {
        assert_eq!(
            (api.fate(late).await, api.fate(never).await),
            (Fate::Late, Fate::Absent)
        );
        for (claim, _, fate) in listed {
            assert_eq!(api.fate(claim).await, fate);
        }
        api.archive(api.batch(&[], &[]));
    }
    assert_eq!(
        api.fate(Claim {
            epoch: Epoch(u64::MAX),
            ..never
        })
        .await,
        Fate::Pending
    );
}

#[tokio::test]
async fn a_validator_that_may_lack_batches_serves_what_it_has_and_denies_nothing() {
    let api = Fixture::start();
    api.archive(api.batch(&[(claim(0, 0, 1), Listing::Conflict)], &[]));
    for phase in [Phase::Starting, Phase::CatchingUp, Phase::Recovering] {
        api.enter(phase, true);
        assert_eq!(api.fate(claim(0, 0, 1)).await, Fate::Conflict);
        assert_eq!(api.fate(claim(0, 1, 1)).await, Fate::Unknown);
        assert!(api.get::<BatchReply>("/v1/batches/0").await.is_ok());
        for path in [
            "/v1/batches/1",
            "/v1/batches/latest",
            "/v1/batches/1/binary",
            "/readyz",
        ] {
            assert!(
                api.get::<()>(path)
                    .await
                    .unwrap_err()
                    .is(RefusalCode::Recovering)
            );
        }
    }
}

#[tokio::test]
async fn without_a_quorum_a_validator_is_live_and_not_ready() {
    let api = Fixture::start();
    assert_eq!(api.request("/readyz").await.status(), 200);
    api.enter(Phase::Serving, false);
    assert!(
        api.get::<()>("/readyz")
            .await
            .unwrap_err()
            .is(RefusalCode::NoQuorum)
    );
    assert_eq!(api.request("/livez").await.status(), 200);
}

#[tokio::test]
async fn a_validator_that_hears_late_denies_no_batch_but_still_gives_the_registry() {
    let api = Fixture::start();
    api.archive(api.batch(&[], &[]));
    let mut process = api.process(Phase::Serving, true, Vec::new());
    process.freshness.not_final_before = Some(api.handle.report.now());
    process.freshness.confirmed_ms = Some(tidemark_client::unix_ms() - Freshness::LASTS_MS);
    api.handle.report.stands(api.genesis(), &process);
    for route in ["/v1/batches/latest", "/v1/batches/1"] {
        let refusal = api.get::<()>(route).await.unwrap_err();
        assert!(refusal.is(RefusalCode::Recovering), "{route}");
    }
    for route in ["/v1/registry", "/v1/batches/0", "/readyz"] {
        assert_eq!(api.request(route).await.status(), 200, "{route}");
    }
}

#[tokio::test]
async fn a_hollow_batch_never_proves_a_submission_absent() {
    let api = Fixture::start();
    let lost = api.batch(&[(claim(0, 0, 1), Listing::Counted)], &[]);
    api.archive(FinalBatch::hollow(
        SignedHeader::clone(&lost.signed),
        Vec::new(),
    ));
    for _ in 0..3 {
        api.archive(api.batch(&[], &[]));
        assert_eq!(api.fate(claim(0, 0, 1)).await, Fate::Unknown);
    }
    assert!(
        api.get::<()>("/v1/batches/0/entries")
            .await
            .unwrap_err()
            .is(RequestCode::EntriesLost)
    );
}

#[tokio::test]
async fn entries_can_be_read_in_pages_or_all_at_once() {
    let api = Fixture::start();
    let entries: Vec<_> = (0..25_000)
        .map(|i| (claim(0, i, 1), Listing::Counted))
        .collect();
    let batch = api.batch(&entries, &[]);
    api.archive(batch.clone());

    let mut read = Vec::new();
    for expected in [10_000, 10_000, 5000, 0] {
        let path = format!("/v1/batches/0/entries?offset={}&limit=99999", read.len());
        let reply: EntriesReply = api.get(&path).await.unwrap();
        assert_eq!((reply.total, reply.entries.len()), (25_000, expected));
        read.extend(reply.entries);
    }
    assert_eq!(read, batch.entries.to_vec());

    let bytes = api
        .request("/v1/batches/0/binary")
        .await
        .bytes()
        .await
        .unwrap();
    assert_eq!(FinalBatch::from_untrusted(api.genesis(), &bytes), Ok(batch));
}

#[tokio::test]
async fn the_description_defines_every_schema_that_it_names() {
    let text = Fixture::start()
        .request("/openapi.json")
        .await
        .text()
        .await
        .unwrap();
    let description: serde_json::Value = serde_json::from_str(&text).unwrap();
    let references: Vec<_> = text.split("\"$ref\":\"#").skip(1).collect();
    assert!(!references.is_empty());
    for reference in references.iter().filter_map(|rest| rest.split('"').next()) {
        assert!(
            description.pointer(reference).is_some(),
            "{reference} is not defined"
        );
    }
}

#[tokio::test]
async fn a_batch_that_is_not_kept_or_not_fetched_yet_is_called_that_on_every_route() {
    let api = Fixture::start();
    for epoch in [100, 101] {
        let mut batch = api.batch(&[], &[]);
        Arc::make_mut(&mut batch.signed).header.epoch = Epoch(epoch);
        api.archive(batch);
    }
    api.handle.history.keep_from(Epoch(82));
    let fate = |epoch| format!("/v1/submissions/{epoch}/0/0/{}", Hash::ZERO);
    for (epoch, code) in [
        (0, RequestCode::NotKept.into()),
        (99, RefusalCode::Recovering.into()),
    ] {
        let routes = ["", "/results/0", "/entries", "/binary"];
        let routes = routes.map(|rest| format!("/v1/batches/{epoch}{rest}"));
        for route in routes
            .into_iter()
            .chain([format!("/v1/stream?from={epoch}")])
        {
            assert_eq!(
                api.get::<()>(&route).await.unwrap_err().code,
                code,
                "{route}"
            );
        }
        let claims = [Claim {
            epoch: Epoch(epoch),
            ..claim(0, 0, 0)
        }];
        let reply = api
            .post("/v1/outcomes", serde_json::json!({ "claims": claims }))
            .await;
        assert_eq!(parse::<()>(reply).await.unwrap_err().code, code);
    }
    assert!(
        api.get::<()>(&fate(0))
            .await
            .unwrap_err()
            .is(RequestCode::NotKept)
    );
    // It has two of the three batches that could list this one, and neither does.
    assert_eq!(
        api.get::<FateReply>(&fate(99)).await.unwrap().fate,
        Fate::Unknown
    );

    let status = api.handle.status();
    assert_eq!(
        (status.state, status.history.missing),
        (tidemark_types::api::State::Voting, 18 + 82)
    );
    assert!(api.request("/readyz").await.status().is_success());
}

/// Has 150 readers ask for the stream, each on a connection that it keeps, and then makes two large
/// batches. Returns how many were admitted, all of which must get both.
async fn streams_admitted(client: fn(reqwest::ClientBuilder) -> reqwest::ClientBuilder) -> usize {
    let api = Fixture::start();
    let listener = tidemark_http::listen(([127, 0, 0, 1], 0).into()).unwrap();
    let url = format!("http://{}/v1/stream", listener.local_addr().unwrap());
    let router = crate::api::router(api.reader.clone(), api.handle.clone(), None, None, 1);
    let limits = ServerLimits {
        held_bytes: 2 << 20,
        ..ServerLimits::default()
    };
    let never = std::future::pending();
    tokio::spawn(tidemark_http::serve(
        listener,
        router,
        limits,
        |_| {},
        never,
    ));

    let (mut clients, mut streams) = (Vec::new(), Vec::new());
    for _ in 0..150 {
        let http = client(reqwest::Client::builder().no_proxy())
            .build()
            .unwrap();
        let response = http.get(&url).send().await.unwrap();
        if response.status().is_success() {
            streams.push(response);
        } else {
            assert!(
                parse::<()>(response)
                    .await
                    .unwrap_err()
                    .is(RefusalCode::Busy)
            );
        }
        clients.push(http);
    }
    let results = Vec::from_iter((0..500).map(|it| ProjectResult::unsubmitted(ProjectId(it))));
    for _ in 0..2 {
        api.archive(api.batch(&[], &results));
        for stream in &mut streams {
            let mut line = Vec::new();
            while !line.trim_ascii_start().contains(&b'\n') {
                line.extend(stream.chunk().await.expect("it was evicted").unwrap());
            }
        }
    }
    streams.len()
}

#[tokio::test]
async fn readers_past_the_limit_are_refused_and_evict_none_that_came_before() {
    let http1 = streams_admitted(reqwest::ClientBuilder::http1_only).await;
    let http2 = streams_admitted(reqwest::ClientBuilder::http2_prior_knowledge).await;
    assert!(
        (70..100).contains(&http1) && (40..60).contains(&http2),
        "{http1} and {http2}"
    );
}

#[tokio::test]
async fn a_read_that_finds_its_batch_gone_when_its_turn_comes_is_told_not_kept() {
    use axum::response::IntoResponse;
    let api = Fixture::start();
    let mut later = api.batch(&[], &[]);
    Arc::make_mut(&mut later.signed).header.epoch = Epoch(1);
    api.archive(later);
    api.handle.history.keep_from(Epoch(1));
    let read = tidemark_http::BatchSource::outline(&api.handle, Epoch(0));
    let status = read.map(drop).into_response().status().as_u16();
    assert_eq!(
        status,
        Problem::new(tidemark_types::api::RequestCode::NotKept, "").status
    );
}

/// The damage would stop a read of the whole batch.
#[tokio::test]
async fn a_fate_in_a_large_old_batch_is_proved_without_reading_the_rest() {
    let api = Fixture::start();
    let entries = Vec::from_iter((0..20_000).map(|it| (claim(0, it, 1), Listing::Late)));
    api.archive(api.batch(&entries, &[]));
    let path = api._folder.0.path().join("batches.records");
    let near_its_end = std::fs::metadata(&path).unwrap().len() - 100;
    (0..5).for_each(|_| api.archive(api.batch(&[], &[])));
    let file = std::fs::File::options().write(true).open(path).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&file, &[0xff; 8], near_its_end).unwrap();

    assert_eq!(api.fate(claim(0, 5, 1)).await, Fate::Late);
    assert_eq!(api.fate(claim(0, 5, 2)).await, Fate::Absent);
    assert_eq!(api.fate(claim(0, 19_999, 1)).await, Fate::Unknown);
}
