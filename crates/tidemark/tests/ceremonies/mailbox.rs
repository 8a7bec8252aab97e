//! What a mailbox takes from whom, and what an operator takes from a mailbox.

use std::future::pending;

use axum::Router;
use axum::routing::{get, post};
use serde_json::json;
use tidemark_ceremony::proposed::{Body, Letter};
use tidemark_client::{Error, Server};
use tidemark_types::{PublicKey, SecretKey, encode};

use crate::company::{Company, key_of, take_a_turn};
use crate::desk::contents;

#[tokio::test]
async fn a_mailbox_keeps_nothing_of_a_strangers_and_only_two_cards_of_an_operators() {
    let company = Company::propose(4, "");
    let _mailbox = company.start_mailbox("mail");
    take_a_turn(&company.operators[0], &company.join());
    let files = || contents(&company.proposer.folder.join("mail"));
    let before = files();

    let server = Server::at(&format!("http://{}", company.mailbox())).unwrap();
    let status = async |letter: Vec<u8>| match server.post("ceremony/letters", letter).await {
        Err(Error::Problem(problem)) => problem.status,
        reply => reply.map(|_| 200).unwrap(),
    };
    let proposal = company.proposal.parse().unwrap();
    let card = |key: &_, byte| Letter::new(proposal, key, Body::Card(PublicKey([byte; 32])));
    let (operator, stranger) = (key_of(&company.operators[0]), SecretKey::from_seed([1; 32]));
    let forged = Letter {
        sender: operator.public(),
        ..card(&stranger, 0)
    };
    assert_eq!(status(encode(&card(&stranger, 0))).await, 403);
    assert_eq!(status(encode(&forged)).await, 403);
    assert_eq!(status(vec![9; 100]).await, 400);
    assert_eq!(status(vec![9; 60_000]).await, 413);
    assert!(files() == before);

    assert_eq!(status(encode(&card(&operator, 0))).await, 200);
    assert_eq!(status(encode(&card(&operator, 1))).await, 409);
    assert_eq!(files().len(), before.len() + 1);
    assert!(before.iter().all(|(file, bytes)| files()[file] == *bytes));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_mailbox_that_invents_a_card_is_not_believed() {
    let company = Company::propose(4, "--wait 0s");
    let proposal = company.proposal.parse().unwrap();
    let thief = SecretKey::from_seed([1; 32]);
    let forged = Letter {
        sender: key_of(&company.operators[1]).public(),
        ..Letter::new(proposal, &thief, Body::Card(thief.public()))
    };
    let index = json!({ "proposal": proposal, "letters": [forged.hash()], "choice": [] });
    let liar = Router::new()
        .route("/v1/ceremony", get(index.to_string()))
        .route(
            "/v1/ceremony/proposal",
            get(company.proposer.read("mail/proposal.json")),
        )
        .route("/v1/ceremony/letters", post(""))
        .route("/v1/ceremony/letters/{hash}", get(encode(&forged)));
    let (listener, limits) = (
        tidemark_http::listen(company.mailbox()).unwrap(),
        Default::default(),
    );
    tokio::spawn(tidemark_http::serve(
        listener,
        liar,
        limits,
        drop,
        pending(),
    ));

    let printed = take_a_turn(&company.operators[0], &company.join());
    for words in [
        "Cards: 1 of 4. Missing: v01,",
        "the mailbox fails: it sent a false letter",
    ] {
        assert!(printed.contains(words), "{printed}");
    }
}
