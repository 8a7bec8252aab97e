//! What a mailbox takes, and from whom.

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
