//! Tests of the anchor log's routes for readers.

use std::collections::VecDeque;

use flate2::read::GzDecoder;
use tidemark_types::api::{BatchReply, Code, ProjectsReply, RequestCode, ResultReply};
use tidemark_types::{Charter, Epoch, ProjectId, ProjectResult, RefusalCode};

use crate::fixture::{Client, Network};

struct Follower {
    response: reqwest::Response,
    unread: VecDeque<u8>,
}

impl Follower {
    async fn new(log: &Client, query: &str) -> Self {
        let response = log.request(&format!("/v1/stream{query}")).await.unwrap();
        Self {
            response,
            unread: VecDeque::new(),
        }
    }

    async fn line(&mut self) -> Vec<u8> {
        loop {
            if let Some(end) = self.unread.iter().position(|&byte| byte == b'\n') {
                return self.unread.drain(..=end).collect();
            }
            self.unread
                .extend(self.response.chunk().await.unwrap().unwrap());
        }
    }

    async fn batch(&mut self) -> BatchReply {
        loop {
            let line = self.line().await;
            if line != b"\n" {
                return serde_json::from_slice(&line).unwrap();
            }
        }
    }
}

#[tokio::test]
async fn batches_and_results_can_be_verified_against_the_genesis() {
    let network = Network::new(4);
    let (log, _running) = network.start().await;
    let chain = network.chain(3, 40);
    log.offer(&chain).await.unwrap();
    assert_eq!(
        &log.get::<Charter>("/v1/genesis").await.unwrap(),
        network.genesis.charter()
    );

    let first: BatchReply = log.get("/v1/batches/0").await.unwrap();
    assert_eq!(first.verify(&network.genesis), Ok(()));
    assert_eq!(first.results.as_ref(), Some(&chain[0].results));
    let latest = log.get("/v1/batches/latest?results=false").await;
    assert_eq!(latest, Ok(BatchReply::new(chain[2].batch.clone(), None)));

    for expected in [
        chain[1].results[20],
        ProjectResult::unsubmitted(ProjectId(31)),
    ] {
        let path = format!("/v1/batches/1/results/{}", expected.project);
        let ResultReply {
            result,
            batch,
            proof,
        } = log.get(&path).await.unwrap();
        assert_eq!((result, &batch), (expected, &chain[1].batch));
        assert_eq!(batch.header.result(expected.project, &proof), Ok(expected));
    }
}

#[tokio::test]
async fn every_failed_read_says_why() {
    let network = Network::new(4);
    let (log, _running) = network.start().await;
    let problem = async |path| log.get::<()>(path).await.unwrap_err();

    for path in [
        "/v1/batches/0",
        "/v1/batches/latest",
        "/v1/batches/18446744073709551615",
    ] {
        let problem = problem(path).await;
        assert!(problem.is(RequestCode::NotFinal) && problem.retry_after_ms.is_some());
    }
    for path in ["/v1/batches/-1", "/v1/batches/%ff", "/v1/stream?from=x"] {
        assert!(problem(path).await.is(RefusalCode::Malformed));
    }
    assert!(
        problem("/v1/batches/0/results/100")
            .await
            .is(RefusalCode::UnknownProject)
    );
    assert!(problem("/v1/batches").await.is(RequestCode::WrongMethod));
    assert!(problem("/v2/batches/0").await.is(RequestCode::NotFound));
}

#[tokio::test]
async fn a_stream_resumes_from_any_epoch_and_skips_none() {
    let network = Network::new(4);
    let (log, _running) = network.start().await;
    let chain = network.chain(400, 40);
    log.offer(&chain[..200]).await.unwrap();

    let mut followers = Vec::new();
    for (first, query) in [
        (0, "?from=0"),
        (199, "?from=199"),
        (200, ""),
        (300, "?from=300"),
    ] {
        // On one connection, the unread streams could use up its window, and block the offers' replies.
        let own = network.connect().await;
        followers.push((first, Follower::new(&own, query).await));
    }
    for offers in [&chain[200..201], &chain[201..399], &chain[399..]] {
        log.offer(offers).await.unwrap();
    }
    for (first, mut follower) in followers {
        for offer in chain[first..].iter().cloned() {
            assert_eq!(
                follower.batch().await,
                BatchReply::new(offer.batch, Some(offer.results))
            );
        }
    }
}

#[tokio::test]
async fn a_quiet_stream_beats_and_then_delivers_a_new_batch_before_the_next_beat() {
    let network = Network::new(4);
    let (log, _running) = network.start().await;
    let chain = network.chain(1, 3);
    let mut follower = Follower::new(&log, "?results=false").await;

    assert_eq!(follower.line().await, b"\n");
    log.offer(&chain).await.unwrap();
    let reply: BatchReply = serde_json::from_slice(&follower.line().await).unwrap();
    assert_eq!((reply.epoch, reply.results), (Epoch(0), None));
}

#[tokio::test]
async fn latest_stands_for_an_epoch_in_the_path_of_a_result() {
    let network = Network::new(4);
    let (log, _running) = network.start().await;
    let chain = network.chain(3, 2);
    log.offer(&chain).await.unwrap();
    let reply: ResultReply = log.get("/v1/batches/latest/results/0").await.unwrap();
    assert_eq!(
        (reply.result, &reply.batch),
        (chain[2].results[0], &chain[2].batch)
    );
}

#[tokio::test]
async fn a_mistyped_query_parameter_is_refused_with_the_names_of_the_real_ones() {
    let network = Network::new(4);
    let (log, _running) = network.start().await;
    for (path, advice) in [
        (
            "/v1/batches/0?result=false",
            "no parameter `result`; it takes results, unconfirmed.",
        ),
        (
            "/v1/stream?from=0&projects=1",
            "no parameter `projects`; it takes from, to, project",
        ),
        ("/v1/status?pretty", "no parameter `pretty`; it takes none."),
    ] {
        let problem = log.get::<()>(path).await.unwrap_err();
        assert!(
            problem.is(RefusalCode::Malformed) && problem.message.contains(advice),
            "{problem:?}"
        );
    }
}

#[tokio::test]
async fn one_request_gives_a_projects_history_with_proofs_and_waits_for_what_is_to_come() {
    let network = Network::new(4);
    let (log, _running) = network.start().await;
    let chain = network.chain(300, 40);
    log.offer(&chain[..200]).await.unwrap();
    let history = log
        .request("/v1/stream?project=6&from=10&to=250")
        .await
        .unwrap();
    log.offer(&chain[200..]).await.unwrap();

    let history = history.text().await.unwrap();
    let lines: Vec<_> = history.lines().filter(|line| !line.is_empty()).collect();
    assert_eq!(lines.len(), chain[10..=250].len());
    for (line, offer) in lines.into_iter().zip(&chain[10..]) {
        let ResultReply {
            result,
            batch,
            proof,
        } = serde_json::from_str(line).unwrap();
        assert_eq!((result, &batch), (offer.results[3], &offer.batch));
        assert_eq!(batch.header.result(ProjectId(6), &proof), Ok(result));
    }
    let unknown = log.get::<()>("/v1/stream?project=100").await.unwrap_err();
    assert!(unknown.is(RefusalCode::UnknownProject));
}

#[tokio::test]
async fn a_script_on_any_web_page_may_read_batches_and_problems_but_not_metrics() {
    let network = Network::new(4);
    let (log, _running) = network.start().await;
    for (path, allowed) in [
        ("/v1/stream", true),
        ("/v1/batches/9", true),
        ("/metrics", false),
    ] {
        let response = log.request(path).await.unwrap();
        let origins = response.headers().get("access-control-allow-origin");
        assert_eq!(
            origins.is_some_and(|origins| origins == "*"),
            allowed,
            "{path}"
        );
    }
}

#[tokio::test]
async fn a_large_reply_is_compressed_only_for_a_client_that_accepts_it() {
    let network = Network::new(4);
    let (log, _running) = network.start().await;
    log.offer(&network.chain(1, 2000)).await.unwrap();
    let plain = log
        .request("/v1/batches/0")
        .await
        .unwrap()
        .bytes()
        .await
        .unwrap();

    let response = log.request_encoded("/v1/batches/0", "br, gzip;q=0.5").await;
    assert_eq!(response.headers()["content-encoding"], "gzip");
    let compressed = response.bytes().await.unwrap();
    assert!(
        compressed.len() < plain.len() / 2,
        "{} of {}",
        compressed.len(),
        plain.len()
    );
    assert_eq!(
        std::io::read_to_string(GzDecoder::new(&compressed[..])).unwrap(),
        plain
    );

    for refusal in ["br", "gzip; q=0"] {
        let response = log.request_encoded("/v1/batches/0", refusal).await;
        assert_eq!(response.bytes().await.unwrap(), plain);
    }
}

#[tokio::test]
async fn the_last_agreed_hash_is_found_behind_quiet_epochs_until_a_later_one_comes() {
    let network = Network::new(4);
    let (log, _running) = network.start().await;
    let mut chain = network.chain(3, 2);
    for (epochs, projects) in [(3..200, 0), (200..201, 1)] {
        let previous = chain.last().unwrap().batch.header.hash();
        chain.extend(network.chain_in(&network.genesis, previous, epochs, projects));
    }
    let last = async |project: u32, query: &str| {
        let reply = log
            .get::<ResultReply>(&format!("/v1/projects/{project}/agreed?{query}"))
            .await;
        let ResultReply {
            result,
            batch,
            proof,
        } = reply.map_err(|it| it.code)?;
        batch.verify(&network.genesis).unwrap();
        assert_eq!(batch.header.result(ProjectId(project), &proof), Ok(result));
        Ok(batch.header.epoch.0)
    };
    assert_eq!(last(0, "").await, Err(RequestCode::NotFinal.into()));
    log.offer(&chain[..200]).await.unwrap();
    for (project, query, expected) in [
        (0, "", Ok(2)),
        (0, "backers=2&from=2&seen=199", Ok(2)),
        (0, "backers=3", Err(Code::from(RequestCode::NotAgreed))),
        (0, "from=3", Err(RequestCode::NotAgreed.into())),
        (1, "", Err(RequestCode::NotAgreed.into())),
        (0, "seen=200", Err(RequestCode::NotFinal.into())),
        (0, "backers=0", Err(RefusalCode::Malformed.into())),
        (100, "", Err(RefusalCode::UnknownProject.into())),
    ] {
        assert_eq!(last(project, query).await, expected, "{project} {query}");
    }
    log.offer(&chain[200..]).await.unwrap();
    assert_eq!((last(0, "").await, last(2, "").await), (Ok(200), Ok(2)));
}

#[tokio::test]
async fn projects_are_listed_a_page_at_a_time() {
    let network = Network::new(4);
    let (log, _running) = network.start().await;
    for (query, numbers) in [
        ("", 0..100),
        ("from=7&limit=2", 7..9),
        ("from=99&limit=4294967295", 99..100),
    ] {
        let reply: ProjectsReply = log.get(&format!("/v1/projects?{query}")).await.unwrap();
        assert_eq!(reply.total, 100);
        assert!(reply.projects.iter().map(|it| it.project.0).eq(numbers));
    }
    let beyond = log.get::<ProjectsReply>("/v1/projects?from=100").await;
    assert!(beyond.unwrap_err().is(RefusalCode::UnknownProject));
}

#[tokio::test]
async fn the_metrics_have_the_gauges_that_the_alert_for_a_filling_disk_reads() {
    let network = Network::new(4);
    let (log, _running) = network.start().await;
    let metrics = log.request("/metrics").await.unwrap().text().await.unwrap();
    let [free, size] = ["free", "size"].map(|it| -> u64 {
        let name = format!("tidemark_disk_{it}_bytes ");
        let value = metrics.lines().find_map(|line| line.strip_prefix(&name));
        value.unwrap().parse().unwrap()
    });
    assert!(0 < free && free <= size);
}
