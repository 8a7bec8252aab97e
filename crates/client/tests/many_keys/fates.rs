//! A fleet says of a vote only what it knows.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tempfile::{TempDir, tempdir};
use tidemark_client::{Failure, VoteError};
use tidemark_types::api::{
    ClaimProof, FateReply, OutcomesReply, OutcomesRequest, Problem, RequestCode,
};
use tidemark_types::*;
use tokio::task::spawn_blocking;

use crate::fleet::{cast, open, vote};
use crate::mesh::{Asked, Mesh, NOW, Network, Reply};

/// The claim of `vote(0, 1)` in an epoch whose late window has closed.
const OLD: Claim = Claim {
    project: ProjectId(0),
    epoch: Epoch(0),
    submitter: SubmitterId(0),
    hash: Hash([1; 32]),
};

type Script = fn(&Network) -> Reply;

fn proving(fate: Fate, batches: &[FinalBatch]) -> Reply {
    Reply::json(&FateReply {
        claim: OLD,
        fate,
        held: false,
        proofs: (batches.iter().filter_map(|it| FateProof::new(it, &OLD))).collect(),
    })
}

pub fn backed(network: &Network) -> Reply {
    proving(Fate::Backed, &network.chain(&[&[OLD]]))
}

pub fn absent(network: &Network) -> Reply {
    proving(Fate::Absent, &network.chain(&[&[][..]; 5]))
}

fn cannot_tell(_: &Network) -> Reply {
    proving(Fate::Unknown, &[])
}

pub fn not_kept(_: &Network) -> Reply {
    Reply::problem(&Problem::new(RequestCode::NotKept, "deleted"))
}

/// A fleet has sent [`OLD`], and stopped before any answer. Now the mesh refuses that vote.
struct Unheard {
    mesh: Mesh,
    folder: TempDir,
    fate: Arc<Mutex<Option<Script>>>,
}

impl Unheard {
    async fn new() -> Self {
        Self::refused_as(RefusalCode::TooLate, 1).await
    }

    /// The anchor log has so many batches.
    async fn refused_as(code: RefusalCode, anchored: u64) -> Self {
        let (fate, folder) = (Arc::new(Mutex::new(None::<Script>)), tempdir().unwrap());
        let told = fate.clone();
        let script = move |network: &Network, asked: &Asked| match *told.lock() {
            None => Reply::Hang,
            Some(fate) if asked.route.starts_with("submissions/") => fate(network),
            Some(_) if asked.route.starts_with("handovers") => Reply::Body(200, "[]".into()),
            Some(_) if asked.route.starts_with("batches") => {
                let mut header = network.chain(&[&[]])[0].header().clone();
                (header.epoch, header.schedule.open[2].epoch) = (Epoch(anchored - 1), NOW);
                Reply::json(&api::BatchReply::new(network.sign(header), None))
            }
            Some(_) => Reply::answers([Err(code.into())]),
        };
        let mesh = Mesh::start(Network::new(4, 300_000), &[], script);
        let (fleet, _) = open(&mesh, &folder).await.unwrap();
        let _unread = fleet.vote_in(OLD.epoch, &[vote(0, 1)]).await.unwrap();
        drop(fleet);
        Self { mesh, folder, fate }
    }

    /// What another run reports.
    async fn resume(&self, fate: Script) -> Vec<Result<Receipt, VoteError>> {
        *self.fate.lock() = Some(fate);
        let (_fleet, resumed) = open(&self.mesh, &self.folder).await.unwrap();
        Vec::from_iter(resumed.all().await.into_iter().map(|it| it.receipt))
    }
}

fn is_left_open(report: &Result<Receipt, VoteError>) -> bool {
    (report.as_ref()).is_err_and(|it| it.to_string().starts_with("it may have"))
}

#[tokio::test]
async fn a_vote_whose_fate_nobody_proves_yet_is_not_called_too_late_and_gets_its_receipt_later() {
    let unheard = Unheard::new().await;
    let reports = unheard.resume(cannot_tell).await;
    assert!(is_left_open(&reports[0]), "{reports:?}");
    assert!(matches!(unheard.resume(backed).await[..], [Ok(_)]));
    assert!(unheard.resume(backed).await.is_empty());
}

#[tokio::test]
async fn a_vote_whose_batch_is_deleted_is_reported_as_unknown_once() {
    let unheard = Unheard::new().await;
    let reports = unheard.resume(not_kept).await;
    assert!(is_left_open(&reports[0]), "{reports:?}");
    assert!(unheard.resume(not_kept).await.is_empty());
}

#[tokio::test]
async fn a_vote_that_is_given_again_is_too_late_only_if_it_is_proved_absent() {
    let unheard = Unheard::new().await;
    unheard.resume(not_kept).await;
    let (fleet, _) = open(&unheard.mesh, &unheard.folder).await.unwrap();
    let again = async |fate: Script| {
        *unheard.fate.lock() = Some(fate);
        cast(&fleet, OLD.epoch, vote(0, 1)).await
    };
    assert!(is_left_open(&again(not_kept).await));
    assert!(matches!(
        again(absent).await,
        Err(VoteError::NoReceipt(Failure::Refused(_)))
    ));
    again(backed).await.unwrap();
}

/// The servers have only the first batch, which lists only the first claim.
#[tokio::test]
async fn a_fate_that_cannot_be_proved_hides_no_other() {
    let mesh = Mesh::start(Network::new(4, 300_000), &[], |network, asked| {
        let batch = &network.chain(&[&[OLD]])[0];
        let prove = |claim: &Claim| vec![ClaimProof::new(batch, claim).unwrap().0];
        match &decode::<OutcomesRequest>(&asked.body) {
            Ok(it) if it.wait_for == Some(OLD.epoch) => Reply::Binary(encode(&OutcomesReply {
                batches: vec![batch.signed.clone()],
                proofs: it.claims.iter().map(prove).collect(),
            })),
            _ => not_kept(network),
        }
    });
    let folder = tempdir().unwrap();
    let (fleet, _) = open(&mesh, &folder).await.unwrap();
    let (project, epoch) = (ProjectId(1), Epoch(1));
    let claims = [OLD, Claim { project, ..OLD }, Claim { epoch, ..OLD }];
    let fates = fleet.each_fate(&claims).await;
    assert!(matches!(fates[..], [Ok(Fate::Backed), Err(_), Err(_)]));
    fleet.fates(&claims).await.unwrap_err();
}

#[tokio::test]
async fn a_vote_that_is_given_to_a_closed_fleet_fails_without_a_panic() {
    let Unheard { mesh, folder, .. } = &Unheard::new().await;
    let (fleet, _) = open(mesh, folder).await.unwrap();
    fleet.close();
    for _ in 0..2 {
        let late = fleet.vote_in(NOW, &[vote(0, 1)]).await;
        assert!(late.is_err_and(|it| it.to_string().contains("closed")));
    }
}

/// Makes a store as `30db6329` left it after an outage, with an unanswered vote in each of so many epochs.
async fn leave_unanswered(mesh: &Mesh, folder: &TempDir, epochs: u64) {
    type Table<V> = redb::TableDefinition<'static, (u64, u32, u32), V>;
    drop(open(mesh, folder).await.unwrap());
    let database = redb::Database::open(folder.path().join("store")).unwrap();
    let change = database.begin_write().unwrap();
    let mut votes = (change.open_table(Table::<([u8; 32], [u8; 32])>::new("votes"))).unwrap();
    let mut unanswered = change.open_table(Table::<&str>::new("unanswered")).unwrap();
    for place in (0..epochs).map(|epoch| (epoch, 0, 0)) {
        (votes.insert(place, (OLD.hash.0, vote(0, 1).key.0))).unwrap();
        unanswered.insert(place, "0").unwrap();
    }
    drop((votes, unanswered));
    change.commit().unwrap();
    database.close().unwrap();
}

/// No read of a fate is answered, so the requests that have come are all under way.
#[tokio::test]
async fn a_large_fleet_asks_for_its_old_votes_fates_a_few_at_a_time() {
    let network = Network::new(4, 300_000).later_by(3000);
    let mesh = Mesh::start(
        network,
        &[],
        |_, asked| match &asked.submit.submissions[..] {
            [] => Reply::Hang,
            sent => Reply::answers(sent.iter().map(|_| Err(RefusalCode::TooLate.into()))),
        },
    );
    let folder = tempdir().unwrap();
    leave_unanswered(&mesh, &folder, 3000).await;
    let _running = open(&mesh, &folder).await.unwrap();
    let fates = || {
        let routes = mesh.log().into_iter().map(|it| it.route);
        BTreeSet::from_iter(routes.filter(|it| it.starts_with("submissions/"))).len()
    };
    // While blocking work is under way a paused clock stands still, so no read times out.
    tokio::time::pause();
    let (_busy, ended) = std::sync::mpsc::channel::<()>();
    spawn_blocking(move || ended.recv());
    let moment = || spawn_blocking(|| std::thread::sleep(Duration::from_millis(200)));
    while fates() < 128 {
        tokio::time::advance(Duration::from_millis(20)).await;
        moment().await.unwrap();
    }
    moment().await.unwrap();
    let sent = mesh.log().into_iter().flat_map(|it| it.submit.submissions);
    assert_eq!(fates(), 128);
    assert!(BTreeSet::from_iter(sent.map(|it| it.claim)).len() <= 1024);
}

#[tokio::test]
async fn a_vote_whose_anchored_batches_have_lost_their_entries_is_reported_as_unknown_once() {
    let unheard = Unheard::refused_as(RefusalCode::TooLate, 5).await;
    assert!(is_left_open(&unheard.resume(cannot_tell).await[0]));
    assert!(unheard.resume(cannot_tell).await.is_empty());
}

#[tokio::test]
async fn a_vote_that_counted_unheard_gets_its_receipt_although_its_key_has_been_revoked() {
    let unheard = Unheard::refused_as(RefusalCode::Revoked, 5).await;
    let reports = unheard.resume(backed).await;
    assert!(matches!(reports[..], [Ok(_)]), "{reports:?}");
}
