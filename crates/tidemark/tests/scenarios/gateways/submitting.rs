//! What a gateway lets its validator see of clients' submissions.

use futures_util::future::join_all;
use tidemark_client::{Client, Failure};
use tidemark_lab::mesh::Mesh;
use tidemark_lab::workload::submitter_key;
use tidemark_types::api::{BINARY, CompactReply, SubmitRequest};
use tidemark_types::{
    Epoch, Hash, ProjectId, Receipt, RefusalCode, Submission, SubmitterId, ValidatorId, decode,
    encode,
};

use super::{FIRST, gateway_metric, http, start, submitter, sum, until};
use crate::harness::clear_away;
use crate::registry::{apply, until_begun};

type Answers = Vec<Result<Receipt, RefusalCode>>;

/// Posts to the first validator's gateway, and verifies the receipts.
pub async fn post(http: &reqwest::Client, mesh: &Mesh, sent: &[Submission]) -> Answers {
    let request = SubmitRequest {
        submissions: sent.into(),
        sole: true,
    };
    let post = http.post(format!("{}/v1/submissions", mesh.directory.validators[0]));
    let post = post.header("content-type", BINARY).body(encode(&request));
    let reply = post.send().await.unwrap().error_for_status().unwrap();
    let reply: CompactReply = decode(&reply.bytes().await.unwrap()).unwrap();
    let verified = |it: Receipt| it.verify(&mesh.network.genesis).map(|()| it).unwrap();
    let answers = reply.into_answers(sent).unwrap().into_iter();
    (answers.map(|it| it.map(verified).map_err(|it| it.code))).collect()
}

pub fn bundle(client: &Client, number: u32, epoch: Epoch) -> Vec<Submission> {
    let hashes = [0, 1, 2].map(|it| (ProjectId(it), Hash::ZERO));
    submitter(client, number).sign_others(epoch, &hashes)
}

pub async fn next_epoch(client: &Client) -> Epoch {
    let epoch = client.current_epoch().next();
    until_begun(client, epoch).await;
    epoch
}

pub fn are_receipts(answers: &Answers) -> bool {
    answers.iter().all(Result::is_ok)
}

#[tokio::test(flavor = "multi_thread")]
async fn the_validator_sees_few_requests_and_no_forgery() {
    let (mesh, _) = start("gateway-screens", 1, 1).await;
    let (client, http) = (mesh.client().unwrap(), http());
    let epoch = next_epoch(&client).await;
    let genuine = Vec::from_iter((0..200).map(|it| bundle(&client, it, epoch)));
    // Beside its victim in one request, such a forgery would be read as part of the victim's bundle.
    let forge = |victim: &Vec<Submission>| {
        let mut forged = victim[0];
        forged.claim.project = ProjectId(3);
        vec![forged]
    };
    let forged = Vec::from_iter(genuine.iter().map(forge));
    let both = async |(genuine, forged): (&Vec<_>, &Vec<_>)| {
        tokio::join!(post(&http, &mesh, genuine), post(&http, &mesh, forged))
    };
    for (genuine, forged) in join_all(genuine.iter().zip(&forged).map(both)).await {
        assert!(are_receipts(&genuine), "{genuine:?}");
        assert_eq!(forged, [Err(RefusalCode::BadSignature)]);
    }
    let merged = gateway_metric(&mesh, r#"upstream_requests_total{kind="submissions""#).await;
    assert!(merged < 100, "{merged} requests");

    let seen = mesh.get(FIRST, "/metrics").await.unwrap();
    assert_eq!(sum(&seen, "tidemark_refusals_total"), 0);
    assert_eq!(sum(&seen, "tidemark_receipts_total"), 3 * 200);

    let replays = join_all((0..100).map(|_| post(&http, &mesh, &genuine[0]))).await;
    assert!(replays.iter().all(are_receipts));
    let seen = mesh.get(FIRST, "/metrics").await.unwrap();
    assert_eq!(sum(&seen, "tidemark_refusals_total"), 0);
    assert_eq!(sum(&seen, "tidemark_receipts_total"), 3 * (200 + 100));
    clear_away(mesh);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_vote_that_was_repeated_gets_a_listed_receipt_once_a_batch_lists_it() {
    let (mesh, _) = start("gateway-repeats", 1, 1).await;
    let (client, http) = (mesh.client().unwrap(), http());
    let sent = bundle(&client, 0, next_epoch(&client).await);
    for _ in 0..3 {
        assert!(are_receipts(&post(&http, &mesh, &sent).await));
    }
    let claim = sent[0].claim;
    let fate = format!("/v1/submissions/{}/0/0/{}", claim.epoch, claim.hash);
    let is_listed = async || {
        let fate = mesh.get(FIRST, &fate).await.unwrap_or_default();
        fate.contains(r#""fate":"backed""#) || fate.contains(r#""fate":"late""#)
    };
    until("a batch lists it", is_listed).await;
    let answers = post(&http, &mesh, &sent).await;
    let is_listed = |it: &Result<_, _>| matches!(it, Ok(Receipt::Listed { .. }));
    assert!(answers.iter().all(is_listed), "{answers:?}");
    clear_away(mesh);
}

/// The flood is of what only the validator can refuse. It has a connection of its own to the gateway.
#[tokio::test(flavor = "multi_thread")]
async fn a_client_that_wastes_all_it_can_has_nobody_elses_vote_refused() {
    let (mesh, _) = start("gateway-flooded", 1, 1).await;
    let (client, honest, wasteful) = (mesh.client().unwrap(), http(), http());
    let url = format!("{}/v1/submissions", mesh.directory.validators[0]);
    let flood = async |lane: u32| {
        for round in 0_u64.. {
            let mut stranger = bundle(&client, 0, client.current_epoch())[0];
            stranger.claim.hash = Hash::of(&round.to_le_bytes());
            let numbered = |it| {
                stranger.claim.submitter = SubmitterId(1_000_000 + 256 * lane + it);
                stranger
            };
            let request = SubmitRequest {
                submissions: (0..256).map(numbered).collect(),
                sole: true,
            };
            let post = wasteful.post(&url).header("content-type", BINARY);
            _ = post.body(encode(&request)).send().await;
        }
    };
    let voting = async {
        let wasted = async || gateway_metric(&mesh, r#"busy_total{reason="wasted_work""#).await > 0;
        until("the flood is limited", wasted).await;
        for number in 1..40 {
            let sent = bundle(&client, number, client.current_epoch());
            let answers = post(&honest, &mesh, &sent).await;
            assert!(are_receipts(&answers), "{answers:?}");
        }
    };
    tokio::select! {
        () = voting => {}
        _ = join_all((0..16).map(flood)) => {}
    }
    clear_away(mesh);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_learns_new_keys_and_leaves_replaced_ones_to_its_validator() {
    let (mesh, _) = start("gateway-registry", 1, 1).await;
    let (client, http) = (mesh.client().unwrap(), http());
    let (added, successor) = (submitter_key(77, 0), submitter_key(77, 1));
    let (added_key, successor_key) = (added.public().marked(), successor.public().marked());
    let orders = format!("add {added_key}\nreplace 0 {successor_key}\n");
    let in_force = apply(&mesh, &orders).await[0];
    until_begun(&client, in_force).await;

    let epoch = next_epoch(&client).await;
    let hashes = [(ProjectId(0), Hash::ZERO)];
    let successor = client.numbered_submitter(SubmitterId(0), successor);
    for submitter in [client.submitter(added).await.unwrap(), successor] {
        let answers = post(&http, &mesh, &submitter.sign_others(epoch, &hashes)).await;
        assert!(are_receipts(&answers), "{answers:?}");
    }
    let counted = async |verdict| {
        gateway_metric(&mesh, &format!(r#"submissions_total{{verdict="{verdict}""#)).await
    };
    assert_eq!((counted("new").await, counted("doubtful").await), (2, 0));

    let stale = post(&http, &mesh, &bundle(&client, 0, epoch)).await;
    assert_eq!(stale, vec![Err(RefusalCode::BadSignature); 3]);
    assert_eq!((counted("forged").await, counted("doubtful").await), (0, 3));
    clear_away(mesh);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_that_has_lost_its_record_is_told_its_first_hash_through_a_gateway() {
    let (mesh, _) = start("gateway-first-hash", 1, 1).await;
    let (client, forgetful) = (mesh.client().unwrap(), mesh.client().unwrap());
    let (epoch, first) = (next_epoch(&client).await, Hash([1; 32]));
    let vote = async |client: &Client, hashes: &[_]| {
        let voter = submitter(client, 0).preferring(ValidatorId(0));
        let signed = voter.sign_all(epoch, hashes).into_iter().flatten();
        voter.submit(&Vec::from_iter(signed)).await
    };
    let receipt = vote(&client, &[(ProjectId(0), first)]).await.remove(0);
    let answers = vote(&forgetful, &[0, 1].map(|it| (ProjectId(it), Hash::ZERO))).await;
    assert_eq!(receipt.unwrap().deadline(), epoch);
    assert_eq!(answers[0], Err(Failure::SecondHash(first)));
    assert_eq!(answers[1].as_ref().unwrap().claim().project, ProjectId(1));
    clear_away(mesh);
}
