//! A small fleet checks its receipts against statements, and deletes none that those do not cover.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use tempfile::{TempDir, tempdir};
use tidemark_types::api::{Problem, RequestCode, StatementRequest};
use tidemark_types::*;

use crate::fleet::{both_listed, get_receipt, keeping, left_after};
use crate::history::{batch, serve};
use crate::mesh::{Mesh, Network, Reply};

/// A mesh whose batches list the votes on projects 0 and 1, and which has statements until the flag is set.
/// If it `is_rescued`, a last resort then replaces the batch of epoch 4 with an empty one.
fn mesh(is_rescued: bool) -> (Mesh, Arc<AtomicBool>) {
    let network = Network::new(4, 300_000).later_by(100).with_coin();
    let first = Vec::from_iter((0..12).map(|it| batch(&network, it, both_listed(it))));
    let mut last = first[3].header().clone();
    (last.schedule.open.iter_mut()).for_each(|it| it.epoch = it.epoch.plus(4));
    let (rescue, rescued) = network.rescued(last);
    let later = |epoch: u64| match epoch {
        4 if is_rescued => batch(&rescued, epoch, Vec::new()).to_bytes(),
        5.. if is_rescued => batch(&rescued, epoch, both_listed(epoch)).to_bytes(),
        _ => first[epoch as usize].to_bytes(),
    };
    let (later, is_later) = (
        Vec::from_iter((0..12).map(later)),
        Arc::<AtomicBool>::default(),
    );
    let flag = is_later.clone();
    let mesh = Mesh::start(network, &[], move |network, asked| {
        let (sent, is_later) = (&asked.submit.submissions, flag.load(SeqCst));
        match &*asked.route {
            "statement" if is_later => Reply::problem(&Problem::new(RequestCode::NoStatement, "")),
            "statement" => {
                let StatementRequest { epoch, submitters } = decode(&asked.body).unwrap();
                let outcomes = network.outcomes(first[epoch.0 as usize].clone());
                Reply::Binary(encode(&outcomes.prove(&submitters, 99).unwrap()))
            }
            route if route.starts_with("handovers") && is_rescued && is_later => {
                Reply::json(&[&rescue])
            }
            _ if sent.is_empty() && is_rescued && is_later => Reply::InEra(
                rescued.genesis.newest().number(),
                serve(&later, asked).into(),
            ),
            _ if sent.is_empty() => serve(&later, asked),
            _ => Reply::answers(
                network
                    .receipts(sent, sent[0].claim.epoch)
                    .into_iter()
                    .map(Ok),
            ),
        }
    });
    (mesh.with_statements(), is_later)
}

/// One run that gets these receipts in epoch 4, and one in epoch 5. The next begins by checking them.
async fn vote_and_restart(mesh: &Mesh, folder: &TempDir, projects: &[u32]) {
    let fleet = keeping(mesh, folder, u64::MAX).await;
    for &project in projects {
        get_receipt(&fleet, 4, project).await;
    }
    get_receipt(&fleet, 5, 0).await;
    drop(fleet);
    keeping(mesh, folder, u64::MAX).await.finish_tidying().await;
}

/// The projects of the receipts of epoch 4 that a full store keeps.
async fn evidence(mesh: &Mesh, folder: &TempDir) -> Vec<u32> {
    let fleet = keeping(mesh, folder, 0).await;
    left_after(&fleet, mesh, 5, &[4]).await.remove(0)
}

#[tokio::test]
async fn a_fleet_of_one_key_deletes_a_receipt_without_downloading_its_whole_batch() {
    let ((mesh, is_later), folder) = (mesh(false), tempdir().unwrap());
    vote_and_restart(&mesh, &folder, &[0, 1]).await;
    is_later.store(true, SeqCst);
    assert!(evidence(&mesh, &folder).await.is_empty());
    assert!(!mesh.log().iter().any(|it| it.route.contains("/binary")));
}

#[tokio::test]
async fn a_receipt_that_the_statement_lacks_is_kept_whether_it_came_before_the_check_or_after() {
    for runs in [&[&[0, 2][..]][..], &[&[0], &[2]]] {
        let ((mesh, is_later), folder) = (mesh(false), tempdir().unwrap());
        for projects in runs {
            vote_and_restart(&mesh, &folder, projects).await;
        }
        is_later.store(true, SeqCst);
        assert_eq!(evidence(&mesh, &folder).await, [2]);
    }
}

#[tokio::test]
async fn a_receipt_is_kept_if_a_last_resort_replaces_the_batch_whose_statement_listed_it() {
    let ((mesh, is_later), folder) = (mesh(true), tempdir().unwrap());
    vote_and_restart(&mesh, &folder, &[0]).await;
    is_later.store(true, SeqCst);
    assert_eq!(evidence(&mesh, &folder).await, [0]);
}
