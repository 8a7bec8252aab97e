//! `not_kept` is final only if no server could have given the batch.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tidemark_client::Client;
use tidemark_types::ValidatorId;
use tidemark_types::api::{Addresses, Problem, RequestCode};

use crate::eras::log_in_touch;
use crate::mesh::{ANCHOR, Asked, Mesh, Network, Reply};
use crate::reading::CLAIM;

/// A server that shows who is in office, and keeps nothing else.
fn pruner(network: &Network, asked: &Asked) -> Reply {
    match asked.route.starts_with("batches/latest") || asked.route.starts_with("handovers") {
        true => log_in_touch(network, asked),
        false => Reply::problem(&Problem::new(RequestCode::NotKept, "No.")),
    }
}

/// Which of a batch, its entries, a fate, an outcome and a stream are refused for good.
async fn refusals(client: &Client) -> [bool; 5] {
    let client = client.with_patience(Duration::ZERO);
    let errors = [
        client.batch(CLAIM.epoch).await.err(),
        client.entries(CLAIM.epoch).await.err(),
        client.fate(&CLAIM).await.err(),
        client.outcomes(&[CLAIM], ValidatorId(0)).await.err(),
        client.follow(CLAIM.epoch).next().await.err(),
    ];
    errors.map(|it| it.unwrap().is_for_good())
}

#[tokio::test]
async fn a_server_that_is_down_may_keep_what_the_others_have_deleted() {
    for (dead, expected) in [(ANCHOR, [false, false, true, true, false]), (3, [false; 5])] {
        let mesh = Mesh::start(Network::new(4, 300_000), &[dead], pruner);
        assert_eq!(refusals(&mesh.client).await, expected, "{dead}");
    }
}

#[tokio::test]
async fn whoever_has_the_urls_of_leavers_cannot_say_that_a_batch_is_gone() {
    let mesh = Mesh::start(Network::new(4, 300_000).later_by(100), &[], |_, _| {
        Reply::problem(&Problem::new(RequestCode::NotKept, "No."))
    });
    assert_eq!(refusals(&mesh.client).await, [false; 5]);
}

#[tokio::test]
async fn nor_can_the_validator_that_named_all_the_servers() {
    let urls = Arc::new(OnceLock::<Addresses>::new());
    let (published, network) = (urls.clone(), Network::new(4, 300_000));
    let mesh = Mesh::start(network, &[], move |network, asked| match &*asked.route {
        "directory" => Reply::json(published.get().unwrap()),
        route if route.starts_with("genesis") => Reply::json(network.genesis.charter()),
        _ => pruner(network, asked),
    });
    let url = mesh.client.validator(ValidatorId(0)).url().to_owned();
    urls.get_or_init(|| Addresses {
        validators: vec![url.clone(); 4],
        anchor: mesh.client.anchor().url().into(),
    });
    let client = Client::connect(&url, mesh.client.genesis().hash()).await;
    assert_eq!(refusals(&client.unwrap()).await, [false; 5]);
}
