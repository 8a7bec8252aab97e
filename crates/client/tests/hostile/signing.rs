//! What a client agrees to sign, and for which epoch.

use std::time::{Duration, SystemTime};

use tidemark_client::{Error, Failure, SignError};
use tidemark_types::api::BatchReply;
use tidemark_types::{Claim, Epoch, Genesis, Hash, ProjectId, SubmitterId, ValidatorId};

use crate::mesh::{Mesh, NOW, Network, Reply, submitter_key};

fn mesh() -> Mesh {
    Mesh::start(Network::new(4, 300_000), &[], |_, _| Reply::Hang)
}

#[tokio::test]
async fn one_client_signs_no_second_hash_for_a_project_and_epoch_unless_told_to() {
    let mesh = mesh();
    let (project, epoch, signed, other) = (ProjectId(0), NOW, Hash([1; 32]), Hash([2; 32]));
    let first = mesh.submitter().sign(project, epoch, signed).unwrap();

    let of_clone = |id| (mesh.client.clone()).numbered_submitter(SubmitterId(id), submitter_key());
    let twin = of_clone(0);
    let refusal = SignError::SecondHash {
        project,
        epoch,
        signed,
    };
    assert_eq!(twin.sign(project, epoch, other), Err(refusal));
    assert_eq!(twin.sign(project, epoch, signed), Ok(first));
    assert!(twin.sign(ProjectId(1), epoch, other).is_ok());
    assert!(twin.sign(project, epoch.next(), other).is_ok());
    assert!(of_clone(1).sign(project, epoch, other).is_ok());

    assert_eq!(twin.sign_another(project, epoch, other).claim.hash, other);
    twin.sign_another(ProjectId(2), epoch, signed);
    assert!(twin.sign(ProjectId(2), epoch, other).is_err());
}

#[tokio::test]
async fn a_blocks_time_gives_its_epoch_and_a_time_in_the_wrong_unit_is_refused() {
    let client = mesh().client;
    let epoch_at = |ms| client.epoch_at(SystemTime::UNIX_EPOCH + Duration::from_millis(ms));
    let start_ms = client.genesis().start_ms(NOW);
    assert_eq!(epoch_at(start_ms - 1).unwrap(), NOW.minus(1));
    assert_eq!(epoch_at(start_ms).unwrap(), NOW);
    for wrong in [start_ms / 1000, start_ms * 1000] {
        assert!(matches!(epoch_at(wrong), Err(Error::BlockTime(_))));
    }
}

#[tokio::test]
async fn a_time_that_has_been_a_float_stays_in_its_millisecond() {
    let mut network = Network::new(4, 0);
    let mut charter = network.genesis.charter().clone();
    (charter.start_ms, charter.epoch_ms) = (1_700_000_000_123, 2400);
    network.genesis = Genesis::new(charter).unwrap().into();
    let client = Mesh::start(network, &[], |_, _| Reply::Hang).client;
    let epoch_at = |ms: u64| {
        let seconds = Duration::from_secs_f64(ms as f64 / 1000.0);
        client.epoch_at(SystemTime::UNIX_EPOCH + seconds).unwrap()
    };
    for epoch in (1..1000).map(Epoch) {
        let start_ms = client.genesis().start_ms(epoch);
        assert_eq!(
            [start_ms - 1, start_ms].map(epoch_at),
            [epoch.minus(1), epoch]
        );
    }
}

async fn is_too_early(epoch: Epoch, newest: Epoch) -> bool {
    let mesh = Mesh::start(Network::new(4, 300_000), &[], move |network, _| {
        let mut header = network.chain(&[&[]])[0].header().clone();
        header.epoch = newest;
        Reply::json(&BatchReply::new(network.sign(header), None))
    });
    mesh.client.check_not_too_early(NOW).await.unwrap();
    assert!(mesh.log().is_empty());
    mesh.client.check_not_too_early(epoch).await.is_err()
}

#[tokio::test]
async fn a_vote_two_epochs_ahead_of_a_true_clock_is_too_early() {
    let is_refused = is_too_early(NOW.plus(2), NOW.minus(1)).await;
    assert!(is_refused, "it would be signed");
}

#[tokio::test]
async fn an_epoch_is_too_early_only_if_the_newest_batch_agrees_with_the_clock() {
    assert!(is_too_early(NOW.plus(3), NOW.minus(1)).await);
    assert!(!is_too_early(NOW.plus(2), NOW.next()).await);
    assert!(!is_too_early(NOW.plus(3), NOW).await, "batches may lag");
    let down = Mesh::start(Network::new(4, 300_000), &[], |_, _| {
        Reply::Body(502, String::new())
    });
    (down.client.check_not_too_early(NOW.plus(2)).await).unwrap_err();
}

/// Validator 0 answers with the receipt of another hash, from a parcel of this epoch. The others take the vote.
fn knowing_a_first_hash(parcel_epoch: Epoch) -> Mesh {
    Mesh::start(Network::new(4, 300_000), &[], move |network, asked| {
        let Some(&sent) = asked.submit.submissions.first() else {
            return Reply::Body(200, "[]".into());
        };
        let first = Claim {
            hash: Hash([1; 32]),
            ..sent.claim
        };
        let receipts = match asked.server {
            0 => network.receipts(
                &[first.sign(&network.genesis, &submitter_key())],
                parcel_epoch,
            ),
            _ => network.receipts(&[sent], NOW),
        };
        Reply::answers(receipts.into_iter().map(Ok))
    })
}

#[tokio::test]
async fn the_receipt_of_a_first_hash_keeps_a_second_from_every_other_validator() {
    let mesh = knowing_a_first_hash(NOW);
    let second = mesh.submitter().sign(ProjectId(0), NOW, Hash([2; 32]));
    let answer = mesh.submitter().submit(&[second.unwrap()]).await.remove(0);
    assert_eq!(answer.unwrap_err(), Failure::SecondHash(Hash([1; 32])));
    let asked = mesh
        .log()
        .into_iter()
        .filter(|it| it.route == "submissions");
    assert!(asked.map(|it| it.server).eq([0]));
}

#[tokio::test]
async fn that_receipt_stops_no_second_hash_that_is_meant_or_that_would_count_in_its_place() {
    for (parcel_epoch, is_meant) in [(NOW, true), (NOW.next(), false)] {
        let (mesh, hash) = (knowing_a_first_hash(parcel_epoch), Hash([2; 32]));
        let second = match is_meant {
            true => mesh.submitter().sign_another(ProjectId(0), NOW, hash),
            false => mesh.submitter().sign(ProjectId(0), NOW, hash).unwrap(),
        };
        let answer = mesh.submitter().submit(&[second]).await.remove(0);
        assert_eq!(*answer.unwrap().claim(), second.claim);
    }
}

/// See journal/first-hash.md.
#[tokio::test]
#[should_panic(expected = "the second hash has cancelled the first")]
async fn a_lost_record_costs_no_vote_even_at_a_validator_that_lacks_the_first_hash() {
    let mesh = knowing_a_first_hash(NOW);
    let submitter = mesh.submitter().preferring(ValidatorId(1));
    let second = submitter.sign(ProjectId(0), NOW, Hash([2; 32])).unwrap();
    let answer = submitter.submit(&[second]).await.remove(0);
    answer.expect_err("the second hash has cancelled the first");
}
