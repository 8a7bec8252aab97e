//! Every vote that a fleet has saved ends in a true report, whatever befalls it or its store.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use tempfile::{TempDir, tempdir};
use tidemark_client::{Fleet, SignError, Vote};
use tidemark_types::*;

use crate::fleet::{cast, honest, open, vote};
use crate::mesh::{Asked, Mesh, NOW, Network, Reply, submitter_key};

/// A mesh that follows `script` once the flag is set, and hangs until then.
fn waking(
    network: Network,
    script: impl Fn(&Network, &Asked) -> Reply + Send + Sync + 'static,
) -> (Mesh, Arc<AtomicBool>, TempDir) {
    let is_up = Arc::new(AtomicBool::new(false));
    let flag = is_up.clone();
    let mesh = Mesh::start(network, &[], move |network, asked| {
        match is_up.load(SeqCst) {
            true => script(network, asked),
            false => Reply::Hang,
        }
    });
    (mesh, flag, tempdir().unwrap())
}

/// Refuses every vote as too late, and answers for its fate like this.
fn too_late_and(fate: fn(&Network) -> Reply) -> impl Fn(&Network, &Asked) -> Reply {
    move |network, asked| match asked.route.starts_with("submissions/") {
        true => fate(network),
        false => Reply::answers([Err(RefusalCode::TooLate.into())]),
    }
}

fn healthy() -> (Mesh, TempDir) {
    (
        Mesh::start(Network::new(4, 300_000), &[], honest),
        tempdir().unwrap(),
    )
}

async fn resumed(mesh: &Mesh, folder: &TempDir) -> Vec<(Vote, bool)> {
    let (_fleet, resumed) = open(mesh, folder).await.unwrap();
    let ended = resumed.all().await.into_iter();
    ended.map(|it| (it.vote, it.receipt.is_ok())).collect()
}

#[tokio::test]
async fn a_vote_that_expired_while_the_fleet_was_down_is_reported_once() {
    let too_late = too_late_and(crate::fates::absent);
    let (mesh, is_up, folder) = waking(Network::new(4, 300_000), too_late);
    let (fleet, _) = open(&mesh, &folder).await.unwrap();
    fleet.vote_in(Epoch(0), &[vote(0, 1)]).await.unwrap();
    drop(fleet);
    is_up.store(true, SeqCst);
    assert_eq!(resumed(&mesh, &folder).await, [(vote(0, 1), false)]);
    assert_eq!(resumed(&mesh, &folder).await, []);
}

#[tokio::test]
async fn a_receipt_that_the_caller_had_not_dealt_with_is_reported_by_the_next_run() {
    let (mesh, folder) = healthy();
    let (fleet, _) = open(&mesh, &folder).await.unwrap();
    let mut voting = fleet.vote_in(NOW, &[vote(0, 1)]).await.unwrap();
    voting.next().await.unwrap().receipt.unwrap();
    drop(fleet);
    assert_eq!(resumed(&mesh, &folder).await, [(vote(0, 1), true)]);
    assert_eq!(resumed(&mesh, &folder).await, []);
}

#[tokio::test]
async fn a_client_holds_to_the_hash_in_its_fleets_store() {
    let (mesh, folder) = healthy();
    let (fleet, _) = open(&mesh, &folder).await.unwrap();
    cast(&fleet, NOW, vote(0, 1)).await.unwrap();
    drop(fleet);
    let store = folder.path().join("store");
    let (fleet, _) = Fleet::open(&mesh.client, &store, [submitter_key()])
        .await
        .unwrap();
    cast(&fleet, NOW, vote(0, 2)).await.unwrap_err();
    let sign = |hash| mesh.submitter().sign(ProjectId(0), NOW, Hash([hash; 32]));
    assert!(matches!(sign(2), Err(SignError::SecondHash { .. })));
    sign(1).unwrap();
}

#[tokio::test]
async fn a_hash_that_the_client_objected_to_is_not_signed_by_the_next_run() {
    let (mesh, folder) = healthy();
    mesh.submitter()
        .sign(ProjectId(0), NOW, Hash::ZERO)
        .unwrap();
    let store = folder.path().join("store");
    let (fleet, _) = Fleet::open(&mesh.client, &store, [submitter_key()])
        .await
        .unwrap();
    let _unread = fleet.vote_in(NOW, &[vote(0, 1)]).await.unwrap();
    drop(fleet);
    assert_eq!(resumed(&mesh, &folder).await, []);
}

/// By the clock that saved it, the vote's epoch had begun.
#[tokio::test]
async fn a_resumed_vote_is_sent_although_the_clock_has_gone_back() {
    let mesh = Mesh::start(Network::new(4, 300_000), &[], |network, asked| {
        let receipts = network.receipts(&asked.submit.submissions, NOW.plus(3));
        Reply::answers(receipts.into_iter().map(Ok))
    });
    let folder = tempdir().unwrap();
    drop(open(&mesh, &folder).await.unwrap());
    let database = redb::Database::open(folder.path().join("store")).unwrap();
    let change = database.begin_write().unwrap();
    let outbox = redb::TableDefinition::<u64, (u64, [u8; 32], &str, [u8; 32])>::new("waiting");
    let row = (NOW.0 + 3, submitter_key().public().0, "0", [1; 32]);
    change.open_table(outbox).unwrap().insert(0, row).unwrap();
    change.commit().unwrap();
    database.close().unwrap();
    assert_eq!(resumed(&mesh, &folder).await, [(vote(0, 1), true)]);
}

#[tokio::test]
async fn an_unreported_receipt_is_reported_although_its_key_has_been_removed() {
    let (mesh, folder) = healthy();
    let (fleet, _) = open(&mesh, &folder).await.unwrap();
    let mut voting = fleet.vote_in(NOW, &[vote(0, 1)]).await.unwrap();
    let receipt = voting.next().await.unwrap().receipt.unwrap();
    drop(fleet);
    let (_fleet, resumed) = Fleet::open(&mesh.client, &folder.path().join("store"), [])
        .await
        .unwrap();
    assert_eq!(resumed.all().await.remove(0).receipt.unwrap(), receipt);
}

#[tokio::test]
async fn a_run_that_reaches_no_server_leaves_an_old_vote_to_the_next() {
    let is_down = Arc::new(AtomicBool::new(true));
    let flag = is_down.clone();
    let (mesh, is_awake, folder) = waking(
        Network::new(4, 300_000).later_by(9),
        move |network, asked| match flag.load(SeqCst) {
            true => Reply::Body(502, String::new()),
            false => honest(network, asked),
        },
    );
    let (fleet, _) = open(&mesh, &folder).await.unwrap();
    let _unread = fleet.vote_in(NOW, &[vote(0, 1)]).await.unwrap();
    drop(fleet);
    is_awake.store(true, SeqCst);
    assert_eq!(resumed(&mesh, &folder).await, [(vote(0, 1), false)]);
    is_down.store(false, SeqCst);
    assert_eq!(resumed(&mesh, &folder).await, [(vote(0, 1), true)]);
}

#[tokio::test]
async fn reports_that_an_interrupted_wait_had_gathered_are_made_by_the_next_run() {
    let (mesh, folder) = healthy();
    let (fleet, _) = open(&mesh, &folder).await.unwrap();
    let mut voting = fleet.vote_in(NOW, &[vote(0, 1)]).await.unwrap();
    voting.all_into(&mut Vec::new()).await;
    drop((voting, fleet));
    assert_eq!(resumed(&mesh, &folder).await, [(vote(0, 1), true)]);
    assert_eq!(resumed(&mesh, &folder).await, []);
}

#[tokio::test]
async fn a_vote_that_counted_unheard_gets_its_receipt_after_the_late_window() {
    let too_late = too_late_and(crate::fates::backed);
    let (mesh, is_up, folder) = waking(Network::new(4, 300_000), too_late);
    let (fleet, _) = open(&mesh, &folder).await.unwrap();
    fleet.vote_in(Epoch(0), &[vote(0, 1)]).await.unwrap();
    drop(fleet);
    is_up.store(true, SeqCst);
    assert_eq!(resumed(&mesh, &folder).await, [(vote(0, 1), true)]);
}

#[tokio::test]
async fn a_stored_receipt_that_a_rescue_made_void_is_replaced() {
    let network = Network::new(4, 300_000);
    let (rescue, rescued) = network.rescued(network.chain(&[&[]])[0].header().clone());
    let (eras, is_rescued) = (rescued.genesis.clone(), Arc::new(AtomicBool::new(false)));
    let flag = is_rescued.clone();
    let mesh = Mesh::start(network, &[], move |network, asked| {
        match flag.load(SeqCst) {
            false => honest(network, asked),
            true if asked.route.starts_with("handovers") => Reply::json(&[&rescue]),
            true => honest(&rescued, asked),
        }
    });
    let folder = tempdir().unwrap();
    let (fleet, _) = open(&mesh, &folder).await.unwrap();
    let void = cast(&fleet, NOW, vote(0, 1)).await.unwrap();
    assert_eq!(void.verify(&eras), Err(Invalid::Replaced));
    drop(fleet);

    is_rescued.store(true, SeqCst);
    let (fleet, _) = open(&mesh, &folder).await.unwrap();
    assert_eq!(fleet.saved(NOW).await.unwrap()[0].receipt, None);
    let receipt = cast(&fleet, NOW, vote(0, 1)).await.unwrap();
    receipt.verify(&eras).unwrap();
    assert_eq!(fleet.saved(NOW).await.unwrap()[0].receipt, Some(receipt));
}

#[tokio::test]
async fn a_store_that_is_damaged_or_cut_short_is_refused() {
    let (mesh, _, folder) = waking(Network::new(4, 300_000), honest);
    let (fleet, _) = open(&mesh, &folder).await.unwrap();
    fleet.vote_in(NOW, &[vote(0, 0xab)]).await.unwrap();
    drop(fleet);
    let store = folder.path().join("store");
    let whole = std::fs::read(&store).unwrap();
    let (mut flipped, mut zeroed) = (whole.clone(), whole.clone());
    for at in (0..whole.len()).filter(|&at| whole[at..].starts_with(&[0xab; 32])) {
        flipped[at + 7] ^= 1;
        zeroed[at - at % 4096..][..4096].fill(0);
    }
    for damaged in [flipped, zeroed, Vec::new(), whole[..4096].into()] {
        std::fs::write(&store, damaged).unwrap();
        let refusal = open(&mesh, &folder).await.err().unwrap().to_string();
        assert!(refusal.contains(store.to_str().unwrap()), "{refusal}");
    }
}

/// The clock says that it is epoch 105, but the anchor log ends with epoch 8.
#[tokio::test]
async fn a_clock_that_is_ahead_of_the_anchor_log_makes_the_store_forget_no_open_epoch() {
    let (mesh, folder) = (crate::fleet::anchored_up_to(8, &[]), tempdir().unwrap());
    let (fleet, _) = open(&mesh, &folder).await.unwrap();
    for epoch in [Epoch(4), Epoch(5)] {
        cast(&fleet, epoch, vote(0, 1)).await.unwrap();
    }
    fleet.forget_before(Epoch(100)).await.unwrap();
    assert_eq!(fleet.saved(Epoch(4)).await.unwrap().len(), 0);
    assert_eq!(fleet.saved(Epoch(5)).await.unwrap().len(), 1);
    cast(&fleet, Epoch(9), vote(0, 1)).await.unwrap();
}

#[tokio::test]
async fn a_store_that_a_fast_clock_locked_takes_every_epoch_that_began_after_its_last_use() {
    let (mesh, folder) = healthy();
    drop(open(&mesh, &folder).await.unwrap());
    let store = folder.path().join("store");
    let database = redb::Database::open(&store).unwrap();
    let (change, floor) = (
        database.begin_write().unwrap(),
        redb::TableDefinition::<(), u64>::new("floor"),
    );
    change.open_table(floor).unwrap().insert((), 9000).unwrap();
    change.commit().unwrap();
    database.close().unwrap();
    let an_epoch_ago = std::time::SystemTime::now() - std::time::Duration::from_mins(10);
    std::fs::File::open(&store)
        .unwrap()
        .set_modified(an_epoch_ago)
        .unwrap();

    let (fleet, _) = open(&mesh, &folder).await.unwrap();
    cast(&fleet, NOW, vote(0, 1)).await.unwrap();
    let refusal = cast(&fleet, NOW.minus(1), vote(0, 1)).await.unwrap_err();
    assert!(refusal.to_string().contains("forgotten"), "{refusal}");
}

/// The release of `30db6329` wrote this store, and was killed. Its vote on project 0 has a receipt,
/// that on project 1 has none, and that on `later` was still to be looked up.
#[tokio::test]
async fn a_store_of_the_format_fleet_1_opens_whole() {
    let saved = std::path::Path::new("tests/many_keys/fleet-1");
    let (mesh, folder) = healthy();
    let store = folder.path().join("store");
    std::fs::copy(saved.join("votes.redb"), &store).unwrap();
    // These servers are another network's, so they give no usable answer.
    let url = String::from(mesh.client.anchor().url());
    let directory = tidemark_client::Directory {
        genesis: saved.join("genesis.json"),
        validators: vec![url.clone(); 4],
        anchor: url,
        newcomers: Default::default(),
    };
    let client = tidemark_client::Client::open(&directory).unwrap();
    // Without their key, the votes are not sent.
    let (fleet, resumed) = Fleet::open(&client, &store, []).await.unwrap();
    let mut resumed = resumed.all().await;
    resumed.sort_by(|a, b| b.vote.project.cmp(&a.vote.project));
    let given = Vec::from_iter(resumed.iter().map(|it| (&*it.vote.project, it.vote.hash)));
    assert_eq!(given, [("later", Hash([1; 32])), ("1", Hash([1; 32]))]);
    let votes = fleet.saved(resumed[0].epoch).await.unwrap();
    let votes = Vec::from_iter(
        votes
            .iter()
            .map(|it| (it.claim.project.0, it.receipt.is_some())),
    );
    assert_eq!(votes, [(0, true), (1, false)]);
}
