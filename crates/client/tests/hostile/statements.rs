//! Outcomes from statements, which servers forge, swap and withhold.

use std::sync::Arc;

use tidemark_types::api::{Problem, RequestCode, StatementRequest};
use tidemark_types::attestation::{Attesters, SignaturePart};
use tidemark_types::outcome::{OutcomeProof, OutcomeTree, Outcomes, SignedStatement};
use tidemark_types::*;

use crate::mesh::{ANCHOR, Asked, Mesh, Network, Reply};
use crate::reading::CLAIM;

/// A network with a coin, and the coin's shares.
fn network() -> (Network, Vec<Vec<u8>>) {
    let mut network = Network::new(4, 300_000);
    let coin = tidemark_ceremony::in_memory(&network.keys);
    let mut charter = network.genesis.charter().clone();
    charter.coin = coin.public;
    network.genesis = Genesis::new(charter).unwrap().into();
    (network, coin.shares)
}

/// The outcomes of each batch of a chain, as this network's committee would sign them.
fn signed(network: &Network, shares: &[Vec<u8>], listed: &[&[Claim]]) -> Vec<Outcomes> {
    let attesters = Attesters::of(&network.genesis).unwrap();
    let sign = |batch: FinalBatch| {
        let tree = Arc::new(OutcomeTree::new(batch.into()));
        let signable = tree.statement().signed_by(&network.genesis);
        let share = |it: &Vec<u8>| attesters.attester(it).unwrap().sign(&signable);
        let parts: Vec<SignaturePart> = shares.iter().map(share).collect();
        let statement = SignedStatement {
            statement: tree.statement(),
            signature: attesters.combine(&signable, &parts).signature.unwrap(),
        };
        Outcomes { statement, tree }
    };
    network.chain(listed).into_iter().map(sign).collect()
}

/// A server that has only this route, and gives what `prove` makes of a request.
fn serve(asked: &Asked, prove: impl Fn(StatementRequest) -> OutcomeProof) -> Reply {
    match &*asked.route {
        "statement" => Reply::Binary(encode(&prove(decode(&asked.body).unwrap()))),
        _ => Reply::problem(&Problem::new(RequestCode::NotFound, "No.")),
    }
}

fn honestly(all: &[Outcomes], request: &StatementRequest) -> OutcomeProof {
    let outcomes = &all[request.epoch.0 as usize];
    outcomes.prove(&request.submitters, usize::MAX).unwrap()
}

#[tokio::test]
async fn one_statement_after_another_settles_timely_late_and_absent_claims() {
    let claims = [0, 1, 2].map(|it| Claim {
        epoch: Epoch(0),
        submitter: SubmitterId(it),
        ..CLAIM
    });
    let (network, shares) = network();
    let listed = [&claims[..1], &[], &claims[1..2], &[], &[]];
    let all = signed(&network, &shares, &listed);
    let mesh = Mesh::start(network, &[ANCHOR], move |_, asked| {
        serve(asked, |it| honestly(&all, &it))
    });
    let mesh = mesh.with_statements().settling_by_script();
    let fates = mesh.client.outcomes(&claims, ValidatorId(2)).await;
    assert_eq!(fates.unwrap(), [Fate::Backed, Fate::Late, Fate::Absent]);
    assert_eq!(mesh.log().len(), listed.len());
}

#[tokio::test]
async fn no_false_proof_makes_a_listed_claim_seem_absent_or_late() {
    type Lie = fn(&[Outcomes], &[Outcomes], StatementRequest) -> OutcomeProof;
    let lies: [Lie; 5] = [
        // Another epoch's statement.
        |real, _, it| real[0].prove(&it.submitters, 9).unwrap(),
        // Another submitter's leaf.
        |real, _, _| real[1].prove(&[SubmitterId(77)], 9).unwrap(),
        // The leaf without its row.
        |real, _, it| {
            let mut proof = honestly(real, &it);
            proof.leaves[0].leaf.rows.clear();
            proof
        },
        // Another tree under the real signature.
        |real, other, it| {
            let mut proof = honestly(other, &it);
            proof.statement.signature = honestly(real, &it).statement.signature;
            proof
        },
        // The same key's signature in another era.
        |_, other, it| honestly(other, &it),
    ];
    for lie in lies {
        let (network, shares) = network();
        let real = signed(&network, &shares, &[&[], &[CLAIM], &[], &[], &[], &[]]);
        let rescued = network.rescued(network.chain(&[&[]])[0].header().clone()).1;
        let other = signed(&rescued, &shares, &[&[], &[], &[CLAIM]]);
        let mesh = Mesh::start(network, &[ANCHOR], move |_, asked| {
            serve(asked, |it| match asked.server {
                0 => lie(&real, &other, it),
                _ => honestly(&real, &it),
            })
        });
        let mesh = mesh.with_statements();
        let fates = mesh.client.outcomes(&[CLAIM], ValidatorId(0)).await;
        assert_eq!(fates.unwrap(), [Fate::Backed]);
    }
}

#[tokio::test]
async fn a_statement_of_a_replaced_batch_or_by_retired_keys_is_not_believed() {
    let (network, shares) = network();
    let statement = signed(&network, &shares, &[&[], &[CLAIM]])[1].statement;
    let rescued = network.rescued(network.chain(&[&[]])[0].header().clone()).1;
    assert_eq!(statement.verify(&network.genesis), Ok(()));
    assert_eq!(statement.verify(&rescued.genesis), Err(Invalid::Replaced));

    let (mut network, mut successors) = (network, Network::new(8, 300_000));
    successors.dismiss(&network);
    network.hand_over_to(&successors, Epoch(1), Epoch(4));
    let mesh = Mesh::start(network, &[ANCHOR], |_, _| Reply::Hang);
    let verdict = mesh.client.verify_statement(&statement).await;
    assert!(matches!(verdict, Err(tidemark_client::Error::Unvouched(_))));
}
