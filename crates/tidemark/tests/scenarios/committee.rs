//! Committees that change under load, by real amendments.

use std::time::Duration;

use tidemark_lab::mesh::{Mesh, MeshSetup, Network, Node};
use tidemark_lab::record::{self, RunRecord, SendOutcome};
use tidemark_lab::workload::{Action, DEFAULT_SEED, PlannedFault, Spec, Trace, Workload};
use tidemark_lab::{audit, load};
use tidemark_types::Epoch;
use tokio::sync::mpsc;

use crate::harness::{EPOCH_MS, PROGRAM, Run, Scenario, WORLD, clear_away, fresh_folder};

#[track_caller]
pub fn assert_handed_over_under_load(run: &Run) {
    let era = run.record.genesis.newest();
    assert!(era.number() > 0 && era.first_epoch.plus(2) < run.record.measured.end);
    assert_eq!(
        run.figure("/receipted"),
        run.figure("/sent"),
        "{}",
        run.report["refusals"]
    );
}

/// The epochs after the last kill need the votes of both newcomers.
#[test]
fn dead_validators_are_replaced_and_their_successors_vote() {
    assert_handed_over_under_load(&Scenario::scripted("replaced", 12).run(&[]));
}

#[test]
fn a_handover_of_every_seat_at_once_refuses_nobody_and_adds_under_a_second() {
    let mut scenario = Scenario::calm("all-replaced", 12);
    let action = Action::Replace {
        validators: (0..7).collect(),
    };
    scenario.spec.faults = vec![PlannedFault {
        at_ms: 2 * EPOCH_MS,
        action,
    }];
    let run = scenario.run(&["--rtt", WORLD]);
    assert_handed_over_under_load(&run);
    let mut lags_ms = run.series("lag_by_epoch", "lag_ms");
    lags_ms.sort_by(f64::total_cmp);
    assert!(
        lags_ms[lags_ms.len() - 1] < lags_ms[lags_ms.len() / 2] + 1000.0,
        "{lags_ms:?}"
    );
}

/// Grows the committee from 4 to `size`, and then replaces all of them, with a wiped disk in
/// between.
async fn grow_and_replace(size: usize, epochs: u64) {
    let spec = Spec {
        validators: 4,
        ..Scenario::calm(&format!("grown-to-{size}"), epochs).spec
    };
    let folder = fresh_folder(&spec.name);
    let found = Network::found(&folder, &spec, DEFAULT_SEED, || {
        Mesh::genesis_ms(&spec, Epoch(1))
    });
    let newcomers = (4..2 * size).collect();
    let setup = MeshSetup {
        newcomers,
        ..MeshSetup::plain(PROGRAM.into(), folder.join("logs"))
    };
    let mesh = Mesh::start(found.unwrap(), setup).await.unwrap();

    let (trace, kept) = (
        Trace::generate(Workload::Quarry, spec, DEFAULT_SEED),
        folder.join("record"),
    );
    let mut plan = mesh.plan(trace, DEFAULT_SEED, mesh.next_whole_epoch());
    plan.manners.singles = true;
    let load = load::run(
        load::Plan {
            record: Some(kept.clone()),
            ..plan
        },
        mpsc::channel(1).0,
    );
    let changes = async {
        let nodes: Vec<_> = (0..2 * size).map(Node::Validator).collect();
        mesh.amend(&[], &nodes[4..size], |_| {}).await?;

        // It has only the genesis, whose committee no longer meets.
        mesh.kill(&nodes[size - 1..size]);
        mesh.disk(nodes[size - 1]).wipe()?;
        mesh.launch(nodes[size - 1])?;
        mesh.until_ready(nodes[size - 1], Duration::from_millis(10 * EPOCH_MS))
            .await?;

        mesh.amend(&nodes[..size], &nodes[size..], |council| {
            council.limits.bar_epochs = 9
        })
        .await?;
        mesh.kill(&nodes[..size]);
        anyhow::Ok(())
    };
    tokio::try_join!(load, changes).unwrap();

    // This client has only the genesis too, and none of its validators is left.
    record::collect(&mesh.client().unwrap(), &kept)
        .await
        .unwrap();
    let record = RunRecord::open(&[kept]).unwrap();
    assert_eq!(
        (audit::violations(&record), mesh.deaths()),
        (Vec::new(), Vec::new())
    );
    let sizes = record
        .genesis
        .eras()
        .iter()
        .map(|era| era.membership.committee().size());
    assert_eq!(Vec::from_iter(sizes), [4, size, size]);
    assert!(record.genesis.newest().first_epoch.next() < record.measured.end);
    let mut genuine = record.sends.iter().filter(|sent| !sent.forged);
    assert_eq!(
        genuine.find(|sent| !matches!(sent.outcome, SendOutcome::Receipt { .. })),
        None
    );
    assert!(record.batches.iter().all(|batch| batch.entries.is_some()));
    clear_away(mesh);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mesh_grows_from_four_validators_and_then_replaces_every_one() {
    // During the last handover, twice as many processes run.
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    grow_and_replace(if cores >= 16 { 25 } else { 7 }, 28).await;
}
