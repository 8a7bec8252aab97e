//! A proxy that answers in the servers' place, or that gives them all one URL, proves nothing.

use tidemark_client::{Client, Directory, Error, Options, Verdict};
use tidemark_types::{Epoch, ValidatorId};

use crate::agreed;
use crate::mesh::{Mesh, Network, Reply, submitter_key};
use crate::reading::CLAIM;

#[tokio::test]
async fn a_maintenance_page_with_status_200_is_no_answer() {
    for page in ["<html>Back soon</html>", r#"{"status":"maintenance"}"#, ""] {
        let network = Network::new(4, 300_000);
        let submission = CLAIM.sign(&network.genesis, &submitter_key());
        let receipt = network.receipts(&[submission], Epoch(1)).remove(0);
        let mesh = Mesh::start(network, &[], move |_, _| Reply::Body(200, page.into()));
        let client = mesh.client.with_patience(Default::default());
        let network = client.genesis().hash();
        for error in [
            client.latest().await.err(),
            client.batch(Epoch(1)).await.err(),
            client.batch(Epoch(99)).await.err(),
            client.result(Epoch(1), CLAIM.project).await.err(),
            client.fate(&CLAIM).await.err(),
            client.outcomes(&[CLAIM], ValidatorId(0)).await.err(),
            client.anchor().anchor_status_in(network).await.err(),
        ] {
            assert!(matches!(error, Some(Error::Unreadable)), "{error:?}");
        }
        let verdict = client.check_promise(&receipt).await;
        assert!(
            matches!(verdict, Ok(Verdict::Pending) | Err(Error::Unreadable)),
            "{verdict:?}"
        );
    }
}

#[tokio::test]
async fn one_url_for_all_validators_gives_the_hash_unconfirmed_and_blames_no_quorum() {
    let mesh = agreed::mesh(|network, _| agreed::naming(network, 2));
    let directory = Directory {
        genesis: "unused".into(),
        validators: vec![mesh.client.validator(ValidatorId(0)).url().into(); 7],
        anchor: mesh.client.anchor().url().into(),
        newcomers: Default::default(),
    };
    let client = Client::new(mesh.client.eras(), &directory, Options::default()).unwrap();
    let found = client
        .last_agreed(CLAIM.project, 1, Epoch(0))
        .await
        .unwrap();
    assert_eq!(found.agreed.unwrap().batch.header.epoch, Epoch(2));
    assert!(!found.confirmed);
}
