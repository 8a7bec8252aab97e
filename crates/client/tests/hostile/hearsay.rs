//! What one server says, or retired keys sign, is not passed on to the caller as the mesh's word.

use std::sync::{Arc, OnceLock};

use tidemark_client::{Client, Error, Verdict};
use tidemark_types::api::{Problem, RequestCode};
use tidemark_types::*;

use crate::eras::{Rescued, network, only_itself};
use crate::mesh::{ANCHOR, Asked, Mesh, NOW, Network, Reply, submitter_key};
use crate::reading::{CLAIM, LATE, ON_TIME, honest};

type Flag = Arc<OnceLock<()>>;

#[test]
fn retired_keys_sign_nothing_about_a_vote_of_a_later_epoch() {
    let (mut old, claim) = (
        network().with_coin(),
        Claim {
            epoch: NOW,
            ..CLAIM
        },
    );
    let submission = claim.sign(&old.genesis, &submitter_key());
    let acked = old.receipts(&[submission], Epoch(1)).remove(0);
    let batch = old.chain(&[&[], &[claim]]).remove(1);
    let listed = Receipt::Listed {
        claim,
        proof: batch.entries.prove(&claim),
        batch: batch.signed.clone(),
    };
    let stated = old.outcomes(batch).prove(&[claim.submitter], 9).unwrap();
    old.hand_over_to(&Network::new(7, 0), Epoch(1), Epoch(4));

    assert_eq!(acked.verify(&old.genesis), Err(Invalid::Contents));
    assert_eq!(listed.verify(&old.genesis), Err(Invalid::Contents));
    assert_eq!(stated.unfold().err(), Some(Invalid::Contents));
}

#[tokio::test]
async fn a_vote_goes_on_past_a_receipt_for_an_epoch_before_its_own() {
    let mesh = Mesh::start(network(), &[ANCHOR], |network, asked| {
        let epoch = if asked.server == 0 { NOW.minus(1) } else { NOW };
        let receipts = network.receipts(&asked.submit.submissions, epoch);
        Reply::answers(receipts.into_iter().map(Ok))
    });
    let submitter = mesh.submitter();
    let submissions = [submitter.sign(ProjectId(0), NOW, Hash::ZERO).unwrap()];
    let receipt = submitter.submit(&submissions).await.remove(0).unwrap();
    assert_eq!(receipt.deadline(), NOW);
}

#[tokio::test]
async fn nothing_is_called_replaced_until_a_batch_proves_the_logs_rescue() {
    let (network, is_shown, has_signed) = (network(), Flag::default(), Flag::default());
    let submission = CLAIM.sign(&network.genesis, &submitter_key());
    let receipt = network.receipts(&[submission], Epoch(3)).remove(0);
    let flags = (is_shown.clone(), has_signed.clone());
    let mesh = Mesh::start(network, &[], move |real, asked| {
        let is_news = asked.server == ANCHOR && asked.route.starts_with("handovers");
        match (flags.0.get(), flags.1.get()) {
            (_, Some(())) => Rescued::new(real).says(asked),
            (Some(()), _) if is_news => Rescued::new(real).says(asked),
            (Some(()), _) if asked.route.starts_with("batches/latest") => {
                honest(real, &LATE[..1], asked)
            }
            _ => honest(real, &ON_TIME[..2], asked),
        }
    });
    let (client, mut follower) = (&mesh.client, mesh.client.follow(Epoch(1)));
    follower.next().await.unwrap();

    is_shown.set(()).unwrap();
    let verdict = client.check_promise(&receipt).await;
    assert_eq!(verdict.unwrap(), Verdict::Pending);
    for error in [
        client.batch(CLAIM.epoch).await.unwrap_err(),
        client.fate(&CLAIM).await.unwrap_err(),
        follower.next().await.unwrap_err(),
    ] {
        assert!(matches!(error, Error::MaybeReplaced), "{error}");
    }

    has_signed.set(()).unwrap();
    let verdict = client.check_promise(&receipt).await;
    assert_eq!(verdict.unwrap(), Verdict::Replaced);
    let error = follower.next().await.unwrap_err();
    assert!(matches!(error, Error::Replaced(Epoch(1))), "{error}");
}

/// Either error would otherwise pass for the caller's own mistake, and so for a last word.
#[tokio::test]
async fn a_server_that_names_all_the_others_cannot_blame_the_caller() {
    let lies: [fn(&Asked) -> Reply; 2] = [
        |_| Reply::problem(&Problem::new(RequestCode::NotFound, "No.")),
        |asked| honest(&Network::new(7, 0), ON_TIME, asked),
    ];
    for lie in lies {
        let own_url = Arc::new(OnceLock::<String>::new());
        let url = own_url.clone();
        let mesh = Mesh::start(network(), &[], move |network, asked| {
            match asked.route.split(['/', '?']).next().unwrap() {
                "genesis" => Reply::json(network.genesis.charter()),
                "directory" => only_itself(&url),
                "batches" => lie(asked),
                _ => Reply::Body(200, "[]".into()),
            }
        });
        let url = own_url.get_or_init(|| mesh.client.validator(ValidatorId(0)).url().into());
        let client = Client::connect(url, mesh.client.genesis().hash()).await;
        let error = client.unwrap().batch(CLAIM.epoch).await.unwrap_err();
        assert!(matches!(error, Error::Hearsay(_)), "{error}");
    }
}
