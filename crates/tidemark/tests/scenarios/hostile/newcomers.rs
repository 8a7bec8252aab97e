//! Honest clients that open a connection for each request. Unlike the load's, theirs have no
//! credit.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidemark_client::unix_ms;
use tidemark_lab::workload::{DEFAULT_SEED, content_hash, submitter_key};
use tidemark_types::api::{SubmitReply, SubmitRequest};
use tidemark_types::{Claim, Genesis, ProjectId, SubmitterId};
use tokio::task::JoinSet;
use tokio::time::sleep;

/// They hold the last so many of the spare keys, and the attackers the first few.
const KEYS: u32 = 11;

/// Asks one validator twenty times a second, and never another. Gives each wait for receipts in
/// milliseconds, which is the most there is if none came.
pub async fn ask(
    genesis: &Arc<Genesis>,
    from: Ipv4Addr,
    to: SocketAddr,
    until_ms: u64,
) -> Vec<u32> {
    let http = reqwest::Client::builder()
        .no_proxy()
        .pool_max_idle_per_host(0);
    let http = http.local_address(Some(from.into())).build().unwrap();
    let mut requests = JoinSet::new();
    while unix_ms() < until_ms {
        let key = requests.len() as u32 % KEYS;
        let submitter = SubmitterId(genesis.charter().submitters.len() as u32 - 1 - key);
        let (project, epoch) = (ProjectId(0), genesis.epoch_at(unix_ms()));
        let sign = |_| {
            let hash = content_hash(project, epoch, rand::random());
            let claim = Claim {
                project,
                epoch,
                submitter,
                hash,
            };
            claim.sign(genesis, &submitter_key(DEFAULT_SEED, submitter.0))
        };
        let request = SubmitRequest {
            submissions: (0..3).map(sign).collect(),
            sole: true,
        };
        let post = http.post(format!("http://{to}/v1/submissions"));
        let post = post.body(serde_json::to_vec(&request).unwrap());
        requests.spawn(async move {
            let start = Instant::now();
            let reply = post.send().await.ok()?.bytes().await.ok()?;
            let reply: SubmitReply = serde_json::from_slice(&reply).ok()?;
            let answers = reply.into_answers(&request.submissions).ok()?;
            answers
                .iter()
                .all(Result::is_ok)
                .then(|| start.elapsed().as_millis() as u32)
        });
        sleep(Duration::from_millis(50)).await;
    }
    requests
        .join_all()
        .await
        .into_iter()
        .map(|wait| wait.unwrap_or(u32::MAX))
        .collect()
}
