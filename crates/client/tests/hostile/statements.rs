//! Outcomes from statements, which servers forge, swap and withhold.

use tidemark_types::api::{Problem, RequestCode, Settlement, StatementRequest};
use tidemark_types::outcome::{OutcomeProof, Outcomes};
use tidemark_types::*;

use crate::mesh::{ANCHOR, Asked, Mesh, Network, Reply};
use crate::reading::CLAIM;

fn network() -> Network {
    Network::new(4, 300_000).with_coin()
}

/// The outcomes of each batch of a chain.
fn signed(network: &Network, listed: &[&[Claim]]) -> Vec<Outcomes> {
    let batches = network.chain(listed).into_iter();
    batches.map(|it| network.outcomes(it)).collect()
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
    let network = network();
    let listed = [&claims[..1], &[], &claims[1..2], &[], &[]];
    let all = signed(&network, &listed);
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
        let network = network();
        let real = signed(&network, &[&[], &[CLAIM], &[], &[], &[], &[]]);
        let rescued = network.rescued(network.chain(&[&[]])[0].header().clone()).1;
        let other = signed(&rescued, &[&[], &[], &[CLAIM]]);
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
    let network = network();
    let statement = signed(&network, &[&[], &[CLAIM]])[1].statement;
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

#[test]
fn a_statement_settles_only_its_own_batch() {
    let network = network();
    let stated = Settlement::Stated(signed(&network, &[&[], &[CLAIM]])[1].statement);
    let settles = |listed: &[&[Claim]]| {
        let last = network.chain(listed).pop().unwrap();
        stated.verify(&network.genesis, last.header()).is_ok()
    };
    assert!(settles(&[&[], &[CLAIM]]));
    assert!(!settles(&[&[], &[]]) && !settles(&[&[], &[CLAIM], &[]]));
}
