//! A client that is pointed at an observer.

use serde_json::json;
use tidemark_client::Client;
use tidemark_types::api::Addresses;
use tidemark_types::*;

use crate::mesh::{ANCHOR, Asked, Mesh, NOW, Network, Reply};
use crate::reading::{CLAIM, honest};

/// A batch for each epoch before [`NOW`].
const ALL: &[&[Claim]] = &[&[], &[CLAIM], &[], &[], &[]];

/// An honest mesh, and a client that began with another server, which has this key and script.
async fn pointed_at(
    key: Option<PublicKey>,
    script: fn(&Network, &Asked) -> Reply,
) -> (Mesh, Client) {
    let (network, mut same) = (Network::new(4, 300_000), Network::new(4, 300_000));
    same.genesis = network.genesis.clone();
    let mesh = Mesh::start(network, &[], |network, asked| honest(network, ALL, asked));
    let founders = mesh.client.founders();
    let addresses = Addresses {
        validators: founders.validators().map(|it| it.1.url().into()).collect(),
        anchor: mesh.client.anchor().url().into(),
    };
    let other = Mesh::start(same, &[], move |network, asked| match &asked.route[..] {
        "genesis" => Reply::json(network.genesis.charter()),
        "directory" => Reply::json(&addresses),
        "status" => Reply::json(&json!({ "genesis": network.genesis.hash(), "key": key })),
        _ => script(network, asked),
    });
    let client = Client::connect(other.client.anchor().url(), mesh.client.genesis().hash());
    let client = client.await.unwrap();
    (mesh, client)
}

/// A slow observer is not waited for alone, so the clock stands still.
#[tokio::test(start_paused = true)]
async fn its_reads_go_to_the_observer_alone_but_not_to_a_validator_alone() {
    // While blocking work is under way, a paused clock does not skip ahead by itself.
    let (_running, ended) = std::sync::mpsc::channel::<()>();
    tokio::task::spawn_blocking(move || ended.recv());
    for key in [None, Some(PublicKey([1; 32]))] {
        let (mesh, client) = pointed_at(key, |network, asked| honest(network, ALL, asked)).await;
        assert!(client.batch(Epoch(1)).await.unwrap().is_some());
        assert!(client.batch(NOW).await.unwrap().is_none());
        assert!(
            client
                .result(Epoch(1), CLAIM.project)
                .await
                .unwrap()
                .is_some()
        );
        assert_eq!(client.latest().await.unwrap().unwrap().epoch, NOW.minus(1));
        let recent = client.recent_epoch().await.unwrap();
        assert_eq!(
            client.follow(recent).next().await.unwrap().epoch,
            NOW.minus(1)
        );
        // Only the anchor log can say that there has been no rescue.
        let is_news = |it: &Asked| it.server == ANCHOR && it.route.starts_with("handovers");
        assert_eq!(mesh.log().iter().all(is_news), key.is_none());
    }
}

#[tokio::test]
async fn an_observer_that_lags_hides_no_batch() {
    let lagging = |network: &Network, asked: &Asked| honest(network, &ALL[..2], asked);
    let (_mesh, client) = pointed_at(None, lagging).await;
    assert!(client.batch(Epoch(3)).await.unwrap().is_some());
    assert_eq!(client.latest().await.unwrap().unwrap().epoch, NOW.minus(1));
    assert_eq!(client.recent_epoch().await.unwrap(), NOW.minus(1));
    assert_eq!(
        client.follow(Epoch(3)).next().await.unwrap().epoch,
        Epoch(3)
    );
}
