//! Concurrent calls share requests, and nothing else.

use std::time::Duration;

use futures_util::future::{Either, join_all, select};
use tidemark_client::{Answers, Client, First, Suspects};
use tidemark_types::api::MAX_SUBMISSIONS;
use tidemark_types::*;
use tokio::time::timeout;

use crate::mesh::{Asked, Mesh, NOW, Network, Reply, submitter_key};

/// Gives receipts for the bundles that the submitter's key has signed.
fn honest(network: &Network, asked: &Asked) -> Reply {
    let sent = &asked.submit.submissions;
    let verdicts = bundles(sent)
        .flat_map(|it| vec![it.verify(&network.genesis, &submitter_key().public()); it.len()]);
    let answer = |(receipt, is_genuine)| match is_genuine {
        true => Ok(receipt),
        false => Err(RefusalCode::BadSignature.into()),
    };
    let receipts = network.receipts(sent, NOW).into_iter();
    Reply::answers(receipts.zip(verdicts).map(answer))
}

fn bundle(client: &Client, submitter: u32, epoch: Epoch, size: u32) -> Vec<Submission> {
    let claim = |project| Claim {
        project: ProjectId(project),
        epoch,
        submitter: SubmitterId(submitter),
        hash: Hash::ZERO,
    };
    let claims = Vec::from_iter((0..size).map(claim));
    sign_bundles(&claims, client.genesis(), &submitter_key())
}

async fn submit(client: &Client, part: &[Submission]) -> Answers {
    let (first, suspects) = (First::One(ValidatorId(0)), Suspects::default());
    client.submit_to(None, part, first, &suspects).await
}

/// Begins a call in a task of its own. Tasks run in order, so all are queued before any is sent.
fn spawn(client: &Client, part: &[Submission]) -> impl Future<Output = Answers> + use<> {
    let (client, part) = (client.clone(), part.to_vec());
    let task = tokio::spawn(async move { submit(&client, &part).await });
    async { task.await.unwrap() }
}

fn has_own_receipts(part: &[Submission], ended: &Answers) -> bool {
    let claims = ended.answers.iter().flatten().map(Receipt::claim);
    claims.eq(part.iter().map(|it| &it.claim))
}

/// The sizes of the requests that the first validator has had.
fn sizes(mesh: &Mesh) -> Vec<usize> {
    let is_counted = |it: &Asked| it.server == 0 && it.route == "submissions";
    let requests = mesh.log().into_iter().filter(is_counted);
    let mut sizes = Vec::from_iter(requests.map(|it| it.submit.submissions.len()));
    sizes.sort_unstable();
    sizes
}

#[tokio::test]
async fn many_calls_fill_few_requests_with_whole_bundles_and_each_gets_its_own_receipts() {
    let mesh = Mesh::start(Network::new(4, 300_000), &[], honest);
    let parts = Vec::from_iter((0..200).map(|it| bundle(&mesh.client, it, NOW, 3)));
    let ended = join_all(parts.iter().map(|it| spawn(&mesh.client, it))).await;
    assert!(
        parts
            .iter()
            .zip(&ended)
            .all(|it| has_own_receipts(it.0, it.1))
    );
    let full = MAX_SUBMISSIONS / 3 * 3;
    assert_eq!(sizes(&mesh), [600 - 2 * full, full, full]);
}

#[tokio::test]
async fn a_client_that_plays_many_does_not_merge() {
    let mesh = Mesh::start(Network::new(4, 300_000), &[], honest);
    let client = mesh.client.merging(false);
    let parts = [0, 1].map(|it| bundle(&client, it, NOW, 3));
    join_all(parts.iter().map(|it| submit(&client, it))).await;
    assert_eq!(sizes(&mesh), [3, 3]);
}

#[tokio::test]
async fn a_forger_that_copies_its_neighbours_signatures_neither_fails_nor_delays_them() {
    // The forger goes on to validators that never answer.
    let script = |network: &Network, asked: &Asked| match asked.server {
        0 => honest(network, asked),
        _ => Reply::Hang,
    };
    let mesh = Mesh::start(Network::new(4, 300_000), &[], script);
    let genuine = [0, 1, 2].map(|it| bundle(&mesh.client, it, NOW, 3));
    let mut forged = [genuine[0][0], genuine[1][0]];
    for it in &mut forged {
        it.claim.project = ProjectId(9);
    }
    // The first forgery is beside the bundle that it copies, and the second shares a request.
    let parts = [&genuine[0], &forged[..1], &forged[1..], &genuine[2][..]];
    let [first, _, forger, last] = parts.map(|it| Box::pin(spawn(&mesh.client, it)));
    let Either::Right((ended, _)) = select(forger, join_all([first, last])).await else {
        panic!("the genuine votes waited for the forgery");
    };
    assert!(has_own_receipts(&genuine[0], &ended[0]), "{ended:?}");
    assert!(has_own_receipts(&genuine[2], &ended[1]), "{ended:?}");
    assert_eq!(sizes(&mesh), [3, 5]);
}

#[tokio::test]
async fn votes_that_a_validator_may_hold_back_share_no_request_with_the_others() {
    let script = |network: &Network, asked: &Asked| {
        let mut sent = asked.submit.submissions.iter();
        match sent.any(|it| it.claim.submitter.0 > 0) {
            true => Reply::Hang,
            false => honest(network, asked),
        }
    };
    let mesh = Mesh::start(Network::new(4, 300_000), &[], script);
    let client = &mesh.client;
    let slow = [bundle(client, 1, NOW, 6), bundle(client, 2, NOW.next(), 1)];
    let prompt = bundle(client, 0, NOW, 5);
    let slow = join_all(slow.iter().map(|it| submit(client, it)));
    let Either::Right((ended, _)) = select(slow, Box::pin(submit(client, &prompt))).await else {
        panic!("the prompt votes waited for the slow ones");
    };
    assert!(has_own_receipts(&prompt, &ended), "{ended:?}");
}

#[tokio::test]
async fn a_caller_that_gives_up_does_not_take_the_shared_request_with_it() {
    let script =
        |network: &Network, asked: &Asked| Reply::After(100, honest(network, asked).into());
    let mesh = Mesh::start(Network::new(4, 300_000), &[1, 2, 3], script);
    let [left, stayed] = [0, 1].map(|it| bundle(&mesh.client, it, NOW, 2));
    let leaving = timeout(Duration::from_millis(20), submit(&mesh.client, &left));
    let (_, ended) = tokio::join!(leaving, submit(&mesh.client, &stayed));
    assert!(has_own_receipts(&stayed, &ended), "{ended:?}");
    assert_eq!(sizes(&mesh), [4]);
}
