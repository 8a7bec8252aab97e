//! What a fleet remembers from one run to the next, and how long it insists.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use tempfile::{TempDir, tempdir};
use tidemark_client::{Fleet, SignError, Vote, VoteError, Voting};
use tidemark_types::*;

use crate::mesh::{Asked, Mesh, NOW, Network, Reply, submitter_key};

pub fn honest(network: &Network, asked: &Asked) -> Reply {
    let receipts = network.receipts(&asked.submit.submissions, NOW);
    Reply::answers(receipts.into_iter().map(Ok))
}

/// A fleet whose client remembers nothing, as after a restart.
pub async fn open(
    mesh: &Mesh,
    folder: &TempDir,
) -> Result<(Fleet, Voting), tidemark_client::Error> {
    let roster = mesh.client.roster();
    let directory = tidemark_client::Directory {
        genesis: "unused".into(),
        validators: roster.validators().map(|it| it.1.url().into()).collect(),
        anchor: mesh.client.anchor().url().into(),
    };
    let genesis = mesh.client.genesis().clone();
    let client = tidemark_client::Client::new(genesis, &directory, Default::default())?;
    Fleet::open(&client, &folder.path().join("store"), [submitter_key()]).await
}

fn vote(project: u32, hash: u8) -> Vote {
    Vote {
        key: submitter_key().public(),
        project: project.to_string(),
        hash: Hash([hash; 32]),
    }
}

async fn cast(fleet: &Fleet, epoch: Epoch, vote: Vote) -> Result<Receipt, VoteError> {
    let mut voting = fleet.vote_in(epoch, &[vote]).await.unwrap();
    voting.next().await.unwrap().receipt
}

#[tokio::test]
async fn the_next_run_sends_what_had_no_receipt_and_signs_no_second_hash() {
    let is_hung = Arc::new(AtomicBool::new(false));
    let hangs = is_hung.clone();
    let script = move |network: &Network, asked: &Asked| match hangs.load(SeqCst) {
        true => Reply::Hang,
        false => honest(network, asked),
    };
    let (mesh, folder) = (
        Mesh::start(Network::new(4, 300_000), &[], script),
        tempdir().unwrap(),
    );
    let (fleet, _) = open(&mesh, &folder).await.unwrap();
    let receipt = cast(&fleet, NOW, vote(0, 1)).await.unwrap();
    is_hung.store(true, SeqCst);
    fleet.vote_in(NOW, &[vote(1, 1), vote(2, 1)]).await.unwrap();
    drop(fleet);

    is_hung.store(false, SeqCst);
    let (fleet, resumed) = open(&mesh, &folder).await.unwrap();
    let resumed = resumed.all().await;
    let resumed = Vec::from_iter(resumed.into_iter().map(|it| (it.vote, it.receipt.is_ok())));
    assert_eq!(resumed, [(vote(1, 1), true), (vote(2, 1), true)]);
    for saved in fleet.saved(NOW).await.unwrap() {
        saved
            .receipt
            .unwrap()
            .verify(mesh.client.genesis())
            .unwrap();
    }

    is_hung.store(true, SeqCst);
    assert_eq!(cast(&fleet, NOW, vote(0, 1)).await.unwrap(), receipt);
    for project in 0..3 {
        let second = cast(&fleet, NOW, vote(project, 2)).await;
        assert!(matches!(
            second,
            Err(VoteError::Unsigned(SignError::SecondHash { .. }))
        ));
    }
    let mut sent = mesh.log().into_iter().flat_map(|it| it.submit.submissions);
    assert!(sent.all(|it| it.claim.hash == vote(0, 1).hash));
}

#[tokio::test]
async fn each_bad_vote_fails_alone() {
    let mesh = Mesh::start(Network::new(4, 300_000), &[], honest);
    let folder = tempdir().unwrap();
    let (fleet, _) = open(&mesh, &folder).await.unwrap();
    let key = SecretKey::from_seed([77; 32]).public();
    let votes = [vote(0, 1), vote(0, 2), Vote { key, ..vote(0, 1) }];
    let ended = fleet.vote_in(NOW, &votes).await.unwrap().all().await;
    let ends = votes.map(|vote| &ended.iter().find(|it| it.vote == vote).unwrap().receipt);
    assert!(
        matches!(
            ends,
            [
                Ok(_),
                Err(VoteError::Unsigned(_)),
                Err(VoteError::NotOurKey)
            ]
        ),
        "{ends:?}"
    );
    let early = cast(&fleet, NOW.plus(2), vote(0, 1)).await;
    assert!(matches!(early, Err(VoteError::Early(_))));
}

#[tokio::test]
async fn a_vote_outlasts_the_clients_patience_until_its_cutoff() {
    for (left_ms, gets_receipt) in [(300_000, true), (0, false)] {
        let is_up = Arc::new(AtomicBool::new(false));
        let answers = is_up.clone();
        let script = move |network: &Network, asked: &Asked| match answers.load(SeqCst) {
            true => honest(network, asked),
            false => Reply::Hang,
        };
        let (mesh, folder) = (
            Mesh::start(Network::new(4, left_ms), &[], script),
            tempdir().unwrap(),
        );
        let patience = Duration::from_millis(200);
        let (client, store) = (
            mesh.client.with_patience(patience),
            folder.path().join("store"),
        );
        let (fleet, _) = Fleet::open(&client, &store, [submitter_key()])
            .await
            .unwrap();
        let voting = fleet.vote_in(NOW, &[vote(0, 1)]).await.unwrap();
        tokio::time::sleep(2 * patience).await;
        is_up.store(gets_receipt, SeqCst);
        assert_eq!(voting.all().await[0].receipt.is_ok(), gets_receipt);
    }
}

#[tokio::test]
async fn nothing_is_signed_for_a_forgotten_epoch_and_open_epochs_are_not_forgotten() {
    let network = Network::new(4, 300_000).later_by(100);
    let (mesh, folder) = (
        Mesh::start(network, &[0, 1, 2, 3], honest),
        tempdir().unwrap(),
    );
    let (now, (fleet, _)) = (NOW.plus(100), open(&mesh, &folder).await.unwrap());
    for epoch in [NOW, now] {
        fleet.vote_in(epoch, &[vote(0, 1)]).await.unwrap();
    }
    fleet.forget_before(Epoch(u64::MAX)).await.unwrap();
    fleet.forget_before(Epoch(0)).await.unwrap();
    drop(fleet);

    let (fleet, _) = open(&mesh, &folder).await.unwrap();
    assert_eq!(fleet.saved(NOW).await.unwrap().len(), 0);
    assert_eq!(fleet.saved(now).await.unwrap().len(), 1);
    let again = cast(&fleet, NOW, vote(0, 2)).await;
    assert!(matches!(
        again,
        Err(VoteError::Unsigned(SignError::Forgotten(NOW)))
    ));
}

#[tokio::test]
async fn a_full_store_forgets_its_oldest_epochs_a_few_at_a_time_but_no_open_one() {
    let network = Network::new(4, 300_000).later_by(100);
    let (mesh, folder) = (
        Mesh::start(network, &[0, 1, 2, 3], honest),
        tempdir().unwrap(),
    );
    let (now, store) = (NOW.plus(100), folder.path().join("store"));
    let keeping = async |most| {
        let opening = Fleet::open_keeping(&mesh.client, &store, [submitter_key()], most);
        opening.await.unwrap().0
    };
    let kept = async |fleet: &Fleet| {
        let mut counts = Vec::new();
        for epoch in (0..6).map(|it| NOW.plus(it)).chain([now]) {
            counts.push(fleet.saved(epoch).await.unwrap().len());
        }
        counts
    };

    let fleet = keeping(9).await;
    for epoch in (0..6).map(|it| NOW.plus(it)) {
        fleet
            .vote_in(epoch, &[vote(0, 1), vote(1, 1)])
            .await
            .unwrap();
    }
    assert_eq!(kept(&fleet).await, [0, 0, 2, 2, 2, 2, 0]);
    let forgotten = fleet.outcomes(NOW.next()).await.unwrap_err();
    assert!(forgotten.to_string().contains("no longer keeps"));
    let unsigned = cast(&fleet, NOW.next(), vote(0, 1)).await;
    assert!(matches!(
        unsigned,
        Err(VoteError::Unsigned(SignError::Forgotten(_)))
    ));
    drop(fleet);

    let fleet = keeping(0).await;
    fleet.vote_in(now, &[vote(0, 1)]).await.unwrap();
    assert_eq!(kept(&fleet).await, [0, 0, 0, 2, 2, 2, 1]);
    for project in 1..6 {
        fleet.vote_in(now, &[vote(project, 1)]).await.unwrap();
    }
    assert_eq!(kept(&fleet).await, [0, 0, 0, 0, 0, 0, 6]);
}

#[tokio::test]
async fn a_store_that_is_in_use_or_is_not_ours_is_refused() {
    let [mesh, other] = [4, 7].map(|size| Mesh::start(Network::new(size, 300_000), &[], honest));
    let folder = tempdir().unwrap();
    let refusal = async |mesh| open(mesh, &folder).await.err().unwrap().to_string();
    let first = open(&mesh, &folder).await.unwrap();
    assert!(refusal(&mesh).await.contains("another fleet has it open"));
    drop(first);
    assert!(refusal(&other).await.contains("another network"));

    let (store, notes) = (folder.path().join("store"), "somebody's notes");
    std::fs::write(&store, notes).unwrap();
    assert!(refusal(&mesh).await.contains("cannot use"));
    assert_eq!(std::fs::read_to_string(store).unwrap(), notes);
}
