//! A project's last agreed hash, among servers that withhold it.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tidemark_client::{Client, Error};
use tidemark_types::api::{Addresses, Problem, RequestCode, ResultReply};
use tidemark_types::*;

use crate::eras::log_in_touch;
use crate::mesh::{ANCHOR, Asked, Mesh, NOW, Network, Reply};
use crate::reading::CLAIM;

/// The project's result in a history where one backer agreed a hash in each of epochs 1 and 2.
fn result(network: &Network, epoch: Epoch) -> ResultReply {
    let second = Claim {
        epoch: Epoch(2),
        ..CLAIM
    };
    let chain = network.chain(&[&[], &[CLAIM], &[second], &[], &[]]);
    crate::reading::result(&chain[epoch.0 as usize])
}

pub fn naming(network: &Network, epoch: u64) -> Reply {
    Reply::json(&result(network, Epoch(epoch)))
}

fn refusing(code: RequestCode) -> Reply {
    Reply::problem(&Problem::new(code, "No."))
}

/// Seven validators and a log, which are honest in all but the search.
pub fn mesh(search: impl Fn(&Network, &Asked) -> Reply + Send + Sync + 'static) -> Mesh {
    Mesh::start(
        Network::new(7, 300_000),
        &[],
        move |network, asked| match &*asked.route {
            "batches/latest/results/3" => naming(network, NOW.minus(1).0),
            route if route.starts_with("batches") || route.starts_with("handovers") => {
                log_in_touch(network, asked)
            }
            _ => search(network, asked),
        },
    )
}

async fn last(client: &Client, backers: u32, from: u64) -> Result<(Option<u64>, bool), Error> {
    let client = client.with_patience(Duration::from_secs(60));
    let found = client
        .last_agreed(CLAIM.project, backers, Epoch(from))
        .await?;
    Ok((
        found.agreed.map(|it| it.batch.header.epoch.0),
        found.confirmed,
    ))
}

#[tokio::test]
async fn the_log_and_f_quick_validators_cannot_withhold_the_last_agreed_hash_or_invent_one() {
    let lies: [fn(&Network) -> Reply; 5] = [
        |network| naming(network, 1),
        |network| naming(network, 3),
        |_| refusing(RequestCode::NotAgreed),
        |_| refusing(RequestCode::NotKept),
        |network| {
            let batch = result(network, Epoch(3)).batch;
            Reply::json(&ResultReply {
                batch,
                ..result(network, Epoch(2))
            })
        },
    ];
    for lie in lies {
        let mesh = mesh(move |network, asked| match asked.server {
            ANCHOR | 0 | 1 => lie(network),
            _ => Reply::After(50, naming(network, 2).into()),
        });
        assert_eq!(last(&mesh.client, 1, 0).await.unwrap(), (Some(2), true));
    }
}

#[tokio::test]
async fn a_true_result_is_passed_over_if_it_has_too_few_backers_or_is_too_old() {
    let mesh = mesh(|network, asked| match asked.server {
        ANCHOR | 0 | 1 => naming(network, 2),
        _ => Reply::After(50, refusing(RequestCode::NotAgreed).into()),
    });
    for (backers, from) in [(2, 0), (1, 3)] {
        assert_eq!(
            last(&mesh.client, backers, from).await.unwrap(),
            (None, true)
        );
        let route = format!("projects/3/agreed?backers={backers}&from={from}&seen=4");
        assert!(mesh.log().iter().any(|it| it.route == route));
    }
}

#[tokio::test]
async fn validators_that_are_still_searching_are_waited_for() {
    let mesh = mesh(|network, asked| match asked.server {
        ANCHOR | 0 | 1 => naming(network, 1),
        _ if asked.turn <= 8 => Reply::problem(&RefusalCode::Recovering.retry_after(1).into()),
        _ => naming(network, 2),
    });
    assert_eq!(last(&mesh.client, 1, 0).await.unwrap(), (Some(2), true));
}

#[tokio::test]
async fn a_hash_that_only_the_log_still_has_is_unconfirmed() {
    let mesh = mesh(|network, asked| match asked.server {
        ANCHOR => naming(network, 2),
        0 | 1 => refusing(RequestCode::NotAgreed),
        _ => refusing(RequestCode::NotKept),
    });
    assert_eq!(last(&mesh.client, 1, 0).await.unwrap(), (Some(2), false));
}

#[tokio::test]
async fn servers_that_one_validator_named_confirm_nothing() {
    let urls = Arc::new(OnceLock::<Addresses>::new());
    let published = urls.clone();
    let mesh = mesh(move |network, asked| match &*asked.route {
        "directory" => Reply::json(published.get().unwrap()),
        route if route.starts_with("genesis") => Reply::json(network.genesis.charter()),
        _ => naming(network, 1),
    });
    let url = mesh.client.validator(ValidatorId(0)).url().to_owned();
    urls.get_or_init(|| Addresses {
        validators: vec![url.clone(); 7],
        anchor: mesh.client.anchor().url().into(),
    });
    let client = Client::connect(&url, mesh.client.genesis().hash()).await;
    assert_eq!(
        last(&client.unwrap(), 1, 0).await.unwrap(),
        (Some(1), false)
    );
}

#[tokio::test]
async fn a_hash_in_the_latest_batch_needs_nobodys_word() {
    let mesh = Mesh::start(Network::new(4, 300_000), &[0, 1, 2, 3], |network, asked| {
        let claim = Claim {
            epoch: NOW.minus(1),
            ..CLAIM
        };
        let chain = network.chain(&[&[], &[], &[], &[], &[claim]]);
        match &*asked.route {
            "batches/latest/results/3" => Reply::json(&crate::reading::result(&chain[4])),
            _ => log_in_touch(network, asked),
        }
    });
    assert_eq!(last(&mesh.client, 1, 0).await.unwrap(), (Some(4), true));
}

/// By our clock the epoch has a second left. By the validators' it is over, and the log has yet to get its batch.
#[tokio::test]
async fn a_slow_clock_does_not_make_the_batch_before_the_latest() {
    let mesh = Mesh::start(Network::new(4, 1_000), &[], |network, asked| {
        let batches = NOW.0 as usize + usize::from(asked.server != ANCHOR);
        crate::reading::honest(network, &vec![&[][..]; batches], asked)
    });
    assert_eq!(mesh.client.latest().await.unwrap().unwrap().epoch, NOW);
}

#[tokio::test]
async fn nobodys_word_is_needed_either_if_the_latest_batch_comes_during_the_search() {
    let mesh = Mesh::start(Network::new(7, 300_000), &[], |network, asked| {
        let epoch = NOW.minus(1);
        let chain = network.chain(&[&[], &[], &[], &[], &[Claim { epoch, ..CLAIM }]]);
        match &*asked.route {
            "batches/latest/results/3" => naming(network, 2),
            "batches/4/results/3" => Reply::json(&crate::reading::result(&chain[4])),
            route if route.starts_with("projects") => refusing(RequestCode::NotKept),
            _ => Reply::json(&api::BatchReply::new(
                chain[4].signed.as_ref().clone(),
                None,
            )),
        }
    });
    assert_eq!(last(&mesh.client, 1, 0).await.unwrap(), (Some(4), true));
}
