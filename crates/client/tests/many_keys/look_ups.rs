//! Finding the numbers of many keys and names that an amendment has added.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use futures_util::future::try_join_all;
use tempfile::tempdir;
use tidemark_client::{Error, Failure, Fleet, Vote, VoteError};
use tidemark_types::api::{BatchReply, Problem};
use tidemark_types::*;
use tokio::time::timeout;

use crate::fates::{OLD, leave_unanswered};
use crate::fleet::{honest, open};
use crate::mesh::{ANCHOR, Asked, Mesh, NOW, Network, Reply};

const ADDED: u32 = 200;
/// Every validator refuses votes on this project.
const BARRED: ProjectId = ProjectId(999);

fn key(index: u32) -> SecretKey {
    SecretKey::from_seed(Hash::of(&index.to_le_bytes()).0)
}

fn vote(project: &str, hash: u8) -> Vote {
    Vote {
        key: crate::mesh::submitter_key().public(),
        project: project.into(),
        hash: Hash([hash; 32]),
    }
}

/// A mesh whose projects from 1000 on are `p0`, `p1` and so on, and whose submitters from 1 on have
/// `key(0)`, `key(1)` and so on. Submitter 0's key is replaced by `key(ADDED)`.
/// Its servers, unless `hung`, are busy while the flag is set.
fn amended_mesh(hung: &'static [usize]) -> (Mesh, Arc<AtomicBool>) {
    let network = Network::new(4, 300_000);
    let project = |index| Project {
        project: ProjectId(1000 + index),
        name: Some(format!("p{index}")),
        access: Access::Open,
    };
    let submitter = |index| Registration {
        submitter: SubmitterId(1 + index),
        key: Some(key(index).public()),
        projects: [].into(),
    };
    let replacement = Registration {
        submitter: SubmitterId(0),
        ..submitter(ADDED)
    };
    let change = Change::Registry(RegistryChange {
        projects: (0..ADDED).map(project).collect(),
        submitters: [replacement]
            .into_iter()
            .chain((0..ADDED).map(submitter))
            .collect(),
    });
    let amendment = network.genesis.draft(change, NOW);
    let membership = Membership::apply(&network.genesis, &amendment).unwrap();
    let amendments = [amendment.sign(&network.genesis, [])];
    let mut header = network.chain(&[&[]])[0].header().clone();
    header.epoch = NOW.minus(1);
    (
        header.schedule.open[2].epoch,
        header.schedule.open[2].editions,
    ) = (NOW, membership.editions());
    let latest = BatchReply {
        epoch: header.epoch,
        hash: header.hash(),
        batch: network.sign(header),
        results: None,
    };
    let is_busy = Arc::new(AtomicBool::new(false));
    let flag = is_busy.clone();
    let script = move |network: &Network, asked: &Asked| {
        let (route, name) = asked.route.split_once(['/', '?']).unwrap_or_default();
        let refusal = |it: Refusal| Reply::problem(&Problem::from(it));
        match route {
            _ if hung.contains(&asked.server) => Reply::Hang,
            _ if is_busy.load(SeqCst) => refusal(RefusalCode::Busy.retry_after(100)),
            "handovers" => Reply::Body(200, "[]".into()),
            "batches" => Reply::json(&latest),
            "amendments" => Reply::json(&amendments),
            "projects" => (membership.registry().find_project(name))
                .map_or(refusal(RefusalCode::UnknownProject.into()), Reply::json),
            "submitters" => Reply::json(&membership.registry().find_submitter(name)),
            _ if (asked.submit.submissions.iter()).any(|it| it.claim.project == BARRED) => {
                Reply::answers([Err(RefusalCode::NotAssigned.into())])
            }
            _ => honest(network, asked),
        }
    };
    (Mesh::start(network, &[], script), flag)
}

#[tokio::test]
async fn many_look_ups_take_few_requests_whether_made_in_turn_or_together() {
    for at_once in [1, ADDED] {
        let (mesh, _) = amended_mesh(&[]);
        let look_up = async |index| {
            let submitter = mesh.client.submitter(key(index)).await?.id();
            let project = mesh.client.project(&format!("p{index}")).await?;
            assert_eq!((submitter.0, project.0), (1 + index, 1000 + index));
            Ok::<_, Error>(())
        };
        for first in (0..ADDED).step_by(at_once as usize) {
            try_join_all((first..first + at_once).map(look_up))
                .await
                .unwrap();
        }
        assert!(mesh.log().len() < ADDED as usize, "{}", mesh.log().len());
        let unknown = mesh.client.project("other").await;
        assert!(matches!(unknown, Err(Error::UnknownProject(_))));
    }
}

#[tokio::test]
async fn a_resumed_vote_names_its_project_as_it_was_given() {
    let ((mesh, is_busy), folder) = (amended_mesh(&[]), tempdir().unwrap());
    let (fleet, _) = open(&mesh, &folder).await.unwrap();
    let votes = [vote("p7", 1)];
    fleet
        .vote_in(NOW.minus(1), &votes)
        .await
        .unwrap()
        .all()
        .await;
    // It knows the project's number now.
    is_busy.store(true, SeqCst);
    fleet.vote_in(NOW, &votes).await.unwrap();
    assert_eq!(fleet.saved(NOW).await.unwrap().len(), 1);
    drop(fleet);

    is_busy.store(false, SeqCst);
    let (_fleet, resumed) = open(&mesh, &folder).await.unwrap();
    assert_eq!(
        Vec::from_iter(resumed.all().await.into_iter().map(|it| it.vote)),
        votes
    );
}

#[tokio::test]
async fn a_key_and_its_replacement_each_resume_their_vote() {
    let ((mesh, is_busy), folder) = (amended_mesh(&[]), tempdir().unwrap());
    let (store, keys) = (
        folder.path().join("store"),
        [key(ADDED), crate::mesh::submitter_key()],
    );
    let votes = keys.each_ref().map(|it| Vote {
        key: it.public(),
        ..vote("0", 1)
    });
    let (fleet, _) = Fleet::open(&mesh.client, &store, keys.clone())
        .await
        .unwrap();
    fleet
        .vote_in(NOW.minus(1), &votes)
        .await
        .unwrap()
        .all()
        .await;
    is_busy.store(true, SeqCst);
    fleet.vote_in(NOW, &votes).await.unwrap();
    drop(fleet);

    is_busy.store(false, SeqCst);
    let (_fleet, resumed) = Fleet::open(&mesh.client, &store, keys).await.unwrap();
    let resumed = Vec::from_iter(resumed.all().await.into_iter().map(|it| it.vote));
    assert!(votes.iter().all(|it| resumed.contains(it)), "{resumed:?}");
}

#[tokio::test]
async fn a_vote_that_was_refused_for_good_is_sent_again_only_if_it_is_given_again() {
    let ((mesh, _), folder) = (amended_mesh(&[]), tempdir().unwrap());
    let is_refused = async |fleet: Fleet| {
        let voting = fleet.vote_in(NOW, &[vote(&BARRED.to_string(), 1)]).await;
        let end = voting.unwrap().all().await.remove(0).receipt;
        matches!(end, Err(VoteError::NoReceipt(Failure::Refused(_))))
    };
    assert!(is_refused(open(&mesh, &folder).await.unwrap().0).await);

    let (fleet, resumed) = open(&mesh, &folder).await.unwrap();
    assert!(resumed.all().await.is_empty());
    assert!(is_refused(fleet).await);
}

#[tokio::test]
async fn votes_that_cannot_be_looked_up_yet_outlast_a_crash_and_keep_their_order() {
    let ((mesh, is_busy), folder) = (amended_mesh(&[]), tempdir().unwrap());
    let votes = [vote("p7", 2), vote("p7", 1), vote("other", 1)];
    is_busy.store(true, SeqCst);
    let (fleet, _) = open(&mesh, &folder).await.unwrap();
    fleet.vote_in(NOW, &votes).await.unwrap();
    let outcomes = timeout(Duration::from_millis(200), fleet.outcomes(NOW)).await;
    assert!(outcomes.is_err(), "it left out the votes that wait");
    drop(fleet);

    let (fleet, resumed) = open(&mesh, &folder).await.unwrap();
    // Its first reading of the registry asks five servers, in vain.
    let asked = mesh.log().len();
    while mesh.log().len() < asked + 5 {
        tokio::task::yield_now().await;
    }
    is_busy.store(false, SeqCst);
    let ended = resumed.all().await;
    let [first, second, mistake] = votes.map(|vote| {
        ended
            .iter()
            .find(|it| it.vote == vote)
            .unwrap()
            .receipt
            .clone()
    });
    assert_eq!(first.unwrap().claim().project, ProjectId(1007));
    assert!(second.unwrap_err().to_string().contains("already signed"));
    assert!(
        mistake
            .unwrap_err()
            .to_string()
            .contains("no project called")
    );
    drop(fleet);
    let (_fleet, resumed) = open(&mesh, &folder).await.unwrap();
    assert!(resumed.all().await.is_empty());
}

#[tokio::test]
async fn a_fleet_reads_the_registry_from_a_server_that_has_just_answered() {
    let ((mesh, _), folder) = (amended_mesh(&[ANCHOR, 0]), tempdir().unwrap());
    let (fleet, _) = open(&mesh, &folder).await.unwrap();
    let voting = fleet.vote_in(NOW, &[vote("p7", 1)]).await.unwrap();
    assert!(voting.all().await[0].receipt.is_ok());
    let asked = mesh
        .log()
        .into_iter()
        .filter(|it| it.route.starts_with("amendments"));
    assert!(matches!(Vec::from_iter(asked.map(|it| it.server))[0], 1..4));
}

#[tokio::test]
async fn a_resumed_vote_gets_its_receipt_although_the_registry_no_longer_has_its_key() {
    let ((mesh, _), folder, gone) = (amended_mesh(&[]), tempdir().unwrap(), key(ADDED + 1));
    leave_unanswered(&mesh, &folder, [(gone.public(), OLD)]).await;
    let client = mesh.client.with_patience(Duration::from_hours(1));
    let opening = Fleet::open(&client, &folder.path().join("store"), [gone]).await;
    let (_fleet, resumed) = opening.unwrap();
    let receipt = resumed.all().await.remove(0).receipt.unwrap();
    assert_eq!(receipt.claim().submitter, SubmitterId(0));
}

// Open bug: journal/bugs/clients/no-names-without-servers.md
#[tokio::test]
#[should_panic(expected = "the name cannot be looked up")]
async fn a_new_client_finds_a_later_name_while_every_server_refuses() {
    let (mesh, is_busy) = amended_mesh(&[]);
    is_busy.store(true, SeqCst);
    let found = mesh.client.project("p7").await;
    is_busy.store(false, SeqCst);
    assert!(!found.as_ref().is_err_and(Error::is_for_good));
    assert_eq!(mesh.client.project("p7").await.unwrap(), ProjectId(1007));
    found.expect("the name cannot be looked up");
}

/// With no news of a rescue, the fleet has saved two keys' votes under the numbers that are now each other's.
#[tokio::test]
async fn votes_that_were_saved_under_swapped_numbers_get_their_receipts() {
    let ((mesh, _), folder) = (amended_mesh(&[]), tempdir().unwrap());
    let saved = [(0, 2), (1, 1)].map(|(index, stale)| {
        let (submitter, hash) = (SubmitterId(stale), Hash([index as u8; 32]));
        (
            key(index).public(),
            Claim {
                epoch: NOW,
                submitter,
                hash,
                ..OLD
            },
        )
    });
    leave_unanswered(&mesh, &folder, saved).await;
    let opening = Fleet::open(&mesh.client, &folder.path().join("store"), [0, 1].map(key)).await;
    let (_fleet, resumed) = opening.unwrap();
    for voted in resumed.all().await {
        voted.receipt.expect("a swapped key's vote is lost");
    }
}
