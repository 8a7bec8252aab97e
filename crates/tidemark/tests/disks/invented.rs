//! Builds signed batches directly, without running the protocol, which would take minutes to sign
//! and check so many submissions.

use std::process::Command;

use tidemark_store::Archive;
use tidemark_types::files::read_key;
use tidemark_types::{
    Batch, BatchHeader, Domain, Entries, Epoch, FinalBatch, Hash, Paged, ProjectResult, Quorum,
    Schedule, Totals, ValidatorId,
};

use crate::rig::{PROGRAM, Rig, VALIDATORS, assert_succeeds};

/// What a batch lists.
pub struct Contents {
    pub entries: Entries,
    pub results: Vec<ProjectResult>,
    pub totals: Totals,
}

/// A batch that every validator has signed, in a history that has no gaps.
pub fn batch(rig: &Rig, epoch: Epoch, previous: Hash, contents: Contents) -> FinalBatch {
    let (
        genesis,
        Contents {
            entries,
            results,
            totals,
        },
    ) = (rig.client.genesis(), contents);
    let results = Paged::new(results);
    let mut schedule = Schedule {
        agreements: epoch.0 + 1,
        floor: epoch.minus(genesis.limits().late_window),
        ..Schedule::at_genesis(genesis)
    };
    schedule
        .open
        .iter_mut()
        .for_each(|terms| terms.epoch.0 += epoch.0 + 1);
    let header = BatchHeader {
        handover: None,
        epoch,
        previous,
        results: results.commitment(),
        entries: entries.commitment(),
        totals,
        digests: genesis.committee().everyone(),
        schedule,
    };
    let sign = |validator: ValidatorId| {
        let config = rig.mesh.network.config(VALIDATORS[validator.index()]);
        let key = read_key(&config.with_file_name("validator.key")).unwrap();
        (validator, key.sign(genesis, Domain::Batch, &header.hash()))
    };
    let signatures = genesis.committee().members().map(sign).collect();
    Batch {
        header,
        results,
        entries,
    }
    .with_signatures(Quorum::gather(genesis, &signatures).unwrap())
}

/// Starts the mesh again on empty disks, but for these batches on those of the first `holders`.
pub async fn restart_with(rig: &Rig, batches: &[Vec<u8>], holders: usize) {
    let nodes: Vec<_> = rig.mesh.network.nodes().collect();
    rig.mesh.kill(&nodes);
    nodes
        .iter()
        .for_each(|&node| rig.mesh.disk(node).wipe().unwrap());
    for node in VALIDATORS {
        rig.forget_final_batches(node);
    }
    for (index, &node) in (0..).zip(&VALIDATORS[..holders]) {
        let mut init = Command::new(PROGRAM);
        init.args(["init", "--config"])
            .arg(rig.mesh.network.config(node));
        assert_succeeds(init.output().unwrap());
        Archive::open(&rig.data(index), "batches")
            .unwrap()
            .append(batches)
            .unwrap();
    }
    rig.resume(&nodes).await;
}
