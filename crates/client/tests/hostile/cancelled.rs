//! A call that its caller gives up leaves the client as well as it was.

use std::time::Duration;

use tidemark_types::{Epoch, Rescue, ValidatorId};
use tokio::time::{sleep, timeout};

use crate::eras::{Rescued, network};
use crate::mesh::{ANCHOR, Asked, Mesh, Reply};
use crate::reading::{ON_TIME, honest};

/// Waits until the mesh has had a request that passes this test.
async fn until_asked(mesh: &Mesh, is_it: impl Fn(&Asked) -> bool) {
    while !mesh.log().iter().any(&is_it) {
        sleep(Duration::from_millis(5)).await;
    }
}

#[tokio::test]
async fn a_validator_whose_news_we_stopped_reading_is_asked_again() {
    // The first request brings the era's number, and the second is for the header that proves it.
    let mesh = Mesh::start(network(), &[ANCHOR], |old, asked| match asked.turn {
        1 if asked.route.starts_with("batches") => Reply::Hang,
        _ => Rescued::new(old).says(asked),
    });
    let validator = mesh.client.validator(ValidatorId(0));
    tokio::select! {
        _ = validator.latest_header() => {}
        () = until_asked(&mesh, |it| it.turn == 1 && it.route.starts_with("batches")) => {}
    }
    validator.latest_header().await.unwrap();
    assert_eq!(mesh.client.eras().newest().number(), Rescue::STRIDE);
}

#[tokio::test]
async fn a_follower_that_is_no_longer_awaited_holds_up_no_other_read() {
    let mesh = Mesh::start(network(), &[], |network, asked| {
        match asked.route.starts_with("handovers") {
            true => Reply::Hang,
            false => honest(network, ON_TIME, asked),
        }
    });
    let (client, mut follower) = (&mesh.client, mesh.client.follow(Epoch(0)));
    // While one read waits for the log's news, the follower queues behind it, and is given up.
    let reads = async {
        let (first, ()) = tokio::join!(client.batch(Epoch(1)), async {
            until_asked(&mesh, |it| it.route.starts_with("handovers")).await;
            let _ = timeout(Duration::from_millis(500), follower.next()).await;
        });
        first.and(client.batch(Epoch(1)).await)
    };
    let batch = timeout(Duration::from_secs(60), reads).await;
    assert!(batch.expect("the client is locked up").unwrap().is_some());
}
