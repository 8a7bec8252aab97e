//! A fleet says of a vote only what it knows.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::Mutex;
use tempfile::{TempDir, tempdir};
use tidemark_client::{Failure, Fleet, VoteError};
use tidemark_types::api::{
    ClaimProof, FateReply, OutcomesReply, OutcomesRequest, Problem, RequestCode,
};
use tidemark_types::*;
use tokio::task::spawn_blocking;

use crate::fleet::{cast, open, vote};
use crate::mesh::{Asked, Mesh, NOW, Network, Reply, submitter_key};

/// The claim of `vote(0, 1)` in an epoch whose late window has closed.
pub const OLD: Claim = Claim {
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

/// There has been no handover, and there are so many batches.
fn news(network: &Network, asked: &Asked, batches: u64) -> Reply {
    if asked.route.starts_with("handovers") {
        return Reply::Body(200, "[]".into());
    }
    let mut header = network.chain(&[&[]])[0].header().clone();
    (header.epoch, header.schedule.open[2].epoch) = (Epoch(batches - 1), NOW);
    Reply::json(&api::BatchReply::new(network.sign(header), None))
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
            Some(_) if asked.route != "submissions" => news(network, asked, anchored),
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

/// Makes a store as `30db6329` left it after an outage, with these claims of these keys unanswered.
pub async fn leave_unanswered(
    mesh: &Mesh,
    folder: &TempDir,
    claims: impl IntoIterator<Item = (PublicKey, Claim)>,
) {
    type Table<V> = redb::TableDefinition<'static, (u64, u32, u32), V>;
    drop(open(mesh, folder).await.unwrap());
    let database = redb::Database::open(folder.path().join("store")).unwrap();
    let change = database.begin_write().unwrap();
    let mut votes = (change.open_table(Table::<([u8; 32], [u8; 32])>::new("votes"))).unwrap();
    let mut unanswered = change.open_table(Table::<&str>::new("unanswered")).unwrap();
    for (key, claim) in claims {
        let place = (claim.epoch.0, claim.submitter.0, claim.project.0);
        (votes.insert(place, (claim.hash.0, key.0))).unwrap();
        unanswered
            .insert(place, &*claim.project.to_string())
            .unwrap();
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
    let (key, epochs) = (vote(0, 1).key, (0..3000).map(Epoch));
    leave_unanswered(
        &mesh,
        &folder,
        epochs.map(|epoch| (key, Claim { epoch, ..OLD })),
    )
    .await;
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

fn silence(_: &Network) -> Reply {
    Reply::Body(502, String::new())
}

fn no_quorum(_: &Network) -> Reply {
    Reply::answers([Err(RefusalCode::NoQuorum.retry_after(100))])
}

/// A running fleet, whose only try of [`OLD`] has met with this answer while nobody could tell its fate.
async fn failed_by(answer: Script) -> (Unheard, Fleet) {
    let fate = Arc::new(Mutex::new(Some(cannot_tell as Script)));
    let told = fate.clone();
    let script = move |network: &Network, asked: &Asked| match &*asked.route {
        "submissions" => answer(network),
        route if route.starts_with("submissions/") => told.lock().unwrap()(network),
        _ => silence(network),
    };
    let mesh = Mesh::start(Network::new(4, 300_000), &[], script);
    let client = mesh.client.with_patience(Duration::from_millis(500));
    let folder = tempdir().unwrap();
    let opening = Fleet::open(&client, &folder.path().join("store"), [submitter_key()]).await;
    let (fleet, _) = opening.unwrap();
    let report = cast(&fleet, OLD.epoch, vote(0, 1)).await;
    assert!(matches!(report, Err(VoteError::Undecided(_))), "{report:?}");
    (Unheard { mesh, folder, fate }, fleet)
}

/// What the first run without keys reports that does not leave its vote undecided.
async fn decided_without_the_key(unheard: &Unheard) -> Result<Receipt, VoteError> {
    loop {
        let store = unheard.folder.path().join("store");
        let (_fleet, resumed) = Fleet::open(&unheard.mesh.client, &store, []).await.unwrap();
        match resumed.all().await.remove(0).receipt {
            // Its look for the fate is short, and a starved machine may need another.
            Err(VoteError::Undecided(_)) => {}
            report => return report,
        }
    }
}

#[tokio::test]
async fn a_running_fleet_gets_the_receipt_of_a_counted_vote_once_an_outage_is_over() {
    for answer in [silence, no_quorum] {
        let (unheard, fleet) = failed_by(answer).await;
        *unheard.fate.lock() = Some(backed);
        while fleet.saved(OLD.epoch).await.unwrap()[0].receipt.is_none() {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        drop(fleet);
        assert!(matches!(unheard.resume(not_kept).await[..], [Ok(_)]));
        assert!(unheard.resume(not_kept).await.is_empty());
    }
}

#[tokio::test]
async fn a_vote_that_an_outage_left_undecided_gets_its_receipt_from_a_run_that_lacks_its_key() {
    let (unheard, fleet) = failed_by(silence).await;
    drop(fleet);
    *unheard.fate.lock() = Some(backed);
    decided_without_the_key(&unheard).await.unwrap();
}

/// Only the second vote was counted, which the servers tell once two rounds have passed with no question about the first.
#[tokio::test]
async fn a_running_fleet_spares_the_next_run_the_votes_that_turn_out_to_be_absent() {
    let counted = Claim {
        project: ProjectId(1),
        ..OLD
    };
    let (is_up, asked_since) = (Arc::new(AtomicBool::new(false)), AtomicUsize::new(0));
    let flag = is_up.clone();
    let mesh = Mesh::start(
        Network::new(4, 300_000),
        &[],
        move |network, asked| match asked.route.strip_prefix("submissions/0/") {
            _ if !flag.load(SeqCst) => silence(network),
            Some(rest) if rest.starts_with('0') => {
                asked_since.store(0, SeqCst);
                absent(network)
            }
            Some(_) if asked_since.fetch_add(1, SeqCst) >= 8 => Reply::json(&FateReply {
                claim: counted,
                fate: Fate::Backed,
                held: false,
                proofs: Vec::from_iter(FateProof::new(&network.chain(&[&[counted]])[0], &counted)),
            }),
            _ => silence(network),
        },
    );
    let (folder, client) = (
        tempdir().unwrap(),
        mesh.client.with_patience(Duration::from_millis(500)),
    );
    let opening = Fleet::open(&client, &folder.path().join("store"), [submitter_key()]).await;
    let (fleet, _) = opening.unwrap();
    for project in [0, 1] {
        assert!(is_left_open(
            &cast(&fleet, OLD.epoch, vote(project, 1)).await
        ));
    }
    is_up.store(true, SeqCst);
    while fleet.saved(OLD.epoch).await.unwrap()[1].receipt.is_none() {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    drop(fleet);
    let (_fleet, resumed) = open(&mesh, &folder).await.unwrap();
    let reports = resumed
        .all()
        .await
        .into_iter()
        .map(|it| (it.vote, it.receipt.is_ok()));
    assert_eq!(Vec::from_iter(reports), [(vote(1, 1), true)]);
}

/// The first answers about its fate come before its batch is final.
#[tokio::test]
async fn a_vote_whose_key_is_revoked_in_its_late_window_waits_for_the_batch_that_counts_it() {
    let (epoch, looks) = (NOW.minus(1), AtomicUsize::new(0));
    let claim = Claim { epoch, ..OLD };
    let mesh = Mesh::start(Network::new(4, 300_000), &[], move |network, asked| {
        let batches = network.chain(&[&[], &[], &[], &[], &[claim]]);
        let (fate, proof) = match asked.route.split(['/', '?']).next().unwrap() {
            "submissions" if asked.route == "submissions" => {
                return Reply::answers([Err(RefusalCode::Revoked.into())]);
            }
            "submissions" if looks.fetch_add(1, SeqCst) < 4 => (Fate::Pending, None),
            "submissions" => (Fate::Backed, FateProof::new(&batches[4], &claim)),
            _ => return news(network, asked, 5),
        };
        let (held, proofs) = (false, Vec::from_iter(proof));
        Reply::json(&FateReply {
            claim,
            fate,
            held,
            proofs,
        })
    });
    let folder = tempdir().unwrap();
    let (fleet, _) = open(&mesh, &folder).await.unwrap();
    let _unread = fleet.vote_in(epoch, &[vote(0, 1)]).await.unwrap();
    drop(fleet);
    let (_fleet, resumed) = open(&mesh, &folder).await.unwrap();
    resumed.all().await.remove(0).receipt.unwrap();
}

#[tokio::test]
async fn a_vote_whose_batch_most_have_deleted_waits_for_the_validator_that_is_down() {
    waits_for_the_validator_that_is_down(not_kept).await;
}

#[tokio::test]
async fn a_vote_whose_entries_most_have_lost_waits_for_the_validator_that_is_down() {
    waits_for_the_validator_that_is_down(cannot_tell).await;
}

async fn waits_for_the_validator_that_is_down(the_rest_say: Script) {
    let back = Arc::new(AtomicBool::new(false));
    let told = back.clone();
    let mesh = Mesh::start(
        Network::new(4, 300_000),
        &[],
        move |network, asked| match &*asked.route {
            _ if asked.server == 0 && !told.load(SeqCst) => silence(network),
            "submissions" => Reply::answers([Err(RefusalCode::TooLate.into())]),
            route if !route.starts_with("submissions/") => news(network, asked, 5),
            _ if asked.server == 0 => backed(network),
            _ => the_rest_say(network),
        },
    );
    let folder = tempdir().unwrap();
    leave_unanswered(&mesh, &folder, [(vote(0, 1).key, OLD)]).await;
    for is_back in [false, true] {
        back.store(is_back, SeqCst);
        let (_fleet, resumed) = open(&mesh, &folder).await.unwrap();
        let have_receipts = resumed.all().await.into_iter().map(|it| it.receipt.is_ok());
        assert_eq!(Vec::from_iter(have_receipts), [is_back]);
    }
}

/// Of twenty votes, only the first was counted.
#[tokio::test]
async fn no_run_waits_for_many_undecided_votes_and_only_their_receipts_are_reported() {
    static IS_UP: AtomicBool = AtomicBool::new(false);
    let mesh = Mesh::start(Network::new(4, 300_000), &[], |network, asked| {
        let too_late = (asked.submit.submissions.iter()).map(|_| Err(RefusalCode::TooLate.into()));
        match Vec::from_iter(asked.route.split('/'))[..] {
            _ if !IS_UP.load(SeqCst) => silence(network),
            ["submissions"] => Reply::answers(too_late),
            ["submissions", _, "0", ..] => backed(network),
            ["submissions", _, project, ..] => {
                let project = project.parse().unwrap();
                let (claim, batches) = (Claim { project, ..OLD }, network.chain(&[&[][..]; 5]));
                let proofs =
                    Vec::from_iter(batches.iter().filter_map(|it| FateProof::new(it, &claim)));
                Reply::json(&FateReply {
                    claim,
                    fate: Fate::Absent,
                    held: false,
                    proofs,
                })
            }
            _ => news(network, asked, 5),
        }
    });
    let (folder, key) = (tempdir().unwrap(), vote(0, 1).key);
    let claims = (0..20)
        .map(ProjectId)
        .map(|project| (key, Claim { project, ..OLD }));
    leave_unanswered(&mesh, &folder, claims).await;
    for expected in [vec![false; 20], vec![], vec![true], vec![]] {
        let (fleet, resumed) = open(&mesh, &folder).await.unwrap();
        let have_receipts = resumed.all().await.into_iter().map(|it| it.receipt.is_ok());
        assert_eq!(Vec::from_iter(have_receipts), expected);
        fleet.finish_settling().await;
        drop(fleet);
        IS_UP.store(true, SeqCst);
    }
}
