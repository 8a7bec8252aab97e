//! What a fleet remembers from one run to the next, and how long it insists.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use tempfile::{TempDir, tempdir};
use tidemark_client::{Fleet, SavedVote, SignError, Vote, VoteError, Voting};
use tidemark_types::api::{Problem, RequestCode};
use tidemark_types::*;

use crate::history::{batch, entry, serve};
use crate::mesh::{ANCHOR, Asked, Mesh, NOW, Network, Reply, submitter_key};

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
        newcomers: Default::default(),
    };
    let genesis = mesh.client.genesis().clone();
    let client = tidemark_client::Client::new(genesis, &directory, Default::default())?;
    Fleet::open(&client, &folder.path().join("store"), [submitter_key()]).await
}

pub fn vote(project: u32, hash: u8) -> Vote {
    Vote {
        key: submitter_key().public(),
        project: project.to_string(),
        hash: Hash([hash; 32]),
    }
}

pub async fn cast(fleet: &Fleet, epoch: Epoch, vote: Vote) -> Result<Receipt, VoteError> {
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
async fn a_repeated_vote_is_signed_once_and_reported_each_time() {
    let mesh = Mesh::start(Network::new(4, 300_000), &[], honest);
    let folder = tempdir().unwrap();
    let (fleet, _) = open(&mesh, &folder).await.unwrap();
    let projects = [1, 0, 1, 1, 0];
    let voting = fleet.vote_in(NOW, &projects.map(|it| vote(it, 1))).await;
    let ended = voting.unwrap().all().await.into_iter();
    let receipted = ended.map(|it| it.receipt.unwrap().claim().project.0);
    assert_eq!(Vec::from_iter(receipted), projects);
    assert!(mesh.log().iter().all(|it| it.submit.submissions.len() <= 2));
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
async fn a_vote_outlasts_the_clients_patience_until_its_late_window_ends() {
    for (age, gets_receipt) in [(0, true), (1, true), (4, true), (5, false)] {
        let is_up = Arc::new(AtomicBool::new(false));
        let answers = is_up.clone();
        let script = move |network: &Network, asked: &Asked| match answers.load(SeqCst) {
            true => honest(network, asked),
            false => Reply::Hang,
        };
        let (mesh, folder) = (
            Mesh::start(Network::new(4, 300_000).later_by(age), &[], script),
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

/// A mesh in epoch 105 whose batches list every vote on projects 0 and 1, and whose log ends with `last`.
pub fn anchored_up_to(last: usize, dead: &[usize]) -> Mesh {
    let network = Network::new(4, 300_000).later_by(100);
    let batches =
        Vec::from_iter((0..105).map(|it| batch(&network, it, both_listed(it)).to_bytes()));
    Mesh::start(network, dead, move |network, asked| match asked.server {
        ANCHOR => serve(&batches[..=last], asked),
        _ if asked.submit.submissions.is_empty() => serve(&batches, asked),
        _ => {
            let submissions = &asked.submit.submissions;
            let receipts = network.receipts(submissions, submissions[0].claim.epoch);
            Reply::answers(receipts.into_iter().map(Ok))
        }
    })
}

#[tokio::test]
async fn a_full_store_keeps_the_receipts_whose_batches_are_not_anchored() {
    let (mesh, folder) = (anchored_up_to(8, &[]), tempdir().unwrap());
    let fleet = keeping(&mesh, &folder, u64::MAX).await;
    for epoch in [4, 9] {
        get_receipt(&fleet, epoch, 0).await;
    }
    drop(fleet);
    let fleet = keeping(&mesh, &folder, 0).await;
    assert_eq!(left_after(&fleet, &mesh, 4, &[9]).await, [[0]]);
    // Each vote wakes the tidying, which asks the log again.
    let is_look = |it: &&Asked| it.server == ANCHOR && it.route.starts_with("batches/latest");
    while mesh.log().iter().filter(is_look).count() < 10 {
        get_receipt(&fleet, 9, 0).await;
    }
}

#[tokio::test]
async fn nothing_is_signed_for_a_forgotten_epoch_and_open_epochs_are_not_forgotten() {
    let (mesh, folder) = (anchored_up_to(104, &[0, 1, 2, 3]), tempdir().unwrap());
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

/// A mesh that promises each vote a place in its own epoch's batch, or for project 2 in the next.
/// Its validator 0 claims to have kept every promise.
fn mesh_that_lists(entries: fn(u64) -> Option<Vec<Entry>>) -> Mesh {
    let network = Network::new(4, 300_000).later_by(100);
    let (mut real, mut forged) = (Vec::new(), Vec::new());
    for epoch in 0..10 {
        let batch = batch(&network, epoch, entries(epoch).unwrap_or_default());
        real.push(batch.to_bytes());
        let entries = both_listed(epoch).into_iter().collect();
        forged.push(FinalBatch { entries, ..batch }.to_bytes());
    }
    Mesh::start(network, &[], move |network, asked| {
        let promise = |it: &Submission| {
            let deadline = it.claim.epoch.plus((it.claim.project.0 == 2).into());
            Ok(network.receipts(&[*it], deadline).remove(0))
        };
        let mut numbers = asked.route.split(['/', '?']).flat_map(str::parse);
        match &asked.submit.submissions[..] {
            [] if numbers.any(|epoch| entries(epoch).is_none()) => {
                Reply::problem(&Problem::new(RequestCode::NotKept, "deleted"))
            }
            [] => serve(if asked.server == 0 { &forged } else { &real }, asked),
            submissions => Reply::answers(submissions.iter().map(promise)),
        }
    })
}

pub fn both_listed(epoch: u64) -> Vec<Entry> {
    Vec::from([0, 1].map(|project| entry(0, project, epoch, 1, Listing::Counted)))
}

pub async fn keeping(mesh: &Mesh, folder: &TempDir, most: u64) -> Fleet {
    let store = folder.path().join("store");
    let opening = Fleet::open_keeping(&mesh.client, &store, [submitter_key()], most);
    opening.await.unwrap().0
}

/// The projects of each epoch's saved receipts, once epoch `gone` has none.
pub async fn left_after(fleet: &Fleet, mesh: &Mesh, gone: u64, epochs: &[u64]) -> Vec<Vec<u32>> {
    let deletion = async {
        while !fleet.saved(Epoch(gone)).await.unwrap().is_empty() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    (tokio::time::timeout(Duration::from_secs(120), deletion).await).unwrap();
    let project = |saved: SavedVote| {
        let receipt = saved.receipt.unwrap();
        receipt.verify(mesh.client.genesis()).unwrap();
        receipt.claim().project.0
    };
    let mut left = Vec::new();
    for &epoch in epochs {
        let saved = fleet.saved(Epoch(epoch)).await.unwrap();
        left.push(saved.into_iter().map(project).collect());
    }
    left
}

/// A fleet tries a vote only once after its late window, which a starved machine may not allow for.
pub async fn get_receipt(fleet: &Fleet, epoch: u64, project: u32) {
    while let Err(why) = cast(fleet, Epoch(epoch), vote(project, 1)).await {
        assert!(matches!(why, VoteError::Undecided(_)), "{why}");
    }
}

#[tokio::test]
async fn a_full_store_forgets_its_oldest_epochs_but_no_open_one() {
    let (mesh, folder) = (
        mesh_that_lists(|it| Some(both_listed(it))),
        tempdir().unwrap(),
    );
    let (fleet, Epoch(now)) = (keeping(&mesh, &folder, 9).await, NOW.plus(100));
    for epoch in 0..6 {
        for project in 0..2 {
            get_receipt(&fleet, epoch, project).await;
        }
    }
    let left = left_after(&fleet, &mesh, 1, &[0, 1, 2, 3, 4, 5]).await;
    assert_eq!(
        Vec::from_iter(left.iter().map(Vec::len)),
        [0, 0, 2, 2, 2, 2]
    );
    let forgotten = fleet.outcomes(Epoch(1)).await.unwrap_err();
    assert!(forgotten.to_string().contains("no longer keeps"));
    let unsigned = cast(&fleet, Epoch(1), vote(0, 2)).await;
    assert!(matches!(
        unsigned,
        Err(VoteError::Unsigned(SignError::Forgotten(_)))
    ));
    get_receipt(&fleet, now, 0).await;
    drop(fleet);

    let fleet = keeping(&mesh, &folder, 0).await;
    assert_eq!(left_after(&fleet, &mesh, 5, &[now]).await, [[0]]);
    get_receipt(&fleet, now, 1).await;
    assert_eq!(left_after(&fleet, &mesh, 5, &[now]).await, [[0, 1]]);
}

#[tokio::test]
async fn a_full_store_keeps_each_receipt_that_no_verified_batch_has_honoured() {
    let entries = |epoch| {
        let mut entries = both_listed(epoch);
        match epoch {
            // One vote is dropped, and one is put off until it no longer counts.
            0 | 1 => _ = entries.pop(),
            2 => entries.extend([1, 2].map(|project| entry(0, project, 1, 1, Listing::Late))),
            3 => return None,
            _ => {}
        }
        Some(entries)
    };
    let (mesh, folder) = (mesh_that_lists(entries), tempdir().unwrap());
    let (fleet, epochs) = (keeping(&mesh, &folder, u64::MAX).await, [0, 1, 2, 3, 4, 5]);
    get_receipt(&fleet, 1, 2).await;
    for epoch in epochs {
        for project in 0..2 {
            get_receipt(&fleet, epoch, project).await;
        }
    }
    drop(fleet);

    // The evidence takes no room from the latest votes, and outlasts a second check.
    for (most, gone, latest) in [(2, 4, vec![0, 1]), (0, 5, vec![])] {
        let fleet = keeping(&mesh, &folder, most).await;
        assert_eq!(
            left_after(&fleet, &mesh, gone, &epochs).await,
            [vec![1], vec![1], vec![], vec![0, 1], vec![], latest]
        );
    }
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

#[tokio::test]
async fn an_epoch_whose_batch_was_out_of_reach_is_tidied_after_the_outage() {
    let (network, is_up) = (
        Network::new(4, 300_000).later_by(100),
        Arc::new(AtomicBool::new(false)),
    );
    let batches = Vec::from_iter((0..10).map(|it| batch(&network, it, both_listed(it)).to_bytes()));
    let answers = is_up.clone();
    let mesh = Mesh::start(network, &[], move |network, asked| match &*asked.route {
        "submissions" => honest(network, asked),
        route if route.starts_with("batches/5") && !answers.load(SeqCst) => {
            Reply::Body(502, String::new())
        }
        _ => serve(&batches, asked),
    });
    let (folder, patience) = (tempdir().unwrap(), Duration::from_millis(500));
    // A fleet with no room would tidy the vote away if its first try timed out.
    get_receipt(&keeping(&mesh, &folder, u64::MAX).await, 5, 0).await;
    let (client, store) = (
        mesh.client.with_patience(patience),
        folder.path().join("store"),
    );
    let (fleet, _) = Fleet::open_keeping(&client, &store, [submitter_key()], 0)
        .await
        .unwrap();
    tokio::time::sleep(4 * patience).await;
    assert_eq!(fleet.saved(NOW).await.unwrap().len(), 1);
    is_up.store(true, SeqCst);
    // Each call wakes the tidying.
    let waking = async {
        while fleet.vote_in(NOW, &[]).await.is_ok() {
            tokio::time::sleep(patience).await;
        }
    };
    tokio::select! {
        () = waking => panic!("the store failed"),
        _ = left_after(&fleet, &mesh, 5, &[]) => {}
    }
}

#[tokio::test]
async fn a_deleted_batch_does_not_hold_the_tidying_up_however_patient_the_client_is() {
    let (mut mesh, folder) = (
        mesh_that_lists(|it| (it > 0).then(|| both_listed(it))),
        tempdir().unwrap(),
    );
    mesh.client = mesh.client.with_patience(Duration::from_hours(1));
    let fleet = keeping(&mesh, &folder, u64::MAX).await;
    for epoch in [0, 1] {
        get_receipt(&fleet, epoch, 0).await;
    }
    drop(fleet);
    let fleet = keeping(&mesh, &folder, 0).await;
    assert_eq!(left_after(&fleet, &mesh, 1, &[0]).await, [[0]]);
}

/// The servers keep 8 epochs, and the store has room for 12. The vote of epoch 30 is dropped.
#[tokio::test]
async fn a_store_that_keeps_more_epochs_than_the_servers_stops_growing_but_keeps_its_evidence() {
    let network = Network::new(4, 300_000).later_by(100);
    let listed = |it| if it == 30 { vec![] } else { both_listed(it) };
    let batches = Vec::from_iter((0..50).map(|it| batch(&network, it, listed(it)).to_bytes()));
    let last = Arc::new(AtomicUsize::new(0));
    let told = last.clone();
    let mesh = Mesh::start(network, &[], move |network, asked| {
        let (last, sent) = (told.load(SeqCst), &asked.submit.submissions);
        let mut epochs = asked.route.split(['/', '?']).flat_map(str::parse::<usize>);
        match sent.first() {
            Some(it) => Reply::answers(network.receipts(sent, it.claim.epoch).into_iter().map(Ok)),
            None if epochs.any(|it| it + 8 <= last) => crate::fates::not_kept(network),
            None => serve(&batches[..=last], asked),
        }
    });
    let folder = tempdir().unwrap();
    let fleet = keeping(&mesh, &folder, 12).await;
    let voting = async {
        for epoch in 0..50 {
            last.store(epoch as usize, SeqCst);
            get_receipt(&fleet, epoch, 0).await;
            let settled = format!("batches/{}/binary", epoch.saturating_sub(4));
            // Each vote wakes the tidying.
            while epoch > 12 && !mesh.log().iter().any(|it| it.route.starts_with(&settled)) {
                get_receipt(&fleet, epoch, 0).await;
            }
        }
    };
    (tokio::time::timeout(Duration::from_secs(100), voting).await).unwrap();
    let left = left_after(&fleet, &mesh, 35, &[20, 29, 30, 31, 40]).await;
    assert_eq!(left, [vec![], vec![], vec![0], vec![], vec![0]]);
}

#[tokio::test]
async fn a_run_that_ends_at_once_can_first_wait_for_its_store_to_be_tidied() {
    let (mesh, folder) = (anchored_up_to(8, &[]), tempdir().unwrap());
    get_receipt(&keeping(&mesh, &folder, u64::MAX).await, 4, 0).await;
    // A fleet takes only a quick look at the anchor log, which a starved machine may miss.
    for _ in 0..50 {
        let fleet = keeping(&mesh, &folder, 0).await;
        fleet.finish_tidying().await;
        let left = fleet.saved(Epoch(4)).await.unwrap();
        fleet.close();
        fleet.finish_tidying().await;
        if left.is_empty() {
            return;
        }
    }
    panic!("no run has deleted the vote");
}

#[tokio::test]
async fn a_receipt_that_was_found_in_the_background_is_reported_after_tidying_and_pruning() {
    static STAGE: AtomicUsize = AtomicUsize::new(0);
    let network = Network::new(4, 300_000);
    let batches = Vec::from_iter((0..5).map(|it| batch(&network, it, both_listed(it)).to_bytes()));
    let mesh = Mesh::start(network, &[], move |network, asked| {
        match (STAGE.load(SeqCst), asked.route.starts_with("submissions/")) {
            (1, true) => crate::fates::backed(network),
            (2, true) => crate::fates::not_kept(network),
            (2, false) => serve(&batches, asked),
            _ => Reply::Body(502, String::new()),
        }
    });
    let folder = tempdir().unwrap();
    let fleet = keeping(&mesh, &folder, 0).await;
    cast(&fleet, Epoch(0), vote(0, 1)).await.unwrap_err();
    STAGE.store(1, SeqCst);
    while fleet.saved(Epoch(0)).await.unwrap()[0].receipt.is_none() {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    STAGE.store(2, SeqCst);
    // A starved machine may miss its quick look at the anchor log.
    for _ in 0..50 {
        fleet.finish_tidying().await;
    }
    drop(fleet);
    let (_fleet, resumed) = open(&mesh, &folder).await.unwrap();
    let report = resumed.all().await.remove(0);
    report.receipt.expect("the receipt was deleted unreported");
}
