//! The same requests, drawn from a seed, go to a gateway and to its validator. The replies must agree.
//!
//! To try other requests, set `COMPARING_SEED`.

use std::iter::zip;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use reqwest::{Method, RequestBuilder};
use serde_json::{Value, json};
use tidemark_client::Client;
use tidemark_types::api::{BINARY, OutcomesRequest, StatementRequest};
use tidemark_types::{Claim, Epoch, Hash, ProjectId, Submission, SubmitterId, encode};
use tokio::time::Instant;

use super::submitting::{bundle, next_epoch};
use super::{PATIENCE, both_doors, http, start, submitter};
use crate::harness::clear_away;

/// The headers that must be the same. The others differ by connection, or by the moment.
const HEADERS: [&str; 7] = [
    "content-type",
    "content-length",
    "content-encoding",
    "cache-control",
    "vary",
    "access-control-allow-origin",
    "tidemark-era",
];

fn seeded() -> StdRng {
    let seed = std::env::var("COMPARING_SEED").map_or(1, |it| it.parse().unwrap());
    StdRng::seed_from_u64(seed)
}

#[derive(Debug)]
struct Asked {
    method: Method,
    target: String,
    headers: Vec<(&'static str, &'static str)>,
    body: Vec<u8>,
    is_http1: bool,
}

/// A reply's status, its headers and its body. Of a refusal only the code counts, since its advice and its
/// retry time may differ.
#[derive(Debug, PartialEq)]
struct Said(u16, Vec<Option<String>>, String);

impl Asked {
    fn request(&self, clients: &[reqwest::Client; 2], base: &str) -> RequestBuilder {
        let client = &clients[usize::from(self.is_http1)];
        let request = client.request(self.method.clone(), format!("{base}{}", self.target));
        let request =
            (self.headers.iter()).fold(request, |it, (name, value)| it.header(*name, *value));
        request.body(self.body.clone())
    }

    /// Asks again for as long as the server is short of time, as a client would.
    async fn said_by(&self, clients: &[reqwest::Client; 2], base: &str) -> Said {
        let give_up = Instant::now() + PATIENCE;
        loop {
            let reply = self.request(clients, base).send().await.unwrap();
            let (status, is_refusal) = (reply.status(), !reply.status().is_success());
            let header = |name: &str| Some(reply.headers().get(name)?.to_str().unwrap().to_owned());
            let has_same_body = !is_refusal && status != 204;
            let headers = HEADERS
                .iter()
                .filter(|it| has_same_body || **it != "content-length");
            let headers = headers.map(|it| header(it)).collect();
            let body = reply.bytes().await;
            let body = body.unwrap_or_else(|error| panic!("{self:?} at {base}: {error:?}"));
            let body = match serde_json::from_slice::<Value>(&body) {
                Ok(problem) if is_refusal => problem["code"].to_string(),
                _ => format!("{} bytes with the hash {}", body.len(), Hash::of(&body)),
            };
            if status != 503 && status != 429 || Instant::now() > give_up {
                return Said(status.as_u16(), headers, body);
            }
        }
    }
}

/// A read about the batch that lists `claim` or the one before, with ordinary and odd parameters.
fn draw_a_read(dice: &mut StdRng, claim: Claim) -> Asked {
    let (listed, before) = (claim.epoch.to_string(), claim.epoch.minus(1).to_string());
    let mut pick = |choices: &[&str]| choices.choose(dice).unwrap().to_string();
    let epoch = pick(&[&listed, &listed, &listed, &before, "999999", "-1", "%30"]);
    let project = pick(&["1", "project-1", "0", "nameless", "4000000000", "a%20b"]);
    let number = pick(&["0", "1", "2", "100000", "x", "18446744073709551616"]);
    let detail = pick(&[
        "",
        "",
        "results=false",
        "results=no",
        "result%73=false",
        "form=1",
    ]);
    let wait = pick(&["wait_ms", "wait%5Fms", "wait"]);
    let target = pick(&[
        &format!("/v1/batches/{epoch}?{detail}"),
        &format!("/v1/batches/latest?{detail}"),
        &format!("/v1/batches/{epoch}/results/{project}"),
        &format!("/v1/batches/{epoch}/entries?limit={number}"),
        &format!("/v1/batches/{epoch}/entries?offset={number}"),
        &format!("/v1/batches/{epoch}/binary"),
        &format!("/v1/batches/{epoch}/attestation"),
        &format!("/v1/batches/{epoch}/settlement?{wait}={number}"),
        &format!("/v1/outlines/{epoch}"),
        &format!("/v1/submissions/{epoch}/{project}/{number}/{}", claim.hash),
        &format!("/v1/stream?from={before}&to={listed}&{detail}"),
        &format!("/v1/stream?from={before}&to={listed}&project={project}"),
        &format!("/v1/stream?from={epoch}&to={before}"),
        &format!("/v1/projects/{project}"),
        &format!("/v1/projects/{project}/agreed?backers={number}"),
        &format!("/v1/submitters/{number}"),
        &format!("/v1/handovers?after={number}"),
        &format!("/v1/genesis?{detail}"),
        "/v1/genesis",
        "/v1/projects",
        "/v1/summary",
        "/v1/directory",
        "/v1/evidence",
        "/v1/statement",
        "/v1/submissions",
        "/v1/nothing",
        "/v2/genesis",
        "/openapi.json",
        "/readyz",
        "/",
    ]);
    let method = pick(&[
        "GET", "GET", "GET", "GET", "HEAD", "POST", "DELETE", "OPTIONS",
    ]);
    let headers = [
        ("accept-encoding", "gzip"),
        ("accept", BINARY),
        ("access-control-request-method", "POST"),
    ];
    Asked {
        method: method.parse().unwrap(),
        target,
        headers: headers.into_iter().filter(|_| dice.random()).collect(),
        body: Vec::new(),
        is_http1: dice.random(),
    }
}

/// A question about outcomes, in either encoding. It may be too large, or cut short.
fn draw_a_post(dice: &mut StdRng, claim: Claim) -> Asked {
    let count = *[0, 1, 1, 3, 64, 65, 1024, 1025].choose(dice).unwrap();
    let submitters = (0..count).map(|_| SubmitterId(dice.random_range(0..4)));
    let submitters = Vec::from_iter(submitters);
    let epoch = *[claim.epoch, claim.epoch, Epoch(999_999)]
        .choose(dice)
        .unwrap();
    let (target, mut bodies) = if dice.random() {
        let request = StatementRequest { epoch, submitters };
        (
            "/v1/statement",
            [serde_json::to_vec(&request).unwrap(), encode(&request)],
        )
    } else {
        let claims = submitters.into_iter().map(|submitter| Claim {
            submitter,
            epoch,
            ..claim
        });
        let request = OutcomesRequest {
            claims: claims.collect(),
            wait_for: dice.random::<bool>().then_some(claim.epoch),
        };
        (
            "/v1/outcomes",
            [serde_json::to_vec(&request).unwrap(), encode(&request)],
        )
    };
    let is_binary = dice.random::<bool>();
    let mut body = std::mem::take(&mut bodies[usize::from(is_binary)]);
    body.truncate(body.len() - usize::from(dice.random_ratio(1, 8)));
    Asked {
        method: Method::POST,
        target: target.into(),
        headers: Vec::from_iter(is_binary.then_some(("content-type", BINARY))),
        body,
        is_http1: dice.random(),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_answers_any_read_as_its_validator_does() {
    const REQUESTS: usize = 600;
    let (mesh, _) = start("gateway-compared-reads", 1, 1).await;
    let (client, [gateway, validator]) = (mesh.client().unwrap(), both_doors(&mesh));
    let http1 = reqwest::Client::builder().no_proxy().timeout(PATIENCE);
    let clients = [http(), http1.http1_only().build().unwrap()];
    let voter = submitter(&client, 0);
    let vote = voter.sign_another(ProjectId(1), next_epoch(&client).await, Hash::ZERO);
    voter.submit(&[vote]).await.remove(0).unwrap();
    voter.outcomes(&[vote.claim]).await.unwrap();

    let (dice, mut compressed) = (&mut seeded(), 0);
    let mut differences = Vec::new();
    for _ in 0..REQUESTS {
        let asked = match dice.random_ratio(1, 5) {
            true => draw_a_post(dice, vote.claim),
            false => draw_a_read(dice, vote.claim),
        };
        // A new batch can change an answer at any moment, so only a difference that lasts counts.
        for tries_left in (0..3).rev() {
            let direct = asked.said_by(&clients, &validator).await;
            let through = asked.said_by(&clients, &gateway).await;
            if through == direct {
                compressed += usize::from(direct.1.contains(&Some("gzip".into())));
                break;
            } else if tries_left == 0 {
                let Asked {
                    method,
                    target,
                    headers,
                    ..
                } = &asked;
                differences.push(format!(
                    "{method} {target} {headers:?}: {through:?}, not {direct:?}"
                ));
            }
        }
    }
    assert!(differences.is_empty(), "{}", differences.join("\n"));
    assert!(compressed > 0);
    clear_away(mesh);
}

/// One submitter's bundle or lone vote, which may be spoilt in one way.
fn draw_votes(dice: &mut StdRng, client: &Client, number: u32) -> Vec<Submission> {
    let now = client.current_epoch();
    let epoch = *[now, now, now, now.minus(1), now.plus(100)]
        .choose(dice)
        .unwrap();
    let mut votes = match dice.random() {
        true => bundle(client, number, epoch),
        false => vec![submitter(client, number).sign_another(ProjectId(0), epoch, Hash::ZERO)],
    };
    let (place, mut stray) = (dice.random_range(0..votes.len()), votes[0]);
    stray.claim.project = ProjectId(3);
    match dice.random_range(0..10) {
        0 => votes[place].claim.hash = Hash::of(b"another"),
        1 => votes[place].claim.project = ProjectId(u32::MAX),
        2 => votes[place].claim.submitter = SubmitterId(u32::MAX),
        3 => votes.iter_mut().for_each(|it| it.signature.0[9] ^= 1),
        4 => votes.push(stray),
        5 => votes.insert(0, stray),
        6 => votes.extend_from_within(..),
        _ => {}
    }
    votes
}

/// What became of each item. It asks again while any answer is only for the moment.
async fn verdicts(http: &reqwest::Client, base: &str, request: &Value) -> Vec<String> {
    let give_up = Instant::now() + PATIENCE;
    loop {
        let post = http.post(format!("{base}/v1/submissions"));
        let reply = post.body(request.to_string()).send().await.unwrap();
        let reply: Value = serde_json::from_slice(&reply.bytes().await.unwrap()).unwrap();
        let code = |it: &Value| it["code"].as_str().unwrap_or("a receipt").to_owned();
        let verdicts = match reply["outcomes"].as_array() {
            Some(outcomes) => Vec::from_iter(outcomes.iter().map(|it| code(&it["refused"]))),
            None => vec![code(&reply)],
        };
        let is_passing = |it: &String| ["busy", "recovering", "no_quorum"].contains(&&**it);
        if !verdicts.iter().any(is_passing) || Instant::now() > give_up {
            return verdicts;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_gives_any_mix_of_votes_the_verdicts_that_its_validator_does() {
    let (mesh, _) = start("gateway-compared-votes", 1, 1).await;
    let (client, http, doors) = (mesh.client().unwrap(), http(), both_doors(&mesh));
    let (dice, mut seen) = (&mut seeded(), Vec::new());
    next_epoch(&client).await;
    for first in (0..180).step_by(3) {
        let votes = (first..first + 3).flat_map(|it| draw_votes(dice, &client, it));
        let mut items = Vec::from_iter(votes.map(|it| json!(it)));
        if dice.random_ratio(1, 4) {
            items.insert(dice.random_range(0..=items.len()), json!("no vote"));
        }
        let request = json!({"submissions": items, "sole": dice.random::<bool>()});
        let through = verdicts(&http, &doors[0], &request).await;
        let direct = verdicts(&http, &doors[1], &request).await;
        assert_eq!(through.len(), items.len(), "{through:?}");
        for (item, (through, direct)) in zip(&items, zip(&through, &direct)) {
            assert_eq!(through, direct, "{item} in {request}");
        }
        seen.extend(through);
    }
    for verdict in [
        "a receipt",
        "bad_signature",
        "too_early",
        "unbundle",
        "malformed",
    ] {
        assert!(seen.iter().any(|it| it == verdict), "{verdict}");
    }
    clear_away(mesh);
}
